"""When each part of a record was last set, for as long as a change that a restore lost may turn up.

A part is a field, or one member of a field that holds several, such as a role, a tag or the limit
on cores. A record carries its own stamps, and a `Deletion` those of one that is gone. So every copy
has them, and a second restore takes them back with the rest.
"""

from collections.abc import Collection, Iterator, Mapping
from dataclasses import dataclass
from typing import Any

from msgspec.structs import asdict

from skerry.mapper import Reader
from skerry.models.directory import Deletion, DirectoryRecord, Grant, Project, Stamps, User
from skerry.models.restores import Gap, Gaps
from skerry.models.size import Size

Key = tuple[str, ...]

WHOLE = ""
"""Every part. A record that is not a grant was made or deleted then, or before."""
DISABLING = "disabling"
"""Not a part. It ends a user's credentials, also if the user is enabled again."""
MAX_PARTS = 512
_BOOKKEEPING = {
    "revision",
    "sequence",
    "stamps",
    "tokens_from",
    "demoted_at",
    "restored_at",
    "reserves_era",
}


@dataclass(frozen=True)
class Version:
    """A record, or its absence."""

    record: DirectoryRecord | None
    set_at: Mapping[str, int]

    @classmethod
    def of(cls, record: DirectoryRecord) -> "Version":
        """With no stamps, its last change counts for every part."""
        return cls(record, dict(getattr(record, "stamps", ())) or {WHOLE: record.sequence})

    @classmethod
    def absent(cls, deletion: Deletion | None, since: int) -> "Version":
        """`since` is how late it is known to have been absent, if no deletion says more."""
        set_at = dict(deletion.stamps if deletion else ())
        return cls(None, set_at | {WHOLE: max(since, set_at.get(WHOLE, 0))})

    def when(self, part: str) -> int:
        return max(self.set_at.get(each, 0) for each in (WHOLE, part.partition(".")[0], part))

    @property
    def stamps(self) -> Stamps:
        later = {part: at for part, at in self.set_at.items() if at > self.set_at[WHOLE]}
        if len(later) > MAX_PARTS:
            return ((WHOLE, max(later.values())),)
        return ((WHOLE, self.set_at[WHOLE]), *sorted(later.items()))

    @property
    def demoted_at(self) -> int:
        """Of a grant: how late its user may have lost a role."""
        if isinstance(self.record, Grant):
            return self.record.demoted_at or self.record.tokens_from
        return max(self.set_at.values())


def open_gaps(reader: Reader, origin: int) -> tuple[Gap, ...]:
    held = reader.get(Gaps, origin)
    return held.gaps if held else ()


def stamped_after(gaps: Collection[Gap]) -> int:
    """Every change after this sequence has left a stamp."""
    return min((gap.reached for gap in gaps), default=0)


def is_stamped(kind: type[DirectoryRecord]) -> bool:
    return kind is not Deletion and "stamps" in kind.schema.fields


def deletion_key(kind: type[DirectoryRecord], key: Key) -> Key:
    return key[0], kind.schema.name, "".join(key[1:])


def deletion_of(kind: type[DirectoryRecord], key: Key, stamps: Stamps) -> Deletion:
    first, label, second = deletion_key(kind, key)
    return Deletion(first=first, kind=label, second=second, stamps=stamps)


def held(reader: Reader, origin: int, kind: type[DirectoryRecord], key: Key) -> Version:
    if record := reader.get(kind, *key):
        return Version.of(record)
    deletion = reader.get(Deletion, *deletion_key(kind, key))
    return Version.absent(deletion, stamped_after(open_gaps(reader, origin)))


def after_change(
    before: Version, after: DirectoryRecord | None, sets: Collection[str], sequence: int
) -> Stamps:
    """`sets` has the parts that the request named, which count even if they had those values."""
    old, new = parts_of(before.record), parts_of(after)
    if (before.record is None) != (after is None) and not isinstance(after or before.record, Grant):
        return ((WHOLE, sequence),)
    parts = {*sets, *(name for name in old | new if old.get(name, ()) != new.get(name, ()))}
    if "enabled" in parts and isinstance(after, User | Project) and not after.enabled:
        parts.add(DISABLING)
    return Version(after, {**before.set_at, **dict.fromkeys(parts, sequence)}).stamps


def fields_of(record: DirectoryRecord) -> Iterator[tuple[str, Any]]:
    return (field for field in asdict(record).items() if field[0] not in _BOOKKEEPING)


def parts_of(record: DirectoryRecord | None) -> dict[str, Any]:
    parts: dict[str, Any] = {}
    for name, value in fields_of(record) if record else ():
        if isinstance(value, Size):
            value = asdict(value)
        elif isinstance(value, tuple):
            value = {each[0] if isinstance(each, tuple) else each: each for each in value}
        if isinstance(value, dict):
            parts |= {f"{name}.{member}": each for member, each in value.items()}
        else:
            parts[name] = value
    return parts
