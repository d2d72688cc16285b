"""Notices an old copy of the operator's directory.

Whatever is published from the register wins, so an old one would bring back revoked machines and
withdrawn keys. The fleet's word is never adopted instead: a stolen node could then change the map.
"""

from collections.abc import Iterable

from skerry.net.topology import Group
from skerry.operator.install.register import Register
from skerry.runtime.errors import Conflict


class OldRegister(Conflict):
    """Trying again does not help."""


def refuse_old_register(register: Register, fleet_map: Iterable[Group]) -> None:
    """Get the map first, as another program may be publishing from this register.

    A change takes its version from the clock, so one made in an old copy outranks what that copy
    missed. So the fleet's version has to be one that this register had, or older than all those.
    """

    def is_missed(group: Group) -> bool:
        own = register.versions(group.name)
        return not own or (group.version > min(own) and group.version not in own)

    if newer := {group.name for group in fleet_map if is_missed(group)}:
        others = f" and {len(newer) - 1} more" if len(newer) > 1 else ""
        raise OldRegister(
            f"{register.path} is an old copy of the operator's directory: the fleet has later "
            f"changes to {min(newer)}{others}. Publishing from it could undo revocations and new "
            "keys. Use the latest copy, or if that is lost give --even-if-old."
        )
