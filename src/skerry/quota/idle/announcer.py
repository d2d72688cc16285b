"""What a site tells the fleet of its own idle rights, and how often."""

from itertools import islice

from msgspec.structs import astuple

from skerry.models.size import Size
from skerry.quota.idle.map import CHANGE, Bulletin, IdleMap, key_of, level_of, size_of

# Every site hears every bulletin, so the sites share this rate, however many they are.
FLEET_BYTES_A_SECOND = 16_000
HEADER_BYTES, MOST_CHANGES, LEAST_PAUSE_S = 11, 64, 2.0
# An old level is repeated for each so many new ones, as some sites may have missed it.
CHANGES_A_REPEAT = 4


def pause_after(bulletin: Bulletin, sites: int) -> float:
    return max(LEAST_PAUSE_S, (HEADER_BYTES + len(bulletin.changes)) * sites / FLEET_BYTES_A_SECOND)


class Announcer:
    def __init__(self, site: int, idle_map: IdleMap, step: float) -> None:
        """A level is announced again once it is wrong by a factor of `step`."""
        self._site, self._map, self._step = site, idle_map, step
        # By key, with the longest unannounced first.
        self._levels: dict[int, int] = {}
        self.due: dict[int, int] = {}
        self._since_repeat = 0

    def note(self, project_id: str, spare: Size) -> None:
        key = key_of(project_id)
        _, told = self._map.get(key, self._site)
        units = zip(astuple(size_of(told)), astuple(spare), strict=True)
        if any(max(old, new) > self._step * max(0, min(old, new)) for old, new in units) and (
            (level := level_of(spare)) != told
        ):
            self.due[key] = level
        else:
            self.due.pop(key, None)
            if told:
                self._levels[key] = told

    def bulletin(self, wall_s: float) -> Bulletin:
        changes = dict(islice(self.due.items(), MOST_CHANGES))
        repeats, self._since_repeat = divmod(self._since_repeat + len(changes), CHANGES_A_REPEAT)
        for key in changes:
            del self.due[key]
            self._levels.pop(key, None)
        old = {key: self._levels.pop(key) for key in list(islice(self._levels, repeats))}
        self._levels |= {key: level for key, level in old.items() if level} | changes
        changes |= old
        # An earlier leader's clock may have been ahead.
        stamp = max(int(wall_s), *(self._map.get(key, self._site)[0] + 1 for key in changes))
        packed = b"".join(CHANGE.pack(*change) for change in changes.items())
        self._map.hear(bulletin := Bulletin(self._site, stamp, packed))
        return bulletin
