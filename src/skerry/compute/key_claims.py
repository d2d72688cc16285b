"""Making a keyed launch that names no site land once in the fleet, wherever its copies enter.

The project's region holds a claim for the one attempt that may land. Another attempt takes its
place only after that one's site has committed that it never will.

A cut site cannot ask, and must still launch, as must one that has a reserve. It notes the launch as
untold, and claims it later.
"""

import asyncio
from collections import Counter
from contextlib import suppress
from functools import partial
from itertools import chain

import msgspec

from skerry.compute.claim_recovery import NOTE, require_claims, serve_landed_keys
from skerry.directory.placement import project_region
from skerry.mapper import Homes, Procedure, Reader, Transaction, replace
from skerry.models.directory import Project
from skerry.models.servers import KeyClaim, KeyNote, LaunchKey, UntoldKey
from skerry.net.topology import Identity
from skerry.runtime.errors import OTHER_VERSION, OutcomeUnknown, SkerryError, Unavailable

FIRST_TIMEOUT_S, SECOND_TIMEOUT_S = 2.0, 3.0
WITHDRAW_TIMEOUT_S = 1.5
# While the region is silent, so many of the nearest sites are asked in its place.
NEIGHBOURS, NEIGHBOUR_TIMEOUT_S = 4, 1.5
TOLD_AT_ONCE, RETRY_S = 32, 0.5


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
# A site answers with a claim of its own making, if that request has landed there.
FIND: Procedure[Request, KeyClaim | None] = Procedure("compute.find_key", Request, KeyClaim | None)
# Whether that attempt has not landed at its site. If so, it now never will.
WITHDRAW: Procedure[KeyClaim, bool] = Procedure("compute.withdraw_key", KeyClaim, bool)


def serve_key_claims(homes: Homes) -> None:
    """For region nodes."""
    homes.serve_write(CLAIM, _claim, _is_site)
    homes.serve_write(RELEASE, _release, _is_site)
    homes.serve_read(FIND, lambda reader, request: reader.get(KeyClaim, *request), _is_site)


def _is_site(peer: Identity) -> bool:
    return peer.role == "site"


def _held(reader: Reader, like: KeyClaim) -> KeyClaim | None:
    return reader.get(KeyClaim, like.project_id, like.key, like.fingerprint)


def _leads_to(held: KeyClaim, later: KeyClaim) -> bool:
    """It is the same attempt, or an earlier one of that entry site, which has therefore ended."""
    is_same = (held.attempt, held.sent_to) == (later.attempt, later.sent_to)
    return held.entry == later.entry and (is_same or held.attempt < later.attempt)


def _claim(tx: Transaction, ask: Claiming) -> KeyClaim | None:
    require_claims(tx)
    held = _held(tx, ask.wanted)
    if held and held.revision != ask.ended and not _leads_to(held, ask.wanted):
        return held
    tx.put(ask.wanted)
    return None


def _release(tx: Transaction, ended: KeyClaim) -> None:
    if (held := _held(tx, ended)) and _leads_to(held, ended):
        tx.delete(held)


def _withdraw(tx: Transaction, claim: KeyClaim) -> bool:
    unseen = LaunchKey(project_id=claim.project_id, key=claim.key, fingerprint=b"")
    seen = tx.get(LaunchKey, claim.project_id, claim.key) or unseen
    if not seen.server_ids:
        latest = max(claim.attempt, seen.declined.get(claim.entry, -1))
        tx.put(seen, declined=seen.declined | {claim.entry: latest})
    return not seen.server_ids


class NobodyToAsk(Exception):
    """The launch goes ahead with no claim."""


class KeyClaims:
    """For site nodes."""

    def __init__(self, homes: Homes) -> None:
        self._homes, self._has_untold = homes, asyncio.Event()
        homes.serve_write(WITHDRAW, _withdraw, _is_site)
        homes.serve_read(FIND, self._find_landed, self._is_another_site)
        serve_landed_keys(homes)
        homes.while_leading(self._keep_telling)
        if not homes.is_worker:
            homes.watch(UntoldKey, lambda _: self._has_untold.set())

    async def claim(self, wanted: KeyClaim, ended: int) -> KeyClaim | None:
        """The claim that stands in its way, if any."""
        homes, region = self._homes, self._region(wanted.project_id)
        ask = Claiming(wanted, ended)
        homes.runtime.spawn(self._leave_note(wanted), "note a key")
        with suppress(Unavailable, OutcomeUnknown):
            return await homes.write(region, CLAIM, ask, FIRST_TIMEOUT_S)
        answers = await self._ask_neighbours(wanted)
        if landed := next(filter(None, answers), None):
            return landed
        if not answers or self._must_not_wait_for(region, wanted.project_id):
            raise NobodyToAsk
        try:
            return await homes.write(region, CLAIM, ask, SECOND_TIMEOUT_S)
        except (Unavailable, OutcomeUnknown) as error:
            if OTHER_VERSION in error.message:
                raise NobodyToAsk from None
            raise Unavailable(
                f"Cannot ask {region} whether this key was used through another site: {error} "
                "Nothing was created. Try again, or name an availability_zone."
            ) from None

    async def release(self, ended: KeyClaim) -> None:
        await self._homes.write(self._region(ended.project_id), RELEASE, ended, WITHDRAW_TIMEOUT_S)

    async def find(self, project_id: str, key: str, fingerprint: bytes) -> KeyClaim | None:
        request = project_id, key, fingerprint
        return await self._homes.read(self._region(project_id), FIND, request, FIRST_TIMEOUT_S)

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

    def _is_another_site(self, peer: Identity) -> bool:
        return _is_site(peer) and not self._homes.rpc.own_group(peer)

    def _region(self, project_id: str) -> str:
        return project_region(self._homes.topology, project_id)

    def _must_not_wait_for(self, region: str, project_id: str) -> bool:
        """A reserve needs no other site, and one site's cut must not stop the rest."""
        homes = self._homes
        project, members = (
            homes.local.get(Project, project_id),
            homes.topology.group(region).members,
        )
        has_reserve = project is not None and homes.site in dict(project.reserves)
        most_at_one_site = max(Counter(member.site for member in members).values())
        return has_reserve or 2 * most_at_one_site >= len(members)

    async def _ask_neighbours(self, wanted: KeyClaim) -> list[KeyClaim | None]:
        """An item for each that answers. With none, this site is taken to be cut."""
        homes, request = self._homes, (wanted.project_id, wanted.key, wanted.fingerprint)

        async def ask(site: str) -> list[KeyClaim | None]:
            try:
                return [await homes.read(site, FIND, request, NEIGHBOUR_TIMEOUT_S)]
            except SkerryError as error:
                is_silent = isinstance(error, Unavailable) and OTHER_VERSION not in error.message
                return [] if is_silent else [None]

        return list(chain.from_iterable(await asyncio.gather(*map(ask, self._neighbours()))))

    def _neighbours(self) -> list[str]:
        topology, here = self._homes.topology, self._homes.site
        others = [site for site in topology.served_sites() if site.name != here]
        return [site.name for site in topology.nearest(here, others)[:NEIGHBOURS]]

    async def _leave_note(self, claim: KeyClaim) -> None:
        """At one other site than its own, for `claim_recovery.py`. No launch waits for it."""
        homes = self._homes
        note = KeyNote(
            project_id=claim.project_id,
            key=claim.key,
            fingerprint=claim.fingerprint,
            sent_to=claim.sent_to,
        )
        for site in self._neighbours() if claim.sent_to == homes.site else [homes.site]:
            with suppress(SkerryError):
                return await homes.write(site, NOTE, note, NEIGHBOUR_TIMEOUT_S)

    def _find_landed(self, reader: Reader, request: Request) -> KeyClaim | None:
        project_id, key, fingerprint = request
        seen = reader.get(LaunchKey, project_id, key)
        if seen is None or seen.claim_fingerprint != fingerprint:
            return None
        return self._claim_for(seen, self._homes.site, 0)

    def _claim_for(self, seen: LaunchKey, entry: str, attempt: int) -> KeyClaim:
        return KeyClaim(
            project_id=seen.project_id,
            key=seen.key,
            fingerprint=seen.claim_fingerprint,
            entry=entry,
            sent_to=self._homes.site,
            attempt=attempt,
        )

    async def _keep_telling(self) -> None:
        local = self._homes.local
        while True:
            self._has_untold.clear()
            cursor, silent = None, set[str]()
            while True:
                rows, cursor = local.query(UntoldKey).page(TOLD_AT_ONCE, cursor)
                await asyncio.gather(*(self._tell(row, silent) for row in rows))
                if cursor is None:
                    break
            await asyncio.sleep(RETRY_S)
            if local.query(UntoldKey).first() is None:
                await self._has_untold.wait()

    async def _tell(self, row: UntoldKey, silent: set[str]) -> None:
        """If another attempt has landed meanwhile, that one keeps the claim."""
        homes, region = self._homes, self._region(row.project_id)
        if seen := homes.local.get(LaunchKey, row.project_id, row.key):
            if region in silent:
                return
            ask, asked = Claiming(self._claim_for(seen, row.entry, row.attempt)), region
            try:
                while rival := await homes.write(region, CLAIM, ask, FIRST_TIMEOUT_S):
                    if (asked := rival.sent_to) in silent:
                        return
                    if not await self.withdraw(rival):
                        break
                    ask, asked = replace(ask, ended=rival.revision), region
            except SkerryError:
                return silent.add(asked)
            await self._leave_note(ask.wanted)
        with suppress(SkerryError):
            await homes.write_now(partial(_drop_unchanged, row))


def _drop_unchanged(row: UntoldKey, tx: Transaction) -> None:
    if tx.get(UntoldKey, row.project_id, row.key) == row:
        tx.delete(row)
