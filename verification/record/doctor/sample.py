"""The stored record that the self-check spoils, and ways to pick calls from it."""

import json
import lzma
import sys
from collections import Counter
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

from verification.record.checks.record import Record
from verification.record.workload import Line

Spoiler = Callable[["Sample"], None]
SPOILERS: dict[Spoiler, str] = {}


def shows(finding: str) -> Callable[[Spoiler], Spoiler]:
    """Registers a spoiler, with the start of the finding that must follow from it."""

    def register(spoiler: Spoiler) -> Spoiler:
        SPOILERS[spoiler] = finding
        return spoiler

    return register


def middle(items: Iterable) -> Any:
    found = list(items)
    return found[len(found) // 2]


def read_sample() -> list[Line]:
    """Its cores count as idle, so that the promises of time are judged."""
    with lzma.open(Path(__file__).with_name("sample.jsonl.xz")) as file:
        lines = [json.loads(line) for line in file]
    return [line | {"idle": 1} if line["op"] == "cpu" else line for line in lines]


class Sample(Record):
    def __init__(self, lines: list[Line]) -> None:
        super().__init__(lines)
        self.lines = lines
        self.violations = Counter()  # By finding, and by the file and line that raised it.

    def flag(self, kind: str, call: Line, why: Any = "") -> None:
        count = len(self.found.get(kind, ()))
        super().flag(kind, call, why)
        if not kind.startswith("note") and len(self.found.get(kind, ())) > count:
            check = sys._getframe(1)
            self.violations[kind, (Path(check.f_code.co_filename).name, check.f_lineno)] += 1

    def pick(self, op: str, status: int, **fields: Any) -> list[Line]:
        wanted = {"status": status, **fields}.items()
        return [call for call in self.by[op] if all(call.get(k) == v for k, v in wanted)]

    def pick_things(self, kind: str, verb: str, status: int, **fields: Any) -> list[Line]:
        return self.pick("x", status, kind=kind, verb=verb, **fields)

    def add_fault(self, kind: str, targets: list[str], t0: float, t1: float, **facts: Any) -> None:
        self.lines.append(dict(op="fault", kind=kind, targets=targets, t0=t0, t1=t1, **facts))

    def add_restores(self) -> None:
        """Of every site, long after the last call, from a backup made before the first."""
        for site in self.sites:
            self.add_fault(
                "restore", [], self.zero + 900, self.zero + 901, group=site, backup=self.zero
            )
