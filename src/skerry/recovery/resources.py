"""Whether a resource has been recovered in the present epoch, and whom it awaits if not."""

from collections.abc import Iterable

from msgspec import Struct

from skerry.mapper import Reader, Transaction, replace
from skerry.mapper.ages import some_of
from skerry.models.recovery import Recovery
from skerry.runtime.errors import Unavailable


class Wait(Struct, frozen=True):
    resource: str
    holders: tuple[str, ...]

    def __str__(self) -> str:
        return f"To recover its {self.resource}, it waits for {some_of(self.holders)}."


class Resource(Struct, frozen=True):
    """Something that a group can forget, and of which others hold shares."""

    # It is stored, and shown to operators.
    name: str
    # What a caller is told until it has been recovered.
    refusal: str = ""
    # Whom that one awaits is named, until this one's own first round.
    follows: "Resource | None" = None

    def state(self, reader: Reader) -> Recovery | None:
        """None until the present epoch's first round."""
        stored = reader.get(Recovery, self.name)
        return stored if stored and stored.epoch == reader.restored_at else None

    def is_pending(self, reader: Reader) -> bool:
        if not reader.restored_at:
            return False
        state = self.state(reader)
        return state is None or bool(state.awaited)

    def require(self, reader: Reader) -> None:
        if self.is_pending(reader):
            state = self.state(reader) or (self.follows and self.follows.state(reader))
            waits = f" It waits for {some_of(state.awaited)}." if state and state.awaited else ""
            raise Unavailable(self.refusal + waits)

    def note(self, tx: Transaction, holders: Iterable[str], heard: Iterable[str] = ()) -> None:
        """Await those of the holders that have not been heard. With none left, it is over."""
        heard = set(heard)
        left = tuple(sorted(set(holders) - heard))
        after = Recovery(
            resource=self.name,
            epoch=tx.restored_at,
            awaited=left,
            heard=tuple(sorted(heard)) if left else (),
        )
        before = self.state(tx)
        if before is None or replace(before, revision=0) != after:
            tx.put(after)


def awaited(reader: Reader) -> list[Wait]:
    """All that the group still waits for."""
    rows = (row for row in reader.query(Recovery) if row.epoch == reader.restored_at)
    return [Wait(row.resource, row.awaited) for row in rows if row.awaited]
