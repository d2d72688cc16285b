"""Changes to a group's replicas, and the operator's word on their disks."""

from typing import NamedTuple

from msgspec.structs import replace

from skerry.directory.taking_back import Word
from skerry.hubs.protocol import AnyReplica
from skerry.monitoring.health import of_voters, voters_among
from skerry.net.topology import Group, Member, group_of
from skerry.operator.install.inventory import Machine
from skerry.operator.install.new_groups import at_a_hub, check_addresses
from skerry.operator.install.token_keys import signing_with
from skerry.operator.repair import going_back, logbook
from skerry.operator.repair.crew import Crew, first_unwell, listed
from skerry.operator.repair.going_back import NO_WORD
from skerry.operator.repair.logbook import Leap, Unfinished
from skerry.operator.repair.site_copies import await_copies
from skerry.runtime.errors import (
    Conflict,
    Invalid,
    NotFound,
    OutcomeUnknown,
    SkerryError,
    Unavailable,
)
from skerry.store.founding import leap
from skerry.store.interface import Status
from skerry.store.messages import node_of
from skerry.store.operations import (
    CHANGE_MEMBERS,
    FIND_LEADER,
    HAND_OVER,
    MAX_VOTERS,
    VOUCH,
    MemberChange,
    Vouch,
    refuse_too_few_voters,
)

MIN_VOTERS = 3
CALL_TIMEOUT_S = 10.0


class Vouched(NamedTuple):
    members: list[str]
    unheard: list[str]


async def vouch(
    crew: Crew,
    name: str,
    *,
    accept_loss: bool,
    without_witnesses: bool = False,
    word: Word = NO_WORD,
) -> Vouched:
    """Returns once the group serves. A region goes back even if no loss is accepted."""
    group = crew.group(name)
    going_back.check_word(crew, group, word)
    goes_back = accept_loss or group.kind == "region"
    given = Vouch(accept_loss, without_witnesses=without_witnesses)
    members = await _end_wait(crew, group, given, goes_back, word)
    return Vouched(members, await going_back.finish(crew, group, word) if goes_back else [])


async def _end_wait(
    crew: Crew, group: Group, given: Vouch, goes_back: bool, word: Word
) -> list[str]:
    statuses = await crew.statuses(name := group.name)
    heard = [status for status in statuses.values() if isinstance(status, Status)]
    if any(status.can_serve for status in heard) and not any(status.held_up for status in heard):
        return []
    voters = voters_among(heard)
    # A spare that answers will follow the vouched leader, and so is part of no other majority.
    spares = [s.name for s in heard if s.name in s.learners and s.name not in voters]
    if heard and not voters:
        raise Conflict(
            f"No replica of {name} that answers has any data. See `skerry group restore`."
        )
    heard = [status for status in heard if status.name in voters]
    if 2 * len(heard) <= len(voters):
        raise Unavailable(
            f"Only {len(heard)} of the {len(voters or statuses)} replicas of {name} answer, and "
            "vouching needs a majority. Nothing was changed. Start the others; if they are lost, "
            "see `skerry group backup --from` and `skerry group restore`."
        )
    waiting = [status for status in heard if status.recovering or status.held_up]
    if not given.accept_loss and (
        damaged := [status.name for status in waiting if status.is_damaged]
    ):
        raise Conflict(
            f"The disk of {listed(damaged)} is empty, damaged or rolled back, so going on may lose "
            "acknowledged writes. Nothing was changed. Bring back the other replicas, or give "
            "--accept-loss."
        )
    if given.accept_loss and 2 * (len(heard) + len(spares)) < len(statuses):
        raise Unavailable(
            f"Only {len(heard)} of the {len(statuses)} members of {name} answer as voters. Lost "
            "writes may have made the others a majority by themselves. Nothing was changed. Start "
            "them; if they are lost, see `skerry group backup --from` and `skerry group restore`."
        )
    if goes_back:
        await going_back.check_versions(crew, group, word)
        logbook.write(crew.register, name, Unfinished())
    await vouch_for(crew, group, heard, given, word if goes_back else None)
    await crew.until_well(name, [status.name for status in heard])
    return [status.name for status in waiting]


async def vouch_for(
    crew: Crew, group: Group, heard: list[Status], given: Vouch, word: Word | None
) -> None:
    """Those of them that wait. With a `word`, the group goes back, and is briefed first."""
    known = (max(status.term, status.commit) for status in heard)
    highest = max(logbook.read(crew.register, group.name, Leap).revision, *known)
    term = leap(crew.rpc.runtime.clock.wall(), highest)
    logbook.write(crew.register, group.name, Leap(term))
    if word is not None:
        nodes = [crew.register.machine(status.name) for status in heard if not node_of(status.name)]
        await going_back.brief(crew, group, nodes, term, word)
    for status in heard:
        if status.recovering or status.held_up:
            await AnyReplica(crew.rpc).call(
                status.name, VOUCH, replace(given, term=term), CALL_TIMEOUT_S
            )


async def hand_over(crew: Crew, name: str, to: str | None) -> str:
    """Returns the new leader."""
    if to is not None and to not in [member.name for member in crew.group(name).members]:
        raise NotFound(f"{name} has no replica {to}. See `skerry group status {name}`.")
    await crew.rpc.call_group(crew.group(name).name, HAND_OVER, to, CALL_TIMEOUT_S)
    leader = (await _leader(crew, name)).name
    if to not in (None, leader):
        raise Conflict(f"{to} did not keep the lead, and {leader} has it. Run the command again.")
    return leader


async def add(crew: Crew, machine: Machine) -> None:
    """Make room in the map for a replica. It counts for nothing until it is promoted."""
    with crew.register.transaction():
        group = crew.group(machine.group)
        is_repeat = machine in crew.register.machines(unenrolled=True)
        if not is_repeat:
            if any(member.name == machine.name for member in group.members):
                raise Conflict(f"{machine.name} exists. To move it, see `skerry group replace`.")
            if len(group.members) == 1:
                raise Conflict(
                    f"{group.name} is a hub of one, which cannot grow. Nothing was changed. "
                    "Import the larger hub as a new site, and retire this one."
                )
            if len(group.members) >= MAX_VOTERS:
                raise Conflict(f"A group has at most {MAX_VOTERS} replicas. Remove one first.")
            _place(crew, group, machine, machine.keeps_index, machine.role == "region")
    await _spread_if_possible(crew, group.name)


async def keep_as_spare(crew: Crew, name: str) -> None:
    """Let an added replica follow its site, so that it is ready to take a dead one's vote."""
    if crew.group(group := node_named(crew, name).group).kind != "site":
        raise Invalid(f"Only a site uses spares. See `skerry group promote {name}`.")
    if name in (await _leader(crew, group)).voters:
        raise Conflict(f"{name} has a vote. To add a spare, see `skerry group add`.")
    await crew.until_well(await _add_learner(crew, name), [name])


async def _add_learner(crew: Crew, name: str) -> str:
    """Returns its group."""
    group = crew.group(node_named(crew, name).group).name
    if name not in [machine.name for machine in crew.machines([crew.group(group)])]:
        raise Conflict(f"{name} has not enrolled. Make its token with `skerry fleet token {name}`.")
    await crew.brief(group)
    await _change(crew, MemberChange("add_learner", name))
    return group


async def promote(crew: Crew, name: str) -> Status:
    """Let an added replica copy the group's state, and then vote."""
    group = await _add_learner(crew, name)

    async def obstacle() -> str | None:
        if unwell := first_unwell(await crew.operator.statuses([name])):
            return unwell
        try:
            await _change(crew, MemberChange("promote", name))
        except Conflict as error:
            if not error.details.get("catching_up"):
                raise
            return "it is copying the group's state."
        return None

    await crew.until(name, obstacle)
    if crew.group(group).kind == "region":
        with crew.register.transaction():
            mapped = crew.group(group)
            promoted = mapped.changing(name, lambda m: replace(m, awaits_promotion=False))
            if promoted != mapped:
                crew.save(promoted)
        await _spread_if_possible(crew, group)
    return await _leader(crew, group)


async def remove(crew: Crew, name: str) -> Status:
    if not _was_removed(crew, name):
        await _take_out(crew, name)
    await _spread(crew, group_of(name))
    return await _leader(crew, group_of(name))


def _was_removed(crew: Crew, name: str) -> bool:
    group = crew.operator.topology.find(group_of(name))
    is_revoked = group is not None and name in dict(group.revoked)
    return is_revoked and all(machine.name != name for machine in crew.register.machines())


async def _take_out(crew: Crew, name: str) -> None:
    group = crew.group(node_named(crew, name).group)
    removal = MemberChange("remove", name, MIN_VOTERS)
    # The leader checks this again as it commits.
    voters = (await _leader(crew, group.name)).voters
    refuse_too_few_voters(tuple(voter for voter in voters if not node_of(voter)), removal)
    keepers = {member.name for member in group.members if member.keeps_index}
    if name in keepers and not any(m.name in keepers - {name} for m in crew.machines([group])):
        raise Conflict(
            f"Only {name} keeps the index of {group.name}. Add and enrol a node with --index first."
        )
    if isinstance((await crew.operator.statuses([name]))[name], Status):
        await await_copies(crew, name)
    await _change(crew, removal)
    with crew.register.transaction():
        group = crew.group(group.name).revoking(name)
        crew.save(replace(group, members=tuple(m for m in group.members if m.name != name)))
        crew.register.remove_machine(name)


async def replace_machine(crew: Crew, machine: Machine) -> None:
    """Give a replica's name and vote to a new machine, which recovers like any empty disk."""
    status = (await crew.operator.statuses([machine.name]))[machine.name]
    has_data = isinstance(status, Status) and not status.is_damaged
    others = await _others(crew, machine) if has_data else {}
    if has_data and machine.role == "site" and not first_unwell(others):
        await await_copies(crew, machine.name)
        others = await _others(crew, machine)
    with crew.register.transaction():
        # Another command may have revoked one since it answered.
        for waiting in crew.register.machines(unenrolled=True):
            if waiting.name in others:
                others[waiting.name] = Unavailable(f"{waiting.name} awaits its enrolment.")
        if unwell := first_unwell(others):
            raise Conflict(
                f"{machine.name} is running, and its group may need its data. Nothing was changed. "
                f"First mend this: {unwell}"
            )
        group = crew.group(machine.group).revoking(machine.name)
        old = [member for member in group.members if member.name == machine.name]
        keeps_index, awaits = any(m.keeps_index for m in old), any(m.awaits_promotion for m in old)
        _place(crew, group, machine, keeps_index, awaits)
    await _spread_if_possible(crew, group.name)


async def _others(crew: Crew, machine: Machine) -> dict[str, Status | SkerryError]:
    statuses = of_voters(await crew.statuses(machine.group))
    return {name: status for name, status in statuses.items() if name != machine.name}


def node_named(crew: Crew, name: str) -> Machine:
    machine = crew.register.machine(name)
    if not machine.group:
        raise Invalid(f"{name} is a host's agent, and not a replica. See `skerry host --help`.")
    return machine


def _place(
    crew: Crew, group: Group, machine: Machine, keeps_index: bool, awaits_promotion: bool
) -> None:
    if crew.site(machine.site).parent and group.kind == "region":
        raise Invalid(f"{at_a_hub(machine)} Nothing was changed.")
    if group.kind == "site" and (machine.site != group.name or keeps_index):
        raise Invalid("--site and --index are only for a region's node.")
    if group.kind == "region" and machine.api:
        raise Invalid("--api is only for a site's node.")
    check_addresses([m for m in crew.register.machines() if m.name != machine.name], [machine])
    wan = machine.wan_address or machine.address
    member = Member(
        machine.name,
        machine.site,
        machine.address,
        wan,
        keeps_index,
        awaits_promotion=awaits_promotion,
    )
    members = {old.name: old for old in group.members}
    if old := members.get(member.name):
        # Users stay logged in. For a stolen machine, `revoke` voids its tokens too.
        member = replace(member, lapsing_token_keys=signing_with(old).lapsing_token_keys)
    members[member.name] = member
    crew.register.put_machine(machine)
    crew.save(replace(group, members=tuple(members.values())))


async def _spread(crew: Crew, group: str) -> None:
    for name, cause in (await crew.brief(group)).items():
        crew.tell(f"could not tell {name}: {cause} When it is back: `skerry group refresh {group}`")
    await crew.publish()


async def _spread_if_possible(crew: Crew, group: str) -> None:
    """The repair must go on while the regions are down, since it may be theirs."""
    try:
        await _spread(crew, group)
    except OutcomeUnknown as error:
        crew.tell(error.message)


async def _change(crew: Crew, change: MemberChange) -> None:
    await crew.rpc.call_group(group_of(change.member), CHANGE_MEMBERS, change, CALL_TIMEOUT_S)


async def _leader(crew: Crew, group: str) -> Status:
    return await crew.rpc.call_group(group, FIND_LEADER, None, CALL_TIMEOUT_S)
