"""Refusing what is not safe while machines run different releases.

A machine that does not answer is passed over, or one cut site would stop every repair. No command
lets the fleet move on while a machine that does answer is two releases behind.
"""

from collections.abc import Iterable

from skerry.net.topology import Group
from skerry.node.care.orders import CARE, Inspect
from skerry.node.version import OLDEST_BESIDE, VERSION, is_older
from skerry.operator.connection import STATUS_TIMEOUT_S
from skerry.operator.install.inventory import Machine
from skerry.operator.repair.crew import Crew, listed
from skerry.runtime.errors import Conflict, Unavailable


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


def are_present(versions: dict[str, str]) -> bool:
    return not _older(versions, VERSION)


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
