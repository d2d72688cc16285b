"""What a query will do, at one home or across the fleet."""

from collections.abc import Sequence
from typing import NamedTuple

from skerry.mapper.conditions import Condition


class Plan(NamedTuple):
    """One range of one index, and what then happens to its rows."""

    index_name: str
    bounds: Sequence[Condition]
    is_backwards: bool
    then: Sequence[str]
    # Who is asked and over how many hops, unless it is the caller's own home.
    place: str = ""

    def __str__(self) -> str:
        scan = f"scan {self.index_name} [{', '.join(map(str, self.bounds))}]"
        scan += " backwards" * self.is_backwards
        return "; ".join([f"{self.place}: {scan}" if self.place else scan, *self.then])
