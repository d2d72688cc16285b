"""A site makes ports and floating addresses only within what its project's region has granted."""

from skerry.models.plans import Allowed, Counts, Join, Plan, Share


def limit_of(plan: Plan, kind: Allowed) -> int:
    """No limit, which is stored as -1, is a very high one."""
    return plan.limit(kind) % 2**31


def allowance_of(holder: Join | Share, kind: Allowed) -> int:
    return holder.granted.get(kind, 0) - holder.returned.get(kind, 0)


def idle_in(share: Share, kind: Allowed) -> int:
    """It is negative if a restore has brought back more than the site may have."""
    return allowance_of(share, kind) - share.used.get(kind, 0)


def has_room(share: Share, kind: Allowed) -> bool:
    return idle_in(share, kind) > 0 and kind not in share.overdrawn


def with_more(counts: Counts, kind: Allowed, more: int) -> Counts:
    return counts | {kind: counts.get(kind, 0) + more}


def highest(one: Counts, other: Counts) -> Counts:
    return one | {kind: count for kind, count in other.items() if count > one.get(kind, 0)}
