"""What an operator asks of a group's replicas: health, repairs, a change of members, a backup.

STATUS and VOUCH concern one replica, so send them with `Rpc.call`. The others go to the leader,
with `Rpc.call_group`, and are safe to repeat.
"""

from typing import Literal

import msgspec
from msgspec.structs import replace

from skerry.net.rpc import Method, Rpc, any_node, operators
from skerry.net.topology import Identity, group_of
from skerry.runtime import Runtime
from skerry.runtime.errors import Conflict, Elsewhere, Invalid, OutcomeUnknown, Refused
from skerry.store.founding import leap
from skerry.store.interface import Status
from skerry.store.leadership import Leadership
from skerry.store.messages import Config, Count
from skerry.store.raft import Raft
from skerry.store.replica import Replica
from skerry.store.transfer import Caller, download

MAX_VOTERS = 7
MAX_LEARNERS = 4
MAX_LAG_TO_PROMOTE = 10_000
CONFIRM_TIMEOUT_S = 5.0


class Vouch(msgspec.Struct, frozen=True):
    """The operator's word that this disk has lost nothing, or that its loss is accepted."""

    accept_loss: bool = False
    # From `leap`, and the same for every replica. With none, the replica goes by its own clock.
    term: Count = 0
    # Go on before the witnesses have stored it. A disk that later goes back may then go unnoticed.
    without_witnesses: bool = False


class MemberChange(msgspec.Struct, frozen=True):
    action: Literal["add_learner", "promote", "remove"]
    member: str
    # A removal that would leave fewer is refused.
    min_voters: Count = 0


STATUS: Method[None, Status] = Method("store.status", None, Status)
VOUCH: Method[Vouch, Status] = Method("store.vouch", Vouch, Status)
# The request is the member to hand over to, or None for the most up to date.
HAND_OVER: Method[str | None, Status] = Method("store.hand_over", str | None, Status)
CHANGE_MEMBERS: Method[MemberChange, Status] = Method("store.members", MemberChange, Status)
FIND_LEADER: Method[None, Status] = Method("store.find_leader", None, Status)


async def download_backup(runtime: Runtime, rpc: Rpc, group: str) -> bytes:
    """A snapshot with all that the group acknowledged before this call, for `restore_replica`."""
    leader = await rpc.call_group(group, FIND_LEADER, None, 2 * CONFIRM_TIMEOUT_S)
    snapshot, pieces = await download(runtime, rpc, leader.name)
    if snapshot.head.base.index < leader.applied:
        raise Conflict(f"{leader.name} restarted during the backup. Take it again.")
    return b"".join(pieces)


async def salvage_backup(runtime: Runtime, rpc: Caller, member: str) -> bytes:
    """All that one replica has, for a group that has lost its majority. It may have been behind."""
    snapshot, pieces = await download(runtime, rpc, member, whole_log=True)
    if not snapshot.head.base.index:
        raise Conflict(f"{member} holds no data. Try another member, or an older backup.")
    return b"".join(pieces)


def refuse_too_few_voters(voters: tuple[str, ...], removal: MemberChange) -> None:
    if removal.member in voters and len(voters) <= removal.min_voters:
        raise Conflict(
            f"{group_of(removal.member)} would have fewer than {removal.min_voters} voters. "
            "Nothing was changed. Add one first, or see `skerry group replace`."
        )


class Operations:
    def __init__(self, rpc: Rpc, replica: Replica) -> None:
        self._rpc, self._replica, self._raft = rpc, replica, replica.raft
        rpc.serve(STATUS, self._status, lambda peer: operators(peer) or any_node(peer))
        rpc.serve(VOUCH, self._vouch, operators)
        rpc.serve(HAND_OVER, self._hand_over, operators)
        rpc.serve(CHANGE_MEMBERS, self._change_members, operators)
        rpc.serve(FIND_LEADER, self._find_leader, operators)

    async def _status(self, _: Identity, __: None) -> Status:
        return self._replica.status()

    async def _vouch(self, _: Identity, vouch: Vouch) -> Status:
        highest = max(self._raft.state.term, self._replica.view.revision)
        clock = self._rpc.runtime.clock
        term = vouch.term or leap(clock.wall(), highest)
        if recovery := self._raft.recovery:
            if self._raft.state.damaged and not vouch.accept_loss:
                raise Conflict(
                    f"The disk of {self._rpc.name} is known to be empty, damaged or rolled back, so"
                    " going on without the other replicas may lose acknowledged writes. Nothing was"
                    " changed. Bring them back, or vouch again and accept the loss."
                )
            # A region has no hosts that could show a loss, so it takes every vouch for one.
            accepts_loss = vouch.accept_loss or self._rpc.identity.role == "region"
            recovery.vouch(term, accepts_loss, vouch.without_witnesses)
            self._raft.stable.set_blackout(True)
        elif self._raft.is_held_up(clock.monotonic()):
            if (hold_up := self._replica.status().held_up) and not vouch.without_witnesses:
                raise Conflict(f"{self._rpc.name} is held up: {hold_up}. Nothing was changed.")
            self._raft.dismiss_witnesses(term, clock.monotonic())
            self._replica.wake()
        return self._replica.status()

    async def _find_leader(self, _: Identity, __: None) -> Status:
        await self._confirmed_leadership()
        return self._replica.status()

    async def _hand_over(self, _: Identity, to: str | None) -> Status:
        await self._confirmed_leadership()
        if to != self._rpc.name and not await self._replica.hand_over(to):
            raise Conflict(
                f"{to or 'No other replica'} could {'not ' if to else ''}take over: that needs a"
                f" healthy voter. {self._rpc.name} still leads."
            )
        return self._replica.status()

    async def _change_members(self, _: Identity, change: MemberChange) -> Status:
        leadership, log = await self._confirmed_leadership(), self._raft.log
        if not log.config_is_committed:
            raise Elsewhere("An earlier change of members has not committed yet.")
        if self._rpc.name not in log.config.voters:
            raise Elsewhere(f"{self._rpc.name} is no voter, and is stepping down.")
        if change.action == "remove":
            refuse_too_few_voters(log.config.voters, change)
        if change.action == "remove" and change.member == self._rpc.name:
            await self._hand_over(_, None)
            raise Elsewhere("It has handed over, so that it can be removed.")
        config = changed_members(self._rpc, self._raft, change)
        if config != log.config:
            leadership.reconfigure(replace(config, replaced=None))
            # Entries commit in order, so this one's commit proves the change's.
            try:
                await self._replica.write_now(lambda _: None)
            except Refused as error:
                raise OutcomeUnknown(
                    f"The change was proposed, but not confirmed: {error}"
                ) from None
        return self._replica.status()

    async def _confirmed_leadership(self) -> Leadership:
        if self._replica.is_leader:
            await self._replica.sync(CONFIRM_TIMEOUT_S)
        if transactions := self._replica.transactions:
            return transactions.leadership
        if self._replica.is_stranded:
            raise self._replica.unavailable()
        raise Elsewhere(f"{self._rpc.name} does not lead its group.", self._replica.leader)


def changed_members(rpc: Rpc, raft: Raft, change: MemberChange) -> Config:
    leadership, config = raft.leadership, raft.log.config
    assert leadership is not None
    name = change.member
    voters = tuple(voter for voter in config.voters if voter != name)
    learners = tuple(learner for learner in config.learners if learner != name)
    healthy = [follower.name for follower in leadership.successors()]
    if change.action == "remove":
        smaller = replace(config, voters=voters, learners=learners)
        if sum(other != name for other in healthy) + 1 < smaller.quorum:
            raise Conflict(f"Without {name}, too few healthy voters would be left.")
        return smaller
    if name in config.voters or (change.action == "add_learner" and name in config.learners):
        return config
    if change.action == "add_learner":
        if group_of(name) != rpc.group or not rpc.topology.member(name):
            raise Invalid(f"{name[:100]} is not enrolled in {rpc.group}. Enrol it first.")
        if len(learners) >= MAX_LEARNERS:
            raise Conflict(f"A group may have {MAX_LEARNERS} learners. Remove one first.")
        return replace(config, learners=(*learners, name))
    follower = leadership.followers.get(name)
    if follower is None:
        raise Conflict(f"{name[:100]} is not a learner. Add it as one first.")
    if len(voters) >= MAX_VOTERS:
        raise Conflict(f"A group may have {MAX_VOTERS} voters. Remove one first.")
    lag = raft.log.commit - follower.match
    if not (follower.is_live and follower.match) or lag > MAX_LAG_TO_PROMOTE:
        raise Conflict(f"{name} has not caught up yet. Try again shortly.", catching_up=True)
    return replace(config, voters=(*voters, name), learners=learners)
