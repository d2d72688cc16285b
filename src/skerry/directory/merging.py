"""Fitting a change that a restore lost under those that were made since.

The lost one was made first. So whatever part of a record has been changed since the restore stays,
and every other part is as the lost change left it. A part is a field, or one member of a field
that holds several, such as a role, a tag or the limit on cores.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any, TypeVar

import msgspec
from msgspec.structs import asdict

from skerry.mapper import Reader, Transaction, replace
from skerry.models.directory import ROLES, DirectoryRecord, Grant, Project, User
from skerry.models.restores import Stragglers, Touched
from skerry.models.size import Size

R = TypeVar("R", bound=DirectoryRecord)
Key = tuple[str, ...]

WHOLE = ""
"""The record was made or deleted, or had too many parts changed to list."""
MAX_PARTS = 512
_BOOKKEEPING = {"revision", "sequence", "tokens_from", "restored_at", "reserves_era"}


def note_change(tx: Transaction, kind: type[R], key: Key, after: R | None) -> None:
    """Before it is stored, for as long as a lost change may still turn up."""
    if not _may_turn_up(tx):
        return
    before = tx.get(kind, *key)
    old, new = _parts(before), _parts(after)
    if (before is None) != (after is None) and kind is not Grant:
        parts = {WHOLE}
    else:
        parts = {name for name in old | new if old.get(name, ()) != new.get(name, ())}
    _note(tx, kind, key, parts)


def note_disabling(tx: Transaction, kind: type[R], key: Key, after: R | None) -> None:
    """Disabling what the restore had left disabled changes nothing here, but must hold."""
    if isinstance(after, User | Project) and not after.enabled and _may_turn_up(tx):
        _note(tx, kind, key, {"enabled"})


def _may_turn_up(reader: Reader) -> bool:
    waiting = reader.get(Stragglers, reader.restored_at)
    return waiting is not None and bool(waiting.sites)


def _note(tx: Transaction, kind: type[R], key: Key, parts: set[str]) -> None:
    if not parts <= (known := touched(tx, kind, key)):
        parts = {WHOLE} if len(parts | known) > MAX_PARTS else parts | known
        tx.put(_row(tx, kind, key, parts))


@contextmanager
def unnoted(tx: Transaction, kind: type[R], key: Key) -> Iterator[None]:
    """For what is no new change, such as a lost one: another site may hold a later one."""
    parts = touched(tx, kind, key)
    yield
    if parts:
        tx.put(_row(tx, kind, key, parts))
    elif touched(tx, kind, key):
        tx.delete(_row(tx, kind, key, parts))


def touched(reader: Reader, kind: type[R], key: Key) -> set[str]:
    row = reader.get(Touched, reader.restored_at, kind.schema.name, msgspec.msgpack.encode(key))
    return set(row.parts if row else ())


def merged(reader: Reader, kind: type[R], key: Key, ours: R | None, lost: R | None) -> R | None:
    stays = touched(reader, kind, key)
    if not stays:
        return lost
    if WHOLE in stays:
        return ours
    either = ours or lost
    if either is None or (kind is not Grant and (ours is None or lost is None)):
        return None
    parts = {name: value for name, value in _parts(lost).items() if name not in stays}
    parts |= {name: value for name, value in _parts(ours).items() if name in stays}
    if isinstance(either, Grant):
        roles = tuple(role for role in ROLES if f"roles.{role}" in parts)
        return replace(either, roles=roles) if roles else None
    likes = {name: getattr(lost, name) if it is None else it for name, it in _fields(either)}
    return replace(either, **{name: _field(name, like, parts) for name, like in likes.items()})


def is_same(one: DirectoryRecord | None, other: DirectoryRecord | None) -> bool:
    return _parts(one) == _parts(other)


def _row(reader: Reader, kind: type[R], key: Key, parts: set[str]) -> Touched:
    packed, listed = msgspec.msgpack.encode(key), tuple(sorted(parts))
    return Touched(restored_at=reader.restored_at, kind=kind.schema.name, key=packed, parts=listed)


def _fields(record: DirectoryRecord) -> Iterator[tuple[str, Any]]:
    return (field for field in asdict(record).items() if field[0] not in _BOOKKEEPING)


def _parts(record: DirectoryRecord | None) -> dict[str, Any]:
    parts: dict[str, Any] = {}
    for name, value in _fields(record) if record else ():
        if isinstance(value, Size):
            value = asdict(value)
        elif isinstance(value, tuple):
            value = {each[0] if isinstance(each, tuple) else each: each for each in value}
        if isinstance(value, dict):
            parts |= {f"{name}.{member}": each for member, each in value.items()}
        else:
            parts[name] = value
    return parts


def _field(name: str, like: Any, parts: dict[str, Any]) -> Any:
    stem = f"{name}."
    members = {part[len(stem) :]: each for part, each in parts.items() if part.startswith(stem)}
    if isinstance(like, Size):
        return replace(like, **members)
    if isinstance(like, tuple):
        return tuple(members.values())
    return members if isinstance(like, dict) else parts.get(name, like)
