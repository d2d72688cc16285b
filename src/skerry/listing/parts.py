"""Which part of a split index holds a project. See journal/design/split-index.md."""

from zlib import crc32

from skerry.listing.rows import Row, project_of
from skerry.net.topology import INDEX_PARTS, IndexPart, Topology


def part_of(project: bytes) -> int:
    return crc32(project) % INDEX_PARTS


def part_of_row(row: Row) -> int:
    return part_of(project_of(row))


def part_holding(topology: Topology, project_id: str) -> IndexPart:
    return None if None in topology.index_parts() else part_of(project_id.encode())


def is_in(part: IndexPart, project_id: str) -> bool:
    return part is None or part == part_of(project_id.encode())


def share_of(part: IndexPart) -> float:
    """Of an allowance that is for all projects together."""
    return 1 if part is None else 1 / INDEX_PARTS
