"""What a kind of attachment must supply. A module with these functions is such a kind."""

from collections.abc import Iterator, Sequence
from typing import Any, Protocol

import msgspec

from skerry.compute.orders import Finding, LaunchOrder
from skerry.mapper import Reader, Transaction
from skerry.models.hosts import SiteSettings
from skerry.models.servers import Server, ServerFlavor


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

    def check(self, reader: Reader) -> Iterator[Finding | None]:
        """What is used without being held, or held and not used. It yields None between reads."""
