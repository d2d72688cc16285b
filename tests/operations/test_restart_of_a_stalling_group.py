"""A restart may be the cure for a node that keeps stalling, so one late answer skips no group."""

import pytest

from skerry.operator.repair.restarts import RollingRestart

REGION = "region-01"


@pytest.mark.parametrize(("stall_s", "is_restarted"), [(5, True), (60, False)])
def test_a_group_is_skipped_only_if_it_stays_unwell(
    make_office, monkeypatch, stall_s, is_restarted
):
    office, restarted = make_office(), []

    async def note(_rolling, machine, _awaited):
        restarted.append(machine.name)

    async def restart(crew):
        await (rolling := RollingRestart(crew))._restart_group(crew.group(REGION))
        return list(rolling.skipped)

    monkeypatch.setattr(RollingRestart, "_restart", note)
    (node := office.fleet.followers(REGION)[0]).pause()
    office.world.after(stall_s, node.resume)
    skipped = office.run(restart)
    assert (len(restarted), skipped) == ((3, []) if is_restarted else (0, [REGION]))
