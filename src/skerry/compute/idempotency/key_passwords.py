"""Keeping the password of a keyed launch readable, so that a repeat's can be compared with it.

It is sealed to the site's token keys, so the leader seals it again when the site has a new one.
"""

import asyncio
from contextlib import suppress
from functools import partial

from skerry.compute.idempotency.key_life import REST_S, ROWS_A_STEP
from skerry.identity import Tokens
from skerry.mapper import Homes, Transaction
from skerry.models.servers import LaunchKey
from skerry.runtime.errors import SkerryError

RETRY_S = 1.0


class KeyPasswords:
    def __init__(self, homes: Homes, tokens: Tokens) -> None:
        self._homes, self._tokens, self._map_changed = homes, tokens, asyncio.Event()
        homes.topology.watch(lambda _: self._map_changed.set())
        homes.while_leading(self._keep_sealed)

    async def _keep_sealed(self) -> None:
        sealed_to: set[bytes] = set()
        while True:
            self._map_changed.clear()
            if sealed_to.issuperset(keys := self._tokens.group_keys()):
                await self._map_changed.wait()
                continue
            with suppress(SkerryError):
                if sealed_to:
                    # A launch that was sealed to the earlier keys may not have been applied yet.
                    await self._homes.write_now(lambda _: None)
                await self._sweep(set(keys))
                sealed_to = set(keys)
                continue
            await asyncio.sleep(RETRY_S)

    async def _sweep(self, keys: set[bytes]) -> None:
        homes, cursor = self._homes, None
        while True:
            rows, cursor = homes.local.query(LaunchKey).page(ROWS_A_STEP, cursor)
            for row in rows:
                sealed = row.sealed_password
                if sealed and not keys.issubset(sealed) and self._tokens.recall(sealed) is not None:
                    # One in a transaction, as `key_life.py` knows a row by its revision.
                    await homes.write_now(partial(self._seal_again, row.project_id, row.key))
            if cursor is None:
                return
            await asyncio.sleep(REST_S)

    def _seal_again(self, project_id: str, key: str, tx: Transaction) -> None:
        if (row := tx.get(LaunchKey, project_id, key)) and row.sealed_password:
            password = self._tokens.recall(row.sealed_password)
            if password is not None:
                tx.put(row, sealed_password=self._tokens.seal(password))
