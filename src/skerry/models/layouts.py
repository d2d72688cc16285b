"""What a host can give to one guest alone, and what each such guest has of it."""

from collections import Counter
from collections.abc import Iterable, Iterator
from typing import Annotated

from msgspec import Meta, Struct

from skerry.mapper import Record, model
from skerry.models.servers import Shape

MAX_CELLS, MAX_CPUS, MAX_DEVICES = 16, 4096, 1024

Cpu = Annotated[int, Meta(ge=0, lt=MAX_CPUS)]
Amount = Annotated[int, Meta(ge=0, lt=2**40)]
PciAddress = Annotated[str, Meta(pattern=r"^[0-9a-f]{4}:[0-9a-f]{2}:[01][0-9a-f]\.[0-7]\Z")]
Vlan = Annotated[int, Meta(ge=0, le=4094)]
Alias = Annotated[str, Meta(pattern=r"^[\w.-]{1,64}\Z")]


class Cell(Struct, frozen=True, array_like=True):
    """One of a host's NUMA nodes."""

    number: Cpu
    # In ordinary pages.
    ram_mb: Amount
    # The threads of each core that can be dedicated.
    cores: Annotated[tuple[tuple[Cpu, ...], ...], Meta(max_length=MAX_CPUS)] = ()
    shared_cpus: Annotated[tuple[Cpu, ...], Meta(max_length=MAX_CPUS)] = ()
    # For each size of huge page, in kB, the MB that it has of them.
    huge_mb: Annotated[tuple[tuple[Amount, Amount], ...], Meta(max_length=8)] = ()


class Device(Struct, frozen=True, array_like=True):
    """A PCI function. Flavors ask for it by its alias."""

    alias: Alias
    address: PciAddress
    # None if it is as near to one as to another.
    cell: int | None = None
    # None unless it is a NIC. 0 for one that only its switch confines.
    vlan: Vlan | None = None


class Layout(Struct, frozen=True, array_like=True):
    cells: Annotated[tuple[Cell, ...], Meta(max_length=MAX_CELLS)]
    devices: Annotated[tuple[Device, ...], Meta(max_length=MAX_DEVICES)] = ()
    # Its cores and huge pages serve ordinary guests until they are pinned. Only a fake host can.
    lends_idle: bool = False

    @property
    def size(self) -> Shape:
        threads = sum(len(core) for cell in self.cells for core in cell.cores)
        return Shape(threads, sum(mb for cell in self.cells for _, mb in cell.huge_mb))


class CellPins(Struct, frozen=True, array_like=True, gc=False):
    """One of a guest's NUMA nodes."""

    host_cell: int
    vcpus: tuple[int, ...]
    ram_mb: int
    # 0 for ordinary pages.
    page_kb: int = 0
    # The host's CPU for each of those vCPUs. Empty if they share the cell's other CPUs.
    cpus: tuple[int, ...] = ()
    # The other threads of those CPUs' cores, as no two guests share a core.
    idle_cpus: tuple[int, ...] = ()


class Pins(Struct, frozen=True, array_like=True, gc=False):
    # Empty for a guest that has only devices.
    cells: tuple[CellPins, ...]
    devices: tuple[PciAddress, ...] = ()

    @property
    def cpus(self) -> list[int]:
        return [cpu for cell in self.cells for cpu in cell.cpus + cell.idle_cpus]

    @property
    def size(self) -> Shape:
        """The part of its guest's size that is not drawn from what ordinary guests share."""
        huge_mb = sum(cell.ram_mb for cell in self.cells if cell.page_kb)
        return Shape(sum(len(cell.cpus) for cell in self.cells), huge_mb)


@model("host_layout", home="site", key=("host",))
class HostLayout(Record, kw_only=True, frozen=True):
    """It is apart from Host, which every launch rewrites."""

    host: str
    layout: Layout
    # The pins of the host's claims, so that placement reads one row for a host.
    taken: tuple[Pins, ...] = ()


def memory_of(all_pins: Iterable[Pins]) -> Counter[tuple[int, int]]:
    """MB, by the host's cell and the size of page."""
    held = Counter[tuple[int, int]]()
    for pins in all_pins:
        for cell in pins.cells:
            held[cell.host_cell, cell.page_kb] += cell.ram_mb
    return held


def clashes(layout: Layout, pins: Pins, others: list[Pins]) -> Iterator[str]:
    """What it has that the host lacks, or that those others leave none of."""
    cpus = {cpu for cell in layout.cells for core in cell.cores for cpu in core}
    cpus.difference_update(*(other.cpus for other in others))
    yield from (f"CPU {cpu}" for cpu in pins.cpus if cpu not in cpus)
    devices = {device.address for device in layout.devices}
    devices.difference_update(*(other.devices for other in others))
    yield from (f"device {address}" for address in pins.devices if address not in devices)
    there = {(c.number, kb): mb for c in layout.cells for kb, mb in ((0, c.ram_mb), *c.huge_mb)}
    held = memory_of([pins, *others])
    for number, page_kb in memory_of([pins]):
        if held[number, page_kb] > there.get((number, page_kb), 0):
            yield f"{'huge pages' if page_kb else 'memory'} of NUMA node {number}"


def cpus_in(text: str) -> tuple[int, ...]:
    """Reads a list such as "0-3,8,^2", as Linux and Nova write them. Raises ValueError."""
    kept, left_out = set[int](), set[int]()
    for part in filter(None, (part.strip() for part in text.split(","))):
        first, dash, last = part.removeprefix("^").partition("-")
        last = last if dash else first
        if not (first.isdecimal() and last.isdecimal() and int(first) <= int(last) < MAX_CPUS):
            raise ValueError(f"{text[:60]!r} is not a list of CPUs, such as 0-3,8")
        (left_out if part[0] == "^" else kept).update(range(int(first), int(last) + 1))
    return tuple(sorted(kept - left_out))
