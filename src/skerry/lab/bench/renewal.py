"""Logging in again when an upgrade ends the tokens of 0.6.0, as the stock clients do.

Any other 401 reaches the load unchanged, where it counts as a false answer.
"""

import asyncio
from collections.abc import Awaitable, Callable

from skerry.directory.claims import parse
from skerry.identity.tokens import BEFORE_THE_UPGRADE

LogIn = Callable[[str, str], Awaitable[str]]
"""Takes the ids of a user and a project."""


class Renewals:
    def __init__(self, log_in: LogIn) -> None:
        self.tokens: dict[str, str] = {}
        """What to send in place of each token that has ended."""
        self._log_in, self._turn = log_in, asyncio.Lock()

    async def renew(self, token: str, refusal: bytes) -> bool:
        if BEFORE_THE_UPGRADE.encode() not in refusal or (claims := parse(token).claims).proof:
            return False
        async with self._turn:
            if token not in self.tokens:
                self.tokens[token] = await self._log_in(claims.user_id, claims.project_id or "")
        return True
