"""Ids that lead to their project or site with no look-up."""

import hashlib
import uuid

from skerry.directory.placement import uuid_beside
from skerry.mapper import Homes
from skerry.models.hosts import NUMBERS_PER_SITE, uuid_of_number

PREFIX_LENGTH = 8
# It stands for every site's own network, as the source of floating addresses.
EXTERNAL_NETWORK = str(uuid.uuid5(uuid.NAMESPACE_OID, "external network"))


def prefix_of(project_id: str) -> str:
    return hashlib.sha256(project_id.encode()).hexdigest()[:PREFIX_LENGTH]


def new_item_id(homes: Homes, project_id: str) -> str:
    """It begins with its project's prefix, and has the same home."""
    return uuid_beside(homes, project_id, prefix_of(project_id))


def site_network_id(site_number: int) -> str:
    return uuid_of_number("network", site_number * NUMBERS_PER_SITE)


def site_subnet_id(site_number: int) -> str:
    return uuid_of_number("subnet", site_number * NUMBERS_PER_SITE)
