"""One flat network a site, named after it. Its ids are computed, so nothing stores them."""

import uuid

from skerry.api.network.selection import Row
from skerry.mapper import Homes, Reader
from skerry.models.directory import Project
from skerry.models.hosts import NUMBERS_PER_SITE, uuid_of_number
from skerry.models.servers import Server, site_number_of
from skerry.net.topology import Group, Topology

DEFAULT_SECURITY_GROUP = {"name": "default", "description": "Allows all traffic."}
SAME_FOR_ALL_PORTS: Row = {"name": "", "description": "", "admin_state_up": True}


def network_id(site: Group) -> str:
    return uuid_of_number("network", site.number * NUMBERS_PER_SITE)


def subnet_id(site: Group) -> str:
    return uuid_of_number("subnet", site.number * NUMBERS_PER_SITE)


def security_group_id(directory: Reader, project_id: str) -> str:
    project = directory.get(Project, project_id)
    return numbered_group_id(project_id, project.security_group_serial if project else 0)


def numbered_group_id(project_id: str, serial: int) -> str:
    name = f"default security group of {project_id}" + f", {serial}" * bool(serial)
    return str(uuid.uuid5(uuid.NAMESPACE_OID, name))


def names_default_group(directory: Reader, name_or_id: str, project_id: str) -> bool:
    return name_or_id in (DEFAULT_SECURITY_GROUP["name"], security_group_id(directory, project_id))


def names_deleted_group(directory: Reader, group_id: str, project_id: str) -> bool:
    project = directory.get(Project, project_id)
    serials = range(project.security_group_serial if project else 0)
    return any(numbered_group_id(project_id, serial) == group_id for serial in serials)


def no_such_group(name_or_id: str) -> str:
    return (
        f"Security group {name_or_id} does not exist. Skerry filters no traffic, so the only "
        "group is 'default', which allows everything."
    )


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
    group_id = security_group_id(homes.local, server.project_id)
    return {
        "id": port_id_of(server.id),
        "device_id": server.id,
        "status": server.port_status,
        "mac_address": server.mac,
        "fixed_ips": [{"subnet_id": subnet_id(site), "ip_address": server.address}],
        "security_groups": [] if server.left_default_group else [group_id],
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
