"""A node's figures. A request is one append; they are added up in batches, or at a scrape."""

import resource
import time
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Iterator
from itertools import accumulate
from typing import Literal

from msgspec import Struct

from skerry.mapper import Homes
from skerry.models.hosts import Host
from skerry.models.size import Size
from skerry.monitoring.access import Onlookers
from skerry.monitoring.headroom import headrooms
from skerry.monitoring.reports import Room
from skerry.net.rpc import Method, nodes_and_operators
from skerry.net.topology import Identity

# The launch targets of 3, 10 and 50 ms are bounds, so a share above one is exact.
BOUNDS_S = (0.001, 0.003, 0.01, 0.025, 0.05, 0.1, 0.3, 0.6, 1.0, 2.5, 5.0, 10.0)
MAX_UNCOUNTED = 256
LAUNCH = ("POST", "/compute/v2.1/servers", 202)
# An alert cannot see a counter rise from nothing, so these are reported from the start.
ALWAYS_COUNTED = (
    "audit_entries_lost",
    "boots_given_up",
    "boots_moved",
    "fences",
    "fences_failed",
    "internal_errors",
    "quota_far_waits",
    "quota_fetches_ahead",
    "quota_map_bytes",
    "quota_proxied_waits",
    "quota_spends",
    "store_replacements",
    "store_resumptions",
    "quota_waits",
    "servers_rescued",
    "store_terms_led",
)
UNITS = (("instances", "instances", 1), ("cores", "cores", 1), ("ram_bytes", "ram_mb", 1 << 20))

Labels = dict[str, str]
# A request's method, route and status, and whether it waited for rights.
Kind = tuple[str, str, int, bool]


class Family(Struct, frozen=True, array_like=True):
    name: str
    kind: Literal["counter", "gauge", "histogram"]
    # The suffix of each sample's name, its labels and its value.
    samples: list[tuple[str, Labels, float]]


class Counted(Struct, array_like=True):
    """What a worker has counted since it last told its node."""

    tallies: list[tuple[Kind, list[float]]]
    counts: dict[str, int]
    cpu_s: float


METRICS = Method[str | None, list[Family]]("monitoring.metrics", str | None, list[Family])


class Meter:
    def __init__(self, homes: Homes, onlookers: Onlookers) -> None:
        self._homes, self._onlookers = homes, onlookers
        # Each request's method, route, status, whether it waited for rights, and its seconds.
        self.uncounted: list[tuple[str, str, int, bool, float]] = []
        # For each kind of request: a count for each bucket, and last the sum of the times.
        self._tallies: dict[Kind, list[float]] = defaultdict(lambda: [0] * (len(BOUNDS_S) + 2))
        self._workers_cpu_s = 0.0
        self.hear_workers: Callable[[], Awaitable[None]] | None = None
        self._started_at = homes.runtime.clock.wall()
        homes.rpc.serve(METRICS, self._serve, nodes_and_operators)

    def add_up(self) -> None:
        for method, route, status, waited, took_s in self.uncounted:
            tally = self._tallies[method, route, status, waited]
            tally[bisect_left(BOUNDS_S, took_s)] += 1
            tally[-1] += took_s
        self.uncounted.clear()

    def take(self, cpu_s: float) -> Counted:
        """Start again from nothing."""
        self.add_up()
        counts = self._homes.runtime.counts
        counted = Counted(list(self._tallies.items()), dict(counts), cpu_s)
        self._tallies.clear()
        counts.clear()
        return counted

    def merge(self, counted: Counted) -> None:
        for kind, tally in counted.tallies:
            self._tallies[kind] = [a + b for a, b in zip(self._tallies[kind], tally, strict=True)]
        self._homes.runtime.counts.update(counted.counts)
        self._workers_cpu_s += counted.cpu_s

    async def _serve(self, peer: Identity, token: str | None) -> list[Family]:
        await self._onlookers.require_scraper(peer, token)
        if self.hear_workers:
            await self.hear_workers()
        runtime = self._homes.runtime
        counts = dict.fromkeys(ALWAYS_COUNTED, 0.0) | dict(runtime.counts)
        counts["process_cpu_seconds"] = time.process_time() + self._workers_cpu_s
        gauges = {name: read() for name, read in runtime.gauges.items()} | dict(self._gauges())
        families = [Family(name, "counter", [("_total", {}, n)]) for name, n in counts.items()]
        for name, value in gauges.items():
            if name.endswith("_ms"):
                name, value = name.removesuffix("_ms") + "_seconds", value / 1000
            families.append(Family(name, "gauge", [("", {}, float(value))]))
        if self._homes.rpc.identity.role == "site":
            families += self._requests()
            families += await self._headroom() if self._homes.is_leader else []
        return sorted(families, key=lambda family: family.name)

    def _gauges(self) -> Iterator[tuple[str, float]]:
        homes, status = self._homes, self._homes.replica.status()
        yield "store_can_serve", status.can_serve
        yield "store_is_leader", homes.is_leader
        yield "store_recovering", status.recovering is not None
        yield "store_disk_trouble", status.disk_trouble is not None
        yield "store_held_up", status.held_up is not None
        yield "store_term", status.term
        yield "store_voters", len(status.voters)
        yield "store_applied_revision", status.applied
        yield "process_start_time_seconds", self._started_at
        yield "process_peak_memory_bytes", resource.getrusage(resource.RUSAGE_SELF).ru_maxrss << 10
        # Only the leader reports what its replicas share, so that a sum over nodes is right.
        if homes.rpc.identity.role == "site" and homes.is_leader:
            room = Room.of(homes.local.query(Host).all())
            yield "store_witnesses", len(status.witnesses)
            yield "store_in_sync", len(status.in_sync)
            yield "store_left_out", len(status.left_out)
            yield "store_spares", len(status.learners)
            yield "hosts", room.hosts
            yield "hosts_down", room.hosts_down
            for name in ("hosts_failing", "hosts_switched_off", "hosts_not_fenced", "bmcs_unfit"):
                yield name, getattr(room, name)
            yield "guests", room.guests
            for name, shape in (("capacity", room.capacity), ("used", room.used)):
                yield f"{name}_vcpus", shape.vcpus
                yield f"{name}_ram_bytes", shape.ram_mb << 20
                yield f"{name}_disk_bytes", shape.disk_gb << 30

    async def _headroom(self) -> list[Family]:
        """Only reserves get a series each, as there may be thousands of projects."""
        homes = self._homes
        rows = await homes.runtime.long_work.collect("metrics", headrooms(homes.local))
        reserved = [row for row in rows if row.reserve]
        idle = sum((row.idle for row in rows), Size())
        short = sum(not row.is_reserve_held for row in reserved)
        families = [Family("quota_reserves_short", "gauge", [("", {}, short)])]
        for name, unit, scale in UNITS:
            each = [
                ("", {"project_id": row.project_id}, getattr(row.idle, unit) * scale)
                for row in reserved
            ]
            total: tuple[str, Labels, float] = ("", {}, getattr(idle, unit) * scale)
            families.append(Family(f"quota_if_cut_{name}", "gauge", [total]))
            families.append(Family(f"quota_reserved_project_if_cut_{name}", "gauge", each))
        return families

    def _requests(self) -> list[Family]:
        self.add_up()
        totals: Counter[tuple[str, str, int]] = Counter()
        by_kind: dict[str, list[list[float]]] = {"read": [], "change": []}
        by_wait: dict[str, list[list[float]]] = {"false": [], "true": []}
        for (method, route, status, waited), tally in self._tallies.items():
            totals[method, route, status] += int(sum(tally[:-1]))
            by_kind["read" if method == "GET" else "change"].append(tally)
            if (method, route, status) == LAUNCH:
                by_wait["true" if waited else "false"].append(tally)
        samples: list[tuple[str, Labels, float]] = [
            ("_total", {"method": method, "route": route, "status": str(status)}, count)
            for (method, route, status), count in sorted(totals.items())
        ]
        return [
            Family("requests", "counter", samples),
            _histogram("request_seconds", "kind", by_kind),
            _histogram("launch_seconds", "waited_for_rights", by_wait),
        ]


def _histogram(name: str, label: str, parts: dict[str, list[list[float]]]) -> Family:
    samples: list[tuple[str, Labels, float]] = []
    for value, tallies in parts.items():
        *counts, total_s = (sum(tally[i] for tally in tallies) for i in range(len(BOUNDS_S) + 2))
        for bound, count in zip((*map(str, BOUNDS_S), "+Inf"), accumulate(counts), strict=True):
            samples.append(("_bucket", {label: value, "le": bound}, count))
        samples += [("_count", {label: value}, sum(counts)), ("_sum", {label: value}, total_s)]
    return Family(name, "histogram", samples)
