"""What the directory says of a plan: one record, or for a large plan a head and its parts.

Every site of the fleet is sent each record that an edit changes, so none may grow with the plan.
Parts are logged before their head, and neither is sent ahead in a preview. So a site's parts are
never older than its head, though they may be newer (journal/design/cheap-edits.md).
"""

import hashlib
from collections.abc import Iterator
from typing import Any

import msgspec

from skerry.mapper import Reader, replace
from skerry.models.plans import MARK_BYTES, NamesPart, NetworkNames

PARTS = 32
_TABLES = ("groups", "networks", "network_names")
# Of those tables and the marks, in one record.
LARGEST_WHOLE_BYTES = 1500


def find_names(reader: Reader, project_id: str) -> NetworkNames | None:
    head = reader.get(NetworkNames, project_id)
    if head is None or not head.has_parts:
        return head
    parts = reader.query(NamesPart).where(project_id=project_id).all()
    tables: dict[str, Any] = {name: {} for name in _TABLES}
    for name, table in tables.items():
        for part in parts:
            table.update(getattr(part, name))
    return replace(head, marks=b"".join(part.marks for part in parts), **tables)


def is_large(names: NetworkNames) -> bool:
    listed = names.marks, *(getattr(names, name) for name in _TABLES)
    return len(msgspec.msgpack.encode(listed)) > LARGEST_WHOLE_BYTES


def without_parts(names: NetworkNames) -> NetworkNames:
    tables: dict[str, Any] = {name: {} for name in _TABLES}
    return replace(names, marks=b"", **tables) if names.has_parts else names


def changed_parts(reader: Reader, names: NetworkNames) -> Iterator[NamesPart]:
    """Those of these names that differ from the stored ones."""
    if not names.has_parts:
        return
    parts = [NamesPart(project_id=names.project_id, number=str(n)) for n in range(PARTS)]
    marks = [list[bytes]() for _ in parts]
    for name in _TABLES:
        for key, value in getattr(names, name).items():
            getattr(parts[_part_of(key)], name)[key] = value
    for at in range(0, len(names.marks), MARK_BYTES):
        marks[names.marks[at] % PARTS].append(names.marks[at : at + MARK_BYTES])
    for part, its_marks in zip(parts, marks, strict=True):
        old = reader.get(NamesPart, part.project_id, part.number)
        new = replace(part, marks=b"".join(its_marks))
        if old is None or replace(old, sequence=0, revision=0) != new:
            yield new


def _part_of(key: str) -> int:
    return hashlib.sha256(key.encode()).digest()[0] % PARTS
