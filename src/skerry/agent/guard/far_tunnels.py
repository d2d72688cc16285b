"""A second VXLAN link for each tenant network that has ports at other sites.

It learns nothing and floods nothing. It answers ARP for the far ports that it has been given, and
sends each one's frames straight to that port's host. So no broadcast leaves a site.
"""

import json
from collections.abc import Iterator, Set

from pyroute2 import IPRoute

from skerry.agent.guard import links
from skerry.agent.guard.names import FAR_VXLAN_PORT, far_tunnel_of, tunnel_of
from skerry.agent.guard.tunnels import make_tunnel
from skerry.models.filters import FarNic, Filters

_SETTINGS = {"vxlan_port": FAR_VXLAN_PORT, "vxlan_learning": 0, "vxlan_proxy": 1}


class FarTunnels:
    def __init__(self) -> None:
        # As this process has made them, with its own end of each.
        self._made: dict[int, tuple[tuple[FarNic, ...], str | None]] = {}

    def keep(self, found: Set[str]) -> None:
        """Forget all but those that the host still has."""
        self._made = {vni: made for vni, made in self._made.items() if far_tunnel_of(vni) in found}

    def match(self, filters: Filters, own_end: str | None) -> Iterator[None]:
        """`links.connect` then plugs in the new ones."""
        for vni in filters.far_ends():
            name, far = far_tunnel_of(vni), filters.networks[vni].far
            if self._made.get(vni) != (far, own_end):
                self._made.pop(vni, None)
                with IPRoute() as kernel:
                    make_tunnel(kernel, name, vni, own_end, **_SETTINGS)
                _set_ways(name, vni, far)
                _unlearn(tunnel_of(vni), {each.nic.mac for each in far})
                links.set_neighbours(name, (each.nic for each in far))
                self._made[vni] = far, own_end
                yield


def _unlearn(tunnel: str, macs: set[str]) -> None:
    """Or the bridge would seek a port that has left the site there, until its entry aged."""
    listed = json.loads(links.run("bridge", "-json", "fdb", "show", "dev", tunnel))
    stale = macs & {each["mac"] for each in listed if "master" in each}
    links.batch("bridge", [f"fdb del {mac} dev {tunnel} master" for mac in sorted(stale)])


def _set_ways(name: str, vni: int, far: tuple[FarNic, ...]) -> None:
    entry = f"{{}} dev {name} dst {{}} vni {{}} self permanent".format
    listed = json.loads(links.run("bridge", "-json", "fdb", "show", "dev", name))
    held = {entry(e["mac"], e["dst"], e.get("vni", vni)) for e in listed if "dst" in e}
    links.change("bridge", "fdb", held, {entry(e.nic.mac, e.end, e.network) for e in far})
