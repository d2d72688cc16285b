"""What releases up to 0.6.0 left of idempotency keys."""

import asyncio

from skerry.compute.idempotency.claim_recovery import claim_of
from skerry.compute.idempotency.key_claims import KeyClaims
from skerry.mapper import Homes, Transaction
from skerry.models.servers import KeyNote, KeyReminder, LaunchKey, UntoldKey

TOLD_AT_ONCE, RETRY_S, ROWS_A_STEP = 32, 0.5, 200


def drop_unread(tx: Transaction, is_region: bool) -> None:
    for kind in (LaunchKey,) if is_region else (KeyReminder, KeyNote):
        for row in tx.query(kind).limit(ROWS_A_STEP).all():
            tx.delete(row)


def claim_untold(homes: Homes) -> None:
    """A cut site launched with no claim, and noted the key to claim it later."""
    claims = KeyClaims(homes)

    async def tell(row: UntoldKey) -> None:
        """If another attempt has landed meanwhile, that one keeps the claim."""
        with homes.runtime.isolated("tell of a launch key"):
            if seen := homes.local.get(LaunchKey, row.project_id, row.key):
                wanted, ended = claim_of(seen, homes.site, row.entry, row.attempt), 0
                while (rival := await claims.claim(wanted, ended)) and await claims.withdraw(rival):
                    ended = rival.revision
            await homes.write_now(lambda tx: tx.delete(row))

    async def tell_all() -> None:
        cursor = None
        while homes.local.query(UntoldKey).first():
            rows, cursor = homes.local.query(UntoldKey).page(TOLD_AT_ONCE, cursor)
            await asyncio.gather(*map(tell, rows))
            await asyncio.sleep(0 if cursor else RETRY_S)

    homes.while_leading(tell_all)
