"""Finding, filling and emptying a project's places. It alone changes `Host.kept`.

Every first boot claims its room through `take`, and every later change of a server passes through
`follow`. So room returns to its reserve in the transaction that frees it.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable
from itertools import islice

from skerry.compute.attachments.pins.wishes import wish_of
from skerry.compute.kept_room import counting, opening
from skerry.compute.kept_room.packing import packed
from skerry.compute.launching.demands import promised
from skerry.compute.launching.placement import suitable
from skerry.directory.catalog import is_flavor_for
from skerry.mapper import Reader, Transaction, replace
from skerry.models.directory import Flavor
from skerry.models.hosts import Host
from skerry.models.kept_room import KeptRoom, Place, RoomWanted, is_same
from skerry.models.servers import Server, ServerFlavor, Shape
from skerry.runtime.errors import Invalid


def empty_for(
    reader: Reader,
    project_id: str,
    flavor: ServerFlavor,
    among: Callable[[Host], bool] = lambda _: True,
) -> int:
    """How many such servers fit into room that no other project sees."""
    names = opening.empty_places(reader, project_id, flavor).elements()
    hosts = (reader.get(Host, name) for name in names)
    return sum(host.takes_guests and among(host) for host in hosts if host)


def take(tx: Transaction, server: Server, host: Host) -> Host:
    """Just before a first boot claims room on that host. Returns the host's current record."""
    kept = tx.get(KeptRoom, server.project_id)
    if kept is None or (kind := kept.kind_of(server.flavor)) is None:
        return host
    counting.note(tx, kept.wanted, server)
    # If it has failed on another host, the place that it had there is found again as it is saved.
    places = [Place(kind) if place.server_id == server.id else place for place in kept.places]
    unused = [n for n, place in enumerate(places) if place.kind == kind and not place.server_id]
    unused.sort(key=lambda n: (places[n].host != host.name, places[n].host is not None))
    for n in unused:
        # A host that has shrunk may keep more than it has, and so must give up several.
        is_first, name = n == unused[0], places[n].host
        if not is_first and (name != host.name or host.has_room_for(server.flavor.shape)):
            break
        places[n] = Place(kind, server.id if is_first else None)
        if name and (keeper := tx.get(Host, name)):
            keeper = tx.put(opening.without(tx, keeper, server.flavor.shape))
            host = keeper if name == host.name else host
    if unused:
        tx.put(kept, places=tuple(places))
    return host


def follow(tx: Transaction, server: Server) -> None:
    """Before a server's record is replaced with this one or deleted, and after its claims are."""
    if (kept := tx.get(KeptRoom, server.project_id)) is None:
        return
    stored = tx.get(Server, server.id) or server
    may_free_room = stored.move or stored.host != server.host or server.status == "DELETED"
    if counting.note(tx, kept.wanted, server) or may_free_room:
        _store(tx, kept, Arrangement(tx, kept, kept.wanted, [server]).spread())


def needs_room_of(reader: Reader, server: Server) -> bool:
    """Whether its reserve would go short if it became something else on the same room."""
    kept = reader.get(KeptRoom, server.project_id)
    if kept is None or all(place.server_id != server.id for place in kept.places):
        return False
    left = Arrangement(reader, kept, kept.wanted, [replace(server, host=None)])
    kind = kept.kind_of(server.flavor)
    return kind is not None and Place(kind) in left.spread(but_for=server.host).places


def settle(tx: Transaction, project_id: str, wanted: RoomWanted, found: list[Server]) -> None:
    kept = tx.get(KeptRoom, project_id) or KeptRoom(project_id=project_id)
    for server in found:
        counting.note(tx, wanted, server)
    _store(tx, kept, Arrangement(tx, kept, wanted).best())


class Arrangement:
    """A place stays with its server, or on its host, for as long as it can."""

    def __init__(
        self, reader: Reader, kept: KeptRoom, wanted: RoomWanted, newer: Iterable[Server] = ()
    ) -> None:
        """`newer` stands in for the stored records of those servers."""
        hosts = reader.query(Host).all()
        is_real, own = any(host.real_guests for host in hosts), _by_host([kept])
        hosts = [host for host in hosts if host.real_guests == is_real and not host.is_failing]
        self._whole = {h.name: opening.without(reader, h, own[h.name]).free for h in hosts}
        self._free, self._shapes = dict(self._whole), [flavor.shape for flavor, _ in wanted]
        tests = (_takes_launches(reader, kept.project_id, flavor) for flavor, _ in wanted)
        self._suiting = [{host.name for host in hosts if test(host)} for test in tests]
        by_id, places = {server.id: server for server in newer}, list[Place]()
        for kind, (flavor, count) in enumerate(wanted):
            ids = islice(counting.counted(reader, kept, flavor, by_id), count)
            found, former = [Place(kind, server_id) for server_id in ids], kept.kind_of(flavor)
            for name in (p.host for p in kept.places if p.host and p.kind == former):
                if len(found) < count and (place := self._on(self._free, [name], kind)).host:
                    found.append(place)
            places += found + [Place(kind)] * (count - len(found))
        places.sort(key=lambda place: -wanted[place.kind][0].vcpus)
        # With only those of its places that a launch could still use.
        self.present = replace(kept, wanted=wanted, places=tuple(places))

    def spread(self, but_for: str | None = None) -> KeptRoom:
        """With the missing places on the emptiest hosts, so that one host's death takes few."""
        free = {name: room for name, room in self._free.items() if name != but_for}
        found = (
            p if p.server_id or p.host else self._on(free, free, p.kind)
            for p in self.present.places
        )
        return replace(self.present, places=tuple(found))

    def best(self) -> KeptRoom:
        """Spread if they all fit so, or else with every empty place packed afresh."""
        spread = self.spread()
        if not spread.lacking or len(spread.wanted) == 1:
            return spread
        kinds = [place.kind for place in spread.places if not place.server_id]
        counts = tuple(map(kinds.count, range(len(spread.wanted))))
        if (empty := packed(self._whole, self._shapes, self._suiting, counts)) is None:
            return spread
        return replace(spread, places=(*(p for p in spread.places if p.server_id), *empty))

    def _on(self, free: dict[str, Shape], names: Iterable[str], kind: int) -> Place:
        shape = self._shapes[kind]
        roomy = [name for name in names if name in self._suiting[kind] and free[name].covers(shape)]
        if name := max(roomy, key=lambda name: free[name].vcpus, default=None):
            free[name] -= shape
        return Place(kind, host=name)


def _takes_launches(reader: Reader, project_id: str, kept: ServerFlavor) -> Callable[[Host], bool]:
    """By the flavor as a launch would get it now. No host keeps room that no launch could use."""
    if (listed := reader.get(Flavor, kept.id)) is None:
        return suitable(reader, kept)  # It has yet to reach this site.
    try:
        flavor = promised(listed)
    except Invalid:
        return lambda _: False
    is_offered = not listed.deleted and is_flavor_for(project_id, listed)
    if is_offered and is_same(flavor, kept) and not wish_of(flavor):
        return suitable(reader, flavor)
    return lambda _: False


def _store(tx: Transaction, before: KeptRoom, after: KeptRoom) -> None:
    """A host's total is counted afresh, as the host may have been removed and enrolled again."""
    if not after.places:
        tx.delete(before)
    elif after != before:
        tx.put(after)
    totals = _by_host(tx.query(KeptRoom))
    for name in _by_host([before, after]):
        if (host := tx.get(Host, name)) and host.kept != totals.get(name):
            tx.put(opening.keeping(tx, host, totals.get(name)))


def _by_host(rows: Iterable[KeptRoom]) -> defaultdict[str, Shape]:
    totals = defaultdict[str, Shape](Shape)
    for kept in rows:
        for place in kept.places:
            if place.host:
                totals[place.host] += kept.flavor_of(place).shape
    return totals
