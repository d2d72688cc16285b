"""What the relays are told, and what they report."""

import math

from msgspec import Struct

from skerry.lab.geography import Position

LATENESS_STEP_MS = 0.1
LATENESS_BUCKETS = 2000


class Place(Struct, frozen=True):
    """A site as the relay knows it: whatever connects from `source_ip` is at that site."""

    name: str
    source_ip: str
    position: Position


class Route(Struct, frozen=True):
    """One member's address on the WAN, and where the member really listens."""

    site: str
    listen: tuple[str, int]
    target: tuple[str, int]


class Wan(Struct, frozen=True):
    places: list[Place]
    routes: list[Route]
    relays: int = 1
    loss_percent: float = 0.0
    seed: int = 0
    cut: list[str] = []


class RelayReport(Struct):
    """Totals since the relay started."""

    connections: int = 0
    opened: int = 0
    messages: int = 0
    bytes: int = 0
    lost_segments: int = 0
    # How long after its due time each delivery was written, in steps of LATENESS_STEP_MS.
    late: dict[int, int] = {}
    sent_by_site: dict[str, int] = {}
    # Connections that were reset because the relay had no descriptors left for them.
    turned_away: int = 0


def combine(reports: list[RelayReport], since: RelayReport | None = None) -> RelayReport:
    """Add up several relays' reports, less an earlier sum."""
    total = RelayReport(connections=sum(report.connections for report in reports))
    for report, sign in [*((report, 1) for report in reports), (since or RelayReport(), -1)]:
        for name in ("opened", "messages", "bytes", "lost_segments", "turned_away"):
            setattr(total, name, getattr(total, name) + sign * getattr(report, name))
        for name in ("late", "sent_by_site"):
            counts = getattr(total, name)
            for key, count in getattr(report, name).items():
                counts[key] = counts.get(key, 0) + sign * count
    return total


def percentile_ms(histogram: dict[int, int], percent: float) -> float:
    """The upper edge of the bucket that holds the percentile; the last bucket has no edge."""
    rank = math.ceil(sum(histogram.values()) * percent / 100)
    for bucket, count in sorted(histogram.items()):
        rank -= count
        if count and rank <= 0:
            return round((bucket + 1) * LATENESS_STEP_MS, 1)
    return 0.0
