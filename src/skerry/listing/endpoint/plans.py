"""Where a query's rows come from while all is well. A page follows it, and `explain` prints it."""

from typing import NamedTuple

from skerry.listing.query import ListQuery
from skerry.mapper.conditions import Condition
from skerry.mapper.plan import Plan
from skerry.net.topology import Group, Topology


class Route(NamedTuple):
    # Bit n is set if site n is listed.
    sites: int
    # The site that answers for itself, if any. An index does for the rest, and if that one cannot.
    home: Group | None


def route_of(query: ListQuery, topology: Topology, own: Group, every_site: int) -> Route:
    if query.site is None:
        return Route(every_site, own)
    zone = topology.find(query.site)
    if zone is None or zone.kind != "site" or zone.retired:
        return Route(0, None)
    if zone.name != own.name and not topology.may_have_served(zone):
        return Route(0, None)
    # Only an index knows when another site's changes arrived.
    return Route(
        1 << zone.number, zone if zone.name == own.name or not query.is_by_change else None
    )


def plan_of(query: ListQuery, route: Route, own: Group) -> Plan:
    (sites, home), at_index = route, "at the nearest index node, 1 hop"
    if home is None:
        place = at_index if sites else "at no site, 0 hops"
    elif query.site is None or query.updated_at__gte is not None:
        place = f"{at_index}, merged with {home.name}'s own rows"
    else:
        place = f"at {home.name}, {'0 hops' if home.name == own.name else '1 hop'}"
    bounds = [] if query.project_id is None else [Condition("project_id", "eq", query.project_id)]
    index = ["server", *(bound.field for bound in bounds)]
    index += [] if query.is_by_id else query.sort.split(",")
    steps: dict[str, list[str]] = {}
    for condition in query.conditions():
        is_poll = (condition.field, condition.how) == ("updated_at", "gte")
        how = "look up" if is_poll or condition.field in query.looked_up else "test"
        steps.setdefault(how, []).append(f"{condition}{' or arrived since' * is_poll}")
    then = [f"{how} {' and '.join(terms)} there" for how, terms in sorted(steps.items())]
    then += ["the same among the deleted"] * query.with_deleted
    return Plan(".".join(index), bounds, query.descending, then, place)
