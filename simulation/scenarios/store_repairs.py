"""What an operator does to one group in a storm, and the disasters that call for it.

To the store, `group replace` is an empty disk under an old name, which the storm brings anyway.
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress

from simulation.checks import Violation
from simulation.faults import Storm
from simulation.scenarios.group import GROUP, RECOVERY_S, CounterGroup, is_recovered
from simulation.world import Process
from skerry.runtime.errors import SkerryError
from skerry.store.founding import leap
from skerry.store.operations import CHANGE_MEMBERS, FIND_LEADER, VOUCH, MemberChange, Vouch
from skerry.store.witnesses.panel import in_force

CALL_TIMEOUT_S = 2.0


async def keep_vouching(group: CounterGroup, is_careful: bool) -> None:
    """A hasty operator, who vouches for whatever waits. A careful one's word is always true.

    Lost changes of members can leave two majorities. The command guards against that with the
    fleet map, which this scenario lacks, so it has a careful operator while members change.
    """
    chance, client = group.world.random_for("vouching"), group.client
    while True:
        await asyncio.sleep(chance.expovariate(1.5))
        if group.leader() and chance.random() < 0.8:
            continue
        running = [node for node in group.nodes if node.program]
        highest = max((node.program.replica.raft.state.term for node in running), default=0)
        term = leap(client.runtime.clock.wall(), highest)
        for node in running:
            replica = node.program.replica
            if replica.is_recovering and not (is_careful and node.drive.was_tampered_with):
                word = Vouch(replica.raft.state.damaged, term, _has_lost_its_witnesses(node))
                group.note("FAULT %s at %s", word, node.name)
                group.tally["vouches with a loss" if word.accept_loss else "vouches"] += 1
                # A careful word must not reach the disk that this one is swapped for.
                timeout_s = 0.01 if is_careful else CALL_TIMEOUT_S
                client.begin(client.program.rpc.call(node.name, VOUCH, word, timeout_s))


def _has_lost_its_witnesses(node: Process) -> bool:
    """So many of their disks were emptied that no vouch can ever be stored with them."""
    raft = node.program.replica.raft
    witnessing = in_force(raft.recovery.config, raft.state)
    kept = sum(
        any(token.encode() in file for file in node.world.processes[host].drive.image().values())
        for host, _, token in (seat.rpartition("#") for seat in witnessing.seats)
    )
    return bool(witnessing.seats) and kept < witnessing.must_store


def lose_the_latest_disks(storm: Storm) -> None:
    """Some replicas fall behind. Then the others are emptied, or stay away for a long time."""
    (target,), chance, world = storm.targets, storm.chance, storm.world
    may_forget, count = target.may_forget, len(target.nodes)
    if not may_forget or not all(map(is_recovered, target.forgetful)):
        return
    # An old disk that nobody knows of, on top of these, would be past what any repair can mend.
    target.may_forget = 0
    target.forgetful.clear()
    leader = target.leader() if chance.random() < 0.5 else None
    nodes = sorted(chance.sample(target.nodes, count), key=lambda node: node is not leader)
    behind, others = nodes[: count // 2], nodes[count // 2 :]
    emptied = others[: chance.choice((1, 1, 1, len(others)))]

    def strike() -> None:
        if not storm.is_raging:
            return
        storm.note("empty %s", " ".join(node.name for node in emptied))
        for node in others:
            chance.choice((node.kill, node.power_off))()
        for node in emptied:
            node.drive.wipe()
        for node in behind + emptied:
            node.start()
        for node in others:
            storm.later(node.start, 12.0, 2.0)
        restore_the_budget()

    def restore_the_budget() -> None:
        if any(node.drive.was_tampered_with for node in nodes):
            world.after(0.2, restore_the_budget)
        else:
            target.may_forget = may_forget

    storm.note("leave behind %s", " ".join(node.name for node in behind))
    for node in behind:
        chance.choice((node.kill, node.power_off))()
        storm.later(node.start, 12.0, 2.0)
    world.after(chance.uniform(0.2, 2.0), strike)


async def change_members(group: CounterGroup, storm: Storm, goes_on: Callable[[], bool]) -> None:
    """Wander between three voters and five."""
    chance, rpc = group.world.random_for("members"), group.client.program.rpc
    by_name = {node.name: node for node in group.nodes}
    # An unanswered removal may still land, and two voters could not afford a lost disk.
    may_be_removed: set[str] = set()
    while goes_on():
        with suppress(SkerryError):
            status = await rpc.call_group(GROUP, FIND_LEADER, None, CALL_TIMEOUT_S)
            voters, inside = status.voters, status.voters + status.learners
            outside = [name for name in by_name if name not in inside]
            staying = [voter for voter in voters if voter not in may_be_removed]
            if status.learners and len(voters) < 5:
                change = MemberChange("promote", status.learners[0])
            elif len(staying) > chance.choice((3, 4)):
                change = MemberChange("remove", chance.choice(staying))
                may_be_removed.add(change.member)
                if chance.random() < 0.3:
                    pair = by_name[status.name], by_name[change.member]
                    group.world.after(0, _ambush_a_removal, group, storm, *pair)
            else:
                change = MemberChange("add_learner", chance.choice(outside or inside))
            group.note("%s, of %s", change, voters)
            await rpc.call_group(GROUP, CHANGE_MEMBERS, change, CALL_TIMEOUT_S)
            if change.action == "remove":
                may_be_removed.remove(change.member)
            group.tally["member changes"] += 1
        await asyncio.sleep(chance.expovariate(4.0))


def lose_the_leader_during_a_removal(group: CounterGroup, storm: Storm) -> None:
    """For a calm group. The others are a majority with or without the change, so one must lead."""
    world, leader, client = group.world, group.leader(), group.client
    voters = leader.program.replica.raft.log.config.voters
    if len(voters) <= 3 or leader.name not in voters:
        return
    removed = storm.chance.choice([n for n in group.nodes if n.name in voters and n is not leader])
    change = MemberChange("remove", removed.name)
    client.begin(client.program.rpc.call(leader.name, CHANGE_MEMBERS, change, CALL_TIMEOUT_S))
    log = leader.program.replica.raft.log
    if not world.try_until(lambda: removed.name not in log.config.voters, CALL_TIMEOUT_S):
        return
    group.note("FAULT lose %s while it removes %s", leader.name, removed.name)
    world.internet.block([leader.name], [n.name for n in group.nodes if n not in (leader, removed)])
    _restart_all_but(group, leader, removed)
    if world.try_until(lambda: is_recovered(removed), RECOVERY_S):
        group.tally["leaders lost during a removal"] += 1
        leader.kill()
        if not world.try_until(group.leader, RECOVERY_S):
            raise Violation("a live majority has a leader", f"after removing {removed.name}")
    world.internet.heal()
    leader.start()
    group.wait_for_agreement()


def _ambush_a_removal(group: CounterGroup, storm: Storm, leader: Process, removed: Process) -> None:
    def strike() -> None:
        if storm.is_raging:
            storm.sever([(leader, node) for node in group.nodes if node is not removed], 3.0, 1.0)
            _restart_all_but(group, leader, removed)

    def armed() -> None:
        leader.drive.on_write = None
        group.world.after(0, strike)

    if storm.is_raging and leader is not removed:
        leader.drive.on_write = armed
        storm.later(lambda: setattr(leader.drive, "on_write", None))


def _restart_all_but(group: CounterGroup, leader: Process, removed: Process) -> None:
    """The change is lost on its way. The removed replica reboots, and so copies the best log."""
    for node in group.nodes:
        if node is not leader and node.running:
            (node.power_off if node is removed else node.kill)()
            node.start()
