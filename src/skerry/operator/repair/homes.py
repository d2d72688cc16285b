"""Moving homes between regions. Each step is safe to repeat, and goes on if the command stops."""

import asyncio
from collections.abc import Collection, Sequence
from contextlib import suppress

from msgspec.structs import replace

from skerry.directory.moves.heir import INHERIT, STANDING, Order, Standing
from skerry.directory.placement import home_of
from skerry.directory.procedures import COPY_NOW
from skerry.directory.taking_back import GIVE_WORD, Word
from skerry.net.slots import Move, Slots
from skerry.net.topology import Group, IndexPart
from skerry.operator.connection import MAP_TIMEOUT_S
from skerry.operator.repair.crew import Crew, listed
from skerry.runtime.errors import Conflict, Invalid, SkerryError, Unavailable

# Each heir is one move, in which every site checks its copy of the directory.
MOST_HEIRS = 8
# Slots take no change while they move, so a large share moves in parts.
PROJECTS_A_MOVE = 1500


async def survey(crew: Crew) -> dict[str, Standing]:
    """Ask the regions where the slots are. Returns the answers of those that have a leader."""
    operator, found = crew.operator, dict[str, Standing]()

    async def ask(region: Group) -> None:
        with suppress(SkerryError):
            found[region.name] = await operator.homes.read(
                region.name, STANDING, None, MAP_TIMEOUT_S
            )

    await asyncio.gather(*map(ask, regions := operator.topology.possible_homes()))
    # An heir has every move of a lost region that ever counted. That region may know one more.
    lost = {name for move in _moves_of(found.values()) for name in move.lost}
    heard = [each for name, each in found.items() if name not in lost]
    silent = {region.name for region in regions} - lost - found.keys()
    ended = {name for m in _moves_of(heard) if m.heir in found.keys() - lost for name in m.lost}
    known = [move for move in crew.register.moves() if not (move.is_done and move.heir in ended)]
    # Only all the regions together can say that a restore has undone a move.
    _learn(crew, heard, known if silent or not heard else [])
    return dict(sorted(found.items()))


async def balance(crew: Crew, leaving: str = "") -> int:
    """Even out the slots, or deal out those of one region. Returns how many have moved."""
    topology, found = crew.operator.topology, await survey(crew)
    regions = [region.name for region in topology.possible_homes()]
    fenced = {name for each in found.values() for name in each.fenced}.intersection(regions)
    if fenced := fenced | _retired_homes(crew):
        raise Conflict(
            f"{listed(fenced)} was declared lost. Nothing was moved. Finish that first, with "
            f"`skerry region rehome {' '.join(sorted(fenced))}`."
        )
    if silent := {*regions} - found.keys():
        raise Unavailable(
            f"{listed(silent)} has no leader that answers, or is not upgraded. Nothing was moved. "
            "Repair it, or if it is lost, run `skerry region rehome`."
        )
    moved = await _finish_moves(crew)
    projects = max(1, *(each.projects for each in found.values()))
    at_once = max(1, PROJECTS_A_MOVE * topology.slots.count // projects)
    staying = [name for name in regions if name != leaving]
    if leaving:
        staying = sorted(staying, key=lambda name: len(topology.slots.of(name)))[:MOST_HEIRS]
    for heir, slots in even_shares(topology.slots, staying, leaving).items():
        for first in range(0, len(slots), at_once):
            moved += await _move(crew, heir, slots[first : first + at_once])
    return moved


def even_shares(table: Slots, regions: Sequence[str], leaving: str = "") -> dict[str, list[int]]:
    """The slots that each region must take. With `leaving`, they come only from that one."""
    held = {name: table.of(name) for name in regions}
    spare, taken = table.of(leaving), dict[str, list[int]]()
    while True:
        least, most = (pick(regions, key=lambda name: len(held[name])) for pick in (min, max))
        if not spare and (leaving or len(held[most]) - len(held[least]) <= 1):
            return taken
        held[least].append(slot := (spare or held[most]).pop())
        taken.setdefault(least, []).append(slot)


async def retire(crew: Crew, name: str) -> None:
    if not (region := _region(crew, name)).retired:
        others = [r for r in crew.operator.topology.possible_homes() if r.name != name]
        if not others:
            raise Conflict(f"{name} is the only region. Nothing was changed. Add another first.")
        if _index_parts(crew, _keepers([region])) - await _running_parts(crew, others):
            raise Conflict(
                f"Only {name} keeps the listing index, or its part of that. Nothing was changed. "
                "First start another region's index node, or add one: `skerry group add --index`."
            )
        await balance(crew, leaving=name)
        await _hand_on_log(crew, name)
    await _strike_off(crew, [name])


async def rehome(
    crew: Crew,
    names: Sequence[str],
    heir: str | None,
    given_up: Sequence[str],
    trusted: Sequence[str] = (),
) -> None:
    topology = crew.operator.topology
    lost = tuple(sorted({name for name in names if not _region(crew, name).retired}))
    for name in (*given_up, *trusted):
        crew.site(name)
    if heir and (_region(crew, heir).retired or heir in lost):
        raise Invalid(f"{heir} cannot take the projects, as it is lost or retired. Name another.")
    found = await survey(crew)
    lost = tuple(sorted({*lost, *_retired_homes(crew).intersection(names)}))
    if not topology.slots.lost.issuperset(lost):
        fenced = {name for each in found.values() for name in each.fenced}
        if alive := (found.keys() & lost) - fenced:
            raise Conflict(
                f"{listed(alive)} is not lost: its leader answered. Nothing was changed. To empty "
                "a region that works, use `skerry region retire`."
            )
        able = [topology.group(name) for name in found if name not in {*lost, *fenced}]
        if not able or (heir and heir not in found):
            raise Unavailable(
                f"{f'{heir} does not answer' if heir else 'No other region answers'}. Nothing was "
                "changed. A fleet's only region comes back with `skerry group restore`."
            )
        begun = [r for r in able if (coming := found[r.name].coming) and coming.lost]
        heir = heir or topology.nearest(lost[0], begun or able)[0].name
        crew.tell(f"{heir} takes the {len(topology.slots.of(*lost))} slots of {listed(lost)}")
        await _inherit(crew, heir, Order(lost=lost, given_up=(*given_up,), trusted=(*trusted,)))
        if not topology.slots.homes().isdisjoint(lost):
            await survey(crew)
    await _finish_moves(crew)
    await _strike_off(crew, names)
    if {*topology.index_parts()} - _index_parts(crew, _keepers(topology.possible_homes())):
        crew.tell("some listings now have no index node: see `skerry group add --index`")


async def rehome_retired(crew: Crew, heir: str, word: Word) -> None:
    """After a restore. If every copy of a move was lost, its slots are a retired region's again."""
    if any(group.kind == "region" and group.retired for group in crew.register.groups()):
        await survey(crew)
    if names := sorted(_retired_homes(crew)):
        sites = [name for name in word.given_up if crew.group(name).kind == "site"]
        await rehome(crew, names, heir, sites, word.trusted)


async def _hand_on_log(crew: Crew, giver: str) -> None:
    """It takes endings of access until it hears that its slots are gone (`left_endings.py`)."""
    call, heirs = crew.rpc.call_group, sorted(crew.operator.topology.slots.homes() - {giver})

    async def obstacle() -> None:
        for heir in heirs:
            await call(giver, COPY_NOW, heir, MAP_TIMEOUT_S)
            await call(heir, COPY_NOW, giver, MAP_TIMEOUT_S)

    await crew.until(f"the last changes of {giver} to be copied", obstacle)


def _retired_homes(crew: Crew) -> set[str]:
    return {name for name in crew.operator.topology.slots.homes() if _region(crew, name).retired}


async def _finish_moves(crew: Crew) -> int:
    """Slots that have begun to leave stay closed until some region takes them."""
    topology, moved = crew.operator.topology, 0
    for giver in topology.homes():
        for heir, slots in topology.slots.leaving(giver.name).items():
            moved += await _move(crew, giver.name if heir in topology.slots.lost else heir, slots)
    return moved


async def _move(crew: Crew, heir: str, slots: list[int]) -> int:
    givers = {*map(crew.operator.topology.slots.home, slots)}
    crew.tell(f"{heir} takes {len(slots)} slots from {listed(givers)}")
    await _inherit(crew, heir, Order(slots=tuple(sorted(slots))))
    return len(slots)


async def _inherit(crew: Crew, heir: str, order: Order) -> None:
    homes, topology, last = crew.operator.homes, crew.operator.topology, ""

    async def stop_waiting(region: str) -> None:
        """One that has itself gone back in time would wait for the lost ones."""
        with suppress(SkerryError):
            await homes.write(region, GIVE_WORD, Word(order.lost + order.given_up), MAP_TIMEOUT_S)

    async def obstacle() -> str | None:
        nonlocal last
        if order.lost:
            await asyncio.gather(
                *(
                    stop_waiting(r.name)
                    for r in topology.possible_homes()
                    if r.name not in order.lost
                )
            )
        standing = await homes.read(heir, STANDING, None)
        _learn(crew, [standing], crew.register.moves())
        table, coming = topology.slots, standing.coming
        if coming and (
            coming.is_logged
            or Order(coming.slots, coming.lost, coming.given_up, coming.trusted) == order
        ):
            return (last := standing.obstacle) or "It is copying their records."
        has_come = (table.home(slot) == heir and not table.is_moving(slot) for slot in order.slots)
        if all(has_come) and table.lost.issuperset(order.lost):
            return None
        if last:
            raise Conflict(f"The move to {heir} has stopped. {last} Run the command again.")
        await homes.write(heir, INHERIT, order)
        return "It has just begun."

    await crew.until(f"the move to {heir}", obstacle)


def _moves_of(standings: Collection[Standing]) -> list[Move]:
    return [move for each in standings for move in each.moves]


def _learn(crew: Crew, standings: Collection[Standing], known: Collection[Move]) -> None:
    moves = dict.fromkeys([*known, *_moves_of(standings)])
    if moves.keys() != {*crew.register.moves()}:
        crew.register.note_moves(moves)
    crew.operator.topology.set_moves(moves)


async def _strike_off(crew: Crew, names: Sequence[str]) -> None:
    """Retire those regions, which have no slots. Each of their sites joins the nearest other."""
    topology = crew.operator.topology
    if still := topology.slots.homes().intersection(names):
        raise Conflict(f"{listed(still)} has been given slots meanwhile. Run the command again.")
    await _tell_of_moves(crew, {home_of(topology, name).name for name in names})
    with crew.register.transaction():
        topology.put(*crew.register.groups())
        others = [region for region in topology.possible_homes() if region.name not in names]
        orphans = [each for each in crew.groups() if each.kind == "site" and each.region in names]
        for site in orphans:
            crew.save(replace(site, region=topology.nearest(site.name, others)[0].name))
        for name in names:
            if not (region := crew.register.group(name)).retired:
                crew.save(replace(region, retired=True))
                for member in region.members:
                    crew.register.remove_machine(member.name)
    await crew.publish()
    if orphans:
        await crew.brief(*(site.name for site in orphans), whole_map=True)


async def _tell_of_moves(crew: Crew, regions: Collection[str]) -> None:
    """The home of a region's record lets it retire only once it has heard from every heir."""
    operator = crew.operator

    async def tell(region: str, heir: Group) -> None:
        with suppress(SkerryError):
            await operator.homes.rpc.call_group(region, COPY_NOW, heir.name, MAP_TIMEOUT_S)

    heirs = operator.topology.homes()
    await asyncio.gather(*(tell(region, heir) for region in sorted(regions) for heir in heirs))


def _region(crew: Crew, name: str) -> Group:
    if (group := crew.register.group(name)).kind != "region":
        raise Invalid(f"{name} is a site, and this needs a region. See `skerry region list`.")
    return group


def _keepers(regions: list[Group]) -> list[str]:
    return [member.name for region in regions for member in region.members if member.keeps_index]


def _index_parts(crew: Crew, keepers: list[str]) -> set[IndexPart]:
    return {*map(crew.operator.topology.index_part_at, keepers)}


async def _running_parts(crew: Crew, regions: list[Group]) -> set[IndexPart]:
    """A node that is only in the register keeps nothing."""
    found = await crew.operator.statuses(_keepers(regions))
    return _index_parts(crew, [name for name in found if not isinstance(found[name], SkerryError)])
