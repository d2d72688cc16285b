"""What an agent needs of a hypervisor."""

from typing import Protocol

from skerry.compute.orders import HostSpec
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

    async def apply(self, host: str, wanted: Guest) -> None:
        """Create, change or remove the guest, or raise GuestFailure.

        It must refuse a guest that does not fit, whatever the records say. It is cancelled when a
        newer instruction comes, and must by then have taken effect wholly or not at all.
        """
