"""Who may do what: accounts, logins and tokens, whose records the directory keeps."""

from skerry.identity.service import Identities
from skerry.identity.tokens import Tokens

__all__ = ["Identities", "Tokens"]
