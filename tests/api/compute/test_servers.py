import base64

import pytest

from simulation.fleet.client import COMPUTE, IMAGE_ID

ANY_SCRIPT = 'サーバー «é» e\u0301 עברית 🙂 "quoted" \\ <b>'


def test_a_server_comes_back_as_it_was_sent_from_any_site(fleet):
    sent = {
        "name": ANY_SCRIPT,
        "description": ANY_SCRIPT,
        "metadata": {ANY_SCRIPT: ANY_SCRIPT, "empty": ""},
        "tags": ["b", "ä"],
        "accessIPv4": "192.0.2.1",
        "OS-DCF:diskConfig": "AUTO",
        "security_groups": [{"name": "default"}],
    }
    server_id = fleet.tenant.boot(2, "site-002", networks="auto", **sent)
    shown = fleet.tenant.at("site-003").show(server_id).server
    assert {name: shown[name] for name in sent} == sent
    assert shown["flavor"]["vcpus"] == 2
    assert shown["addresses"]["site-002"][0]["OS-EXT-IPS:type"] == "fixed"
    (listed,) = fleet.tenant.list().json["servers"]
    assert {name: listed[name] for name in sent} == sent


def test_the_stock_clients_create_request_is_accepted(fleet):
    disk = {"uuid": IMAGE_ID, "boot_index": 0, "delete_on_termination": True}
    disk |= {"source_type": "image", "destination_type": "local"}
    fleet.tenant.boot(networks="auto", min_count=1, max_count=1, block_device_mapping_v2=[disk])


def test_what_skerry_cannot_do_is_refused_and_creates_nothing(fleet):
    volume = {"source_type": "image", "destination_type": "volume", "uuid": IMAGE_ID}
    for field, value, cause in [
        ("personality", [{"path": "/etc/motd", "contents": "aGk="}], "personality"),
        ("trusted_image_certificates", ["a"], "signatures"),
        ("block_device_mapping_v2", [volume], "volume_size"),
        ("security_groups", [{"name": "web"}], "web"),
        ("networks", [{"port": "a"}], "Port a"),
        ("hostname", "a", "hostname"),
        ("availability_zone", "atlantis", "atlantis"),
    ]:
        assert cause in fleet.tenant.launch(**{field: value}).expect(400).body.decode()
    server = {"name": "a", "flavorRef": "c1", "imageRef": IMAGE_ID}
    hinted = {"server": server, "os:scheduler_hints": {"same_host": ["a"]}}
    assert b"same_host" in fleet.tenant.post(f"{COMPUTE}/servers", hinted).expect(400).body
    assert fleet.tenant.list().json["servers"] == []


def test_fields_appear_with_their_microversion(fleet):
    server_id = fleet.tenant.boot()
    firsts = {"locked": 9, "description": 19, "tags": 26, "server_groups": 71, "locked_reason": 73}
    for name, first in firsts.items():
        assert name not in fleet.tenant.using(f"2.{first - 1}").show(server_id).server
        assert name in fleet.tenant.using(f"2.{first}").show(server_id).server
    assert fleet.tenant.using("2.46").show(server_id).server["flavor"]["id"] == "c1"
    fleet.tenant.using("2.51").launch(tags=["early"]).expect(400)
    fleet.tenant.using("2.25").get(f"{COMPUTE}/servers/{server_id}/tags").expect(404)


def test_microversions_are_negotiated(fleet):
    def ask(**headers):
        return fleet.tenant.get(
            f"{COMPUTE}/servers/nobody", {"openstack-api-version": ""} | headers
        )

    assert ask().headers["openstack-api-version"] == "compute 2.1"
    legacy = ask(**{"x-openstack-nova-api-version": "2.30"})
    assert (legacy.status, legacy.headers["x-openstack-nova-api-version"]) == (404, "2.30")
    for version, status in {"latest": 200, "2.80": 406, "3.0": 406, "2": 400, "2.01": 400}.items():
        fleet.tenant.using(version).list().expect(status)


def test_only_an_admin_sees_the_host(fleet):
    server_id = fleet.tenant.boot(site="site-001")
    host = fleet.admin.show(server_id).server["OS-EXT-SRV-ATTR:host"]
    assert host.startswith("site-001-host")
    for reply in (fleet.tenant.show(server_id), fleet.tenant.list()):
        assert host.encode() not in reply.body


def test_an_admin_can_name_a_host_in_each_of_novas_ways(fleet):
    host = "site-002-host-02"
    for fields in ({"host": host}, {"availability_zone": f"site-002::{host}"}):
        server_id = fleet.admin.boot(**fields)
        assert fleet.admin.show(server_id).server["OS-EXT-SRV-ATTR:host"] == host
        fleet.tenant.launch(**fields).expect(403)


def test_user_data_is_checked_before_anything_is_charged_and_comes_back_intact(fleet):
    for bad in ("not base64!", "A" * 65_536):
        fleet.tenant.launch(user_data=bad).expect(400)
    assert fleet.tenant.get(f"{COMPUTE}/limits").json["limits"]["absolute"]["totalCoresUsed"] == 0
    longest = base64.b64encode(bytes(range(256)) * 192).decode()[:65_532]
    server_id = fleet.tenant.boot(site="site-002", user_data=longest)
    assert fleet.admin.show(server_id).server["OS-EXT-SRV-ATTR:user_data"] == longest


@pytest.mark.parametrize("space", ["\u00a0", "\u2028"])
def test_user_data_may_be_wrapped_only_with_spaces_that_a_host_can_decode(fleet, space):
    fleet.tenant.launch(user_data=f"aGVs{space}bG8=").expect(400)
    server_id = fleet.tenant.boot(user_data="aGVs \r\n\tbG8=\n")
    rebuild = {"rebuild": {"imageRef": IMAGE_ID, "user_data": f"aGVs{space}bG8="}}
    reply = fleet.tenant.post(f"{COMPUTE}/servers/{server_id}/action", rebuild).expect(400)
    assert b"not valid base64" in reply.body


def test_a_guests_password_reaches_its_hypervisor_and_no_reply(fleet):
    created = fleet.tenant.launch(site="site-001", adminPass="hunter2")
    shown = fleet.admin.wait_for(created.id, "ACTIVE")
    setup = fleet.hypervisors["site-001"].setups[shown.server["OS-EXT-SRV-ATTR:host"], created.id]
    assert setup.admin_password == "hunter2"
    assert b"hunter2" not in created.body + shown.body + fleet.admin.list("all_tenants").body


def test_metadata_keys_that_look_alike_stay_apart(fleet):
    tenant, items = fleet.tenant, {"abc": "1", "ABC": "2", "a b.c:d": "3", "a/b": "4"}
    url = f"{COMPUTE}/servers/{tenant.boot(metadata=items)}/metadata"
    for key, in_path in zip(list(items), ["abc", "ABC", "a%20b.c:d", "a%2Fb"], strict=True):
        assert tenant.get(f"{url}/{in_path}").json == {"meta": {key: items.pop(key)}}
        tenant.delete(f"{url}/{in_path}").expect(204)
        assert tenant.get(url).json == {"metadata": items}
    for bad in ({"": "a"}, {"k" * 256: "a"}, {"k": 1}):
        tenant.post(url, {"metadata": bad}).expect(400)


def test_edits_that_race_through_three_sites_all_land(fleet):
    url = f"{COMPUTE}/servers/{fleet.tenant.boot()}/metadata"
    racing = [fleet.tenant.at(s).begin("POST", url, {"metadata": {s: "x"}}) for s in fleet.sites]
    assert [pending.result().status for pending in racing] == [200] * 3
    assert sorted(fleet.tenant.get(url).json["metadata"]) == fleet.sites


@pytest.mark.parametrize("confirmed", [True, False])
def test_a_resize_never_reads_as_active_until_it_is_settled(make_fleet, confirmed):
    tenant = make_fleet(sites=1, boot_ms=200).tenant
    server_id = tenant.boot(1)
    tenant.resize(server_id, 4).expect(202)
    assert tenant.show(server_id).server["status"] == "RESIZE"
    tenant.wait_for(server_id, "VERIFY_RESIZE")
    tenant.act(server_id, "confirmResize" if confirmed else "revertResize").expect(202, 204)
    assert tenant.wait_for(server_id, "ACTIVE").server["flavor"]["vcpus"] == (4 if confirmed else 1)


def test_the_history_names_each_request(fleet):
    tenant = fleet.tenant
    created = tenant.launch()
    tenant.wait_for(created.id, "ACTIVE")
    stopped = tenant.act(created.id, "os-stop").expect(202)
    url = f"{COMPUTE}/servers/{created.id}/os-instance-actions"
    assert [(a["action"], a["request_id"]) for a in tenant.get(url).json["instanceActions"]] == [
        ("stop", stopped.headers["x-compute-request-id"]),
        ("create", created.headers["x-compute-request-id"]),
    ]


def test_a_repeated_idempotency_key_gives_the_same_server(fleet):
    first = fleet.tenant.launch(site="site-002", key="once").expect(202)
    assert fleet.tenant.at("site-003").launch(site="site-002", key="once").id == first.id
    fleet.tenant.launch(2, site="site-002", key="once").expect(409)


def test_without_a_majority_only_a_server_known_to_be_deleted_is_answered(fleet):
    leader = fleet.leader("site-001")
    tenant = fleet.tenant.at(leader)
    kept, deleted = tenant.boot(1, "site-001"), tenant.boot(1, "site-001")
    tenant.destroy(deleted).expect(204)
    tenant.wait_for(deleted, "DELETED")
    for follower in fleet.followers("site-001"):
        follower.pause()
    tenant.show(deleted).expect(404)
    never_made = kept[:-12] + "0" * 12
    assert [tenant.show(server_id).status for server_id in (kept, never_made)] == [503, 503]


def test_a_revoked_token_is_not_told_that_a_server_is_deleted(fleet):
    tenant = fleet.tenant.at(fleet.leader("site-001"))
    tenant.destroy(deleted := tenant.boot(1, "site-001")).expect(204)
    tenant.wait_for(deleted, "DELETED")
    tenant.delete("/identity/v3/auth/tokens", {"X-Subject-Token": tenant.token}).expect(204)
    fleet.world.run_for(5)
    tenant.show(deleted).expect(401)
