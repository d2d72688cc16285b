"""Projects are made and deleted, and limits and reserves change, while groups go back in time.

One restore or accepted loss follows another, at sites and regions alike. The other faults are few,
so that most requests are served.
"""

from collections import Counter
from collections.abc import Iterable
from typing import Any, ClassVar
from unittest.mock import patch

from simulation.checks.answers import Effects, Reads
from simulation.faults import Storm
from simulation.fleet import Client, Layout
from simulation.fleet.desk import Desk
from simulation.scenarios.admins import MOST_INSTANCES
from simulation.scenarios.audit import Audit
from simulation.scenarios.fleet import STRAGGLERS_S, FleetScenario
from simulation.scenarios.load import Load
from simulation.scenarios.projects import Projects
from simulation.scenarios.repairs import Repairs
from simulation.world import World
from skerry.directory import gate
from skerry.models.directory import Project
from skerry.models.quota import Account, Ledger, Pair, Rights
from skerry.recovery.deposits.taking_back import Taking, newer_wins

STORM_S = 30.0
MEAN_FAULT_GAP_S = 4.0
MEAN_REQUEST_GAP_S = 0.1
MOST_REPAIR_GAP_S = 6.0
MOST_AUDITED = 2
# With this shrunk, a replica may never catch up under load, and so a repair may never end.
AS_SHIPPED = ("store.leadership.MAX_UNACKNOWLEDGED_BYTES",)


class QuotaScenario(FleetScenario):
    STYLES: ClassVar = {"quota": 1}

    def _layout(self) -> Layout:
        sites, regions = self.chance.choice(((3, 1), (4, 1), (4, 2), (4, 2), (3, 3)))
        return Layout(
            sites=sites,
            regions=regions,
            index_nodes=1,
            hosts=1,
            host_vcpus=4 * MOST_INSTANCES,
            geography=self.chance.randrange(1000),
        )

    def _run(self, desk: Desk) -> Counter[str]:
        world, fleet, records = self.world, self.fleet.start(), self.records
        load, effects = Load(fleet, sites_stay_up=False), Effects(world, records)
        projects = Projects(load, records, effects, Reads(world, records))
        self.admins = projects.admins
        self.admins.set_first_limits()
        load.start(projects.habits, MEAN_REQUEST_GAP_S)
        targets = self._targets()
        repairs = Repairs(fleet, desk, targets, records, [], self._watch, projects.burst)
        self.repairs = repairs
        repairs.on_doomed_time = projects.come_and_go
        kinds = {"cut_site": self._cut_site, "cut_sites_apart": self._cut_sites_apart}
        storm = Storm(world, list(targets.values()), kinds, MEAN_FAULT_GAP_S, 1.0)
        storm.rage()
        ends_at = world.now + STORM_S
        while world.now < ends_at:
            world.run_for(self.chance.uniform(0, MOST_REPAIR_GAP_S))
            repairs.take_a_group_back(storm)
        storm.calm()
        audit = Audit(fleet, records)
        audit.eventually("every repair ends", lambda: repairs.under_way)
        world.run_for(MOST_REPAIR_GAP_S)
        load.is_running = False
        world.run_for(STRAGGLERS_S)

        audit.eventually("every request is answered", lambda: load.waiting)
        audit.check_settling(effects)
        tenants = list(filter(self._can_be_filled, projects.clients.values()))
        audit.check_books(tenants[-MOST_AUDITED:], effects)
        audit.eventually("a deleted project leaves nothing", self._rows_of_no_project)
        audit.check_replicas(self.true_logs)
        return load.tally + storm.counts + Counter(servers=len(records.servers))

    def _can_be_filled(self, tenant: Client) -> bool:
        """A restore may have taken away its project, its role, or every limit that was set."""
        limits = self.records.limits.of_unit(tenant.project_id, "instances", self.world.now)
        return max(limits) <= MOST_INSTANCES and tenant.list().status == 200

    def _rows_of_no_project(self) -> object:
        stores = [self.fleet.leader(group).program.homes.local for group in self.fleet.groups]
        return [
            row
            for store in stores
            for kind in (Rights, Pair, Ledger, Account)
            for row in store.query(kind)
            if store.get(Project, row.project_id) is None
        ]


def run(world: World) -> Counter[str]:
    scenario = QuotaScenario(world)

    def unless_given_up(*rows: Any) -> Iterable[Taking]:
        """As a deposit from 0.8.0 lacks the directory. Or no restore would revive a project."""
        return () if scenario.repairs.word.given_up else newer_wins(*rows)

    with patch.object(gate, "newer_wins", unless_given_up):
        return scenario.run()
