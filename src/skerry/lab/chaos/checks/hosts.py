"""Hosts as an admin's listings showed them, and as the hypervisors themselves recorded them."""

from collections import Counter, defaultdict
from collections.abc import Container, Iterable

from msgspec import Struct

from skerry.lab.chaos.checks.findings import Findings
from skerry.lab.chaos.history import Census, Run, Site


class Guest(Struct, gc=False):
    """A line of a hypervisor's record."""

    event: str
    at_ms: int
    host: str
    server_id: str
    project_id: str = ""
    power: str = ""
    shape: tuple[int, int, int] = (0, 0, 0)


def check_census(census: Census, run: Run, findings: Findings) -> None:
    for host in run.sites[census.home].hosts:
        if used := census.hosts.get(host.name):
            findings.checked["hosts"] += 1
            findings.counts["hosts listed full"] += used[0] == host.vcpus
            if used[0] > host.vcpus or used[1] > host.ram_mb:
                findings.violation("hosts", f"{host} was listed with {used} at {census.sent:.3f} s")
    for address in census.shared_addresses:
        findings.violation("hosts", f"two VMs had {address} at {census.sent:.3f} s")


class Guests:
    """Takes each site's record, and then sums the projects over all of them."""

    def __init__(self, run: Run, launched: Container[str], findings: Findings) -> None:
        self._run, self._launched, self._findings = run, launched, findings
        # Those that have had guests of projects from outside the run.
        self.shared_sites: set[str] = set()
        self._moves: defaultdict[int, list[tuple[int, int, int]]] = defaultdict(list)

    def take(self, site: Site, record: Iterable[Guest]) -> None:
        sizes = {host.name: (host.vcpus, host.ram_mb, host.disk_gb) for host in site.hosts}
        used = dict.fromkeys(sizes, (0, 0, 0))
        copies: defaultdict[str, dict[str, Guest]] = defaultdict(dict)
        for guest in record:
            self._findings.checked["hosts"] += 1
            if guest.event != "applied":  # It refused a guest that did not fit.
                self._findings.violation("hosts", f"a hypervisor recorded {guest}")
                continue
            if guest.project_id and guest.project_id not in self._run.projects:
                self.shared_sites.add(site.name)
            own = copies[guest.server_id]
            cores_before = _largest(own)
            old = own.pop(guest.host).shape if guest.host in own else (0, 0, 0)
            new = (0, 0, 0)
            if guest.power != "absent":
                own[guest.host], new = guest, guest.shape
            if sum(g.power == "running" for g in own.values()) > 1 and not self._run.admin_moves:
                self._findings.violation("hosts", f"one VM ran twice: {list(own.values())}")
            if guest.host in sizes:
                was = used[guest.host]
                used[guest.host] = now = (
                    was[0] + new[0] - old[0],
                    was[1] + new[1] - old[1],
                    was[2] + new[2] - old[2],
                )
                if any(part > size for part, size in zip(now, sizes[guest.host], strict=True)):
                    self._findings.violation("hosts", f"{guest.host} ran {now} after {guest}")
            self._charge(guest, cores_before, _largest(own))
        for guest in (guest for own in copies.values() for guest in own.values()):
            if guest.project_id in self._run.projects:
                self._findings.violation("leaks", f"a guest outlived its VM: {guest}")

    def check_quotas(self, highest_limits: dict[int, tuple[int, int]]) -> None:
        """Needs one clock. A fenced host keeps guests that no longer count."""
        if not self._run.has_one_clock or self._run.admin_moves:
            return
        for tenant, moves in self._moves.items():
            most_instances, most_cores = highest_limits[tenant]
            held: Counter[str] = Counter()
            for at_ms, cores, instances in sorted(moves, key=lambda move: move[0]):
                held.update(cores=cores, instances=instances)
                self._findings.checked["quota"] += 1
                if held["cores"] > most_cores or held["instances"] > most_instances:
                    at = at_ms / 1000 - self._run.began_wall_s
                    self._findings.violation(
                        "quota", f"hypervisors ran {dict(held)} for tenant {tenant} at {at:.3f} s"
                    )

    def _charge(self, guest: Guest, before: int, after: int) -> None:
        if (tenant := self._run.projects.get(guest.project_id)) is None or before == after:
            return
        self._moves[tenant].append((guest.at_ms, after - before, bool(after) - bool(before)))
        if not before and guest.server_id not in self._launched:
            self._findings.violation("refusals", f"no launch accounts for {guest}")


def _largest(copies: dict[str, Guest]) -> int:
    return max((guest.shape[0] for guest in copies.values()), default=0)
