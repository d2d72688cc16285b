"""A keyed launch has one effect, whichever site is restored before its repeat."""

from functools import partial

import pytest

from simulation.fleet.client import COMPUTE, IMAGE_ID
from simulation.fleet.racks import RackHost, add_rack
from skerry.compute.idempotency.key_life import KEY_LIFE_S
from skerry.compute.restores.reconcile import Reconciler
from skerry.models.hosts import Host
from skerry.runtime.errors import Unavailable
from tests.compute.sites import HOST_1, Site
from tests.compute.test_adoption import go_back
from tests.compute.test_recalled_deletes import boot, delete, fence
from tests.compute.test_restore import back_up
from tests.compute.test_siting import fill


def test_a_live_servers_key_outlasts_one_that_came_back_with_it(make_site):
    backup = back_up(site := make_site())
    gone, live = boot(site, key="a"), boot(site, key="b")
    go_back(site, backup)
    delete(site, gone)
    site.world.run_for(1.5 * KEY_LIFE_S)
    assert boot(site, key="b") == live


def test_a_restored_entry_site_does_not_end_an_attempt_that_it_has_forgotten(fleet):
    site, tenant = Site(fleet, "site-001"), fleet.tenant.at("site-001")
    fill(fleet, "site-001")
    filler = fill(fleet, "site-002")
    backup = back_up(site)

    def launch():
        server = {"name": "vm", "flavorRef": "c1", "imageRef": IMAGE_ID, "networks": "none"}
        body = {"server": server, "os:scheduler_hints": {"near": "site-003"}}
        return tenant.begin("POST", f"{COMPUTE}/servers", body, {"idempotency-key": "a"}).result()

    first = launch().expect(202).id
    while fleet.admin.launch(1, "site-003").expect(202, 409).status == 202:
        pass
    go_back(site, backup)
    launch().expect(202, 409)
    delete(site, filler[0])
    fleet.world.run_for(10)
    assert launch().expect(202).id == first


@pytest.mark.parametrize(("lost_after_s", "fenced_for_s"), [(1, 0), (1, 2 * KEY_LIFE_S), (0, 0)])
def test_the_key_of_a_fenced_hosts_server_makes_no_second_one(
    make_site, lost_after_s, fenced_for_s
):
    backup = back_up(site := make_site())
    first = site.tenant.boot(1, site.name, key="a")
    site.switch_off(host := site.host_of(first))
    site.world.run_for(lost_after_s)
    go_back(site, backup)
    fence(site, host)
    site.world.run_for(fenced_for_s)
    again = site.tenant.launch(1, site.name, key="a").expect(202, 503)
    assert again.status == 503 or again.id == first


def test_the_key_of_a_fenced_hosts_server_goes_to_no_other_site(fleet):
    site, tenant = Site(fleet, "site-002"), fleet.tenant.at("site-001")
    fill(fleet, "site-001")
    spare = fill(fleet, "site-003")
    backup = back_up(site)
    first = tenant.boot(1, key="a")
    site.switch_off(host := site.host_of(first))
    go_back(site, backup)
    fence(site, host)
    delete(site, spare[0])
    for _ in range(3):
        assert tenant.launch(1, key="a").expect(202).id == first
    for number in range(8):
        tenant.launch(1, key=f"new-{number}").expect(202)


def test_no_key_counts_as_new_while_a_host_that_may_have_the_newest_archive_is_awaited(make_site):
    site = make_site()
    rack = add_rack(site.fleet, site.name, 3)
    backup = back_up(site)
    site.agent.kill()
    launch = partial(site.admin.launch, 1, f"{site.name}:{rack[0].name}", key="a")
    site.admin.wait_for(first := launch().expect(202).id, "ACTIVE")
    site.world.run_for(2)
    for host in rack:
        host.power_off()
    go_back(site, backup)
    for host in rack[::2]:
        site.change(host.name, fenced=True)
    site.admin.launch(1, site.name, key="b").expect(503)
    site.admin.post(f"{COMPUTE}/os-aggregates", {"aggregate": {"name": "a"}}).expect(503)
    rack[1].start()
    site.world.run_for(10)
    site.admin.post(f"{COMPUTE}/os-aggregates", {"aggregate": {"name": "a"}}).expect(200)
    assert launch().expect(202).id == first
    site.admin.launch(1, site.name, key="b").expect(202)


@pytest.mark.parametrize("is_used_again", [False, True])
def test_the_key_of_a_server_that_came_and_went_since_the_backup_is_kept(make_site, is_used_again):
    backup = back_up(site := make_site())
    delete(site, latest := boot(site, key="a"))
    if is_used_again:
        site.world.run_for(1.5 * KEY_LIFE_S)
        latest = boot(site, key="a")
    go_back(site, backup)
    assert site.admin.launch(1, f"{site.name}:{HOST_1}", key="a").expect(202).id == latest


def test_hosts_that_were_down_at_a_launch_are_given_its_key_when_they_return(make_site):
    site = make_site()
    (host,) = add_rack(site.fleet, site.name, 1)
    backup = back_up(site)
    site.agent.kill()
    launch = partial(site.admin.launch, 1, f"{site.name}:{host.name}", key="a")
    site.admin.wait_for(first := launch().expect(202).id, "ACTIVE")
    site.world.run_for(30)
    site.agent.start()
    site.world.run_for(10)
    host.power_off()
    go_back(site, backup)
    site.change(host.name, fenced=True)
    site.world.run_for(5)
    assert launch().expect(202).id == first


def test_hosts_that_are_joining_a_restored_site_hold_no_launch_up(site, monkeypatch):
    def not_yet(*_):
        raise Unavailable("It has yet to list its guests.")

    go_back(site, back_up(site))
    with monkeypatch.context() as slow:
        slow.setattr(Reconciler, "reconcile", not_yet)
        for number in 1, 2, 3:
            RackHost(site.fleet, site.name, number, 16).start()
        site.world.run_for(5)
        assert sum(not host.reconciled_restore for host in site.store.query(Host)) == 3
        site.tenant.launch(1, site.name, key="a", networks="auto").expect(202)
    site.world.run_for(30)


def test_the_doctor_names_an_empty_fenced_host_for_as_long_as_it_is_unheard(site):
    backup = back_up(site)
    site.switch_off(HOST_1)
    go_back(site, backup)
    fence(site, HOST_1)
    (finding,) = site.findings()
    assert (finding.kind, finding.subject) == ("fenced", HOST_1) and "remove" in finding.message
    site.run(site.hosts.remove(None, site.host(HOST_1)))
    site.tenant.launch(1, site.name, key="a").expect(202)
    assert site.findings() == []
