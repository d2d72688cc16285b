"""The fleet's storms, with a hub of each size under one parent, and changes of that parent.

A far replica is one of its hub's three. So in each seed, either the large sites' disks may forget,
or those of the hub of two. The disk of a hub of one never does, as it may then lose writes. In its
place, each commit that awaits its keeper is looked for on that keeper's drive.
"""

from collections import Counter
from contextlib import suppress
from dataclasses import replace
from typing import Any, ClassVar

from simulation.checks import Violation
from simulation.faults import KINDS, Storm, Target
from simulation.fleet import Layout
from simulation.fleet.desk import Desk
from simulation.scenarios.fleet import MEAN_FAULT_GAP_S, FleetScenario
from simulation.scenarios.repairs import Repairs
from simulation.scenarios.traps import Traps
from simulation.world import Process, World
from simulation.world.process import Pending
from skerry.hubs.far_replica import FarReplica
from skerry.net.topology import group_of
from skerry.operator.repair.hubs import set_parent
from skerry.store.frames import Damaged
from skerry.store.messages import Base, node_of
from skerry.store.snapshot import read_snapshot
from skerry.store.witnesses.steward import DEAD_AFTER_S

LARGE_SITES, HUBS = 3, (1, 2, 3)
STALL_S = 1.5


class HubsScenario(FleetScenario):
    STYLES: ClassVar = {"violent": 3, "slow": 1}

    def __init__(self, world: World) -> None:
        super().__init__(world)
        self.hubs = self.fleet.sites[LARGE_SITES:]
        self.large = [
            node for site in self.fleet.sites[:LARGE_SITES] for node in self.fleet.nodes(site)
        ]
        for hub in self.hubs[:2]:
            self.machines[hub] += self.large
        self._checked_through = self._far_snapshots = 0
        self._far_bases: dict[FarReplica, Base] = {}

    def _layout(self) -> Layout:
        usual = super()._layout()
        # The audit puts a whole quota at any one site.
        usual = replace(usual, hosts=1, host_vcpus=usual.hosts * usual.host_vcpus)
        return replace(usual, sites=LARGE_SITES, regions=1, replicas=3, hubs=HUBS)

    def _targets(self) -> dict[str, Target]:
        targets, pair = super()._targets(), self.hubs[1]
        spared = self.fleet.sites[:LARGE_SITES] if self.chance.random() < 0.5 else [pair]
        # A change of parent can bring the far replica to any large site.
        shared: dict[Process, None] = {}
        for site in self.fleet.sites[:LARGE_SITES]:
            targets[site].forgetful, targets[site].is_recovered = shared, self._has_recovered_all
        for name in spared:
            targets[name].may_forget = 0
        return targets

    def _has_recovered_all(self, node: Process) -> bool:
        if not (node.program and not node.program.store.replica.is_recovering):
            return False
        far = node.program.hosting.replicas.get(self.hubs[1])
        replicas = (
            each.program.store.replica for each in self.fleet.nodes(self.hubs[1]) if each.program
        )
        named = {node_of(name) for replica in replicas for name in replica.raft.log.config.voters}
        return not far.is_recovering if far else bool(named) and node.name not in named

    def _observe(self, node: Process) -> None:
        super()._observe(node)
        if node.program and node.identity.role == "site":
            for hub, far in node.program.hosting.replicas.items():
                self.true_logs[hub].observe(node, far)
                self._check_far_snapshot(node, hub, far)
            if group_of(node.name) == self.hubs[0]:
                self._check_keeper(node)

    def _check_far_snapshot(self, node: Process, hub: str, far: FarReplica) -> None:
        """It holds no keys in memory, so each new file is compared with the true log."""
        files = far.compaction._files
        if self._far_bases.setdefault(far, files.base) != files.base:
            self._far_bases[far] = files.base
            name = f"hub-{self.fleet.groups[hub].number}.snapshot-{files._current.generation}"
            with suppress(Damaged):  # The storm may have corrupted it already.
                snapshot = read_snapshot(bytes(node.drive.file(name)))
                self._far_snapshots += self.true_logs[hub].check_snapshot(node, snapshot)

    def _check_keeper(self, node: Process) -> None:
        raft = node.program.store.replica.raft
        log, first = raft.log, max(self._checked_through, raft.log.base.index) + 1
        self._checked_through = max(self._checked_through, log.commit)
        if raft.leadership and log.config.keeper and log.config_is_committed:
            drive = self.fleet[node_of(log.config.keeper)].drive
            for index in range(first, log.commit + 1):
                is_awaited = log.base_at(index).config.keeper == log.config.keeper
                if is_awaited and not (
                    drive.was_tampered_with or drive.holds_durably(log.entry(index).data)
                ):
                    raise Violation("a commit is at the hub's parent", f"entry {index} is not")

    def _storm(self, targets: list[Target], repairs: Repairs, traps: Traps | None = None) -> Storm:
        own = {
            "cut_site": self._cut_site,
            "cut_sites_apart": self._cut_sites_apart,
            "upset_agent": self._upset_agent,
            "change_parent": self._change_parent,
            "lose_a_server": self._lose_a_server,
        }
        return Storm(self.world, targets, own | KINDS, MEAN_FAULT_GAP_S, self.pace, tuple(own))

    def _lose_a_server(self, storm: Storm) -> None:
        """For long enough that the hub of two takes witnesses."""
        node = storm.chance.choice(self.fleet.nodes(self.hubs[1]))
        storm.note("lose %s", node.name)
        node.power_off()
        storm.later(lambda: node.start(), 2 * DEAD_AFTER_S, DEAD_AFTER_S)
        self.world.after(storm.chance.uniform(0, 2), self._stall_the_far_voter, storm)

    def _stall_the_far_voter(self, storm: Storm) -> None:
        """Each write then needs its disk, which is otherwise quicker than the way back."""
        for node in self.large:
            if node.program and self.hubs[1] in node.program.hosting.replicas:
                storm.note("stall the disk of %s", node.name)
                node.drive.stalled_until = max(node.drive.stalled_until, self.world.now + STALL_S)

    def _change_parent(self, storm: Storm) -> None:
        hub = storm.chance.choice(self.hubs)
        parent = storm.chance.choice(self.fleet.sites[:LARGE_SITES])
        storm.note("give %s the parent %s", hub, parent)

        operator, crew = self.fleet.operator, self._desk.crew(lambda _: None)

        def publish_if_failed(last: Pending[Any]) -> None:
            """The change is in the register by then. A repeat could undo a later one."""
            if last.error:
                self.world.after(
                    1.0, lambda: operator.begin(crew.publish()).then(publish_if_failed)
                )

        operator.begin(set_parent(crew, [hub], parent)).then(publish_if_failed)

    def _run(self, desk: Desk) -> Counter[str]:
        self._desk = desk
        return super()._run(desk) + Counter({"far snapshots": self._far_snapshots})


def run(world: World) -> Counter[str]:
    return HubsScenario(world).run()
