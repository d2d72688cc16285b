"""Making a keyed launch that names no site land once in the fleet, wherever its copies enter.

The project's region holds a claim for the one attempt that may land. Another attempt takes its
place only after that one's site has committed that it never will.

A site that cannot ask that region cannot tell a new launch from a repeat, so it refuses.
"""

from functools import partial

import msgspec

from skerry.compute.idempotency.claim_recovery import CLAIMS, recover_claims, serve_landed_keys
from skerry.compute.site.settings import require_all_known
from skerry.directory.placement import project_region
from skerry.mapper import Homes, Procedure, Reader, Transaction
from skerry.models.servers import KeyClaim, LaunchKey
from skerry.net.topology import Identity
from skerry.recovery import Deposits, tenure
from skerry.recovery.deposits.service import explain
from skerry.runtime.errors import OutcomeUnknown, Unavailable

CLAIM_TIMEOUT_S, FIND_TIMEOUT_S, WITHDRAW_TIMEOUT_S = 5.0, 2.0, 1.5


class Claiming(msgspec.Struct, frozen=True):
    wanted: KeyClaim
    # The revision of a claim whose attempt is known never to land.
    ended: int = 0


Request = tuple[str, str, bytes]

# The claim that stands in its way, if any.
CLAIM: Procedure[Claiming, KeyClaim | None] = Procedure(
    "compute.claim_key", Claiming, KeyClaim | None
)
# That attempt, and its entry site's earlier ones, never land.
RELEASE: Procedure[KeyClaim, None] = Procedure("compute.release_key", KeyClaim, None)
FIND: Procedure[Request, KeyClaim | None] = Procedure("compute.find_key", Request, KeyClaim | None)
# Whether that attempt has not landed at its site. If so, it now never will.
WITHDRAW: Procedure[KeyClaim, bool] = Procedure("compute.withdraw_key", KeyClaim, bool)


def serve_key_claims(homes: Homes, deposits: Deposits) -> None:
    """For region nodes."""
    deposits.serve_write(CLAIM, partial(_claim, homes), _is_site)
    homes.serve_write(RELEASE, partial(_release, homes), _is_site)
    homes.serve_read(FIND, partial(_find_surely, homes), _is_site)
    recover_claims(homes, deposits)


def _is_site(peer: Identity) -> bool:
    return peer.role == "site"


def _find(homes: Homes, reader: Reader, request: Request) -> KeyClaim | None:
    tenure.require_counted(homes, reader, request[0])
    return reader.get(KeyClaim, *request)


def _find_surely(homes: Homes, reader: Reader, request: Request) -> KeyClaim | None:
    """A region that has yet to take its claims back cannot say that there is none."""
    if (held := _find(homes, reader, request)) is None:
        CLAIMS.require(reader)
    return held


def _held(homes: Homes, reader: Reader, like: KeyClaim) -> KeyClaim | None:
    return _find(homes, reader, (like.project_id, like.key, like.fingerprint))


def _leads_to(held: KeyClaim, later: KeyClaim) -> bool:
    """It is the same attempt, or an earlier one of that entry site, which has therefore ended.

    A restored site has forgotten its attempts, so only their own site's word can end those.
    """
    is_same = (held.attempt, held.sent_to) == (later.attempt, later.sent_to)
    is_earlier = held.epoch == later.epoch and held.attempt < later.attempt
    return held.entry == later.entry and (is_same or is_earlier)


def _claim(homes: Homes, tx: Transaction, ask: Claiming) -> KeyClaim | None:
    CLAIMS.require(tx)
    held = _held(homes, tx, ask.wanted)
    if held and held.revision != ask.ended and not _leads_to(held, ask.wanted):
        return held
    tx.put(ask.wanted)
    return None


def _release(homes: Homes, tx: Transaction, ended: KeyClaim) -> None:
    if (held := _held(homes, tx, ended)) and _leads_to(held, ended):
        tx.delete(held)


def _withdraw(site: str, tx: Transaction, claim: KeyClaim) -> bool:
    unseen = LaunchKey(project_id=claim.project_id, key=claim.key, fingerprint=b"")
    seen = tx.get(LaunchKey, claim.project_id, claim.key) or unseen
    if not seen.server_ids:
        require_all_known(tx, site)
        latest = max(claim.attempt, seen.declined.get(claim.entry, -1))
        tx.put(seen, declined=seen.declined | {claim.entry: latest})
    return not seen.server_ids


def _cannot_ask(region: str, cause: object) -> Unavailable:
    return Unavailable(
        f"Cannot ask {region} whether this key was used through another site: {cause} "
        "Nothing was created. Try again. If the launch is new, you can name an "
        "availability_zone instead."
    )


def serve_withdrawals(homes: Homes) -> None:
    """At a site."""
    homes.serve_write(WITHDRAW, partial(_withdraw, homes.site), _is_site)
    serve_landed_keys(homes)


class KeyClaims:
    """For site nodes."""

    def __init__(self, homes: Homes) -> None:
        self._homes = homes

    async def claim(self, wanted: KeyClaim, ended: int) -> KeyClaim | None:
        """The claim that stands in its way, if any."""
        region = self._region(wanted.project_id)
        try:
            return await self._homes.write(region, CLAIM, Claiming(wanted, ended), CLAIM_TIMEOUT_S)
        except (Unavailable, OutcomeUnknown) as error:
            raise _cannot_ask(region, await explain(self._homes, region, error)) from None

    async def release(self, ended: KeyClaim) -> None:
        await self._homes.write(self._region(ended.project_id), RELEASE, ended, WITHDRAW_TIMEOUT_S)

    async def find(self, project_id: str, key: str, fingerprint: bytes) -> KeyClaim | None:
        region, request = self._region(project_id), (project_id, key, fingerprint)
        try:
            return await self._homes.read(region, FIND, request, FIND_TIMEOUT_S)
        except Unavailable as error:
            raise _cannot_ask(region, error.message) from None

    async def withdraw(self, claim: KeyClaim) -> bool:
        """Whether that attempt never lands."""
        homes = self._homes
        if homes.topology.group(claim.sent_to).retired:
            return True
        try:
            return await homes.write(claim.sent_to, WITHDRAW, claim, WITHDRAW_TIMEOUT_S)
        except OutcomeUnknown as error:
            raise Unavailable(
                f"Cannot ask {claim.sent_to} about this key: {error} Nothing was created."
            ) from None

    def _region(self, project_id: str) -> str:
        return project_region(self._homes.topology, project_id)
