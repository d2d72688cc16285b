"""One flat network a site, named after it. Its ids are computed, so nothing stores them."""

from skerry.api.network import groups
from skerry.api.network.selection import Row
from skerry.mapper import Homes
from skerry.models.hosts import NUMBERS_PER_SITE, uuid_of_number
from skerry.models.servers import Server, site_number_of
from skerry.net.topology import Group, Topology

SAME_FOR_ALL_PORTS: Row = {"name": "", "description": "", "admin_state_up": True}


def network_id(site: Group) -> str:
    return uuid_of_number("network", site.number * NUMBERS_PER_SITE)


def subnet_id(site: Group) -> str:
    return uuid_of_number("subnet", site.number * NUMBERS_PER_SITE)


def owned_by(project_id: str) -> dict[str, str]:
    return {"project_id": project_id, "tenant_id": project_id}


def site_of_id(topology: Topology, item_id: str) -> Group | None:
    number = site_number_of(item_id)
    site = None if number is None else topology.site_by_number(number)
    return None if site is None or site.retired else site


def site_of_network(topology: Topology, item_id: str) -> Group | None:
    site = site_of_id(topology, item_id)
    return site if site and network_id(site) == item_id else None


def port_of(homes: Homes, server: Server) -> Row:
    """Only a server with an address has one."""
    site = homes.topology.group(server.site)
    return {
        "id": port_id_of(server.id),
        "device_id": server.id,
        "status": server.port_status,
        "mac_address": server.mac,
        "fixed_ips": [{"subnet_id": subnet_id(site), "ip_address": server.address}],
        "security_groups": [
            groups.id_of(homes.local, server.project_id, name) for name in server.group_names
        ],
        "tags": [],
        **SAME_FOR_ALL_PORTS,
        **same_for_ports_at(site),
        **owned_by(server.project_id),
    }


def same_for_ports_at(site: Group) -> Row:
    return {"network_id": network_id(site), "device_owner": f"compute:{site.name}"}


def port_id_of(server_id: str) -> str:
    """A port's id is its server's, with the UUID's version digit changed from 7 to 8."""
    return f"{server_id[:14]}8{server_id[15:]}"


def server_id_of(port_id: str) -> str:
    return f"{port_id[:14]}7{port_id[15:]}"
