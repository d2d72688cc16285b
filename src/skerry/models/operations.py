"""What a site can order an agent to do to a guest.

An instruction names one operation, and gives the power and size that the guest is to end with. If
that power is "absent", the guest is removed whatever the operation. The codes are stored in claims
and on hosts, and older agents read them, so a code never changes its meaning.
"""

from typing import Literal

import msgspec

from skerry.runtime.release import V0_7, V0_9

Disk = Literal[
    # These three fail if the host has no such guest.
    "keep",
    "grow",
    "undo_growth",
    # From its image, or from the other end of its move, unless an earlier try has done that.
    "create",
    "fetch",
    # From its image, in place of the one that it has.
    "replace",
    # A site orders this for a missing guest only if it knows that the guest is missing.
    "create_if_lost",
]


class Operation(msgspec.Struct, frozen=True, gc=False):
    code: str
    # How a guest that is there already is brought down first, if it is.
    stops: Literal["cleanly", "at_once"] | None = None
    disk: Disk = "keep"
    # The site may erase the guest's other copy on its success, so the disk must be seen to open.
    proves_disk: bool = False
    # The first format that has it. No agent of an older one is given it.
    since: int = 0
    # The guest keeps the power that it has, as it may have halted since its site last heard.
    keeps_power: bool = False
    # It cuts the power of a copy that is not, or no longer, its server's own, and does no more.
    sets_aside: bool = False
    # A live migration brought that copy, and its source may have run on.
    has_never_run: bool = False

    @property
    def brings_guest(self) -> bool:
        """To a host that has none."""
        return self.disk in ("create", "fetch")

    @property
    def builds(self) -> bool:
        return self.brings_guest or self.disk == "replace"

    @property
    def may_build(self) -> bool:
        return self.builds or self.disk == "create_if_lost"

    @property
    def resizes(self) -> bool:
        return self.disk in ("grow", "undo_growth")


CREATE = Operation("spawning", disk="create")
RECREATE = Operation("rebuild_spawning", disk="create")
REBUILD = Operation("rebuilding", "at_once", "replace")
START = Operation("powering-on")
STOP = Operation("powering-off", "cleanly")
REBOOT = Operation("rebooting", "cleanly")
HARD_REBOOT = Operation("rebooting_hard", "at_once", "create_if_lost")
PAUSE, UNPAUSE = Operation("pausing"), Operation("unpausing")
SUSPEND, RESUME = Operation("suspending"), Operation("resuming")
# If it leaves the guest stopped, the other end of its move may fetch the disk.
RESIZE = Operation("resize_migrating", "cleanly", disk="grow")
REVERT = Operation("resize_reverting", "cleanly", disk="undo_growth")
ARRIVE = Operation("resize_finish", disk="fetch", proves_disk=True)
RETURN = Operation("resize_returning", proves_disk=True)
CONFIRM = Operation("resize_confirming", proves_disk=True)
# Copies its disk into an image, and changes nothing of the guest.
SNAPSHOT = Operation("image_snapshot", since=V0_7, keeps_power=True)
# A live migration's, in their order. The last is for its source, in place of any that fails.
RECEIVE = Operation("live_receiving", disk="fetch", since=V0_9, has_never_run=True)
DEPART = Operation("live_departing", since=V0_9)
TAKE_OVER = Operation("live_taking_over", since=V0_9)
STAY = Operation("live_staying", since=V0_9)
REMOVE = Operation("deleting")
SET_ASIDE = Operation("setting_aside", sets_aside=True)
SET_ASIDE_UNRUN = Operation("setting_aside_unrun", since=V0_9, sets_aside=True, has_never_run=True)
# A guest that was found, or whose instruction was withdrawn.
NOTHING = Operation("")
# Stands for one that only a later release knows. An agent refuses it.
UNKNOWN = Operation("unknown")

BY_CODE = {each.code: each for each in list(globals().values()) if isinstance(each, Operation)}
