"""Wall clocks that are days ahead for a moment."""

import pytest

from simulation.fleet import COMPUTE, PASSWORD
from skerry.directory import ageing
from skerry.models.directory import Revocation

FLAVORS = f"{COMPUTE}/flavors"
DAY_S = 86_400


def set_clocks(fleet, skew_s):
    for group in fleet.groups:
        for node in fleet.nodes(group):
            node.wall_skew_s = skew_s


def log_in(fleet):
    return fleet.anonymous.login("leaver", PASSWORD, "leaver")


def log_in_and_out(fleet):
    client = log_in(fleet)
    client.delete("/identity/v3/auth/tokens", {"X-Subject-Token": client.token}).expect(204)
    return client


@pytest.fixture
def fleet(make_fleet):
    fleet = make_fleet(sites=3, hosts=1)
    fleet.new_tenant("leaver")
    return fleet


def test_a_logout_under_a_wrong_date_brings_no_revoked_token_back(fleet):
    first = log_in_and_out(fleet)
    set_clocks(fleet, 2 * DAY_S)
    log_in_and_out(fleet)
    set_clocks(fleet, 0)
    fleet.world.run_for(5)
    for site in fleet.sites:
        first.at(site).get(FLAVORS).expect(401)


@pytest.mark.parametrize(("skew_s", "left"), [(0, 3), (2 * DAY_S, 2)])
def test_a_revocation_goes_once_both_clocks_call_it_old(fleet, monkeypatch, skew_s, left):
    monkeypatch.setattr(ageing, "AGE_S", 10)
    log_in_and_out(fleet)
    for skew in (0, skew_s):
        fleet.world.run_for(11)
        set_clocks(fleet, skew)
        log_in_and_out(fleet)
    fleet.world.run_for(1)
    assert fleet.leader("region-01").program.homes.local.query(Revocation).count() == left


@pytest.mark.xfail(strict=True, reason="journal/bug-revoked-token-returns-after-clock-jump.md")
def test_a_token_signed_under_a_wrong_date_lasts_no_longer_than_others(fleet):
    set_clocks(fleet, 2 * DAY_S)
    client = log_in(fleet)
    set_clocks(fleet, DAY_S)
    client.get(FLAVORS).expect(401)
