"""A server group's members changed between a backup and its restore."""

import pytest

from simulation.fleet.client import COMPUTE, IMAGE_ID
from tests.compute.sites import HOST_1, HOST_2
from tests.compute.test_restore import back_up, restore
from tests.compute.test_restored_guests import do, migrate, running


@pytest.mark.parametrize("has_moved", [True, False])
@pytest.mark.parametrize("policy", ["affinity", "anti-affinity"])
@pytest.mark.parametrize(
    ("action", "argument"), [("reboot", {"type": "HARD"}), ("rebuild", {"imageRef": IMAGE_ID})]
)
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
