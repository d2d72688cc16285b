"""What the directory says of a plan: one record, or for a large plan a head and its parts.

Every site of the fleet is sent each record that an edit changes, so none may grow with the plan.
Parts are logged before their head, and neither is sent ahead in a preview. So a site's parts are
never older than its head, though they may be newer (journal/design/cheap-edits.md).
"""

import hashlib
from collections.abc import Iterator

import msgspec

from skerry.mapper import Reader, replace
from skerry.models.plans import MARK_BYTES, NamesPart, NetworkNames

PARTS = 32
# Of groups, networks and marks in one record.
LARGEST_WHOLE_BYTES = 1500


def find_names(reader: Reader, project_id: str) -> NetworkNames | None:
    head = reader.get(NetworkNames, project_id)
    if head is None or not head.has_parts:
        return head
    parts = reader.query(NamesPart).where(project_id=project_id).all()
    return replace(
        head,
        groups={key: name for part in parts for key, name in part.groups.items()},
        networks={key: hints for part in parts for key, hints in part.networks.items()},
        marks=b"".join(part.marks for part in parts),
        network_names={key: name for part in parts for key, name in part.network_names.items()},
    )


def is_large(names: NetworkNames) -> bool:
    listed = names.groups, names.networks, names.marks, names.network_names
    return len(msgspec.msgpack.encode(listed)) > LARGEST_WHOLE_BYTES


def without_parts(names: NetworkNames) -> NetworkNames:
    if not names.has_parts:
        return names
    return replace(names, groups={}, networks={}, marks=b"", network_names={})


def changed_parts(reader: Reader, names: NetworkNames) -> Iterator[NamesPart]:
    """Those of these names that differ from the stored ones."""
    if not names.has_parts:
        return
    parts = [NamesPart(project_id=names.project_id, number=str(n)) for n in range(PARTS)]
    marks = [list[bytes]() for _ in parts]
    for key, name in names.groups.items():
        parts[_part_of(key)].groups[key] = name
    for key, hints in names.networks.items():
        parts[_part_of(key)].networks[key] = hints
    for key, name in names.network_names.items():
        parts[_part_of(key)].network_names[key] = name
    for at in range(0, len(names.marks), MARK_BYTES):
        marks[names.marks[at] % PARTS].append(names.marks[at : at + MARK_BYTES])
    for part, its_marks in zip(parts, marks, strict=True):
        old = reader.get(NamesPart, part.project_id, part.number)
        new = replace(part, marks=b"".join(its_marks))
        if old is None or replace(old, sequence=0, revision=0) != new:
            yield new


def _part_of(item_id: str) -> int:
    return hashlib.sha256(item_id.encode()).digest()[0] % PARTS
