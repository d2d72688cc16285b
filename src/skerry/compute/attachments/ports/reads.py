"""Reads of a site's stored ports and floating addresses."""

from functools import partial
from typing import TypeVar

from skerry.compute.attachments.ports import orders
from skerry.compute.attachments.ports.orders import Bound, Found, Scan
from skerry.compute.site.settings import require_all_known
from skerry.directory import Tokens
from skerry.mapper import Homes, Reader, encode_record
from skerry.models.plans import Counts
from skerry.models.ports import FloatingRow, PortRow
from skerry.models.servers import Server
from skerry.net.rpc import any_node
from skerry.networks.shares import share_of

R = TypeVar("R", PortRow, FloatingRow)

# About ten milliseconds of work.
MAX_ROWS_READ = 2000


def serve_reads(homes: Homes, tokens: Tokens) -> None:
    scan = partial(_scan, homes.site, tokens)

    def ports(reader: Reader, asked: Scan) -> Found:
        rows, reached = scan(reader, PortRow, asked)
        return Found([(row, is_active(reader, row)) for row in rows], reached=reached)

    def floating(reader: Reader, asked: Scan) -> Found:
        rows, reached = scan(reader, FloatingRow, asked)
        return Found(floating=[bound(reader, row) for row in rows], reached=reached)

    def counts(reader: Reader, asked: tuple[str, str]) -> Counts:
        tokens.check(asked[0]).require("reader", asked[1])
        require_all_known(reader, homes.site)
        return share_of(reader, asked[1]).used

    homes.serve_read(orders.PORTS, ports, any_node)
    homes.serve_read(orders.FLOATING, floating, any_node)
    homes.serve_read(orders.COUNTS, counts, any_node)


def is_active(reader: Reader, row: PortRow) -> bool:
    server = reader.get(Server, row.server_id) if row.server_id else None
    return server is not None and server.power == "running"


def bound(reader: Reader, row: FloatingRow) -> Bound:
    at = reader.get(PortRow, row.port_id)
    return Bound(row, at.port.address, at.server_id) if at else Bound(row, "", "")


def _scan(
    site: str, tokens: Tokens, reader: Reader, kind: type[R], scan: Scan
) -> tuple[list[R], str | None]:
    caller = tokens.check(scan.token)
    require_all_known(reader, site)
    if scan.ids:
        named = filter(None, (reader.get(kind, each) for each in scan.ids))
        return [row for row in named if caller.has("reader", row.project_id)], None
    caller.require("admin" if scan.project_id is None else "reader", scan.project_id)
    query = reader.query(kind).order_by("-" * scan.is_descending + "id")
    if scan.project_id is not None:
        query = query.where(project_id=scan.project_id)
    if scan.after is not None:
        query = query.where(**{"id__lt" if scan.is_descending else "id__gt": scan.after})
    found, needles = [], [[text.encode() for text in texts] for texts in scan.needles]
    for count, row in enumerate(query, 1):
        stored = encode_record(row) if needles else b""
        if all(any(text in stored for text in texts) for texts in needles):
            found.append(row)
        if len(found) == scan.limit or count == MAX_ROWS_READ:
            return found, row.id
    return found, None
