"""Where the time of a request's writes went, as their homes measured it."""

from contextvars import ContextVar
from dataclasses import dataclass, field


@dataclass(slots=True)
class Spent:
    # Postponed, which only a lack of quota rights causes.
    parked_s: float = 0.0
    # The rest of the time from the write's arrival at its leader to its commit.
    commit_s: float = 0.0
    # By home, as the caller measured it, however the writes ended.
    waited_s: dict[str, float] = field(default_factory=dict)


# Whoever wants to know sets it, and every write that is made meanwhile adds to it.
spent: ContextVar[Spent | None] = ContextVar("spent", default=None)
