"""Ports as clients see them, and the ids of each site's own network, which nothing stores."""

from skerry.api.compute.fields import show_time
from skerry.api.network import groups
from skerry.api.network.selection import Row, owned_by
from skerry.api.services import Services
from skerry.mapper import Homes
from skerry.models.filters import GATEWAY_MAC
from skerry.models.plans import Interface, Plan, Subnet
from skerry.models.ports import Port
from skerry.models.servers import Server, site_number_of
from skerry.net.topology import Group, Topology
from skerry.networks import edits, ids

# Of every port that a plain launch gives its server.
SAME_FOR_FIRST_PORTS: Row = {
    "name": "",
    "description": "",
    "admin_state_up": True,
    "port_security_enabled": True,
    "binding:vnic_type": "normal",
}


def network_id(site: Group) -> str:
    return ids.site_network_id(site.number)


def subnet_id(site: Group) -> str:
    return ids.site_subnet_id(site.number)


def site_of_id(topology: Topology, item_id: str) -> Group | None:
    number = site_number_of(item_id)
    site = None if number is None else topology.site_by_number(number)
    return None if site is None or site.retired else site


async def home_of_id(services: Services, item_id: str) -> Group | None:
    """The same, but None is never a guess: the site may have joined a moment ago."""
    number, topology = site_number_of(item_id), services.homes.topology
    if number is not None:
        await services.tokens.copy.learn_of_site_number(number)
    return site_of_id(topology, item_id)


def site_of_network(topology: Topology, item_id: str) -> Group | None:
    site = site_of_id(topology, item_id)
    return site if site and network_id(site) == item_id else None


def ports_of(homes: Homes, server: Server) -> list[Row]:
    """In the order of its NICs."""
    is_on = server.power == "running"
    rest = [port_row(homes, server.project_id, each, server.id, is_on) for each in server.ports]
    return [first_port_row(homes, server), *rest] if server.address else rest


def first_port_row(homes: Homes, server: Server) -> Row:
    """Only a server with an address has one."""
    site = homes.topology.group(server.site)
    port = Port(
        id=port_id_of(server.id),
        network_id=network_id(site),
        subnet_id=subnet_id(site),
        address=server.address or "",
        mac=server.mac or "",
        groups=server.group_keys,
        updated_at=server.updated_at,
    )
    return port_row(homes, server.project_id, port, server.id, server.power == "running")


def port_row(homes: Homes, project_id: str, port: Port, server_id: str, is_on: bool) -> Row:
    site = homes.topology.site_by_number(site_number_of(server_id) or -1)
    fixed_ip = {"subnet_id": port.subnet_id, "ip_address": port.address}
    return {
        "id": port.id,
        "name": port.name,
        "description": port.description,
        "network_id": port.network_id,
        "device_id": server_id,
        "device_owner": f"compute:{site.name}" if site else "",
        "status": "ACTIVE" if is_on and port.is_up else "DOWN",
        "admin_state_up": port.is_up,
        "mac_address": port.mac,
        "fixed_ips": [fixed_ip] if port.address else [],
        "security_groups": [groups.id_of(homes.local, project_id, key) for key in port.groups],
        "port_security_enabled": port.has_security,
        "allowed_address_pairs": [{"ip_address": p, "mac_address": port.mac} for p in port.pairs],
        "binding:vnic_type": "normal",
        "extra_dhcp_opts": [],
        "tags": list(port.tags),
        **times_of(port.id, port.updated_at),
        **owned_by(project_id),
    }


def interface_row(homes: Homes, project_id: str, plan: Plan, interface: Interface) -> Row:
    subnet = edits.required(plan, Subnet, interface.subnet_id)
    port = Port(
        id="0" * 13,
        network_id=subnet.network_id,
        subnet_id=subnet.id,
        address=subnet.gateway or "",
        mac=GATEWAY_MAC,
        has_security=False,
    )
    device = {"device_id": interface.router_id, "device_owner": "network:router_interface"}
    labels = groups.item_row(project_id, interface)
    return port_row(homes, project_id, port, "", True) | device | labels


def times_of(stored_id: str, updated_at: int) -> Row:
    """An id that a site gave begins with the time."""
    created_at = int(stored_id[:13].replace("-", ""), 16)
    return {"created_at": show_time(created_at), "updated_at": show_time(updated_at)}


def same_for_ports_at(site: Group) -> Row:
    return {"network_id": network_id(site), "device_owner": f"compute:{site.name}"}


def port_id_of(server_id: str) -> str:
    """A plain launch's port has its server's id, with the UUID's version changed from 7 to 8."""
    return f"{server_id[:14]}8{server_id[15:]}"


def server_id_of(port_id: str) -> str | None:
    """None unless it is such a port's id."""
    server_id = f"{port_id[:14]}7{port_id[15:]}"
    return server_id if port_id[14:15] == "8" and site_number_of(server_id) is not None else None
