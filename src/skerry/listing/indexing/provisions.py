"""What an index node gives a site to keep: the rows elsewhere of the projects that use that site.

A site's leader says what it holds, and the answer waits until that is out of date. So a site whose
projects do not change is sent nothing.

A project that a site comes to need may have just launched elsewhere. So its rows are first sent
once this index has every change from before that need arose.
"""

import asyncio
import math
from collections import defaultdict
from collections.abc import Callable, Container, Iterable, Iterator
from operator import attrgetter
from typing import NamedTuple

from skerry.listing import rounds
from skerry.listing.copies import use
from skerry.listing.copies.shelf import EVERY_PROJECT, NO_ROWS, rows_of
from skerry.listing.indexing.lateness import State
from skerry.listing.indexing.tenancies import Tenancies
from skerry.listing.parts import is_in, part_of, share_of
from skerry.listing.protocol import NO_AGES, Provide, Provided, Provision
from skerry.listing.rows import key_of
from skerry.listing.streams.upstream import Intake
from skerry.models.size import Size
from skerry.native import Shelf
from skerry.runtime.budget import Budget

# Of a project's rows at other sites: about 600 ordinary servers.
MAX_PROJECT_BYTES = 256 << 10
MAX_SITE_BYTES = 4 << 20
MAX_PROJECTS = 1000
# An answer ends with the project that takes it past this.
ANSWER_BYTES = 64 << 10
HOLD_S = 240.0
# Whether a project has become small enough to keep is seen only this often.
REVIEW_S = 30.0
# For one site's totals, and for those of all sites that ask this node.
MAX_ROWS_ADDED_UP = 20_000
ROWS_DECODED_PER_S = 5000

_digest_of = attrgetter("digest")


class _Wait(NamedTuple):
    """A request that has nothing to be told, until one of these changes or is reached."""

    site: int
    until: float
    ripe_at: float
    # The shelves of the projects that concern it, with their digests, and those that have none.
    shelves: list[Shelf]
    digests: list[int]
    absent: list[bytes]
    newcomer: object
    outlook: object


class Provisions:
    def __init__(self, intake: Intake, tenancies: Tenancies) -> None:
        self._index, self._lateness, self._codec = intake.index, intake.lateness, intake.codec
        self._runtime, self._tenancies = intake.rpc.runtime, tenancies
        self._now = self._runtime.clock.monotonic
        # Since when each site has lacked current rows, by their key and whether a reserve's.
        self._lacked_at = defaultdict[int, dict[tuple[int, bool], float]](dict)
        self._waits: dict[asyncio.Future[None], _Wait] = {}
        self._is_waking = False
        self._users: dict[int, tuple[object, dict[int, bytes]]] = {}
        self._decoding = Budget(self._runtime.clock, ROWS_DECODED_PER_S, 5 * MAX_ROWS_ADDED_UP)

    async def provide(self, site: int, request: Provide, check: Callable[[], None]) -> Provided:
        """`check` raises once this node's silence would no longer show that nothing changed."""
        began_at, held = self._now(), request.held
        current = [key for key, digest in held.items() if digest is not None]
        reserved = {key_of(p): p for p in map(str.encode, request.reserved[:MAX_PROJECTS])}
        if not (current or request.is_renewal) and request.rows_in_s > 0:
            await asyncio.sleep(min(request.rows_in_s, HOLD_S))
        check()
        known, send_at = self._outlook()[0], began_at + request.rows_in_s
        while True:
            now, outlook, users = self._now(), self._outlook(), self._users_of(site) | reserved
            may_send, is_overdue = now >= send_at, now >= began_at + HOLD_S or known != outlook[0]
            due = self._due(site, users, users if may_send else current, reserved)
            unknown = self._tenancies.unknown_among(map(users.__getitem__, due))
            unfit = due.keys() & map(key_of, (*outlook[1], *unknown))
            # First what the site lacks, and then what it has held longest.
            in_turn = [k for k in due if k not in held] + [k for k in held if k in due]
            wanted = [key for key in in_turn if held.get(key) != due[key] or key in unfit]
            wanted.sort(key=lambda key: key not in reserved)
            lacked_at = self._note_lacks(site, request, wanted, reserved) if may_send else {}
            level_at = self._level_at(site) if lacked_at else now
            early = {key: at for key, at in lacked_at.items() if at > level_at}
            fit = [k for k in wanted if may_send and k not in unfit and k not in early]
            sent = self._pack(site, ((users[key], due[key]) for key in fit))
            outdated = [k for k in wanted if held.get(k) is not None and k not in fit[: len(sent)]]
            dropped = [key for key in (held if may_send else current) if key not in due]
            for key in fit[: len(sent)]:
                self._lacked_at[site].pop((key, key in reserved), None)
            if sent or outdated or dropped or is_overdue or request.is_renewal:
                return Provided(NO_AGES, sent, outdated, dropped)
            until = min(now + REVIEW_S if may_send else send_at, began_at + HOLD_S)
            ripe_at, shelves = min(early.values(), default=math.inf), self._index.shelves
            watched = [shelves[users[key]] for key in due if users[key] in shelves]
            absent = [users[key] for key in due if users[key] not in shelves]
            seen = watched, list(map(_digest_of, watched)), absent
            await self._rest(_Wait(site, until, ripe_at, *seen, self._newcomer(site), outlook))
            check()

    async def _rest(self, wait: _Wait) -> None:
        self._waits[woken := asyncio.get_running_loop().create_future()] = wait
        if not self._is_waking:
            self._is_waking = True
            self._runtime.keep("wake requests for kept rows", self._wake)
        try:
            await woken
        finally:
            del self._waits[woken]

    async def _wake(self) -> None:
        """Hundreds of requests stand here, so one task looks for all of them, once a round."""
        looked_at = self._now()
        while self._waits:
            is_ripening = any(wait.ripe_at < math.inf for wait in self._waits.values())
            rest_s = looked_at + rounds.ROUND_S - self._now()
            await asyncio.sleep(min(rest_s, 2 * rounds.MARGIN_S) if is_ripening else rest_s)
            now, waits = self._now(), self._waits.items()
            due = [k for k, w in waits if w.ripe_at <= now and self._level_at(w.site) >= w.ripe_at]
            if now > looked_at + rounds.ROUND_S - rounds.MARGIN_S:
                looked_at, outlook = now, self._outlook()
                is_level = self._lateness.state(EVERY_PROJECT, "") is State.LEVEL
                due += (k for k, w in waits if not (is_level and self._stands(w, now, outlook)))
            for woken in due:
                if not woken.done():
                    woken.set_result(None)
        self._is_waking = False

    def _stands(self, wait: _Wait, now: float, outlook: object) -> bool:
        return (
            now < wait.until
            and (wait.outlook, wait.newcomer) == (outlook, self._newcomer(wait.site))
            and wait.digests == list(map(_digest_of, wait.shelves))
            and self._index.shelves.keys().isdisjoint(wait.absent)
            and not self._lateness.was_apart(self._lateness.live_sites.get(wait.site, ""))
        )

    def totals(self, site: int, reserved: tuple[str, ...]) -> Iterator[tuple[int, Size] | None]:
        """Long work: by their keys, the use elsewhere of the site's smallest projects."""
        index, share, users = self._index, share_of(self._index.part), self._users_of(site)
        late = {project for copy in index.partial.values() for project in copy.late}
        sized, room = [], MAX_ROWS_ADDED_UP * share
        for project in sorted({*users.values(), *map(str.encode, reserved[:MAX_PROJECTS])} - late):
            if is_in(index.part, project.decode()) and not self._tenancies.is_unknown(project):
                sized.append((index.shelves.get(project, NO_ROWS).count, project))
            yield None
        for count, project in sorted(sized)[: int(MAX_PROJECTS * share)]:
            if (room := room - count) < 0:
                return
            total = Size()
            for block in index.shelves.get(project, NO_ROWS).blocks():
                if (size := use.elsewhere(block, site, self._decoding)) is None:
                    return
                total += size
                yield None
            yield key_of(project), total

    def _outlook(self) -> tuple[object, list[bytes]]:
        """What changes with the ages that date a site's rows, and the projects that are late."""
        index = self._index
        late = [project for copy in index.partial.values() for project in copy.late]
        return (index.held, index.part, self._tenancies.blind_spots()), late

    def _newcomer(self, site: int) -> object:
        """It changes when a project comes to the site."""
        copy = self._index.copies.get(site)
        return copy and next(reversed(copy.shares.values()), None)

    def _level_at(self, site: int) -> float:
        """This index has every change from before then, of the other sites that it hears."""
        return min(self._index.oldest_since((now := self._now()) - rounds.BOUND_S, site), now)

    def _note_lacks(
        self, site: int, request: Provide, wanted: list[int], reserved: Container[int]
    ) -> dict[int, float]:
        """It outlasts a request, as news of other projects can end each one within a round."""
        before, now = self._lacked_at[site], self._now()
        lacked = [(key, key in reserved) for key in wanted if request.held.get(key) is None]
        self._lacked_at[site] = {each: before.get(each, now) for each in lacked}
        return {key: at for (key, _), at in self._lacked_at[site].items()}

    def _pack(self, site: int, wanted: Iterable[tuple[bytes, int]]) -> list[Provision]:
        provisions, size = [], 0
        for project, digest in wanted:
            found = rows_of(self._index.shelves.get(project, NO_ROWS), without_site=site)
            provisions.append(Provision(project.decode(), digest, self._codec.pack_servers(found)))
            if (size := size + sum(map(len, found))) >= ANSWER_BYTES:
                break
        return provisions

    def _due(
        self, site: int, users: dict[int, bytes], keys: Iterable[int], reserved: Container[int]
    ) -> dict[int, int]:
        """The digest of the rows elsewhere of each of these that is to be kept, smallest first."""
        sized, part, shelves = [], self._index.part, self._index.shelves
        shares = copy.shares if (copy := self._index.copies.get(site)) else {}
        for key in keys:
            own = shares.get(project := users.get(key, b""), NO_ROWS)
            if (own.count or key in reserved) and (part is None or part == part_of(project)):
                shelf = shelves.get(project, NO_ROWS)
                if (size := shelf.size_bytes - own.size_bytes) <= MAX_PROJECT_BYTES:
                    sized.append((key not in reserved, size, key, shelf.digest ^ own.digest))
        due, room = {}, MAX_SITE_BYTES * share_of(part)
        for _, size, key, digest in sorted(sized)[: int(MAX_PROJECTS * share_of(part))]:
            if (room := room - size) >= 0:
                due[key] = digest
        return due

    def _users_of(self, site: int) -> dict[int, bytes]:
        """By key. Some of them may have left."""
        if (newcomer := self._newcomer(site)) is None:
            return {}
        if site not in self._users or self._users[site][0] is not newcomer:
            shares = self._index.copies[site].shares
            self._users[site] = newcomer, dict(zip(map(key_of, shares), shares, strict=True))
        return self._users[site][1]
