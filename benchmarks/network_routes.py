"""Times the network API's routes, and launches, for a new tenant of a running lab."""

import argparse
import asyncio
import statistics
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

from skerry.lab.bench.fleet import SERVERS, Fleet, for_each
from skerry.networks.ids import EXTERNAL_NETWORK

NETWORK, IDENTITY = "/network/v2.0", "/identity/v3"
BATCH = 100
WALKED = 300


class Tenant:
    """It calls the first site. Half of its servers are on networks of its own."""

    def __init__(self, fleet: Fleet) -> None:
        self.fleet, self.token = fleet, ""
        self.times_ms: defaultdict[str, list[float]] = defaultdict(list)

    async def call(self, method: str, path: str, body: Any = None, label: str = "") -> Any:
        began_at = time.monotonic()
        answer = await self.fleet.insist(0, method, path, self.token, body, range(200, 205))
        self.times_ms[label].append((time.monotonic() - began_at) * 1000)
        return answer.body and answer.json()

    async def make(self, kind: str, is_timed: bool = True, **fields: Any) -> str:
        path = f"/{kind.replace('_', '-')}s"
        made = await self.call("POST", NETWORK + path, {kind: fields}, f"POST {path}" * is_timed)
        return made[kind]["id"]

    async def open(self) -> None:
        admin, name = self.fleet.cluster["admin"], f"routes-{time.time_ns()}"
        self.token = await self.fleet.log_in(0, "admin", admin["password"], "admin")
        made = await self.call("POST", f"{IDENTITY}/projects", {"project": {"name": name}})
        user = {"user": {"name": name, "password": admin["password"]}}
        user_id = (await self.call("POST", f"{IDENTITY}/users", user))["user"]["id"]
        project_id, unlimited = made["project"]["id"], {"instances": -1, "cores": -1, "ram": -1}
        await self.call("PUT", f"{IDENTITY}/projects/{project_id}/users/{user_id}/roles/member")
        await self.call(
            "PUT", f"/compute/v2.1/os-quota-sets/{project_id}", {"quota_set": unlimited}
        )
        self.token = await self.fleet.log_in(0, name, admin["password"], name)
        image = (await self.call("GET", "/image/v2/images"))["images"][0]
        self.server = {"name": "vm", "flavorRef": "42", "imageRef": image["id"]}

    async def fill(self, count: int) -> None:
        sites, self.networks = [site["name"] for site in self.fleet.sites], []
        await self.make("security_group", False, name="web")
        for site in sites:
            self.networks.append(await self.make("network", False, availability_zone_hints=[site]))
            subnet = {"network_id": self.networks[-1], "cidr": "172.16.0.0/16", "ip_version": 4}
            await self.make("subnet", False, **subnet)
        self.places = [
            place
            for site, network in zip(sites, self.networks, strict=True)
            for place in (
                {"availability_zone": site},
                {"networks": [{"uuid": network}], "security_groups": [{"name": "web"}]},
            )
        ]
        size = max(1, min(BATCH, count // len(self.places)))

        async def launch(number: int) -> None:
            server = self.server | self.places[number % len(self.places)] | {"min_count": size}
            await self.call("POST", SERVERS, {"server": server})

        await for_each(range(count // size), launch, 2)
        await asyncio.sleep(10)

    async def launch_here(self) -> None:
        for label, place in zip(("plain", "with a group and a network"), self.places, strict=False):
            made = await self.call(
                "POST", SERVERS, {"server": self.server | place}, f"launch, {label}"
            )
            await asyncio.sleep(0.1)
            await self.call("DELETE", f"{SERVERS}/{made['server']['id']}")
            await asyncio.sleep(0.1)

    async def build_and_take_down(self) -> None:
        """At the last site."""
        group = await self.make("security_group")
        await self.make("security_group_rule", security_group_id=group, direction="ingress")
        hints = [self.fleet.sites[-1]["name"]]
        network = await self.make("network", availability_zone_hints=hints)
        subnet = await self.make("subnet", network_id=network, cidr="172.17.0.0/24", ip_version=4)
        router = await self.make("router", external_gateway_info={"network_id": EXTERNAL_NETWORK})

        async def interface(verb: str) -> None:
            path = f"{NETWORK}/routers/{router}/{verb}"
            await self.call("PUT", path, {"subnet_id": subnet}, f"PUT {verb}")

        async def delete(collection: str, item_id: str) -> None:
            await self.call(
                "DELETE", f"{NETWORK}/{collection}/{item_id}", None, f"DELETE /{collection}"
            )

        await interface("add_router_interface")
        port = await self.make("port", network_id=network, name="sought")
        floating = await self.make("floatingip", floating_network_id=EXTERNAL_NETWORK, port_id=port)
        await self.call(
            "PUT", f"{NETWORK}/ports/{port}", {"port": {"description": "a"}}, "PUT /ports"
        )
        for path in (
            *(
                "/security-groups",
                "/networks",
                "/subnets",
                "/routers",
                "/floatingips",
                "/ports/{0}",
            ),
            *("/ports?limit=100", "/ports", "/ports?name=sought", "/ports?network_id={1}"),
        ):
            await self.call(
                "GET", NETWORK + path.format(port, network), None, f"GET {path.format('ID', 'ID')}"
            )
        await delete("floatingips", floating)
        await delete("ports", port)
        await interface("remove_router_interface")
        for each in (("routers", router), ("networks", network), ("security-groups", group)):
            await delete(*each)

    async def walk(self) -> None:
        """As openstacksdk's `list_servers()` does."""
        for server in (await self.call("GET", f"{SERVERS}?limit={WALKED}"))["servers"]:
            path = f"{NETWORK}/ports?device_id={server['id']}"
            for port in (await self.call("GET", path, None, "GET /ports?device_id= in turn"))[
                "ports"
            ]:
                path = f"{NETWORK}/floatingips?port_id={port['id']}"
                await self.call("GET", path, None, "GET /floatingips?port_id= in turn")


async def measure(directory: Path, servers: int, rounds: int) -> None:
    tenant = Tenant(Fleet(directory))
    await tenant.open()
    await tenant.fill(servers)
    for _ in range(rounds):
        await tenant.build_and_take_down()
        for _ in range(10):
            await tenant.launch_here()
    await tenant.walk()
    print(f"{servers} servers{'median ms':>40}{'worst':>8}")
    for label, times in tenant.times_ms.items():
        if label:
            print(f"{label:<42}{statistics.median(times):>10.1f}{max(times):>8.1f}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("lab", type=Path)
    parser.add_argument("--servers", type=int, default=10)
    parser.add_argument("--rounds", type=int, default=5)
    asyncio.run(measure(*vars(parser.parse_args()).values()))
