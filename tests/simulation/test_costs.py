import asyncio
import os
import sys
from functools import partial

import pytest

from simulation.costs import __main__ as command
from simulation.costs import ceilings, jobs
from simulation.costs.meter import MEASURES
from simulation.forks import in_forks
from skerry.api.server import _Connection
from skerry.net.channel import Channel


def test_a_ceiling_falls_with_a_gain_but_not_with_luck_and_never_rises():
    before = {job: {"messages": 104.0} for job in ("gain", "luck", "loss")}
    counts = {"gain": {"messages": 50}, "luck": {"messages": 99}, "loss": {"messages": 105}}
    assert ceilings.lowered(counts, before) == before | {"gain": {"messages": 52.0}}
    assert ceilings.passed(counts, before) == [("loss", "messages")]


def test_every_count_has_a_ceiling():
    assert {job: tuple(row) for job, row in ceilings.read().items()} == dict.fromkeys(
        jobs.JOBS, MEASURES
    )


@pytest.mark.slow
def test_two_runs_count_the_same(monkeypatch):
    monkeypatch.setattr(jobs, "WORK_S", 2.0)
    (_, one), (_, other) = in_forks(partial(jobs.measure, ["life"]), [0, 0], 2)
    assert one == other and sum(one["life"].values()) > 10_000


@pytest.mark.slow
def test_a_planted_cost_of_each_kind_fails_the_check(monkeypatch, capsys, tmp_path):
    receive, send = _Connection.data_received, Channel.message

    def receive_dearly(connection, data):
        if data.startswith(b"GET"):
            asyncio.get_running_loop().call_later(0.005, os.fdatasync, 0)
            asyncio.get_running_loop().call_later(0.010, int)
        receive(connection, data)

    def send_twice(*arguments):
        send(*arguments)
        return send(*arguments)

    # Its own ceilings, as the recorded ones may have room left from a gain.
    monkeypatch.setattr(ceilings, "FILE", tmp_path / "ceilings.toml")
    monkeypatch.setattr(command, "SEEDS", 1)
    monkeypatch.setattr(sys, "argv", ["costs", "lower", "status", "idle"])
    ceilings.write({})
    assert command.main() == 0
    monkeypatch.setattr(_Connection, "data_received", receive_dearly)
    monkeypatch.setattr(Channel, "message", send_twice)
    monkeypatch.setattr(sys, "argv", ["costs", "check", "status", "idle"])
    assert command.main() == 1
    lines = capsys.readouterr().out.splitlines()
    above = {tuple(line.split()[:2]) for line in lines if "ABOVE" in line}
    assert above >= {("status", "syncs"), ("status", "wake_ups"), ("idle", "messages")}
    assert (("idle", "bytecodes") in above) == ceilings.applies("bytecodes")
