"""Once a group uses a format, a replica of an older release counts as down."""

import pytest

from skerry.runtime.errors import Conflict, Unavailable
from skerry.runtime.release import FORMAT
from skerry.store.formats import LEFT_BEHIND_AFTER_S
from skerry.store.interface import left_behind
from skerry.store.operations import HAND_OVER
from tests.store.group import SimulatedGroup
from tests.store.releases import Releases


@pytest.fixture
def releases(monkeypatch):
    return Releases(monkeypatch)


@pytest.fixture(params=["site", "region"])
def group(request, world, releases):
    """Its last node was down during the upgrade, and is back on the older release."""
    group = SimulatedGroup(world, kind=request.param)
    group.do("add")
    group.nodes[2].kill()
    releases.upgrade(world, *group.nodes[:2])
    world.run_for(LEFT_BEHIND_AFTER_S + 2)
    group.nodes[2].start()
    world.run_for(6)
    return group


def test_an_older_replica_neither_leads_nor_answers_until_it_is_upgraded(group, releases):
    old = group.nodes[2]
    with pytest.raises(Conflict):
        group.ask(HAND_OVER, old.name)
    for procedure in ("get", "add"):
        with pytest.raises(Unavailable):
            group.do(procedure, via=old)
    assert group.do("add") == b"2"
    assert left_behind(map(group.status, group.nodes)) == [old.name]
    releases.upgrade(group.world, old)
    assert group.do("add", via=old) == b"3"


def test_it_is_no_part_of_a_majority(group, releases):
    group.leader().kill()
    group.world.run_for(20)
    assert not any(group.replica(node).leader for node in group.awake())
    releases.upgrade(group.world, group.nodes[2])
    assert group.do("add") == b"2"


def test_nor_does_it_pass_requests_on_while_it_recovers(group):
    old = group.nodes[2]
    old.power_off()
    old.start()
    group.world.run_for(2)
    with pytest.raises(Unavailable):
        group.do("add", via=old)


def test_a_replica_that_goes_back_to_the_older_release_is_shut_out_again(group, releases):
    releases.upgrade(group.world, group.nodes[2])
    releases.downgrade(old := group.leader())
    group.world.run_for(10)
    assert group.leader() is not old
    with pytest.raises(Unavailable):
        group.do("get", via=old)


def test_an_upgraded_replica_with_an_empty_disk_learns_the_format(group, releases):
    releases.upgrade(group.world, emptied := group.nodes[2])
    emptied.power_off()
    emptied.drive.wipe()
    emptied.start()
    group.settle()
    assert group.do("get", via=emptied) == b"1"


def test_a_group_keeps_its_format_while_an_older_replica_is_at_work(world, releases):
    group = SimulatedGroup(world)
    releases.upgrade(world, *group.nodes[:2])
    group.ask(HAND_OVER, group.nodes[0].name)
    world.run_for(2 * LEFT_BEHIND_AFTER_S)
    assert group.do("add", via=group.nodes[2]) == b"1"
    releases.upgrade(world, group.nodes[2])
    assert {group.replica(node).format for node in group.nodes} == {FORMAT}
