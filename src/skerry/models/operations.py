"""What a site can order an agent to do to a guest.

An instruction names one operation, and gives the power and size that the guest is to end with. If
that power is "absent", the guest is removed whatever the operation. The codes are stored in claims
and on hosts, and older agents read them, so a code never changes its meaning.
"""

from typing import Literal

import msgspec


class Operation(msgspec.Struct, frozen=True, gc=False):
    code: str
    # How a guest that is there already is brought down first, if it is.
    stops: Literal["cleanly", "at_once"] | None = None
    # Where the disk comes from if the host has no such guest. With None, the operation then fails.
    disk_from: Literal["image", "neighbour"] | None = None
    # What becomes of a disk that is there already.
    disk: Literal["keep", "replace", "grow", "undo_growth"] = "keep"
    # The site may erase the guest's other copy on its success, so the disk must be seen to open.
    proves_disk: bool = False


CREATE = Operation("spawning", disk_from="image")
RECREATE = Operation("rebuild_spawning", disk_from="image")
REBUILD = Operation("rebuilding", "at_once", "image", "replace")
START = Operation("powering-on")
STOP = Operation("powering-off", "cleanly")
REBOOT = Operation("rebooting", "cleanly")
# A site orders it for a missing guest only if it knows that the guest is missing.
HARD_REBOOT = Operation("rebooting_hard", "at_once", "image")
PAUSE, UNPAUSE = Operation("pausing"), Operation("unpausing")
SUSPEND, RESUME = Operation("suspending"), Operation("resuming")
# If it leaves the guest stopped, the other end of its move may fetch the disk.
RESIZE = Operation("resize_migrating", "cleanly", disk="grow")
REVERT = Operation("resize_reverting", "cleanly", disk="undo_growth")
ARRIVE = Operation("resize_finish", disk_from="neighbour", proves_disk=True)
RETURN = Operation("resize_returning", proves_disk=True)
CONFIRM = Operation("resize_confirming", proves_disk=True)
REMOVE = Operation("deleting")
# Cuts the power of a copy that is not, or no longer, its server's own, and changes nothing else.
SET_ASIDE = Operation("setting_aside")
# A guest that was found, or whose instruction was withdrawn.
NOTHING = Operation("")

BY_CODE = {each.code: each for each in list(globals().values()) if isinstance(each, Operation)}
