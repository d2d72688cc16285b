"""A region's table of moved ports. Each site reads only the rows of the ports that it has had.

So a move changes no plan, and is no news to the directory (journal/design/moved-ports.md).
"""

from collections.abc import Iterable, Iterator

from skerry.mapper import Reader, Transaction, encode_record, replace
from skerry.models.plans import Join, MovedPort, Moves, PortNews
from skerry.net.topology import Topology
from skerry.networks import moves
from skerry.networks.pieces import PARCEL_BYTES
from skerry.runtime.batches import until_full


def known(reader: Reader, project_id: str, port_ids: Iterable[str]) -> Moves:
    rows = reader.query(PortNews).where(project_id=project_id)
    found = (rows.where(port_id=port_id).first() for port_id in port_ids)
    return {row.port_id: row.move for row in found if row}


def any_news(reader: Reader, project_id: str) -> PortNews | None:
    return reader.query(PortNews).where(project_id=project_id).first()


def every_move(reader: Reader, project_id: str) -> dict[str, MovedPort]:
    rows = reader.query(PortNews).where(project_id=project_id)
    return {row.port_id: row.move for row in rows if row.move}


def note(
    tx: Transaction,
    topology: Topology,
    project_id: str,
    joins: dict[str, Join],
    news: Moves,
    version: int,
) -> None:
    """For each site that has had such a port. It changes `joins`."""
    rows = tx.query(PortNews).where(project_id=project_id)
    for at, (port_id, move) in enumerate(news.items(), version):
        sites = {row.site for row in rows.where(port_id=port_id)}
        sites.update(filter(None, (moves.first_site(topology, port_id), move.site if move else "")))
        for site in sorted(sites):
            row = PortNews(project_id=project_id, port_id=port_id, site=site, version=at, move=move)
            tx.put(row, deleted_at=None if move else at)
            if moves.is_served(topology, site):
                join = joins.get(site) or Join(project_id=project_id, site=site)
                joins[site] = replace(join, moved_at=at)
    deleted = rows.where(deleted_at__gte=0)
    # A deleted port has a row for each of its sites, which are usually two.
    if (too_many := deleted.count() - 2 * moves.MAX_DELETED) > 0:
        for row in deleted.limit(too_many).all():
            tx.delete(row)


def unheard(reader: Reader, join: Join, after: int) -> Iterator[PortNews]:
    if join.moved_at > after:
        rows = reader.query(PortNews).where(project_id=join.project_id, site=join.site)
        yield from rows.where(version__gt=after)


def page(reader: Reader, join: Join, after: int) -> tuple[Moves, int]:
    """Some of that site's news, and the version up to which it then has all."""
    rows = list(until_full(unheard(reader, join, after), _size_of, PARCEL_BYTES))
    has_more = rows and any(unheard(reader, join, rows[-1].version))
    return {row.port_id: row.move for row in rows}, rows[-1].version if has_more else join.moved_at


def _size_of(row: PortNews) -> int:
    return len(encode_record(row))
