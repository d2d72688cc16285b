"""Where a lab's sites lie, and so the round trip between any two.

A position is a point on a plane measured in milliseconds. A round trip is the two sites' access
links plus the distance between them, so it obeys the triangle inequality: no detour through a
third site is quicker. Regions are discs that do not overlap.
"""

import math
import random
from collections.abc import Sequence

Position = tuple[float, float]

ACCESS_MS = 20.0
REGION_RADIUS_MS = 10.0
LONGEST_ROUND_TRIP_MS = 250.0
WORLD_RADIUS_MS = (LONGEST_ROUND_TRIP_MS - ACCESS_MS) / 2 - REGION_RADIUS_MS
PLACEMENT_TRIES = 200


def round_trip_ms(a: Sequence[float], b: Sequence[float]) -> float:
    """Between two different sites: 20-40 ms inside a region, and at most 250 ms."""
    return ACCESS_MS + math.dist(a, b)


def region_centres(seed: int, count: int) -> list[Position]:
    """Asking for more regions never moves the earlier ones, so a lab can grow."""
    chance = random.Random(f"regions {seed}")
    centres: list[Position] = []
    while len(centres) < count:
        # Past about 60 regions the world is full, and the last try stands although it overlaps.
        for _ in range(PLACEMENT_TRIES):
            centre = _point_in_disc(chance, (0.0, 0.0), WORLD_RADIUS_MS)
            if all(math.dist(centre, other) >= 2 * REGION_RADIUS_MS for other in centres):
                break
        centres.append(centre)
    return centres


def site_position(seed: int, site: str, region_centre: Position) -> Position:
    return _point_in_disc(random.Random(f"{site} {seed}"), region_centre, REGION_RADIUS_MS)


def _point_in_disc(chance: random.Random, centre: Position, radius: float) -> Position:
    # The margin keeps a rounded point inside the disc.
    distance = (radius - 0.01) * math.sqrt(chance.random())
    angle = chance.uniform(0, math.tau)
    return (
        round(centre[0] + distance * math.cos(angle), 2),
        round(centre[1] + distance * math.sin(angle), 2),
    )
