"""What `skerry doctor` says of a site's sets."""

from collections.abc import Iterator

from skerry.compute.orders import Finding
from skerry.compute.sets.planning import SetAtSite, Timing, is_active
from skerry.mapper import Homes, Reader
from skerry.mapper.ages import some_of
from skerry.models.server_sets import ServerSet, SetMember


def check_sets(homes: Homes, reader: Reader) -> Iterator[Finding | None]:
    ids: dict[str, None] = {}
    for member in reader.query(SetMember):
        ids[member.set_id] = None
        yield None
    for wish in reader.query(ServerSet):
        if wish.wanted_at(homes.site):
            ids[wish.id] = None
        yield None
    for set_id in ids:
        yield _finding(set_id, SetAtSite(homes, reader, set_id))


def _finding(set_id: str, found: SetAtSite) -> Finding | None:
    if not (found.is_here and (plan := found.plan(Timing())).is_trouble):
        return None
    if found.wish is None:
        left = some_of([server.id for server in found.members])
        return Finding("lost_set", set_id, f"This server set made {left}. {plan.reason}")
    active = sum(map(is_active, found.members))
    message = f"This server set has {active} of {found.wanted} ACTIVE. {plan.reason}"
    return Finding("short_set", set_id, message)
