"""The steps that a restore and an accepted loss share, before the group goes back and after.

Whatever it must know before it serves is on its nodes' disks first. So an interrupted command
undoes nothing, and the last step can be taken at any time, any number of times.
"""

import asyncio
import operator
from collections.abc import Callable
from contextlib import suppress

from skerry.compute.restores.replaying import HOLD, LOOK_EVERY_S
from skerry.directory.membership import Memberships
from skerry.directory.placement import home_of
from skerry.directory.restored_site import carry_directory
from skerry.directory.taking_back import GIVE_WORD, Word, believed_sites
from skerry.mapper import decode_record
from skerry.mapper.ages import some_of
from skerry.models.archives import ArchiveHold
from skerry.models.moves import Handover
from skerry.net.topology import Group, group_of
from skerry.node.care.orders import Brief, Learn
from skerry.operator.connection import MAP_TIMEOUT_S
from skerry.operator.install.inventory import Machine
from skerry.operator.repair import homes, versions
from skerry.operator.repair.crew import Crew, Failures, listed
from skerry.runtime.errors import Conflict, Invalid, OutcomeUnknown, Unavailable
from skerry.store.snapshot import read_snapshot

NO_WORD = Word()
# An agent that runs has found its site again by then.
AGENTS_RETURN_S = 5.0


def check_word(crew: Crew, group: Group, word: Word) -> None:
    if word != NO_WORD and group.kind != "region":
        raise Invalid(f"{group.name} is a site, and only a region asks others for its changes.")
    if group.name in word.given_up:
        raise Invalid(f"{group.name} cannot give itself up. Name the groups that are silent.")
    crew.groups(word.given_up)
    for name in word.trusted:
        crew.site(name)


def check_moves(crew: Crew, group: Group, backup: bytes, word: Word) -> None:
    """A move cannot be undone, as its giver has dropped those slots' ledgers and networks."""
    topology = crew.operator.topology
    taken = {move for move in crew.register.moves() if move.is_done and move.heir == group.name}
    sources = believed_sites(topology, word.trusted) | {r.name for r in topology.possible_homes()}
    left = {each.name for each in crew.groups()} & sources - {group.name, *word.given_up}
    if left or not (taken and word.given_up):
        return
    prefix, stored = Handover.schema.primary.prefix, read_snapshot(backup).values
    if taken - {decode_record(Handover, stored[k]).move for k in stored if k.startswith(prefix)}:
        raise Conflict(
            f"This backup is older than a move of homes to {group.name}, and every group that "
            "could give that move back is given up. Nothing was changed. Use a later backup, give "
            "up fewer groups, or give --trust SITE for a site that is left."
        )


async def check_versions(crew: Crew, group: Group, word: Word) -> None:
    """An older node could neither be briefed, nor give a region its changes back."""
    found = await versions.of_nodes(crew)
    versions.refuse_too_old(found)
    asked = {g.name for g in crew.groups()} if group.kind == "region" else {group.name}
    asked.difference_update(word.given_up)
    needed = {name: version for name, version in found.items() if group_of(name) in asked}
    versions.require_present(needed, f"Taking {group.name} back in time")


async def brief(crew: Crew, group: Group, nodes: list[Machine], revision: int, word: Word) -> None:
    """The group's own state may name members and keys that are long gone, and lack hosts."""
    # A revoked host is not enrolled until it rejoins, but its guests run on. Once a rotation has
    # revoked every older certificate, nothing says which of the unenrolled hosts had one.
    mapped = crew.register.group(group.name)
    away = [
        machine
        for machine in crew.register.machines(unenrolled=True)
        if machine.home == group.name
        and (mapped.valid_from or machine.name in dict(mapped.revoked))
    ]
    hosts = [host for machine in crew.machines([group]) + away for host in machine.hosts]
    for order in (Learn(crew.register.groups()), Brief(revision, hosts, word)):
        require_all((await crew.order_all(nodes, order))[1])


def require_all(failures: Failures) -> None:
    if failures:
        raise Unavailable(
            f"This needs every replica running, and {listed(failures)} is not ready: "
            f"{next(iter(failures.values()))} No data was changed. Try again once it runs, with "
            "this version. For a lost machine, run `skerry group replace`, and enrol and start "
            "the new one."
        )


async def finish(crew: Crew, group: Group, word: Word) -> list[str]:
    """Once it has a leader. Returns the groups that a region did without."""
    if group.kind != "region":
        await _await_replay(crew, group)
        if missed := await carry_directory(crew.operator.homes, group.name):
            crew.tell(
                f"{group.name} has yet to hear from {some_of(missed)}, and until it does, it "
                "refuses the users and projects that are homed there"
            )
        return []
    unheard: list[str] = []

    async def obstacle() -> str | None:
        progress = await crew.operator.homes.write(group.name, GIVE_WORD, word)
        if not progress.is_done:
            return progress.search.obstacle
        unheard[:] = sorted({*progress.search.silent, *progress.search.given_up})
        said = Word(progress.search.given_up, progress.search.trusted)
        await homes.rehome_retired(crew, group.name, said)
        await _publish_what_differs(crew, group)
        return None

    await crew.until(f"the directory of {group.name}", obstacle)
    return unheard


async def hold_of(crew: Crew, site: Group) -> ArchiveHold | None:
    """If it has gone back, and has yet to compare its hosts' archives."""
    hold = await crew.operator.homes.read(site.name, HOLD, None)
    return hold if hold and hold.has_gone_back else None


async def _await_replay(crew: Crew, site: Group) -> None:
    """A replay would drop the directory that is carried there, so that comes afterwards."""
    now = crew.rpc.runtime.clock.monotonic
    agents_due_by, due_by = (
        now() + AGENTS_RETURN_S,
        now() + max(crew.patience_s, 2 * AGENTS_RETURN_S),
    )
    while now() < due_by:
        with suppress(Unavailable):
            if (hold := await hold_of(crew, site)) is None:
                return
            if hold.awaited and now() >= agents_due_by:
                return crew.tell(
                    f"{site.name} serves no server until it hears {listed(hold.awaited)}, which "
                    "may hold its newest archive. Start each agent, or give that archive up with "
                    "`skerry host fence --give-up-disks`"
                )
            if hold.trouble and not hold.awaited:
                return
        await asyncio.sleep(LOOK_EVERY_S)


async def _publish_what_differs(crew: Crew, region: Group) -> None:
    """The map may have changed since the briefing, or a node that missed it may have led."""
    if await _owe_again(crew, region, operator.ne):
        await crew.operator.publish()


async def publish_with_losses(crew: Crew) -> list[Group]:
    """The register's changes, and those that a region which went back in time has lost."""

    async def compare(region: Group) -> None:
        with suppress(Unavailable, OutcomeUnknown):
            await _owe_again(crew, region, operator.lt)

    await asyncio.gather(*map(compare, crew.operator.topology.homes()))
    return await crew.operator.publish()


async def _owe_again(crew: Crew, region: Group, is_wrong: Callable[[int, int], bool]) -> bool:
    """`is_wrong` is given the region's version of a group that is homed there, and ours."""
    recorded = await Memberships(crew.operator.homes).everything(region.name, MAP_TIMEOUT_S)
    held, topology = {group.name: group.version for group in recorded}, crew.operator.topology
    with crew.register.transaction():
        own = [g for g in crew.register.groups() if home_of(topology, g.name).name == region.name]
        wrong = [crew.save(g) for g in own if is_wrong(held.get(g.name, 0), g.version)]
    return bool(wrong)
