"""What an index node gives a site to keep: the rows elsewhere of the projects that have rows there.

A site's node says what it holds, and the answer waits until that is out of date. So a site whose
projects do not change is sent nothing.
"""

import asyncio
from collections.abc import Callable
from hashlib import blake2b

from skerry.listing import rounds, rows
from skerry.listing.index import Index, SiteCopy
from skerry.listing.protocol import Ages, Codec, Provide, Provided, Provision
from skerry.listing.shelf import Tally
from skerry.runtime import Clock

# Of a project's rows at other sites: about 600 ordinary servers.
MAX_PROJECT_BYTES = 256 << 10
MAX_SITE_BYTES = 4 << 20
MAX_PROJECTS = 1000
# An answer ends with the project that takes it past this.
ANSWER_BYTES = 64 << 10
HOLD_S = 240.0


def key_of(project: bytes) -> int:
    """A quarter of the id's size, for the request that names every project."""
    return int.from_bytes(blake2b(project, digest_size=8).digest())


class Provisions:
    def __init__(self, clock: Clock, index: Index, codec: Codec) -> None:
        self._clock, self._index, self._codec = clock, index, codec
        # For each site: its copy's digest, and each project's key and tally of rows in that copy.
        self._users: dict[int, tuple[int, dict[bytes, tuple[int, Tally]]]] = {}

    async def provide(self, site: int, request: Provide, date: Callable[[], Ages]) -> Provided:
        """`date` raises once this node's silence would no longer show that nothing changed."""
        began_at, held, seen = self._clock.monotonic(), request.held, None
        while True:
            ages, waited_s = date(), self._clock.monotonic() - began_at
            may_send, is_overdue = waited_s >= request.rows_in_s, waited_s >= HOLD_S
            if seen != (seen := (self._index.changes, may_send, is_overdue)):
                due = self._due(site)
                # First what the site lacks, and then what it has held longest.
                in_turn = [k for k in due if k not in held] + [k for k in held if k in due]
                wanted = [key for key in in_turn if held.get(key) != due[key][1]]
                provisions = self._pack(site, [due[key] for key in wanted]) if may_send else []
                outdated = [key for key in wanted[len(provisions) :] if held.get(key) is not None]
                dropped = [key for key in held if key not in due]
                if provisions or outdated or dropped or is_overdue:
                    return Provided(ages, provisions, outdated, dropped)
            await asyncio.sleep(rounds.ROUND_S)

    def _pack(self, site: int, wanted: list[tuple[bytes, int]]) -> list[Provision]:
        provisions, size = [], 0
        for project, digest in wanted:
            found = [r for r in self._index.shelves[project].rows() if rows.site_of(r) != site]
            provisions.append(Provision(project.decode(), digest, self._codec.pack_servers(found)))
            if (size := size + sum(map(len, found))) >= ANSWER_BYTES:
                break
        return provisions

    def _due(self, site: int) -> dict[int, tuple[bytes, int]]:
        """By key, each project and the digest of its rows elsewhere. The smallest come first."""
        copy, sized = self._index.copies.get(site), []
        for project, (key, here) in self._users_of(copy).items() if copy else ():
            whole = self._index.shelves[project].tally(here.size_bytes + MAX_PROJECT_BYTES)
            if whole is not None:
                size = whole.size_bytes - here.size_bytes
                sized.append((size, key, project, whole.digest ^ here.digest))
        due, room = {}, MAX_SITE_BYTES
        for size, key, project, digest in sorted(sized)[:MAX_PROJECTS]:
            if (room := room - size) >= 0:
                due[key] = project, digest
        return due

    def _users_of(self, copy: SiteCopy) -> dict[bytes, tuple[int, Tally]]:
        digest, users = self._users.get(copy.number, (0, {}))
        if digest != copy.digest:
            by_project: dict[bytes, list[rows.Row]] = {}
            for row in copy.rows.values():
                by_project.setdefault(rows.project_of(row), []).append(row)
            users = {name: (key_of(name), Tally.of(own)) for name, own in by_project.items()}
            self._users[copy.number] = copy.digest, users
        return users
