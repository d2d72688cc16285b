"""Paces what each project writes to what the links to other sites can carry in time.

A group commits a hundred times more than a far link carries, and whatever it commits is sent in
order. So without this, one project's writes would hold up every other's
(journal/design/bulky-changes.md).
"""

from collections.abc import Callable

from skerry.runtime.errors import Overloaded

UNCOUNTED_BYTES = 1024
MAX_WAIT_S = 5.0
# For what a region stores. The slowest link carries about 70 kB a second.
BYTES_PER_S, BURST_BYTES = 40_000, 80_000


class Pace:
    """It is only in memory, as a restart or a new leader merely allows one more burst."""

    def __init__(
        self,
        now: Callable[[], float],
        bytes_per_s: int = BYTES_PER_S,
        burst_bytes: int = BURST_BYTES,
    ) -> None:
        self._now, self._bytes_per_s, self._burst_s = now, bytes_per_s, burst_bytes / bytes_per_s
        # The least recently charged first.
        self._paid_until: dict[str, float] = {}

    def charge(self, project_id: str, size: int, most_wait_s: float = MAX_WAIT_S) -> float:
        """Gives the seconds until those bytes' turn, or refuses them and charges nothing."""
        if size <= UNCOUNTED_BYTES:
            return 0.0
        now, accounts = self._now(), self._paid_until
        paid_until = max(accounts.get(project_id, now), now)
        if (wait_s := max(paid_until - now - self._burst_s, 0.0)) > max(most_wait_s, 0.0):
            raise Overloaded(
                "This project makes large changes faster than other sites can be told. "
                "Nothing was done. Slow down."
            )
        accounts.pop(project_id, None)
        accounts[project_id] = paid_until + size / self._bytes_per_s
        while accounts[oldest := next(iter(accounts))] < now:
            del accounts[oldest]
        return wait_s
