"""Which limits may be in force for a project, judged only by the admin's calls and their answers.

A call may count from when it is sent, unless it is refused. It stops counting once a call that was
sent after its answer has been acknowledged. If its region then goes back in time, it counts again,
unless a group that the region is sure to ask holds that later call's limit.
"""

import math
from collections import defaultdict
from collections.abc import Mapping
from dataclasses import dataclass

from simulation.world import World
from skerry.models.size import Size

UNITS = ("instances", "cores", "ram")


def amounts(size: Size) -> dict[str, int]:
    """By the API's names for the units."""
    return dict(zip(UNITS, (size.instances, size.cores, size.ram_mb), strict=True))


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
        for earlier in self._settings[project_id]:
            if earlier.answered_at < setting.sent_at:
                earlier.void_at = min(earlier.void_at, now)

    def timed_out(self, setting: Setting) -> None:
        setting.answered_at = self._world.now

    def refused(self, setting: Setting) -> None:
        setting.answered_at = setting.void_at = self._world.now

    def went_back(self, since: float, surviving: Mapping[str, dict[str, int]]) -> None:
        """What counted since then is as if sent anew, unless it precedes the one that survives."""
        now = self._world.now
        for key, settings in self._settings.items():
            safe_from = _last_safe(settings, surviving.get(key))
            again = [s for s in settings if s.void_at >= since and s.answered_at >= safe_from]
            settings += [Setting(setting.limits, now, now) for setting in again]

    def reserved_sites(self, project_id: str) -> list[str]:
        prefix = reserve_key(project_id, "")
        return [key.removeprefix(prefix) for key in self._settings if key.startswith(prefix)]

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


def _last_safe(settings: list[Setting], surviving: dict[str, int] | None) -> float:
    """When the last acknowledged call was sent that cannot be lost."""
    kept = next((setting for setting in settings if setting.limits == surviving), None)
    safe = [s for s in settings if kept and (s is kept or s.answered_at < kept.sent_at)]
    return max((setting.sent_at for setting in safe if setting.is_acknowledged), default=-math.inf)
