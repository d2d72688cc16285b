"""Which limits may be in force for a project, judged only by the admin's calls and their answers.

A call may count from when it is sent, unless it is refused. It stops counting once a call that was
sent after its answer has been acknowledged.
"""

import math
from collections import defaultdict
from dataclasses import dataclass

from simulation.world import World

UNITS = ("instances", "cores")


def reserve_key(project_id: str, site: str) -> str:
    """A reserve is followed by the same rules, under this name in place of its project's."""
    return f"{project_id} at {site}"


@dataclass
class Setting:
    limits: dict[str, int]
    sent_at: float
    answered_at: float = math.inf
    void_at: float = math.inf
    is_acknowledged: bool = False


class Limits:
    def __init__(self, world: World) -> None:
        self._world = world
        self._settings: dict[str, list[Setting]] = defaultdict(list)
        self._restored: list[Setting] = []
        self._is_restoring = False

    def begin(self, key: str, limits: dict[str, int]) -> None:
        """What holds until an admin sets something else."""
        if not self._settings[key]:
            self._settings[key].append(Setting(limits, -math.inf, -math.inf))

    def begin_reserve(self, project_id: str, site: str) -> str:
        self.begin(key := reserve_key(project_id, site), dict.fromkeys(UNITS, 0))
        return key

    def sent(self, project_id: str, limits: dict[str, int]) -> Setting:
        self._settings[project_id].append(setting := Setting(limits, self._world.now))
        return setting

    def acknowledged(self, project_id: str, setting: Setting) -> None:
        now = setting.answered_at = self._world.now
        setting.is_acknowledged = True
        for earlier in () if self._is_restoring else self._settings[project_id]:
            if earlier.answered_at < setting.sent_at:
                earlier.void_at = min(earlier.void_at, now)

    def timed_out(self, setting: Setting) -> None:
        setting.answered_at = self._world.now

    def refused(self, setting: Setting) -> None:
        setting.answered_at = setting.void_at = self._world.now

    def restore_began(self, backup_began: float) -> None:
        """Whatever counted since a region's backup may count again, as if it were sent anew."""
        self._is_restoring = True
        for project_id in self._settings:
            for limits in self.possible(project_id, backup_began):
                self._restored.append(self.sent(project_id, limits))

    def restore_ended(self) -> None:
        self._is_restoring = False
        while self._restored:
            self.timed_out(self._restored.pop())

    def outlive_the_first(self, project_id: str) -> None:
        """Another region knows a later limit. If any was acknowledged, the first cannot return."""
        settings = self._settings[project_id]
        if any(s.is_acknowledged for s in settings) and settings[0].sent_at == -math.inf:
            for setting in (s for s in settings if s.limits is settings[0].limits):
                setting.void_at = min(setting.void_at, self._world.now)

    def possible(self, project_id: str, since: float) -> list[dict[str, int]]:
        """Those that may have been in force at some moment from then until now."""
        return [s.limits for s in self._settings[project_id] if s.void_at >= since]

    def most_reserved(self, project_id: str, site: str, unit: str, since: float) -> int:
        possible = self.possible(reserve_key(project_id, site), since)
        return max((reserve[unit] for reserve in possible), default=0)

    def least_reserved(self, project_id: str, site: str, unit: str) -> int:
        """What the site has certainly been promised now."""
        possible = self.possible(reserve_key(project_id, site), self._world.now)
        return min((reserve[unit] for reserve in possible), default=0)

    def of_unit(self, project_id: str, unit: str, since: float) -> list[float]:
        values = (limits[unit] for limits in self.possible(project_id, since))
        return [math.inf if value == -1 else value for value in values]
