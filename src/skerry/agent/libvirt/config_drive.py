"""OpenStack's config drive, which cloud-init finds by its label."""

import base64
import io
import json
from ipaddress import IPv4Network
from typing import Any

import pycdlib

from skerry.compute.protocol import Blueprint, Setup
from skerry.models.hosts import Guest
from skerry.models.servers import hostname_of


def config_drive(guest: Guest, blueprint: Blueprint, setup: Setup | None, has_nic: bool) -> bytes:
    setup = setup or Setup(None, None, None)
    address = guest.address if has_nic else None
    files = {
        "meta_data.json": json.dumps(_meta_data(guest, blueprint, setup)).encode(),
        "network_data.json": json.dumps(_network_data(address, guest.mac, blueprint)).encode(),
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


def _network_data(address: str | None, mac: str | None, blueprint: Blueprint) -> dict[str, Any]:
    if address is None:
        return {"links": [], "networks": [], "services": []}
    network = IPv4Network(blueprint.network)
    link = {"id": "nic0", "type": "phy", "ethernet_mac_address": mac}
    static = {
        "id": "network0",
        "type": "ipv4",
        "link": "nic0",
        "ip_address": address,
        "netmask": str(network.netmask),
        "routes": [{"network": "0.0.0.0", "netmask": "0.0.0.0", "gateway": blueprint.gateway}],
    }
    return {"links": [link], "networks": [static], "services": []}
