"""Where moved ports are, once a region has lost its deposits. Nothing here does any I/O.

A site acts on a move or hears of a deletion only by storing a copy of the plan, and versions only
rise. So the latest copy anywhere has every move that took effect, whatever the directory knows. Any
later one can be forgotten, as its port is still frozen where it was.

A site that has gone back too may have lost the latest copy. So a port stays with its address if a
site surely has that, and only otherwise does the address go to where that copy has the port.
"""

from msgspec.structs import replace

from skerry.models.plans import Join, MovedPort, Plan
from skerry.net.topology import Topology
from skerry.networks import moves
from skerry.networks.blocks.grants import apart_from


def latest(*copies: Plan) -> Plan:
    """The moves of the latest, without the ports that any knows to be deleted."""
    in_turn = sorted(copies, key=lambda each: each.version)
    last = Plan(version=in_turn[-1].version, moved=in_turn[-1].moved)
    return moves.with_deleted(last, (port for each in in_turn for port in each.deleted))


def placed(
    topology: Topology, project_id: str, plan: Plan, joins: dict[str, Join], version: int
) -> Plan:
    """Each moved port is then at the one site that has its address. It changes `joins`."""
    told = {each.port.id: each for join in joins.values() for each in join.arrived}
    moved, deleted = dict[str, MovedPort](), set(plan.deleted)
    # The youngest first, as it got its address after any other port with that address had gone.
    for key, move in sorted((told | plan.moved).items(), reverse=True):
        if move.port.network_id not in plan.items or moves.packed(key) in deleted:
            continue
        holder = next((site for site in joins if moves.has_address(joins[site], move.port)), None)
        if holder:
            is_known = holder == move.site and key in plan.moved
            moved[key] = move if is_known else replace(move, site=holder, version=version)
        elif key in plan.moved and moves.is_served(topology, move.site):
            moves.give(project_id, joins, move)
            moved[key] = move
    for site in sorted(joins, key=lambda site: joins[site].rank, reverse=True):
        for key, free in apart_from(joins[site].doubted, joins.values()).items():
            if free and key in plan.items:
                joins[site] = moves.with_addresses(joins[site], key, free)
        joins[site] = replace(joins[site], doubted={}, arrived=(), rank=(0, False, ""))
    return replace(plan, moved=moved)
