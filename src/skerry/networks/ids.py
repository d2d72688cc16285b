"""Ids that lead to their project or site with no look-up."""

import hashlib
import uuid

from skerry.directory.placement import home_of
from skerry.mapper import Homes
from skerry.models.hosts import NUMBERS_PER_SITE, uuid_of_number

PREFIX_LENGTH = 8
# It stands for every site's own network, as the source of floating addresses.
EXTERNAL_NETWORK = str(uuid.uuid5(uuid.NAMESPACE_OID, "external network"))


def prefix_of(project_id: str) -> str:
    return hashlib.sha256(project_id.encode()).hexdigest()[:PREFIX_LENGTH]


def new_item_id(homes: Homes, project_id: str) -> str:
    """It begins with its project's prefix, and has the same home."""
    prefix, home = prefix_of(project_id), home_of(homes.topology, project_id)
    while True:
        drawn = str(uuid.UUID(bytes=homes.runtime.secret_bytes(16), version=4))
        if home_of(homes.topology, item_id := prefix + drawn[PREFIX_LENGTH:]) is home:
            return item_id


def site_network_id(site_number: int) -> str:
    return uuid_of_number("network", site_number * NUMBERS_PER_SITE)


def site_subnet_id(site_number: int) -> str:
    return uuid_of_number("subnet", site_number * NUMBERS_PER_SITE)
