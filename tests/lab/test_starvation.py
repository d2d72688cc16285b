"""A fleet that ran short of CPU gives no wrong answer, and serves as usual once it has enough."""

import os
import subprocess
import time
from contextlib import suppress

import psutil
import pytest

from skerry.lab.chaos.checks.service import CATCH_UP_S, HEAL_S
from skerry.lab.chaos.checks.verdict import check_history
from skerry.lab.chaos.history import History, Outage
from skerry.lab.chaos.run import under_load

STARVED_S, JUDGED_S = 25, 10
# Linux shares a core between sessions, or else between processes. The lab gets little either way.
SESSIONS, LOOPS = 6, 10


def confine(lab, cores):
    for root in [psutil.Process(process.pid) for process in lab.processes()]:
        for process in (root, *root.children(recursive=True)):
            with suppress(psutil.NoSuchProcess, ProcessLookupError):
                for thread in process.threads():
                    os.sched_setaffinity(thread.id, cores)


def starve(lab):
    """The lab shares one core with busy loops, which end by themselves."""
    cores = os.sched_getaffinity(0)
    loops = f"timeout {STARVED_S} sh -c 'while :; do :; done' & " * LOOPS + "wait"
    command = ["taskset", "-c", str(max(cores)), "sh", "-c", loops]
    confine(lab, {max(cores)})
    for session in [subprocess.Popen(command, start_new_session=True) for _ in range(SESSIONS)]:
        session.wait()
    confine(lab, cores)


@pytest.mark.slow
def test_a_starved_fleet_answers_rightly_and_then_serves_as_usual(make_real_fleet):
    lab = make_real_fleet(hosts=4, host_size=(64, 262144, 1000), loss=1.0).lab
    moments = []

    def starve_and_wait():
        moments.append(time.time())
        starve(lab)
        moments.append(time.time())
        time.sleep(CATCH_UP_S + HEAL_S + JUDGED_S)

    verdict = under_load(lab.folder.path, starve_and_wait, load=0.5)
    assert verdict.is_clean, str(verdict)
    assert verdict.findings.counts["calls answered 429"] > 100, str(verdict)

    # Service is judged as if every process had been frozen for that time.
    run = verdict.run
    began, ended = (moment - run.began_wall_s for moment in moments)
    run.outages = [Outage(process.name, "pause", began, ended) for process in lab.processes()]
    run.knows_faults, run.idle_percents = True, []
    History(verdict.history).save_run(run)
    verdict = check_history(verdict.history)
    print(verdict)
    assert verdict.is_clean, str(verdict)
    assert verdict.findings.checked["service"] > 1000
