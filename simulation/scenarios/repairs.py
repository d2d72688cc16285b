"""An operator who repairs the fleet in the middle of the storm, one repair at a time.

Each command is run again until it succeeds, as its messages ask. The operator's word is true: a
disk is vouched for only if it has forgotten nothing or its loss is accepted, and a retired site is
really gone.
"""

import logging
import re
from collections.abc import Callable, Coroutine, Generator
from functools import partial
from typing import Any

from msgspec.structs import replace

from simulation.checks.records import Records
from simulation.faults import Storm, Target
from simulation.fleet import Client, Fleet
from simulation.fleet.desk import Desk
from simulation.fleet.layout import member
from simulation.world import Pending, Process
from skerry.directory import claims
from skerry.directory.log import is_restoring
from skerry.directory.placement import home_of
from skerry.directory.taking_back import Word, search_of
from skerry.net.topology import group_of
from skerry.operator.install.inventory import Machine
from skerry.operator.repair import backups, removal, replicas
from skerry.operator.repair.crew import Crew
from skerry.recovery import DEPOSITS
from skerry.runtime.errors import Conflict, SkerryError
from skerry.store.operations import download_backup

log = logging.getLogger(__name__)

RETRY_S = 0.3
PIN_ROUNDS = 4
# Only then does a lone region undo a deletion, which is where quota is hardest to keep.
GIVES_UP_SITES = 0.6
# The audit needs this many.
FEWEST_SITES = 3

# A repair yields whatever it waits for: a command, or a number of seconds.
Steps = Generator[Pending[Any] | float, None, Any]
Command = Callable[..., Coroutine[Any, Any, Any]]


class Repairs:
    def __init__(
        self,
        fleet: Fleet,
        desk: Desk,
        targets: dict[str, Target],
        records: Records,
        clients: list[Client],
        on_new_node: Callable[[Process], None],
        pin_groups: Callable[[], None],
    ) -> None:
        self._fleet, self._world, self._desk, self._targets = fleet, fleet.world, desk, targets
        self._records, self._on_new_node = records, on_new_node
        self._chance = fleet.world.random_for("repairs")
        self._crew = desk.crew(partial(log.info, "REPAIR %s"))
        # Tokens die with the node that signed them, and the clients do not log in again.
        self._signers = {claims.parse(client.token).claims.signer for client in clients}
        self._serial, self._pin_groups = 0, pin_groups
        self.under_way: str | None = None
        # Of the latest restore or accepted loss: how far back it may go, and the operator's word.
        self.doomed_since, self.word = 0.0, Word()
        # Called as a region begins the time that a restore or an accepted loss will take back.
        self.on_doomed_time: Callable[[], None] = lambda: None

    def strike(self, storm: Storm) -> None:
        if self.under_way is None:
            repairs = {
                "vouch": (self._vouch, list(self._targets)),
                "accept_loss": (self._accept_loss, list(self._targets)),
                "restore_site": (self._restore, self._fleet.sites),
                "restore_region": (self._restore, self._fleet.regions),
                "replace": (self._replace_any, list(self._targets)),
                "remove": (self._remove, list(self._targets)),
            }
            if len(sites := self._fleet.sites) > FEWEST_SITES:
                signing = set(map(group_of, self._signers))
                # The first is where the audit's clients call.
                repairs["retire"] = self._retire, [s for s in sites[1:] if s not in signing]
            # Few fleets can spare a site, so those do it more often.
            kind = self._chance.choice([*repairs, *["retire"] * 2 * ("retire" in repairs)])
            self._begin(storm, kind, *repairs[kind])

    def take_a_group_back(self, storm: Storm) -> None:
        if self.under_way is None:
            repairs = (
                ("accept_loss", self._accept_loss, list(self._targets)),
                ("restore_site", self._restore, self._fleet.sites),
                ("restore_region", self._restore, self._fleet.regions),
            )
            self._begin(storm, *self._chance.choices(repairs, (1, 1, 2))[0])

    def _begin(
        self, storm: Storm, kind: str, repair: Callable[[Storm, str], Steps], groups: list[str]
    ) -> None:
        group = self._chance.choice(groups)
        self.under_way = f"{kind} {group}"
        storm.note("%s", self.under_way)
        storm.counts[f"repairs: {kind}"] += 1
        self._carry_on(repair(storm, group))

    def _vouch(self, storm: Storm, group: str) -> Steps:
        """The power fails, and as few replicas as make a majority come back."""
        target = self._targets[group]
        yield from self._spare_disks(target)
        absent = self._chance.sample(target.nodes, len(target.nodes) // 2)
        for node in target.nodes:
            storm.stop(node, power=True)
        for node in absent:
            node.is_out_of_service = True
        yield from self._insist(replicas.vouch, group, accept_loss=False)
        yield self._chance.uniform(0, 3)
        for node in absent:
            _put_into_service(node)
        yield from self._release(group)

    def _accept_loss(self, _: Storm, group: str) -> Steps:
        """A minority falls behind, and then has only an emptied replica to make a majority with."""
        target, began = self._targets[group], self._world.now
        yield from self._spare_disks(target)
        yield from self._insist(lambda crew: crew.until_well(group))
        nodes = self._chance.sample(target.nodes, len(target.nodes))
        behind, (emptied, *absent) = nodes[: len(nodes) // 2], nodes[len(nodes) // 2 :]
        for node in behind:
            _take_out_of_service(node)
        if group in self._fleet.regions:
            self.on_doomed_time()
        yield self._chance.uniform(0, 4)
        for node in (emptied, *absent):
            _take_out_of_service(node)
        emptied.drive.wipe()
        for node in (emptied, *behind):
            _put_into_service(node)
        yield from self._going_back(group, began, replicas.vouch, accept_loss=True)
        yield self._chance.uniform(0, 3)
        for node in absent:
            _put_into_service(node)
        yield from self._release(group)

    def _restore(self, _: Storm, group: str) -> Steps:
        crew, began = self._crew, self._world.now
        backup = yield from self._insist(
            lambda _: download_backup(crew.rpc.runtime, crew.rpc, group)
        )
        if group in self._fleet.regions:
            self.on_doomed_time()
        # A region must not forget where these went, and pin them elsewhere afterwards.
        yield from self._scatter_groups(group)
        yield self._chance.uniform(0, 5)
        yield from self._spare_disks(self._targets[group])
        yield from self._going_back(group, began, backups.restore, backup, even_if_serving=True)
        yield from self._scatter_groups(group)
        yield from self._release(group)

    def _scatter_groups(self, restored: str) -> Steps:
        """Several times, as most launches in a storm are refused."""
        for _ in range(PIN_ROUNDS if restored in self._fleet.regions else 0):
            self._pin_groups()
            yield self._chance.uniform(0, 1)

    def _going_back(
        self, group: str, since: float, command: Command, *arguments: Any, **options: Any
    ) -> Steps:
        """Run a command that may undo what the group has done since that moment."""
        self.doomed_since, self.word, sites = since, Word(), tuple(self._fleet.sites)
        if group in self._fleet.regions:
            is_undoing = self._chance.random() < GIVES_UP_SITES
            self.word = Word(given_up=sites) if is_undoing else Word(trusted=sites)
        yield from self._insist(command, group, *arguments, word=self.word, **options)

    def _replace_any(self, _: Storm, group: str) -> Steps:
        node = self._chance.choice(self._targets[group].nodes)
        yield from self._replace(self._desk.register.machine(node.name))

    def _replace(self, machine: Machine) -> Steps:
        node = self._fleet[machine.name]
        yield from self._spare_disks(self._targets[machine.group])
        _take_out_of_service(node)
        node.drive.wipe()
        yield from self._insist(replicas.replace_machine, machine)
        yield from self._enrol(machine)
        yield from self._release(machine.group)

    def _remove(self, _: Storm, group: str) -> Steps:
        """A new replica is added and promoted first, and any one may be the one to go."""
        target, self._serial = self._targets[group], self._serial + 1
        yield from self._spare_disks(target)
        name, peer = f"{group}/added-{self._serial}", self._chance.choice(target.nodes).identity
        is_region = peer.role == "region"
        address = member(name, peer.site).lan
        machine = Machine(name, peer.role, peer.site, address, keeps_index=is_region)
        yield from self._insist(replicas.add, machine)
        yield from self._enrol(machine)
        yield from self._insist(replicas.promote, name)
        leaving = self._chance.choice([n for n in target.nodes if n.name not in self._signers])
        yield from self._insist(replicas.remove, leaving.name)
        self._desk.share_map(group)
        target.nodes.remove(leaving)
        _take_out_of_service(leaving)
        yield from self._release(group)

    def _retire(self, storm: Storm, site: str) -> Steps:
        fleet = self._fleet
        for machine in self._desk.register.machines():
            if machine.role == "region" and machine.site == site:
                elsewhere = self._chance.choice([other for other in fleet.sites if other != site])
                yield from self._replace(replace(machine, site=elsewhere))
        for process in (*fleet.nodes(site), fleet.agent(site)):
            _take_out_of_service(process)
        fleet.sites.remove(site)
        storm.targets.remove(self._targets.pop(site))
        self._records.lose_site(site)
        yield from self._insist(self._retire_or_give_up, site)
        self._desk.share_map(site)

    async def _retire_or_give_up(self, crew: Crew, site: str) -> None:
        """The operator gives up only what can never return: images that no disk has any more, or
        whatever a region could learn from this site alone."""
        try:
            await removal.retire(crew, site)
        except Conflict as refusal:
            fleet, named = self._fleet, refusal.details.get("images", ())
            files = {f for s in fleet.sites for node in fleet.nodes(s) for f in node.drive.files}
            left = {name.split(".")[1] for name in files if name.endswith(".seal")}
            may_hide_changes = not named and "may be the last to have a change" in refusal.message
            is_for_good = self._is_awaited_alone(site) if may_hide_changes else bool(named)
            is_for_good |= self._holds_up_its_own_copying(site, refusal.message)
            if not is_for_good or left.intersection(named):
                raise
            self._records.images_given_up.update(named)
            await removal.retire(crew, site, give_up_data=True)

    def _is_awaited_alone(self, site: str) -> bool:
        """By a region that once stood at only one other site, so this one could confirm changes."""
        for region in self._fleet.regions:
            housings = self._desk.register.group(region).former_housings
            leader = self._fleet.current_leader(region)
            if leader and any(site in housing and len(housing) <= 2 for housing in housings):
                store = leader.program.homes.local
                if is_restoring(store) and search_of(store).silent == (site,):
                    return True
        return False

    def _holds_up_its_own_copying(self, site: str, refusal: str) -> bool:
        """The images' homes can name no second keeper until this site is retired.

        No image is given up, so each must still be readable everywhere afterwards.
        """
        if not refusal.startswith("Only one site would have"):
            return False
        topology = self._crew.operator.topology
        for image_id in re.findall(r"(\S+) \(project ", refusal):
            leader = self._fleet.current_leader(home_of(topology, image_id).name)
            store = leader.program.homes.local if leader else None
            search = DEPOSITS.state(store) if store and is_restoring(store) else None
            if search is None or tuple(search.awaited) != (site,):
                return False
        return True

    def _enrol(self, machine: Machine) -> Steps:
        node, nodes = self._desk.enrol(self._crew, machine.name), self._targets[machine.group].nodes
        if node not in nodes:
            nodes.append(node)
            self._on_new_node(node)
        _put_into_service(node)
        while (yield from self._insist(lambda crew: crew.brief(machine.group, whole_map=True))):
            yield RETRY_S  # `skerry group refresh`, until every member has the new map.
        yield from self._insist(lambda crew: crew.publish())

    def _spare_disks(self, target: Target) -> Steps:
        """A repair uses up all the forgetting that its group can bear."""
        target.may_forget = 0
        while not all(map(target.is_recovered, target.forgetful)):
            yield RETRY_S
        target.forgetful.clear()

    def _release(self, group: str) -> Steps:
        yield from self._insist(lambda crew: crew.until_well(group))
        target = self._targets[group]
        target.may_forget = len(target.nodes) // 2

    def _insist(self, command: Command, *arguments: Any, **options: Any) -> Steps:
        while True:
            pending = self._fleet.operator.begin(command(self._crew, *arguments, **options))
            yield pending
            if not isinstance(pending.error, SkerryError):
                return pending.result()
            log.info("REPAIR %s: %s", self.under_way, pending.error)
            yield RETRY_S

    def _carry_on(self, steps: Steps) -> None:
        awaited = next(steps, None)
        if awaited is None:
            log.info("REPAIR %s has ended", self.under_way)
            self.under_way = None
        elif isinstance(awaited, Pending):
            awaited.then(lambda _: self._carry_on(steps))
        else:
            self._world.after(awaited, self._carry_on, steps)


def _take_out_of_service(process: Process) -> None:
    process.power_off()
    process.is_out_of_service = True


def _put_into_service(process: Process) -> None:
    process.is_out_of_service = False
    process.start()
