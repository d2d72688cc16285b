"""Where a project's spare rights should rest, learned from the project alone. It is only advice.

A draw is what a site needed in hand for a launch not to wait. The sample of a project's draws says
what each further part of the spare is worth to a holder, and demand says how often. Parts go to the
highest bidder: first among the regions, then among a region's sites and its hub. Amounts are shares
of the spare until they become targets. Long work yields its cost, so that it can be paused.
"""

import heapq
import math
from bisect import bisect
from collections.abc import Generator, Iterator
from itertools import filterfalse, islice

from skerry.models.quota import NOTHING
from skerry.models.size import Size
from skerry.quota.atlas import pick
from skerry.quota.picture import ONE_OF_EACH, Entry, Picture
from skerry.quota.policy import Policy

# So that cutting off a site with no server leaves the rest of the fleet over half of the spare.
MOST_WITHOUT_SERVERS = 0.45
# A transfer that fills less of a target than this is not worth its messages.
CRUMB = 0.05
MAX_PAYERS, MAX_PAYEES, MAX_HINTS = 8, 16, 12


class Cover:
    """The share of a project's draws that a part of its spare would cover, made concave."""

    def __init__(self, draws: list[Size], spare: Size, policy: Policy) -> None:
        sizes = sorted(max(1e-9, draw.share_of(spare)) for draw in draws)
        points = [(size, (n + 1) / len(sizes)) for n, size in enumerate(sizes)]
        # The next draw may be larger than any so far: twice as large is half as likely.
        size = self.largest = sizes[-1]
        unseen = policy.unseen_draws / len(sizes) + policy.unseen_share
        while size < 1:
            size *= 1.5
            points.append((size, 1 + unseen * (1 - self.largest / size)))
        xs, ys = [0.0], [0.0]
        for x, y in points:
            while xs[1:] and (ys[-1] - ys[-2]) * (x - xs[-1]) <= (y - ys[-1]) * (xs[-1] - xs[-2]):
                del xs[-1], ys[-1]
            xs.append(x)
            ys.append(y)
        self.sizes, self._covered = [*xs, xs[-1] + 9], [*ys, ys[-1]]

    def __call__(self, part: float) -> float:
        xs, ys = self.sizes, self._covered
        n = bisect(xs, part, hi=len(xs) - 1)
        return ys[n - 1] + (ys[n] - ys[n - 1]) * (part - xs[n - 1]) / (xs[n] - xs[n - 1])


def _auction(
    amount: float, bids: dict[str, tuple[float, float]], cover: Cover, policy: Policy
) -> Generator[int, None, dict[str, float]]:
    """What each bidder wins, given its weight and what it had."""
    won, grain, sizes = dict.fromkeys(bids, 0.0), amount / len(bids) / 4, cover.sizes

    def offer(bidder: str) -> tuple[float, str, float]:
        (weight, had), held = bids[bidder], won[bidder]
        step = sizes[bisect(sizes, held + max(grain, held / 10), hi=len(sizes) - 1)] - held
        gain = weight * (cover(held + step) - cover(held)) / step
        return -gain * (1 + policy.incumbency * (held + step / 2 < had)), bidder, step

    offers = sorted(map(offer, bids))
    while amount > 0:
        _, bidder, step = offers[0]
        if amount < sizes[1] / 2 and not won[bidder]:
            # Too little for a launch is of more use where there are rights already.
            bidder = max(won, key=lambda name: (won[name], bids[name]))
        won[bidder], amount = won[bidder] + min(step, amount), amount - step
        heapq.heapreplace(offers, offer(offers[0][1]))
        yield 4
    return won


def _weight(entry: Entry, now: float, policy: Policy) -> float:
    return entry.demand_at(now, policy) + policy.resident * math.sqrt(max(0, entry.used.instances))


def deal(picture: Picture, spare: Size, now: float) -> Iterator[int]:
    """Set each entry's target."""
    atlas, policy = picture.atlas, picture.policy
    regions, fleet, cover = atlas.regions, atlas.sites(), Cover(picture.draws, spare, policy)
    sites: dict[str, dict[str, float]] = {region: {} for region in regions}
    had, strays, users = dict.fromkeys(regions, 0.0), policy.to_strays, []
    for entry in picture.known():
        region, weight = atlas.region_of(entry.name), _weight(entry, now, policy)
        # The more sites it has used but little, the likelier the next launch is at a new one.
        strays += policy.to_strays * min(weight, policy.one_off) / math.sqrt(max(1.0, weight))
        if picture.is_provided_for(entry):
            continue
        if weight > policy.one_off:
            sites[region][entry.name] = weight - policy.one_off
        had[region] += entry.share
        users += [entry] * (weight > 0)
    yield 2 * len(picture.entries)

    # With rights to spare many times over, every site can have some, and keep them in a cut.
    everywhere = 1 / (4 * len(fleet))
    shares = dict.fromkeys(fleet, everywhere) if 4 * cover.largest < everywhere else {}
    if len(users) == 1 and (only := users[0]).used:
        # It may well double where it is. The rest is for a new start, should that site be lost.
        share = max(0.5, 3 * cover.largest, only.used.share_of(spare))
        shares[only.name] = min(share, 1 - everywhere * len(shares))
        sites[atlas.region_of(only.name)] = {}
    unseen = {region: strays * len(regions[region]) / len(fleet) for region in regions}
    bids = {r: (sum(sites[r].values()) + unseen[r], had[r]) for r in regions}
    parts = yield from _auction(1 - sum(shares.values()), bids, cover, policy)
    for region, part in parts.items():
        hub, near = atlas.hub_of(region, picture.project_id), sites[region]
        if users == [picture.entries.get(hub)] and users[0].used:
            hub = next((site for site in regions[region] if site != hub), hub)
        won = {hub: part}
        if part and near:
            # Anybody in the region can find what the hub holds, but must wait for it.
            total = sum(near.values())
            apart = total - sum(weight**2 for weight in near.values()) / total
            pull = policy.hub_pull * apart + policy.stray_pull * unseen[region]
            near[hub] = near.get(hub, 0.0) + pull
            bids = {name: (weight, picture.entry(name).share) for name, weight in near.items()}
            won = yield from _auction(part, bids, cover, policy)
        shares |= {name: shares.get(name, 0.0) + share for name, share in won.items() if share}
    yield from _set_targets(picture, shares, spare, cover)


def _set_targets(
    picture: Picture, shares: dict[str, float], spare: Size, cover: Cover
) -> Iterator[int]:
    """What the shares leave goes to the centre, or a site with servers, or back to the ledger."""
    most, left, reached = spare.part(MOST_WITHOUT_SERVERS), spare, 1e-9
    awaited = before = NOTHING
    for entry in picture.entries.values():
        entry.share, entry.target, entry.low = 0.0, NOTHING, NOTHING
    for name, share in shares.items():
        entry, reached = picture.entry(name), reached + share
        entry.share, target = share, spare.part(reached) - before
        # Whatever is too little for a launch goes to the next holder.
        if target.covers(ONE_OF_EACH) and not picture.is_provided_for(entry):
            before, target = before + target, target if entry.used else target.at_most(most)
            enough = cover(share) - picture.policy.tolerance / share
            slack = next((s for s in (0.7, 0.5) if cover(share * (1 - s)) > enough), 0.3)
            slack = 0.1 if share >= 0.5 and entry.used else slack
            if entry.is_known:
                entry.target, entry.low = target, target - target.part(slack)
            left, awaited = left - target, awaited + target - entry.target
        yield 10
    busiest = max(picture.known(), key=lambda entry: entry.used.instances)
    for entry in filterfalse(picture.is_provided_for, (picture.entry(picture.centre), busiest)):
        more = left if entry.used else left.at_most(most.beyond(entry.target))
        entry.target, left = entry.target + more.at_least(NOTHING), left.beyond(more)
        entry.low = entry.low.at_least(entry.target.part(0.5))
    picture.entry(picture.ledger).target, picture.holders = left + awaited, {}
    picture.largest_draw = spare.part(min(1.0, cover.largest))
    for entry in sorted((e for e in picture.known() if e.target), key=lambda e: -e.target.cores):
        picture.holders.setdefault(picture.atlas.region_of(entry.name), []).append(entry)


def fresh_hints(picture: Picture, entry: Entry) -> list[tuple[str, Size]]:
    """The nearest holders, unless the site is unlikely to miss, or knows them well enough."""
    atlas, enough, total, is_news = picture.atlas, picture.largest_draw * 2, entry.low, False
    if not (entry.is_known and atlas.is_site(entry.name)) or total.covers(enough):
        return []
    regions = atlas.regions_near(atlas.region_of(entry.name))
    holders = (e for r in regions for e in picture.holders.get(r, [])[:4] if e is not entry)
    hints = {holder.name: holder.target for holder in islice(holders, MAX_HINTS)}
    for name, target in islice(hints.items(), 3):
        told = entry.hints.get(name, NOTHING).cores
        is_news |= not (total.covers(enough) or target.cores / 2 <= told <= target.cores * 2)
        total += target
    if not is_news:
        return []
    entry.hints = hints
    return sorted(hints.items(), key=lambda hint: atlas.round_trip_ms(entry.name, hint[0]))


def transfers(picture: Picture) -> Iterator[tuple[Entry, Entry, Size]]:
    """Who should pay whom. Each is booked, or dropped, before the next is asked for."""
    atlas, ledger, spare = picture.atlas, picture.entry(picture.ledger), picture.spare
    half, most = spare.part(0.5), spare.part(MOST_WITHOUT_SERVERS).at_least(NOTHING)
    entries = [e for e in (*picture.known(), ledger) if not atlas.is_out_of_reach(e.name)]
    for entry in entries:
        if not (half.covers(entry.target) or entry.used or entry is ledger):
            entry.target, entry.low = entry.target.at_most(most), entry.low.at_most(most)
    rich = [entry for entry in entries if not entry.target.covers(entry.spare)]
    rich = heapq.nlargest(MAX_PAYERS, rich, lambda e: (e.spare - e.target).share_of(spare))
    poor = [entry for entry in entries if entry.target and not entry.spare.covers(entry.low)]
    for payee in heapq.nlargest(MAX_PAYEES, poor, lambda entry: entry.share):
        before = None
        while payee.spare is not before and not payee.spare.covers(payee.low):
            before, best, choice = payee.spare, CRUMB, None
            for payer in rich:
                part = payee.target.beyond(before).at_most(payer.spare.beyond(payer.target))
                # The centre's own payment needs no order.
                worth = _filled(part, payee.target) * (1 + (payer.name == picture.centre) / 2)
                if worth > best:
                    best, choice = worth, (payer, payee, part)
            if choice:
                yield choice
    homes = filterfalse(picture.is_provided_for, entries)
    home = max(homes, key=lambda entry: (entry.used.instances, entry is ledger), default=ledger)
    for payer in rich:
        # A launch that needed the ledger's would wait for a region's commit.
        is_astray = (
            bool(picture.holders)
            if payer is ledger
            else not (payer.used or half.covers(payer.spare))
        )
        is_astray |= picture.is_provided_for(payer)
        if is_astray and payer is not home and (excess := payer.spare.beyond(payer.target)):
            yield payer, home, excess


def _filled(part: Size, target: Size) -> float:
    return (
        part.instances / (target.instances or 1)
        + part.cores / (target.cores or 1)
        + part.ram_mb / (target.ram_mb or 1)
    ) / 3


def better_centre(picture: Picture, now: float) -> str | None:
    """A site that is much nearer the middle of the project's demand, if there is one."""
    atlas, policy = picture.atlas, picture.policy
    weights = dict.fromkeys(atlas.regions, 1 / len(atlas.regions))
    hubs, own = {region: atlas.hub_of(region, picture.project_id) for region in weights}, []
    for entry in picture.known():
        weights[atlas.region_of(entry.name)] += _weight(entry, now, policy)
        own += [entry.name] * bool(entry.used)
    costs = {
        region: sum(weights[r] * max(ms, 30.0) ** 2 for r, ms in atlas.regions_near(region).items())
        for region in weights
    }
    best = min(costs.values())
    if costs[atlas.region_of(picture.centre)] <= best * policy.centre_slack**2:
        return None
    good = [region for region, cost in costs.items() if cost <= best * policy.centre_slack]
    sites = sorted(site for site in own if atlas.region_of(site) in good)
    return pick(sites or [hubs[region] for region in good], picture.project_id)
