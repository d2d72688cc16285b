"""Joining a version of a record that a restore lost with the one that its home has now.

Each part is as the version that set it last has it (`stamps.py`). So it does not matter in what
order sites return, how often one is heard, or how many restores lie between.
"""

from typing import Any

from skerry.directory.stamps import WHOLE, Version, fields_of, parts_of
from skerry.mapper import replace
from skerry.models.directory import (
    MAX_FLAVOR_ACCESS,
    MAX_PROPERTIES,
    MAX_TAGS,
    ROLES,
    DirectoryRecord,
    Grant,
    Project,
    User,
)
from skerry.models.size import Size

_MOST_MEMBERS = {
    "tags": MAX_TAGS,
    "access": MAX_FLAVOR_ACCESS,
    "extra_specs": MAX_PROPERTIES,
    "properties": MAX_PROPERTIES,
}


def merged(kind: type[DirectoryRecord], ours: Version, lost: Version) -> Version:
    if kind is not Grant and (ours.record is None or lost.record is None):
        return lost if lost.when(WHOLE) > ours.when(WHOLE) else ours

    def is_ours(part: str) -> bool:
        # With equal stamps, they differ only in a name or a limit that is yet to be taken back.
        return ours.when(part) > lost.when(part)

    set_at = {
        part: max(each.set_at.get(part, 0) for each in (ours, lost))
        for part in {*ours.set_at, *lost.set_at}
    }
    parts = {name: value for name, value in parts_of(lost.record).items() if not is_ours(name)}
    parts |= {name: value for name, value in parts_of(ours.record).items() if is_ours(name)}
    record = _made_of(parts, ours, lost)
    if isinstance(record, User | Project | Grant):
        # An absent grant has ended the tokens from before.
        since = max(getattr(each.record, "tokens_from", each.demoted_at) for each in (ours, lost))
        record = replace(record, tokens_from=since)
    return Version(record, set_at)


def _made_of(parts: dict[str, Any], ours: Version, lost: Version) -> DirectoryRecord | None:
    either = ours.record or lost.record
    if either is None:
        return None
    if isinstance(either, Grant):
        roles = tuple(role for role in ROLES if f"roles.{role}" in parts)
        demoted_at = max(ours.demoted_at, lost.demoted_at)
        return replace(either, roles=roles, demoted_at=demoted_at) if roles else None
    likes = {
        name: getattr(lost.record, name) if value is None else value
        for name, value in fields_of(either)
    }
    return replace(either, **{name: _field(name, like, parts) for name, like in likes.items()})


def _field(name: str, like: Any, parts: dict[str, Any]) -> Any:
    stem = f"{name}."
    members = {part[len(stem) :]: each for part, each in parts.items() if part.startswith(stem)}
    if isinstance(like, Size):
        return replace(like, **members)
    if isinstance(like, tuple | dict):
        # If both versions' members do not fit, ours do, and they come last.
        fitting = dict([*members.items()][-_MOST_MEMBERS.get(name, len(members)) :])
        return fitting if isinstance(like, dict) else tuple(fitting.values())
    return parts.get(name, like)
