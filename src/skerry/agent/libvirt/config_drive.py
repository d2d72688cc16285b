"""OpenStack's config drive, which cloud-init finds by its label."""

import base64
import io
import json
from ipaddress import IPv4Network
from typing import Any

import pycdlib

from skerry.compute.agents.protocol import Blueprint, Setup
from skerry.models.filters import ANYWHERE
from skerry.models.hosts import Guest
from skerry.models.ports import NicSetup
from skerry.models.servers import hostname_of


def config_drive(guest: Guest, blueprint: Blueprint, setup: Setup | None, has_nic: bool) -> bytes:
    setup = setup or Setup(None, None, None)
    nics = list(blueprint.ports if has_nic else ())
    if has_nic and guest.address and guest.mac:
        network = blueprint.network, blueprint.gateway, None, blueprint.name_servers
        nics.insert(0, NicSetup(guest.mac, guest.address, *network))
    files = {
        "meta_data.json": json.dumps(_meta_data(guest, blueprint, setup)).encode(),
        "network_data.json": json.dumps(_network_data(nics)).encode(),
    }
    if setup.user_data is not None:
        files["user_data"] = base64.b64decode(setup.user_data)
    iso, written = pycdlib.PyCdlib(), io.BytesIO()
    iso.new(interchange_level=3, vol_ident="config-2", rock_ridge="1.09")
    iso.add_directory("/OPENSTACK", "openstack")
    iso.add_directory("/OPENSTACK/LATEST", "latest")
    for name, data in files.items():
        iso.add_fp(io.BytesIO(data), len(data), f"/OPENSTACK/LATEST/{name.upper()};1", name)
    iso.write_fp(written)
    iso.close()
    return written.getvalue()


def _meta_data(guest: Guest, blueprint: Blueprint, setup: Setup) -> dict[str, Any]:
    found: dict[str, Any] = {
        "uuid": guest.server_id,
        "name": blueprint.name,
        "hostname": hostname_of(guest.server_id, blueprint.first_name or blueprint.name),
        "project_id": guest.project_id,
        "availability_zone": blueprint.site,
        "launch_index": blueprint.launch_index,
        "meta": blueprint.metadata,
    }
    if setup.public_key is not None:
        found["public_keys"] = {blueprint.key_name or "key": setup.public_key}
    if setup.admin_password is not None:
        found["admin_pass"] = setup.admin_password
    return found


def _network_data(nics: list[NicSetup]) -> dict[str, Any]:
    """Only the first NIC with a gateway gets a default route, as a guest could use only one."""
    links, networks, routed = [], [], next((nic for nic in nics if nic.gateway), None)
    for index, nic in enumerate(nics):
        link = {"id": f"nic{index}", "type": "phy", "ethernet_mac_address": nic.mac}
        links.append(link | {"mtu": nic.mtu} if nic.mtu else link)
        routes = [(ANYWHERE, nic.gateway)] * (nic is routed) + list(nic.routes)
        networks.append(
            {
                "id": f"network{index}",
                "type": "ipv4",
                "link": link["id"],
                "ip_address": nic.address,
                "netmask": str(IPv4Network(nic.network).netmask),
                "routes": [_route(IPv4Network(to), by) for to, by in routes],
            }
        )
    name_servers = dict.fromkeys(address for nic in nics for address in nic.name_servers)
    services = [{"type": "dns", "address": address} for address in name_servers]
    return {"links": links, "networks": networks, "services": services}


def _route(to: IPv4Network, gateway: str | None) -> dict[str, str | None]:
    return {"network": str(to.network_address), "netmask": str(to.netmask), "gateway": gateway}
