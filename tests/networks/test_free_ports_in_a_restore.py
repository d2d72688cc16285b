"""A restore undoes no change to a free port. If hosts lose their notes, quota still adds up."""

import random

import pytest

from tests.compute.sites import Site
from tests.compute.test_adoption import go_back
from tests.compute.test_restore import back_up
from tests.networks.neutron import address_of, on

FAR, NEAR = "site-004", "site-002"


@pytest.fixture
def site(fleet):
    return Site(fleet, FAR)


def fill(neutron, site):
    """Makes ports there until the quota refuses. Returns how many."""
    flat = neutron.named("network", site)
    for count in range(10):
        if (reply := neutron.post("port", network_id=flat["id"])).status != 201:
            assert b"Quota" in reply.expect(409).body
            return count
    raise AssertionError("the quota refused nothing")


def everything(neutron):
    return [neutron.listed(kind) for kind in ("port", "floatingip")]


@pytest.mark.parametrize("seed", range(3))
def test_a_restore_undoes_no_change_to_a_port_or_floating_ip(site, neutron, monkeypatch, seed):
    chance, network = random.Random(seed), neutron.network(site=FAR)
    neutron.router(network)
    places = network, neutron.named("network", FAR)
    server_id = site.tenant.boot(1, FAR)
    outside = places[1]["subnets"][0]

    def step():
        ports, floating = (chance.choice(each or [{"id": "none"}]) for each in everything(neutron))
        chance.choice(
            [
                *[lambda: neutron.port(chance.choice(places), availability_zone_hints=[FAR])] * 2,
                lambda: neutron.floating(subnet_id=outside).expect(201),
                lambda: neutron.put("port", ports, name=str(chance.random())),
                lambda: neutron.put("floatingip", floating, port_id=ports["id"]),
                lambda: neutron.put("floatingip", floating, port_id=None),
                lambda: neutron.attach(server_id, port_id=ports["id"]),
                lambda: neutron.detach(server_id, ports),
                lambda: neutron.delete("port", ports),
                lambda: neutron.delete("floatingip", floating),
            ]
        )()

    backups = []
    for _ in range(3):
        for count in range(30):
            backups += [back_up(site)] if count == 10 else []
            step()
        site.world.run_for(1)
        before = everything(neutron)
        go_back(site, chance.choice(backups))
        assert any(before) and everything(neutron) == before


@pytest.mark.usefixtures("no_archives")
@pytest.mark.parametrize("next_at", [FAR, NEAR])
@pytest.mark.parametrize("older", [0, 1])
def test_the_quota_of_a_lost_port_is_free_again_exactly_once(site, neutron, older, next_at):
    neutron.set_limits(port=3).expect(200)
    kept = [neutron.port(neutron.named("network", FAR))["id"] for _ in range(older)]
    backup = back_up(site)
    assert fill(neutron, FAR) == 3 - older
    go_back(site, backup)
    assert neutron.ids("port") == kept
    assert fill(neutron, next_at) == 3 - older
    assert fill(neutron, FAR) == fill(neutron, NEAR) == 0


@pytest.mark.usefixtures("no_archives")
def test_a_lost_port_is_gone_for_every_call_and_its_address_gets_one_new_holder(site, neutron):
    flat, backup = neutron.named("network", FAR), back_up(site)
    lost = neutron.port(flat)
    go_back(site, backup)
    neutron.get("port", lost).expect(404)
    site.tenant.launch(**on(lost)).expect(400)
    fixed_ips = [{"ip_address": address_of(lost)}]
    neutron.port(flat, fixed_ips=fixed_ips)
    neutron.post("port", network_id=flat["id"], fixed_ips=fixed_ips).expect(409)


@pytest.mark.usefixtures("no_archives")
@pytest.mark.parametrize("limit", [4, 9])
def test_ports_that_a_restore_brings_back_count_at_every_site(site, neutron, limit):
    neutron.set_limits(port=limit).expect(200)
    assert fill(neutron, FAR) == limit
    backup, old = back_up(site), neutron.listed("port")
    for port in old:
        neutron.delete("port", port).expect(204)
    neutron.port(neutron.named("network", NEAR))
    go_back(site, backup)
    assert len(neutron.listed("port")) == limit + 1
    assert fill(neutron, NEAR) == fill(neutron, FAR) == 0
    for port in old[:2]:
        neutron.delete("port", port).expect(204)
    assert fill(neutron, NEAR) == 1


def test_a_port_with_no_address_comes_back(site, neutron):
    backup = back_up(site)
    port = neutron.port(neutron.make("network", name="bare"), availability_zone_hints=[FAR])
    site.world.run_for(1)
    go_back(site, backup)
    assert neutron.show("port", port)["fixed_ips"] == []
