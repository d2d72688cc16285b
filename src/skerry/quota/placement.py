"""Where a project's spare rights should rest, learned from the project alone. It is only advice.

Demand says how often each site launches. The spare is auctioned first among the regions, each of
which also serves those near it, and then among a region's sites and its depot. Amounts are shares
of the spare until they become targets. Long work yields its cost, so that it can be paused.
"""

import heapq
from collections import defaultdict
from collections.abc import Generator, Iterator
from functools import partial
from itertools import filterfalse

from skerry.models.quota import NOTHING
from skerry.models.size import Size
from skerry.quota.atlas import pick
from skerry.quota.auction import Cover, Pools, auction
from skerry.quota.exposure import Exposure
from skerry.quota.picture import ONE_OF_EACH, Entry, Picture
from skerry.quota.policy import Policy

# A transfer that fills less of a target than this is not worth its messages.
CRUMB = 0.05
MAX_PAYERS, MAX_PAYEES = 8, 16
# A project gets a share at every site only if it uses one in so many.
SITES_A_USER = 8
MOST_LOTS, LOTS_A_SITE = 48, 4


def _weight(entry: Entry, now: float, policy: Policy) -> float:
    servers = float(max(0, entry.used.instances))
    return entry.demand_at(now, policy) + policy.resident * float(servers**0.75)


def deal(picture: Picture, spare: Size, now: float) -> Generator[int, None, Size]:
    """Set each entry's target. Returns what no site has a use for, which stays with the ledger."""
    atlas, policy = picture.atlas, picture.policy
    regions, fleet, cover = atlas.regions, atlas.sites(), Cover(picture.draws, spare, policy)
    sites: dict[str, dict[str, float]] = {region: {} for region in regions}
    had, rarities, users = dict.fromkeys(regions, 0.0), 1 / 3, []
    for entry in picture.known():
        region, weight = atlas.region_of(entry.name), _weight(entry, now, policy)
        # The more sites it has used but little, the likelier the next launch is at a new one.
        rarities += min(weight, 1.0) / max(1.0, weight / 2) ** 1.5
        had[region] += entry.share
        if weight and not picture.is_provided_for(entry):
            sites[region][entry.name] = weight
            users.append(entry)
    yield 2 * len(picture.entries)

    # With rights to spare many times over, every site can have some, and keep them in a cut.
    everywhere, largest = 1 / (4 * len(fleet)), cover.draws[-1]
    is_wide = len(fleet) <= SITES_A_USER * len(users)
    shares = dict.fromkeys(fleet, everywhere) if is_wide and 4 * largest < everywhere else {}
    only = users[0] if len(users) == 1 and users[0].used else None
    if only:
        # It may well double where it is. The rest is for a new start, should that site be lost.
        share = max(0.5, 3 * largest, only.used.share_of(spare))
        shares[only.name] = min(share, 1 - everywhere * len(shares))
    strays = {r: policy.strays * rarities * len(regions[r]) / len(fleet) for r in regions}
    known = {region: sum(sites[region].values()) for region in regions}
    picture.weight = sum(known.values()) + sum(strays.values())
    pools = _pools(picture, known, strays)
    parts = yield from auction(1 - sum(shares.values()), MOST_LOTS, pools, had, cover, policy)
    for region, part in parts.items():
        depot, near = picture.depot_of(region), sites[region]
        if only and only.name in near:
            others = (site for site in regions[region] if site != only.name)
            near = {min(others, key=partial(atlas.round_trip_ms, only.name), default=depot): 1.0}
        else:
            # Anybody in the region can find what the depot holds, but must wait for it.
            near[depot] = near.get(depot, 0.0) + policy.stray_pull * strays[region]
        bids: Pools = {(name,): weight for name, weight in near.items()}
        before = {name: picture.entry(name).share for name in near}
        won = yield from auction(part, LOTS_A_SITE * len(near), bids, before, cover, policy)
        shares |= {name: shares.get(name, 0.0) + share for name, share in won.items() if share}
    return (yield from _set_targets(picture, shares, spare, cover))


def _pools(picture: Picture, known: dict[str, float], strays: dict[str, float]) -> Pools:
    """Rights are worth something to every region within reach, and most to their own."""
    policy, around = picture.policy, picture.atlas.around
    pools: Pools = defaultdict(float)
    for region, weight in known.items():
        # At a site that it uses they save the whole wait, and serve in a cut.
        pools[region,] += 2 * weight + strays[region]
        pools[around(region, policy.near_ms)] += policy.near_worth * (weight + strays[region])
        pools[around(region, policy.far_ms)] += policy.far_worth * (weight + strays[region])
    return pools


def _amounts(
    picture: Picture, shares: dict[str, float], spare: Size, exposure: Exposure
) -> Generator[int, None, dict[str, Size]]:
    """What the shares leave goes to the centre, or a site with servers, or back to the ledger."""
    amounts, left, before, reached = {}, spare, NOTHING, 1e-9
    for name, share in shares.items():
        entry, reached = picture.entry(name), reached + share
        amount = spare.part(reached) - before
        # Whatever is too little for a launch goes to the next holder.
        if amount.covers(ONE_OF_EACH) and not picture.is_provided_for(entry):
            before, amounts[name] = before + amount, amount.at_most(exposure.safe_part(entry))
            left -= amounts[name]
        yield 4
    busiest = max(picture.known(), key=lambda entry: entry.used.instances)
    for entry in filterfalse(picture.is_provided_for, (picture.entry(picture.centre), busiest)):
        had = amounts.get(entry.name, NOTHING)
        more = left.at_least(NOTHING).at_most(exposure.safe_part(entry).beyond(had))
        amounts[entry.name], left = had + more, left - more
    amounts[picture.ledger] = left.at_least(NOTHING) + exposure.trim(amounts)
    exposure.spread(amounts)
    return amounts


def _set_targets(
    picture: Picture, shares: dict[str, float], spare: Size, cover: Cover
) -> Generator[int, None, Size]:
    exposure, awaited = Exposure(picture, spare), NOTHING
    amounts = yield from _amounts(picture, shares, spare, exposure)
    unwanted, overfull = amounts.pop(picture.ledger), exposure.overfull_regions()
    mainstays = picture.centre, max(picture.known(), key=lambda entry: entry.used.instances).name
    for entry in picture.entries.values():
        entry.share, entry.target, entry.low = 0.0, NOTHING, NOTHING
    for name, target in amounts.items():
        entry = picture.entry(name)
        entry.share = share = shares.get(name) or target.share_of(spare)
        if not entry.is_known:
            awaited += target
        elif target:
            enough = cover(share) - picture.policy.tolerance / share
            slack = next((s for s in (0.7, 0.5) if cover(share * (1 - s)) > enough), 0.3)
            slack = 0.1 if share >= 0.5 and entry.used else slack
            slack = min(slack, 0.5) if name in mainstays else slack
            slack = 0.0 if overfull and picture.atlas.region_of(name) not in overfull else slack
            entry.target, entry.low = target, target - target.part(slack)
        yield 6
    picture.entry(picture.ledger).target = awaited
    return unwanted


def transfers(picture: Picture, unwanted: Size) -> Iterator[tuple[Entry, Entry, Size]]:
    """Who should pay whom. Each is booked, or dropped, before the next is asked for."""
    atlas, ledger, spare = picture.atlas, picture.entry(picture.ledger), picture.spare
    exposure = Exposure(picture, spare)
    entries = [e for e in (*picture.known(), ledger) if not atlas.is_out_of_reach(e.name)]
    for entry in entries:
        if entry is not ledger and not (most := exposure.most_at(entry)).covers(entry.target):
            entry.target, entry.low = entry.target.at_most(most), entry.low.at_most(most)
    rich = [entry for entry in entries if not entry.target.covers(entry.spare)]
    rich = heapq.nlargest(MAX_PAYERS, rich, lambda e: (e.spare - e.target).share_of(spare))
    poor = [entry for entry in entries if entry.target and not entry.spare.covers(entry.low)]
    for payee in heapq.nlargest(MAX_PAYEES, poor, lambda entry: entry.share):
        before = None
        while payee.spare is not before and not payee.spare.covers(payee.low):
            before, best, choice = payee.spare, CRUMB * (payee.low != payee.target), None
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
        excess = payer.spare.beyond(payer.target)
        if payer is ledger:
            # A launch that needed the ledger's would wait for a region's commit.
            is_astray = any(e.target for e in picture.known()) and not unwanted.covers(ONE_OF_EACH)
            excess = excess.beyond(unwanted)
        else:
            is_astray = exposure.holds_too_much(payer) or picture.is_provided_for(payer)
        if not is_astray:
            continue
        if payer is not home is not ledger:
            wanted = excess.beyond(unwanted.beyond(ledger.spare))
            if part := wanted.at_most(exposure.most_at(home).beyond(home.spare)):
                yield payer, home, part
            excess -= part
        if excess and payer is not ledger and not atlas.is_out_of_reach(ledger.name):
            yield payer, ledger, excess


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
    depots, own = {region: picture.depot_of(region) for region in weights}, []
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
    return pick(sites or [depots[region] for region in good], picture.project_id)
