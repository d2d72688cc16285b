"""Regions join, retire and are lost while tenants race for quota, names, keys and a group's site.

A lost region is killed, or only cut off from some of the fleet, and always returns. The operator's
commands are interrupted and repeated, and regions' nodes crash or reboot in the middle of a move.
"""

import logging
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Coroutine
from dataclasses import dataclass
from functools import partial
from typing import Any

from msgspec.structs import replace

from simulation.checks import Violation
from simulation.faults import KINDS, Storm, Target
from simulation.fleet import Fleet, Layout, Reply
from simulation.fleet.client import COMPUTE
from simulation.fleet.desk import Desk
from simulation.fleet.fleet import PASSWORD
from simulation.knobs import is_shrunk
from simulation.scenarios.fleet import STRAGGLERS_S
from simulation.scenarios.load import NOT_SERVED, Load
from simulation.world import World
from skerry.directory import log as directory_log
from skerry.mapper import Homes, Reader
from skerry.models.directory import KeyPair, Project
from skerry.models.moves import Handover
from skerry.models.servers import Server
from skerry.net.topology import Group
from skerry.operator.repair import homes
from skerry.runtime.errors import SkerryError

log = logging.getLogger(__name__)

TENANTS, LIMIT, NAMES, KEYS = 4, 9, 25, 6
MEAN_REQUEST_GAP_S, MEAN_FAULT_GAP_S = 0.15, 3.0
LONGEST_STORM_S, LONGEST_COMMAND_S, LONGEST_WAIT_S = 25.0, 200.0, 90.0
PROJECTS, KEY_PAIRS = "/identity/v3/projects", f"{COMPUTE}/os-keypairs"
PUBLIC_KEY = "ssh-ed25519 AAAAC3NzaC1lZDI1NTE5AAAAI" + "A" * 43
FAULTS = ("kill", "pause", "isolate", "break_links", "stop_in_the_act")

# With this shrunk, a replica may never catch up under load.
AS_SHIPPED = ("store.leadership.MAX_UNACKNOWLEDGED_BYTES",)

Command = Callable[..., Coroutine[Any, Any, object]]


@dataclass(frozen=True)
class GrownLayout(Layout):
    """Its later regions joined a running fleet, and so have no slots."""

    founders: int = 1

    def groups(self) -> list[Group]:
        groups = super().groups()
        return [replace(g, founding=g.founding and g.number <= self.founders) for g in groups]


def insist(fleet: Fleet, desk: Desk, command: Command, *arguments: object) -> None:
    """Run an operator's command until it succeeds."""
    deadline = fleet.world.now + LONGEST_COMMAND_S
    while True:
        try:
            fleet.operator.run(command(desk.crew(log.info), *arguments))
        except SkerryError as error:
            log.info("%s failed: %s", command.__name__, error)
            if fleet.world.now > deadline:
                raise Violation("progress: every move ends", str(error)) from None
            fleet.world.run_for(0.5)
        else:
            return


class _Racers:
    """They never delete a server, so every launch that ever landed counts against the limit."""

    def __init__(self, load: Load) -> None:
        self._load, self._fleet, self._chance = load, load.fleet, load.chance
        self._tenants = [self._fleet.new_tenant(f"t{n}", instances=LIMIT) for n in range(TENANTS)]
        body = {"server_group": {"name": "together", "policy": "affinity"}}
        made = (t.using("2.64").post(f"{COMPUTE}/os-server-groups", body) for t in self._tenants)
        self._groups = [reply.expect(200).json["server_group"]["id"] for reply in made]
        self._admin, self._launched = self._fleet.admin, set[str]()
        self._named: dict[str, str] = {}
        # Whether each key pair must exist. One whose deletion is in doubt is left out.
        self._pairs: dict[tuple[str, str], bool] = {}
        self.habits = {self._launch: (0.3, 1), self._name: (0.5, 1), self._pair: (1, 2)}

    def _launch(self) -> None:
        number, key = self._chance.randrange(TENANTS), f"key{self._chance.randrange(KEYS)}"
        client, load = self._load.somewhere(self._tenants[number]), self._load
        options: Any = self._chance.choice(
            (
                {"site": load.site_of(client)},
                {"key": key, "name": key},
                {"group": self._groups[number]},
            )
        )

        def judge(_: float, reply: Reply) -> None:
            self._launched.update([reply.id] if reply.status == 202 else ())

        load.follow(f"launch {options}", client, client.begin_launch(**options), (202, 403), judge)

    def _name(self) -> None:
        # Later names come into play as time passes, so that some race for each step of a move.
        name = f"name{int(self._fleet.world.now) - self._chance.randrange(NAMES)}"
        client = self._load.somewhere(self._admin)

        def logged_in(_: float, reply: Reply) -> None:
            self._admin = client.logged_in(reply) if reply.status == 201 else self._admin

        def judge(_: float, reply: Reply) -> None:
            if reply.status == 401:  # The region that signed its token has retired.
                login = client.begin_login("admin", PASSWORD, "admin")
                self._load.follow("log in", client, login, (201,), logged_in)
            elif reply.status == 201:
                if name in self._named:
                    raise Violation("no name is given twice", name)
                self._named[name] = reply.json["project"]["id"]

        pending = client.begin("POST", PROJECTS, {"project": {"name": name}})
        self._load.follow(f"create {name}", client, pending, (201, 401, 409), judge)

    def _pair(self) -> None:
        client = self._load.somewhere(self._chance.choice(self._tenants))
        held = [key for key, exists in self._pairs.items() if exists and key[0] == client.user_id]
        if held and self._chance.random() < 0.4:
            del self._pairs[key := self._chance.choice(held)]
            pending = client.begin("DELETE", f"{KEY_PAIRS}/{key[1]}")
        else:
            key = client.user_id, self._load.unique("pair")
            body = {"keypair": {"name": key[1], "public_key": PUBLIC_KEY}}
            pending = client.begin("POST", KEY_PAIRS, body)

        def still_there(_: float, reply: Reply) -> None:
            if reply.status == 404 and self._pairs.get(key) and not self.has_stale_sites:
                raise Violation("a confirmed change can be read at every site", str(key))

        def judge(_: float, reply: Reply) -> None:
            if reply.status < 300:
                self._pairs[key], other = bool(reply.body), self._load.somewhere(client)
                shown = other.begin("GET", f"{KEY_PAIRS}/{key[1]}")
                self._load.follow(f"show {key}", other, shown, (200, 404), still_there)

        self._load.follow(f"change {key}", client, pending, (200, 201, 202, 204), judge)

    # A site that reaches only a lost region has not heard that it is lost, and believes it.
    has_stale_sites = False

    def audit(self, regions: list[str]) -> None:
        fleet = self._fleet
        for tenant in self._tenants:
            deadline = fleet.world.now + LONGEST_WAIT_S
            while (reply := tenant.launch(1, self._chance.choice(fleet.sites))).status != 403:
                if reply.status not in (202, *NOT_SERVED) or fleet.world.now > deadline:
                    raise Violation("progress: every project can use its quota", str(reply))
        fleet.world.run_for(STRAGGLERS_S)
        homes = [fleet.leader(site).program.homes for site in fleet.sites]
        self._check_servers([server for each in homes for server in each.local.query(Server)])
        # Batches of two can take a minute to copy a moved home, but every wait must gain rows.
        most_left = math.inf if is_shrunk("directory.log.MAX_BATCH_ENTRIES") else 0
        while 0 < (left := len(_odd_rows(*self._copies(regions)))) < most_left:
            most_left = left
            fleet.world.run_for(STRAGGLERS_S)
        nodes, copies = self._copies(regions)
        if len({(*map(n.topology.slots.home, range(n.topology.slots.count)),) for n in nodes}) > 1:
            raise Violation("every group knows each slot's home", "their tables differ")
        if odd := _odd_rows(nodes, copies):
            raise Violation("the copies of the directory agree", str(odd))
        names = [(project.name, project.id) for project in copies[0].query(Project)]
        if len(dict(names)) < len(names) or not self._named.items() <= {*names}:
            raise Violation("each confirmed name has its one project", f"{names} {self._named}")
        for key, exists in self._pairs.items():
            if bool(copies[0].row(KeyPair, *key)) != exists:
                raise Violation("a confirmed change survives a move", str(key))

    def _copies(self, regions: list[str]) -> tuple[list[Homes], list[Reader]]:
        sites = self._fleet.sites
        nodes = [self._fleet.leader(name).program.homes for name in sites + regions]
        return nodes, [node.local for node in nodes]

    def _check_servers(self, servers: list[Server]) -> None:
        counts = Counter(server.project_id for server in servers)
        if {*counts.values()} != {LIMIT} or not self._launched <= {s.id for s in servers}:
            raise Violation("each project gets exactly its limit", str(counts))
        keyed = Counter((s.project_id, s.name) for s in servers if s.name.startswith("key"))
        if max(keyed.values(), default=0) > 1:
            raise Violation("one key makes one server", str(keyed))
        sites = defaultdict(set)
        for server in servers:
            sites[server.group_id].add(server.site)
        if any(len(sites[group]) > 1 for group in self._groups):
            raise Violation("an affinity group stays at one site", str(sites))


def _odd_rows(nodes: list[Homes], copies: list[Reader]) -> list[tuple[str, object]]:
    """Those in which a group's copy of the directory differs from the first."""
    odd: list[tuple[str, object]] = []
    # Nobody reads the end of a retired region's log, and so its last Handover.
    for kind in (kind for kind in directory_log.KINDS.values() if kind is not Handover):
        first, *tables = ([replace(row, revision=0) for row in copy.query(kind)] for copy in copies)
        for node, table in zip(nodes[1:], tables, strict=True):
            odd += [(node.group, row) for row in table + first if (row in table) != (row in first)]
    return odd


class HomesScenario:
    def __init__(self, world: World) -> None:
        self.world, self.chance = world, (chance := world.random_for("scenario"))
        sites, regions = chance.choice(((4, 2), (6, 3), (6, 3), (7, 4)))
        layout = GrownLayout(
            sites=sites,
            regions=regions,
            founders=chance.randint(1, regions),
            index_nodes=1,
            hosts=1,
            host_vcpus=TENANTS * LIMIT * 2,
            geography=chance.randrange(1000),
            workers=chance.choice((0, 0, 1)),
        )
        self.fleet = Fleet(world, layout)
        self.regions, self.tally = list(self.fleet.regions), Counter[str]()

    def run(self) -> Counter[str]:
        with Desk.opened(self.fleet, lambda *_: None) as self.desk:
            load = Load(self.fleet.start(), sites_stay_up=False)
            self.racers = _Racers(load)
            load.start(self.racers.habits, MEAN_REQUEST_GAP_S)  # type: ignore[arg-type]
            for step in self.chance.choices((self._balance, self._retire, self._lose), k=3):
                if len(self.regions) > 1:
                    self._in_a_storm(step)
            self.world.run_for(3)
            load.is_running = False
            self.world.run_for(STRAGGLERS_S)
            self.racers.audit(self.regions)
        return load.tally + self.tally

    def _in_a_storm(self, step: Callable[[], None]) -> None:
        fleet, self.leaving = self.fleet, self.chance.choice(self.regions)
        struck = [name for name in self.regions if step != self._lose or name != self.leaving]
        targets = [
            Target(fleet.nodes(name), 0, partial(fleet.current_leader, name), lambda _: True)
            for name in struck
        ]

        def reboot_region(storm: Storm) -> None:
            for node in storm.victim()[0].nodes if step != self._lose else ():
                storm.stop(node, power=True)

        kinds = {name: KINDS[name] for name in FAULTS} | {"reboot_region": reboot_region}
        storm = Storm(self.world, targets, kinds, MEAN_FAULT_GAP_S, 1.0)
        self.world.run_for(self.chance.uniform(0, 4))
        storm.rage()
        self.world.after(LONGEST_STORM_S, storm.calm)
        log.info("STEP %s %s", step.__name__, self.leaving)
        step()
        storm.calm()
        self.tally += storm.counts + Counter([step.__name__.strip("_")])
        self.world.run_for(STRAGGLERS_S)
        self.racers.has_stale_sites = False

    def _balance(self) -> None:
        insist(self.fleet, self.desk, homes.balance)

    def _retire(self) -> None:
        insist(self.fleet, self.desk, homes.retire, self.leaving)
        self.regions.remove(self.leaving)

    def _lose(self) -> None:
        fleet, world, chance = self.fleet, self.world, self.chance
        if chance.random() < 0.5:
            move = homes.balance(self.desk.crew(log.info), chance.choice(self.regions))
            begun = fleet.operator.begin(move)
            world.try_until(lambda: begun.done, chance.uniform(0.5, 3))
            self.tally["losses during a move"] += not begun.done
        nodes, loss = fleet.nodes(self.leaving), Storm(world, [], {"": lambda _: None}, 1.0, 1000.0)
        if chance.random() < 0.4:
            for node in nodes:
                node.kill()
        else:
            self.racers.has_stale_sites = True
            deaf = [name for name in fleet.groups if name != self.leaving and chance.random() < 0.4]
            others = [fleet.operator, *(node for name in deaf for node in fleet.nodes(name))]
            pairs = [(node, other) for node in nodes for other in others]
            loss.sever(pairs + [(b, a) for a, b in pairs])
        world.run_for(chance.uniform(0, 5))
        insist(fleet, self.desk, homes.rehome, [self.leaving], None, ())
        self.regions.remove(self.leaving)
        world.run_for(chance.uniform(0, 5))
        loss.calm()
        for node in nodes:
            if not node.running:
                node.start()


def run(world: World) -> Counter[str]:
    return HomesScenario(world).run()
