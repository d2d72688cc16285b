"""Which slow launches the report puts down to a machine that stood still."""

import time

from benchmarks.many_machines import stalls
from benchmarks.many_machines.stalls import CORE, NETWORK, Stall
from skerry.lab.bench.figures import SlowLaunch


def test_a_launch_is_explained_only_by_its_own_machines_and_for_most_of_its_time():
    seen = {
        0: [Stall(10.0, 0.08, CORE), Stall(10.0, 0.08, CORE), Stall(20.0, 0.06, CORE)],
        1: [Stall(20.06, 0.06, NETWORK), Stall(33.0, 0.2, NETWORK)],
    }
    launches = [(10.0, 100, [0]), (10.0, 100, [1]), (10.0, 200, [0]), (20.0, 200, [0, 1])]
    slowest = [(SlowLaunch(due, ms, "oslo", "shop", 1, []), on) for due, ms, on in launches]
    slowest.append((SlowLaunch(30.0, 200, "oslo", "shop", 1, []), [1]))
    shares = [row.split()[-2:] for row in stalls.table(seen, 40, slowest)[1:]]
    assert shares == [["20%", "0%"], ["0%", "0%"], ["0%", "20%"], ["40%", "20%"]]


def test_a_probe_notes_work_that_is_late(monkeypatch):
    monkeypatch.setattr(stalls, "_come_first", lambda: None)
    found = stalls._repeat(NETWORK, 0, time.time() + 0.5, lambda: time.sleep(0.05))
    assert found and all(stall.seconds >= 0.05 for stall in found)
