"""A migration. A cut site of 0.6.0 launched with no claim, and noted the key to claim it later."""

import asyncio
from collections.abc import Awaitable, Callable

from skerry.compute.idempotency.claim_recovery import claim_of
from skerry.compute.idempotency.key_life import clear_away
from skerry.mapper import Homes
from skerry.models.servers import KeyClaim, KeyNote, LaunchKey, UntoldKey

TOLD_AT_ONCE, RETRY_S = 32, 0.5


def claim_untold_keys(
    homes: Homes,
    claim: Callable[[KeyClaim, int], Awaitable[KeyClaim | None]],
    withdraw: Callable[[KeyClaim], Awaitable[bool]],
) -> None:
    async def tell(row: UntoldKey) -> None:
        """If another attempt has landed meanwhile, that one keeps the claim."""
        with homes.runtime.isolated("tell of a launch key"):
            if seen := homes.local.get(LaunchKey, row.project_id, row.key):
                wanted, ended = claim_of(seen, homes.site, row.entry, row.attempt), 0
                while (rival := await claim(wanted, ended)) and await withdraw(rival):
                    ended = rival.revision
            await homes.write_now(lambda tx: tx.delete(row))

    async def tell_all() -> None:
        cursor = None
        while homes.local.query(UntoldKey).first():
            rows, cursor = homes.local.query(UntoldKey).page(TOLD_AT_ONCE, cursor)
            await asyncio.gather(*map(tell, rows))
            await asyncio.sleep(0 if cursor else RETRY_S)

    homes.while_leading(tell_all)
    clear_away(homes, KeyNote)
