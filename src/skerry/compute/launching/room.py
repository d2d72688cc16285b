"""Counting how many guests of one flavor a host can take."""

from collections.abc import Iterator
from dataclasses import dataclass
from itertools import islice, repeat

from msgspec.structs import astuple

from skerry.compute.attachments.pins.books import each_fitting
from skerry.compute.attachments.pins.wishes import wish_of
from skerry.mapper import Reader
from skerry.models.hosts import Host
from skerry.models.layouts import HostLayout
from skerry.models.servers import ServerFlavor, Shape


def how_many_fit(free: Shape, shape: Shape) -> int:
    pairs = zip(astuple(free), astuple(shape), strict=True)
    return max(0, min(int(room // each) for room, each in pairs if each))


@dataclass
class _Trial:
    further: Iterator[None]
    fitted: int = 0


class Room:
    """Pins are slow to try, so that goes no further than is asked, and once for hosts alike.

    A host must not change between two questions about it.
    """

    def __init__(self, reader: Reader, flavor: ServerFlavor) -> None:
        self._reader, self._flavor, self._shape = reader, flavor, flavor.shape
        self.is_pinned = wish_of(flavor) is not None
        self._by_name: dict[str, _Trial] = {}
        self._by_likeness: dict[object, _Trial] = {}

    def count(self, host: Host, most: int) -> int:
        if not self.is_pinned:
            return min(most, self.at_most(host)) if host.has_room_for(self._shape) else 0
        trial = self._trial_of(host)
        trial.fitted += sum(1 for _ in islice(trial.further, max(0, most - trial.fitted)))
        return min(trial.fitted, most)

    def at_most(self, host: Host) -> int:
        """Without trying any pins."""
        if self.is_pinned and host.withheld and host.pinned:
            return how_many_fit(host.free + host.withheld - host.pinned, self._shape)
        return how_many_fit(host.free, self._shape)

    def _trial_of(self, host: Host) -> _Trial:
        if host.name not in self._by_name:
            row = self._reader.get(HostLayout, host.name)
            likeness = host.physical, host.capacity, host.used, row and (row.layout, row.taken)
            trial = _Trial(each_fitting(self._reader, host, repeat(self._flavor)))
            self._by_name[host.name] = self._by_likeness.setdefault((likeness, host.kept), trial)
        return self._by_name[host.name]
