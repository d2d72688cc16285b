"""Checks each read's age and completeness, and files its rows for the search by VM.

A row that appears again and again says the most the first time, and the last. Only those two are
filed, for each stretch between the VM's changes.
"""

from bisect import bisect
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise

from sortedcontainers import SortedList

from skerry.lab.bench.client import BROKEN
from skerry.lab.chaos.checks.findings import Findings
from skerry.lab.chaos.checks.polls import Polls
from skerry.lab.chaos.checks.servers import Server, describe
from skerry.lab.chaos.history import DELETED, NO_SITE, Change, Launch, Outage, Read, Row, Run

BOUND_MS = 5000
# Ages are whole milliseconds.
ROUNDING_S = 0.001
# By then a row that one index has shown is held by all that are connected.
EVERY_INDEX_S = 30.0


def _is_sought(server: Server, read: Read) -> bool:
    """A search is for the name that a VM was launched with."""
    return not read.label or (
        server.launch.label == read.label
        and not any(c.action == "rename" and c.may_act for c in server.changes)
    )


class Reads:
    """Takes reads in the order of their answers."""

    def __init__(
        self, run: Run, rows: list[Row], servers: dict[str, Server], findings: Findings
    ) -> None:
        self._run, self._rows, self._servers, self._findings = run, rows, servers, findings
        self._server_of = [servers.get(row.id) for row in rows]
        self._turns = {
            server: sorted(c.sent for c in server.changes if c.may_act)
            for server in servers.values()
            if any(c.may_act and c.action != "delete" for c in server.changes)
        }
        # The span that ends first, and the one that begins last.
        self._spans: dict[object, list[float]] = {}
        # By tenant and site; NO_SITE has all of a tenant's.
        self._alive: defaultdict[tuple[int, int], SortedList[str]] = defaultdict(SortedList)
        lasting = [server for server in servers.values() if server.known_at < server.doomed_at]
        self._comings = sorted(
            [(server.known_at, True, server.id) for server in lasting]
            + [(server.doomed_at, False, server.id) for server in lasting],
            reverse=True,
        )
        self._polls = Polls(rows, servers, self._file_row, findings)

    def take(self, read: Read) -> None:
        if read.status == 404 and (server := self._servers.get(read.server)):
            server.gone_at = min(server.gone_at, read.answered)
            self._file(server.id, read.sent, read.answered)
        elif read.status == 200:
            self._check_age(read)
            self._file_rows(read)
            if not read.server:
                self._check_page(read)
            if read.poller:
                self._polls.take(read, read.sent - read.age_ms / 1000 - ROUNDING_S)

    def may_find_nothing(self, read: Read) -> bool:
        """Whether it is a refused first page, and no VM that it seeks is surely at that site.

        No page of a poll can be answered from one site's VMs.
        """
        if read.status != 503 or read.poller or read.after:
            return read.status == 503 and bool(read.poller)
        self._catch_up(read.answered)
        here = (self._servers[id] for id in self._alive[read.tenant, read.site])
        return not any(s.known_at < read.sent and read.label in ("", s.launch.label) for s in here)

    def finish(self) -> None:
        for key, (first_from, first_to, last_from, last_to) in self._spans.items():
            number = key[0] if isinstance(key, tuple) else key
            row = self._rows[number] if isinstance(number, int) else None
            sightings = self._servers[row.id if row else str(key)].sightings
            sightings.append((row, first_from, first_to))
            if last_from != first_from:
                sightings.append((row, last_from, last_to))

    def _check_age(self, read: Read) -> None:
        if read.server and read.home == read.site:
            self._findings.checked["home reads"] += 1
            if read.age_ms or read.unavailable:
                evidence = f"{describe(read)} shows {read.server} with an age of {read.age_ms} ms"
                self._findings.violation("home reads", evidence)
        if read.bound_ms > BOUND_MS or (
            read.age_ms > read.bound_ms and not (read.server and read.unavailable)
        ):
            self._wrong(read, f"has an age of {read.age_ms} ms and a bound of {read.bound_ms} ms")
        if read.wants_complete and (read.unavailable or read.others_named):
            self._wrong(read, "was to be complete, and names unavailable sites")
        is_fleet_wide = not read.server and read.home == NO_SITE
        if is_fleet_wide and self._run.cut_throughout not in ("", *read.others_named):
            self._wrong(read, f"does not name {self._run.cut_throughout}, which is cut")

    def _file_rows(self, read: Read) -> None:
        unavailable, answered = set(read.unavailable), read.answered
        for number, age_ms in zip(read.rows, read.row_ages_ms, strict=True):
            if (server := self._server_of[number]) is None:
                continue  # Already reported as a VM that nobody launched.
            row = self._rows[number]
            if server.tenant != read.tenant or read.server not in ("", row.id):
                self._wrong(read, f"shows {row.id}, which was not asked for")
            if row.status == DELETED and read.poller:
                server.gone_at = min(server.gone_at, answered)
                self._file(server.id, answered, answered)
                continue
            if (row.site in unavailable) != (row.status == "UNKNOWN"):
                self._wrong(read, f"shows {row} while sites {read.unavailable} are unavailable")
            if row.site not in unavailable:
                age_ms = min(age_ms, read.age_ms)
            begins = read.sent - (age_ms / 1000 + ROUNDING_S if age_ms else 0)
            if age_ms and answered < server.indexed_at and self._is_indexed(server, read, begins):
                server.indexed_at = answered
            self._file_row(server, number, begins, answered)

    def _file_row(self, server: Server, number: int, begins: float, ends: float) -> None:
        if turns := self._turns.get(server):
            self._file((number, bisect(turns, begins), bisect(turns, ends)), begins, ends)
        else:
            self._file(number, begins, ends)

    def _is_indexed(self, server: Server, read: Read, as_of: float) -> bool:
        """Whether a row that is dated `as_of` proves that an index held its VM.

        The VM's own site proves nothing: it adds its replica's rows, and its index may be cut off
        with it. A forwarder adds rows too. If it names their site, even their age may be its own.
        """
        if read.server or read.site == server.site:
            return False
        if server.known_at < as_of and server.site not in read.unavailable:
            return True
        writes: list[Launch | Change] = [*server.attempts, *server.changes]
        return not any(self._may_add_row(write, read, as_of) for write in writes)

    def _may_add_row(self, write: Launch | Change, read: Read, as_of: float) -> bool:
        """A node lists the home's reply to a write until the index is later, or it restarts."""
        if (write.site, write.node) != (read.site, read.node) or write.sent > read.answered:
            return False
        # Only a rebuild has a step that can fail after that reply.
        is_rebuild = isinstance(write, Change) and write.action == "rebuild"
        if not write.may_act or (write.status == 504 and not is_rebuild):
            return False
        # If the client got no answer, the node may have had the reply at any later time.
        if write.status != BROKEN and write.answered < as_of:
            return False
        return not any(write.sent < o.began and o.ended < read.sent for o in self._kills(read))

    def _kills(self, read: Read) -> Iterator[Outage]:
        node = self._run.sites[read.site].nodes[read.node]
        return (o for o in self._run.outages if o.name == node and o.how == "kill")

    def _file(self, key: object, begins: float, ends: float) -> None:
        if (spans := self._spans.get(key)) is None:
            self._spans[key] = [begins, ends, begins, ends]
        elif begins > spans[2]:
            spans[2:] = begins, ends

    def _check_page(self, read: Read) -> None:
        """Pages run from the newest VM to the oldest, and ids begin with the time of creation."""
        self._findings.checked["listings"] += 1
        self._findings.counts["listings that named unavailable sites"] += bool(read.unavailable)
        ids = [self._rows[number].id for number in read.rows]
        if any(one <= other for one, other in pairwise([read.after or "~", *ids])):
            self._wrong(read, "repeats a row, or is out of order")
        if read.home != NO_SITE and any(self._rows[n].site != read.home for n in read.rows):
            self._wrong(read, "shows a VM of another site")
        if read.poller:
            return
        self._catch_up(read.answered)
        oldest = ids[-1] if read.has_more and ids else None
        alive = self._alive[read.tenant, self._only_site_due(read)]
        covered = alive.irange(oldest, read.after or None, (True, False))
        for id in set(covered).difference(ids):
            if why := self._why_due(self._servers[id], read):
                self._wrong(read, f"leaves out {id}, {why}")

    def _only_site_due(self, read: Read) -> int:
        """Spares a search of all of a large tenant's VMs, for a page that owes only one site's."""
        sites = range(len(self._run.sites))
        if read.home == NO_SITE and len(read.unavailable) == len(sites) - 1:
            return min(set(sites).difference(read.unavailable))
        return read.home

    def _why_due(self, server: Server, read: Read) -> str:
        if read.home not in (NO_SITE, server.site) or not _is_sought(server, read):
            return ""
        if server.site in read.unavailable or (server.site == NO_SITE and read.unavailable):
            reached_an_index = len(read.unavailable) < len(self._run.sites) - 1
            is_indexed = server.indexed_at + EVERY_INDEX_S < read.sent
            if read.home == NO_SITE and reached_an_index and is_indexed:
                return f"which an index held at {server.indexed_at:.3f} s"
        elif server.known_at < read.sent - read.age_ms / 1000 - ROUNDING_S:
            return f"acknowledged at {server.known_at:.3f} s"
        elif server.known_at < read.sent and server.site == read.site:
            return f"acknowledged at {server.known_at:.3f} s by this very site"
        elif self._has_forwarded(server.launch, read):
            return f"which this node acknowledged at {server.launch.answered:.3f} s"
        return ""

    def _has_forwarded(self, launch: Launch, read: Read) -> bool:
        """A node lists its own forwarded writes at once, unless it has restarted since."""
        if not (launch.is_done and launch.answered < read.sent and self._run.knows_faults):
            return False
        return (launch.site, launch.node) == (read.site, read.node) and not any(
            outage.began <= read.sent and launch.sent <= outage.ended
            for outage in self._kills(read)
        )

    def _catch_up(self, now: float) -> None:
        while self._comings and self._comings[-1][0] < now:
            _, has_come, id = self._comings.pop()
            server = self._servers[id]
            for site in {server.site, NO_SITE}:
                alive = self._alive[server.tenant, site]
                if has_come:
                    alive.add(id)
                else:
                    alive.remove(id)

    def _wrong(self, read: Read, fault: str) -> None:
        self._findings.violation("listings", f"{describe(read)}, age {read.age_ms} ms, {fault}")
