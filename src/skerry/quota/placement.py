"""Where a project's spare rights should rest, learned from the project alone. It is only advice.

A draw is what a site needed in hand for a launch not to wait. The sample of a project's draws says
what each further part of the spare is worth to a holder, and demand says how often. Parts go to the
highest bidder: first among the regions and the centre, then among a region's sites and its hub.
"""

import heapq
import math
from collections.abc import Iterator
from typing import NamedTuple

from skerry.models.quota import NOTHING
from skerry.models.size import Size
from skerry.quota.picture import ONE_OF_EACH, Entry, Picture
from skerry.quota.policy import Policy

# A site gives up this much of its demand, since one launch there may never be repeated...
ONE_OFF = 0.7
# ...and this part of that, with a constant, stands for the sites that have had none yet.
TO_STRAYS, STRAYS = 0.25, 0.3
# So that cutting off a site with no server leaves the rest of the fleet over half of the spare.
MOST_WITHOUT_SERVERS = 0.45
# A transfer that fills less of a target than this is not worth its messages.
CRUMB = 0.05
MAX_PAYERS = 4
MOVE_GAIN = 0.8


class Step(NamedTuple):
    """A further part of the spare, and the draws that it covers for each unit of its size."""

    size: float
    worth: float


def demand_of(entry: Entry, now: float, policy: Policy) -> float:
    return entry.demand * math.exp2((entry.heard_at - now) / policy.demand_half_life_s)


def _weight(entry: Entry, now: float, policy: Policy) -> float:
    return demand_of(entry, now, policy) + math.sqrt(max(0, entry.used.instances))


def _steps(draws: list[Size], spare: Size) -> list[Step]:
    """The concave hull of the share of draws that a part of the spare would have covered."""
    sizes = sorted(draw.share_of(spare) for draw in draws)
    points = [(size, 1.0) for size in sizes]
    # The next draw may be larger than any so far, and less likely the larger it is.
    size, mass = max(sizes[-1], 1e-9), (1 + len(sizes) / 50) / 2
    while size < 2:
        size, mass = size * 1.5, mass * 2 / 3
        points.append((size, mass * 1.5))
    hull: list[tuple[float, float]] = []
    reached = 0.0
    for size, mass in points:
        width, reached = size - reached, size
        while hull and hull[-1][1] * width <= mass * hull[-1][0]:
            last_width, last_mass = hull.pop()
            width, mass = width + last_width, mass + last_mass
        hull.append((width, mass))
    return [Step(width, mass / width) for width, mass in hull if width]


def _auction(
    amount: float, bids: list[tuple[float, float]], pull: float, steps: list[Step], bonus: float
) -> list[float]:
    """What each bidder wins, given its weight and what it had. The rest stays with their parent.

    The parent bids too, by the odds that two launches go to different bidders.
    """
    total = sum(weight for weight, _ in bids)
    apart = 1 - sum((weight / total) ** 2 for weight, _ in bids)
    bids = [*bids, (total * pull * apart, 0.0)]
    won = [0.0] * len(bids)

    def offer(bidder: int, level: int) -> tuple[float, int, int]:
        (weight, had), step = bids[bidder], steps[level]
        is_incumbent = won[bidder] + step.size / 2 < had
        return -weight * step.worth * (1 + bonus * is_incumbent), bidder, level

    offers = [offer(bidder, 0) for bidder, (weight, _) in enumerate(bids) if weight > 0]
    heapq.heapify(offers)
    while offers and amount > 0:
        _, bidder, level = heapq.heappop(offers)
        if level == 0 and amount < steps[0].size / 2:
            break
        won[bidder] += min(amount, steps[level].size)
        amount -= steps[level].size
        if level + 1 < len(steps):
            heapq.heappush(offers, offer(bidder, level + 1))
    return won[:-1]


def deal(picture: Picture, spare: Size, now: float) -> None:
    """Set each entry's share of the spare."""
    atlas, policy, steps = picture.atlas, picture.policy, _steps(picture.draws, spare)
    sites: dict[str, list[tuple[Entry, float, float]]] = {name: [] for name in atlas.regions}
    had, strays = dict.fromkeys(sites, 0.0), STRAYS
    for entry in picture.known():
        region, weight = atlas.region_of(entry.name), _weight(entry, now, policy)
        strays += min(weight, ONE_OFF) * TO_STRAYS
        if weight > ONE_OFF:
            sites[region].append((entry, weight - ONE_OFF, entry.share))
        had[region] += entry.share * (entry.name != picture.centre)
    for entry in picture.entries.values():
        entry.share = 0.0
    fleet = atlas.sites()
    # With rights to spare many times over, every site can have some, and keep them in a cut.
    everywhere = 1 / (4 * len(fleet))
    is_plentiful = max(draw.share_of(spare) for draw in picture.draws) * 4 < everywhere
    for site in fleet if is_plentiful else ():
        picture.entry(site).share = everywhere
    bids = [
        (sum(w for _, w, _ in sites[region]) + strays * len(members) / len(fleet), had[region])
        for region, members in atlas.regions.items()
    ]
    left = 1 - is_plentiful / 4
    for region, part in zip(
        sites, _auction(left, bids, policy.centre_pull, steps, policy.incumbency), strict=True
    ):
        left -= part
        if part and (near := sites[region]):
            bids = [(weight, share) for _, weight, share in near]
            won = _auction(part, bids, policy.hub_pull, steps, policy.incumbency)
            for (entry, _, _), share in zip(near, won, strict=True):
                entry.share, part = entry.share + share, part - share
        if part > 0:
            picture.entry(atlas.hub_of(region, picture.centre)).share += part
    picture.entry(picture.centre).share += max(0.0, left)


def set_targets(picture: Picture, spare: Size) -> None:
    """What the shares leave goes to the centre, or a site with servers, or back to the ledger."""
    known, most, left = picture.known(), spare.part(MOST_WITHOUT_SERVERS), spare
    for entry in known:
        target = spare.part(entry.share) if entry.share else NOTHING
        target = target if entry.used else target.at_most(most)
        entry.target = target if target.covers(ONE_OF_EACH) else NOTHING
        left -= entry.target
    centre, ledger = picture.entry(picture.centre), picture.entry(picture.ledger)
    for entry in (centre, max(known, key=lambda entry: entry.used.instances)):
        more = left if entry.used else left.at_most(most.beyond(entry.target))
        entry.target, left = entry.target + more.at_least(NOTHING), left.beyond(more)
    ledger.target = left


def transfers(picture: Picture) -> Iterator[tuple[Entry, Entry, Size]]:
    """Who should pay whom. Each is booked, or dropped, before the next is asked for."""
    atlas, refill, ledger = picture.atlas, picture.policy.refill, picture.entry(picture.ledger)
    entries = [e for e in (*picture.known(), ledger) if not atlas.is_out_of_reach(e.name)]
    rich = [entry for entry in entries if not entry.target.covers(entry.spare)]
    poor = [e for e in entries if e.target and not e.spare.covers(e.target.part(refill))]
    for payee in sorted(poor, key=lambda entry: -entry.share):
        for _ in range(MAX_PAYERS):
            lacking, best, choice = payee.target.beyond(payee.spare), CRUMB, None
            for payer in rich:
                if payer is not payee and (
                    part := lacking.at_most(payer.spare.beyond(payer.target))
                ):
                    nearness = 1 - atlas.round_trip_ms(payer.name, payee.name) / 1000
                    worth = _filled(part, payee.target) * (
                        nearness + (payer.name == picture.centre) / 2
                    )
                    if worth > best:
                        best, choice = worth, (payer, payee, part)
            if choice is None:
                break
            before = payee.spare
            yield choice
            if payee.spare is before or payee.spare.covers(payee.target.part(refill)):
                break
    half = picture.spare.part(0.5)
    for payer in rich:
        if payer is not ledger and not (payer.used or half.covers(payer.spare)):
            payee = max(entries, key=lambda entry: (entry.used.instances, entry is ledger))
            yield payer, payee, payer.spare.beyond(payer.target)
        elif payer is ledger and not ledger.target and (excess := ledger.spare.at_least(NOTHING)):
            # A launch that needed these would wait for a region's commit.
            yield payer, max(entries, key=lambda entry: entry.target.cores), excess


def _filled(part: Size, target: Size) -> float:
    return (
        part.instances / (target.instances or 1)
        + part.cores / (target.cores or 1)
        + part.ram_mb / (target.ram_mb or 1)
    ) / 3


def better_centre(picture: Picture, now: float) -> str | None:
    """A site that is much nearer the middle of the project's demand, if there is one."""
    atlas = picture.atlas
    weights = dict.fromkeys(atlas.regions, 1 / len(atlas.regions))
    busiest = {region: (0.0, sites[0]) for region, sites in atlas.regions.items()}
    for entry in picture.known():
        region, weight = atlas.region_of(entry.name), _weight(entry, now, picture.policy)
        weights[region] += weight
        if entry.used:
            busiest[region] = max(busiest[region], (weight, entry.name))

    def cost(site: str) -> float:
        trips = ((atlas.round_trip_ms(site, busiest[r][1]), w) for r, w in weights.items())
        return sum(weight * max(trip_ms, 30.0) ** 2 for trip_ms, weight in trips)

    best = min((site for _, site in busiest.values()), key=cost)
    return best if cost(best) < MOVE_GAIN * cost(picture.centre) else None
