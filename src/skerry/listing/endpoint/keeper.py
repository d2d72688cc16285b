"""How a site's leader keeps, in the site's store, the rows elsewhere of the projects that use it.

An index is always being asked, and reports a change at once, although new rows are sent only as
the allowance permits. So rows that are not marked as outdated were current when contact ended. If
the site is in touch with an index that its leader cannot follow, all of them are doubted.

Each answer costs one write, and a site whose projects do not change gets one in `HOLD_S`.
"""

import asyncio
import math
from collections.abc import Container
from contextlib import suppress
from functools import partial
from typing import Any

from skerry.listing.endpoint.asking import Indexes, Patience
from skerry.listing.endpoint.moments import Moments
from skerry.listing.indexing.provisions import HOLD_S, MAX_PROJECTS
from skerry.listing.neighbours import ask_each
from skerry.listing.parts import is_in, part_of, share_of
from skerry.listing.protocol import PROVIDE, Codec, Provide, Provided
from skerry.listing.rounds import BOUND_S, SILENT_S
from skerry.listing.rows import key_of
from skerry.mapper import Homes, Procedure, Reader, Transaction, replace
from skerry.mapper.homes import RecordChange
from skerry.models.kept import Dating, IndexContact, KeptProject, KeptRows
from skerry.models.quota import ReserveHolder
from skerry.net.channel import LONG_WAIT_S, PATIENCE_S, encode
from skerry.net.rpc import Method
from skerry.net.topology import Identity, IndexPart
from skerry.runtime.errors import SkerryError

# What a site's requests and their answers may take of the WAN, and how long that adds up unused.
BYTES_PER_S = 1000
SAVED_S = 120.0
# Rows that are outdated at once are worth little, so the allowance shrinks with the share of
# projects that are current, down to this.
LEAST_SHARE = 0.04
# A link on which a request waits is probed, so a sound one speaks this often.
QUIET_S = LONG_WAIT_S / 2 + PATIENCE_S

# From a node that has shown a server which the project's kept rows lack.
OUTDATE: Procedure[str, None] = Procedure("listing.outdate", str, None)
REACHES_INDEX = Method[IndexPart, bool]("listing.reaches_index", IndexPart, bool)


def contact_key(site: str, part: IndexPart) -> str:
    return site if part is None else f"{site}/{part}"


def is_current(reader: Reader, project: KeptProject) -> bool:
    """A restore brings back old rows, and a new reserve may follow a launch that they lack."""
    holder = reader.get(ReserveHolder, project.project_id)
    since = max(reader.restored_at, holder.revision if holder else 0)
    return project.outdated is None and project.revision > since


def keep_rows(homes: Homes, indexes: Indexes, moments: Moments, codec: Codec) -> None:
    """The leader runs one keeper for each part of the index."""
    topology, keepers, was_split = homes.topology, list[Keeper](), asyncio.Event()

    async def lead() -> None:
        while True:
            was_split.clear()
            keepers[:] = [Keeper(homes, indexes, moments, codec, n) for n in topology.index_parts()]
            async with asyncio.TaskGroup() as tasks:
                running = [tasks.create_task(keeper.lead()) for keeper in keepers]
                await was_split.wait()
                for task in running:
                    task.cancel()

    def read_fleet_map(_changed: object) -> None:
        if len(topology.index_parts()) != len(keepers):
            was_split.set()

    def ask_anew(changes: list[RecordChange[Any]] | None) -> None:
        projects = [r.project_id for each in changes or () if (r := each.after or each.before)]
        for keeper in keepers:
            if changes is None or any(is_in(keeper.part, each) for each in projects):
                keeper.must_ask_anew.set()

    async def reaches_index(_leader: Identity, part: IndexPart) -> bool:
        return await indexes.reaches_one_elsewhere(part)

    topology.watch(read_fleet_map)
    homes.watch(ReserveHolder, ask_anew)
    homes.watch(KeptProject, ask_anew)
    homes.serve_write(OUTDATE, partial(_outdate, homes.site), homes.rpc.own_group)
    homes.rpc.serve(REACHES_INDEX, reaches_index, homes.rpc.own_group)
    homes.while_leading(lead)


def _outdate(site: str, tx: Transaction, project_id: str) -> None:
    project, part = tx.get(KeptProject, project_id), part_of(project_id.encode())
    contact = tx.get(IndexContact, contact_key(site, part)) or tx.get(IndexContact, site)
    if project and contact and project.outdated is None:
        tx.put(replace(project, outdated=contact.dating))


class Keeper:
    def __init__(
        self, homes: Homes, indexes: Indexes, moments: Moments, codec: Codec, part: IndexPart
    ) -> None:
        self.part, self._contact_key = part, contact_key(homes.site, part)
        self._homes, self._now = homes, homes.runtime.clock.monotonic
        self._indexes, self._moments, self._codec = indexes, moments, codec
        self.must_ask_anew, self._paid_at = asyncio.Event(), -math.inf
        # Since when no request of this leader's has been standing at an index, if none is.
        self._lapsed_at = math.inf

    def _kept(self, reader: Reader) -> list[KeptProject]:
        return [each for each in reader.query(KeptProject) if is_in(self.part, each.project_id)]

    async def lead(self) -> None:
        contact = self._homes.local.get(IndexContact, self._contact_key)
        self._lapsed_at = -math.inf if contact and contact.lost_at else self._now()
        halves = list(map(asyncio.create_task, (self._follow(), self._watch_contact())))
        try:
            await asyncio.gather(*halves)
        finally:
            # If one fails, the other would outlive this duty, and even the term.
            for half in halves:
                half.cancel()

    async def _follow(self) -> None:
        local = self._homes.local
        while True:
            self.must_ask_anew.clear()
            asked_at, revision = self._now(), local.revision
            kept = sorted(self._kept(local), key=lambda project: project.revision)
            held = {_key(p): p.digest if is_current(local, p) else None for p in kept}
            holders = local.query(ReserveHolder).limit(MAX_PROJECTS)
            reserved = tuple(h.project_id for h in holders if is_in(self.part, h.project_id))
            rows_in_s, is_renewal = max(self._paid_at - asked_at, 0.0), self._lapsed_at < math.inf
            request = Provide(held, rows_in_s, reserved, is_renewal, self.part)
            news = await self._ask(request)
            if news is not None or self.must_ask_anew.is_set():
                self._pay(request, news)
            if news is not None:
                dating = Dating(encode(news.ages), self._moments.of(asked_at))
                with suppress(SkerryError):
                    self._lapsed_at = math.inf
                    await self._homes.write_now(partial(self._take, news, dating, revision))
                    continue
            if not self.must_ask_anew.is_set():
                self._lapsed_at = min(self._lapsed_at, self._now())
                await asyncio.sleep(SILENT_S)

    async def _ask(self, request: Provide) -> Provided | None:
        """It gives up once the request is out of date, or contact lapses."""

        async def ask() -> Provided | None:
            with suppress(SkerryError):
                return await self._indexes.ask_any(
                    PROVIDE, request, self.part, Patience(HOLD_S + BOUND_S, None)
                )
            return None

        async with asyncio.TaskGroup() as tasks:
            asking, changed = map(tasks.create_task, (ask(), self.must_ask_anew.wait()))
            asking.add_done_callback(lambda _: changed.cancel())
            changed.add_done_callback(lambda _: asking.cancel())
        news = None if asking.cancelled() else asking.result()
        return news if isinstance(news, Provided) else None

    def _pay(self, request: Provide, news: Provided | None) -> None:
        size = len(encode(request)) + len(encode(news))
        self._homes.runtime.counts["listing_kept_bytes"] += size
        current = sum(digest is not None for digest in request.held.values())
        per_s = BYTES_PER_S * max((current + 1) / (len(request.held) + 1), LEAST_SHARE)
        per_s *= share_of(self.part)
        self._paid_at = max(self._paid_at, self._now() - SAVED_S) + size / per_s

    def _take(self, news: Provided, dating: Dating, asked_at: int, tx: Transaction) -> None:
        """`asked_at` is the store's revision when the request was made."""
        # Its rows, if they were sent, may be from before whatever has happened here since.
        overtaken = {
            record.project_id
            for record in (*tx.query(KeptProject), *tx.query(ReserveHolder).limit(MAX_PROJECTS))
            if record.revision > asked_at
        }
        self._outdate_kept(tx, set(news.outdated), set(news.dropped))
        for provision in news.provisions:
            project_id, packed = provision.project_id, provision.servers
            names = {server.id: server.name for server in self._codec.unpack_servers(packed)}
            outdated = dating if project_id in overtaken else None
            tx.put(KeptProject(project_id=project_id, digest=provision.digest, outdated=outdated))
            tx.put(KeptRows(project_id=project_id, names=names, packed=packed))
        tx.put(IndexContact(site=self._contact_key, dating=dating))
        if (
            (unsplit := tx.get(IndexContact, self._homes.site))
            and not unsplit.is_doubted
            and self.part is not None
        ):
            tx.put(replace(unsplit, is_doubted=True))

    def _outdate_kept(self, tx: Transaction, keys: Container[int], dropped: Container[int]) -> None:
        for project in self._kept(tx):
            if (key := _key(project)) in dropped:
                tx.delete(project)
                tx.delete(KeptRows(project_id=project.project_id, names={}, packed=b""))
            elif project.outdated is None and (key in keys or not is_current(tx, project)):
                _outdate(self._homes.site, tx, project.project_id)

    async def _watch_contact(self) -> None:
        rpc, noted_at = self._homes.rpc, -math.inf
        # From any index, and from one at another site.
        heard_at = heard_far_at = self._now() if self._lapsed_at > -math.inf else -math.inf
        while True:
            began_at, reached = self._now(), list[bool]()
            if self._lapsed_at < math.inf:
                names = rpc.topology.names_in(rpc.group)
                reached = await ask_each(rpc, names, REACHES_INDEX, self.part, 2 * SILENT_S)
            await rpc.runtime.beat.sleep(began_at + SILENT_S - self._now())
            now = self._now()
            heard = self._indexes.sites_heard_within(now - began_at, self.part)
            heard_far_at = began_at if any(reached) or heard - {rpc.site} else heard_far_at
            heard_at = now if heard or self._lapsed_at < math.inf else heard_at
            if now > heard_at + QUIET_S:
                self._lapsed_at = heard_at
                self.must_ask_anew.set()
            contact = self._homes.local.get(IndexContact, self._contact_key)
            is_news = contact and (contact.lost_at is None or heard_far_at > noted_at + BOUND_S)
            if is_news and self._lapsed_at < math.inf:
                with suppress(SkerryError):
                    await self._homes.write_now(partial(self._note_loss, heard_far_at))
                    noted_at = heard_far_at

    def _note_loss(self, heard_at: float, tx: Transaction) -> None:
        if contact := tx.get(IndexContact, self._contact_key):
            is_doubted = contact.is_doubted or heard_at > self._lapsed_at + BOUND_S
            tx.put(replace(contact, lost_at=self._moments.of(heard_at), is_doubted=is_doubted))


def _key(project: KeptProject) -> int:
    return key_of(project.project_id.encode())
