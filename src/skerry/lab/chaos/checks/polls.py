"""A client that polls for changes loses none.

It keeps the last row that it got of each VM. After each poll that was answered to its last page,
those rows must be as true as a listing of that poll's age, at every site that the poll does not
name. So they are checked as one.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

from skerry.lab.bench.books import CLOCK_SKEW_S
from skerry.lab.chaos.checks.findings import Findings
from skerry.lab.chaos.checks.servers import Server, describe
from skerry.lab.chaos.history import DELETED, NEVER, NO_SITE, Read, Row


@dataclass
class _Poller:
    # The VMs launched since its first poll's time that are not due yet, the earliest last.
    coming: list[Server]
    # The number of each VM's last row, or None for one that is due and has had none.
    rows: dict[Server, int | None] = field(default_factory=dict)
    seen: set[Server] = field(default_factory=set)
    # Over the pages of the poll under way.
    true_at: float = NEVER
    unavailable: set[int] = field(default_factory=set)


class Polls:
    """Takes pages in the order of their answers.

    `file` notes that the row of that number was true at some moment between two times.
    """

    def __init__(
        self,
        rows: list[Row],
        servers: dict[str, Server],
        file: Callable[[Server, int, float, float], None],
        findings: Findings,
    ) -> None:
        self._rows, self._servers, self._file, self._findings = rows, servers, file, findings
        self._pollers: dict[str, _Poller] = {}
        self._by_tenant: defaultdict[int, list[Server]] = defaultdict(list)
        for server in sorted(servers.values(), key=lambda server: -server.known_at):
            self._by_tenant[server.tenant].append(server)

    def take(self, page: Read, true_at: float) -> None:
        if (poller := self._pollers.get(page.poller)) is None:
            since = page.since + CLOCK_SKEW_S
            coming = [server for server in self._by_tenant[page.tenant] if server.asked_at > since]
            poller = self._pollers[page.poller] = _Poller(coming)
        if not page.after:
            poller.true_at, poller.unavailable = NEVER, set()
        poller.true_at = min(poller.true_at, true_at)
        poller.unavailable.update(page.unavailable)
        for number in page.rows:
            if server := self._servers.get(self._rows[number].id):
                poller.rows[server] = number
                poller.seen.add(server)
        if not page.has_more:
            self._findings.checked["polls"] += 1
            for server in list(self._settled(poller, page)):
                del poller.rows[server]

    def _settled(self, poller: _Poller, last_page: Read) -> Iterable[Server]:
        """Checks its rows, and yields the VMs that are deleted or have been reported."""
        while poller.coming and poller.coming[-1].known_at < poller.true_at:
            server = poller.coming.pop()
            if server not in poller.seen:
                poller.rows[server] = None
        for server, number in poller.rows.items():
            if server.site in poller.unavailable or (server.site == NO_SITE and poller.unavailable):
                continue
            if number is None or self._rows[number].status == "UNKNOWN":
                had = "nothing" if number is None else "only a row that reads UNKNOWN"
                when = f"acknowledged at {server.known_at:.3f} s"
                evidence = (
                    f"after {describe(last_page)}, its client has {had} of {server.id}, {when}"
                )
                self._findings.violation("polls", evidence)
                yield server
            elif self._rows[number].status == DELETED:
                yield server
            else:
                self._file(server, number, poller.true_at, last_page.answered)
