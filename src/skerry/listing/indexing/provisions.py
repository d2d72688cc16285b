"""What an index node gives a site to keep: the rows elsewhere of the projects that use that site.

A site's leader says what it holds, and the answer waits until that is out of date. So a site whose
projects do not change is sent nothing.

A project that a site comes to need may have just launched elsewhere. So its rows are first sent
once this index has every change from before that need arose.
"""

import asyncio
import math
from collections import defaultdict
from collections.abc import Callable, Container, Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

from skerry.listing import rounds, rows
from skerry.listing.copies import use
from skerry.listing.copies.index import Index
from skerry.listing.copies.shelf import Shelf
from skerry.listing.indexing.tenancies import Tenancies
from skerry.listing.parts import is_in, part_of, share_of
from skerry.listing.protocol import NO_AGES, Codec, Provide, Provided, Provision
from skerry.listing.rows import key_of
from skerry.models.size import Size
from skerry.runtime import Clock
from skerry.runtime.budget import Budget

# Of a project's rows at other sites: about 600 ordinary servers.
MAX_PROJECT_BYTES = 256 << 10
MAX_SITE_BYTES = 4 << 20
MAX_PROJECTS = 1000
# An answer ends with the project that takes it past this.
ANSWER_BYTES = 64 << 10
HOLD_S = 240.0
# For one site's totals, and for those of all sites that ask this node.
MAX_ROWS_ADDED_UP = 20_000
ROWS_DECODED_PER_S = 5000

_NO_ROWS = Shelf()


class _Tally(NamedTuple):
    """Of the rows at every site but one."""

    size_bytes: int
    digest: int
    has_rows_at_site: bool


_NO_TALLY = _Tally(0, 0, False)


@dataclass(slots=True)
class _Users:
    """By key, every project that had a row at a site as of a revision, and some that have left."""

    revision: int = -1
    projects: dict[int, bytes] = field(default_factory=dict)
    # Since when it has lacked current rows, by their key and whether they are a reserve's.
    lacked_at: dict[tuple[int, bool], float] = field(default_factory=dict)


class Provisions:
    def __init__(self, clock: Clock, index: Index, tenancies: Tenancies, codec: Codec) -> None:
        self._clock, self._index, self._tenancies, self._codec = clock, index, tenancies, codec
        self._users: defaultdict[int, _Users] = defaultdict(_Users)
        self._decoding = Budget(clock, ROWS_DECODED_PER_S, 5 * MAX_ROWS_ADDED_UP)

    async def provide(self, site: int, request: Provide, check: Callable[[], None]) -> Provided:
        """`check` raises once this node's silence would no longer show that nothing changed."""
        began_at, held, seen = self._clock.monotonic(), request.held, None
        current = [key for key, digest in held.items() if digest is not None]
        reserved = {key_of(p): p for p in map(str.encode, request.reserved[:MAX_PROJECTS])}
        if not (current or request.is_renewal) and request.rows_in_s > 0:
            await asyncio.sleep(min(request.rows_in_s, HOLD_S))
        ripe_at, known = math.inf, self._known_sites()
        while True:
            check()
            waited_s = self._clock.monotonic() - began_at
            may_send, is_overdue = waited_s >= request.rows_in_s, waited_s >= HOLD_S
            is_overdue |= known != self._known_sites()
            late = [key_of(each) for copy in self._index.partial.values() for each in copy.late]
            level_at = self._level_at(site)
            state = self._index.changes, late, may_send, is_overdue
            if seen != (seen := state) or level_at >= ripe_at:
                users = self._users_of(site)
                users |= reserved
                # The busy projects are the costly ones to look at, and are known to be outdated.
                due = self._due(site, users, list(users) if may_send else current, reserved)
                # First what the site lacks, and then what it has held longest.
                in_turn = [k for k in due if k not in held] + [k for k in held if k in due]
                in_turn.sort(key=lambda key: key not in reserved)
                unknown = self._tenancies.unknown_among(map(users.__getitem__, due))
                unfit = due.keys() & {*late, *map(key_of, unknown)}
                wanted = [key for key in in_turn if held.get(key) != due[key] or key in unfit]
                lacked_at = self._lacked_at(site, request, wanted, reserved) if may_send else {}
                early = {key: at for key, at in lacked_at.items() if at > level_at}
                ripe_at = min(early.values(), default=math.inf)
                fit = [k for k in wanted if may_send and k not in unfit and k not in early]
                sent = self._pack(site, [(users[key], due[key]) for key in fit])
                outdated = [
                    k for k in wanted if held.get(k) is not None and k not in fit[: len(sent)]
                ]
                dropped = [key for key in (held if may_send else current) if key not in due]
                for key in fit[: len(sent)]:
                    self._users[site].lacked_at.pop((key, key in reserved), None)
                if sent or outdated or dropped or is_overdue or request.is_renewal:
                    return Provided(NO_AGES, sent, outdated, dropped)
            await self._rest(site, ripe_at, level_at)

    async def _rest(self, site: int, ripe_at: float, level_at: float) -> None:
        """For a round, or until this index has every change from before `ripe_at`."""
        ends_at = self._clock.monotonic() + rounds.ROUND_S
        # Behind a late site the wait is long, and looking often would make this node late too.
        if ripe_at == math.inf or level_at <= self._clock.monotonic() - rounds.SILENT_S:
            return await asyncio.sleep(rounds.ROUND_S)
        await asyncio.sleep(rounds.MARGIN_S)
        while self._clock.monotonic() < ends_at and self._level_at(site) < ripe_at:
            await asyncio.sleep(rounds.MARGIN_S)

    def totals(self, site: int, reserved: tuple[str, ...]) -> Iterator[tuple[int, Size] | None]:
        """Long work: by their keys, the use elsewhere of the site's smallest projects."""
        index, share, users = self._index, share_of(self._index.part), self._users_of(site)
        late = {project for copy in index.partial.values() for project in copy.late}
        sized, room = [], MAX_ROWS_ADDED_UP * share
        for project in sorted({*users.values(), *map(str.encode, reserved[:MAX_PROJECTS])} - late):
            if is_in(index.part, project.decode()) and not self._tenancies.is_unknown(project):
                sized.append((len(index.shelves.get(project, _NO_ROWS)), project))
            yield None
        for count, project in sorted(sized)[: int(MAX_PROJECTS * share)]:
            if (room := room - count) < 0:
                return
            total = Size()
            for block in list(index.shelves.get(project, _NO_ROWS).blocks_from(None, False)):
                if (size := use.elsewhere(block, site, self._decoding)) is None:
                    return
                total += size
                yield None
            yield key_of(project), total

    def _known_sites(self) -> tuple[int, list[int]]:
        """When these change, so do the ages that date a site's rows."""
        return self._index.held, self._tenancies.blind_spots()

    def _level_at(self, site: int) -> float:
        """This index has every change from before then, of the other sites that it hears."""
        now, watermarks = self._clock.monotonic(), self._index.watermarks
        if (oldest := watermarks.oldest_since(now - rounds.BOUND_S)) != watermarks.get(site):
            return min(oldest, now)
        heard = (at for other, at in watermarks.items() if other != site and at >= oldest)
        return min(heard, default=now)

    def _lacked_at(
        self, site: int, request: Provide, wanted: list[int], reserved: Container[int]
    ) -> dict[int, float]:
        """It outlasts a request, as news of other projects can end each one within a round."""
        users, now = self._users[site], self._clock.monotonic()
        lacked = [(key, key in reserved) for key in wanted if request.held.get(key) is None]
        users.lacked_at = {each: users.lacked_at.get(each, now) for each in lacked}
        return {key: at for (key, _), at in users.lacked_at.items()}

    def _pack(self, site: int, wanted: list[tuple[bytes, int]]) -> list[Provision]:
        provisions, size = [], 0
        for project, digest in wanted:
            found = [
                r
                for r in self._index.shelves.get(project, _NO_ROWS).rows()
                if rows.site_of(r) != site
            ]
            provisions.append(Provision(project.decode(), digest, self._codec.pack_servers(found)))
            if (size := size + sum(map(len, found))) >= ANSWER_BYTES:
                break
        return provisions

    def _due(
        self, site: int, users: dict[int, bytes], keys: list[int], reserved: Container[int]
    ) -> dict[int, int]:
        """The digest of the rows elsewhere of each of these that is to be kept, smallest first."""
        sized, part, shelves = [], self._index.part, self._index.shelves
        # Their rows will come with revisions that `_users_of` has passed.
        late = copy.late if (copy := self._index.copies.get(site)) else ()
        for key in keys:
            project = users.get(key, b"")
            if part is not None and part != part_of(project):
                users.pop(key, None)
                continue
            tally: _Tally | None = _NO_TALLY
            if (shelf := shelves.get(project)) is not None:
                known = shelf.known = shelf.known or {}
                tally = (
                    known[site] if site in known else known.setdefault(site, _tally(shelf, site))
                )
            if tally and (tally.has_rows_at_site or key in reserved):
                sized.append((key not in reserved, tally.size_bytes, key, tally.digest))
            elif tally and project not in late:
                users.pop(key, None)
        share = share_of(self._index.part)
        due, room = {}, MAX_SITE_BYTES * share
        for _, size, key, digest in sorted(sized)[: int(MAX_PROJECTS * share)]:
            if (room := room - size) >= 0:
                due[key] = digest
        return due

    def _users_of(self, site: int) -> dict[int, bytes]:
        users, copy = self._users[site], self._index.copies.get(site)
        if copy and copy.revision != users.revision:
            # A restore leaps to a far later revision, and brings back rows of earlier ones.
            is_later = 0 <= users.revision < copy.revision < users.revision + len(copy.rows)
            new = copy.rows_after(users.revision) if is_later else copy.rows.values()
            projects = dict.fromkeys([*map(rows.project_of, new), *copy.late])
            users.projects |= {key_of(project): project for project in projects}
            users.revision = copy.revision
        return users.projects


def _tally(shelf: Shelf, site: int) -> _Tally | None:
    """None if those rows are too many to keep."""
    size, digest, is_used = 0, 0, False
    for block in shelf.blocks_from(None, descending=False):
        part = block.summary(_tally_of_block, site)
        size, digest = size + part.size_bytes, digest ^ part.digest
        is_used |= part.has_rows_at_site
        if size > MAX_PROJECT_BYTES:
            return None
    return _Tally(size, digest, is_used)


def _tally_of_block(held: list[rows.Row], site: int) -> _Tally:
    own, where = rows.site_bytes(site), rows.SITE
    others = [row for row in held if row[where] != own]
    return _Tally(sum(map(len, others)), rows.digest_of(others), len(others) < len(held))
