"""One transaction of the protocol: what a party is given, and what it asks for in return.

Parties do no I/O and read no clock. Whoever drives them commits the step's writes, and only then
sends its notes.
"""

from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import NamedTuple, Protocol, TypeVar

from skerry.mapper import Record
from skerry.models.quota import Loan
from skerry.models.size import Size
from skerry.quota.notes import Note

R = TypeVar("R", bound=Record)


class Books(Protocol):
    """The part of a transaction that the protocol uses."""

    @property
    def revision(self) -> int: ...

    @property
    def restored_at(self) -> int: ...

    @property
    def now_ms(self) -> int: ...

    def get(self, kind: type[R], *key: str | int) -> R | None: ...

    def put(self, record: R) -> R: ...


class LoanBooks(Books, Protocol):
    def loans(self, project_id: str) -> Iterable[Loan]: ...


class SlowPoll(NamedTuple):
    project_id: str
    lender: str
    took_ms: int
    awaited: list[str]


@dataclass(slots=True)
class Step:
    books: LoanBooks
    now: float
    is_short_of_cpu: bool = False
    notes: list[Note] = field(default_factory=list)
    wakes: dict[tuple[str, str], float | None] = field(default_factory=dict)
    """When to wake a party about a project, if at all. It replaces any time given earlier."""
    resumes: dict[str, Size] = field(default_factory=dict)
    """Projects whose waiting launches must run again before anything else, with the idle rights."""
    slow_polls: list[SlowPoll] = field(default_factory=list)
    """For the log."""


class Party(Protocol):
    name: str

    def receive(self, step: Step, note: Note) -> None: ...

    def undelivered(self, step: Step, note: Note) -> None:
        """One of its own notes met a group that is out of reach."""

    def wake(self, step: Step, project_id: str) -> None: ...
