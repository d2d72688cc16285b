"""Choosing pins for a guest from what a host's layout has left."""

from collections import Counter
from collections.abc import Iterator, Sequence
from itertools import filterfalse, islice

from skerry.compute.attachments.pins.wishes import LARGEST_PAGE, GuestCell, Wish
from skerry.models.layouts import Cell, CellPins, Layout, Pins

# Ways to lay a guest's NUMA nodes on a host's. This is all of them for two on sixteen.
MAX_WAYS_TRIED = 240


class Fitter:
    """Pins one guest after another, in a time that does not grow with those before it."""

    def __init__(self, layout: Layout, taken: Sequence[Pins], cpu_ratio: float) -> None:
        self._layout, self._cpu_ratio = layout, cpu_ratio
        self._busy, self._given = set[int](), set[str]()
        self._held_mb = Counter[tuple[int, int]]()
        # By cell, the vCPUs that share those of its CPUs which are not dedicated.
        self._sharing = Counter[int]()
        for pins in taken:
            self._book(pins)

    def take(self, wish: Wish) -> Pins | None:
        """It fills the fuller cells first, which leaves room for large guests."""
        left = sorted(
            map(self._left_of, self._layout.cells),
            key=lambda cell: (len(cell.cores), cell.ram_mb, cell.number),
        )
        choices = [
            [pins for c in left if (pins := _in_cell(c, own, wish)) and self._has_cpus(c, pins)]
            for own in wish.cells
        ]
        if chosen := _with_devices(self._layout, self._given, wish, choices):
            self._book(chosen)
        return chosen

    def crowded_cells(self) -> list[int]:
        left = map(self._left_of, self._layout.cells)
        return [c.number for c in left if not self._can_share(c, 0, len(c.shared_cpus))]

    def _book(self, pins: Pins) -> None:
        self._busy.update(pins.cpus)
        self._given.update(pins.devices)
        for cell in pins.cells:
            self._held_mb[cell.host_cell, cell.page_kb] += cell.ram_mb
            self._sharing[cell.host_cell] += 0 if cell.cpus else len(cell.vcpus)

    def _left_of(self, cell: Cell) -> Cell:
        busy, held_mb = self._busy, self._held_mb
        return Cell(
            cell.number,
            cell.ram_mb - held_mb[cell.number, 0],
            tuple(core for core in cell.cores if core and busy.isdisjoint(core)),
            tuple(filterfalse(busy.__contains__, cell.shared_cpus)),
            tuple((kb, mb - held_mb[cell.number, kb]) for kb, mb in cell.huge_mb if kb),
        )

    def _has_cpus(self, left: Cell, pins: CellPins) -> bool:
        """On a host that lends its idle cores, dedicating one takes it from those who share."""
        if not pins.cpus:
            return self._can_share(left, len(pins.vcpus), len(left.shared_cpus))
        if not (self._layout.lends_idle and self._sharing[left.number]):
            return True
        return self._can_share(left, 0, len({*left.shared_cpus} - {*pins.cpus, *pins.idle_cpus}))

    def _can_share(self, cell: Cell, more_vcpus: int, cpus: int) -> bool:
        return self._sharing[cell.number] + more_vcpus <= cpus * self._cpu_ratio


def fit(layout: Layout, taken: Sequence[Pins], wish: Wish, cpu_ratio: float = 1.0) -> Pins | None:
    return Fitter(layout, taken, cpu_ratio).take(wish)


def _with_devices(
    layout: Layout, given: set[str], wish: Wish, choices: list[list[CellPins]]
) -> Pins | None:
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
