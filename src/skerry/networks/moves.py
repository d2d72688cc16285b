"""A region's decisions about ports that follow their servers. Nothing here does any I/O.

A site freezes a free port, and offers it in each of its statements. In one transaction, the region
passes the port's address and allowance to the new site, and writes the port into the plan. Each of
the two sites then takes that plan and its own blocks in one transaction, which drops or stores the
port. The plan says where the port is until its site says that it has been deleted. It then keeps
the port's id, so that no site's backup brings the port back.
"""

from collections.abc import Iterable
from uuid import UUID

import msgspec
from msgspec.structs import replace

from skerry.models.plans import Join, MovedPort, Plan, Spans
from skerry.models.ports import Port
from skerry.models.servers import site_number_of
from skerry.net.topology import Topology
from skerry.networks import edits
from skerry.networks.allowances import allowance_of, with_more
from skerry.networks.blocks import spans
from skerry.networks.blocks.grants import with_blocks
from skerry.networks.blocks.holding import span_of
from skerry.networks.protocol import Statement

# This comes on top of the room for a plan's groups and networks.
MAX_MOVED_BYTES = edits.MAX_PLAN_BYTES // 2
# How many deletions of moved ports a plan remembers. Their ids take 72 kB.
MAX_DELETED = 4000


def without_deleted(topology: Topology, plan: Plan, site: str, deleted: dict[str, int]) -> Plan:
    """Nor with those that have gone with a retired site."""
    kept = {key: each for key, each in plan.moved.items() if is_served(topology, each.site)}
    gone = (k for k, each in kept.items() if (each.site, each.version) == (site, deleted.get(k)))
    return with_deleted(replace(plan, moved=kept), map(packed, gone))


def with_deleted(plan: Plan, packed_ids: Iterable[bytes]) -> Plan:
    if not (more := tuple(packed_ids)):
        return plan
    deleted = dict.fromkeys(plan.deleted + more)
    moved = {key: each for key, each in plan.moved.items() if packed(key) not in deleted}
    return replace(plan, moved=moved, deleted=tuple(deleted)[-MAX_DELETED:])


def packed(port_id: str) -> bytes:
    return UUID(port_id).bytes


def with_moves(
    topology: Topology, plan: Plan, joins: dict[str, Join], statement: Statement, version: int
) -> Plan:
    """For a statement that was made from the site's present blocks. It changes `joins`."""
    site, kept = statement.join.site, dict(plan.moved)
    plan = replace(plan, moved=kept)
    # Even if all stay, so that a late copy of this statement cannot move what has been thawed.
    joins[site] = with_blocks(joins[site], joins[site].blocks, after=joins[site])
    usable = edits.usable(plan).keys() - plan.closing.keys()
    for each in statement.leaving:
        port, known = each.port, kept.get(each.port.id)
        is_its_own = site == (known.site if known else first_site(topology, port.id))
        is_sound = port.can_follow and not port.floating and usable >= {*port.names, *port.needs}
        has_place = each.site != site and is_served(topology, each.site) and has_room(plan, port)
        is_held = has_address(joins[site], port) and allowance_of(joins[site], "port") > 0
        if is_its_own and is_sound and has_place and is_held:
            _hand_over(joins, site, each)
            kept[port.id] = replace(each, version=version)
    return plan


def has_room(plan: Plan, port: Port) -> bool:
    others = [each for each in plan.moved.values() if each.port.id != port.id]
    return len(msgspec.msgpack.encode((others, port))) <= MAX_MOVED_BYTES


def sites_in(topology: Topology, plan: Plan) -> tuple[str, ...]:
    """Those that have a moved port, or made one, and so are asked about it."""
    pairs = ((each.site, first_site(topology, port_id)) for port_id, each in plan.moved.items())
    return tuple(sorted({site for pair in pairs for site in pair if site}))


def parties(topology: Topology, old: dict[str, MovedPort], new: dict[str, MovedPort]) -> set[str]:
    """The sites that store, or are asked about, a port that has moved or gone between those."""
    changed = [key for key in old.keys() | new.keys() if old.get(key) != new.get(key)]
    sites = {moved[key].site for key in changed for moved in (old, new) if key in moved}
    return sites | set(filter(None, (first_site(topology, key) for key in changed)))


def first_site(topology: Topology, port_id: str) -> str | None:
    """The one that its id names, even if that has retired."""
    number = site_number_of(port_id)
    site = None if number is None else topology.site_by_number(number)
    return site.name if site else None


def is_served(topology: Topology, name: str) -> bool:
    site = topology.find(name)
    return site is not None and site.kind == "site" and not site.retired


def has_address(join: Join, port: Port) -> bool:
    return spans.has(join.blocks.get(port.network_id, ()), span_of(port)[0][0])


def _hand_over(joins: dict[str, Join], site: str, move: MovedPort) -> None:
    giver, key, address = joins[site], move.port.network_id, span_of(move.port)
    giver = replace(giver, returned=with_more(giver.returned, "port", 1))
    left = spans.without(giver.blocks[key], address)
    joins[site] = with_blocks(giver, giver.blocks | {key: left}, after=giver)
    give(giver.project_id, joins, move)


def give(project_id: str, joins: dict[str, Join], move: MovedPort) -> None:
    heir = joins.get(move.site) or Join(project_id=project_id, site=move.site)
    heir = replace(heir, granted=with_more(heir.granted, "port", 1), is_joined=True, has_ports=True)
    joins[move.site] = with_addresses(heir, move.port.network_id, span_of(move.port))


def with_addresses(join: Join, key: str, more: Spans) -> Join:
    held = spans.joined(join.blocks.get(key, ()) + more)
    return with_blocks(join, join.blocks | {key: held}, after=join)
