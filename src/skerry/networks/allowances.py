"""A site makes ports, floating addresses and volumes only within what their region has granted."""

from msgspec.structs import replace

from skerry.models.plans import Allowed, Counts, Join, Plan, Share

LOW_SHARE = 3 / 4


def limit_of(plan: Plan, kind: Allowed) -> int:
    """No limit, which is stored as -1, is a very high one."""
    return plan.limit(kind) % 2**31


def allowance_of(holder: Join | Share, kind: Allowed) -> int:
    return holder.granted.get(kind, 0) - holder.returned.get(kind, 0)


def idle_in(share: Share, kind: Allowed) -> int:
    """It is negative if a restore or a volume's move has brought more than the site may have."""
    return allowance_of(share, kind) - share.used.get(kind, 0) - share.promised.get(kind, 0)


def has_room(share: Share, kind: Allowed, amount: int = 1) -> bool:
    return idle_in(share, kind) >= amount and kind not in share.overdrawn


def is_low(holder: Join | Share, kind: Allowed, used: Counts) -> bool:
    """A site is then granted more before it needs them, as it may be cut by that time."""
    return 0 < LOW_SHARE * allowance_of(holder, kind) < used.get(kind, 0)


def with_more(counts: Counts, kind: Allowed, more: int) -> Counts:
    return counts | {kind: counts.get(kind, 0) + more}


def highest(one: Counts, other: Counts) -> Counts:
    return one | {kind: count for kind, count in other.items() if count > one.get(kind, 0)}


def highest_of_each(one: dict[str, Counts], other: dict[str, Counts]) -> dict[str, Counts]:
    return one | {site: highest(one.get(site, {}), counts) for site, counts in other.items()}


def pass_on(joins: dict[str, Join], before: Join, said: dict[str, Counts]) -> None:
    """Grant other sites what that one has just returned for them, so that no third can take it."""
    own = joins[before.site]
    left = {kind: n - before.returned.get(kind, 0) for kind, n in own.returned.items()}
    joins[own.site] = replace(own, passed_on=highest_of_each(own.passed_on, said))
    for site, counts in said.items():
        for kind, total in counts.items():
            more = min(total - own.passed_on.get(site, {}).get(kind, 0), left.get(kind, 0))
            if more > 0:
                heir = joins.get(site) or Join(project_id=own.project_id, site=site)
                joins[site] = replace(heir, granted=with_more(heir.granted, kind, more))
                left[kind] -= more
