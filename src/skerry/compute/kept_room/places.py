"""Finding, filling and emptying a project's places. It alone changes `Host.kept`."""

from collections import defaultdict
from collections.abc import Iterable

from skerry.compute.launching.placement import suitable
from skerry.compute.site.settings import settings_of
from skerry.mapper import Reader, Transaction, replace
from skerry.models.hosts import Host
from skerry.models.kept_room import KeptRoom, Place, RoomWanted
from skerry.models.servers import Server, ServerFlavor, Shape


def empty_for(reader: Reader, project_id: str, flavor: ServerFlavor) -> int:
    """How many such servers fit into room that no other project sees."""
    kept = reader.get(KeptRoom, project_id) or KeptRoom(project_id=project_id)
    hosts = (reader.get(Host, p.host) for p in kept.places if p.host and _is_for(kept, p, flavor))
    return sum(host.takes_guests for host in hosts if host)


def open_to(tx: Transaction, kept: KeptRoom, flavor: ServerFlavor) -> None:
    """Before its project's launch, in whose transaction `fill` must follow."""
    places = (replace(p, host=None) if _is_for(kept, p, flavor) else p for p in kept.places)
    _store(tx, kept, replace(kept, places=tuple(places)))


def fill(tx: Transaction, project_id: str, new_servers: Iterable[Server] = ()) -> None:
    """After the project has gained or lost a server, before any other can take that room."""
    if kept := tx.get(KeptRoom, project_id):
        _store(tx, kept, arranged(tx, kept, kept.wanted, new_servers))


def settle(tx: Transaction, project_id: str, wanted: RoomWanted, found: Iterable[Server]) -> None:
    kept = tx.get(KeptRoom, project_id) or KeptRoom(project_id=project_id)
    _store(tx, kept, arranged(tx, kept, wanted, found))


def arranged(
    reader: Reader, kept: KeptRoom, wanted: RoomWanted, new_servers: Iterable[Server] = ()
) -> KeptRoom:
    """As it should be now. A place stays with its server, or on its host, for as long as it can."""
    held = (reader.get(Server, place.server_id) for place in kept.places if place.server_id)
    servers = {server.id: server for server in (*held, *new_servers) if server and server.host}
    hosts = reader.query(Host).all()
    is_real = any(host.real_guests for host in hosts)
    hosts = [host for host in hosts if host.real_guests == is_real and not host.is_failing]
    own = _by_host([kept])
    free = {host.name: _free_without(reader, host, own[host.name]) for host in hosts}
    suits = [suitable(reader, flavor) for flavor, _ in wanted]
    suiting = [dict.fromkeys(host.name for host in hosts if test(host)) for test in suits]

    def on_one_of(names: Iterable[str], kind: int) -> Place:
        """The emptiest, so that one host's death takes few places."""
        shape = wanted[kind][0].shape
        roomy = [name for name in names if name in suiting[kind] and free[name].covers(shape)]
        if name := max(roomy, key=lambda name: free[name].vcpus, default=None):
            free[name] -= shape
        return Place(kind, host=name)

    places: list[Place] = []
    for kind, (flavor, count) in enumerate(wanted):
        own_kind = [Place(kind, s.id) for s in servers.values() if has_flavor(s, flavor)][:count]
        for name in (p.host for p in kept.places if p.host and _is_for(kept, p, flavor)):
            if len(own_kind) < count and (place := on_one_of([name], kind)).host:
                own_kind.append(place)
        places += own_kind + [Place(kind)] * (count - len(own_kind))
    places.sort(key=lambda place: -wanted[place.kind][0].vcpus)
    found = (p if p.server_id or p.host else on_one_of(free, p.kind) for p in places)
    return replace(kept, wanted=wanted, places=tuple(found))


def _store(tx: Transaction, before: KeptRoom, after: KeptRoom) -> None:
    """A host's total is counted afresh, as the host may have been removed and enrolled again."""
    if not after.places:
        tx.delete(before)
    elif after != before:
        tx.put(after)
    totals = _by_host(tx.query(KeptRoom))
    for name in _by_host([before, after]):
        if (host := tx.get(Host, name)) and host.kept != totals.get(name):
            tx.put(_keeping(tx, host, totals.get(name)))


def _keeping(reader: Reader, host: Host, kept: Shape | None) -> Host:
    host = replace(host, kept=kept)
    return replace(host, capacity=host.capacity_at(settings_of(reader, host.site).ratios))


def _free_without(reader: Reader, host: Host, own: Shape) -> Shape:
    return (
        _keeping(reader, host, (host.kept - own).at_least(Shape())).free if host.kept else host.free
    )


def _by_host(rows: Iterable[KeptRoom]) -> defaultdict[str, Shape]:
    totals = defaultdict[str, Shape](Shape)
    for kept in rows:
        for place in kept.places:
            if place.host:
                totals[place.host] += kept.flavor_of(place).shape
    return totals


def has_flavor(server: Server, flavor: ServerFlavor) -> bool:
    """Until a resize is confirmed, it still has the room of its old flavor."""
    held = (server.move.old_flavor, server.move.new_flavor) if server.move else (server.flavor,)
    return any(_is_same(each, flavor) for each in held)


def _is_for(kept: KeptRoom, place: Place, flavor: ServerFlavor) -> bool:
    return _is_same(kept.flavor_of(place), flavor)


def _is_same(one: ServerFlavor, other: ServerFlavor) -> bool:
    return (one.id, one.shape) == (other.id, other.shape)
