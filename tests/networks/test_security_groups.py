"""A project's own groups work at every site, and go only when no site uses them."""

import pytest

from simulation.world.network import LAN_DELAY_S, Internet
from skerry.models.plans import Join, Share, StoredPlan
from skerry.networks import departures
from tests.networks.neutron import SSH, Neutron, in_groups, path_of

GROUP, RULE, FAR = "security_group", "security_group_rule", "site-004"


def names_on(client, server_id):
    return [each["name"] for each in client.show(server_id).server["security_groups"]]


def region_store(fleet):
    return fleet.leader(fleet.regions[0]).program.homes.local


def test_a_group_is_used_at_two_sites_and_goes_only_after_its_servers(fleet, neutron, stranger):
    tenant, web = fleet.tenant, neutron.make(GROUP, name="web")
    rule = neutron.allow(web, **SSH).expect(201).json[RULE]
    assert neutron.at(FAR).show(RULE, rule) == rule
    servers = [tenant.at(site).boot(**in_groups("web")) for site in ("site-002", FAR)]
    for server_id in servers:
        assert names_on(tenant, server_id) == ["web"]
        assert neutron.ports_of(server_id)[0]["security_groups"] == [web["id"]]
        assert server_id.encode() in neutron.delete(GROUP, web).expect(409).body
        neutron.destroy(server_id)
    for refused in (stranger.get(GROUP, web), stranger.delete(GROUP, web), stranger.allow(web)):
        refused.expect(404)
    stranger.client.launch(**in_groups(web["id"])).expect(400)
    assert Neutron(fleet.admin).show(GROUP, web)["project_id"] == tenant.project_id
    neutron.delete(GROUP, web).expect(204)
    neutron.get(RULE, rule).expect(404)
    tenant.launch(site=FAR, **in_groups("web")).expect(400)


@pytest.mark.parametrize(
    ("rule", "status"),
    [
        ({"protocol": "nonsense"}, 400),
        ({"protocol": 256}, 400),
        ({"port_range_min": 1, "port_range_max": 2}, 400),
        (SSH | {"port_range_min": 23}, 400),
        (SSH | {"port_range_max": 2**70}, 400),
        ({"protocol": "icmp", "port_range_max": 1}, 400),
        ({"remote_ip_prefix": "10.0.0.0/8 accept"}, 400),
        ({"remote_ip_prefix": "::/0"}, 400),
        ({"remote_group_id": "default"}, 404),
        ({"direction": "egress", "remote_ip_prefix": "0.0.0.0/0"}, 409),
    ],
)
def test_a_bad_rule_is_refused_and_changes_nothing(neutron, rule, status):
    web = neutron.make(GROUP, name="web")
    neutron.allow(web, **rule).expect(status)
    assert neutron.show(GROUP, web) == web


def test_rules_that_are_sent_at_once_are_all_kept_within_the_quota(fleet, neutron):
    web = neutron.make(GROUP, name="web")
    neutron.set_limits(security_group_rule=4 + 20).expect(200)
    rule = {"security_group_id": web["id"], "direction": "ingress"}
    sent = [neutron.at(fleet.sites[n % 4]).begin(RULE, protocol=n, **rule) for n in range(1, 25)]
    assert sorted(each.result().status for each in sent) == [201] * 20 + [409] * 4
    fleet.world.run_for(5)
    assert len(neutron.show(GROUP, web)["security_group_rules"]) == 22


def test_servers_show_a_groups_new_name(fleet, neutron):
    tenant, web = fleet.tenant, neutron.make(GROUP, name="web")
    server_id = tenant.boot(site=FAR, networks="auto")
    tenant.act(server_id, "addSecurityGroup", {"name": "web"}).expect(202)
    neutron.put(GROUP, web, name="front").expect(200)
    fleet.world.run_for(5)
    assert names_on(tenant, server_id) == ["default", "front"]
    neutron.make(GROUP, name="front")
    tenant.launch(**in_groups("front")).expect(409)
    neutron.put("port", *neutron.ports_of(server_id), security_groups=[]).expect(200)
    assert names_on(tenant, server_id) == []
    neutron.delete(GROUP, web).expect(204)


def test_a_first_launch_with_a_group_waits_for_no_other_site(fleet, neutron):
    tenant = fleet.tenant.at(FAR)
    neutron.make(GROUP, name="web")
    neutron.destroy(tenant.boot(4))
    fleet.world.run_for(5)
    began_at = fleet.world.now
    tenant.launch(**in_groups("web")).expect(202)
    assert fleet.world.now - began_at < 0.015


def test_a_repeated_launch_gets_its_answer_after_its_group_has_gone(fleet, neutron):
    web = neutron.make(GROUP, name="web")
    first = fleet.tenant.launch(key="once", **in_groups("web")).expect(202).id
    neutron.allow(web, **SSH).expect(201)
    assert fleet.tenant.launch(key="once", **in_groups("web")).id == first
    neutron.destroy(first)
    neutron.delete(GROUP, web).expect(204)
    assert fleet.tenant.launch(key="once", **in_groups("web")).id == first


@pytest.mark.parametrize("has_joined", [True, False])
def test_a_launch_that_races_a_deletion_never_runs_as_if_it_had_the_group(make_fleet, has_joined):
    outcomes = set()
    fleet = make_fleet(sites=4)
    for lead_ms in range(-120, 330, 15):
        neutron = Neutron(tenant := fleet.new_tenant(f"racer{lead_ms}"))
        web, far = neutron.make(GROUP, name="web"), tenant.at(FAR)
        neutron.destroy(far.boot(**in_groups("web" if has_joined else "default")))
        fleet.world.run_for(3)
        steps = [
            lambda far=far: far.begin_launch(**in_groups("web")),
            lambda tenant=tenant, web=web: tenant.begin("DELETE", path_of(GROUP, web)),
        ]
        first = steps[lead_ms > 0]()
        fleet.world.run_for(abs(lead_ms) / 1000)
        second = steps[lead_ms <= 0]()
        launch, deletion = (each.result() for each in [first, second][:: -1 if lead_ms > 0 else 1])
        fleet.world.run_for(5)
        outcomes.add(
            (deletion.status, launch.status == 202 and far.show(launch.id).server["status"])
        )
        if launch.status == 202:
            neutron.destroy(launch.id)
    assert outcomes == {(409, "ACTIVE"), (204, False), *[(204, "ERROR")] * (not has_joined)}


def test_a_cut_site_uses_the_groups_that_it_has_and_holds_up_only_their_deletion(
    fleet, neutron, stranger
):
    far = fleet.tenant.at(FAR)
    web, spare = (neutron.make(GROUP, name=name) for name in ("web", "spare"))
    unknown = stranger.make(GROUP, name="unknown")
    neutron.destroy(far.boot(2, **in_groups("web")))
    stranger.destroy(stranger.client.at(FAR).boot(2))
    fleet.world.run_for(5)
    fleet.cut(FAR)
    fleet.world.run_for(20)
    server_id = far.boot(site=FAR, **in_groups("spare"))
    far.act(server_id, "addSecurityGroup", {"name": "web"}).expect(202)
    assert neutron.at(FAR).named(GROUP, "web") == web
    neutron.at(FAR).allow(web, **SSH).expect(503)
    refusal = stranger.client.at(FAR).launch(site=FAR, **in_groups("unknown")).expect(503)
    assert b"lacks those security groups" in refusal.body

    assert FAR.encode() in neutron.delete(GROUP, spare).expect(503).body
    neutron.allow(spare, **SSH).expect(201)
    fleet.tenant.boot(**in_groups("spare"))
    stranger.delete(GROUP, unknown).expect(204)


def test_a_site_with_a_reserve_has_the_groups_before_its_first_launch(fleet, neutron):
    neutron.make(GROUP, name="web")
    url = f"/fleet/v1/quotas/{fleet.tenant.project_id}/reserves/{FAR}"
    fleet.admin.put(url, {"reserve": {"instances": 1, "cores": 1, "ram": 1024}}).expect(200)
    fleet.world.run_for(5)
    fleet.cut(FAR)
    fleet.world.run_for(20)
    fleet.tenant.at(FAR).boot(site=FAR, **in_groups("web"))


@pytest.mark.parametrize("leader_dies", [False, True])
def test_a_deletion_whose_endpoint_dies_leaves_the_group_usable(fleet, neutron, leader_dies):
    web, project_id = neutron.make(GROUP, name="web"), fleet.tenant.project_id
    neutron.destroy(fleet.tenant.boot(site=FAR, **in_groups("web")))
    endpoint, store = fleet.followers("site-002")[0], region_store(fleet)
    fleet.tenant.at(endpoint).begin("DELETE", path_of(GROUP, web))
    fleet.world.run_until(lambda: store.get(StoredPlan, project_id).plan.closing)
    endpoint.kill()
    if leader_dies:
        fleet.leader(fleet.regions[0]).kill()
    fleet.world.run_for(5)
    assert b"being deleted" in fleet.tenant.launch(site=FAR, **in_groups("web")).expect(503).body
    fleet.world.run_for(25)
    fleet.tenant.boot(site=FAR, **in_groups("web"))


def test_a_site_leaves_a_project_that_has_left_it(make_fleet, monkeypatch):
    monkeypatch.setattr(departures, "SWEEP_EVERY_S", 10)
    fleet = make_fleet(sites=4)
    neutron = Neutron(fleet.tenant)
    _, spare = (neutron.make(GROUP, name=name) for name in ("web", "spare"))
    neutron.destroy(fleet.tenant.boot(site=FAR, **in_groups("web")))
    neutron.delete("port", neutron.port(neutron.named("network", FAR))).expect(204)
    fleet.tenant.boot(site="site-002", **in_groups("web"))
    fleet.world.run_for(35)
    joins = {join.site: join for join in region_store(fleet).query(Join)}
    assert joins["site-002"].is_joined and joins[FAR].granted == joins[FAR].returned != {}
    assert fleet.leader(FAR).program.homes.local.query(Share).all() == []
    fleet.cut(FAR)
    neutron.delete(GROUP, spare).expect(204)


def test_a_port_waits_for_a_deletion_of_its_group_that_then_fails(fleet, neutron):
    web, project_id = neutron.make(GROUP, name="web"), fleet.tenant.project_id
    for site in ("site-002", FAR):
        neutron.destroy(fleet.tenant.boot(site=site, **in_groups("web")))
    network, store = neutron.named("network", "site-002"), region_store(fleet)
    deletion = fleet.tenant.begin("DELETE", path_of(GROUP, web))
    fleet.world.run_until(lambda: store.get(StoredPlan, project_id).plan.closing)
    fleet.cut(FAR)
    fleet.world.run_for(0.3)
    assert not deletion.done
    neutron.port(network, security_groups=[web["id"]])
    deletion.result().expect(503)


def test_deletions_made_together_share_a_far_sites_reading_of_the_plan(make_fleet, monkeypatch):
    monkeypatch.setattr(Internet, "delay_s", lambda _, *ends: _delay_s({end.site for end in ends}))
    neutron = Neutron(make_fleet(sites=4).tenant)
    groups = [neutron.make(GROUP, name=f"web-{n}") for n in range(20)]
    neutron.port(neutron.named("network", FAR))
    began_at = (world := neutron.client.fleet.world).now
    sent = [neutron.client.begin("DELETE", path_of(GROUP, group)) for group in groups]
    assert [each.result().status for each in sent] == [204] * len(groups)
    neutron.port(neutron.network(), availability_zone_hints=[FAR])
    assert world.now - began_at < 3


def _delay_s(sites):
    return 0.1 if FAR in sites and len(sites) > 1 else LAN_DELAY_S
