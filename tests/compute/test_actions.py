from urllib.parse import quote

from simulation.fleet.client import COMPUTE, IMAGE_ID
from skerry.compute.servers.history import MAX_ACTIONS
from tests.compute.sites import cores_used


def history(client, server_id):
    return client.get(f"{COMPUTE}/servers/{server_id}/os-instance-actions").json["instanceActions"]


def test_each_action_reaches_the_guest_and_the_history(site):
    tenant, server_id = site.tenant, site.tenant.boot()
    day = [
        ("os-stop", None, "SHUTOFF", "stopped"),
        ("rebuild", {"imageRef": IMAGE_ID}, "SHUTOFF", "stopped"),
        ("os-start", None, "ACTIVE", "running"),
        ("pause", None, "PAUSED", "paused"),
        ("unpause", None, "ACTIVE", "running"),
        ("suspend", None, "SUSPENDED", "suspended"),
        ("resume", None, "ACTIVE", "running"),
        ("reboot", {"type": "SOFT"}, "ACTIVE", "running"),
    ]
    for generation, (action, argument, status, power) in enumerate(day, start=2):
        tenant.act(server_id, action, argument).expect(202)
        tenant.wait_for(server_id, status)
        (guest,) = site.guests_of(server_id).values()
        assert (guest.power, guest.generation) == (power, generation)
    names = [action.removeprefix("os-") for action, *_ in day]
    assert [past["action"] for past in history(tenant, server_id)] == [*names[::-1], "create"]


def test_an_action_in_the_wrong_state_or_during_another_is_refused(site):
    tenant, server_id = site.tenant, site.tenant.boot()
    for action in ("os-start", "unpause", "resume", "confirmResize", "revertResize"):
        tenant.act(server_id, action).expect(409)
    site.misbehave(change_ms=1000)
    tenant.act(server_id, "os-stop").expect(202)
    tenant.act(server_id, "pause").expect(409)


def test_a_server_can_be_deleted_during_a_boot_that_never_ends(site):
    site.misbehave(boot_ms=3_600_000)
    server_id = site.tenant.launch(4).id
    site.world.run_for(1)
    site.tenant.destroy(server_id).expect(204)
    site.tenant.wait_for(server_id, "DELETED", within_s=1)
    site.assert_books_balance()


def test_room_and_quota_stay_held_until_the_guest_is_really_gone(site):
    server_id = site.tenant.boot(16)
    site.misbehave(remove_fails_on=("*",))
    site.tenant.destroy(server_id).expect(204)
    site.tenant.destroy(server_id).expect(204)
    site.world.run_for(5)
    assert cores_used(site.tenant) == 16
    assert site.cores_that_fit() == 16
    site.misbehave()
    site.tenant.wait_for(server_id, "DELETED")
    assert site.cores_that_fit() == 16


def test_a_failed_action_leaves_a_fault_and_a_hard_reboot_clears_it(site):
    tenant, server_id = site.tenant, site.tenant.boot()
    site.misbehave(change_fails_on=("*",))
    tenant.act(server_id, "os-stop").expect(202)
    assert "set to fail" in tenant.wait_for(server_id, "ERROR").server["fault"]["message"]
    assert history(tenant, server_id)[0]["message"]
    site.misbehave()
    tenant.act(server_id, "reboot", {"type": "HARD"}).expect(202)
    assert "fault" not in tenant.wait_for(server_id, "ACTIVE").server


def test_stopped_servers_are_deleted_under_a_limit_below_their_use(site):
    tenant = site.fleet.new_tenant("tight", cores=8)
    ids = [tenant.boot(2) for _ in range(4)]
    site.admin.set_limits(tenant.project_id, cores=2, force=True).expect(200)
    for server_id in ids:
        tenant.launch().expect(403)
        tenant.act(server_id, "os-stop").expect(202)
        tenant.wait_for(server_id, "SHUTOFF")
        tenant.destroy(server_id).expect(204)
        tenant.wait_for(server_id, "DELETED")
    assert site.cores_that_fit(tenant) == 2


def test_a_lock_stops_its_tenant_but_not_an_admin(site):
    tenant, server_id = site.tenant, site.tenant.boot()
    tenant.act(server_id, "lock").expect(202)
    tenant.act(server_id, "os-stop").expect(409)
    tenant.destroy(server_id).expect(409)
    tenant.act(server_id, "unlock").expect(202)

    site.admin.act(server_id, "lock").expect(202)
    tenant.act(server_id, "lock").expect(202)
    tenant.act(server_id, "unlock").expect(403)
    site.admin.destroy(server_id).expect(204)


def test_another_project_cannot_tell_that_a_server_exists(fleet):
    server_id, stranger = fleet.tenant.boot(), fleet.new_tenant("stranger")
    for client in (stranger, stranger.at("site-002")):
        client.show(server_id).expect(404)
        client.destroy(server_id).expect(404)
        client.get(f"{COMPUTE}/servers/{server_id}/os-instance-actions").expect(404)
    assert fleet.tenant.at("site-002").show(server_id).server["status"] == "ACTIVE"


def test_metadata_keys_that_differ_only_in_case_are_separate(site):
    tenant, items = site.tenant, {"abc": "1", "ABC": "2", "a b.c:d": "3"}
    url = f"{COMPUTE}/servers/{tenant.boot()}/metadata"
    tenant.post(url, {"metadata": items}).expect(200)
    for key in list(items):
        assert tenant.get(f"{url}/{quote(key)}").json == {"meta": {key: items.pop(key)}}
        tenant.delete(f"{url}/{quote(key)}").expect(204)
        assert tenant.get(url).json == {"metadata": items}
    for bad in ({"": "x"}, {"k" * 256: "x"}, {"k": 1}):
        tenant.post(url, {"metadata": bad}).expect(400)


def test_racing_metadata_edits_all_count_against_the_limit(site):
    url = f"{COMPUTE}/servers/{site.tenant.boot()}/metadata"
    bodies = [{"metadata": {f"{n}-{i}": "" for i in range(50)}} for n in range(3)]
    edits = [site.tenant.begin("POST", url, body) for body in bodies]
    assert sorted(edit.result().status for edit in edits) == [200, 200, 403]
    assert len(site.tenant.get(url).json["metadata"]) == 100


def test_history_keeps_only_the_latest_actions(site):
    server_id = site.tenant.boot()
    for _ in range(MAX_ACTIONS):
        site.tenant.act(server_id, "unlock").expect(202)
    assert [past["action"] for past in history(site.tenant, server_id)] == ["unlock"] * MAX_ACTIONS


def test_clearing_an_error_shows_what_the_guest_really_does(site):
    server_id = site.tenant.boot()
    site.tenant.act(server_id, "os-stop")
    site.tenant.wait_for(server_id, "SHUTOFF")
    site.admin.act(server_id, "os-resetState", {"state": "error"}).expect(202)
    assert site.tenant.show(server_id).server["status"] == "ERROR"
    site.admin.act(server_id, "os-resetState", {"state": "active"}).expect(202)
    assert site.tenant.show(server_id).server["status"] == "SHUTOFF"
