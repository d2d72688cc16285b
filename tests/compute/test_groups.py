import asyncio

import pytest

from simulation.fleet.client import COMPUTE, IMAGE_ID
from skerry.compute.launch import LAUNCH
from skerry.compute.server_groups.affinity import LEAVE, Leave
from skerry.compute.server_groups.groups import is_deleted
from skerry.directory.placement import home_of
from skerry.models.directory import ServerGroup
from skerry.models.servers import GroupRule
from skerry.runtime.errors import Conflict
from tests.compute.sites import Site
from tests.compute.test_placement import begin_member, new_group


def boot_member(client, group, flavor="c1", **fields):
    server_id = begin_member(client, group, flavor, **fields).result().expect(202).id
    client.wait_for(server_id, "ACTIVE")
    return server_id


def site_of(client, server_id):
    return client.show(server_id).server["OS-EXT-AZ:availability_zone"]


def fill(fleet, site):
    fleet.tenant.boot(16, site), fleet.tenant.boot(16, site)


def test_no_member_is_launched_away_from_an_affinity_group_whose_host_is_fenced(site):
    group = new_group(site.tenant, "affinity")
    host = site.host_of(boot_member(site.tenant, group))
    site.change(host, fenced=True)
    begin_member(site.tenant, group).result().expect(409)
    site.change(host, fenced=False)
    site.world.run_for(10)
    assert site.host_of(boot_member(site.tenant, group)) == host


def test_a_fence_stays_until_the_whole_affinity_group_has_left(make_site):
    site = make_site(hosts=3)
    group = new_group(site.tenant, "affinity")
    first, second = boot_member(site.tenant, group), boot_member(site.tenant, group)
    old = site.host_of(first)
    site.change(old, fenced=True)
    site.admin.act(first, "evacuate", {}).expect(200)
    third = boot_member(site.tenant, group)
    with pytest.raises(Conflict, match=second):
        site.change(old, fenced=False)
    site.admin.act(second, "evacuate", {}).expect(200)
    site.change(old, fenced=False)
    assert site.host_of(first) == site.host_of(second) == site.host_of(third) != old


def test_a_launch_refused_at_a_full_site_does_not_hold_the_group_there(fleet):
    tenant, group = fleet.tenant, new_group(fleet.tenant, "affinity")
    fill(fleet, "site-002")
    begin_member(tenant, group, availability_zone="site-002").result().expect(409)
    first = boot_member(tenant, group, availability_zone="site-003")
    second = boot_member(tenant.at("site-002"), group)
    assert Site(fleet).host_of(first) == Site(fleet).host_of(second)


def test_the_first_member_finds_the_one_site_with_room(fleet):
    tenant, group = fleet.tenant, new_group(fleet.tenant, "affinity")
    begin_member(tenant, group, "c16", min_count=2).result().expect(409)
    for site in fleet.sites[:-1]:
        fill(fleet, site)
    assert site_of(tenant, boot_member(tenant, group)) == fleet.sites[-1]


def test_a_group_may_go_anywhere_and_come_back_once_its_members_are_deleted(fleet):
    tenant, group = fleet.tenant, new_group(fleet.tenant, "affinity")
    for site, other in (
        ("site-002", "site-003"),
        ("site-003", "site-001"),
        ("site-002", "site-001"),
    ):
        server_id = boot_member(tenant, group, availability_zone=site)
        begin_member(tenant, group, availability_zone=other).result().expect(409)
        tenant.destroy(server_id).expect(204)
        fleet.world.run_for(2)


def test_a_launch_that_is_overtaken_by_its_groups_move_does_not_split_it(fleet, monkeypatch):
    tenant, group = fleet.tenant, new_group(fleet.tenant, "affinity")
    slow = fleet.leader("site-001")
    write, delays = slow.program.homes.write, [3]

    async def delayed(home, procedure, *arguments):
        if procedure is LAUNCH and delays:
            await asyncio.sleep(delays.pop())
        return await write(home, procedure, *arguments)

    monkeypatch.setattr(slow.program.homes, "write", delayed)
    late = begin_member(tenant.at(slow), group)
    fleet.world.run_for(1)
    boot_member(tenant.at("site-002"), group, availability_zone="site-002")
    assert site_of(tenant, late.result().expect(202).id) == "site-002"


def test_a_move_that_was_abandoned_halfway_is_finished_by_the_next_launch(fleet):
    tenant, group = fleet.tenant, new_group(fleet.tenant, "affinity")
    tenant.destroy(boot_member(tenant, group, availability_zone="site-001")).expect(204)
    fleet.world.run_for(2)
    node, ask = fleet.leader("site-002"), Leave(tenant.token, GroupRule(group, "affinity"), 0)
    assert node.run(node.program.homes.write("site-001", LEAVE, ask)) == "left"
    boot_member(tenant, group, availability_zone="site-001")


def test_racers_that_name_different_sites_leave_the_group_at_one(fleet):
    group = new_group(fleet.tenant, "affinity")
    pairs = [(entry, site) for entry in fleet.sites for site in fleet.sites]
    racers = [begin_member(fleet.tenant.at(e), group, availability_zone=s) for e, s in pairs]
    replies = [racer.result().expect(202, 409) for racer in racers]
    assert len({Site(fleet).host_of(reply.id) for reply in replies if reply.status == 202}) == 1


def test_a_repeat_gets_its_first_answer_after_its_group_has_moved(fleet):
    tenant, group = fleet.tenant, new_group(fleet.tenant, "affinity")
    server = {"name": "vm", "flavorRef": "c1", "imageRef": IMAGE_ID, "networks": "none"}
    body = {"server": server, "os:scheduler_hints": {"group": group}}

    def launch():
        return tenant.post(f"{COMPUTE}/servers", body, {"Idempotency-Key": "once"}).expect(202).id

    first = launch()
    tenant.destroy(first).expect(204)
    fleet.world.run_for(2)
    boot_member(tenant, group, availability_zone="site-003")
    assert launch() == first


@pytest.mark.parametrize("policy", ["affinity", "anti-affinity"])
def test_a_deleted_group_no_longer_binds_its_members(site, policy):
    group = new_group(site.tenant, policy)
    first, _ = boot_member(site.tenant, group), boot_member(site.tenant, group)
    site.admin.act(first, "migrate").expect(409)
    site.tenant.delete(f"{COMPUTE}/os-server-groups/{group}").expect(204)
    assert site.tenant.show(first).server["server_groups"] == []
    site.admin.act(first, "migrate").expect(202)


def test_a_group_that_has_yet_to_reach_a_site_is_not_taken_for_deleted(site):
    group = site.store.get(ServerGroup, new_group(site.tenant, "affinity"))
    origin = home_of(site.fleet.leader(site.name).program.homes.topology, group.id).number
    assert is_deleted(site.store, GroupRule("gone", "affinity", 1, origin, group.sequence))
    assert not is_deleted(site.store, GroupRule("new", "affinity", 1, origin, group.sequence + 1))
