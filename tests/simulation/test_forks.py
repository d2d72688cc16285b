import os
import signal
import time
from contextlib import closing

import psutil
from click.testing import CliRunner

from simulation.__main__ import main
from simulation.campaign import LARGEST_SEED_BYTES, Seed, run_seeds
from simulation.faults import KEPT_IMAGES, KINDS, Storm, Target
from simulation.forks import in_forks
from simulation.scenarios import store


def spoil_seed(monkeypatch, number, spoil):
    usual = store.run
    monkeypatch.setattr(
        store, "run", lambda world: spoil() if world.seed == number else usual(world)
    )


def test_a_seed_whose_process_is_killed_fails_and_the_others_still_run(monkeypatch):
    spoil_seed(monkeypatch, 1, lambda: os.kill(os.getpid(), signal.SIGKILL))
    result = CliRunner().invoke(main, ["--scenario", "store", "--seeds", "0:4", "--jobs", "2"])
    assert result.exit_code == 1
    assert "--seeds 1 --trace\nits process was ended by SIGKILL" in result.output
    assert "4 seeds (4 store)" in result.output
    assert result.output.endswith(": 1 failed\n")


def test_a_seed_that_wants_too_much_memory_fails(monkeypatch):
    spoil_seed(monkeypatch, 0, lambda: bytes(LARGEST_SEED_BYTES))
    (verdict,) = run_seeds([Seed("store", 0)], jobs=1)
    assert verdict.failure == "crash (MemoryError)"


def test_no_work_outlives_a_caller_that_has_seen_enough():
    before = psutil.Process().children()
    with closing(in_forks(time.sleep, [0, 1000, 1000], jobs=2)) as ended:
        assert next(ended) == (0, None)
    assert set(psutil.Process().children()) <= set(before)


def test_a_storm_keeps_only_the_copies_of_a_disk_that_it_may_put_back(fleet):
    nodes = fleet.nodes("site-001")
    target = Target(nodes, 0, lambda: None, lambda _: True)
    storm = Storm(fleet.world, [target], {"roll_back": KINDS["roll_back"]}, 0.01, pace=1)
    storm.rage()
    fleet.world.run_until(lambda: storm.counts["roll_back"] > 3 * KEPT_IMAGES)
    assert [len(storm._backups[node]) for node in nodes] == [KEPT_IMAGES] * 3
