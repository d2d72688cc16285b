"""How much a 403 may count, when a delete races with it."""

import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace

import pytest

from simulation.checks import Violation
from simulation.checks.answers import Reads
from simulation.checks.records import Records, Versions
from skerry.models.quota import Ledger
from skerry.models.size import Size

BEGAN = 1.0


def judge_403(limit: int, repaid: int, repaid_at: float) -> None:
    """One core is refused, while a site's 4-core server gives way to two of 1 core."""
    world = SimpleNamespace(now=9.0)
    records = Records(world, {})
    records.ledgers["p"] = Versions(Ledger(project_id="p", limit=Size(9, limit, 9)))
    for moment, cores in ((0.0, 4), (2.0, 0), (3.0, 1), (4.0, 2)):
        records.use["p"]["site-001"].add(moment, Size(0, cores, 0))
    records.repaid["p"].add(repaid_at, Size(0, repaid, 0))
    Reads(world, records).over_quota("p", Size(0, 1, 0), BEGAN, None)


@pytest.mark.parametrize(
    ("repaid", "repaid_at", "most"),
    [(0, 2.0, 4), (3, 0.5, 4), (1, 2.0, 5), (9, 2.0, 6)],
    ids=["the peak", "not earlier repayments", "a racing repayment", "only servers that existed"],
)
def test_a_403_counts_no_more_than(repaid, repaid_at, most):
    judge_403(most, repaid, repaid_at)
    with pytest.raises(Violation):
        judge_403(most + 1, repaid, repaid_at)


def test_a_site_may_repay_its_pool_between_its_two_answers():
    command = [sys.executable, "-m", "simulation", "--scenario", "fleet", "--seeds", "3003010"]
    run = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True)
    assert run.returncode == 0, run.stdout + run.stderr
