"""The most that each job may cost, as recorded in `ceilings.toml`."""

import math
import sys
import tomllib
from pathlib import Path

import tomli_w

from simulation.costs.meter import BYTECODES, MESSAGES, SYNCS, WAKE_UPS

FILE = Path(__file__).with_name("ceilings.toml")
# Each Python compiles to other bytecodes. This one is the oldest that Skerry runs on.
PYTHON = (3, 11)
# A share of the count, and at least an amount. A change that only shifts the random draws moves a
# count by less than this (journal/design/counted-ceilings.md).
SLACK = {BYTECODES: (0.02, 0), MESSAGES: (0.04, 0.3), SYNCS: (0.04, 0.1), WAKE_UPS: (0.07, 0.8)}
_HEAD = """\
# Lower these with `python -m simulation.costs lower`. Only a fix may raise one, by hand, and
# journal/design/counted-ceilings.md then says why.

"""

# By job, and then by measure.
Table = dict[str, dict[str, float]]


def read() -> Table:
    return tomllib.loads(FILE.read_text())


def write(ceilings: Table) -> None:
    FILE.write_text(_HEAD + tomli_w.dumps(ceilings))


def applies(measure: str) -> bool:
    return measure != BYTECODES or sys.version_info[:2] == PYTHON


def passed(counts: Table, ceilings: Table) -> list[tuple[str, str]]:
    return [
        (job, measure)
        for job, row in counts.items()
        for measure, count in row.items()
        if applies(measure) and count > ceilings[job][measure]
    ]


def lowered(counts: Table, ceilings: Table) -> Table:
    """A ceiling stays unless the gain is beyond chance, or lucky runs would use up its slack."""
    result = {job: dict(row) for job, row in ceilings.items()}
    for job, row in counts.items():
        for measure in filter(applies, row):
            share, least = SLACK[measure]
            slack = max(share * row[measure], least)
            if row[measure] + 1.5 * slack < result.setdefault(job, {}).get(measure, math.inf):
                result[job][measure] = round(row[measure] + slack, 2 if least else None)
    return result
