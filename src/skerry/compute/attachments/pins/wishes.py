"""Reading what a flavor asks of a host's layout, from Nova's extra specs."""

import re
from collections import Counter
from functools import lru_cache
from math import prod
from typing import NamedTuple

from skerry.models.layouts import MAX_CPUS, MAX_DEVICES, cpus_in
from skerry.models.servers import ServerFlavor
from skerry.runtime.errors import Invalid

MAX_GUEST_CELLS = 4
# Every spec that is honoured here. Nova ignores the memory policy, which is always strict.
SPECS = re.compile(
    r"hw:(cpu_(policy|thread_policy|sockets|cores|threads)|mem_page_size|pci_numa_affinity_policy"
    r"|numa_(nodes|mempolicy|(cpus|mem)\.\d))|pci_passthrough:alias"
)
LARGEST_PAGE = -1
_PAGE_SIZE = re.compile(r"([1-9]\d{0,8}) ?(?:([kmg])i?b)?", re.ASCII)
_ALIAS = re.compile(r"([\w.-]{1,64})(?::([1-9]\d{0,3}))?", re.ASCII)


class GuestCell(NamedTuple):
    vcpus: tuple[int, ...]
    ram_mb: int


class Wish(NamedTuple):
    cells: tuple[GuestCell, ...]
    # The thread policy of dedicated CPUs. Empty for shared ones.
    threads: str
    # 0 for ordinary pages.
    page_kb: int
    devices: tuple[tuple[str, int], ...]
    devices_may_be_far: bool


def wish_of(flavor: ServerFlavor) -> Wish | None:
    """None for an ordinary flavor. A release before 0.7.0 may have stored specs that it ignored."""
    try:
        return _read(flavor) if flavor.extra_specs else None
    except ValueError:
        return None


def check(flavor: ServerFlavor) -> None:
    try:
        _read(flavor)
        topology_of(flavor.extra_specs, flavor.vcpus)
    except ValueError as flaw:
        raise Invalid(f"Flavor {flavor.name} cannot be met: {flaw}. Nothing was done.") from None


def topology_of(specs: dict[str, str], vcpus: int) -> tuple[int, ...] | None:
    """The sockets, cores and threads that its guest sees, if it says. Raises ValueError."""
    given = [_count(specs, f"hw:cpu_{name}", 0) for name in ("sockets", "cores", "threads")]
    if not any(given):
        return None
    if not all(given):
        given[given.index(0)] = vcpus // prod(filter(None, given))
    if prod(shape := tuple(count or 1 for count in given)) != vcpus:
        raise ValueError(f"its sockets, cores and threads do not make {vcpus} vCPUs")
    return shape


def _read(flavor: ServerFlavor) -> Wish | None:
    specs = tuple(item for item in flavor.extra_specs.items() if SPECS.fullmatch(item[0]))
    return _wish(specs, flavor.vcpus, flavor.ram_mb)


@lru_cache(maxsize=256)
def _wish(items: tuple[tuple[str, str], ...], vcpus: int, ram_mb: int) -> Wish | None:
    specs = dict(items)
    is_dedicated = _choice(specs, "hw:cpu_policy", "shared", "dedicated") == "dedicated"
    threads = _choice(specs, "hw:cpu_thread_policy", "prefer", "isolate", "require")
    if threads != "prefer" and not is_dedicated:
        raise ValueError("hw:cpu_thread_policy needs hw:cpu_policy=dedicated")
    _choice(specs, "hw:numa_mempolicy", "strict", "preferred")
    affinity = _choice(specs, "hw:pci_numa_affinity_policy", "legacy", "required", "preferred")
    page_kb, devices = _page_kb(specs), _devices(specs)
    has_cells = is_dedicated or page_kb or any(key.startswith("hw:numa_") for key in specs)
    cells = _cells(specs, vcpus, ram_mb) if has_cells else ()
    if page_kb > 0 and any((cell.ram_mb << 10) % page_kb for cell in cells):
        raise ValueError(f"its memory is not a whole number of pages of {page_kb} kB")
    wish = Wish(cells, threads * is_dedicated, page_kb, devices, affinity == "preferred")
    return wish if cells or devices else None


def _cells(specs: dict[str, str], vcpus: int, ram_mb: int) -> tuple[GuestCell, ...]:
    count = _count(specs, "hw:numa_nodes", 1)
    if count > MAX_GUEST_CELLS or vcpus > MAX_CPUS:
        raise ValueError(f"a guest has at most {MAX_GUEST_CELLS} NUMA nodes and {MAX_CPUS} vCPUs")
    if any(key[-2] == "." and int(key[-1]) >= count for key in specs):
        raise ValueError(f"it describes more NUMA nodes than the {count} of hw:numa_nodes")
    cells, each = [], vcpus // count
    for number in range(count):
        listed = specs.get(f"hw:numa_cpus.{number}")
        own = range(number * each, (number + 1) * each) if listed is None else cpus_in(listed)
        cells.append(GuestCell(tuple(own), _count(specs, f"hw:numa_mem.{number}", ram_mb // count)))
    has_each_vcpu = sorted(vcpu for cell in cells for vcpu in cell.vcpus) == list(range(vcpus))
    if not (has_each_vcpu and all(map(all, cells)) and sum(c.ram_mb for c in cells) == ram_mb):
        raise ValueError(f"its {count} NUMA nodes do not divide {vcpus} vCPUs and {ram_mb} MB")
    return tuple(cells)


def _page_kb(specs: dict[str, str]) -> int:
    text = specs.get("hw:mem_page_size", "small").strip().lower()
    if text in (named := {"small": 0, "any": 0, "large": LARGEST_PAGE}):
        return named[text]
    if not (size := _PAGE_SIZE.fullmatch(text)):
        raise ValueError("hw:mem_page_size must be small, any, large, or a size such as 2MB")
    page_kb = int(size[1]) << 10 * "kmg".index(size[2] or "k")
    return 0 if page_kb == 4 else page_kb


def _devices(specs: dict[str, str]) -> tuple[tuple[str, int], ...]:
    counts = Counter[str]()
    for part in filter(None, specs.get("pci_passthrough:alias", "").replace(" ", "").split(",")):
        if not (asked := _ALIAS.fullmatch(part)):
            raise ValueError("pci_passthrough:alias must look like name:2,other:1")
        counts[asked[1]] += int(asked[2] or 1)
    if counts.total() > MAX_DEVICES:
        raise ValueError(f"a guest has at most {MAX_DEVICES} PCI devices")
    return tuple(counts.items())


def _choice(specs: dict[str, str], key: str, *choices: str) -> str:
    """The first is the default."""
    if (value := specs.get(key, choices[0]).strip().lower()) not in choices:
        raise ValueError(f"{key} must be {' or '.join(choices)}")
    return value


def _count(specs: dict[str, str], key: str, default: int) -> int:
    if key not in specs:
        return default
    if not (specs[key].strip().isdecimal() and int(specs[key])):
        raise ValueError(f"{key} must be a whole number above 0")
    return int(specs[key])
