import os
import subprocess
import sys
import tomllib
from pathlib import Path

import pytest
from click.testing import CliRunner

import simulation
from simulation.__main__ import main
from simulation.campaign import Seed, run_seed
from simulation.planted.__main__ import BUGS

HERE = Path(simulation.__file__).parent


def failed_seeds():
    for findings in tomllib.loads((HERE / "failed_seeds.toml").read_text()).values():
        for finding, scenarios in findings.items():
            for scenario, numbers in scenarios.items():
                marks = [pytest.mark.slow] if scenario in ("fleet", "homes", "quota") else []
                for number in numbers:
                    yield pytest.param(
                        Seed(scenario, number), id=f"{finding}-{number}", marks=marks
                    )


def assert_passes(seed):
    verdict = run_seed(seed)
    assert verdict.failure is None, f"{seed.command}\n{verdict.evidence}"
    return verdict


@pytest.mark.parametrize(
    ("scenario", "count"),
    [("store", 80), ("failover", 30), ("fleet", 3), ("quota", 1), ("disks", 3)],
)
def test_a_quick_set_of_seeds_breaks_no_promise(scenario, count):
    tallies = [assert_passes(Seed(scenario, number)).tally for number in range(count)]
    assert sum(t["writes acknowledged"] + t["answers 202"] for t in tallies) > 10 * count


@pytest.mark.slow
@pytest.mark.parametrize("number", range(13))
def test_a_fleet_whose_sites_have_witnesses_breaks_no_promise(number):
    assert_passes(Seed("witnessed_fleet", number))


@pytest.mark.parametrize("seed", list(failed_seeds()))
def test_a_seed_that_once_failed_passes(seed):
    assert_passes(seed)


@pytest.mark.parametrize("seed", [Seed("store", 7), Seed("fleet", 8)], ids=str)
def test_a_seed_replays_exactly_in_another_process_with_another_hash_order(seed):
    command = [sys.executable, "-m", "simulation", "--scenario", seed.scenario]
    output = subprocess.check_output(
        [*command, "--seeds", str(seed.number), "--jobs", "1"],
        cwd=HERE.parent,
        env=os.environ | {"PYTHONHASHSEED": "12345"},
        text=True,
    )
    assert f"digest {assert_passes(seed).digest}" in output


@pytest.mark.parametrize("bug", list(BUGS.values()), ids=list(BUGS))
def test_every_planted_bug_still_has_a_function_to_wrap(bug):
    owner, attribute = bug.site()
    before = getattr(owner, attribute)
    with bug.planted():
        assert getattr(owner, attribute) is not before
    assert getattr(owner, attribute) is before


@pytest.mark.parametrize("name", ["recover_without_copying_the_log", "release_a_claim_twice"])
def test_a_planted_bug_is_caught(name):
    bug = BUGS[name]
    with bug.planted():
        assert any(run_seed(Seed(bug.scenario, n)).failure in bug.caught_by for n in range(100))


@pytest.mark.parametrize("arguments", [["--seeds", "5:2"], ["--seeds", "x"], ["--share", "2/2"]])
def test_a_bad_range_is_refused_with_its_cause(arguments):
    result = CliRunner().invoke(main, arguments)
    assert result.exit_code == 2
    assert f"Invalid value for '{arguments[0]}'" in result.output
