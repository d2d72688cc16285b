"""Accounts and logins as one node serves them."""

from skerry.directory.editor import Editor
from skerry.identity.accounts import Accounts
from skerry.identity.credentials import Credentials
from skerry.identity.passwords import DEFAULT_COST, Passwords
from skerry.identity.sign_in import SignIn
from skerry.identity.tokens import Tokens
from skerry.identity.trusts import Trusts
from skerry.mapper import Homes


class Identities:
    def __init__(
        self, homes: Homes, tokens: Tokens, editor: Editor, password_cost: int = DEFAULT_COST
    ) -> None:
        copy = tokens.copy
        self.passwords = Passwords(homes.runtime, password_cost)
        self.sign_in = SignIn(homes, tokens, editor, self.passwords)
        self.accounts = Accounts(homes, copy, editor)
        self.credentials = Credentials(homes, copy, editor, self.passwords)
        self.trusts = Trusts(homes, copy, editor)
