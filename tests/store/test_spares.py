"""A spare takes the vote of a replica that stays dead."""

import pytest

from skerry.store.operations import CHANGE_MEMBERS, MemberChange
from skerry.store.spares import DEAD_AFTER_S
from tests.store.witnessed import WitnessedSite

ENOUGH_S = DEAD_AFTER_S + 20


@pytest.fixture
def site(world):
    site = WitnessedSite(world, spares=1)
    site.spares[0].start()
    return site


@pytest.mark.parametrize("is_learner", [False, True])
def test_the_spare_votes_in_its_place_and_the_site_survives_a_second_death(site, is_learner):
    (spare,), dead = site.spares, site.leader()
    if is_learner:
        site.ask(CHANGE_MEMBERS, MemberChange("add_learner", spare.name))
    dead.power_off()
    site.world.run_for(DEAD_AFTER_S - 5)
    assert dead.name in site.account().voters
    site.world.run_for(25)
    account = site.account()
    assert set(account.voters) == {node.name for node in site.awake()}
    assert (account.learners, account.replaced) == ((dead.name,), (dead.name, spare.name))
    site.lose_power(next(node for node in site.nodes if node.running))
    assert site.add_within(5) == 2


def test_a_replaced_replica_that_returns_is_the_next_spare(site):
    first, second, _ = site.nodes
    first.power_off()
    site.world.run_for(ENOUGH_S)
    first.start()
    site.settle()
    assert site.status(first).role == "learner"
    second.power_off()
    site.world.run_for(ENOUGH_S)
    assert site.account().replaced == (second.name, first.name)
    assert len(site.account().voters) == 3


def test_the_next_leader_finishes_a_replacement(site):
    leader, _, dead = site.roles()
    dead.power_off()
    site.world.run_until(lambda: len(site.status(leader).voters) == 4, ENOUGH_S)
    site.world.run_for(0.02)
    leader.kill()
    leader.start()
    site.world.run_for(5)
    assert site.account().learners == (dead.name,)


def test_a_spare_that_is_down_is_given_no_vote(site):
    site.ask(CHANGE_MEMBERS, MemberChange("add_learner", site.spares[0].name))
    site.spares[0].power_off()
    site.nodes[0].power_off()
    site.world.run_for(ENOUGH_S)
    assert list(site.account().voters) == site.voters
    assert site.add_within(1) == 2
