"""Whether a guest fits on its host, and on the file system that it shares with the images."""

import math
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from skerry.agent.driver import GuestFailure, fits
from skerry.agent.libvirt.images import ImageCache
from skerry.agent.libvirt.power import Key
from skerry.agent.libvirt.records import Records
from skerry.compute.orders import HostSpec
from skerry.models.hosts import Ratios
from skerry.models.servers import Shape

_NO_ROOM = "The guest does not fit on its host."


class Room:
    def __init__(
        self,
        hosts: list[HostSpec],
        file_system_bytes: int,
        cache: ImageCache,
        cache_mb: int,
        records: Records,
        needs: Callable[[], dict[Key, Shape]],
    ) -> None:
        """`needs` gives what each step that is under way may come to take."""
        self.ratios = Ratios()
        self.foreign = Shape()
        self._cache, self._records, self._needs = cache, records, needs
        self._physical = {host.name: host.shape for host in hosts}
        offered = (sum(host.shape.disk_gb for host in hosts) << 30) + (cache_mb << 20)
        # For disks, snapshots and images together.
        self._total_bytes = min(offered, file_system_bytes)
        self._copy_bytes = 0
        cache.spare_bytes = self._spare_bytes

    def check(self, key: Key, wanted: Shape) -> None:
        held = {other: shape for other, shape in self._held().items() if other[0] == key[0]}
        own, capacity = held.get(key, Shape()), self.ratios.stretch(self._physical[key[0]])
        if not fits(wanted, own, capacity - sum(held.values(), self.foreign)):
            raise GuestFailure(_NO_ROOM)
        more_gb = wanted.disk_gb - own.disk_gb
        if more_gb > 0 and not self._cache.make_room(self._bytes_for(more_gb)):
            raise GuestFailure(f"{_NO_ROOM} Its file system lacks the room.")

    def taken_by_images(self) -> Shape:
        """The site must not count on it for disks."""
        overflow_gb = self._cache.overflow_bytes() / (1 << 30)
        return Shape(disk_gb=math.ceil(overflow_gb * max(1, self.ratios.disk)))

    def hold_for_snapshot(self, key: Key, size: int) -> None:
        """It keeps all that the disk holds now, while the guest may overwrite all of that."""
        if not self._cache.make_room(size - self._records.snapshot_bytes.get(key, 0)):
            raise GuestFailure(f"{_NO_ROOM} It lacks room to keep the old disk for a revert.")
        self._records.snapshot_bytes[key] = size

    @contextmanager
    def holding_copy(self, size: int) -> Iterator[None]:
        if not self._cache.make_room(size):
            raise GuestFailure("Its host has no room for a copy of the disk.")
        self._copy_bytes += size
        try:
            yield
        finally:
            self._copy_bytes -= size

    def _held(self) -> dict[Key, Shape]:
        held = {key: guest.shape for key, guest in self._records.guests.items()}
        for key, room in (*self._records.true_shapes.items(), *self._needs().items()):
            held[key] = held.get(key, Shape()).at_least(room)
        return held

    def _spare_bytes(self) -> int:
        """What would be left for images, if every guest filled its disk."""
        disks = self._bytes_for(sum(shape.disk_gb for shape in self._held().values()))
        copies = self._copy_bytes + sum(self._records.snapshot_bytes.values())
        return self._total_bytes - disks - copies

    def _bytes_for(self, disk_gb: int) -> int:
        return int((disk_gb << 30) / max(1, self.ratios.disk))
