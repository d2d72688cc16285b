"""The one table of what may be done to a server, and how it looks meanwhile.

A step starts only from one of its statuses and while no task is under way. A deletion interrupts
any task, and a hard reboot those that a guest can hang. A step ends when the agent reports, in the
status that goes with the guest's power.
"""

from typing import NamedTuple

from skerry.models.servers import Power, Server, Status
from skerry.runtime.errors import Conflict


class Step(NamedTuple):
    starts_from: tuple[Status, ...]
    # None keeps the status that the server had.
    status: Status | None
    task: str
    # None keeps a stopped guest stopped, and runs any other.
    power: Power | None
    # Nova's name for it in the action history.
    action: str


_UP_OR_OFF: tuple[Status, ...] = ("ACTIVE", "SHUTOFF")

# fmt: off
STEPS = {
    "create":      Step((), "BUILD", "spawning", "running", "create"),
    "stop":        Step(("ACTIVE", "ERROR"), None, "powering-off", "stopped", "stop"),
    "start":       Step(("SHUTOFF",), None, "powering-on", "running", "start"),
    "reboot":      Step(("ACTIVE",), "REBOOT", "rebooting", "running", "reboot"),
    "hard_reboot": Step((*_UP_OR_OFF, "PAUSED", "SUSPENDED", "ERROR"),
                        "HARD_REBOOT", "rebooting_hard", "running", "reboot"),
    "pause":       Step(("ACTIVE",), None, "pausing", "paused", "pause"),
    "unpause":     Step(("PAUSED",), None, "unpausing", "running", "unpause"),
    "suspend":     Step(("ACTIVE",), None, "suspending", "suspended", "suspend"),
    "resume":      Step(("SUSPENDED",), None, "resuming", "running", "resume"),
    "rebuild":     Step((*_UP_OR_OFF, "ERROR"), "REBUILD", "rebuilding", None, "rebuild"),
    "evacuate":    Step((*_UP_OR_OFF, "PAUSED", "SUSPENDED", "VERIFY_RESIZE", "ERROR"),
                        "REBUILD", "rebuild_spawning", None, "evacuate"),
    "resize":      Step(_UP_OR_OFF, "RESIZE", "resize_migrating", None, "resize"),
    "migrate":     Step(_UP_OR_OFF, "RESIZE", "resize_migrating", None, "migrate"),
    "live_migrate": Step(("ACTIVE",), "MIGRATING", "migrating", "running", "live-migration"),
    "confirm":     Step(("VERIFY_RESIZE",), None, "resize_confirming", None, "confirmResize"),
    "revert":      Step(("VERIFY_RESIZE",), "REVERT_RESIZE", "resize_reverting", None,
                        "revertResize"),
    "snapshot":    Step((*_UP_OR_OFF, "PAUSED", "SUSPENDED"), None, "image_snapshot", None,
                        "createImage"),
    "delete":      Step((), None, "deleting", "absent", "delete"),
}
# fmt: on

# Shown for a boot or a rebuild once its host has had to download the image.
AWAITING_IMAGE = "image_downloading"
DELETING = STEPS["delete"].task
_YIELD_TO_HARD_REBOOT = tuple(
    STEPS[verb].task
    for verb in ("reboot", "hard_reboot", "pause", "unpause", "suspend", "resume", "snapshot")
)

NO_GUEST = "Its host no longer has its guest. Rebuild or delete it."

STATUS_AT_REST: dict[Power, Status] = {
    "running": "ACTIVE",
    "stopped": "SHUTOFF",
    "paused": "PAUSED",
    "suspended": "SUSPENDED",
    "absent": "ERROR",
}


def allowed_step(server: Server, verb: str) -> Step:
    step = STEPS[verb]
    if verb == "hard_reboot" and server.task in _YIELD_TO_HARD_REBOOT:
        return step
    if server.task is not None:
        state = f"in task_state {server.shown_task}"
    elif server.status not in step.starts_from:
        state = f"in vm_state {server.vm_state} ({server.status})"
    elif server.host is None:
        state = "on no host"
    else:
        return step
    raise Conflict(
        f"Cannot '{step.action}' instance {server.id} while it is {state}. Nothing was done."
    )
