"""Whether a replica may believe its rows about groups' members at other sites.

A site whose disks are full still answers its hosts, but cannot record that a member has gone.
"""

from skerry.mapper import Homes, RecordChange
from skerry.models.far_ports import FarBeat

BEAT_EVERY_S = 8.0
BEAT_LASTS_S = 3 * BEAT_EVERY_S


class Beats:
    def __init__(self, homes: Homes) -> None:
        self._homes = homes
        self._seen_at: float | None = None

    def are_recent(self) -> bool:
        """Only the beat that it finds at first is dated by a wall clock."""
        homes, clock = self._homes, self._homes.runtime.clock
        if self._seen_at is None:
            homes.watch(FarBeat, self._note)
            beat = homes.local.get(FarBeat, homes.site)
            age_s = abs(clock.wall() - beat.at_ms / 1000) if beat else BEAT_LASTS_S
            self._seen_at = clock.monotonic() - age_s
        return clock.monotonic() - self._seen_at < BEAT_LASTS_S

    def _note(self, changes: list[RecordChange[FarBeat]] | None) -> None:
        if changes:
            self._seen_at = self._homes.runtime.clock.monotonic()
