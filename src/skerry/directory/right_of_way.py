"""An admin's edit that has lost a race goes next.

An edit is refused if its record changed while it crossed the WAN. Without this, a user who kept
changing the password from nearer the home could never be disabled or deleted.
"""

from collections.abc import Callable

from skerry.directory.procedures import Address
from skerry.directory.rules import Context
from skerry.runtime.errors import Overloaded

KEPT_S = 3.0
"""A round trip on the worst link, with room for a lost packet."""


class RightOfWay:
    """It is only in the leader's memory, as a new leader merely costs the admin one more race."""

    def __init__(self, monotonic: Callable[[], float]) -> None:
        self._now = monotonic
        self._kept_until: dict[Address, float] = {}

    def note_loss(self, context: Context, address: Address) -> None:
        if _is_an_admins(context):
            now = self._now()
            self._kept_until = {a: until for a, until in self._kept_until.items() if until > now}
            self._kept_until[address] = now + KEPT_S

    def take_turn(self, context: Context, address: Address) -> None:
        if _is_an_admins(context):
            self._kept_until.pop(address, None)
        elif address in self._kept_until and self._kept_until[address] > self._now():
            raise Overloaded("An admin is changing that record. Nothing was done. Try again.")


def _is_an_admins(context: Context) -> bool:
    """A region that changes a record with no token does so for a user, such as for a password."""
    return context.caller.is_admin if context.caller else context.tx.peer.role == "operator"
