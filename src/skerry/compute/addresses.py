"""The names by which callers still reach `attachments`. It goes once they call it themselves."""

from skerry.compute.attachments.addresses import free as release
from skerry.compute.attachments.addresses import is_held_for, is_on_a_spare
from skerry.compute.attachments.addresses.network import Network, change_network, network_of, usable

__all__ = [
    "Network",
    "change_network",
    "is_held_for",
    "is_on_a_spare",
    "network_of",
    "release",
    "usable",
]
