"""The `libvirt` table of an agent's configuration."""

import ipaddress
from pathlib import Path
from typing import Annotated

from msgspec import Meta, Struct

from skerry.agent.guard.protocol import DEFAULT_SOCKET, LinkName
from skerry.models.layouts import Alias, PciAddress, Vlan, cpus_in

_Port = Annotated[int, Meta(ge=0, le=65_535)]


class LibvirtSettings(
    Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True
):
    socket: Path
    bridge: LinkName | None = None
    # The socket of the root service that joins guests to that bridge.
    guard: Path = DEFAULT_SOCKET
    # Gives guests a NIC that leads nowhere, in place of one on a bridge. It is off because nobody
    # can reach their addresses. Turn it on for a trial (journal/design/real-guests.md).
    unplugged: bool = False
    cache_mb: Annotated[int, Meta(gt=0)] = 20_480
    # How long a guest has to obey its power button, before its power is cut.
    shutdown_s: Annotated[int, Meta(ge=0, le=3600)] = 60
    # Where the site's other hosts reach this one. By default, any port on the way to the site.
    address: str | None = None
    port: _Port = 0
    # The first and the last of the ports on which they reach its copies of volumes. 0 is any.
    volume_ports: tuple[_Port, _Port] = (0, 0)
    # The address that downloads from the web come from, if it matters.
    source_host: str | None = None
    # This host's end of tenant networks' tunnels. By default, its address on the way to the site.
    tunnel_address: str | None = None
    # These three let a flavor ask for whole cores, huge pages and PCI functions. They are off
    # because ordinary guests cannot use what they name. Set them on hosts for network functions
    # (journal/design/pins.md).
    dedicated_cpus: str = ""
    huge_pages: bool = False
    devices: dict[Alias, tuple[PciAddress, ...]] = {}
    # A NIC bypasses the guard, so it is offered only if its alias has a VLAN here. 0 passes it
    # through as it is, as a whole NIC needs. Give that only if its switch confines it
    # (journal/bugs/passed-through-nic-bypassed-filters.md).
    device_vlans: dict[Alias, Vlan] = {}

    def __post_init__(self) -> None:
        cpus_in(self.dedicated_cpus)
        addresses = [address for each in self.devices.values() for address in each]
        if len(set(addresses)) < len(addresses):
            raise ValueError("`devices` names an address twice")
        if strays := self.device_vlans.keys() - self.devices.keys():
            raise ValueError(f"`device_vlans` has {min(strays)}, which `devices` lacks")
        if self.bridge and self.unplugged:
            raise ValueError("Give `bridge` or `unplugged`, but not both")
        if self.tunnel_address:
            ipaddress.IPv4Address(self.tunnel_address)
        for address in filter(None, (self.address, self.source_host, self.tunnel_address)):
            if ipaddress.ip_address(address).is_unspecified:
                raise ValueError(f"{address} is not the address of one machine")

    @property
    def has_network(self) -> bool:
        return self.unplugged or self.bridge is not None
