"""Clients that act on what a listing leaves out: a script that seeks a name, and a poller."""

from simulation.checks import Violation
from simulation.checks.answers import AGE_BOUND_MS
from simulation.checks.records import Records
from simulation.fleet import COMPUTE, Client, Reply
from simulation.scenarios.load import Load

LANDMARK = "landmark"
BOUND_S = AGE_BOUND_MS / 1000


class Seekers:
    """Made before the first fault, when it boots two servers that every index then has."""

    def __init__(self, load: Load, records: Records, polled: list[Client]) -> None:
        self._load, self._records, self._polled = load, records, polled
        self.owner = load.fleet.new_tenant("settler")
        limits = {"instances": 2, "cores": 2}
        records.limits.sent(self.owner.project_id, limits)
        load.fleet.admin.set_limits(self.owner.project_id, **limits).expect(200)
        # The last site keeps this project's rows. Those between the two have none.
        self._home, outpost = load.fleet.sites[0], load.fleet.sites[-1]
        self._landmark, _ = (
            self.owner.at(site).boot(site=site, name=name, metadata={"launch": name})
            for site, name in ((self._home, LANDMARK), (outpost, "outpost"))
        )
        load.world.run_for(BOUND_S)
        self.habits = {self._seek: (1, 2), self._poll: (1, 2)}

    def _seek(self) -> None:
        load, client = self._load, self._load.somewhere(self.owner)
        query = f"name={load.chance.choice((LANDMARK, f'^{LANDMARK}$'))}"

        def judge(_: float, reply: Reply) -> None:
            is_due = self._landmark not in self._records.rewound_at
            if reply.status == 200 and is_due and not reply.json["servers"]:
                named = reply.headers["skerry-unavailable-sites"]
                evidence = f"{client.endpoint} found no {LANDMARK}, and named {named} sites"
                raise Violation("absence is never a guess", evidence)

        pending = client.begin("GET", f"{COMPUTE}/servers?{query}")
        is_local = load.site_of(client) == self._home
        load.follow(f"seek {query}", client, pending, (200,), judge, is_local)

    def _poll(self) -> None:
        """From before any wall clock's jump, so that every server there has been is due."""
        load = self._load
        client = load.somewhere(load.chance.choice(self._polled))

        def judge(began: float, reply: Reply) -> None:
            if reply.status == 200 and "servers_links" not in reply.json:
                load.tally["polls"] += 1
                shown = {row["id"]: row["status"] for row in reply.json["servers"]}
                self._check_poll(client.project_id, began, shown)

        query = "changes-since=2000-01-01T00:00:00Z"
        pending = client.begin("GET", f"{COMPUTE}/servers/detail?{query}")
        load.follow(f"poll {query}", client, pending, (200, 400), judge)

    def _check_poll(self, project_id: str, began: float, shown: dict[str, str]) -> None:
        for server_id, versions in self._records.servers.items():
            ever, lately = list(filter(None, versions.since(0))), versions.since(began)
            is_rewound = server_id in self._records.rewound_at
            if not ever or ever[0].project_id != project_id or is_rewound:
                continue
            true: set[str | None] = {server.status if server else "DELETED" for server in lately}
            if lately[0] is None and len(lately) > 1:
                true.add(None)  # It was launched while the poll was under way.
            if shown.get(server_id) not in true:
                evidence = f"{server_id} is shown as {shown.get(server_id)}, and was {true}"
                raise Violation("a poller misses nothing", evidence)
