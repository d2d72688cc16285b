"""The two files that tell scripts and clients how to reach a lab."""

import json
from collections import defaultdict
from collections.abc import Mapping
from typing import Any

import msgspec

from skerry.lab.folder import Folder
from skerry.lab.orders import Process
from skerry.lab.plan import Plan
from skerry.node.private_files import write_private
from skerry.operator.install.register import Register


def write_cluster_file(
    folder: Folder, plan: Plan, running: Mapping[str, Process], supervisor_pid: int | None
) -> None:
    """A pid is null while its process is not running on this machine."""
    nodes: defaultdict[str, list[dict[str, Any]]] = defaultdict(list)
    agents: defaultdict[str, list[dict[str, Any]]] = defaultdict(list)
    hosts: defaultdict[str, list[object]] = defaultdict(list)
    for machine in plan.processes:
        process = running.get(machine.name)
        entry = {
            "name": machine.name,
            "site": machine.site,
            "pid": process.pid if process else None,
            "machine": plan.machine_of[machine.name],
            "data_dir": str(folder.data_dir(machine.name)),
            "config": str(folder.config(machine.name)),
            "log": str(folder.log(machine.name)),
        }
        if machine.role == "agent":
            agents[machine.site].append(entry | {"hosts": [host.name for host in machine.hosts]})
            hosts[machine.site] += machine.hosts
        else:
            nodes[machine.group].append(entry | ({"api": machine.api} if machine.api else {}))
    accounts, cacert = _accounts(folder, plan)
    cluster = {
        **accounts,
        "cacert": cacert,
        "fleet_dir": str(folder.fleet),
        "settings": plan.settings,
        "supervisor": {"pid": supervisor_pid},
        "sites": [
            {
                "name": site.name,
                "region": site.region,
                "parent": site.parent or None,
                "position": site.position,
                "api": [node["api"] for node in nodes[site.name]],
                "nodes": nodes[site.name],
                "agent": agents[site.name][0],
                "hosts": hosts[site.name],
            }
            for site in plan.sites
        ],
        "regions": [{"name": region, "nodes": nodes[region]} for region in plan.regions],
        "agents": [agent for at_site in agents.values() for agent in at_site],
        "relays": [{"name": p.name, "pid": p.pid} for p in running.values() if p.role == "relay"],
    }
    write_private(folder.cluster, msgspec.json.format(msgspec.json.encode(cluster)), sync=False)


def write_clouds_file(folder: Folder, plan: Plan) -> None:
    accounts, cacert = _accounts(folder, plan)
    api = next(machine.api for machine in plan.processes if machine.api)
    lines = ["clouds:"]
    for cloud, account in accounts.items():
        # A JSON string is a YAML string too, so a password of digits stays text.
        lines += [
            f"  {cloud}:",
            "    auth:",
            f"      auth_url: {api}/identity/v3",
            f"      username: {account['username']}",
            f"      password: {json.dumps(account['password'])}",
            f"      project_name: {account['project']}",
            "      user_domain_id: default",
            "      project_domain_id: default",
            "    identity_api_version: 3",
            # Or openstacksdk asks for each listed server's ports, to find its floating address.
            *([f"    cacert: {json.dumps(cacert)}"] if cacert else []),
        ]
    write_private(folder.clouds, "\n".join([*lines, ""]).encode())


def _accounts(folder: Folder, plan: Plan) -> tuple[dict[str, dict[str, str]], str | None]:
    with Register(folder.fleet) as register:
        passwords = {"admin": register.admin_password, "demo": plan.demo_password}
        cacert = str(register.api_authority_file) if plan.settings.machines else None
    return {
        name: {"username": name, "password": password, "project": name}
        for name, password in passwords.items()
    }, cacert
