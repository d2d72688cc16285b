"""Records the changes that reach a node from an operator, or from a request at another site.

The second kind carries the id that the request was given where it entered, so one search shows
both ends, and the home has its own account of which site asked.
"""

import logging
from collections.abc import Awaitable
from typing import Any

import msgspec

from skerry.mapper import Homes
from skerry.monitoring.audit.entries import PeerChange, argument_outline
from skerry.monitoring.audit.trail import Trail
from skerry.monitoring.request_log import RequestLog
from skerry.net.channel import MALFORMED
from skerry.net.topology import Identity
from skerry.runtime.errands import Asker
from skerry.runtime.errors import Elsewhere, OutcomeUnknown, Refused, SkerryError, Unavailable
from skerry.store.outcomes import Outcome
from skerry.store.requests import WRITE

# An operator's other calls are all recorded, so one that is added later is not missed.
_ONLY_LOOK = (
    "monitoring.",
    "listing.",
    "compute.recheck",
    "store.read",
    "store.status",
    "store.find_leader",
    "store.snapshot_piece",
    *("hubs.holding", "hubs.store.status", "hubs.store.snapshot_piece"),
)
# Orders to a machine that change nothing by themselves, and come in great numbers.
_ROUTINE_ORDERS = ("Inspect", "Upload")
# Writes that only make safe a change that has its own entry.
_FOLLOW_UPS = ("quota.await_deposit", "directory.confirm")
_FAILURES = (OutcomeUnknown, Unavailable)


class Witness:
    def __init__(self, homes: Homes, trail: Trail, request_log: RequestLog) -> None:
        self._wall, self._trail, self._log = homes.runtime.clock.wall, trail, request_log
        homes.rpc.witness = self._consider

    def _consider(
        self, peer: Identity, method: str, request: Any, work: Awaitable[Any]
    ) -> Awaitable[Any]:
        if peer.role != "operator":
            if method == WRITE.name and request.origin and request.name not in _FOLLOW_UPS:
                return self._record(peer, request.name, request.origin, None, work, request.asker)
        elif method == WRITE.name:
            return self._record(peer, request.name, None, _unpacked(request.argument), work)
        elif not method.startswith(_ONLY_LOOK) and not _is_routine(request):
            argument = msgspec.to_builtins(request, builtin_types=[bytes])
            return self._record(peer, method, None, argument_outline(argument), work)
        return work

    async def _record(
        self,
        peer: Identity,
        action: str,
        origin: str | None,
        argument: Any,
        work: Awaitable[Any],
        asker: Asker | None = None,
    ) -> Any:
        interrupted = OutcomeUnknown("It was interrupted.")
        error: SkerryError | None = interrupted
        try:
            reply = await work
            error = reply.refusal.unpack() if isinstance(reply, Outcome) and reply.refusal else None
            return reply
        except SkerryError as raised:
            error = raised
            raise
        finally:
            # Another member is asked next, and records the outcome.
            if not isinstance(error, Elsewhere):
                outcome = (
                    "refused" if isinstance(error, Refused) else "unknown" if error else "done"
                )
                change = PeerChange(self._wall(), origin, peer.name, action, outcome, argument)
                if origin and (isinstance(error, _FAILURES) or self._log.is_verbose):
                    self._write_log(origin, change, error)
                if asker and not error:
                    self._trail.add_later(change)
                else:
                    self._trail.add("tenants" if origin else "admins", change)
                    # An operator's change has no receipt.
                    if not (origin or error) and (synced := self._trail.synced("admins")):
                        await synced
                    elif error is not interrupted and (written := self._trail.written()):
                        await written

    def _write_log(self, origin: str, change: PeerChange, error: SkerryError | None) -> None:
        fields = {"peer": change.peer, "procedure": change.action, "outcome": change.outcome}
        if isinstance(error, _FAILURES):
            fields["cause"] = error.message
            self._log.write(logging.WARNING, origin, "a forwarded write failed", fields)
        else:
            self._log.write(logging.DEBUG, origin, "a forwarded write was answered", fields)


def _unpacked(argument: bytes) -> Any:
    try:
        return argument_outline(msgspec.msgpack.decode(argument))
    except MALFORMED:
        return None


def _is_routine(request: Any) -> bool:
    order = request[-1] if isinstance(request, tuple) and request else request
    return type(order).__name__ in _ROUTINE_ORDERS
