"""Sites that share a tenant's network tell each other its ports, with no region on the way."""

from skerry.compute.far_ports.follower import Follower
from skerry.compute.far_ports.publisher import Publisher
from skerry.mapper import Homes


def serve_far_ports(homes: Homes) -> None:
    if not homes.is_worker:
        Publisher(homes, Follower(homes).take_hint)
