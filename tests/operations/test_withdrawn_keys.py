"""Rotating token keys while a node is silent, replaced or revoked."""

import json

import pytest
from msgspec.structs import replace

from simulation.fleet.desk import Desk
from simulation.fleet.fleet import PASSWORD, Fleet
from simulation.fleet.layout import signing_key
from skerry.directory.claims import parse
from skerry.net.topology import group_of
from skerry.node.care.orders import MakeTokenKey
from skerry.operator.install.register import Register
from skerry.operator.install.token_keys import withdrawing
from skerry.operator.repair import removal, token_keys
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
    assert "fleet publish" in failures[waiting] and "sign no" in failures[f"{dead}/node-1"]
    eventually(lambda: statuses(old) == {401})
    new = log_in()
    assert statuses(new) == {200}
    desk.lab.start(dead)
    eventually(lambda: desk.attempt("fleet", "publish").returncode == 0)
    assert (statuses(old), statuses(new)) == ({401}, {200})


def troubles_of(desk, kind):
    found = json.loads(desk.attempt("doctor", "--json").stdout)["troubles"]
    return {trouble["subject"] for trouble in found if trouble["kind"] == kind}


@pytest.mark.slow
def test_a_withdrawal_ends_a_silent_nodes_key_for_good(desk):
    def log_in():
        client = desk.fleet.admin.at(desk.fleet.api(SITE)).log_in(**desk.lab.cluster["demo"])
        return client.at(desk.fleet.api("site-001"))

    old = log_in()
    assert parse(old.token).claims.signer == LOST
    old.get(FLAVORS).expect(200)
    desk.lab.kill(LOST)
    failures = desk.run("rotate", "token-keys", SITE, "--withdraw-old", status=1)["failures"]
    assert failures.keys() == troubles_of(desk, "token_key") == {LOST}
    eventually(lambda: old.get(FLAVORS).status == 401)
    desk.lab.start(LOST)
    eventually(lambda: desk.attempt("rotate", "token-keys", SITE).returncode == 0)
    eventually(lambda: old.at(desk.fleet.api(SITE)).get(FLAVORS).status == 401)
    new = log_in()
    assert parse(new.token).claims.signer == LOST
    assert (new.get(FLAVORS).status, old.get(FLAVORS).status) == (200, 401)
    assert not troubles_of(desk, "token_key")


@pytest.mark.slow
def test_publishing_takes_a_withdrawal_to_a_site_that_was_down_with_its_home(make_desk):
    """The plain rotation leaves each node an unused key, which a leak would include."""
    desk = make_desk(sites=2, regions=1)
    here, there = (desk.fleet.admin.at(desk.fleet.api(site)) for site in ("site-001", SITE))
    old = here.log_in(**desk.lab.cluster["demo"]).at(desk.fleet.api(SITE))
    spared = there.log_in(**desk.lab.cluster["demo"])

    def keys():
        with Register(desk.folder.fleet) as register:
            return {key for m in register.group("site-001").members for key in m.token_keys}

    old.get(FLAVORS).expect(200)
    desk.lab.kill("region-01", SITE)
    desk.run("rotate", "token-keys", "site-001", status=1)
    leaked = keys()
    desk.run("rotate", "token-keys", "site-001", "--withdraw-old", status=1)
    assert len(leaked) == 6 and leaked.isdisjoint(keys())
    new = here.log_in(**desk.lab.cluster["demo"]).at(desk.fleet.api(SITE))
    desk.lab.start("region-01", SITE)
    eventually(lambda: desk.attempt("fleet", "publish").returncode == 0)
    eventually(lambda: [c.get(FLAVORS).status for c in (old, new, spared)] == [401, 200, 200])


def withdraw_present_keys(fleet, names, heard_at):
    for node in (node for group in heard_at for node in fleet.nodes(group)):
        topology = node.program.homes.topology
        for name in names:
            group = topology.group(group_of(name))
            group = group.changing(name, lambda member: withdrawing(member, member.token_keys))
            node.call(topology.put, replace(group, version=group.version + 1))


def test_a_region_signs_for_a_node_whose_key_was_withdrawn(make_fleet):
    fleet = make_fleet(sites=2, regions=1)
    old = fleet.anonymous.at(LOST).login("demo", PASSWORD, "demo")
    withdraw_present_keys(fleet, [LOST], heard_at=[*fleet.sites, "region-01"])
    new = fleet.anonymous.at(LOST).login("demo", PASSWORD, "demo")
    for door in (LOST, "site-001"):
        assert [client.at(door).get(FLAVORS).status for client in (old, new)] == [401, 200]


@pytest.mark.parametrize("has_heard", [True, False])
def test_an_admins_login_goes_past_a_region_whose_keys_were_withdrawn(make_fleet, has_heard):
    fleet = make_fleet(sites=4, regions=2)
    old = fleet.anonymous.at(LOST).login("admin", PASSWORD, "admin")
    region = group_of(parse(old.token).claims.signer)
    names = [node.name for node in fleet.nodes(region)]
    withdraw_present_keys(fleet, names, heard_at=[*fleet.sites, *[region] * has_heard])
    new = fleet.anonymous.at(LOST).login("admin", PASSWORD, "admin")
    assert [client.at("site-004").get(FLAVORS).status for client in (old, new)] == [401, 200]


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
