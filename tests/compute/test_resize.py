import pytest

from skerry.compute.upkeep import ROUND_S
from tests.compute.sites import HOST_1, cores_used, new_flavor


def vcpus(client, server_id):
    return client.show(server_id).server["flavor"]["vcpus"]


def resized(client, server_id, cores):
    client.resize(server_id, cores).expect(202)
    client.wait_for(server_id, "VERIFY_RESIZE")


def crowded_server(site):
    """A 4-core server of the tenant on the first host, which has no room for it to double."""
    others = [host.name for host in site.hypervisor.hosts[1:]]
    for host in others:
        site.change(host, disabled=True)
    server_id = site.tenant.boot(4)
    site.admin.boot(8), site.admin.boot(2)
    for host in others:
        site.change(host, disabled=False)
    return server_id


def test_a_resize_on_one_host_reserves_the_larger_size_and_not_the_sum(make_site):
    site = make_site(hosts=1, host_vcpus=8)
    server_id = site.tenant.boot(flavorRef=new_flavor(site.fleet, "six", vcpus=6))
    resized(site.tenant, server_id, 8)
    assert site.cores_that_fit() == 0
    site.tenant.act(server_id, "revertResize").expect(202)
    site.tenant.wait_for(server_id, "ACTIVE")
    assert site.cores_that_fit() == 2


def test_a_downsize_frees_nothing_until_it_is_confirmed(make_site):
    site = make_site(hosts=1, host_vcpus=8)
    server_id = site.tenant.boot(8)
    resized(site.tenant, server_id, 2)
    assert (site.cores_that_fit(), cores_used(site.tenant)) == (0, 8)
    site.tenant.act(server_id, "confirmResize").expect(204)
    assert site.cores_that_fit() == 6


def test_an_admins_resize_moves_only_the_owners_use(site):
    tenant, admin, server_id = site.tenant, site.admin, site.tenant.boot(2)
    resized(admin, server_id, 8)
    assert (cores_used(tenant), cores_used(admin)) == (8, 0)
    admin.act(server_id, "revertResize").expect(202)
    admin.wait_for(server_id, "ACTIVE")
    assert (cores_used(tenant), cores_used(admin)) == (2, 0)
    admin.destroy(server_id).expect(204)
    admin.wait_for(server_id, "DELETED")
    assert (cores_used(tenant), cores_used(admin)) == (0, 0)


def test_a_resize_past_the_quota_changes_nothing(site):
    tenant = site.fleet.new_tenant("tight", cores=4)
    server_id = tenant.boot(2)
    tenant.resize(server_id, 8).expect(403)
    assert tenant.show(server_id).server["status"] == "ACTIVE"
    site.assert_books_balance()


@pytest.mark.parametrize(("ending", "cores"), [("confirmResize", 8), ("revertResize", 4)])
def test_a_guest_never_runs_on_both_hosts_of_a_resize(site, ending, cores):
    server_id = crowded_server(site)
    site.misbehave(boot_ms=100, change_ms=200, remove_ms=300)

    def watch_for_a_second():
        for _ in range(100):
            site.world.run_for(0.01)
            assert [g.power for g in site.guests_of(server_id).values()].count("running") <= 1

    site.tenant.resize(server_id, 8).expect(202)
    watch_for_a_second()
    assert len(site.guests_of(server_id)) == 2
    site.tenant.act(server_id, ending).expect(202, 204)
    watch_for_a_second()
    ((host, guest),) = site.guests_of(server_id).items()
    assert (host == HOST_1, guest.power, guest.shape.vcpus) == (cores == 4, "running", cores)
    assert vcpus(site.tenant, server_id) == cores_used(site.tenant) == cores
    site.assert_books_balance()


@pytest.mark.parametrize("target_fails", [False, True])
def test_a_delete_at_any_stage_of_a_move_leaves_no_guest_and_no_claim(site, target_fails):
    server_id = crowded_server(site)
    for stage in range(6):
        site.misbehave(
            boot_ms=100, change_ms=100, remove_ms=100, boot_fails_on=("*",) * target_fails
        )
        site.tenant.resize(server_id, 8).expect(202)
        site.world.run_for(0.05 + min(stage, 3) * 0.1)
        if stage > 3:
            site.tenant.act(server_id, "confirmResize" if stage == 4 else "revertResize")
        site.tenant.destroy(server_id).expect(204)
        site.tenant.wait_for(server_id, "DELETED")
        assert site.guests_of(server_id) == {}
        assert cores_used(site.tenant) == 0
        site.assert_books_balance()

        site.misbehave()
        site.change(site.hypervisor.hosts[1].name, disabled=True)
        server_id = site.tenant.boot(4)
        site.change(site.hypervisor.hosts[1].name, disabled=False)


def test_of_two_confirms_and_a_revert_through_three_sites_one_takes_effect(make_site):
    site = make_site(sites=3)
    tenant, server_id = site.tenant, crowded_server(site)
    resized(tenant, server_id, 8)
    endings = zip(site.fleet.sites, ("confirmResize", "revertResize", "confirmResize"), strict=True)
    racers = [tenant.at(entry).begin_act(server_id, ending) for entry, ending in endings]
    assert sorted(racer.result().status for racer in racers)[1:] == [409, 409]
    tenant.wait_for(server_id, "ACTIVE")
    assert cores_used(tenant) == vcpus(tenant, server_id)
    site.assert_books_balance()


def test_a_resize_that_fails_on_one_target_tries_another(make_site):
    site = make_site(hosts=3)
    server_id = crowded_server(site)
    for broken in site.hypervisor.hosts[1:]:
        site.misbehave(boot_fails_on=(broken.name,))
        resized(site.tenant, server_id, 8)
        assert site.host_of(server_id) not in (HOST_1, broken.name)
        site.tenant.act(server_id, "revertResize")
        site.tenant.wait_for(server_id, "ACTIVE")
    site.assert_books_balance()


@pytest.mark.parametrize("failure", ["boot_fails_on", "change_fails_on"])
def test_a_resize_that_fails_everywhere_leaves_the_server_as_it_was(make_site, failure):
    site = make_site(hosts=5)
    server_id = crowded_server(site)
    site.misbehave(**{failure: ("*",)})
    site.tenant.resize(server_id, 8).expect(202)
    site.tenant.wait_for(server_id, "ACTIVE")
    assert site.guests_of(server_id)[HOST_1].power == "running"
    assert vcpus(site.tenant, server_id) == cores_used(site.tenant) == 4
    site.assert_books_balance()


def test_a_stopped_server_stays_stopped_through_a_resize(site):
    server_id = crowded_server(site)
    site.tenant.act(server_id, "os-stop")
    site.tenant.wait_for(server_id, "SHUTOFF")
    resized(site.tenant, server_id, 8)
    site.tenant.act(server_id, "confirmResize")
    site.tenant.wait_for(server_id, "SHUTOFF")
    assert [guest.power for guest in site.guests_of(server_id).values()] == ["stopped"]


def test_a_forgotten_resize_is_confirmed_after_the_window_and_not_before(site):
    site.configure(confirm_resize_after_s=30)
    server_id = crowded_server(site)
    resized(site.tenant, server_id, 8)
    site.world.run_for(29)
    assert site.tenant.show(server_id).server["status"] == "VERIFY_RESIZE"
    site.tenant.wait_for(server_id, "ACTIVE", within_s=3 * ROUND_S)
    assert vcpus(site.tenant, server_id) == 8
    site.assert_books_balance()


def test_a_refusal_during_a_revert_names_the_task_that_a_read_shows(site):
    server_id = site.admin.boot(1, site.name)
    site.admin.act(server_id, "migrate").expect(202)
    site.admin.wait_for(server_id, "VERIFY_RESIZE")
    site.misbehave(change_ms=5000)
    site.admin.act(server_id, "revertResize").expect(202)
    refusal = site.admin.act(server_id, "confirmResize").expect(409)
    assert site.admin.show(server_id).server["OS-EXT-STS:task_state"] == "resize_reverting"
    assert "task_state resize_reverting" in str(refusal.json)
