import hashlib

import pytest

from simulation.fleet.images import IMAGES, begin_upload
from skerry.images.formats import blank_qcow2
from tests.images.owner import (
    DATA,
    MB,
    all_files,
    download,
    files_on,
    holders,
    new_image,
    set_limit,
    show,
    upload,
    uploaded,
    wait_for_status,
)


@pytest.mark.parametrize("workers", [0, 1])
def test_an_uploaded_image_boots_and_downloads_at_every_site_at_once(make_fleet, workers):
    fleet = make_fleet(workers=workers)
    tenant = fleet.tenant
    if workers:
        tenant = tenant.through(fleet.workers(fleet.nodes("site-001")[0])[0])
    image_id = new_image(tenant)
    assert show(tenant, image_id)["status"] == "queued"
    assert b"queued" in tenant.launch(imageRef=image_id).expect(400).body
    download(tenant, image_id).expect(204)

    upload(tenant, image_id).expect(204)
    assert len(holders(fleet, image_id)) >= 2
    for site in reversed(fleet.sites):
        tenant.at(site).boot(site=site, imageRef=image_id)
        assert download(tenant.at(site), image_id).expect(200).body == DATA
    assert download(tenant, image_id).body == DATA
    image = show(tenant, image_id)
    assert (image["status"], image["size"]) == ("active", len(DATA))
    assert image["checksum"] == hashlib.md5(DATA).hexdigest()
    assert image["os_hash_value"] == hashlib.new(image["os_hash_algo"], DATA).hexdigest()


def test_an_image_that_only_one_machine_can_keep_is_not_stored(fleet):
    tenant, image_id = fleet.tenant, new_image(fleet.tenant)
    for node in fleet.nodes("site-001")[1:]:
        node.program.shelf.room_bytes = lambda: 0
    assert b"no room" in upload(tenant, image_id).expect(503).body
    assert show(tenant, image_id)["status"] == "queued"
    fleet.world.run_until(lambda: not all_files(fleet))
    upload(tenant.at("site-002"), image_id).expect(204)


@pytest.mark.parametrize("fault", ["power_off", "pause"])
def test_an_upload_outlives_a_node_which_then_copies_the_file(fleet, fault):
    tenant, image_id, victim = fleet.tenant, new_image(fleet.tenant), fleet.nodes("site-001")[2]
    uploading = begin_upload(tenant, image_id, DATA)
    fleet.world.run_until(lambda: files_on(victim))
    getattr(victim, fault)()
    assert not uploading.done
    uploading.result().expect(204)
    victim.start() if fault == "power_off" else victim.resume()
    fleet.world.run_until(lambda: victim in holders(fleet, image_id))


def test_an_upload_whose_endpoint_dies_leaves_a_queued_image_and_no_file(fleet):
    image_id, (endpoint, other, _) = new_image(fleet.tenant), fleet.nodes("site-001")
    begin_upload(fleet.tenant.at(endpoint), image_id, DATA).then(lambda _: None)
    fleet.world.run_until(lambda: files_on(other))
    endpoint.kill()
    assert show(fleet.tenant, image_id)["status"] == "saving"
    wait_for_status(fleet.tenant, image_id, "queued", within_s=200)
    endpoint.start()
    fleet.world.run_until(lambda: not all_files(fleet))


def test_a_file_that_two_nodes_sealed_becomes_active_without_its_endpoint(fleet):
    image_id, (endpoint, *others) = new_image(fleet.tenant), fleet.nodes("site-001")
    begin_upload(fleet.tenant.at(endpoint), image_id, DATA).then(lambda _: None)
    fleet.world.run_until(lambda: set(others) <= set(holders(fleet, image_id)))
    endpoint.kill()
    wait_for_status(fleet.tenant, image_id, "active")
    assert download(fleet.tenant, image_id).body == DATA


def test_of_two_uploads_at_once_exactly_one_gives_the_image_its_data(fleet):
    image_id, contents = new_image(fleet.tenant), {"site-001": DATA, "site-002": DATA[::-1]}
    both = [begin_upload(fleet.tenant.at(site), image_id, data) for site, data in contents.items()]
    statuses = [each.result().status for each in both]
    assert sorted(statuses) == [204, 409]
    assert download(fleet.tenant, image_id).body == list(contents.values())[statuses.index(204)]


def test_a_repeated_empty_upload_succeeds_only_once_it_is_confirmed(fleet):
    image_id = new_image(fleet.tenant)
    others = [*fleet.nodes("site-002"), *fleet.nodes("site-003")]
    for node in others:
        node.kill()
    upload(fleet.tenant, image_id, b"").expect(504)
    upload(fleet.tenant, image_id, b"").expect(503, 504)
    for node in others:
        node.start()
    fleet.world.run_for(10)
    upload(fleet.tenant, image_id, b"").expect(204)
    assert show(fleet.tenant, image_id)["status"] == "active"


def test_data_and_its_format_never_change(fleet):
    tenant, image_id = fleet.tenant, uploaded(fleet.tenant)
    upload(tenant, image_id, b"other").expect(409)
    upload(tenant, image_id, b"").expect(409)
    patch = [{"op": "replace", "path": "/disk_format", "value": "qcow2"}]
    fleet.admin.request("PATCH", f"{IMAGES}/{image_id}", patch).expect(403)
    assert download(tenant, image_id).body == DATA


def test_only_its_project_reads_an_image_and_only_an_admin_a_deactivated_one(fleet):
    image_id, stranger = uploaded(fleet.tenant, b"secret"), fleet.new_tenant("stranger")
    download(stranger, image_id).expect(404)
    upload(stranger, new_image(fleet.tenant)).expect(404)
    fleet.tenant.post(f"{IMAGES}/{image_id}/actions/deactivate").expect(204)
    download(fleet.tenant, image_id).expect(403)
    assert download(fleet.admin, image_id).body == b"secret"
    fleet.tenant.post(f"{IMAGES}/{new_image(fleet.tenant)}/actions/reactivate").expect(403)


def test_a_bad_file_is_refused_with_its_cause_and_nothing_is_kept(fleet):
    tenant, blank = fleet.tenant, blank_qcow2()
    for disk_format, data, cause in (
        ("raw", blank, b"it is a qcow2 file"),
        ("qcow2", blank[:15] + b"\x70" + blank[16:], b"refers to another file"),
        ("qcow2", blank[:1000], b"cut short"),
        # Its refcounts say that it has a fifth cluster.
        ("qcow2", blank[:1033] + b"\1" + blank[1034:], b"cut short"),
        ("vmdk", b"KDMV", b"qcow2 or raw"),
    ):
        image_id = new_image(tenant, disk_format)
        assert cause in upload(tenant, image_id, data).expect(400).body
        assert show(tenant, image_id)["status"] == "queued"
    fleet.world.run_until(lambda: not all_files(fleet))


def test_a_flavor_smaller_than_the_disk_in_the_file_is_refused_at_the_launch(fleet):
    l1_entries = 11 << 15
    head = bytearray(blank_qcow2() + bytes(8 * l1_entries))
    head[24:32], head[36:40] = (11 << 30).to_bytes(8), l1_entries.to_bytes(4)
    upload(fleet.tenant, image_id := new_image(fleet.tenant, "qcow2"), bytes(head)).expect(204)
    assert b"11 GB of disk" in fleet.tenant.launch(imageRef=image_id).expect(400).body
    fleet.tenant.boot(cores=2, imageRef=image_id)


def test_uploads_at_every_site_at_once_do_not_pass_the_quota(fleet):
    tenant = fleet.tenant
    set_limit(fleet, 5)
    images = {site: new_image(tenant) for site in fleet.sites}
    uploads = [begin_upload(tenant.at(site), image_id, DATA) for site, image_id in images.items()]
    statuses = [each.result().status for each in uploads]
    assert sorted(statuses) == [204, 204, 413]
    refused, kept = (list(images.values())[statuses.index(status)] for status in (413, 204))
    wait_for_status(tenant, refused, "queued")
    usage = tenant.get("/image/v2/info/usage").json["usage"]["image_size_total"]
    assert usage == {"limit": 5, "usage": 5}
    assert b"Quota exceeded" in upload(tenant, refused).expect(413).body
    upload(tenant, new_image(tenant), bytes(5 * MB - 2 * len(DATA))).expect(204)
    tenant.delete(f"{IMAGES}/{kept}").expect(204)
    upload(tenant, refused).expect(204)


@pytest.mark.parametrize("sent", [0, MB + 1, len(DATA) + 1])
def test_an_upload_of_another_size_than_it_states_stores_nothing(fleet, sent):
    tenant, image_id = fleet.tenant, new_image(fleet.tenant)

    def send(data, size):
        headers = {"content-type": "application/octet-stream", "x-openstack-image-size": size}
        return tenant.begin("PUT", f"{IMAGES}/{image_id}/file", data, headers).result()

    for size in (str(len(DATA)), "-1", "9" * 5000):
        send((DATA + b"!")[:sent], size).expect(400)
        assert show(tenant, image_id)["status"] == "queued"
    fleet.world.run_until(lambda: not all_files(fleet))
    send(DATA, str(len(DATA))).expect(204)
    assert download(tenant, image_id).body == DATA
