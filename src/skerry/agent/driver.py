"""What an agent needs of a hypervisor."""

from collections.abc import AsyncGenerator, Iterable
from typing import Protocol

from msgspec.structs import replace

from skerry.agent.serial_port import SerialPort
from skerry.agent.volumes import VolumeDriver
from skerry.compute.agents.protocol import Blueprint, Setup
from skerry.compute.orders import HostSpec
from skerry.models.hosts import Guest, Ratios
from skerry.models.layouts import Layout, clashes
from skerry.models.servers import Shape


class GuestFailure(Exception):
    """The hypervisor could not do it, and left the guest as it was, or absent if it was."""

    def __init__(self, message: str, is_guests_fault: bool = False) -> None:
        """It is the guest's fault if its image, flavor or disk would fail on a sound host too."""
        super().__init__(message)
        self.is_guests_fault = is_guests_fault


def fits(wanted: Shape, held: Shape, free: Shape) -> bool:
    """A guest may keep what it holds, even on a host that is over its capacity."""
    return (free.at_least(Shape()) + held).covers(wanted)


def pins_lacked(layout: Layout, wanted: Guest, guests: Iterable[Guest]) -> str:
    """Why the host cannot give it its pins, if it cannot. A guest may always be stopped."""
    if wanted.pins is None or (wanted.power == "stopped" and not wanted.operation.brings_guest):
        return ""
    others = [each.pins for each in guests if each.pins and each.server_id != wanted.server_id]
    lacked = ", ".join(clashes(layout, wanted.pins, others))
    return lacked and f"The guest does not fit on its host, which cannot give it {lacked}."


def unsized(guest: Guest) -> Guest:
    """As a flavor with no disk has it."""
    return replace(guest, shape=replace(guest.shape, disk_gb=0))


class Driver(Protocol):
    @property
    def hosts(self) -> list[HostSpec]: ...

    @property
    def volumes(self) -> VolumeDriver: ...

    def guests(self, host: str) -> list[Guest]:
        """Each guest, as the last instruction that took effect on it, with the power last seen
        and the size that it really has."""

    def guest(self, host: str, server_id: str) -> Guest | None:
        """With the size of that instruction, so that an interrupted one can be repeated."""

    def unfinished(self, host: str) -> list[str]:
        """The servers whose guests may yet appear or grow, even if their calls were cancelled."""

    def unrecorded(self, host: str) -> list[str]:
        """The servers with a guest but no record. They keep their power until `watch`."""

    def outlets(self) -> dict[str, str]:
        """The address that each router of its machine sends from, by that one's MAC address."""

    def sized_by_image(self, host: str) -> list[str]:
        """The servers whose last instruction gave no size for their disks."""

    def keep_sizes(self, host: str, server_ids: list[str]) -> None:
        """Their site has put their disks' sizes into their flavors, so they no longer lack one."""

    def allow_overcommit(self, ratios: Ratios) -> None: ...

    async def settle(self, host: str, server_id: str, then: Guest | None = None) -> None:
        """Wait until nothing is being done to the guest. If `then`, the next instruction, cuts its
        power, that may be done at once to end a step that hangs."""

    async def watch(self) -> None:
        """Return once a guest or `hosts` has changed unasked. It also starts the guests that a
        restart stopped, and stops those with no record, so it runs only once the site has believed
        the host's list."""

    async def check_disk(self, host: str, wanted: Guest) -> None:
        """Fail that instruction as `apply` would, unless the guest's disk is there and opens."""

    def read_disk(self, host: str, server_id: str) -> AsyncGenerator[bytes, None]:
        """The guest's root disk as it is now, as a qcow2 file that needs no other."""

    async def console(self, host: str, server_id: str) -> bytes:
        """The end of the guest's log."""

    def serial_port(self, host: str, server_id: str) -> SerialPort:
        """It is not open yet, and the guest need not exist."""

    async def apply(
        self,
        host: str,
        wanted: Guest,
        setup: Setup | None = None,
        blueprint: Blueprint | None = None,
    ) -> None:
        """Create, change or remove the guest, or raise GuestFailure.

        `setup` comes with a guest that is to be created or rebuilt, if it has one. A host with
        real guests gets a `blueprint` with all but a removal or a setting aside. A guest that does
        not fit must be refused, whatever the records say. The call is cancelled when a newer
        instruction comes, and must have taken effect wholly or not at all once `settle` returns.

        A failure never discards what a guest may have written. The site would erase an arrival that
        failed, so one whose guest may have run has succeeded, with whatever power it was left.

        A driver must refuse `wanted.options` that it cannot honour, not ignore them.
        """
