"""The stated load as real tools send it, with their look-ups, groups, networks and ports.

A deployment is a lone launch or a burst. It makes its calls in turn, and a launch is due once they
have ended. So the time from its first call is reported too.
"""

import asyncio
from typing import Any

from skerry.lab.bench.accounts import flavor_id
from skerry.lab.bench.books import Books
from skerry.lab.bench.calls import now
from skerry.lab.bench.driver import Driver
from skerry.lab.bench.fleet import for_each, for_each_over
from skerry.lab.bench.traces import Amount
from skerry.lab.bench.workload import Launch, Tenant
from skerry.lab.catalog import IMAGES
from skerry.models.servers import site_number_of

NETWORK = "/network/v2.0"
# Ends the name of each tenant's.
OWN_NETWORK = "inside"
LOGIN_SHARE, PORT_SHARE, OWN_NETWORK_SHARE = 0.1, 0.25, 0.5
# The `openstack` command and its SDK were traced, and take about this long between calls.
AFTER_LOGIN_S, BETWEEN_CALLS_S = 0.01, 0.004
STAYING = "launch at its own site that moves no port"
DEPLOYMENT = f"{STAYING}, from its tool's first call"
MOVING = "launch that moves its port"
# A subnet is a /24, or else has room for this many times its tenant's usual servers.
SUBNET_HEADROOM = 2.5
# What a second try gets if the first, which had no sure answer, made it.
REPEATED = {"subnet": 400, "security_group_rule": 409}

# What a launch says of its security groups and networks.
Wiring = dict[str, Any]


def subnet_for(tenant: Tenant) -> str:
    return f"172.16.0.0/{32 - min(20, max(8, int(SUBNET_HEADROOM * tenant.mean_vms).bit_length()))}"


class ToolsDriver(Driver):
    async def create_tenants(self, least_s: float = 0.0) -> None:
        async def furnish(books: Books) -> None:
            async def make(kind: str, **fields: object) -> str:
                path, site = f"{NETWORK}/{kind.replace('_', '-')}s", books.tenant.sites[0]
                body = {kind: fields}
                wanted = [201, REPEATED.get(kind, 201)]
                made = await self._fleet.insist(site, "POST", path, books.token, body, wanted)
                return str(made.json()[kind]["id"]) if made.status == 201 else ""

            group = await make("security_group", name=f"{books.tenant.prefix}web")
            rule = {"direction": "ingress", "protocol": "tcp", "remote_ip_prefix": "0.0.0.0/0"}
            await make("security_group_rule", security_group_id=group, **rule)
            network = await make("network", name=books.tenant.prefix + OWN_NETWORK)
            await make("subnet", network_id=network, ip_version=4, cidr=subnet_for(books.tenant))
            self._owned[books] = group, network
            await self._add_user(books)

        self._owned: dict[Books, tuple[str, str]] = {}
        self._deployments: dict[float, asyncio.Task[list[Wiring]]] = {}
        self._ports: dict[str, tuple[Books, int]] = {}
        await super().create_tenants(least_s)
        await for_each_over(least_s, list(self._books.values()), furnish, self._lanes)

    async def _add_user(self, books: Books) -> None:
        """A node's first login of each user costs it a hash."""
        access, site, users = self._access, books.tenant.sites[0], "/identity/v3/users"
        admin, name = access.admin_token, self._name_of(books)
        user = {"user": {"name": name, "password": access.password}}
        await self._fleet.insist(site, "POST", users, admin, user, [201, 409])
        found = await self._fleet.insist(site, "GET", f"{users}?name={name}", admin, None, [200])
        grant = f"/identity/v3/projects/{books.project_id}/users/{found.json()['users'][0]['id']}"
        await self._fleet.insist(site, "PUT", f"{grant}/roles/member", admin, None, [204])

    def _name_of(self, books: Books) -> str:
        """Of its project, and of its own user."""
        return f"{self._access.user}-{self._workload.kind}-{books.tenant.number}"

    async def clean_up(self) -> None:
        await super().clean_up()
        await for_each(list(self._ports), self._delete_port, self._lanes)

    async def _live(self, launch: Launch, entry: int, due: float, follow: bool) -> None:
        books, size = self._books[launch.tenant], Amount(1, launch.cores, launch.ram_mb)
        if launch.at_s not in self._deployments:
            preparing = self._prepare(books, launch, entry)
            self._deployments[launch.at_s] = asyncio.create_task(preparing)
        wiring = (wirings := await self._deployments[launch.at_s]).pop()
        if not wirings:
            del self._deployments[launch.at_s]
        port_id = wiring["networks"][0].get("port") if "networks" in wiring else None
        sent_at = now()
        vm = await self.calls.launch(books, launch.site, size, entry, sent_at, launch.burst, wiring)
        if vm:
            if port_id and site_number_of(port_id) != site_number_of(vm.id):
                self.calls.time_since(MOVING, sent_at)
            elif entry == launch.site:
                self.calls.time_since(STAYING, sent_at)
                self.calls.time_since(DEPLOYMENT, due)
            await self._follow(books, vm, due, launch.life_s, follow)
        if port_id and not (vm and vm.id in books.live):
            await self._delete_port(port_id)

    async def _prepare(self, books: Books, launch: Launch, entry: int) -> list[Wiring]:
        access, image = self._access, next(iter(IMAGES))
        if self._random.random() < LOGIN_SHARE:
            name, began_at = self._name_of(books), now()
            await self._fleet.log_in(entry, name, access.password, name)
            self.calls.time_since("login", began_at)
            await asyncio.sleep(AFTER_LOGIN_S)
        each = (self._wire(books, launch.site, entry) for _ in range(launch.burst.size))
        wirings = await asyncio.gather(*each)
        for path, status in (
            (f"/image/v2/images/{image}", 404),  # A name is first tried as an id.
            (f"/image/v2/images?name={image}", 200),
            (f"/compute/v2.1/flavors/{flavor_id(launch.cores)}", 200),
        ):
            await self.calls.expect("look-up", books, entry, "GET", path, status)
            await asyncio.sleep(BETWEEN_CALLS_S)
        return wirings

    async def _wire(self, books: Books, site: int, entry: int) -> Wiring:
        (group, network), draw = self._owned[books], self._random.random()
        if draw < PORT_SHARE:
            port = {"network_id": network, "security_groups": [group]}
            body, path = {"port": port}, f"{NETWORK}/ports"
            if made := await self.calls.expect("new port", books, entry, "POST", path, 201, body):
                self._ports[port_id := made.json()["port"]["id"]] = books, site
                return {"networks": [{"port": port_id}]}
        return self._wiring(books, draw)

    def _more_fields(self, books: Books) -> Wiring:
        return self._wiring(books, self._random.random())

    def _wiring(self, books: Books, draw: float) -> Wiring:
        group, network = self._owned[books]
        networks = {"networks": [{"uuid": network}]} if draw < OWN_NETWORK_SHARE else {}
        return {"security_groups": [{"name": group}]} | networks

    async def _delete_port(self, port_id: str) -> None:
        books, site = self._ports.pop(port_id)
        path = f"{NETWORK}/ports/{port_id}"
        await self._fleet.insist(site, "DELETE", path, books.token, None, [204, 404])
