"""Fields of a server that Nova fills in by itself."""

import pytest

from simulation.fleet.client import COMPUTE, IMAGE_ID
from tests.api.things import NETWORK

ATTR = "OS-EXT-SRV-ATTR:"


def listed(client, query="all_tenants=1"):
    return client.list(query).expect(200).json["servers"]


def test_an_admin_sees_every_field_of_2_3(fleet):
    server_id = fleet.tenant.boot()
    fleet.world.run_for(2)
    fields = {"kernel_id": "", "ramdisk_id": "", "root_device_name": "/dev/vda", "user_data": None}
    wanted = {ATTR + name: value for name, value in fields.items()}
    admin = fleet.admin.using("2.3")
    for row in (admin.show(server_id).server, *listed(admin)):
        assert wanted.items() <= row.items()
    for client in (fleet.tenant, fleet.admin.using("2.2")):
        assert wanted.keys().isdisjoint(client.show(server_id).server)


def test_host_status_follows_the_host_in_every_reply(fleet):
    admin, server_id = fleet.admin.at("site-001"), fleet.tenant.boot(site="site-002")
    url, host = f"{COMPUTE}/servers/{server_id}", admin.show(server_id).server[ATTR + "host"]
    fleet.world.run_for(2)

    def statuses():
        rows = [admin.show(server_id).server, admin.put(url, {"server": {}}).server]
        rows += listed(admin) + listed(admin, f"all_tenants=1&project_id={fleet.tenant.project_id}")
        assert len(rows) == 4
        return {row["host_status"] for row in rows}

    assert statuses() == {"UP"}
    assert "host_status" not in fleet.tenant.show(server_id).server | listed(fleet.tenant, "")[0]
    rebuilding = admin.act(server_id, "rebuild", {"imageRef": IMAGE_ID}).server
    assert rebuilding["host_status"] == "UP" and ATTR + "user_data" not in rebuilding
    fleet.tenant.wait_for(server_id, "ACTIVE")
    fleet.agent("site-002").kill()
    fleet.world.run_for(30)
    assert statuses() == {"UNKNOWN"}
    for change, status in (
        ({"status": "disabled"}, "MAINTENANCE"),
        ({"forced_down": True}, "DOWN"),
    ):
        admin.put(f"{COMPUTE}/os-services/{host}", change).expect(200)
        assert admin.show(server_id).server["host_status"] == status
        fleet.world.run_for(3.5)
        assert statuses() == {status}
    for client in (fleet.tenant, admin):
        assert "host_status" not in client.using("2.15").show(server_id).server
    for row in (fleet.tenant.show(server_id).server, listed(fleet.tenant, "")[0]):
        assert row["host_status"] == "UNKNOWN"


def test_a_cut_makes_host_status_unknown_and_keeps_the_page_within_its_age(fleet):
    admin = fleet.admin.at("site-001")
    cut_id, _ = (fleet.tenant.boot(site=site) for site in ("site-003", "site-002"))
    fleet.world.run_for(2)
    fleet.cut("site-003")
    cut_at = fleet.world.now
    while fleet.world.now < cut_at + 8:
        began_at, reply = fleet.world.now, admin.list("all_tenants=1&freshness=true").expect(200)
        assert fleet.world.now - began_at < 0.5 and reply.json["freshness"]["age_ms"] <= 5000
        healthy, cut = reply.json["servers"]
        assert cut["host_status"] == ("UNKNOWN" if cut["status"] == "UNKNOWN" else "UP") or (
            fleet.world.now > cut_at + 4 and cut["host_status"] == "UNKNOWN"
        )
        assert cut["skerry:age_ms"] >= (fleet.world.now - cut_at) * 1000
        fleet.world.run_for(0.2)
    assert (healthy["host_status"], cut["host_status"]) == ("UP", "UNKNOWN")
    assert admin.show(cut_id).server["host_status"] == "UNKNOWN"


@pytest.mark.parametrize(("count", "longest"), [(1, 255), (2, 253), (10, 252)])
def test_a_batch_makes_no_name_too_long(fleet, count, longest):
    fleet.tenant.launch(name="a" * (longest + 1), max_count=count).expect(400)
    fleet.tenant.launch(name="a" * longest, max_count=count).expect(202)
    assert max(len(row["name"]) for row in listed(fleet.tenant, "")) == 255


def test_a_server_is_in_the_default_group_until_it_is_taken_out(fleet):
    tenant, default = fleet.tenant, {"name": "default"}
    made = tenant.launch(site="site-002", networks="auto").expect(202).server
    assert made["security_groups"] == [default]
    (group,) = tenant.get(f"{NETWORK}/security-groups?name=default").json["security_groups"]

    def is_member():
        fleet.world.run_for(2)
        under = tenant.get(f"{COMPUTE}/servers/{made['id']}/os-security-groups").json
        (port,) = tenant.get(f"{NETWORK}/ports").json["ports"]
        rows = tenant.show(made["id"]).server, *listed(tenant, "")
        ids = [each["id"] for each in under["security_groups"]]
        assert ids == port["security_groups"] and ids in ([], [group["id"]])
        assert [row["security_groups"] for row in rows] == [[default] * len(ids)] * 2
        return bool(ids)

    assert is_member()
    tenant.act(made["id"], "removeSecurityGroup", {"name": "web"}).expect(404)
    tenant.act(made["id"], "removeSecurityGroup", {"name": group["id"]}).expect(202)
    tenant.act(made["id"], "removeSecurityGroup", default).expect(404)
    assert not is_member()
    fleet.admin.act(made["id"], "addSecurityGroup", {"name": group["id"]}).expect(202)
    assert is_member()


def test_a_hostname_outlasts_renames_and_rebuilds(fleet):
    tenant, server_id = fleet.tenant, fleet.tenant.boot(name="Web 1")
    for name in ("db", "mail"):
        tenant.put(f"{COMPUTE}/servers/{server_id}", {"server": {"name": name}}).expect(200)
    tenant.act(server_id, "rebuild", {"imageRef": IMAGE_ID, "name": "cache"}).expect(202)
    shown = fleet.admin.show(server_id).server
    assert (shown["name"], shown[ATTR + "hostname"]) == ("cache", "web-1")


def test_no_server_joins_a_group_that_could_not_list_it(fleet):
    body = {"server_group": {"name": "apart", "policy": "anti-affinity"}}
    group_id = fleet.tenant.post(f"{COMPUTE}/os-server-groups", body).json["server_group"]["id"]
    assert b"another project" in fleet.admin.launch(group=group_id).expect(400).body
