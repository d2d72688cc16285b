"""Putting a group's backup, or a site's newest archive, back over the network."""

import hashlib
from contextlib import suppress
from typing import NamedTuple

from msgspec.structs import replace

from skerry.directory.taking_back import Word
from skerry.models.archives import ArchiveHold
from skerry.monitoring.health import voters_among
from skerry.net.topology import Group
from skerry.node.care.orders import Abandon, CheckUpload, Hold, Order, Restore, Upload
from skerry.node.care.restoring import WHY_HELD, check_backup
from skerry.operator.install.inventory import Machine
from skerry.operator.repair import going_back, hubs, logbook
from skerry.operator.repair.archives import archive_ahead_of, newest_backup
from skerry.operator.repair.backup_files import decrypt
from skerry.operator.repair.crew import Crew, first_unwell, listed
from skerry.operator.repair.going_back import NO_WORD
from skerry.operator.repair.logbook import Leap, Unfinished
from skerry.operator.repair.replicas import MIN_VOTERS, vouch_for
from skerry.runtime.errors import Conflict, Invalid, OutcomeUnknown, Refused, Unavailable
from skerry.store import restored_revision
from skerry.store.interface import Status
from skerry.store.operations import Vouch
from skerry.store.snapshot import read_snapshot

UPLOAD_BYTES = 128 << 10
# Restored replicas that reach each other have met by then.
MEETING_S = 3.0
# In place of a backup's digest.
FROM_ARCHIVES = b"archives"
RUN_AGAIN = "Run the command again, and it goes on from here."


class Restored(NamedTuple):
    # It finished an earlier command's work, so whatever the group has done since then is kept.
    was_resumed: bool
    unheard: list[str]


async def restore(
    crew: Crew, name: str, file: bytes, *, even_if_serving: bool, word: Word = NO_WORD
) -> Restored:
    """No replica stops until all have checked the backup, and none restores until all stop."""
    backup = decrypt(crew.register, file)
    group, digest = crew.group(name), hashlib.sha256(backup).digest()
    check_backup(backup, name)
    going_back.check_word(crew, group, word)
    going_back.check_moves(crew, group, backup, word)
    statuses = await _statuses(crew, group)
    attempt = logbook.read(crew.register, name, Unfinished)
    is_resumed = attempt.sha256 == digest and _can_be_finished(group, statuses)
    spared = attempt.spared if is_resumed else _node_to_spare(group, statuses, backup, attempt)
    group = replace(group, members=tuple(each for each in group.members if each.name != spared))
    if not is_resumed:
        if not even_if_serving and any(status.can_serve for status in statuses):
            raise _is_serving(group)
        revision = await _hold(crew, group, backup, statuses, even_if_serving, word)
        attempt = Unfinished(revision, digest, spared, tuple(each.name for each in group.members))
        logbook.write(crew.register, name, attempt)
    unheard = await _release(crew, group, attempt, word)
    if group.kind == "site" and (hold := await _stuck_hold(crew, group)) and not hold.awaited:
        crew.tell(f"{name} cannot open the newer archive of {hold.holder}: {hold.trouble}")
        await restore_from_archives(crew, name)
    return Restored(is_resumed, unheard)


async def _stuck_hold(crew: Crew, site: Group) -> ArchiveHold | None:
    """Nodes that have been replaced lack the keys of an archive, which the operator can open."""
    with suppress(Unavailable):
        if (hold := await going_back.hold_of(crew, site)) and hold.trouble:
            return hold
    return None


async def restore_from_archives(
    crew: Crew, name: str, given_up: tuple[str, ...] = (), *, from_parent: bool = False
) -> Restored:
    """The site begins again with all that its newest archive has, or a hub with its parent's copy.

    `given_up` names hosts, or that parent's nodes.
    """
    if (site := crew.group(name)).kind != "site":
        raise Invalid(f"{name} is a region, and only a site has archives. Name a backup's file.")
    statuses = await _statuses(crew, site)
    attempt = logbook.read(crew.register, name, Unfinished)
    is_resumed = bool(attempt.sha256) and _can_be_finished(site, statuses)
    if is_resumed and attempt.sha256 != FROM_ARCHIVES:
        raise Conflict(
            f"A restore of {name} from a file is unfinished. Nothing was changed. "
            "Run that command again as it was."
        )
    if not is_resumed:
        is_serving = any(status.can_serve for status in statuses)
        hold = await _stuck_hold(crew, site) if is_serving and not from_parent else None
        if is_serving and hold is None:
            raise Conflict(f"{name} is serving, so it needs no restore. Nothing was changed.")
        silent = {member.name for member in site.members} - {status.name for status in statuses}
        going_back.require_all(dict.fromkeys(sorted(silent), "It does not answer."))
        await going_back.check_versions(crew, site, NO_WORD)
        find = hubs.newest_at_parent if from_parent else newest_backup
        if hold:
            backup = await archive_ahead_of(crew, site, hold, given_up)
        else:
            backup = await find(crew, site, statuses, given_up)
        revision = await _hold(crew, site, backup, statuses, is_serving, NO_WORD)
        attempt = Unfinished(revision, FROM_ARCHIVES, held=tuple(s.name for s in statuses))
        logbook.write(crew.register, name, attempt)
    return Restored(is_resumed, await _release(crew, site, attempt, NO_WORD))


def _can_be_finished(group: Group, statuses: list[Status]) -> bool:
    """Not if most disks have been lost since."""
    lost = sum(status.is_damaged and status.recovering != WHY_HELD for status in statuses)
    return 2 * lost < len(group.members)


async def _release(crew: Crew, group: Group, attempt: Unfinished, word: Word) -> list[str]:
    """Returns the groups that a region did without."""
    await _order_all(crew, group, Restore(attempt.revision))
    if spared := attempt.spared:
        crew.tell(f"going on without {spared}, which takes the restored state when it returns")
    if group.kind == "region":
        await _start_region(crew, group, attempt.revision, word)
    else:
        await crew.until_well(group.name)
    unheard = await going_back.finish(crew, group, word)
    logbook.write(crew.register, group.name, Unfinished())
    return unheard


def _node_to_spare(group: Group, statuses: list[Status], backup: bytes, last: Unfinished) -> str:
    """A region's silent node, which may stand at a cut site. Alone, it can commit nothing."""
    silent = {member.name for member in group.members} - {status.name for status in statuses}
    if group.kind != "region" or len(silent) != 1 or silent <= {*last.held}:
        return ""
    fewest = min(len(group.members), len(read_snapshot(backup).head.base.config.voters))
    return silent.pop() if fewest >= MIN_VOTERS else ""


async def _start_region(crew: Crew, group: Group, revision: int, word: Word) -> None:
    """Restored replicas wait for all of their group. If one is cut off, vouch for the others."""
    names, now = [member.name for member in group.members], crew.rpc.runtime.clock.monotonic
    due_at, has_vouched = now() + MEETING_S, False

    async def obstacle() -> str | None:
        nonlocal due_at, has_vouched
        answers = await crew.operator.statuses(names)
        heard = [status for status in answers.values() if isinstance(status, Status)]
        restored = [s for s in heard if s.commit >= revision and not s.is_damaged]
        serving = sum(status.can_serve for status in heard)
        if len(restored) < len(names):
            due_at = now() + MEETING_S
        elif now() >= due_at and 2 * serving > len(heard[0].voters):
            return None
        elif now() >= due_at and not (serving or has_vouched) and any(s.recovering for s in heard):
            await vouch_for(crew, group, heard, Vouch(), word)
            has_vouched = True
        return first_unwell(answers)

    await crew.until(group.name, obstacle)


async def _hold(
    crew: Crew, group: Group, backup: bytes, before: list[Status], even_if_serving: bool, word: Word
) -> int:
    """Returns the revision at which the group is to begin again."""
    nodes, digest = _nodes(crew, group), hashlib.sha256(backup).digest()
    committed = max((status.commit for status in before), default=0)

    async def stage(node: Machine) -> float:
        for offset in range(0, len(backup), UPLOAD_BYTES):
            piece = backup[offset : offset + UPLOAD_BYTES]
            await crew.order(node, Upload(offset, piece, len(backup)))
        report = await crew.order(node, CheckUpload(digest))
        crew.tell(f"{node.name} has checked the backup")
        return report.now

    await going_back.check_versions(crew, group, word)
    is_pair = len(crew.group(group.name).members) == 2 and group.parent
    far = [await hubs.far_voter_for(crew, group)] if is_pair else []
    try:
        clocks, failures = await crew.each(nodes, stage)
        going_back.require_all(failures)
        # An upload can take minutes, and a cut may heal meanwhile.
        statuses = await _statuses(crew, group)
        if not even_if_serving and any(status.can_serve for status in statuses):
            raise _is_serving(group)
        known = [max(status.term, status.commit) for status in (*before, *statuses)]
        last_leap = logbook.read(crew.register, group.name, Leap).revision
        wall_s = max(crew.rpc.runtime.clock.wall(), *clocks.values())
        revision = restored_revision(backup, wall_s, [last_leap, *known])
        logbook.write(crew.register, group.name, Leap(revision))
        held = logbook.read(crew.register, group.name, Unfinished).held
        logbook.write(crew.register, group.name, Unfinished(held=held))
        await going_back.brief(crew, group, nodes, revision, word)
    except Refused:
        await crew.order_all(nodes, Abandon())
        raise
    logbook.write(crew.register, group.name, Unfinished(held=tuple(node.name for node in nodes)))
    voters = _voters(crew.group(group.name), statuses, backup) + far
    await _order_all(crew, group, Hold(revision, voters, digest))
    if not even_if_serving and await _commit_of(crew, group) > committed:
        # One that an earlier attempt holds must not meet another that has restored since.
        free = {status.name for status in statuses if status.recovering != WHY_HELD}
        await crew.order_all([node for node in nodes if node.name in free], Abandon(revision))
        raise _is_serving(group)
    return revision


def _voters(group: Group, statuses: list[Status], backup: bytes) -> list[str]:
    """Those that the replicas name, or else the backup. Others take the place of any that left."""
    known = voters_among(statuses) or read_snapshot(backup).head.base.config.voters
    members = sorted(group.members, key=lambda m: (m.name not in known, m.awaits_promotion))
    # A region has no spares, so its map tells of the promotions that lost disks no longer can.
    promoted = sum(not m.awaits_promotion for m in members) if group.kind == "region" else 0
    return [member.name for member in members[: max(len(known), promoted)]]


async def _commit_of(crew: Crew, group: Group) -> int:
    """Once every replica is held, it is final."""
    statuses = await _statuses(crew, group)
    if len(statuses) < len(group.members):
        raise OutcomeUnknown(f"{group.name} is stopped, and a replica is silent. {RUN_AGAIN}")
    return max(status.commit for status in statuses)


def _is_serving(group: Group) -> Conflict:
    return Conflict(
        f"{group.name} is serving, and a restore drops all that it has done since the backup. "
        "Nothing was changed. If that is what you want, give --discard-current."
    )


async def _statuses(crew: Crew, group: Group) -> list[Status]:
    answers = await crew.operator.statuses(member.name for member in group.members)
    return [status for status in answers.values() if isinstance(status, Status)]


async def _order_all(crew: Crew, group: Group, order: Order) -> None:
    if failures := (await crew.order_all(_nodes(crew, group), order))[1]:
        raise OutcomeUnknown(
            f"{listed(failures)} did not confirm its step, so {group.name} may be stopped: "
            f"{next(iter(failures.values()))} {RUN_AGAIN}"
        )


def _nodes(crew: Crew, group: Group) -> list[Machine]:
    return [crew.register.machine(member.name) for member in group.members]
