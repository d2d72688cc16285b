"""Which region is a record's home, and ids that name a chosen home.

An id names its home through its hash slot, as a name does. So a client may choose a flavor's id,
and a generated id is drawn until it falls in its owner's slot, with which it then moves.
"""

import re
import uuid

from skerry.directory import log
from skerry.mapper import Homes, Reader
from skerry.models.directory import DirectoryRecord, LogPosition
from skerry.models.endings import Ending
from skerry.models.moves import Handover
from skerry.net.topology import Group, Topology
from skerry.runtime.errors import Unavailable

HEX_ID = re.compile(r"[0-9a-f]{32}")
UUID_ID = re.compile(r"[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}")


def home_of(topology: Topology, id_or_name: str) -> Group:
    return topology.region_for_name(id_or_name)


def project_region(topology: Topology, project_id: str) -> str:
    return home_of(topology, project_id).name


def origin_of(topology: Topology, record: DirectoryRecord) -> int:
    """The number of the region in whose log it is."""
    if isinstance(record, Handover | Ending) and record.origin:
        return record.origin
    return home_of(topology, log.key_of(record)[0]).number


def home_position(topology: Topology, reader: Reader, id_or_name: str) -> LogPosition:
    """How much this copy has of its home's log. That proves nothing while its slot is moving."""
    origin, slots = home_of(topology, id_or_name).number, topology.slots
    is_moving = slots.is_moving(slots.slot_of(id_or_name))
    return LogPosition(origin=origin) if is_moving else log.position(reader, origin)


def hex_id_beside(homes: Homes, id_or_name: str) -> str:
    """A fresh id in Keystone's spelling, in the same slot as that id or name."""
    slots = homes.topology.slots
    return slots.nudged(_fresh(homes).hex, {slots.slot_of(id_or_name)})


def hex_id_in(homes: Homes, home: Group) -> str:
    """In a slot that stays there, if any does."""
    table = homes.topology.slots
    held = table.of(home.name)
    if not (slots := {slot for slot in held if not table.is_moving(slot)} or {*held}):
        raise Unavailable(f"{home.name} is no longer the home of anything.")
    return table.nudged(_fresh(homes).hex, slots)


def uuid_beside(homes: Homes, id_or_name: str, prefix: str = "") -> str:
    drawn, slots = prefix + str(_fresh(homes))[len(prefix) :], homes.topology.slots
    return slots.nudged(drawn, {slots.slot_of(id_or_name)})


def _fresh(homes: Homes) -> uuid.UUID:
    return uuid.UUID(bytes=homes.runtime.secret_bytes(16), version=4)
