"""Projects that come and go, and launch against their limits all the while."""

from simulation.checks.answers import Effects, Reads
from simulation.checks.limits import amounts
from simulation.checks.records import Records
from simulation.fleet import Client, Reply
from simulation.fleet.fleet import PASSWORD, RAM_MB_PER_CORE
from simulation.scenarios.admins import MOST_INSTANCES, Admins
from simulation.scenarios.load import Load
from skerry.models.quota import DEFAULT_LIMIT
from skerry.models.size import Size

PROJECTS = "/identity/v3/projects"
USER = "owner"
# The load keeps to the first and the latest few, so that they reach their limits.
MOST_NEW = 2


class Projects:
    def __init__(self, load: Load, records: Records, effects: Effects, reads: Reads) -> None:
        self._load, self._chance, self._admin = load, load.chance, load.fleet.admin
        self._records, self._effects, self._reads = records, effects, reads
        first = load.fleet.new_tenant(USER)
        self._user_id = first.user_id
        self.clients = {first.project_id: first}
        self._busy = [first.project_id]
        self.admins = Admins(load, records, self._busy, 1)
        self.habits = {
            self._launch: (8, 16),
            self._delete_server: (2, 4),
            self._empty_a_site: (0.3, 1),
            self.admins.set_limits: (0.3, 1.5),
            self.admins.reserve: (0, 0.3, 1),
            self.burst: (0, 0.5),
            self._create: (0.05, 0.3),
        }

    def come_and_go(self) -> None:
        """Just after a region's backup. Only a lone region is sure to undo a deletion."""
        self.admins.doubtful_projects.update(self.clients)
        self._create()
        is_alone = len(self._load.fleet.regions) == 1
        if (is_alone or len(self._busy) > 1) and self._chance.random() < 0.7:
            self._delete(self._busy[0 if is_alone else -1])

    def _create(self) -> None:
        """A project whose making fails at any step is left as it is."""
        load, name = self._load, self._load.unique("project-")
        admin = load.somewhere(self._admin)

        def grant(_: float, reply: Reply) -> None:
            if reply.status == 201:
                project_id = reply.json["project"]["id"]
                self._records.limits.begin(project_id, amounts(DEFAULT_LIMIT))
                self.admins.doubtful_projects.add(project_id)
                self.admins.send_limits(project_id)
                url = f"{PROJECTS}/{project_id}/users/{self._user_id}/roles/member"
                load.follow(f"grant {name}", admin, admin.begin("PUT", url), (204, 404), log_in)

        def log_in(_: float, reply: Reply) -> None:
            if reply.status == 204 and self._load.fleet[admin.endpoint].running:
                pending = admin.begin_login(USER, PASSWORD, name)
                load.follow(f"log in to {name}", admin, pending, (201, 401), adopt)

        def adopt(_: float, reply: Reply) -> None:
            if reply.status == 201:
                client = admin.logged_in(reply)
                self.clients[client.project_id] = client
                self._busy[1:] = [*self._busy[1:], client.project_id][-MOST_NEW:]
                load.tally["projects made"] += 1

        pending = admin.begin("POST", PROJECTS, {"project": {"name": name}})
        load.follow(f"create {name}", admin, pending, (201,), grant)

    def _delete(self, project_id: str) -> None:
        """Its tenant goes on launching, in case the project comes back."""
        admin = self._load.somewhere(self._admin)
        self._empty_a_site()
        self._empty_a_site()

        def count(_: float, reply: Reply) -> None:
            self._load.tally["projects deleted"] += reply.status == 204

        pending = admin.begin("DELETE", f"{PROJECTS}/{project_id}")
        self._load.follow(f"delete {project_id}", admin, pending, (204, 404), count)

    def _launch(self) -> None:
        chance = self._chance
        self._launch_at(chance.choice(self._load.fleet.sites), chance.choice(self._busy))

    def burst(self) -> None:
        """More than any limit, so that rights which should not exist are spent at once."""
        site = self._chance.choice(self._load.fleet.sites)
        for project_id in self._busy if self._load.is_running else ():
            self._launch_at(site, project_id, MOST_INSTANCES + 1)

    def _launch_at(self, site: str, project_id: str, most: int = 1) -> None:
        load, launch = self._load, self._load.unique("launch-")
        client: Client = load.somewhere(self.clients[project_id], site)
        cores = self._chance.choice((1, 1, 2))

        def judge(began: float, reply: Reply) -> None:
            self._effects.launch_answered(launch, reply, 1, most)
            if reply.status == 403:
                wanted = Size(1, cores, cores * RAM_MB_PER_CORE)
                self._reads.over_quota(client.project_id, wanted, began, reply)

        pending = client.begin_launch(
            cores, site, min_count=1, max_count=most, metadata={"launch": launch}
        )
        what = f"{launch}: c{cores} of {client.project_id} at {site}"
        load.follow(what, client, pending, (202, 401, 403, 409), judge)

    def _delete_server(self) -> None:
        if living := list(self._records.living):
            self._destroy(self._chance.choice(living))

    def _empty_a_site(self) -> None:
        """So that it has totals and no server, which is when it would drop a deleted project."""
        site = self._chance.choice(self._load.fleet.sites)
        for server in [s for s in self._records.living.values() if s.site == site]:
            self._destroy(server.id)

    def _destroy(self, server_id: str) -> None:
        admin = self._load.somewhere(self._admin)

        def judge(began: float, reply: Reply) -> None:
            self._effects.delete_answered(server_id, began, reply)

        self._effects.delete_sent(server_id)
        pending = admin.begin_destroy(server_id)
        self._load.follow(f"delete {server_id}", admin, pending, (204, 404, 409), judge)
