"""Making, attaching, extending and deleting volumes, and booting from them."""

import pytest

from simulation.fleet.client import COMPUTE, IMAGE_ID
from simulation.fleet.volumes import VOLUME, Cinder
from skerry.models.hosts import Host
from skerry.models.volumes import Volume, VolumeClaim
from tests.compute.sites import Site

ROOT = {"source_type": "image", "destination_type": "volume", "uuid": IMAGE_ID, "boot_index": 0}
ROOT |= {"volume_size": 5}


def mapped(volume_id, **more):
    disk = {"source_type": "volume", "destination_type": "volume", "uuid": volume_id, **more}
    return {"block_device_mapping_v2": [disk]}


def disk_used(site):
    return sum(host.used.disk_gb for host in site.store.query(Host))


def test_a_volume_outlasts_its_servers_and_frees_all_that_it_held(site, cinder):
    volume_id = cinder.make(site.name, 7)
    assert (disk_used(site), cinder.used()) == (14, (1, 7))
    first, second = (site.tenant.boot(1, site.name) for _ in range(2))
    attached = cinder.attach(volume_id, first).expect(200).json["volumeAttachment"]
    (attachment,) = cinder.wait_for(volume_id, "in-use")["attachments"]
    assert (attachment["server_id"], attachment["device"]) == (first, attached["device"])
    assert b"multi-attach" in cinder.attach(volume_id, second).expect(400).body
    cinder.delete(volume_id).expect(400)
    cinder.extend(volume_id, 7).expect(400)
    cinder.extend(volume_id, 9).expect(202)
    assert cinder.wait_for(volume_id, "in-use")["size"] == 9
    cinder.detach(volume_id, second).expect(404)
    cinder.detach(volume_id, first).expect(202)
    cinder.wait_for(volume_id, "available")
    assert site.tenant.show(first).server["os-extended-volumes:volumes_attached"] == []
    cinder.attach(volume_id, second).expect(200)
    for server_id in (first, second):
        site.tenant.destroy(server_id).expect(204)
    cinder.wait_for(volume_id, "available")
    cinder.delete(volume_id).expect(202)
    site.world.run_for(2)
    assert (disk_used(site), cinder.used(), site.findings()) == (0, (0, 0), [])
    assert not site.store.query(VolumeClaim).all()


@pytest.mark.parametrize("ends_with_server", [False, True])
def test_each_server_of_a_launch_gets_a_root_volume(site, cinder, ends_with_server):
    disks = [ROOT | {"delete_on_termination": ends_with_server}]
    site.tenant.launch(1, site.name, imageRef="", min_count=3, block_device_mapping_v2=disks)
    site.world.run_for(2)
    volumes = cinder.search().json["volumes"]
    assert (cinder.used(), site.findings()) == ((3, 15), [])
    assert len({volume["id"][:20] for volume in volumes}) == 3
    for volume in volumes:
        (attachment,) = volume["attachments"]
        server = site.tenant.wait_for(attachment["server_id"], "ACTIVE").server
        assert (server["image"], attachment["device"]) == ("", "/dev/vda")
        cinder.detach(volume["id"], server["id"]).expect(400)
        assert (
            b"volume"
            in site.tenant.act(server["id"], "rebuild", {"imageRef": IMAGE_ID}).expect(400).body
        )
        site.tenant.act(server["id"], "createImage", {"name": "a"}).expect(400)
        site.tenant.destroy(server["id"]).expect(204)
    site.world.run_for(2)
    assert cinder.used() == ((0, 0) if ends_with_server else (3, 15))


def test_a_launch_follows_its_volume_and_a_repeat_gets_the_first_answer(site, cinder):
    disks = mapped(cinder.make(site.name, imageRef=IMAGE_ID), boot_index=0)
    first = site.tenant.launch(key="once", imageRef="", **disks).expect(202).id
    assert site.tenant.launch(key="once", imageRef="", **disks).expect(202).id == first
    assert site.tenant.show(first).server["OS-EXT-AZ:availability_zone"] == site.name
    site.tenant.launch(imageRef="", **disks).expect(400)
    site.tenant.destroy(first).expect(204)
    site.tenant.wait_for(first, "DELETED")
    cinder.delete(disks["block_device_mapping_v2"][0]["uuid"]).expect(202)
    assert site.tenant.launch(key="once", imageRef="", **disks).expect(202).id == first


def test_a_refused_launch_holds_nothing(site, cinder):
    blank, foreign = cinder.make(site.name), Cinder(site.fleet.new_tenant("other")).make(site.name)
    for fields, status in (
        (mapped(blank, boot_index=0), 400),
        (mapped(blank) | {"min_count": 2}, 400),
        (mapped(foreign), 400),
        ({"block_device_mapping_v2": [ROOT | {"source_type": "blank", "uuid": None}]}, 400),
        (mapped(blank) | {"availability_zone": "site-002"}, 400),
    ):
        site.tenant.launch(1, site.name, **fields).expect(status)
    # A host has room for a guest's disk or for such a copy, but not for both.
    too_large = [ROOT | {"volume_size": 995}]
    site.tenant.launch(1, site.name, min_count=2, block_device_mapping_v2=too_large).expect(409)
    assert (cinder.used(), disk_used(site)) == ((1, 1), 4)


def test_a_site_of_one_host_offers_only_one_copy(make_fleet):
    fleet = make_fleet(hubs=(1,))
    cinder, hub = Cinder(fleet.tenant), fleet.sites[-1]
    assert b"single-copy" in cinder.post(hub).expect(409).body
    server_id, roaming = fleet.tenant.boot(1, hub), cinder.make()
    cinder.attach(roaming, server_id).expect(409)
    cinder.attach(roaming, fleet.tenant.boot(1, "site-002")).expect(200)
    volume_id = cinder.make(hub, volume_type="single-copy")
    cinder.attach(volume_id, server_id).expect(200)
    assert cinder.wait_for(volume_id, "in-use")["volume_type"] == "single-copy"
    assert Site(fleet, hub).findings() == []


def test_what_is_left_out_is_refused_by_name(site, cinder):
    some_id = cinder.make()
    for reply, feature in (
        (cinder.post(snapshot_id=some_id), b"snapshots"),
        (cinder.post(backup_id=some_id), b"backups"),
        (cinder.post(multiattach=True), b"multi-attach"),
        (cinder.post(source_volid=some_id), b"cloning"),
        (site.tenant.post(f"{VOLUME}/snapshots", {}), b"snapshots"),
        (site.tenant.post(f"{VOLUME}/backups", {}), b"backups"),
        (site.tenant.launch(**mapped(some_id, source_type="snapshot")), b"snapshots"),
    ):
        assert feature in reply.expect(501).body
    assert cinder.ids() == [some_id]


def test_a_server_has_sixteen_data_volumes_at_most(site, cinder):
    server_id = site.tenant.boot(1, site.name)
    statuses = [cinder.attach(cinder.make(site.name), server_id).status for _ in range(17)]
    assert statuses == [200] * 16 + [400]
    listed = site.tenant.get(f"{COMPUTE}/servers/{server_id}/os-volume_attachments").json
    assert len({each["device"] for each in listed["volumeAttachments"]}) == 16
    blank = {"source_type": "blank", "destination_type": "volume", "volume_size": 1}
    site.tenant.launch(1, site.name, block_device_mapping_v2=[blank] * 17).expect(400)
    site.tenant.launch(1, site.name, block_device_mapping_v2=[ROOT, *[blank] * 16]).expect(202)


def test_an_admin_finds_and_deletes_a_deleted_projects_volumes(fleet, site):
    owner = fleet.new_tenant("brief")
    volume_id = Cinder(owner).make(site.name)
    fleet.admin.delete(f"/identity/v3/projects/{owner.project_id}").expect(204)
    fleet.world.run_for(10)
    admin = Cinder(fleet.admin)
    assert admin.ids("all_tenants=1") == [volume_id]
    assert admin.ids(f"all_tenants=1&project_id={owner.project_id}") == [volume_id]
    admin.delete(volume_id).expect(202)
    fleet.world.run_for(2)
    assert (site.store.query(Volume).all(), disk_used(site)) == ([], 0)
