"""A region that went back in time has forgotten the claims of keyed launches (`key_claims.py`).

It takes them back from its trustees. If their copies are lost, it takes no claim until every site
has said which keys have landed there.
"""

from collections.abc import AsyncIterator
from functools import partial

import msgspec

from skerry.compute.idempotency.key_life import ROWS_A_STEP
from skerry.compute.site.settings import require_all_known
from skerry.directory.placement import project_region
from skerry.mapper import Homes, Procedure, Reader, Transaction
from skerry.models.servers import KeyClaim, LaunchKey
from skerry.net.rpc import regions
from skerry.net.topology import Topology, group_of
from skerry.recovery import DEPOSITS, Deposits, Resource, recover
from skerry.runtime import errands

PAGE_TIMEOUT_S = 3.0
QUIET_S = errands.TIMEOUT_S + 1.0
"""By then no launch is still acting on something that the region has forgotten deciding."""

CLAIMS = Resource(
    "key claims", "It was restored, and is asking the sites which keys they have.", DEPOSITS
)


class Page(msgspec.Struct, frozen=True):
    claims: list[KeyClaim]
    cursor: str | None


_LANDED = Procedure[str | None, Page]("compute.landed_keys", str | None, Page)


def claim_of(seen: LaunchKey, site: str, entry: str = "", attempt: int = 0) -> KeyClaim:
    """With no entry site, no later attempt can take it for an earlier one of its own."""
    return KeyClaim(
        project_id=seen.project_id,
        key=seen.key,
        fingerprint=seen.claim_fingerprint,
        entry=entry,
        sent_to=site,
        attempt=attempt,
    )


def serve_landed_keys(homes: Homes) -> None:
    """For site nodes."""

    def landed(reader: Reader, cursor: str | None) -> Page:
        require_all_known(reader, homes.site)
        region, topology = group_of(reader.peer.name), homes.topology
        rows, cursor = reader.query(LaunchKey).page(ROWS_A_STEP, cursor)
        asked = (row for row in rows if project_region(topology, row.project_id) == region)
        return Page([claim_of(row, homes.site) for row in asked if row.claim_fingerprint], cursor)

    homes.serve_read(_LANDED, landed, regions)


def every_site(topology: Topology, _: Reader) -> list[str]:
    return [site.name for site in topology.enrolled_sites()]


def recover_claims(homes: Homes, deposits: Deposits) -> None:
    """For region nodes."""

    async def collect(site: str) -> AsyncIterator[list[KeyClaim]]:
        cursor = None
        while True:
            page = await homes.read(site, _LANDED, cursor, PAGE_TIMEOUT_S)
            yield [claim for claim in page.claims if claim.sent_to == site and not claim.entry]
            if (cursor := page.cursor) is None:
                return

    deposits.add(KeyClaim, settles=CLAIMS)
    recover(homes, CLAIMS, partial(every_site, homes.topology), collect, _store, QUIET_S, DEPOSITS)


def _store(tx: Transaction, _site: str, claim: KeyClaim) -> None:
    tx.put(claim)
