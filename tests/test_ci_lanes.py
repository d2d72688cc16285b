"""CI's verdict counts every step, and no two lanes share a core."""

import os
import subprocess
from pathlib import Path

import pytest


def run(script):
    command = ["bash", "-uc", f"source .ci/lanes\n{script}\nfinish"]
    return subprocess.run(command, cwd=Path(__file__).parents[1], capture_output=True, text=True)


@pytest.mark.parametrize(("step", "status"), [("true", 0), ("false", 1), ("kill -9 $PPID", 1)])
def test_it_passes_only_if_every_step_ends_well(step, status):
    done = run(f"lane 1 'echo first' '{step}'; lane 1 'echo last'")
    assert done.returncode == status
    assert "=== echo last\nlast\n=== took" in done.stdout


def test_a_lane_that_wants_every_core_waits_for_the_others(tmp_path):
    done = run(f"lane 1 'sleep 1; touch {tmp_path}/ended'; lane 9999 'ls {tmp_path}; nproc'")
    assert f"\nended\n{len(os.sched_getaffinity(0))}\n" in done.stdout


def test_a_lane_can_wait_for_a_step_of_another(tmp_path):
    step = f"sleep 1; touch {tmp_path}/ended"
    assert run(f"lane 1 '{step}'; wait_for '{step}'; lane 1 'ls {tmp_path}/ended'").returncode == 0
