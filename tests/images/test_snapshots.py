import pytest

from simulation.fleet import COMPUTE
from simulation.fleet.images import IMAGES
from tests.images.owner import all_files, files_on, holders, set_limit, show, wait_for_status


def snapshot(client, server_id, **fields):
    return client.act(server_id, "createImage", {"name": "baked", **fields})


def own_images(client):
    return client.get(f"{IMAGES}?owner={client.project_id}").json["images"]


@pytest.mark.parametrize(("action", "status"), [("lock", "ACTIVE"), ("suspend", "SUSPENDED")])
def test_a_snapshot_leaves_its_server_as_it_was_and_boots_at_another_site(fleet, action, status):
    tenant, server_id = fleet.tenant, fleet.tenant.boot(cores=2, site="site-002")
    tenant.act(server_id, action).expect(202)
    tenant.wait_for(server_id, status)
    image_id = snapshot(tenant, server_id, metadata={"a": "b"}).expect(202).json["image_id"]
    assert tenant.show(server_id).server["OS-EXT-STS:task_state"] == "image_snapshot"
    snapshot(tenant, server_id).expect(409)
    tenant.launch(cores=2, imageRef=image_id).expect(400)

    wait_for_status(tenant, image_id, "active")
    assert len(holders(fleet, image_id)) >= 2
    tenant.wait_for(server_id, status)
    (image,) = own_images(tenant)
    assert (image["instance_uuid"], image["image_type"], image["a"]) == (server_id, "snapshot", "b")
    tenant.launch(cores=1, imageRef=image_id).expect(400)
    tenant.boot(cores=2, site="site-003", imageRef=image_id)


def test_of_snapshots_asked_for_at_once_one_is_made(fleet):
    server_id = fleet.tenant.boot()
    clients = [fleet.tenant.at(fleet.leader(site)) for site in fleet.sites] * 2
    asked = [client.begin_act(server_id, "createImage", {"name": "a"}) for client in clients]
    assert sorted(each.result().status for each in asked) == [202] + [409] * 5
    fleet.world.run_for(10)
    assert [image["status"] for image in own_images(fleet.tenant)] == ["active"]


def test_a_refused_snapshot_leaves_no_image(fleet):
    tenant, server_id = fleet.tenant, fleet.tenant.boot()
    snapshot(tenant, server_id, name="").expect(400)
    snapshot(tenant, server_id, metadata={"visibility": "public"}).expect(400)
    snapshot(fleet.new_tenant("stranger"), server_id).expect(404)
    set_limit(fleet, 0)
    snapshot(tenant, server_id).expect(413)
    set_limit(fleet, 1)
    fleet.agent("site-001").kill()
    fleet.world.run_for(25)
    assert b"is down" in snapshot(tenant, server_id).expect(409).body
    assert own_images(tenant) == []


def test_a_snapshot_that_cannot_be_stored_is_deleted_and_its_server_runs_on(fleet):
    tenant, server_id = fleet.tenant, fleet.tenant.boot(site="site-001")
    for node in fleet.nodes("site-001")[1:]:
        node.program.shelf.room_bytes = lambda: 0
    wait_for_status(tenant, snapshot(tenant, server_id).json["image_id"], None)
    tenant.wait_for(server_id, "ACTIVE")
    actions = tenant.get(f"{COMPUTE}/servers/{server_id}/os-instance-actions").json
    latest = actions["instanceActions"][0]
    assert latest["action"] == "createImage" and latest["message"]
    fleet.world.run_until(lambda: not all_files(fleet))


@pytest.mark.parametrize("deleted", ["server", "image"])
def test_a_delete_ends_a_snapshot(fleet, deleted):
    tenant, server_id = fleet.tenant, fleet.tenant.boot()
    image_id = snapshot(tenant, server_id).json["image_id"]
    urls = {"server": f"{COMPUTE}/servers/{server_id}", "image": f"{IMAGES}/{image_id}"}
    tenant.delete(urls[deleted]).expect(204)
    tenant.wait_for(server_id, "DELETED" if deleted == "server" else "ACTIVE")
    wait_for_status(tenant, image_id, None)
    fleet.world.run_until(lambda: not all_files(fleet))


def test_a_cut_holds_up_the_image_but_not_its_server(fleet):
    tenant = fleet.tenant.at("site-002")
    server_id = tenant.boot(site="site-002")
    image_id = snapshot(tenant, server_id).json["image_id"]
    fleet.cut("site-002")
    tenant.wait_for(server_id, "ACTIVE")
    tenant.destroy(server_id).expect(204)
    fleet.world.run_for(200)
    assert show(fleet.tenant, image_id)["status"] == "saving"
    fleet.heal()
    wait_for_status(fleet.tenant, image_id, "active")


@pytest.mark.parametrize("victim", ["agent", "leader"])
def test_a_snapshot_outlives_a_crash(fleet, victim):
    tenant, server_id = fleet.tenant, fleet.tenant.boot(site="site-002")
    image_id = snapshot(tenant, server_id).json["image_id"]
    leader = fleet.leader("site-002")
    fleet.world.run_until(lambda: files_on(leader))
    (process := getattr(fleet, victim)("site-002")).kill()
    assert not holders(fleet, image_id)
    process.start()
    wait_for_status(tenant, image_id, "active")
    tenant.wait_for(server_id, "ACTIVE")
    fleet.world.run_until(lambda: len(set(all_files(fleet))) == 2, what="one file and its seal")
