"""A tenant makes, rolls, resizes and deletes server sets in a storm, and deletes their servers.

Sites and regions go back in time, hosts are fenced, and the quota is often too small. Afterwards
every set must become whole, and leave nothing once it is deleted.
"""

from collections import Counter
from typing import Any, ClassVar

from simulation.checks.answers import Effects
from simulation.checks.limits import UNITS
from simulation.checks.records import Records
from simulation.checks.sets import SetSteps
from simulation.fleet import COMPUTE, Client, Reply
from simulation.fleet.desk import Desk
from simulation.fleet.fleet import RAM_MB_PER_CORE
from simulation.fleet.sets import SETS, begin_new_set, begin_set_change, template
from simulation.scenarios.admins import Admins
from simulation.scenarios.audit import Audit
from simulation.scenarios.fleet import STRAGGLERS_S, FleetScenario
from simulation.scenarios.load import Load
from simulation.scenarios.repairs import Repairs
from simulation.world import Pending, World

STORM_S, MOST_REPAIR_GAP_S = 40.0, 12.0
MEAN_REQUEST_GAP_S = 0.7
# Together they fit on a site's hosts.
NAMES, MOST_PER_SITE, MOST_CORES = ("web", "cache"), 3, 2
# With this shrunk, a replica may never catch up under load, and so a repair may never end.
AS_SHIPPED = ("store.leadership.MAX_UNACKNOWLEDGED_BYTES",)


class _Owner:
    def __init__(self, load: Load, records: Records, steps: SetSteps) -> None:
        self._load, self._fleet, self._chance = load, load.fleet, load.chance
        self._records, self._steps = records, steps
        self._ids: list[str] = []
        self.habits = {
            self._make: (2,),
            self._change: (2, 5),
            self._delete: (0, 0.3),
            self._delete_a_member: (1, 3),
            self._fence: (0, 0.5),
        }

    def _fields(self) -> dict[str, Any]:
        chance, sites = self._chance, self._fleet.sites
        return {
            "sites": chance.sample(sites, chance.randint(len(sites) - 1, len(sites))),
            "per_site": chance.randint(1, MOST_PER_SITE),
            "server": template(chance.randint(1, MOST_CORES), tags=[chance.choice("abc")]),
            "max_unavailable": chance.choice((1, 1, 2)),
            "min_ready_s": chance.choice((0, 0, 1)),
        }

    def _make(self) -> None:
        def made(_: float, reply: Reply) -> None:
            if reply.status == 201:
                self._ids.append(reply.json["server_set"]["id"])

        client = self._load.somewhere(self._fleet.tenant)
        pending = begin_new_set(client, name=self._chance.choice(NAMES), **self._fields())
        self._load.follow("make a set", client, pending, (201, 400, 409), made)

    def _change(self) -> None:
        client = self._load.somewhere(self._fleet.tenant)
        fields = dict(self._chance.sample(list(self._fields().items()), 2))
        for set_id in self._any(self._ids[-len(NAMES) :]):
            pending = begin_set_change(client, set_id, **fields)
            self._send(f"change {set_id}: {fields}", client, pending, 200, 400, 404)

    def _delete(self) -> None:
        client = self._load.somewhere(self._fleet.tenant)
        for set_id in self._any(self._ids[-len(NAMES) :]):
            pending = client.begin("DELETE", f"{SETS}/{set_id}")
            self._send(f"delete set {set_id}", client, pending, 204, 404)

    def _delete_a_member(self) -> None:
        client = self._load.somewhere(self._fleet.tenant)
        for server_id in self._any(list(self._records.living)):
            self._steps.doomed.add(server_id)
            self._send(f"delete {server_id}", client, client.begin_destroy(server_id), 204, 404)

    def _fence(self) -> None:
        client, hosts = self._load.somewhere(self._fleet.admin), self._records.hosts
        host = hosts[self._chance.choice(list(hosts))]
        url, body = f"{COMPUTE}/os-services/{host.id}", {"forced_down": not host.fenced}
        self._send(f"{body} {host.name}", client, client.begin("PUT", url, body), 200, 404, 409)

    def _any(self, ids: list[str]) -> list[str]:
        return self._chance.sample(ids, min(1, len(ids)))

    def _send(self, what: str, client: Client, pending: Pending[Reply], *statuses: int) -> None:
        self._load.follow(what, client, pending, statuses, lambda *_: None)


class SetScenario(FleetScenario):
    STYLES: ClassVar = {"violent": 1, "slow": 2, "wan": 1}
    kept_cores = 0

    def _run(self, desk: Desk) -> Counter[str]:
        world, fleet, records = self.world, self.fleet.start(), self.records
        load, effects = Load(fleet, sites_stay_up=False), Effects(world, records)
        steps = SetSteps(records, self.true_logs, fleet.hypervisors)
        records.on_history = lambda _: None
        self.admins = Admins(load, records, [fleet.tenant.project_id], self.scale)
        self.admins.set_first_limits()
        self._reserve_room()
        load.start(_Owner(load, records, steps).habits, MEAN_REQUEST_GAP_S)
        world.run_for(self.chance.uniform(2, 5))
        targets, clients = self._targets(), [fleet.admin, fleet.tenant]
        self.repairs = repairs = Repairs(
            fleet, desk, targets, records, clients, self._watch, lambda: None
        )
        storm = self._storm(list(targets.values()), repairs)
        storm.rage()
        ends_at = world.now + STORM_S
        while world.now < ends_at:
            world.run_for(self.chance.uniform(0, MOST_REPAIR_GAP_S))
            if self.style == "slow":
                repairs.take_a_group_back(storm)
        storm.calm()
        load.is_running = False
        world.run_for(STRAGGLERS_S)

        audit = Audit(fleet, records)
        audit.eventually("every repair ends", lambda: repairs.under_way)
        audit.eventually("every request is answered", lambda: load.waiting)
        audit.eventually("the quota is raised", self._raise_quota)
        audit.check_settling(effects)
        audit.eventually("every set becomes whole", self._unfinished_sets)
        audit.eventually("a deleted set leaves no server", self._members_of_deleted_sets())
        audit.eventually("hosts keep just the reserved room", self._wrongly_kept_room)
        audit.check_replicas(self.true_logs)
        return load.tally + storm.counts + steps.tally

    def _reserve_room(self) -> None:
        """In half of the seeds, the members at the first site come and go through kept room."""
        if self.world.random_for("room").random() < 0.5:
            project_id, site = self.fleet.tenant.project_id, self.fleet.sites[0]
            size = {"instances": 1, "cores": 1, "ram": RAM_MB_PER_CORE}
            self.records.limits.sent(self.records.limits.begin_reserve(project_id, site), size)
            url = f"/fleet/v1/quotas/{project_id}/reserves/{site}"
            self.fleet.admin.put(url, {"reserve": size | {"room": {"c1": 1}}}).expect(200)
            self.kept_cores = 1

    def _wrongly_kept_room(self) -> object:
        """A server that a lost set has left may still have the place."""
        site, records = self.fleet.sites[0], self.records
        left = [s for s in records.living.values() if (s.site, s.flavor.id) == (site, "c1")]
        hosts = [host for host in records.hosts.values() if host.capacity != host.physical]
        kept = sum(host.physical.vcpus - host.capacity.vcpus for host in hosts)
        return None if kept == self.kept_cores * (not any(s.host for s in left)) else (kept, hosts)

    def _raise_quota(self) -> object:
        project_id, limits = self.fleet.tenant.project_id, dict.fromkeys(UNITS, 1 << 20)
        self.records.limits.sent(project_id, limits)
        reply = self.fleet.admin.set_limits(project_id, **limits)
        return None if reply.status == 200 else reply

    def _sets(self) -> list[dict[str, Any]]:
        return self.fleet.tenant.get(SETS).expect(200).json["server_sets"]

    def _unfinished_sets(self) -> object:
        """A set needs its tenant only if a region has lost changes, or a site was retired."""
        tenant, living = self.fleet.tenant, self.records.living.values()
        for wish in self._sets():
            shown = tenant.get(f"{SETS}/{wish['id']}").expect(200).json["server_set"]
            went_back = not self.records.went_back_at.keys().isdisjoint(self.fleet.regions)
            if went_back and any("with a PUT" in (s["reason"] or "") for s in shown["status"]):
                begin_set_change(tenant, wish["id"]).result()
            if len(left := [s for s in wish["sites"] if s in self.fleet.sites]) < len(
                wish["sites"]
            ):
                begin_set_change(tenant, wish["id"], sites=left).result()
            (tag,), flavor_id = shown["server"]["tags"], shown["server"]["flavorRef"]
            wanted = [(site, "ACTIVE", flavor_id, (tag,)) for site in wish["sites"]]
            members = (s for s in living if s.in_set and s.in_set.id == wish["id"])
            held = [(s.site, s.status, s.flavor.id, s.tags) for s in members]
            if sorted(held) != sorted(wanted * wish["per_site"]) or not shown["is_whole"]:
                return shown, held
        return None

    def _members_of_deleted_sets(self) -> Any:
        """A set whose record a region has lost leaves its servers, and no other does."""
        tenant, records, ids = self.fleet.tenant, self.records, [s["id"] for s in self._sets()]
        may_be_lost = not records.went_back_at.keys().isdisjoint(self.fleet.regions)

        def left() -> object:
            for wish in self._sets():
                tenant.delete(f"{SETS}/{wish['id']}")
            living = records.living.values()
            return [s for s in living if s.in_set and (s.in_set.id in ids or not may_be_lost)]

        return left


def run(world: World) -> Counter[str]:
    return SetScenario(world).run()
