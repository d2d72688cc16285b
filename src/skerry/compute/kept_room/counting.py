"""Which of a project's servers count towards its reserve of room."""

from collections.abc import Iterator

from skerry.compute import claims
from skerry.mapper import Reader, Transaction
from skerry.models.kept_room import CountedServer, KeptRoom, RoomWanted, is_same
from skerry.models.servers import Server, ServerFlavor

ROWS_A_TRANSACTION = 200


def counts_as(reader: Reader, server: Server, flavor: ServerFlavor) -> bool:
    """Whether it has a whole place of that flavor, which it will either keep or give back.

    A resize on one host may end with either flavor, so it has that only if it claims both.
    """
    if server.host is None or server.status == "DELETED":
        return False
    if (move := server.move) is None:
        return is_same(server.flavor, flavor)
    held, old, new = claims.claims_of(reader, server), move.old_flavor, move.new_flavor
    if move.source != move.target:
        return any(is_same(move.flavor_on(claim.host), flavor) for claim in held)
    has_both = any(claim.reserved.covers(old.shape + new.shape) for claim in held)
    return has_both and (is_same(old, flavor) or is_same(new, flavor))


def note(tx: Transaction, wanted: RoomWanted, server: Server) -> bool:
    """Whether it has begun or ceased to count."""
    has_changed = False
    for flavor, _ in wanted:
        was_counted = tx.row(CountedServer, server.project_id, flavor.id, server.id) is not None
        if counts_as(tx, server, flavor) != was_counted:
            row = CountedServer(
                project_id=server.project_id, flavor_id=flavor.id, server_id=server.id
            )
            if was_counted:
                tx.delete(row)
            else:
                tx.put(row)
            has_changed = True
    return has_changed


def counted(
    reader: Reader, kept: KeptRoom, flavor: ServerFlavor, newer: dict[str, Server]
) -> Iterator[str]:
    """Their ids, with those that have a place first. `newer` stands in for the stored records."""

    def candidates() -> Iterator[str]:
        yield from (place.server_id for place in kept.places if place.server_id)
        yield from newer
        rows = reader.query(CountedServer).where(project_id=kept.project_id, flavor_id=flavor.id)
        yield from (row.server_id for row in rows)

    seen: set[str] = set()
    for server_id in candidates():
        server = newer.get(server_id) or reader.get(Server, server_id)
        if server and server_id not in seen and counts_as(reader, server, flavor):
            seen.add(server_id)
            yield server_id


def is_stale(reader: Reader, row: CountedServer) -> bool:
    """Its reserve has changed, or a leader of 0.7.0 has changed its server."""
    kept, server = reader.get(KeptRoom, row.project_id), reader.get(Server, row.server_id)
    if kept is None or server is None:
        return True
    return not any(f.id == row.flavor_id and counts_as(reader, server, f) for f, _ in kept.wanted)


def forget(rows: list[CountedServer], tx: Transaction) -> None:
    for row in rows:
        if is_stale(tx, row):
            tx.delete(row)
