"""A site makes ports, floating addresses and volumes only within what their region has granted."""

from skerry.models.plans import Allowed, Counts, Join, Plan, Share

LOW_SHARE = 3 / 4


def limit_of(plan: Plan, kind: Allowed) -> int:
    """No limit, which is stored as -1, is a very high one."""
    return plan.limit(kind) % 2**31


def allowance_of(holder: Join | Share, kind: Allowed) -> int:
    return holder.granted.get(kind, 0) - holder.returned.get(kind, 0)


def idle_in(share: Share, kind: Allowed) -> int:
    """It is negative if a restore has brought back more than the site may have."""
    return allowance_of(share, kind) - share.used.get(kind, 0)


def has_room(share: Share, kind: Allowed, amount: int = 1) -> bool:
    return idle_in(share, kind) >= amount and kind not in share.overdrawn


def is_low(holder: Join | Share, kind: Allowed, used: Counts) -> bool:
    """A site is then granted more before it needs them, as it may be cut by that time."""
    return 0 < LOW_SHARE * allowance_of(holder, kind) < used.get(kind, 0)


def with_more(counts: Counts, kind: Allowed, more: int) -> Counts:
    return counts | {kind: counts.get(kind, 0) + more}


def highest(one: Counts, other: Counts) -> Counts:
    return one | {kind: count for kind, count in other.items() if count > one.get(kind, 0)}
