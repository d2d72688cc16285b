"""Tells a slow member from a full group.

A member that refuses a call for want of CPU names itself in the refusal. For a while it is then
asked last. Only once most of a group has said so is the group full, and the refusal final.
"""

from collections.abc import Collection

from skerry.runtime import Runtime
from skerry.runtime.errors import Overloaded, SkerryError

AVOID_FOR_S = 5.0
SLOW = "slow"
# Marks the unknown outcome of a call that was given up because its group is full.
FULL = "is_full"


def slow_member_in(error: SkerryError) -> str | None:
    name = error.details.get(SLOW) if isinstance(error, Overloaded) else None
    return name if isinstance(name, str) else None


def may_ask_elsewhere(error: SkerryError, runtime: Runtime) -> bool:
    """A process that is short of CPU itself adds to nobody else's work."""
    return slow_member_in(error) is not None and not runtime.strain.shed_share


class SlowMembers:
    def __init__(self, runtime: Runtime) -> None:
        self._now, self._counts = runtime.clock.monotonic, runtime.counts
        self._until: dict[str, float] = {}

    def __contains__(self, member: str) -> bool:
        if member in self._until and self._until[member] <= self._now():
            del self._until[member]
        return member in self._until

    def add(self, member: str) -> None:
        self._counts["slow_members_avoided"] += member not in self
        self._until[member] = self._now() + AVOID_FOR_S

    def are_most_of(self, members: Collection[str]) -> bool:
        return 2 * sum(member in self for member in members) > len(members)
