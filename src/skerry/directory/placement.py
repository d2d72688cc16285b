"""Which region is a record's home, and ids that name a chosen home.

An id names its home through its hash slot, as a name does. So a client may choose a flavor's id,
and a generated id is simply drawn until it falls in the wanted region.
"""

import re
import uuid
from collections.abc import Callable

from skerry.mapper import Homes
from skerry.net.topology import Group, Topology

HEX_ID = re.compile(r"[0-9a-f]{32}")
UUID_ID = re.compile(r"[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}")


def home_of(topology: Topology, id_or_name: str) -> Group:
    return topology.region_for_name(id_or_name)


def project_region(topology: Topology, project_id: str) -> str:
    return home_of(topology, project_id).name


def hex_id_beside(homes: Homes, id_or_name: str) -> str:
    """A fresh id in Keystone's spelling, with the same home as that id or name."""
    return hex_id_in(homes, home_of(homes.topology, id_or_name))


def hex_id_in(homes: Homes, home: Group) -> str:
    return _draw(homes, home, lambda drawn: drawn.hex)


def uuid_beside(homes: Homes, id_or_name: str) -> str:
    return _draw(homes, home_of(homes.topology, id_or_name), str)


def _draw(homes: Homes, home: Group, spell: Callable[[uuid.UUID], str]) -> str:
    while True:  # As many draws, on average, as there are regions.
        drawn = spell(uuid.UUID(bytes=homes.runtime.secret_bytes(16), version=4))
        if home_of(homes.topology, drawn).name == home.name:
            return drawn
