"""How the centre of a pooled project divides its spare rights among the depots. It is advice."""

import math
from collections import defaultdict
from collections.abc import Iterator

from skerry.models.quota import NOTHING
from skerry.models.size import Size
from skerry.quota.exposure import UNREPORTED_GROWTH, Exposure
from skerry.quota.picture import Entry, Picture
from skerry.quota.placement import CRUMB

# A depot is topped up when it has less than this part of its share, by at most so many others.
LOW, MOST_PAYERS = 0.7, 3
# A region should lose under half of the spare. The rest is slack, as customers' stocks wander.
MOST_IN_A_REGION = 0.4
# A depot keeps this part of its region's allowance. Stocks that leave it less then shrink.
LEAST_POOLED = 0.25
# Other sites report only while they go past their depots, so their figures soon mean nothing.
STALE_S = 2.0


def transfers(picture: Picture, now: float) -> Iterator[tuple[Entry, Entry, Size]]:
    """Who should pay whom. Each is booked before the next is asked for."""
    atlas, ledger = picture.atlas, picture.entry(picture.ledger)
    names, known = {picture.centre, *picture.depots()}, picture.known()
    picture.note_silence(
        [e.name for e in known if e.name not in names and now > e.heard_at + STALE_S]
    )
    pools = [e for e in known if e.name in names and not atlas.is_out_of_reach(e.name)]
    total = Exposure(picture, sum((pool.spare for pool in pools), ledger.spare)).wanted
    # What a site needs in hand grows as the root of its demand.
    weights = {pool.name: math.sqrt(1 + pool.demand) for pool in pools}
    whole = sum(weights.values())
    payers = pools if atlas.is_out_of_reach(ledger.name) else [*pools, ledger]
    caps = _caps(picture, payers)
    targets = {n: total.part(w / whole).at_most(caps[n]) for n, w in weights.items()}
    for payer in payers:
        if (excess := payer.spare.beyond(caps[payer.name])).share_of(caps[payer.name]) > CRUMB:
            yield from _shed(picture, payer, excess, pools, caps)
    for payee in pools:
        target = targets[payee.name]
        for _ in range(0 if payee.spare.covers(target.part(LOW)) else MOST_PAYERS):
            lack = target.beyond(payee.spare)
            parts = [e.spare.beyond(targets.get(e.name, NOTHING)).at_most(lack) for e in payers]
            best = max(range(len(parts)), key=lambda n: parts[n].share_of(target))
            if parts[best].share_of(target) <= CRUMB:
                break
            yield payers[best], payee, parts[best]
            if lack == target.beyond(payee.spare):
                break  # It was not booked.


def _caps(picture: Picture, holders: list[Entry]) -> dict[str, Size]:
    """The most that each may hold, so that enough to rebuild on rests outside its region."""
    regions: dict[str, list[Entry]] = defaultdict(list)
    for entry in holders:
        regions[picture.atlas.pools.region_of(entry.name)].append(entry)
    whole = sum((entry.spare + entry.stocked for entry in holders), NOTHING).at_least(NOTHING)
    used = sum((entry.used + entry.served for entry in holders), NOTHING)
    outside = whole.part(max(0.0, 1 - max(MOST_IN_A_REGION, 1 / max(1, len(regions)))))
    most, caps = whole - outside.at_most(used * UNREPORTED_GROWTH), {}
    for entries in regions.values():
        stocked = sum((entry.stocked for entry in entries), NOTHING)
        left = (most - stocked).at_least(most.part(LEAST_POOLED))
        # The ledger comes last, as a launch that needed its rights would wait longest.
        for entry in entries:
            caps[entry.name], left = left, left.beyond(entry.spare.at_least(NOTHING))
    return caps


def _shed(
    picture: Picture, payer: Entry, excess: Size, pools: list[Entry], caps: dict[str, Size]
) -> Iterator[tuple[Entry, Entry, Size]]:
    atlas = picture.atlas.pools
    others = [e for e in pools if atlas.region_of(e.name) != atlas.region_of(payer.name)]
    for payee in sorted(others, key=lambda entry: atlas.round_trip_ms(payer.name, entry.name)):
        if part := excess.at_most(caps[payee.name].beyond(payee.spare)):
            yield payer, payee, part
            excess -= part
