"""A launch that was refused binds nothing, and an affinity group goes where it can run."""

import asyncio

import pytest

from simulation.fleet.client import COMPUTE
from skerry.compute.launching.search import Search
from skerry.models.servers import WaitingBoot
from tests.compute.sites import HOST_1, HOST_2, HOST_3, cores_used, new_flavor
from tests.compute.test_siting import fill


def new_group(client):
    body = {"server_group": {"name": "together", "policy": "affinity"}}
    return client.post(f"{COMPUTE}/os-server-groups", body).expect(200).json["server_group"]["id"]


def zone_of(client, server_id):
    return client.show(server_id).server["OS-EXT-AZ:availability_zone"]


def empty(client, server_id):
    client.destroy(server_id).expect(204)
    client.wait_for(server_id, "DELETED")


def test_a_key_that_a_far_site_refused_does_not_wait_for_that_site(make_site):
    site = make_site(sites=2, hosts=1)
    tenant = site.fleet.new_tenant("tight", instances=1)
    reserve = {"reserve": {"instances": 1, "cores": 1, "ram": 1024}}
    site.admin.put(f"/fleet/v1/quotas/{tenant.project_id}/reserves/{site.name}", reserve).expect(
        200
    )
    only = tenant.boot(1, site.name)
    site.change(HOST_1, disabled=True)
    tenant.launch(key="web").expect(403)

    empty(tenant, only)
    site.change(HOST_1, disabled=False)
    site.fleet.cut("site-002")
    first = tenant.launch(key="web").expect(202).id
    assert tenant.launch(key="web").expect(202).id == first


def test_a_repeat_at_a_cut_site_gets_its_first_answer_though_its_key_pair_is_gone(fleet):
    tenant, url = fleet.tenant.at("site-002"), f"{COMPUTE}/os-keypairs"
    tenant.post(url, {"keypair": {"name": "gone"}}).expect(201)
    first = tenant.launch(1, "site-002", "web", key_name="gone").expect(202).id
    tenant.delete(f"{url}/gone").expect(204)
    fleet.world.run_for(5)
    fleet.cut("site-002")
    fleet.world.run_for(10)
    assert tenant.launch(1, "site-002", "web", key_name="gone").expect(202).id == first


@pytest.mark.parametrize("has_run", [False, True])
def test_a_group_is_not_pinned_to_a_site_that_does_not_answer(fleet, has_run):
    tenant, group = fleet.tenant, new_group(fleet.tenant)
    if has_run:
        empty(tenant, tenant.boot(1, "site-002", group=group))
    for node in fleet.nodes("site-003"):
        node.kill()
    tenant.launch(1, "site-003", group=group).expect(503)
    tenant.boot(1, "site-001", group=group)


def test_a_launch_with_no_site_brings_an_empty_group_to_where_it_entered(fleet):
    tenant, group = fleet.tenant.at("site-002"), new_group(fleet.tenant)
    first = tenant.boot(1, "site-001", group=group)
    second = tenant.boot(group=group)
    assert zone_of(tenant, second) == "site-001"
    empty(tenant, first), empty(tenant, second)
    assert zone_of(tenant, tenant.boot(group=group)) == "site-002"


def launch_four(site, *failing):
    site.misbehave(boot_ms=1000, boot_fails_on=failing)
    site.tenant.launch(group=new_group(site.tenant), min_count=4, max_count=4).expect(202)


def members(site):
    return site.admin.list("all_tenants=1").json["servers"]


@pytest.mark.parametrize("failing", [(HOST_1,), (HOST_1, HOST_2), ("*",)])
def test_new_members_of_an_affinity_group_try_three_hosts_together(make_site, failing):
    site = make_site(hosts=3)
    launch_four(site, *failing)
    site.world.run_for(5)
    ends = {(server["status"], server["OS-EXT-SRV-ATTR:host"]) for server in members(site)}
    ((status, host),) = ends
    assert (status, host in failing) == ("ERROR" if "*" in failing else "ACTIVE", False)
    assert cores_used(site.tenant) == 4 and not site.store.query(WaitingBoot).all()
    assert tuple(site.mend()) == ((HOST_1, HOST_2, HOST_3) if "*" in failing else failing)
    site.assert_books_balance()


def test_evacuated_members_of_an_affinity_group_try_the_next_host_together(make_site):
    site = make_site(hosts=3)
    launch_four(site)
    site.world.run_for(5)
    site.change(HOST_1, fenced=True)
    site.misbehave(boot_ms=1000, boot_fails_on=(HOST_2,))
    moving = site.run(site.hosts.evacuate(None, site.host(HOST_1))).moving
    site.world.run_for(5)
    assert [site.powers_of(server_id) for server_id in moving] == [{HOST_3: "running"}] * 4


def test_a_member_that_waits_does_not_leave_a_host_on_which_another_has_booted(make_site):
    site = make_site(hosts=3)
    group = new_group(site.tenant)
    site.misbehave(boot_ms=3000)
    slow = site.tenant.launch(group=group).expect(202).id
    site.world.run_for(1)
    site.misbehave(boot_fails_on=("*",))
    failed = site.tenant.launch(group=group).expect(202).id
    site.tenant.wait_for(slow, "ACTIVE")
    site.tenant.wait_for(failed, "ERROR")
    site.assert_books_balance()


def test_a_key_that_was_refused_at_its_groups_site_does_not_wait_for_that_site(make_site):
    fleet = make_site(sites=4).fleet
    tenant = fleet.new_tenant("tight", instances=1)
    group = new_group(tenant)
    far = tenant.boot(1, "site-004", group=group)
    tenant.launch(key="web", group=group).expect(403)
    empty(tenant, far)
    tenant.boot(1, "site-001", group=group)
    fleet.admin.set_limits(tenant.project_id, instances=10).expect(200)
    tenant.boot(group=group)

    fleet.cut("site-004")
    tenant.launch(key="other", group=group).expect(202)
    tenant.launch(key="web", group=group).expect(202)


def test_a_batch_that_its_flavors_specs_make_too_large_is_told_to_split(make_site):
    site = make_site(hosts=2, host_vcpus=128)
    flavor = new_flavor(site.fleet, "wordy")
    specs = {f"{n:0255}": "v" * 255 for n in range(128)}
    url = f"{COMPUTE}/flavors/{flavor}/os-extra_specs"
    site.admin.post(url, {"extra_specs": specs}).expect(200)
    reply = site.tenant.launch(flavorRef=flavor, min_count=100).expect(400)
    assert "Send several" in reply.body.decode()
    assert cores_used(site.tenant) == 0
    site.tenant.launch(flavorRef=flavor, min_count=10).expect(202)


def test_a_keyed_launch_that_runs_out_of_time_says_once_that_nothing_was_created(
    fleet, monkeypatch
):
    async def slowly(search, spare_s, site_with_room=Search.site_with_room):
        site = await site_with_room(search, spare_s)
        await asyncio.sleep(7.2)
        return site

    fill(fleet, "site-001")
    monkeypatch.setattr(Search, "site_with_room", slowly)
    reply = fleet.tenant.at("site-001").launch(key="k").expect(503)
    assert reply.body.decode().count("Nothing was created.") == 1
