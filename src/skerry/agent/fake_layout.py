"""The layout that a fake host pretends to have."""

from skerry.models.layouts import Cell, Device, Layout
from skerry.models.servers import Shape

TWO_CELLS_FROM_VCPUS = 16
MAX_CORES_A_CELL = 128
DEVICE_ALIAS, DEVICES_A_CELL = "vf", 4


def fake_layout(size: Shape) -> Layout:
    """Each core has two threads. Half of the memory can be 2 MB pages, and a quarter 1 GB pages."""
    count = 1 if size.vcpus < TWO_CELLS_FROM_VCPUS else 2
    threads, ram_mb = min(size.vcpus // count, 2 * MAX_CORES_A_CELL), size.ram_mb // count
    huge_mb = (2 << 10, ram_mb // 4 * 2), (1 << 20, ram_mb // 4096 * 1024)
    cells, devices = [], []
    for number in range(count):
        cpus = tuple(range(number * threads, (number + 1) * threads))
        cores = tuple(cpus[first : first + 2] for first in range(0, threads, 2))
        cells.append(Cell(number, ram_mb, cores, cpus, huge_mb))
        for function in range(DEVICES_A_CELL):
            devices.append(Device(DEVICE_ALIAS, f"0000:{number + 1:02x}:10.{function}", number))
    return Layout(tuple(cells), tuple(devices), lends_idle=True)
