"""Notes for a restore, made after a site's nodes were upgraded and before its agents were."""

import pytest

from skerry.agent import agent
from skerry.agent.deletes import DeleteLog
from skerry.mapper import replace
from skerry.runtime.release import V0_7
from tests.compute.sites import HOST_1
from tests.compute.test_adoption import go_back
from tests.compute.test_restore import back_up


def restart_agent(site):
    site.agent.kill()
    site.agent.start()
    site.world.run_for(30)


@pytest.mark.parametrize("is_old", [False, True])
def test_a_restore_keeps_a_change_that_was_made_before_the_agents_upgrade(
    site, monkeypatch, is_old
):
    def add_known_fields(log, notes, real=DeleteLog.add):
        real(log, [replace(each, key=b"", port=b"") for each in notes])

    backup = back_up(site)
    with monkeypatch.context() as as_in_0_7:
        if is_old:
            as_in_0_7.setattr(agent, "FORMAT", V0_7)
            as_in_0_7.setattr(DeleteLog, "add", add_known_fields)
        restart_agent(site)
        site.change(HOST_1, disabled=True)
        site.world.run_for(30)
    restart_agent(site)
    go_back(site, backup)
    assert site.host(HOST_1).disabled
