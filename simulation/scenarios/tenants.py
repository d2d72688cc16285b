"""Tenants and an admin who use the whole API through any endpoint, and have each answer judged."""

import logging
from collections import Counter, defaultdict
from collections.abc import Callable
from typing import Any

from simulation.checks import Violation
from simulation.checks.answers import Effects, Reads
from simulation.checks.records import Records
from simulation.fleet import COMPUTE, IMAGE_ID, Client, Fleet, Reply, flavor_id
from simulation.fleet.fleet import RAM_MB_PER_CORE
from simulation.world import Pending
from skerry.models.servers import Server
from skerry.models.size import Size

log = logging.getLogger(__name__)

LONGEST_ANSWER_S = 10.0
MAX_KEYED_ATTEMPTS = 3
MOST_INSTANCES = 16
NOT_SERVED = (429, 503, 504)

ACTIONS_BY_STATUS = {
    "ACTIVE": ("resize", "resize", "resize", "migrate", "os-stop", "reboot", "pause", "suspend"),
    "SHUTOFF": ("os-start", "resize", "rebuild", "migrate"),
    "PAUSED": ("unpause",),
    "SUSPENDED": ("resume",),
    "VERIFY_RESIZE": ("confirmResize", "revertResize"),
    "ERROR": ("rebuild", "reboot"),
}
ANY_ACTION = sorted({*sum(ACTIONS_BY_STATUS.values(), ()), "lock", "unlock", "evacuate"})
ADMINS_ACTIONS = ("migrate", "evacuate")


def random_limits(chance: Any) -> dict[str, int]:
    cores = chance.choice((-1, 3, 6, 9, 12, 16, 24))
    return {"instances": chance.randint(2, MOST_INSTANCES), "cores": cores}


class Tenants:
    def __init__(self, fleet: Fleet, records: Records, tenants: list[Client]) -> None:
        self.tally: Counter[str] = Counter()
        self.waiting = 0
        self.effects, self.reads = Effects(records), Reads(fleet.world, records)
        self._fleet, self._world, self._records = fleet, fleet.world, records
        self._chance = chance = fleet.world.random_for("tenants")
        self._tenants = {tenant.project_id: tenant for tenant in tenants}
        self._serial = 0
        self._is_busy = False
        self._launched_through: dict[tuple[str, int], list[str]] = defaultdict(list)
        habits = {
            self._launch: (6, 10),
            self._delete: (2, 5),
            self._act: (0, 5, 10),
            self._rename: (1, 4),
            self._show: (2, 5),
            self._list: (2, 6),
            self._set_limits: (0, 0.3, 1.5),
            self._fence: (0, 0, 0.7),
        }
        self._habits = list(habits)
        self._weights = [chance.choice(weights) for weights in habits.values()]

    def start(self, mean_gap_s: float) -> None:
        def carry_on() -> None:
            if self._is_busy:
                (habit,) = self._chance.choices(self._habits, self._weights)
                for _ in range(self._chance.choice((1, 1, 1, 3))):
                    habit()
                self._world.after(self._chance.expovariate(1 / mean_gap_s), carry_on)

        self._is_busy = True
        carry_on()

    def stop(self) -> None:
        self._is_busy = False

    def _launch(self) -> None:
        chance = self._chance
        tenant, launch = self._somewhere(self._any_tenant()), self._unique("launch")
        entry_site = self._fleet[tenant.endpoint].identity.site
        site = chance.choice((None, entry_site, chance.choice(self._fleet.sites)))
        cores, key = chance.choice((1, 1, 2, 4)), chance.choice((None, launch))
        least, most = chance.choice(((1, 1),) * 5 + ((2, 2), (1, 4)))
        fields = {"min_count": least, "max_count": most, "metadata": {"launch": launch}}

        def send(client: Client, attempt: int) -> None:
            endpoint = self._fleet[client.endpoint]
            life = endpoint.name, endpoint.lives

            def judge(began: float, reply: Reply) -> None:
                self.effects.launch_answered(launch, reply, least, most)
                if reply.status == 202:
                    self._launched_through[life].append(reply.id)
                elif reply.status == 403:
                    wanted = Size(least, least * cores, least * cores * RAM_MB_PER_CORE)
                    self.reads.over_quota(client.project_id, wanted, began, reply)

            pending = client.begin_launch(cores, site, key, name=launch, **fields)
            what = f"launch {launch}: {least}-{most} of c{cores} at {site}, key {key}"
            self._follow(what, client, pending, (202, 403, 409), judge)
            if key and attempt < MAX_KEYED_ATTEMPTS and chance.random() < 0.6:
                # A key that names no site is good only through the same site.
                again = self._somewhere(client, None if site else entry_site)
                self._world.after(chance.choice((0.0, 0.05, 1.0, 4.0)), resend, again, attempt + 1)

        def resend(client: Client, attempt: int) -> None:
            if self._is_busy:
                send(client, attempt)

        send(tenant, 1)

    def _delete(self) -> None:
        if server := self._any_server():
            client = self._owner(server)

            def judge(began: float, reply: Reply) -> None:
                self.effects.delete_answered(server.id, reply)
                if reply.status == 404:
                    self.reads.not_found(server.id, began)

            self.effects.delete_sent(server.id)
            pending = client.begin_destroy(server.id)
            self._follow(f"delete {server.id}", client, pending, (204, 404, 409), judge)

    def _act(self) -> None:
        if not (server := self._any_server()):
            return
        chance, host = self._chance, self._records.hosts.get(server.host or "")
        fitting = ("evacuate",) if host and host.fenced else ACTIONS_BY_STATUS.get(server.status)
        action = chance.choice(fitting if fitting and chance.random() < 0.85 else ANY_ACTION)
        argument = {
            "resize": {"flavorRef": flavor_id(chance.choice((1, 2, 4, 8)))},
            "reboot": {"type": chance.choice(("SOFT", "HARD"))},
            "rebuild": {"imageRef": IMAGE_ID},
        }.get(action)
        by_admin = action in ADMINS_ACTIONS or chance.random() < 0.1
        client = self._somewhere(self._fleet.admin) if by_admin else self._owner(server)

        def judge(began: float, reply: Reply) -> None:
            self.effects.answered(reply.headers["x-openstack-request-id"], reply)
            if reply.status == 404:
                self.reads.not_found(server.id, began)

        pending = client.begin_act(server.id, action, argument)
        statuses = (200, 202, 204, 400, 403, 404, 409)
        self._follow(f"{action} {server.id} {argument}", client, pending, statuses, judge)

    def _rename(self) -> None:
        if server := self._any_server():
            client, name = self._owner(server), self._unique("name")
            body = {"server": {"name": name}}
            self._follow(
                f"rename {server.id} {name}",
                client,
                client.begin("PUT", f"{COMPUTE}/servers/{server.id}", body),
                (200, 404, 409),
                lambda _, reply: self.effects.answered(name, reply),
            )

    def _show(self) -> None:
        if server := self._any_server():
            client = self._owner(server)
            self._follow(
                f"show {server.id}",
                client,
                client.begin("GET", f"{COMPUTE}/servers/{server.id}?freshness=true"),
                (200, 404),
                lambda began, reply: self.reads.show(server.id, began, reply),
            )

    def _list(self) -> None:
        client = self._somewhere(self._any_tenant())
        site = self._chance.choice(self._fleet.sites) if self._chance.random() < 0.15 else None
        query = "freshness=true" + (f"&availability_zone={site}" if site else "")
        endpoint = self._fleet[client.endpoint]
        own_launches = list(self._launched_through[endpoint.name, endpoint.lives])

        def judge(began: float, reply: Reply) -> None:
            if reply.status == 200:
                self.tally["partial lists"] += bool(reply.json["freshness"]["unavailable_sites"])
                self.reads.listing(client.project_id, site, began, reply, own_launches)

        pending = client.begin("GET", f"{COMPUTE}/servers/detail?{query}")
        self._follow(f"list {query}", client, pending, (200,), judge)

    def _set_limits(self) -> None:
        admin, limits = self._somewhere(self._fleet.admin), random_limits(self._chance)
        project_id = self._any_tenant().project_id

        def judge(began: float, reply: Reply) -> None:
            if reply.status == 200:
                self.reads.limit_set(project_id, limits, began)

        pending = admin.begin_set_limits(project_id, **limits)
        self._follow(f"limit {project_id} {limits}", admin, pending, (200,), judge)

    def _fence(self) -> None:
        admin = self._somewhere(self._fleet.admin)
        host = self._chance.choice(list(self._records.hosts.values()))
        body = {"forced_down": not host.fenced}
        pending = admin.begin("PUT", f"{COMPUTE}/os-services/{host.id}", body)
        self._follow(f"fence {host.name} {body}", admin, pending, (200, 409), lambda *_: None)

    def _follow(
        self,
        what: str,
        client: Client,
        pending: Pending[Reply],
        statuses: tuple[int, ...],
        judge: Callable[[float, Reply], None],
    ) -> None:
        endpoint = self._fleet[client.endpoint]
        log.debug("%s -> %s", endpoint.name, what)

        def answered(_: Pending[Reply]) -> None:
            self.waiting -= 1
            if isinstance(pending.error, ConnectionError):
                return
            reply = pending.result()
            log.debug("%s <- %s: %d %s", endpoint.name, what, reply.status, reply.body[:200])
            self.tally[f"answers {reply.status}"] += 1
            if reply.status not in statuses + NOT_SERVED:
                raise Violation("only documented answers", f"{what} got {reply}")
            waited_s = self._world.now - max(pending.began_at, endpoint.resumed_at)
            if waited_s > LONGEST_ANSWER_S:
                raise Violation("every request is answered in time", f"{what}: {waited_s:.1f} s")
            judge(pending.began_at, reply)

        self.waiting += 1
        pending.then(answered)

    def _unique(self, prefix: str) -> str:
        self._serial += 1
        return f"{prefix}-{self._serial}"

    def _any_tenant(self) -> Client:
        return self._chance.choice(list(self._tenants.values()))

    def _any_server(self) -> Server | None:
        """Mostly one that exists, and sometimes one that did."""
        records = self._records
        ids = list(records.living if self._chance.random() < 0.9 else records.servers)
        if not ids:
            return None
        return next(filter(None, reversed(records.servers[self._chance.choice(ids)].since(0))))

    def _owner(self, server: Server) -> Client:
        site = self._chance.choice((None, server.site))
        return self._somewhere(self._tenants[server.project_id], site)

    def _somewhere(self, client: Client, site: str | None = None) -> Client:
        nodes = self._fleet.nodes(site or self._chance.choice(self._fleet.sites))
        return client.at(self._chance.choice(nodes))
