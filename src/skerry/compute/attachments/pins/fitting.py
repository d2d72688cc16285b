"""Choosing pins for a guest from what a host's layout has left."""

from collections import Counter
from collections.abc import Iterator, Sequence
from itertools import islice

from skerry.compute.attachments.pins.wishes import LARGEST_PAGE, GuestCell, Wish
from skerry.models.layouts import Cell, CellPins, Layout, Pins, memory_of

# Ways to lay a guest's NUMA nodes on a host's. This is all of them for two on sixteen.
MAX_WAYS_TRIED = 240


class Fitter:
    """Pins one guest after another, in a time that does not grow with those before it."""

    def __init__(self, layout: Layout, taken: Sequence[Pins]) -> None:
        self._layout, self._held_mb = layout, memory_of(taken)
        self._busy = {cpu for pins in taken for cpu in pins.cpus}
        self._given = {address for pins in taken for address in pins.devices}

    def take(self, wish: Wish) -> Pins | None:
        if pins := _fit(self._layout, self._busy, self._held_mb, self._given, wish):
            self._busy.update(pins.cpus)
            self._given.update(pins.devices)
            for cell in pins.cells:
                self._held_mb[cell.host_cell, cell.page_kb] += cell.ram_mb
        return pins


def fit(layout: Layout, taken: Sequence[Pins], wish: Wish) -> Pins | None:
    return Fitter(layout, taken).take(wish)


def _fit(
    layout: Layout, busy: set[int], held_mb: Counter[tuple[int, int]], given: set[str], wish: Wish
) -> Pins | None:
    """It fills the fuller cells first, which leaves room for large guests."""
    left = [
        Cell(
            cell.number,
            cell.ram_mb - held_mb[cell.number, 0],
            tuple(core for core in cell.cores if core and busy.isdisjoint(core)),
            cell.shared_cpus,
            tuple((kb, mb - held_mb[cell.number, kb]) for kb, mb in cell.huge_mb if kb),
        )
        for cell in layout.cells
    ]
    left.sort(key=lambda cell: (len(cell.cores), cell.ram_mb, cell.number))
    choices = [[pins for c in left if (pins := _in_cell(c, own, wish))] for own in wish.cells]
    for may_be_far in (False, True) if wish.devices_may_be_far else (False,):
        for cells in islice(_ways(choices), MAX_WAYS_TRIED):
            near = None if may_be_far or not cells else {None, *(c.host_cell for c in cells)}
            if (devices := _devices(layout, given, wish, near)) is not None:
                return Pins(cells, devices)
    return None


def _ways(choices: list[list[CellPins]]) -> Iterator[tuple[CellPins, ...]]:
    """Each of the guest's nodes is on another of the host's."""
    if not choices:
        yield ()
        return
    for earlier in _ways(choices[:-1]):
        used = {pins.host_cell for pins in earlier}
        yield from ((*earlier, pins) for pins in choices[-1] if pins.host_cell not in used)


def _in_cell(cell: Cell, own: GuestCell, wish: Wish) -> CellPins | None:
    sizes = [0] if cell.ram_mb >= own.ram_mb else []
    if wish.page_kb:
        whole = (kb for kb, mb in cell.huge_mb if mb >= own.ram_mb and not (own.ram_mb << 10) % kb)
        sizes = [kb for kb in whole if wish.page_kb in (kb, LARGEST_PAGE)]
    cpus: tuple[int, ...] = ()
    idle: tuple[int, ...] = ()
    for core in cell.cores if wish.threads else ():
        lacking = len(own.vcpus) - len(cpus)
        if lacking and (len(core) > 1 or wish.threads != "require"):
            count = 1 if wish.threads == "isolate" else lacking
            cpus, idle = cpus + core[:count], idle + core[count:]
    if not sizes or len(cpus if wish.threads else cell.shared_cpus) < len(own.vcpus):
        return None
    return CellPins(cell.number, own.vcpus, own.ram_mb, max(sizes), cpus, idle)


def _devices(
    layout: Layout, given: set[str], wish: Wish, near: set[int | None] | None
) -> tuple[str, ...] | None:
    chosen: list[str] = []
    for alias, count in wish.devices:
        free = (d for d in layout.devices if d.alias == alias and d.address not in given)
        found = [device.address for device in free if near is None or device.cell in near]
        if len(found) < count:
            return None
        chosen += found[:count]
    return tuple(chosen)
