"""A second VXLAN link for each tenant network that has ports at other sites.

It learns nothing and floods nothing. It answers ARP for the far ports that it has been given, and
sends each one's frames straight to that port's host. So no broadcast leaves a site.
"""

import json

from pyroute2 import IPRoute

from skerry.agent.guard import links
from skerry.agent.guard.names import FAR_VXLAN_PORT, far_tunnel_of
from skerry.agent.guard.tunnels import make_tunnel
from skerry.models.filters import FarNic, Filters

_SETTINGS = {"vxlan_port": FAR_VXLAN_PORT, "vxlan_learning": 0, "vxlan_proxy": 1}


class FarTunnels:
    def __init__(self) -> None:
        # As this process has made them, with its own end of each.
        self._made: dict[int, tuple[tuple[FarNic, ...], str | None]] = {}

    def match(self, filters: Filters, own_end: str | None, found: set[str]) -> None:
        """`links.connect` then plugs in the new ones, and deletes those that are left over."""
        self._made = {vni: made for vni, made in self._made.items() if far_tunnel_of(vni) in found}
        for vni in filters.far_ends():
            name, far = far_tunnel_of(vni), filters.networks[vni].far
            if self._made.pop(vni, None) != (far, own_end):
                with IPRoute() as kernel:
                    make_tunnel(kernel, name, vni, own_end, **_SETTINGS)
                _set_ways(name, vni, far)
                links.set_neighbours(name, (each.nic for each in far))
            self._made[vni] = far, own_end


def _set_ways(name: str, vni: int, far: tuple[FarNic, ...]) -> None:
    entry = f"{{}} dev {name} dst {{}} vni {{}} self permanent".format
    listed = json.loads(links.run("bridge", "-json", "fdb", "show", "dev", name))
    held = {entry(e["mac"], e["dst"], e.get("vni", vni)) for e in listed if "dst" in e}
    links.change("bridge", "fdb", held, {entry(e.nic.mac, e.end, e.network) for e in far})
