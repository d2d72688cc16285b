"""No project passes a limit, however many sites make its ports at once."""

import random

import pytest

from skerry.networks.ids import EXTERNAL_NETWORK
from tests.networks.neutron import ROOT, Neutron, path_of

FAR = "site-004"


def begin_at(neutron, site, kind):
    if kind == "floatingip":
        return neutron.at(site).begin(kind, floating_network_id=EXTERNAL_NETWORK)
    if kind == "port":
        return neutron.at(site).begin(kind, network_id=neutron.named("network", site)["id"])
    return neutron.at(site).begin(kind, name="any")


def used(neutron, kind):
    url = f"{ROOT}/quotas/{neutron.client.project_id}/details"
    return neutron.client.get(url).expect(200).json["quota"][kind]["used"]


@pytest.mark.parametrize("kind", ["port", "floatingip", "network", "router"])
def test_a_race_at_every_site_gives_exactly_the_limit(fleet, neutron, kind):
    neutron.set_limits(**{kind: 37}).expect(200)
    sent = [begin_at(neutron, site, kind) for site in [*fleet.sites * 3, *[FAR] * 38]]
    assert sorted(each.result().status for each in sent) == [201] * 37 + [409] * 13
    fleet.world.run_for(5)
    assert used(neutron, kind) == 37


def test_a_lowered_limit_holds_at_once_and_freed_ports_are_not_made_again(fleet, neutron):
    ports = [begin_at(neutron, site, "port").result().json["port"] for site in fleet.sites]
    neutron.set_limits(port=2).expect(200)
    for port, site in zip(ports[:2], fleet.sites, strict=False):
        neutron.delete("port", port).expect(204)
        begin_at(neutron, site, "port").result().expect(409)
    neutron.delete("port", ports[2]).expect(204)
    begin_at(neutron, FAR, "port").result().expect(201)
    assert used(neutron, "port") == 2


def test_what_a_cut_site_may_hold_is_neither_given_out_nor_called_used_up(fleet, neutron):
    begin_at(neutron, FAR, "port").result().expect(201)
    fleet.cut(FAR)
    assert FAR.encode() in neutron.set_limits(port=3).expect(504).body
    assert FAR.encode() in begin_at(neutron, "site-002", "port").result().expect(503).body
    fleet.heal()
    fleet.world.run_for(15)
    statuses = [begin_at(neutron, site, "port").result().status for site in (FAR, "site-002", FAR)]
    assert statuses == [201, 201, 409]


@pytest.mark.parametrize("kind", ["port", "floatingip"])
def test_no_list_goes_on_asking_a_site_that_refused_the_first(fleet, neutron, kind):
    fleet.tenant.boot(site="site-001", networks="auto")
    before = neutron.ids(kind)
    neutron.set_limits(**{kind: 0}).expect(200)
    begin_at(neutron, FAR, kind).result().expect(409)
    fleet.world.run_for(10)
    fleet.cut(FAR)
    fleet.world.run_for(10)
    assert neutron.ids(kind) == before


@pytest.mark.parametrize("seed", range(2))
def test_clients_that_together_keep_within_the_limit_are_never_refused(make_fleet, seed):
    """Each makes one address at a time, at any site, so the allowances never come to rest."""
    fleet = make_fleet(sites=6, regions=2)
    neutron = Neutron(fleet.tenant)
    neutron.set_limits(floatingip=4).expect(200)
    choose, made = random.Random(seed).choice, 0
    calls = [begin_at(neutron, site, "floatingip") for site in fleet.sites[:4]]
    while made < 150:
        fleet.world.run_until(lambda: any(call.done for call in calls))
        calls.remove(call := next(call for call in calls if call.done))
        if (reply := call.result()).status == 204:
            calls.append(begin_at(neutron, choose(fleet.sites), "floatingip"))
        else:
            address, made = reply.expect(201).json["floatingip"], made + 1
            calls.append(neutron.client.begin("DELETE", path_of("floatingip", address)))
