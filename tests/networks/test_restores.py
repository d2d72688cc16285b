"""A restored site takes its servers' ports back from its hosts, and a region its plans."""

from types import SimpleNamespace

import pytest

from simulation.knobs import deposits_lost
from skerry.networks.home import DIGESTS_KEPT
from skerry.recovery.deposits import trustee
from tests.compute.sites import Site
from tests.compute.test_adoption import go_back
from tests.compute.test_restore import back_up, restore
from tests.networks.neutron import SSH, address_of, in_groups, on

FAR = "site-004"
RULE = "security_group_rule"
IN_PLAN = ("security_group", "network", "router")


@pytest.fixture
def site(fleet):
    return Site(fleet, FAR)


def state_of(neutron, kinds=("port", "floatingip", *IN_PLAN)):
    neutron.client.fleet.world.run_for(5)
    return [row | {"updated_at": ""} for kind in kinds for row in neutron.listed(kind)]


def test_a_site_that_forgot_a_whole_project_gets_it_back(site, neutron):
    backup = back_up(site)
    network, web = neutron.network(site=FAR), neutron.make("security_group", name="web")
    router, flat = neutron.router(network), neutron.named("network", FAR)
    inner, outer = neutron.port(network), neutron.port(flat)
    site.tenant.boot(**on(inner, outer, network))
    site.tenant.boot(site=FAR, **in_groups("web"))
    floating = neutron.floating(port_id=inner["id"]).json["floatingip"]
    neutron.set_limits(port=2).expect(200)
    before = state_of(neutron)
    go_back(site, backup)
    assert state_of(neutron) == before
    neutron.delete("security_group", web).expect(409)
    neutron.interface("remove", router, network).expect(409)
    assert b"Quota" in neutron.post("port", network_id=flat["id"]).expect(409).body
    for at, address in (
        (network, address_of(inner)),
        (flat, address_of(outer)),
        (flat, floating["floating_ip_address"]),
    ):
        site.tenant.launch(networks=[{"uuid": at["id"], "fixed_ip": address}]).expect(409)


@pytest.mark.parametrize("giver", [0, 1])
def test_ports_and_addresses_that_changed_hands_stay_with_their_new_holders(site, neutron, giver):
    network, flat = neutron.network(site=FAR), neutron.named("network", FAR)
    neutron.router(network)
    servers = [site.tenant.boot(**on(network)) for _ in range(2)]
    assert len(set(map(site.host_of, servers))) == 2
    old, new = servers[giver], servers[1 - giver]
    floating = neutron.floating(port_id=neutron.ports_of(old)[0]["id"]).json["floatingip"]
    (new_first,), plain = neutron.ports_of(new), site.tenant.boot(**on(flat))
    moved, inner, outer = neutron.port(network), neutron.port(network), neutron.port(flat)
    for port in (moved, inner, outer):
        neutron.attach(old, port_id=port["id"]).expect(200)
    backup = back_up(site)

    neutron.put("floatingip", floating, port_id=new_first["id"]).expect(200)
    neutron.detach(old, moved).expect(202)
    neutron.attach(new, port_id=moved["id"]).expect(200)
    (of_plain,) = neutron.ports_of(plain)
    neutron.destroy(plain)
    for port in (inner, outer):
        neutron.delete("port", port).expect(204)
    for port in (inner, of_plain):
        fixed_ips = [{"ip_address": address_of(port)}]
        neutron.attach(new, net_id=port["network_id"], fixed_ips=fixed_ips).expect(200)
    site.tenant.boot(networks=[{"uuid": flat["id"], "fixed_ip": address_of(outer)}])
    before = state_of(neutron)
    go_back(site, backup)
    assert state_of(neutron) == before


def test_a_restore_brings_back_no_port_of_a_subnet_that_has_gone(site, neutron):
    network = neutron.network(site=FAR)
    port = neutron.port(network)
    backup = back_up(site)
    neutron.delete("port", port).expect(204)
    neutron.delete("subnet", network["subnet"]).expect(204)
    go_back(site, backup)
    assert neutron.listed("port") == []


def test_nothing_is_deleted_or_given_out_while_a_host_may_yet_bring_a_port_back(site, neutron):
    network = neutron.network(site=FAR)
    backup = back_up(site)
    server_id = site.tenant.boot(**on(network))
    (port,), host = neutron.ports_of(server_id), site.host_of(server_id)
    site.world.run_for(5)
    site.switch_off(host)
    restore(site, backup)
    site.world.run_for(20)
    neutron.delete("network", network).expect(503)
    neutron.post("port", network_id=network["id"]).expect(503)
    neutron.get("port", port).expect(503)
    site.switch_on(host)
    site.world.run_for(20)
    assert neutron.show("port", port)["device_id"] == server_id


def test_a_restored_region_keeps_every_confirmed_change_and_waits_for_no_cut_site(fleet, neutron):
    web = neutron.make("security_group", name="web")
    region = SimpleNamespace(fleet=fleet, name=fleet.regions[0])
    closed = neutron.allow(web, **SSH).json["security_group_rule"]
    backup = back_up(region)
    neutron.delete("security_group_rule", closed).expect(204)
    network = neutron.network(site="site-002")
    neutron.port(network, security_groups=[web["id"]])
    neutron.set_limits(port=1).expect(200)
    before = state_of(neutron, IN_PLAN)
    fleet.cut(FAR)
    restore(region, backup)
    fleet.world.run_for(40)
    assert state_of(neutron.at("site-003"), IN_PLAN) == before
    neutron.delete("security_group", web).expect(409)
    neutron.post("port", network_id=neutron.named("network", "site-003")["id"]).expect(409)
    neutron.allow(web, **SSH).expect(201)


def test_without_its_deposits_a_region_takes_the_latest_plan_that_a_site_has(fleet, neutron):
    region = SimpleNamespace(fleet=fleet, name=fleet.regions[0])
    backup = back_up(region)
    network = neutron.network(site=FAR)
    neutron.port(network)
    fleet.cut(FAR)
    neutron.make("security_group", name="unheard of")
    with deposits_lost():
        restore(region, backup)
        fleet.heal()
        fleet.world.run_for(60)
    assert neutron.show("network", network)["subnets"] == [network["subnet"]["id"]]
    neutron.delete("network", network).expect(409)


def test_a_region_takes_a_plan_that_no_site_has_from_too_few_trustees(fleet, neutron):
    region = SimpleNamespace(fleet=fleet, name=fleet.regions[0])
    backup = back_up(region)
    router = neutron.make("router")
    with deposits_lost():
        restore(region, backup)
        fleet.world.run_for(60)
    neutron.get("router", router).expect(200)


@pytest.fixture
def lose_every_deposit(fleet, monkeypatch):
    def go_back(backup):
        with deposits_lost(), monkeypatch.context() as patch:
            patch.setattr(trustee, "first_page", lambda *_: [])
            restore(SimpleNamespace(fleet=fleet, name=fleet.regions[0]), backup)
            fleet.heal()
            fleet.world.run_for(60)

    return go_back


def test_what_was_closed_stays_closed_when_every_copy_of_that_is_lost(
    fleet, neutron, lose_every_deposit
):
    web, router = neutron.make("security_group", name="web"), neutron.router()
    ssh, gone = neutron.allow(web, **SSH).json[RULE], neutron.network()
    backup = back_up(SimpleNamespace(fleet=fleet, name=fleet.regions[0]))
    for rule in (ssh, *neutron.named("security_group", "default")["security_group_rules"]):
        neutron.delete(RULE, rule).expect(204)
    neutron.delete("network", gone).expect(204)
    neutron.put("router", router, external_gateway_info={}).expect(200)
    neutron.set_limits(network=0).expect(200)
    rules, later = neutron.ids(RULE), neutron.make("security_group", name="later")
    lose_every_deposit(backup)
    assert neutron.ids(RULE) == rules
    neutron.get("network", gone).expect(404)
    assert neutron.show("router", router)["external_gateway_info"] is None
    neutron.post("network").expect(409)
    neutron.allow(later, **SSH).expect(201)


def test_a_site_whose_copy_is_far_behind_keeps_its_networks_and_rules(
    fleet, site, neutron, lose_every_deposit
):
    backup = back_up(SimpleNamespace(fleet=fleet, name=fleet.regions[0]))
    network, web = neutron.network(site=FAR), neutron.make("security_group", name="web")
    neutron.router(network)
    ping = neutron.allow(web, protocol="icmp").json[RULE]
    neutron.allow(web, **SSH).expect(201)
    site.tenant.boot(**in_groups("web") | on(network))
    fleet.world.run_for(5)
    fleet.cut(FAR)
    for count in range(DIGESTS_KEPT + 1):
        neutron.set_limits(router=count + 1).expect(200)
    neutron.delete(RULE, ping).expect(204)
    before = state_of(neutron, IN_PLAN)
    lose_every_deposit(backup)
    assert state_of(neutron, IN_PLAN) == before
    assert len(neutron.listed("port", f"network_id={network['id']}")) == 2
