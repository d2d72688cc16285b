"""A region's decisions about ports that follow their servers. Nothing here does any I/O.

A site freezes a free port, and offers it in each of its statements. In one transaction, the region
passes the port's address and allowance to the new site, and notes where the port is (`places.py`).
Each of the two sites then takes that news and its own blocks in one transaction, which drops or
stores the port. The note stays until the port's site says that it has been deleted. The region
then keeps the port's id, so that no site's backup brings the port back.
"""

from collections.abc import Iterable
from uuid import UUID

import msgspec
from msgspec.structs import replace

from skerry.models.plans import Join, MovedPort, Moves, Plan, Spans
from skerry.models.ports import Port
from skerry.models.servers import site_number_of
from skerry.net.topology import Topology
from skerry.networks import edits
from skerry.networks.allowances import allowance_of, with_more
from skerry.networks.blocks import spans
from skerry.networks.blocks.grants import with_blocks
from skerry.networks.blocks.holding import span_of
from skerry.networks.protocol import Statement

# Of a plan that 0.8.0 must read. This comes on top of the room for its groups and networks.
MAX_MOVED_BYTES = edits.MAX_PLAN_BYTES // 2
# How many deletions of a project's moved ports its region remembers.
MAX_DELETED = 4000


def in_plan(plan: Plan) -> Moves:
    return {**{str(UUID(bytes=each)): None for each in plan.deleted}, **plan.moved}


def with_news(plan: Plan, news: Moves) -> Plan:
    moved = {key: move for key, move in news.items() if move}
    deleted = (packed(key) for key in news if key not in moved)
    return with_deleted(replace(plan, moved=plan.moved | moved), deleted)


def with_deleted(plan: Plan, packed_ids: Iterable[bytes]) -> Plan:
    if not (more := tuple(packed_ids)):
        return plan
    deleted = dict.fromkeys(plan.deleted + more)
    moved = {key: each for key, each in plan.moved.items() if packed(key) not in deleted}
    return replace(plan, moved=moved, deleted=tuple(deleted)[-MAX_DELETED:])


def packed(port_id: str) -> bytes:
    return UUID(port_id).bytes


def decide(
    topology: Topology,
    plan: Plan,
    known: Moves,
    joins: dict[str, Join],
    statement: Statement,
    version: int,
) -> Moves:
    """For a statement that was made from the site's present blocks. It changes `joins`."""
    site, news = statement.join.site, Moves()
    for key, brought_at in statement.deleted.items():
        if (last := known.get(key)) and (last.site, last.version) == (site, brought_at):
            news[key] = None
    if not statement.leaving:
        return news
    # Even if all stay, so that a late copy of this statement cannot move what has been thawed.
    joins[site] = with_blocks(joins[site], joins[site].blocks, after=joins[site])
    usable = edits.usable(plan).keys() - plan.closing.keys()
    is_full = len(msgspec.msgpack.encode(plan.moved)) > MAX_MOVED_BYTES
    for each in statement.leaving:
        port, last = each.port, known.get(each.port.id)
        is_its_own = site == (last.site if last else first_site(topology, port.id))
        is_sound = port.can_follow and not port.floating and usable >= {*port.names, *port.needs}
        has_place = each.site != site and is_served(topology, each.site) and not is_full
        is_held = has_address(joins[site], port) and allowance_of(joins[site], "port") > 0
        if is_its_own and is_sound and has_place and is_held:
            _hand_over(joins, site, each)
            news[port.id] = replace(each, version=version)
    return news


def sites_in(topology: Topology, plan: Plan) -> tuple[str, ...]:
    """Those that have one of its moved ports, or made one, and so are asked about it."""
    pairs = ((each.site, first_site(topology, port_id)) for port_id, each in plan.moved.items())
    return tuple(sorted({site for pair in pairs for site in pair if site}))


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
