"""How the centre of a pooled project divides its spare rights among the depots. It is advice."""

import math
from collections.abc import Iterator

from skerry.models.quota import NOTHING
from skerry.models.size import Size
from skerry.quota.exposure import MOST_WITHOUT_SERVERS, Exposure
from skerry.quota.picture import Entry, Picture
from skerry.quota.placement import CRUMB

# A depot is topped up when it has less than this part of its share, by at most so many others.
LOW, MOST_PAYERS = 0.7, 3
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
    targets = {n: total.part(min(w / whole, MOST_WITHOUT_SERVERS)) for n, w in weights.items()}
    payers = pools if atlas.is_out_of_reach(ledger.name) else [*pools, ledger]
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
