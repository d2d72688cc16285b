"""Sites that share a tenant's network tell each other the ports of hosts whose guests talk.

`tying.py` ties two hosts at a first packet, and `follower.py` then keeps their ports current from
what `publisher.py` shows (journal/design/far-ports-on-demand.md).
"""

from skerry.compute.far_ports.follower import Follower
from skerry.compute.far_ports.publisher import Publisher
from skerry.compute.far_ports.tying import Tying
from skerry.mapper import Homes
from skerry.networks.peers import BlockMaps


def serve_far_ports(homes: Homes) -> None:
    if not homes.is_worker:
        maps, publisher = BlockMaps(homes), Publisher(homes)
        publisher.on_stranger = Follower(homes, maps, publisher).take_hint
        Tying(homes, maps, publisher)
