"""What an agent needs of a hypervisor."""

from typing import Protocol

from skerry.compute.orders import HostSpec
from skerry.compute.protocol import Setup
from skerry.models.hosts import Guest, Ratios


class GuestFailure(Exception):
    """The hypervisor could not do it, and left the guest as it was, or absent if it was."""


class Driver(Protocol):
    @property
    def hosts(self) -> list[HostSpec]: ...

    def guests(self, host: str) -> list[Guest]:
        """Each guest, as the last instruction that took effect on it."""

    def guest(self, host: str, server_id: str) -> Guest | None: ...

    def allow_overcommit(self, ratios: Ratios) -> None: ...

    async def apply(self, host: str, wanted: Guest, setup: Setup | None = None) -> None:
        """Create, change or remove the guest, or raise GuestFailure.

        `setup` comes with a guest that is to be created or rebuilt, if it has one. A guest that
        does not fit must be refused, whatever the records say. The call is cancelled when a newer
        instruction comes, and must by then have taken effect wholly or not at all.

        A driver must refuse `wanted.options` that it cannot honour, not ignore them.
        """
