"""Rotating token keys while a node is replaced or revoked."""

import pytest
from msgspec.structs import replace

from simulation.fleet.desk import Desk
from simulation.fleet.fleet import PASSWORD, Fleet
from simulation.fleet.layout import signing_key
from skerry.node.care.orders import MakeTokenKey
from skerry.node.repair import removal, token_keys
from tests.lab.waiting import eventually

SITE, LOST, FLAVORS = "site-002", "site-002/node-1", "/compute/v2.1/flavors"


@pytest.mark.slow
def test_a_withdrawal_voids_the_tokens_of_a_node_that_was_replaced_and_has_no_successor_yet(desk):
    client = desk.fleet.admin.at(desk.fleet.api(SITE)).log_in(**desk.lab.cluster["demo"])
    client = client.at(desk.fleet.api("site-001"))
    desk.lab.kill(LOST)
    desk.run("group", "replace", LOST, "--yes")
    client.get(FLAVORS).expect(200)
    desk.run("rotate", "token-keys", SITE, "--withdraw-old")
    eventually(lambda: client.get(FLAVORS).status == 401)


@pytest.mark.slow
def test_a_dead_regions_repair_holds_up_no_withdrawal_that_has_another_home(make_desk):
    desk, dead = make_desk(sites=2, regions=2), "region-02"
    client = desk.fleet.admin.at(desk.fleet.api("site-001")).log_in(**desk.lab.cluster["demo"])
    desk.lab.kill(dead)
    desk.run("group", "replace", f"{dead}/node-1", "--yes")
    client.get(FLAVORS).expect(200)
    desk.run("rotate", "token-keys", "site-001", "--withdraw-old")
    eventually(lambda: client.get(FLAVORS).status == 401)


@pytest.mark.slow
def test_a_fleets_withdrawal_holds_while_a_region_is_down_and_publishing_ends_it(make_desk):
    desk, dead, sites = make_desk(sites=4, regions=2), "region-02", ("site-001", "site-004")

    def log_in():
        doors = (desk.fleet.admin.at(desk.fleet.api(site)) for site in sites)
        return [door.log_in(**desk.lab.cluster["demo"]) for door in doors]

    def statuses(clients):
        return {c.at(desk.fleet.api(site)).get(FLAVORS).status for c in clients for site in sites}

    old = log_in()
    assert statuses(old) == {200}
    desk.lab.kill(dead)
    failures = desk.run("rotate", "token-keys", "--withdraw-old", status=1)["failures"]
    (waiting,) = failures.keys() & sites  # Its record's home is the dead region.
    assert "fleet publish" in failures[waiting] and "stays good" in failures[f"{dead}/node-1"]
    eventually(lambda: statuses(old) == {401})
    new = log_in()
    assert statuses(new) == {200}
    desk.lab.start(dead)
    eventually(lambda: desk.attempt("fleet", "publish").returncode == 0)
    assert (statuses(old), statuses(new)) == ({401}, {200})


def test_a_rotation_does_not_bring_back_the_key_of_a_node_that_is_revoked_meanwhile(
    world, monkeypatch
):
    fleet = Fleet(world)
    with Desk.opened(fleet, on_restore=None) as desk:
        run, crew = fleet.start().operator.run, desk.crew(print)
        client = fleet.anonymous.at(LOST).login("demo", PASSWORD, "demo").at("site-001")
        order_all = crew.order_all

        async def revoke_after_the_offers(machines, order):
            reports, failures = await order_all(machines, order)
            if isinstance(order, MakeTokenKey):
                await removal.revoke(crew, [crew.register.machine(LOST)])
                for name, report in reports.items():
                    key = signing_key(name).public_key().public_bytes_raw()
                    reports[name] = replace(report, token_key=key, next_token_key=key)
            return {name: replace(r, map_version=2**62) for name, r in reports.items()}, failures

        monkeypatch.setattr(crew, "order_all", revoke_after_the_offers)
        assert LOST in run(token_keys.rotate(crew, crew.groups([SITE]), withdraw_old=False))
        world.run_for(5)
        client.get(FLAVORS).expect(401)
