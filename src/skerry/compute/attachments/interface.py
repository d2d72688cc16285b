"""What a kind of attachment must supply. A module with these functions is such a kind."""

from collections.abc import Callable, Iterator, Sequence
from typing import Any, Protocol

import msgspec

from skerry.compute.agents.protocol import Blueprint
from skerry.compute.orders import Finding, LaunchOrder
from skerry.mapper import Reader, Transaction
from skerry.models.hosts import Guest, SiteSettings
from skerry.models.servers import Server, ServerFlavor

# Stops the guest that has lost an attachment to a found one. It takes the id of the loser, and its
# server without that attachment, which it must save. That is None if the loser has no server.
Evict = Callable[[str, Server | None], None]


class SiteFacts(msgspec.Struct, frozen=True, gc=False):
    number: int
    settings: SiteSettings


class Attachment(Protocol):
    def offer(
        self,
        tx: Transaction,
        site: SiteFacts,
        order: LaunchOrder,
        flavor: ServerFlavor,
        hosts: list[str],
    ) -> Sequence[Any] | None:
        """What a server on each of those hosts would get, for as many as can be served.

        None if the launch asks for none. It refuses if it cannot serve the order's minimum. It must
        write nothing, because a keyed launch commits its refusal, and quota may allow fewer.
        """

    def reserve(self, tx: Transaction, server: Server, offered: Any) -> Server:
        """Take one of those for a new server, which is not stored yet."""

    def release(self, tx: Transaction, server: Server) -> Server:
        """Free all that it holds, as it has no guest and is to get none."""

    def describe(
        self, reader: Reader, site: SiteFacts, server: Server, blueprint: Blueprint
    ) -> Blueprint:
        """Add what a hypervisor needs to build it."""

    def check(self, reader: Reader) -> Iterator[Finding | None]:
        """What is used without being held, or held and not used. It yields None between reads."""

    def as_found(self, server: Server, guest: Guest) -> Server:
        """The server as it would be with what that guest has. It writes nothing."""

    def set_aside(self, tx: Transaction, host: str, guest: Guest) -> Guest:
        """Returns a superseded copy without it. It stays held for as long as that copy is there."""

    def bring_back(self, tx: Transaction, host: str, guest: Guest) -> Guest:
        """Undo that, if it was done."""

    def release_stray(self, tx: Transaction, guest: Guest, copies: Sequence[Guest]) -> None:
        """Free what a guest with no claim had, unless its server or one of the copies has it."""

    def recover(self, tx: Transaction, guest: Guest, evict: Evict) -> bool:
        """Hold what a found guest has. False if it must not have that, and so must be stopped."""
