"""A bridge for each tenant network, and a VXLAN link that joins it to the other hosts' bridges.

A frame for an address that the link has not learned is sent to each of those hosts.
"""

import json
from collections.abc import Iterator, Set
from typing import Any

from msgspec.structs import replace
from pyroute2 import IPRoute

from skerry.agent.guard.links import run
from skerry.agent.guard.names import VXLAN_PORT, bridge_of, tunnel_of
from skerry.models.filters import Segment

_EVERY_FRAME = "00:00:00:00:00:00"


class Tunnels:
    def __init__(self) -> None:
        # As this process has made them, with its own end of each.
        self._made: dict[int, tuple[Segment, str | None]] = {}

    def keep(self, links: Set[str]) -> None:
        """Forget all but those that the host still has."""
        self._made = {
            vni: made
            for vni, made in self._made.items()
            if links >= {bridge_of(vni), tunnel_of(vni)}
        }

    def match(self, networks: dict[int, Segment], own_end: str | None) -> Iterator[None]:
        """`links.connect` then plugs in the new ones."""
        for vni, segment in networks.items():
            if self._made.get(vni) != (
                wanted := (replace(segment, far=(), sites={}, elsewhere=()), own_end)
            ):
                self._made.pop(vni, None)
                with IPRoute() as kernel:
                    _make_bridge(kernel, vni, segment)
                    index = make_tunnel(kernel, tunnel_of(vni), vni, own_end, vxlan_port=VXLAN_PORT)
                    _set_peers(kernel, tunnel_of(vni), index, segment.peers)
                self._made[vni] = wanted
                yield


def _make_bridge(kernel: Any, vni: int, segment: Segment) -> None:
    """The firewall tells a packet's domain by its bridge's group."""
    if not kernel.link_lookup(ifname=(name := bridge_of(vni))):
        kernel.link("add", ifname=name, kind="bridge", br_nf_call_iptables=1, br_mcast_snooping=0)
    kernel.link("set", index=kernel.link_lookup(ifname=name)[0], group=segment.domain)


def make_tunnel(kernel: Any, name: str, vni: int, own_end: str | None, **settings: int) -> int:
    for index in kernel.link_lookup(ifname=name):
        (link,) = kernel.get_links(index)
        if link.get_nested("IFLA_LINKINFO", "IFLA_INFO_DATA", "IFLA_VXLAN_LOCAL") == own_end:
            return int(index)
        kernel.link("del", index=index)
    source = {"vxlan_local": own_end} if own_end else {}
    kernel.link("add", ifname=name, kind="vxlan", vxlan_id=vni, **settings, **source)
    return int(kernel.link_lookup(ifname=name)[0])


def _set_peers(kernel: Any, name: str, index: int, peers: tuple[str, ...]) -> None:
    """What it has learned of a host that is no peer any more goes too."""
    entries = json.loads(run("bridge", "-json", "fdb", "show", "dev", name))
    held = {(entry["mac"], entry["dst"]) for entry in entries if "dst" in entry}
    for mac, peer in held:
        if peer not in peers:
            kernel.fdb("del", ifindex=index, lladdr=mac, dst=peer)
    for peer in peers:
        if (_EVERY_FRAME, peer) not in held:
            kernel.fdb("append", ifindex=index, lladdr=_EVERY_FRAME, dst=peer)
