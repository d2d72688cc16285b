"""Users who clean up after themselves, so that whatever they leave behind is the system's.

Every name, key and token is new, since a leak keyed by one that repeats would look bounded.
"""

from collections import Counter
from collections.abc import Generator
from dataclasses import replace
from itertools import count
from typing import Any

from simulation.fleet import COMPUTE, PASSWORD, Client, Fleet, Reply, flavor_id
from simulation.world import Pending

IDENTITY = "/identity/v3"
POLL_S = 0.3
MAX_POLLS = 100

# Yields a call and is sent its reply, or yields seconds to wait.
Script = Generator[Pending[Reply] | float, Any, Any]


class Churn:
    def __init__(self, fleet: Fleet, users: int, passing_projects: bool = False) -> None:
        self.statuses: Counter[int] = Counter()
        self.launches = 0
        self._fleet, self._chance = fleet, fleet.world.random_for("churn")
        self._serials = count()
        self._nodes = [node.name for site in fleet.sites for node in fleet.nodes(site)]
        for number in range(users):
            name = f"steady-{number}"
            self._resume(self._steady(name, fleet.new_tenant(name, cores=6)))
        if passing_projects:
            self._resume(self._passing())

    def _resume(self, script: Script, call: Pending[Reply] | None = None) -> None:
        reply = call.result() if call else None
        if reply:
            self.statuses[reply.status] += 1
        step = script.send(reply)
        if isinstance(step, Pending):
            step.then(lambda done: self._resume(script, done))
        else:
            self._fleet.world.after(step, self._resume, script)

    def _anywhere(self, client: Client) -> Client:
        return client.at(self._chance.choice(self._nodes))

    def _new_name(self) -> str:
        return f"n{next(self._serials):08}"

    def _steady(self, name: str, client: Client) -> Script:
        while True:
            yield from self._login(name, self._new_name())
            client = (yield from self._login(name, PASSWORD)) or client
            for _ in range(3):
                yield from self._one_server(client)
            yield from self._refusals(client)

    def _passing(self) -> Script:
        """A project and its user that are made, used once and deleted."""
        while True:
            yield 5.0
            if not (admin := (yield from self._login("admin", PASSWORD))):
                continue
            name = self._new_name()
            made = yield admin.begin("POST", f"{IDENTITY}/projects", {"project": {"name": name}})
            project = f"projects/{made.expect(201).json['project']['id']}"
            account = {"user": {"name": name, "password": PASSWORD}}
            made = yield admin.begin("POST", f"{IDENTITY}/users", account)
            user = f"users/{made.expect(201).json['user']['id']}"
            yield admin.begin("PUT", f"{IDENTITY}/{project}/{user}/roles/member")
            if client := (yield from self._login(name, PASSWORD)):
                yield from self._one_server(client)
                yield client.begin(
                    "DELETE", f"{IDENTITY}/auth/tokens", None, {"x-subject-token": client.token}
                )
            for path in (user, project):
                (yield admin.begin("DELETE", f"{IDENTITY}/{path}")).expect(204)

    def _login(self, name: str, password: str) -> Script:
        client = self._anywhere(self._fleet.anonymous)
        domain = {"id": "default"}
        credentials = {"user": {"name": name, "domain": domain, "password": password}}
        auth = {
            "identity": {"methods": ["password"], "password": credentials},
            "scope": {"project": {"name": name, "domain": domain}},
        }
        reply = yield client.begin("POST", f"{IDENTITY}/auth/tokens", {"auth": auth})
        token = reply.headers.get("x-subject-token")
        return token and replace(client, token=token)

    def _one_server(self, client: Client) -> Script:
        chance, name = self._chance, self._new_name()
        site = chance.choice([*self._fleet.sites, None])
        key = name if chance.random() < 0.5 else None
        reply = yield self._anywhere(client).begin_launch(
            chance.choice((1, 2)), site, key, name=name
        )
        if reply.status != 202:
            yield POLL_S
            return
        self.launches += 1
        yield from self._wait_for(client, reply.id, "ACTIVE")
        yield self._anywhere(client).begin("GET", f"{COMPUTE}/servers/detail")
        if chance.random() < 0.3:
            resize = {"flavorRef": flavor_id(4)}
            if (yield self._anywhere(client).begin_act(reply.id, "resize", resize)).status == 202:
                yield from self._wait_for(client, reply.id, "VERIFY_RESIZE")
                ending = chance.choice(("confirmResize", "revertResize"))
                yield self._anywhere(client).begin_act(reply.id, ending)
                yield from self._wait_for(client, reply.id, "ACTIVE")
        (yield self._anywhere(client).begin_destroy(reply.id)).expect(204)
        yield from self._wait_for(client, reply.id, None)

    def _wait_for(self, client: Client, server_id: str, status: str | None) -> Script:
        for _ in range(MAX_POLLS):
            yield POLL_S
            reply = yield self._anywhere(client).begin("GET", f"{COMPUTE}/servers/{server_id}")
            if (None if reply.status == 404 else reply.server["status"]) == status:
                return
        raise AssertionError(f"waited for {status}, and last saw {reply}")

    def _refusals(self, client: Client) -> Script:
        client, name = self._anywhere(client), self._new_name()
        yield client.begin_launch(8, self._chance.choice(self._fleet.sites), name)
        yield client.begin_launch(flavorRef=name)
        yield client.begin("GET", f"{COMPUTE}/servers/{name}")
        yield client.begin("GET", f"{COMPUTE}/servers?name={name}")
        yield client.begin("GET", f"/{name}")
        yield replace(client, token=name).begin("GET", f"{COMPUTE}/servers")
        yield from self._login(name, PASSWORD)
