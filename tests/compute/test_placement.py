from collections import Counter

import pytest

from simulation.fleet.client import COMPUTE, IMAGE_ID
from skerry.runtime.errors import Conflict, Invalid
from tests.compute.sites import HOST_2, Site, listed, new_flavor


def new_group(client, policy, **rules):
    group = {"name": policy, "policy": policy, **({"rules": rules} if rules else {})}
    reply = client.post(f"{COMPUTE}/os-server-groups", {"server_group": group})
    return reply.expect(200).json["server_group"]["id"]


def begin_member(client, group_id, flavor="c1", **fields):
    server = {"name": "vm", "flavorRef": flavor, "imageRef": IMAGE_ID, "networks": "none", **fields}
    body = {"server": server, "os:scheduler_hints": {"group": group_id}}
    return client.begin("POST", f"{COMPUTE}/servers", body)


def guests_per_host(site):
    site.world.run_for(1)
    return sorted(len(site.hypervisor.guests(host.name)) for host in site.hypervisor.hosts)


def test_launches_spread_over_the_hosts_and_fill_every_one(make_site):
    site = make_site(hosts=4, host_vcpus=4)
    for _ in range(8):
        site.tenant.launch()
    assert guests_per_host(site) == [2, 2, 2, 2]
    assert site.cores_that_fit() == 8


@pytest.mark.parametrize(
    "scarce", [{"host_vcpus": 40}, {"host_ram_mb": 40_960}, {"host_disk_gb": 400}]
)
def test_a_tight_site_packs_small_servers_to_keep_a_gap_for_a_large_one(make_site, scarce):
    site = make_site(hosts=3, **{"host_vcpus": 160} | scarce)
    for _ in range(3):
        site.tenant.boot(16), site.tenant.boot(16)
    for _ in range(8):
        site.tenant.boot(1)
    site.tenant.boot(8)


@pytest.mark.parametrize("per_host", [1, 2])
def test_anti_affinity_holds_when_every_site_races(fleet, per_host):
    group = new_group(fleet.tenant, "anti-affinity", max_server_per_host=per_host)
    entries = [fleet.tenant.at(site) for site in fleet.sites * 2]
    racers = [begin_member(entry, group, availability_zone="site-002") for entry in entries]
    assert Counter(racer.result().status for racer in racers)[202] == 2 * per_host
    assert guests_per_host(Site(fleet, "site-002")) == [per_host] * 2


def test_affinity_holds_when_every_site_races_for_the_first_member(fleet):
    group = new_group(fleet.tenant, "affinity")
    racers = [begin_member(fleet.tenant.at(site), group) for site in fleet.sites * 2]
    ids = [racer.result().expect(202).id for racer in racers]
    (host,) = {Site(fleet).host_of(server_id) for server_id in ids}
    elsewhere = next(site for site in fleet.sites if not host.startswith(site))
    begin_member(fleet.tenant, group, availability_zone=elsewhere).result().expect(409)


def test_a_member_of_an_affinity_group_does_not_leave_the_others(site):
    group = new_group(site.tenant, "affinity")
    begin_member(site.tenant, group, "c8", min_count=2, max_count=4).result().expect(202)
    assert guests_per_host(site) == [0, 2]
    site.tenant.resize(listed(site.tenant)[0]["id"], 16).expect(409)


def test_a_moving_member_keeps_anti_affine_ones_off_both_its_hosts(site):
    group = new_group(site.tenant, "anti-affinity")
    server_id = begin_member(site.tenant, group).result().id
    site.tenant.wait_for(server_id, "ACTIVE")
    site.admin.act(server_id, "migrate").expect(202)
    site.tenant.wait_for(server_id, "VERIFY_RESIZE")
    begin_member(site.tenant, group).result().expect(409)


def test_soft_policies_prefer_but_do_not_refuse(site):
    together, apart = (new_group(site.tenant, p) for p in ("soft-affinity", "soft-anti-affinity"))
    begin_member(site.tenant, together, "c4", min_count=5).result().expect(202)
    assert guests_per_host(site) == [1, 4]
    begin_member(site.tenant, apart, min_count=3).result().expect(202)


def test_a_flavor_that_asks_for_an_aggregate_runs_only_there(site):
    admin, flavor = site.admin, new_flavor(site.fleet, "fast", vcpus=8)
    specs = {"extra_specs": {"aggregate_instance_extra_specs:ssd": "true"}}
    admin.post(f"{COMPUTE}/flavors/{flavor}/os-extra_specs", specs).expect(200)
    site.tenant.launch(flavorRef=flavor).expect(409)

    made = admin.post(f"{COMPUTE}/os-aggregates", {"aggregate": {"name": "ssd"}}).expect(200)
    url = f"{COMPUTE}/os-aggregates/{made.json['aggregate']['id']}/action"
    admin.post(url, {"add_host": {"host": HOST_2}}).expect(200)
    admin.post(url, {"set_metadata": {"metadata": {"ssd": "true"}}}).expect(200)
    assert site.host_of(site.tenant.boot(flavorRef=flavor)) == HOST_2

    admin.post(url, {"remove_host": {"host": HOST_2}}).expect(200)
    site.tenant.launch(flavorRef=flavor).expect(409)


def test_hosts_are_overcommitted_only_as_far_as_the_stated_ratio(make_site):
    site = make_site(hosts=1, host_vcpus=4)
    assert site.cores_that_fit() == 4
    site.configure(cpu_ratio=1.5)
    assert site.cores_that_fit() == 2
    assert guests_per_host(site) == [6]
    site.assert_books_balance()
    with pytest.raises(Conflict, match="Drain it first"):
        site.configure(cpu_ratio=1.0)
    with pytest.raises(Invalid):
        site.configure(ram_ratio=float("nan"))
