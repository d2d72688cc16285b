"""A server group's members changed between a backup and its restore."""

import pytest

from simulation.fleet.client import COMPUTE, IMAGE_ID
from tests.compute.sites import HOST_1, HOST_2, HOST_3
from tests.compute.test_key_repeats import affinity_group
from tests.compute.test_restore import back_up, kinds, restore
from tests.compute.test_restored_guests import do, evacuate_from, migrate, running


@pytest.mark.parametrize("has_moved", [True, False])
@pytest.mark.parametrize("policy", ["affinity", "anti-affinity"])
@pytest.mark.parametrize(
    ("action", "argument"), [("reboot", {"type": "HARD"}), ("rebuild", {"imageRef": IMAGE_ID})]
)
@pytest.mark.usefixtures("no_archives")
def test_a_deleted_member_that_a_restore_brings_back_starts_only_within_its_policy(
    make_site, has_moved, policy, action, argument
):
    site = make_site(hosts=2)
    body = {"server_group": {"name": "pair", "policy": policy}}
    group = site.admin.post(f"{COMPUTE}/os-server-groups", body).json["server_group"]["id"]
    kept = site.admin.boot(1, f"{site.name}:{HOST_1}", group=group)
    deleted = site.admin.boot(1, site.name, group=group)
    backup = back_up(site)
    site.admin.destroy(deleted).expect(204)
    site.world.run_for(5)
    if has_moved:
        migrate(site, kept, HOST_2)
        do(site, kept, "confirmResize")

    restore(site, backup)
    site.world.run_for(30)
    assert [guest.server_id for guest in running(site)] == [kept]
    site.admin.act(deleted, action, argument).expect(409 if has_moved else 202)
    site.world.run_for(10)
    if has_moved:
        assert site.guests_of(deleted) == {}
        site.admin.destroy(deleted).expect(204)
        site.world.run_for(5)
        site.admin.boot(1, site.name, group=group)
    first, second = (site.host_of(guest.server_id) for guest in running(site))
    assert (first == second) == (policy == "affinity")


@pytest.mark.parametrize("has_records", [True, False])
def test_a_group_that_a_forgotten_fence_left_on_two_hosts_is_named_and_can_be_joined(
    make_site, request, has_records
):
    if not has_records:
        request.getfixturevalue("no_archives")
    site = make_site(hosts=3)
    group = affinity_group(site.admin)
    members = [site.admin.boot(1, f"{site.name}:{HOST_1}", group=group) for _ in range(4)]
    backup = back_up(site)
    evacuate_from(site, members[0], HOST_1)
    do(site, members[1], "evacuate", {})
    new_host = site.host_of(members[0])

    restore(site, backup)
    site.switch_on(HOST_1)
    site.world.run_for(30)
    assert sorted(guest.server_id for guest in running(site)) == sorted(members)
    site.admin.launch(1, site.name, group=group).expect(409)
    subject, kind = (HOST_1, "fenced") if has_records else (group, "split_group")
    assert kinds(site).get(subject) == kind
    (third,) = {HOST_2, HOST_3} - {new_host}
    site.admin.act(members[2], "migrate", {"host": third}).expect(409)
    for server_id in members[2:]:
        do(site, server_id, "migrate", status="VERIFY_RESIZE"), do(site, server_id, "confirmResize")
    assert {site.host_of(server_id) for server_id in members} == {new_host}
    assert group not in kinds(site)
    assert site.host_of(site.admin.boot(1, site.name, group=group)) == new_host


def test_a_group_runs_on_one_host_though_a_restore_has_forgotten_its_fence(make_site):
    site = make_site(hosts=2)
    group = affinity_group(site.admin)
    members = [site.admin.boot(1, f"{site.name}:{HOST_1}", group=group) for _ in range(2)]
    backup = back_up(site)
    evacuate_from(site, members[0], HOST_1)
    restore(site, backup)
    site.switch_on(HOST_1)
    site.world.run_for(30)
    # The other member never stopped, and runs on under the fence as it would with no restore.
    hosts = [site.host(site.host_of(guest.server_id)) for guest in running(site)]
    assert {host.name: host.fenced for host in hosts} == {HOST_1: True, HOST_2: False}
