"""The request that a task is working for, and the one deadline of all that is done for it.

Nothing that an errand asks for may begin after its deadline, wherever it has got to by then, and
nobody is told that its outcome is unknown before the deadline. So a change that is sent after that
answer cannot be overtaken (see journal/design/deadlines.md).
"""

import asyncio
import math
from contextvars import ContextVar
from typing import Annotated

import msgspec

from skerry.runtime.process import Clock

# Leaves the API time to answer within its ten seconds.
TIMEOUT_S = 8.0
MAX_ACTION, MAX_OUTLINE = 520, 8192

_Id = Annotated[str, msgspec.Meta(max_length=255)]


class Asker(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Who sent an API request that may change something. A public route has no user."""

    # Its method and path.
    action: Annotated[str, msgspec.Meta(max_length=MAX_ACTION)]
    user_id: _Id = ""
    project_id: _Id = ""
    is_admin: bool = False
    # For a reply that does not wait for its audit entry: the status that the request gets if its
    # change is made, and the outline of its body, as JSON.
    status: int = 0
    outline: Annotated[bytes, msgspec.Meta(max_length=MAX_OUTLINE)] = b""


class Errand(msgspec.Struct, frozen=True, gc=False):
    # By this process's monotonic clock.
    deadline: float = math.inf
    # Of the API request, where it entered the fleet.
    request_id: str = ""
    # When the API request arrived, in the process that it arrived at.
    began_at: float = math.inf
    asker: Asker | None = None


NO_ERRAND = Errand()
# A task's children share its errand, except those that `Runtime.spawn` starts.
errand: ContextVar[Errand] = ContextVar("errand", default=NO_ERRAND)


def deadline_within(clock: Clock, timeout_s: float = TIMEOUT_S) -> float:
    """The errand's deadline, or an earlier one for a step that should not take all of its time."""
    return min(errand.get().deadline, clock.monotonic() + timeout_s)


def time_left(clock: Clock, timeout_s: float = TIMEOUT_S) -> float:
    return max(0.0, min(errand.get().deadline - clock.monotonic(), timeout_s))


async def outlast(clock: Clock, deadline: float) -> None:
    """The event loop's timers follow another clock, and may fire early by this one."""
    while (left_s := deadline - clock.monotonic()) > 0:
        await asyncio.sleep(max(left_s, 0.001))
