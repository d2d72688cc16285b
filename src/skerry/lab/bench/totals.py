"""A tenant's running totals of quota, which the processes that send its load share."""

import multiprocessing
from collections.abc import MutableSequence
from typing import cast

from skerry.lab.bench.traces import Amount

# What may have been charged, and freed again; what certainly was charged, and may be free again.
ASKED, FREED, CHARGED, RELEASED = 0, 3, 6, 9
_WIDTH = 12


class Totals:
    """Each process writes only its own row and totals only rise, so a reader needs no lock."""

    def __init__(self, cells: MutableSequence[int] | None = None, row: int = 0) -> None:
        self._cells, self._own = cells or [0] * _WIDTH, row * _WIDTH

    @classmethod
    def shared(cls, count: int) -> list["Totals"]:
        """For that many processes, which are forked afterwards."""
        cells = cast(MutableSequence[int], multiprocessing.RawArray("q", count * _WIDTH))
        return [cls(cells, row) for row in range(count)]

    def add(self, total: int, amount: Amount) -> None:
        for cell, more in enumerate(amount, self._own + total):
            self._cells[cell] += more

    def read(self, total: int) -> list[int]:
        return [sum(self._cells[total + unit :: _WIDTH]) for unit in range(3)]
