"""One transaction of the protocol: what a party is given, and what it asks for in return.

Parties do no I/O and read no clock. Whoever drives them commits the step's writes, and only then
sends its notes.
"""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from typing import Protocol

from skerry.mapper import Transaction
from skerry.models.size import Size
from skerry.quota.atlas import Atlas
from skerry.quota.idle.map import IdleMap
from skerry.quota.notes import Envelope
from skerry.quota.policy import Policy
from skerry.runtime import Runtime


@dataclass(frozen=True, slots=True)
class Site:
    """What every part of a site's side is given."""

    name: str
    atlas: Atlas
    policy: Policy
    runtime: Runtime
    knows_its_use: Callable[[], bool]
    """False after a restore, until every host has said which guests it runs."""
    lag_s: Callable[[], float] = lambda: 0.0
    is_open: Callable[[], bool] = lambda: True
    """False at a new site, until every ledger knows to wait for it."""
    is_in_doubt: Callable[[Transaction], bool] = lambda _: False
    """True while its hosts may yet show that it has forgotten what it spent and paid."""
    may_forget: Callable[[str], bool] = lambda _: True
    """Whether no restore can bring back that deleted project's ledger."""
    may_pool: Callable[[], bool] = lambda: False
    """Whether every node of the fleet knows the notes of a pooled project."""
    idle_map: IdleMap = field(default_factory=IdleMap)
    announce: Callable[[str, Size], None] = lambda *_: None
    """Is told of a project's spare rights at this site, for the other sites' maps."""
    is_alone: Callable[[], bool] = lambda: False
    """True at a hub of one without its parent, whose one disk could forget a payment."""


@dataclass(slots=True)
class Step:
    tx: Transaction
    now: float
    mail: list[tuple[str, Envelope, bool]] = field(default_factory=list)
    """For each envelope, its group, and whether a launch or an operator is waiting for it."""
    wakes: dict[str, float | None] = field(default_factory=dict)
    """When to wake the party about a project, if at all. It replaces any time given earlier."""
    resumes: dict[str, Size] = field(default_factory=dict)
    """Projects whose waiting launches must run again at once, with their idle rights."""
    must_commit: bool = False
    """Its notes rest on what it read, even if it wrote nothing."""


class Party(Protocol):
    def receive(self, step: Step, sender: str, envelope: Envelope) -> None: ...

    def wake(self, step: Step, project_id: str) -> None: ...

    def resume(self, project_id: str, idle: Size) -> None:
        """Called outside any transaction, and followed by `wake`."""


@contextmanager
def only_advice(runtime: Runtime) -> Iterator[None]:
    """A fault in deciding where rights rest is logged, and costs time at most."""
    try:
        yield
    except Exception as error:
        runtime.report_bug(error, "the placement of quota rights")
