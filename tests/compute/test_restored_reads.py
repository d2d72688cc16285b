"""A restored site shows no backup's row as current while a silent host may have a later one."""

import pytest

from simulation.fleet.client import COMPUTE
from skerry.compute.restores import region_witness
from tests.compute.sites import HOST_1, HOST_2
from tests.compute.test_adoption import go_back
from tests.compute.test_recalled_deletes import boot, delete, fence
from tests.compute.test_restore import back_up, restore
from tests.compute.test_restored_guests import as_if_cut, do, migrate, power_cycle

PARTS = ("", "?freshness=true", "/metadata", "/tags", "/ips", "/os-instance-actions")


@pytest.fixture
def site(make_site):
    return make_site(sites=2, hosts=3)


def path_of(server_id):
    return f"{COMPUTE}/servers/{server_id}"


def rename(site, server_id):
    site.tenant.put(path_of(server_id), {"server": {"name": "later"}}).expect(200)
    site.world.run_for(2)


def go_back_without(site, backup, host):
    site.switch_off(host)
    go_back(site, backup)


def name_once_back(site, host, server_id):
    site.switch_on(host)
    site.world.run_for(10)
    return site.tenant.show(server_id).expect(200).server["name"]


def test_no_part_of_a_server_is_read_until_its_host_is_heard(site):
    server_id = site.tenant.boot(1, site.name)
    backup, host = back_up(site), site.host_of(server_id)
    rename(site, server_id)

    go_back_without(site, backup, host)
    for client in (site.tenant, site.admin):
        for part in PARTS:
            client.get(path_of(server_id) + part).expect(503)
    assert site.tenant.at("site-002").show(server_id).expect(200).server["status"] == "UNKNOWN"
    assert name_once_back(site, host, server_id) == "later"


def test_a_server_that_left_its_host_is_not_read_until_every_host_is_heard(site):
    server_id = site.tenant.boot(1, site.name)
    backup = back_up(site)
    migrate(site, server_id, HOST_2 if site.host_of(server_id) == HOST_1 else HOST_1)
    do(site, server_id, "confirmResize")
    rename(site, server_id)

    go_back_without(site, backup, host := site.host_of(server_id))
    site.tenant.show(server_id).expect(503)
    assert name_once_back(site, host, server_id) == "later"


@pytest.mark.parametrize(("before", "after"), [("lock", "unlock"), ("os-stop", "os-start")])
def test_no_refusal_names_the_backups_state(site, before, after):
    server_id = site.tenant.boot(1, site.name)
    do(site, server_id, before, status="ACTIVE" if before == "lock" else "SHUTOFF")
    backup = back_up(site)
    do(site, server_id, after)

    go_back_without(site, backup, site.host_of(server_id))
    site.tenant.post(f"{path_of(server_id)}/action", {"os-stop": None}).expect(503)


def test_a_silent_host_hides_no_server_that_runs_on_another(site):
    first, second = (site.tenant.boot(1, site.name) for _ in range(2))
    host = site.host_of(second)
    assert site.host_of(first) != host

    go_back_without(site, back_up(site), host)
    site.tenant.show(first).expect(200)
    site.tenant.show(second).expect(503)
    site.change(host, fenced=True)
    site.tenant.show(first).expect(200)
    site.tenant.show(second).expect(200)


def test_a_fence_in_the_backup_does_not_make_its_row_current(site):
    server_id = site.tenant.boot(1, site.name)
    site.change(host := site.host_of(server_id), fenced=True)
    backup = back_up(site)
    site.change(host, fenced=False)
    rename(site, server_id)

    go_back_without(site, backup, host)
    site.tenant.show(server_id).expect(503)
    assert name_once_back(site, host, server_id) == "later"


def test_no_worker_repeats_an_answer_from_before_its_site_learned_of_a_loss(make_site):
    site = make_site(hosts=2, workers=1)
    server_id = site.tenant.boot()
    images = power_cycle(site, lambda node: node.drive.image())
    rename(site, server_id)
    for _ in range(5):
        site.tenant.boot()
    site.world.run_for(5)
    site.switch_off(host := site.host_of(server_id))
    site.agent.kill()
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(region_witness, "_ask", as_if_cut)
        power_cycle(site, lambda node: node.drive.restore(images[node]))
        site.world.run_for(40)  # The row changes when its host is found down.
        # No machine in reach can show the loss yet.
        assert {site.tenant.show(server_id).status for _ in range(30)} == {200}

    site.agent.start()
    site.world.run_for(30)
    assert {site.tenant.show(server_id).status for _ in range(30)} == {503}
    assert name_once_back(site, host, server_id) == "later"


@pytest.mark.parametrize("fate", ["returns", "given up"])
def test_a_fenced_hosts_servers_have_their_latest_records(make_site, fate):
    site = make_site(hosts=3, workers=1)
    old, moved = boot(site), site.admin.boot(1, f"{site.name}:{HOST_2}")
    backup = back_up(site)
    migrate(site, moved, HOST_1)
    do(site, moved, "confirmResize")
    ids = old, moved, boot(site)
    for each in ids:
        site.admin.put(path_of(each), {"server": {"name": "later"}}).expect(200)
    site.world.run_for(2)

    go_back_without(site, backup, HOST_1)
    fence(site, HOST_1)
    for each in ids:
        assert {site.admin.show(each).expect(200).server["name"] for _ in range(10)} == {"later"}
    delete(site, site.admin.boot(1, site.name))

    if fate == "returns":
        site.switch_on(HOST_1)
        site.world.run_for(10)
        assert {site.admin.show(each).expect(200).server["name"] for each in ids} == {"later"}
    else:
        do(site, old, "evacuate", {})
        assert [site.host_of(each) == HOST_1 for each in ids] == [False, True, True]


def test_no_worker_shows_a_backups_row_under_a_fence_or_after_it(make_site):
    site = make_site(sites=2, hosts=3, workers=1)
    server_id = site.tenant.boot(1, site.name)
    backup, host = back_up(site), site.host_of(server_id)
    rename(site, server_id)

    go_back_without(site, backup, host)
    site.world.run_for(40)
    site.change(host, fenced=True)
    assert {site.tenant.show(server_id).expect(200).server["name"] for _ in range(30)} == {"later"}
    site.change(host, fenced=False)
    assert {site.tenant.show(server_id).status for _ in range(30)} == {503}


def test_a_read_just_after_a_power_cut_waits_for_the_hosts(site):
    absent = site.tenant.boot(1, site.name)[:-12] + "0" * 12
    site.agent.kill()
    for node in (nodes := site.fleet.nodes(site.name)):
        node.power_off()
    for node in nodes:
        node.start()
    site.world.after(4, site.agent.start)
    site.world.run_for(3)
    site.tenant.show(absent).expect(404)


def test_a_read_just_after_a_restore_waits_for_the_host(site):
    server_id = site.tenant.boot(1, site.name)
    backup = back_up(site)
    rename(site, server_id)

    site.agent.kill()
    restore(site, backup)
    site.world.after(2, site.agent.start)
    assert site.tenant.show(server_id).expect(200).server["name"] == "later"
