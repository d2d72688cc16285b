"""Refusing what is not safe while machines run different releases.

A machine that does not answer is passed over, or one cut site would stop every repair. No command
lets the fleet move on while a machine that does answer is two releases behind.
"""

import asyncio
from collections.abc import Iterable
from contextlib import suppress

from skerry.directory.editor import Editor
from skerry.directory.ticks import first_tick_of
from skerry.models.directory import Tick
from skerry.net.topology import Group
from skerry.node.care.orders import CARE, Inspect
from skerry.node.version import OLDEST_BESIDE, VERSION, is_older
from skerry.operator.connection import STATUS_TIMEOUT_S
from skerry.operator.install.inventory import Machine
from skerry.operator.repair.crew import Crew, listed
from skerry.runtime.errors import Conflict, OutcomeUnknown, Unavailable
from skerry.runtime.release import V0_8, V0_9


async def of_nodes(crew: Crew, groups: Iterable[Group] = ()) -> dict[str, str]:
    """In those groups, or in the whole fleet."""
    nodes = [machine for machine in crew.machines(groups or crew.groups()) if machine.group]
    return await of_machines(crew, nodes)


async def of_machines(crew: Crew, machines: Iterable[Machine]) -> dict[str, str]:
    async def ask(machine: Machine) -> str:
        if machine.group:
            return (await crew.rpc.call(machine.name, CARE, Inspect(), STATUS_TIMEOUT_S)).version
        return (await crew.order(machine, Inspect())).version

    return (await crew.each(machines, ask))[0]


def refuse_too_old(versions: dict[str, str]) -> None:
    if old := _older(versions, OLDEST_BESIDE):
        raise Conflict(
            f"Version {VERSION} cannot run beside anything older than {OLDEST_BESIDE}, and found "
            f"{old}. Nothing was changed. First upgrade the whole fleet to {OLDEST_BESIDE}, with "
            "that version's own `skerry restart`. Or stop every node, install this version, start "
            "them all, and run `skerry restart`."
        )


async def refuse_unfinished_upgrade(crew: Crew) -> None:
    """A silent group may have kept the last upgrade from ending, though every node heard is new."""
    with suppress(Unavailable, OutcomeUnknown):
        if all(tick and tick.format < V0_8 for tick in await _ticks(crew)):
            raise Conflict(
                f"The upgrade to {OLDEST_BESIDE} has not ended at every site and region. Nothing "
                f"was changed. With {OLDEST_BESIDE}, upgrade or retire each one that `skerry "
                "doctor` names. Then run this again."
            )


async def _ticks(crew: Crew) -> list[Tick | None]:
    topology, editor = crew.operator.topology, Editor(crew.operator.homes)
    asked = (editor.fetch(Tick, (first_tick_of(topology, home.name),)) for home in topology.homes())
    return [tick for tick, _ in await asyncio.gather(*asked)]


async def require_ready_for_hubs(crew: Crew, added: Iterable[Group]) -> None:
    """An older node drops a hub's parent from its map. A fleet that has yet to run has none."""
    groups = crew.register.groups()
    is_first = any(g.parent for g in added) and not any(g.parent for g in groups)
    has_run = any(group.kind == "region" and group.is_enrolled for group in groups)
    if is_first and has_run and all(tick and tick.format < V0_9 for tick in await _ticks(crew)):
        raise Conflict(
            f"Hubs need version {VERSION} at every site and region. Nothing was imported. Upgrade "
            "or retire each one that `skerry doctor` names, and then run this again."
        )


def require_present(versions: dict[str, str], operation: str) -> None:
    if old := _older(versions, VERSION):
        raise Conflict(
            f"{operation} is safe only with version {VERSION}, and found {old}. Nothing was "
            "changed. Install this version there and run `skerry restart`. If a group is not "
            "serving, restart its nodes with their service manager."
        )


async def require_ready_for_split(crew: Crew, added: Iterable[Group]) -> None:
    """An older node drops the index's parts from its map, and a split cannot be undone.

    A region's silent node is not passed over, as an old index could list a part as the whole.
    """
    groups = crew.register.groups()
    if any(g.index_parts for g in groups) or not any(g.index_parts for g in added):
        return
    nodes = [machine for machine in crew.machines(groups) if machine.group]
    require_present(found := await of_machines(crew, nodes), "An import that splits the index")
    if silent := [node.name for node in nodes if node.role == "region" and node.name not in found]:
        raise Unavailable(
            "An import that splits the index must check the version of every region's node, and "
            f"{listed(silent)} did not answer. Nothing was changed. Start or replace those first."
        )


def _older(versions: dict[str, str], than: str) -> str:
    return listed(f"{found} at {name}" for name, found in versions.items() if is_older(found, than))
