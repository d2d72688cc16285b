"""What a change that ends access does, while its record's home has yet to carry it out.

Such a change needs no order among the others, so any region can take it, as an Ending in its own
log. Every copy then reads the record as changed. Once the home hears of it, it makes the change
itself, and lists the Ending's id in the record. The id and the change are in one row, so no order
of arrival can revive a token, or let an old Ending undo a later enabling or grant.
"""

from collections.abc import Callable
from typing import TypeVar

from skerry.directory.log import Key, key_of
from skerry.mapper import Reader, replace
from skerry.models.directory import (
    ApplicationCredential,
    DirectoryRecord,
    Grant,
    Project,
    Revocation,
    User,
)
from skerry.models.endings import Ending

R = TypeVar("R", bound=DirectoryRecord)

# The kinds that can be ended and then given again.
Account = User | Project | Grant
KINDS = (User, Project, Grant, ApplicationCredential)


def of(reader: Reader, kind: type[DirectoryRecord], key: Key) -> list[Ending]:
    # There are seldom any, and a token's first check at a node asks five times.
    if (kind not in KINDS and kind is not Revocation) or reader.last(Ending) is None:
        return []
    named = reader.query(Ending).where(kind=kind.schema.name, subject_id=key[0])
    return named.where(second_id="".join(key[1:])).all()


def is_deleted(reader: Reader, kind: type[DirectoryRecord], key: Key) -> bool:
    return any(ending.effect == "delete" for ending in of(reader, kind, key))


def pending(reader: Reader, record: DirectoryRecord | None) -> list[Ending]:
    done = record.endings if isinstance(record, Account) else ()
    found = of(reader, type(record), key_of(record)) if record else []
    return [ending for ending in found if ending.id not in done]


def applied(reader: Reader, record: R | None) -> R | None:
    """The record as its home will have it."""
    for ending in pending(reader, record):
        if ending.effect == "delete" or not isinstance(record, Account):
            return None
        changes: dict[str, object] = {"endings": (*record.endings, ending.id)}
        if isinstance(record, Grant):
            changes["roles"] = tuple(role for role in record.roles if role not in ending.roles)
            if not changes["roles"]:
                return None
        elif ending.effect == "disable":
            changes["enabled"] = False
        record = replace(record, **changes)
    return record


def read(reader: Reader, kind: type[R], *key: str) -> R | None:
    return applied(reader, reader.get(kind, *key))


def for_change(before: R | None, change: Callable[[R | None], R | None]) -> Ending | None:
    """None unless the change asks for nothing but to end access. It has no id yet."""
    if isinstance(before, User | Project):
        # On a disabled one, an edit that changes nothing could not be told from a disabling.
        before = replace(before, enabled=True)
    after = change(before)
    if (record := before or after) is None:
        return None
    subject_id, *rest = key_of(record)
    ending = Ending(
        id="",
        kind=record.schema.name,
        subject_id=subject_id,
        second_id="".join(rest),
        effect="delete",
    )
    if isinstance(after, Revocation):
        return replace(ending, effect="revoke", expires_at=after.expires_at)
    if isinstance(before, User | Project) and after == replace(before, enabled=False):
        return replace(ending, effect="disable")
    if isinstance(before, Grant):
        left = after.roles if isinstance(after, Grant) else ()
        lost = tuple(role for role in before.roles if role not in left)
        is_loss = set(left) < set(before.roles)
        return replace(ending, effect="withdraw", roles=lost) if is_loss else None
    # A project's deletion also frees its quota, which only its home can do.
    return ending if after is None and isinstance(before, User | ApplicationCredential) else None
