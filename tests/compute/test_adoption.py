"""A restored site takes back from its hosts the records that its backup lacks."""

import pytest

from simulation.fleet.client import COMPUTE, IMAGE_ID
from skerry.agent.witness import Witness
from skerry.compute.restores import region_witness
from skerry.models.servers import Server
from skerry.runtime.errors import Conflict
from tests.compute.sites import HOST_1, HOST_2, HOST_3, cores_used, listed, new_flavor
from tests.compute.test_key_repeats import affinity_group
from tests.compute.test_restore import back_up, kinds, restore
from tests.compute.test_restored_guests import (
    as_if_cut,
    do,
    evacuate_from,
    migrate,
    power_cycle,
    running,
)

USER_DATA = "aGVsbG8="


@pytest.fixture
def site(make_site):
    site = make_site(hosts=3)
    site.configure(network="192.0.2.0/29")
    return site


def go_back(site, backup):
    site.agent.kill()
    restore(site, backup)
    site.agent.start()
    site.world.run_for(30)


def shown(site, server_id):
    server = site.admin.show(server_id).expect(200).server
    return {
        name: value
        for name, value in server.items()
        if "updated" not in name and "launched" not in name
    }


def test_a_server_that_was_launched_since_the_backup_comes_back_whole(site):
    backup = back_up(site)
    server_id = site.tenant.boot(2, networks="auto", user_data=USER_DATA, metadata={"a": "b"})
    before = shown(site, server_id)

    go_back(site, backup)
    assert shown(site, server_id) == before
    assert before["OS-EXT-SRV-ATTR:user_data"] == USER_DATA
    launched_at = site.admin.show(server_id).server["OS-SRV-USG:launched_at"]
    assert launched_at.startswith(before["created"].removesuffix("Z"))
    assert [server["id"] for server in listed(site.tenant)] == [server_id]
    assert cores_used(site.tenant) == 2
    others = [site.tenant.boot(networks="auto") for _ in range(4)]
    assert len({guest.address for guest in running(site)}) == 1 + len(others)
    site.tenant.launch(networks="auto").expect(409)
    site.assert_books_balance()

    site.tenant.destroy(server_id).expect(204)
    site.world.run_for(5)
    assert cores_used(site.tenant) == len(others)
    site.tenant.boot(networks="auto")


@pytest.mark.parametrize("count", [1, 4])
def test_its_key_makes_no_second_server(site, count):
    backup, batch = back_up(site), {"min_count": count, "max_count": count}
    first = site.tenant.launch(1, site.name, key="k", **batch).expect(202).id
    site.world.run_for(2)

    go_back(site, backup)
    assert site.tenant.launch(1, site.name, key="k", **batch).expect(202).id == first
    site.tenant.launch(2, site.name, key="k", **batch).expect(409)
    site.world.run_for(5)
    assert len(running(site)) == count


@pytest.mark.parametrize("first_is", ["silent", "deleted"])
def test_a_batchs_key_is_answered_with_its_first_server_whichever_come_back(site, first_is):
    backup, batch = back_up(site), {"key": "k", "min_count": 3, "max_count": 3}
    first = site.tenant.launch(1, site.name, **batch).expect(202).id
    site.world.run_for(2)
    if first_is == "silent":
        site.switch_off(site.host_of(first))
    else:
        site.tenant.destroy(first).expect(204)
        site.world.run_for(2)

    for _ in range(2):
        go_back(site, backup)
        assert site.tenant.launch(1, site.name, **batch).expect(202).id == first


def test_a_repeat_is_not_called_invalid_while_its_servers_host_is_silent(site):
    order, backup = {"key": "k", "flavorRef": new_flavor(site.fleet, "brief")}, back_up(site)
    site.world.run_for(5)
    first = site.tenant.launch(1, site.name, **order).expect(202).id
    site.world.run_for(2)
    site.admin.delete(f"{COMPUTE}/flavors/brief").expect(202)
    site.switch_off(host := site.host_of(first))

    go_back(site, backup)
    assert site.tenant.launch(1, site.name, **order).expect(202).id == first
    site.switch_on(host)
    site.world.run_for(5)
    assert site.tenant.launch(1, site.name, **order).expect(202).id == first


@pytest.mark.parametrize("entry", ["site-001", "site-003"])
def test_a_projects_use_includes_a_server_whose_host_is_silent(make_site, entry):
    site = make_site(sites=4, hosts=2)
    backup, server_id = back_up(site), site.tenant.boot(4, site.name)
    site.world.run_for(10)
    site.switch_off(site.host_of(server_id))

    go_back(site, backup)
    tenant = site.tenant.at(entry)
    assert cores_used(tenant) == 4
    assert tenant.get(f"{COMPUTE}/limits").headers["skerry-unavailable-sites"] == "1"
    tenant.get(f"{COMPUTE}/limits?complete=true").expect(503)


def test_no_server_is_called_absent_while_a_host_that_may_have_it_is_silent(site):
    gone = site.admin.boot(1, f"{site.name}:{HOST_2}")
    site.admin.destroy(gone).expect(204)
    site.world.run_for(2)
    backup = back_up(site)
    server_id = site.admin.boot(1, f"{site.name}:{HOST_1}")
    site.switch_off(HOST_1)

    go_back(site, backup)
    site.admin.show(gone).expect(404)
    site.admin.show(server_id).expect(503)
    site.switch_on(HOST_1)
    site.world.run_for(5)
    assert shown(site, server_id)["status"] == "ACTIVE"


def test_a_listing_that_names_such_a_site_shows_its_servers_as_unknown(site):
    site.admin.boot(1, f"{site.name}:{HOST_2}")
    backup = back_up(site)
    site.switch_off(HOST_1)
    go_back(site, backup)
    listing = site.admin.list("freshness=true").expect(200).json
    assert listing["freshness"]["unavailable_sites"] == [site.name]
    assert [server["status"] for server in listing["servers"]] == ["UNKNOWN"]


@pytest.mark.parametrize("is_in_the_backup", [True, False])
@pytest.mark.parametrize("agent_is_away", [True, False])
def test_edits_since_the_backup_come_back(site, is_in_the_backup, agent_is_away):
    backup = back_up(site)
    server_id = site.tenant.boot()
    backup = back_up(site) if is_in_the_backup else backup
    if agent_is_away:
        site.agent.kill()
    path = f"{COMPUTE}/servers/{server_id}"
    site.tenant.put(path, {"server": {"name": "renamed"}}).expect(200)
    site.tenant.put(f"{path}/tags/kept").expect(201)
    site.tenant.act(server_id, "lock", {"locked_reason": "precious"}).expect(202)
    if agent_is_away:
        site.agent.start()
    site.world.run_for(2)
    before = shown(site, server_id)

    go_back(site, backup)
    assert shown(site, server_id) == before
    site.tenant.destroy(server_id).expect(409)


def test_an_edit_waits_for_the_host_that_may_hold_a_later_one(site):
    server_id = site.admin.boot(1, f"{site.name}:{HOST_1}")
    backup = back_up(site)
    site.switch_off(HOST_1)
    go_back(site, backup)
    site.admin.put(f"{COMPUTE}/servers/{server_id}", {"server": {"name": "new"}}).expect(503)


@pytest.mark.parametrize("has_moved", [True, False])
def test_a_lock_that_only_a_silent_host_knows_is_neither_passed_nor_overwritten(site, has_moved):
    server_id = site.tenant.boot()
    backup = back_up(site)
    if has_moved:
        migrate(site, server_id, HOST_2 if site.host_of(server_id) == HOST_1 else HOST_1)
        do(site, server_id, "confirmResize")
    site.tenant.act(server_id, "lock", {"locked_reason": "precious"}).expect(202)
    site.world.run_for(2)
    before = shown(site, server_id)
    site.switch_off(host := site.host_of(server_id))

    go_back(site, backup)
    site.tenant.put(f"{COMPUTE}/servers/{server_id}/tags/new").expect(503)
    site.tenant.destroy(server_id).expect(503)
    site.switch_on(host)
    site.world.run_for(10)
    assert shown(site, server_id) == before


@pytest.mark.parametrize("is_in_the_backup", [True, False])
def test_a_server_has_the_flavor_of_its_last_resize(site, is_in_the_backup):
    flavor, backup = new_flavor(site.fleet, "wide", vcpus=3, disk=100), back_up(site)
    server_id = site.tenant.boot(1)
    backup = back_up(site) if is_in_the_backup else backup
    do(site, server_id, "resize", {"flavorRef": flavor}, "VERIFY_RESIZE")
    do(site, server_id, "confirmResize")
    before = shown(site, server_id)

    go_back(site, backup)
    assert (shown(site, server_id), cores_used(site.tenant)) == (before, 3)
    site.assert_books_balance()


@pytest.mark.parametrize("is_in_the_backup", [True, False])
def test_a_delete_that_its_host_had_not_finished_is_finished(site, is_in_the_backup):
    backup = back_up(site)
    server_id = site.tenant.boot()
    backup = back_up(site) if is_in_the_backup else backup
    site.misbehave(remove_ms=600_000)
    site.tenant.destroy(server_id).expect(204)
    site.world.run_for(1)
    site.misbehave()

    go_back(site, backup)
    site.tenant.show(server_id).expect(404)
    assert (running(site), cores_used(site.tenant)) == ([], 0)


def test_a_server_that_was_deleted_since_the_backup_stays_gone(site):
    server_id = site.tenant.boot()
    backup = back_up(site)
    site.tenant.destroy(server_id).expect(204)
    site.world.run_for(5)

    go_back(site, backup)
    site.tenant.show(server_id).expect(404)


@pytest.mark.usefixtures("no_archives")
def test_a_forgotten_delete_does_not_erase_the_disk_that_an_evacuation_has_made_since(site):
    server_id = site.admin.boot(1, f"{site.name}:{HOST_1}")
    backup = back_up(site)
    site.misbehave(remove_ms=600_000)
    site.admin.destroy(server_id).expect(204)
    site.world.run_for(1)
    site.switch_off(HOST_1)
    site.misbehave()
    go_back(site, backup)
    site.change(HOST_1, fenced=True)
    site.world.run_for(10)
    do(site, server_id, "evacuate", {})
    new_host = site.host_of(server_id)

    site.switch_on(HOST_1)
    site.world.run_for(10)
    assert site.powers_of(server_id) == {new_host: "running"}


@pytest.mark.parametrize("late", [HOST_1, HOST_2])
def test_of_two_copies_the_newer_is_the_server_whichever_is_heard_first(site, late):
    backup = back_up(site)
    server_id = site.admin.boot(1, f"{site.name}:{HOST_1}", networks="auto")
    migrate(site, server_id, HOST_2)
    site.switch_off(late)

    go_back(site, backup)
    site.switch_on(late)
    site.world.run_for(10)
    assert (shown(site, server_id)["status"], site.host_of(server_id)) == ("VERIFY_RESIZE", HOST_2)
    assert site.powers_of(server_id) == {HOST_1: "stopped", HOST_2: "running"}
    assert kinds(site) == {}


def test_a_server_that_is_deleted_after_the_restore_is_not_brought_back_by_a_late_host(site):
    server_id = site.admin.boot(1, f"{site.name}:{HOST_1}")
    backup = back_up(site)
    migrate(site, server_id, HOST_2)
    do(site, server_id, "confirmResize")
    site.switch_off(HOST_2)
    go_back(site, backup)
    site.admin.destroy(server_id).expect(204)
    site.world.run_for(5)

    site.switch_on(HOST_2)
    site.world.run_for(10)
    site.admin.show(server_id).expect(404)


def test_a_guest_that_came_with_no_record_gets_one_when_its_host_attaches(site):
    backup = back_up(site)
    server_id = site.tenant.boot()
    site.world.run_for(30)
    site.lose_archive()
    site.world.run_for(3)

    go_back(site, backup)
    assert shown(site, server_id)["status"] == "ACTIVE"


@pytest.mark.parametrize("is_in_the_backup", [True, False])
@pytest.mark.parametrize("late", [HOST_1, None])
def test_a_host_that_was_evacuated_is_fenced_again(site, is_in_the_backup, late):
    group, backup = affinity_group(site.admin), back_up(site)
    members = [site.admin.boot(1, f"{site.name}:{HOST_1}", group=group) for _ in range(2)]
    backup = back_up(site) if is_in_the_backup else backup
    evacuate_from(site, members[0], HOST_1)
    if not late:
        site.switch_on(HOST_1)
        site.world.run_for(5)

    go_back(site, backup)
    site.switch_on(HOST_1)
    site.world.run_for(10)
    assert [site.host(name).fenced for name in (HOST_1, HOST_2, HOST_3)] == [True, False, False]
    with pytest.raises(Conflict, match="affinity"):
        site.change(HOST_1, fenced=False)


def test_one_that_has_been_back_in_service_is_not(site):
    backup = back_up(site)
    evacuate_from(site, site.admin.boot(1, f"{site.name}:{HOST_1}"), HOST_1)
    site.switch_on(HOST_1)
    site.change(HOST_1, fenced=False)
    site.world.run_for(5)

    go_back(site, backup)
    site.assert_books_balance()


def test_a_launch_just_before_a_power_cut_is_adopted_if_the_nodes_disks_lose_it(site, monkeypatch):
    monkeypatch.setattr(region_witness, "_ask", as_if_cut)
    site.world.run_for(5)
    images = {node: node.drive.image() for node in site.fleet.nodes(site.name)}
    monkeypatch.setattr(Witness, "note", lambda *_: None)  # It is saved up to 2 s late.
    server_id = site.tenant.boot()
    site.agent.power_off()
    power_cycle(site, lambda node: node.drive.restore(images[node]))
    site.agent.start()
    site.world.run_for(15)
    assert shown(site, server_id)["status"] == "ACTIVE"


def test_a_rebuild_since_the_backup_keeps_its_user_data(site):
    server_id = site.tenant.boot()
    backup = back_up(site)
    do(site, server_id, "rebuild", {"imageRef": IMAGE_ID, "user_data": USER_DATA, "name": "new"})
    before = shown(site, server_id)

    go_back(site, backup)
    assert shown(site, server_id) == before
    assert before["OS-EXT-SRV-ATTR:user_data"] == USER_DATA


@pytest.mark.parametrize("change", ["edit", "step", "delete", "launch"])
def test_a_change_waits_for_an_agent_that_has_yet_to_find_the_restored_site(site, change):
    tenant, server_id = site.tenant, site.tenant.boot()
    backup = back_up(site)
    site.agent.kill()
    restore(site, backup)
    site.world.after(1, site.agent.start)
    {
        "edit": lambda: tenant.put(f"{COMPUTE}/servers/{server_id}/tags/new"),
        "step": lambda: tenant.act(server_id, "os-stop", None),
        "delete": lambda: tenant.destroy(server_id),
        "launch": lambda: tenant.launch(1, site.name),
    }[change]().expect(201, 202, 204)


def test_a_rebuild_since_the_backup_brings_back_where_its_image_is_kept(site):
    server_id = site.tenant.boot()
    leader = site.fleet.leader(site.name)

    async def mark():
        write = leader.program.homes.write_now
        await write(lambda tx: tx.put(tx.get(Server, server_id), has_stored_image=True))

    leader.run(mark())
    backup = back_up(site)
    do(site, server_id, "rebuild", {"imageRef": IMAGE_ID})
    go_back(site, backup)
    assert not site.store.get(Server, server_id).has_stored_image
