"""Tenants who take servers through their whole life, from any endpoint."""

from collections import Counter, defaultdict
from functools import partial

from simulation.checks import Violation
from simulation.checks.answers import UNKNOWN_OUTCOME, Effects, Reads
from simulation.checks.records import Records
from simulation.checks.room import Room
from simulation.fleet import COMPUTE, IMAGE_ID, Client, Reply, flavor_id
from simulation.fleet.fleet import RAM_MB_PER_CORE
from simulation.fleet.largest import LARGEST_FLAVOR_ID, largest_labels
from simulation.fleet.pins import DEDICATED, add_flavor
from simulation.scenarios.load import Load
from skerry.models.servers import Server, Shape
from skerry.models.size import Size

MAX_KEYED_ATTEMPTS = 3
PAGE_ROWS = 3
LARGE_SHARE = 0.2
# Of one request. So many of the largest servers fit in one transaction.
FLOOD_COUNT = 5

ACTIONS_BY_STATUS = {
    "ACTIVE": (
        *["resize"] * 3,
        "migrate",
        "os-migrateLive",
        "os-stop",
        "reboot",
        "pause",
        "suspend",
    ),
    "SHUTOFF": ("os-start", "resize", "rebuild", "migrate"),
    "PAUSED": ("unpause",),
    "SUSPENDED": ("resume",),
    "VERIFY_RESIZE": ("confirmResize", "revertResize"),
    "ERROR": ("rebuild", "reboot"),
}
ANY_ACTION = sorted({*sum(ACTIONS_BY_STATUS.values(), ()), "lock", "unlock", "evacuate"})
ADMINS_ACTIONS = ("migrate", "os-migrateLive", "evacuate")
POLICIES, SPARE_POLICIES = ("affinity", "anti-affinity"), ("affinity",) * 3
# The share of seeds in which launches of these many cores have these specs.
PINNED_SHARE = 0.3
PINNED_SPECS = {
    2: DEDICATED | {"pci_passthrough:alias": "vf:2"},
    4: DEDICATED | {"hw:mem_page_size": "1GB"},
}


class Tenants:
    def __init__(
        self,
        load: Load,
        records: Records,
        effects: Effects,
        reads: Reads,
        clients: list[Client],
        is_bulky: bool,
    ) -> None:
        self._large_share = LARGE_SHARE * is_bulky
        self._load, self._fleet, self._chance = load, load.fleet, load.chance
        self._records, self._effects, self._reads = records, effects, reads
        self.clients = {client.project_id: client for client in clients}
        pinned = PINNED_SPECS if load.world.random_for("pins").random() < PINNED_SHARE else {}
        admin = load.fleet.admin
        self._pinned = {n: add_flavor(admin, f"pinned{n}", n, specs) for n, specs in pinned.items()}
        self._groups = {c.project_id: _server_groups(c, POLICIES) for c in clients}
        self._spare_groups = [(c, g) for c in clients for g in _server_groups(c, SPARE_POLICIES)]
        # By endpoint and life, as a process remembers what it forwarded only while it lives.
        self._keys_used: Counter[tuple[str, str]] = Counter()
        self._launched_through: dict[tuple[str, int], list[str]] = defaultdict(list)
        self.habits = {
            self._launch: (6, 10),
            self._delete: (2, 5),
            self._act: (0, 5, 10),
            self._rename: (1, 4),
            self._show: (2, 5),
            self._list: (2, 6),
            self._list_in_pages: (0, 1),
        }

    def flood(self, site: str, servers: int) -> None:
        """Launch that many of the largest servers at one site, all at once."""
        for _ in range(servers // FLOOD_COUNT):
            tenant = self._load.somewhere(self._any_tenant(), site)
            self._send_launch(tenant, site, 1, FLOOD_COUNT, FLOOD_COUNT, None, is_large=True)

    def scatter_spare_groups(self) -> None:
        """Ask for a member of each at some site. Nothing else uses them, so their pins are new."""
        for owner, group in self._spare_groups:
            site = self._chance.choice(self._fleet.sites)
            self._send_launch(self._load.somewhere(owner, site), site, 1, 1, 1, group, False)

    def launch_beside(self, server: Server) -> None:
        owner = self._load.somewhere(self.clients[server.project_id], server.site)
        self._send_launch(owner, server.site, 1, 1, 1, None, False)

    def _launch(self) -> None:
        chance, tenant = self._chance, self._any_tenant()
        site = chance.choice((None, self._load.site_of(tenant), chance.choice(self._fleet.sites)))
        cores, is_large = chance.choice((1, 1, 2, 4)), chance.random() < self._large_share
        least, most = chance.choice(((1, 1),) * 5 + ((2, 2), (1, 4), (3, 3)))
        group = chance.choice(self._groups[tenant.project_id]) if chance.random() < 0.2 else None
        self._send_launch(tenant, site, cores, least, most, group, is_large)

    def _send_launch(
        self,
        tenant: Client,
        site: str | None,
        cores: int,
        least: int,
        most: int,
        group: str | None,
        is_large: bool,
    ) -> None:
        load, chance, sites = self._load, self._chance, self._fleet.sites
        launch, entry_site = load.unique("launch-"), load.site_of(tenant)
        key = chance.choice((None, launch))
        if key and site:
            # A key belongs to a site, so each that is named gets the same ones.
            self._keys_used[tenant.project_id, site] += 1
            key = f"key-{self._keys_used[tenant.project_id, site]}"
        metadata = {"launch": launch}
        if is_large:
            metadata |= list(largest_labels("key").items())[1:]
        fields = {"min_count": least, "max_count": most, "metadata": metadata}
        fields |= {"name": launch, "networks": chance.choice(("none", "auto"))}
        if is_large and cores == 1:
            fields["flavorRef"] = LARGEST_FLAVOR_ID
        elif cores in self._pinned:
            fields["flavorRef"] = self._pinned[cores]

        def send(client: Client, attempt: int) -> None:
            if not load.is_running:
                return
            endpoint = self._fleet[client.endpoint]
            life = endpoint.name, endpoint.lives
            room = Room(self._records)

            def judge(began: float, reply: Reply) -> None:
                if b"idempotency key" in reply.body:
                    raise Violation("one key has one effect", f"{launch} got {reply}")
                if reply.status == 400 and site in (None, *sites):
                    raise Violation("only documented answers", f"{launch} got {reply}")
                self._effects.launch_answered(launch, reply, least, most)
                if reply.status == 202:
                    self._launched_through[life].append(reply.id)
                    if endpoint.children and load.is_running:
                        self._list(client)  # Most likely through another of the node's processes.
                elif reply.status == 403:
                    wanted = Size(least, least * cores, least * cores * RAM_MB_PER_CORE)
                    self._reads.over_quota(client.project_id, wanted, began, reply)
                elif reply.status == 409 and group is None and cores not in self._pinned:
                    room.refused(site, Shape(cores, cores * RAM_MB_PER_CORE), least, reply)

            pending = client.begin_launch(cores, site, key, group, **fields)
            what = f"{launch}: {least}-{most} of c{cores} at {site}, key {key}, group {group}"
            load.follow(what, client, pending, (202, 400, 403, 409), judge)
            if key and attempt < MAX_KEYED_ATTEMPTS and chance.random() < 0.6:
                # A key that names no site is good only through the same site.
                again = load.somewhere(client, None if site else entry_site)
                load.world.after(chance.choice((0.0, 0.05, 1.0, 4.0)), send, again, attempt + 1)

        send(tenant, 1)

    def _delete(self) -> None:
        if server := self.any_server():
            client, is_local = self._owner(server)

            def judge(began: float, reply: Reply) -> None:
                self._effects.delete_answered(server.id, began, reply)
                if reply.status == 404:
                    self._reads.not_found(server.id, began)

            self._effects.delete_sent(server.id)
            pending = client.begin_destroy(server.id)
            statuses = (204, 404, 409)
            self._load.follow(f"delete {server.id}", client, pending, statuses, judge, is_local)

    def _act(self) -> None:
        if not (server := self.any_server()):
            return
        chance, host = self._chance, self._records.hosts.get(server.host or "")
        fitting = ("evacuate",) if host and host.fenced else ACTIONS_BY_STATUS.get(server.status)
        action = chance.choice(fitting if fitting and chance.random() < 0.85 else ANY_ACTION)
        cores = chance.choice((1, 2, 4, 8))
        argument = {
            "resize": {"flavorRef": flavor_id(cores)},
            "reboot": {"type": chance.choice(("SOFT", "HARD"))},
            "rebuild": {"imageRef": IMAGE_ID},
        }.get(action)
        client, is_local = self._owner(server)
        if action in ADMINS_ACTIONS or chance.random() < 0.1:
            client = self._fleet.admin.at(client.endpoint)

        def judge(began: float, reply: Reply) -> None:
            self._judge_change(reply.headers["x-openstack-request-id"], server, began, reply)
            if reply.status == 404:
                self._reads.not_found(server.id, began)
            elif reply.status == 403 and action == "resize":
                at_most = Size(0, cores, cores * RAM_MB_PER_CORE)
                self._reads.over_quota(server.project_id, at_most, began, reply)

        self._load.follow(
            f"{action} {server.id} {argument}",
            client,
            client.begin_act(server.id, action, argument),
            (200, 202, 204, 400, 403, 404, 409),
            judge,
            # A resize may need quota rights from elsewhere.
            is_local and action != "resize",
        )

    def _rename(self) -> None:
        if server := self.any_server():
            self.rename_through(server, *self._owner(server))

    def rename_through(self, server: Server, client: Client, is_local: bool = False) -> None:
        name = self._load.unique("name-")
        self._load.follow(
            f"rename {server.id} {name}",
            client,
            client.begin("PUT", f"{COMPUTE}/servers/{server.id}", {"server": {"name": name}}),
            (200, 404, 409),
            lambda began, reply: self._judge_change(name, server, began, reply),
            is_local,
        )

    def _judge_change(self, token: str, server: Server, began: float, reply: Reply) -> None:
        """An owner who hears 504 turns to the server's own site, which the call may yet reach."""
        self._effects.change_answered(token, server.site, began, reply)
        if reply.status == UNKNOWN_OUTCOME and self._load.is_running:
            at_home = self._load.somewhere(self.clients[server.project_id], server.site)
            self._load.tally["changes after a 504"] += 1
            self.rename_through(server, at_home, is_local=True)

    def _show(self) -> None:
        if server := self.any_server():
            self.show_through(server, *self._owner(server))

    def show_through(self, server: Server, client: Client, is_local: bool = False) -> None:
        judge = partial(self._reads.show, server.id)
        pending = client.begin("GET", f"{COMPUTE}/servers/{server.id}?freshness=true")
        self._load.follow(f"show {server.id}", client, pending, (200, 404), judge, is_local)

    def _list(self, client: Client | None = None) -> None:
        load, client = self._load, client or self._any_tenant()
        site = self._chance.choice(self._fleet.sites) if self._chance.random() < 0.15 else None
        query = "freshness=true" + (f"&availability_zone={site}" if site else "")
        endpoint = self._fleet[client.endpoint]
        own_launches = list(self._launched_through[endpoint.name, endpoint.lives])

        entry_site, living = load.site_of(client), self._records.living
        here = [
            s.id
            for s in living.values()
            if (s.project_id, s.site) == (client.project_id, entry_site)
        ]

        def judge(began: float, reply: Reply) -> None:
            # A cut site may refuse a listing of the fleet only if it finds nothing.
            if site is None and any(server_id in living for server_id in here):
                load.require_served(f"{endpoint.name}: list {query}", reply)
            if reply.status == 200:
                load.tally["partial lists"] += bool(reply.json["freshness"]["unavailable_sites"])
                self._reads.listing(client.project_id, site, began, reply, own_launches)

        pending = client.begin("GET", f"{COMPUTE}/servers/detail?{query}")
        load.follow(f"list {query}", client, pending, (200,), judge, site == entry_site)

    def _list_in_pages(self) -> None:
        """Each page comes from another endpoint."""
        load, tenant = self._load, self._any_tenant()
        first_began, pages = load.world.now, []

        def ask(query: str) -> None:
            client = load.somewhere(tenant)
            pending = client.begin("GET", f"{COMPUTE}/servers?{query}")
            load.follow(f"page {query}", client, pending, (200,), judge)

        def judge(_: float, reply: Reply) -> None:
            if reply.status == 200:
                pages.append(reply)
                if links := reply.json.get("servers_links"):
                    ask(links[0]["href"].partition("?")[2])
                else:
                    self._reads.pages(tenant.project_id, first_began, pages)

        ask(f"freshness=true&limit={PAGE_ROWS}")

    def _any_tenant(self) -> Client:
        return self._load.somewhere(self._chance.choice(list(self.clients.values())))

    def any_server(self) -> Server | None:
        """Mostly one that exists, and sometimes one that did."""
        records = self._records
        ids = list(records.living if self._chance.random() < 0.9 else records.servers)
        if not ids:
            return None
        server = next(filter(None, reversed(records.servers[self._chance.choice(ids)].since(0))))
        return server if server.project_id in self.clients else None

    def _owner(self, server: Server) -> tuple[Client, bool]:
        """Its owner at some endpoint, and whether that is at the server's own site."""
        site = self._chance.choice((None, server.site))
        client = self._load.somewhere(self.clients[server.project_id], site)
        return client, self._load.site_of(client) == server.site


def _server_groups(client: Client, policies: tuple[str, ...]) -> list[str]:
    bodies = ({"server_group": {"name": p, "policy": p}} for p in policies)
    replies = (client.post(f"{COMPUTE}/os-server-groups", body).expect(200) for body in bodies)
    return [reply.json["server_group"]["id"] for reply in replies]
