"""A launch's 409 is true: no site that it could go to had room throughout the call.

The calls of every tenant give the most that a site can have held. Those cores are then laid over
its hosts in the way that spoils the most slots, so whatever room is left was certainly there.
A launch or resize that failed beside a broken host is judged likewise, by the sound hosts' room.
"""

import math
import sys
from collections import defaultdict
from collections.abc import Container, Iterable, Iterator
from dataclasses import dataclass, field

from msgspec.structs import replace

from skerry.lab.bench.accounts import DISK_GB_PER_CORE
from skerry.lab.bench.traces import Amount
from skerry.lab.bench.workload import RAM_MB_PER_CORE
from skerry.lab.chaos.checks.findings import Findings
from skerry.lab.chaos.checks.quota import Total
from skerry.lab.chaos.checks.servers import Server, describe
from skerry.lab.chaos.checks.service import HEAL_S, Spans
from skerry.lab.chaos.history import NO_SITE, Call, Event, Launch, Run, Site

# The site, the cores, and the times between which they may have been claimed.
Stay = tuple[int, int, float, float]

# After so many failed boots, a host gets one trial for each rest (docs/reference/lifecycle.md).
FAILING_AT, SHORTEST_REST_S = 3, 15.0


@dataclass
class Occupancy:
    stays: list[Stay] = field(default_factory=list)
    refused: list[Launch] = field(default_factory=list)
    # Each as a launch of one server, which lasts until its failure was seen.
    failed: list[Launch] = field(default_factory=list)

    def take(self, run: Run, servers: Iterable[Server], events: list[Event]) -> None:
        if not run.knows_faults or run.admin_moves:
            return  # It is not known which hosts were in service.
        for server in servers:
            self.stays += _stays(server)
            if seen := [at for row, _, at in server.sightings if row and row.status == "ERROR"]:
                self.failed.append(replace(server.launch, home=server.site, answered=min(seen)))
            if "resize" in beside_broken_host(run, server):
                self.failed += _failed_resizes(server)
        self.refused += [e for e in events if isinstance(e, Launch) and run.found_no_room(e)]

    def merge(self, other: "Occupancy") -> None:
        self.stays += other.stays
        self.refused += other.refused
        self.failed += other.failed


def beside_broken_host(run: Run, server: Server) -> set[str]:
    """Which of "launch" and "resize" it was asked for while a host of its site was broken."""
    site = run.sites[server.site].name
    broken = Spans(
        (each.began - HEAL_S, each.ended)
        for each in run.episodes
        if (each.kind, each.target) == ("broken_host", site)
    )
    calls: dict[str, Iterable[Call]] = {
        "launch": server.attempts,
        "resize": (change for change in server.changes if change.cores),
    }
    return {task for task, asked in calls.items() if any(map(broken.touch, asked))}


def check_room(run: Run, held: Occupancy, shared: Container[str], findings: Findings) -> None:
    """`shared` sites have had guests from outside the run, so their room is not known."""
    by_site: defaultdict[int, list[Stay]] = defaultdict(list)
    for stay in held.stays:
        by_site[stay[0]].append(stay)
    rooms = {
        number: _Room(run, site, by_site[number] + by_site[NO_SITE])
        for number, site in enumerate(run.sites)
        if site.name not in shared
    }
    for launch in held.failed:
        findings.counts["boots that only a broken host had room for"] += 1
        if launch.home in rooms and rooms[launch.home].slots_during(launch, broken=1) > 0:
            findings.violation("no room", f"a sound host had room, yet failed: {describe(launch)}")
    _check_trials(run, held.failed, findings)
    for launch in held.refused:
        findings.checked["no room"] += 1
        for number in rooms if launch.home == NO_SITE else rooms.keys() & {launch.home}:
            if (slots := rooms[number].slots_during(launch)) >= launch.min_count:
                findings.violation(
                    "no room",
                    f"{run.sites[number].name} had room for at least {slots} of "
                    f"{launch.min_count}, yet {describe(launch)}",
                )
                break


def _failed_resizes(server: Server) -> Iterator[Launch]:
    """Each was next seen at rest with another size, though nothing can have reverted it."""
    reverts = [each for each in server.changes if each.action == "revert" and each.may_act]
    for resize in (each for each in server.changes if each.cores and each.is_done):
        rests = [
            (latest, row.cores)
            for row, earliest, latest in server.sightings
            if row and earliest > resize.answered and not row.task and row.status != "UNKNOWN"
        ]
        at, cores = min(rests, default=(0, resize.cores))
        since = (each for each in reverts if each.is_unknown or each.answered > resize.sent)
        if cores != resize.cores and not any(each.sent < at for each in since):
            yield replace(
                server.launch, home=server.site, cores=resize.cores, sent=resize.sent, answered=at
            )


def _check_trials(run: Run, failed: list[Launch], findings: Findings) -> None:
    """A site must refuse what only a host that it knows to be failing has room for."""
    for episode in (each for each in run.episodes if each.kind == "broken_host"):
        site, ended = episode.target, episode.ended
        own = [f for f in failed if run.sites[f.home].name == site]
        own = [each for each in own if episode.began <= each.sent <= ended]
        if len(own) > FAILING_AT:
            known_at = sorted(each.answered for each in own)[FAILING_AT - 1]
            late = [each for each in own if each.sent > known_at]
            # A new leader does not know when a rest began.
            outages = (each for each in run.outages if each.name.startswith(f"{site}/node"))
            leaders = 1 + sum(each.began < ended and each.ended > known_at for each in outages)
            if late and len(late) > leaders + (ended - known_at) // SHORTEST_REST_S:
                findings.violation(
                    "no room", f"a failing host got {len(late)} more, as for {describe(late[0])}"
                )


class _Room:
    def __init__(self, run: Run, site: Site, stays: list[Stay]) -> None:
        self._came = Total([(came, Amount(0, cores, 0)) for _, cores, came, _ in stays])
        self._went = Total([(went, Amount(0, cores, 0)) for _, cores, _, went in stays])
        self._sizes = [
            min(host.vcpus, host.ram_mb // RAM_MB_PER_CORE, host.disk_gb // DISK_GB_PER_CORE)
            for host in site.hosts
        ]
        # Hosts go out of service while their agent is not heard. A cut does not do that, and a lone
        # host's agent takes only that host out.
        spans: defaultdict[str, list[tuple[float, float]]] = defaultdict(list)
        for outage in run.outages:
            if outage.name.startswith(f"{site.name}/"):
                lone = outage.name if "/agent-" in outage.name else ""
                spans[lone].append((outage.began, outage.ended + HEAL_S))
        self._unheard = Spans(spans.pop("", ()))
        self._lone_unheard = [Spans(each) for each in spans.values()]

    def slots_during(self, launch: Launch, broken: int = 0) -> int:
        if self._unheard.touch(launch):
            return 0
        lost = max(broken, sum(each.touch(launch) for each in self._lone_unheard))
        cores, sizes = _as_cores(launch), sorted(self._sizes, reverse=True)[lost:]
        claimed = self._came.until(launch.answered).cores - self._went.before(launch.sent).cores
        slots = sum(size // cores for size in sizes)
        # A host's first slot is spoiled by one core more than is spare there, and others by a slot.
        for cost in sorted(size % cores + 1 for size in sizes if size >= cores):
            if cost > claimed:
                break
            slots, claimed = slots - 1, claimed - cost
        return slots - claimed // cores


def _as_cores(launch: Launch) -> int:
    """A VM with more than the usual RAM takes the room of the cores that go with that RAM."""
    return max(launch.cores, math.ceil(launch.ram_mb / RAM_MB_PER_CORE))


def _stays(server: Server) -> Iterator[Stay]:
    """From its first resize on, a VM may hold its two largest sizes at once."""
    # Results travel as JSON, which has no infinity.
    cores, went = _as_cores(server.launch), min(server.gone_at, sys.float_info.max)
    yield server.site, cores, server.asked_at, went
    if resizes := [change for change in server.changes if change.may_act and change.cores]:
        sizes = sorted([cores, *(change.cores for change in resizes)])
        began = min(change.sent for change in resizes)
        yield server.site, sum(sizes[-2:]) - cores, min(began, went), went
