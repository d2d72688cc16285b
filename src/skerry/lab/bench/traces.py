"""A load as plain data: for each tenant, its limits and the life of each of its VMs."""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import NamedTuple


class Amount(NamedTuple):
    instances: int
    cores: int
    ram_mb: int


class Burst(NamedTuple):
    """Launches that a tenant sends together."""

    began_s: float
    size: int


LONE = Burst(0.0, 1)


class Life(NamedTuple):
    """Times count from the start of the load. A VM that is never deleted dies at infinity."""

    born_s: float
    dies_s: float
    site: int
    cores: int
    ram_mb: int
    burst: Burst = LONE


class Change(NamedTuple):
    at_s: float
    sign: int  # 1 for the VM's launch, and -1 for its delete.
    vm: Life


@dataclass(frozen=True)
class Trace:
    number: int
    limits: Amount
    # The VMs that already run at the start, oldest first. Some of them die during the load.
    prefill: list[Life]
    launches: list[Life]  # In time order.

    def changes(self, until_s: float) -> list[Change]:
        return changes(self.prefill, self.launches, until_s)


def changes(prefill: list[Life], launches: list[Life], until_s: float) -> list[Change]:
    """The launches and deletes from the start to that time, in order."""
    born = [Change(vm.born_s, 1, vm) for vm in launches if vm.born_s < until_s]
    died = [Change(vm.dies_s, -1, vm) for vm in prefill + launches if vm.dies_s < until_s]
    return sorted(born + died, key=lambda change: change.at_s)


def peak(prefill: list[Life], later: Iterable[Change]) -> Amount:
    """The most of each unit that is ever in use, if no launch is refused."""

    def totals() -> Iterator[tuple[int, int, int]]:
        instances = len(prefill)
        cores, ram_mb = sum(vm.cores for vm in prefill), sum(vm.ram_mb for vm in prefill)
        yield instances, cores, ram_mb
        for _, sign, vm in later:
            instances += sign
            cores += sign * vm.cores
            ram_mb += sign * vm.ram_mb
            yield instances, cores, ram_mb

    return Amount(*map(max, zip(*totals(), strict=True)))
