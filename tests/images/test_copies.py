"""Where an image's file is kept, through cuts, lost disks and rot."""

import gc

import pytest

from simulation.fleet import PASSWORD
from simulation.fleet.images import IMAGES, staging_url
from skerry.images import keeper
from tests.images.owner import (
    DATA,
    MB,
    all_files,
    download,
    files_on,
    holders,
    holding_sites,
    new_image,
    set_limit,
    settled,
    uploaded,
)
from tests.monitoring.test_doctor import examine
from tests.quota.test_repair import back_up, restore, retire


def test_an_image_boots_elsewhere_while_the_site_that_took_it_is_cut(fleet):
    other = settled(fleet, image_id := uploaded(fleet.tenant))
    fleet.cut("site-001")
    fleet.world.run_for(10)
    tenant = fleet.tenant.at(other)
    assert download(tenant, image_id).body == DATA
    tenant.boot(site=other, imageRef=image_id)


def test_a_site_that_is_cut_is_not_chosen_to_keep_an_image(fleet):
    further = settled(fleet, uploaded(fleet.tenant, b"first"))
    fleet.cut(*set(fleet.sites) - {"site-001", further})
    fleet.world.run_for(10)
    assert settled(fleet, uploaded(fleet.tenant, b"second")) != further


def test_a_cut_site_boots_an_image_that_is_staged_there_and_no_other(fleet):
    staged, unstaged = uploaded(fleet.tenant), uploaded(fleet.tenant, b"other")
    tenant = fleet.tenant.at(site := settled(fleet, staged))
    first, second = tenant.boot(site=site), tenant.boot(site=site)
    tenant.put(staging_url(staged, site)).expect(202)
    fleet.world.run_until(lambda: len(holders(fleet, staged)) == 9)
    assert tenant.get(staging_url(staged, site)).json["site"]["copies"] == 3
    fleet.world.run_for(1)  # The staging site may hear of the change before the first does.
    fleet.cut(site)

    listed = fleet.tenant.get(f"/fleet/v1/images/{staged}/sites").json["sites"]
    assert [(row["is_staged"], row["copies"]) for row in listed] == [(False, 3)] * 2 + [
        (True, None)
    ]
    assert download(tenant, staged).body == DATA
    assert b"site-001" in download(tenant, unstaged).expect(503).body
    tenant.act(first, "rebuild", {"imageRef": staged}).expect(202)
    tenant.wait_for(first, "ACTIVE")
    tenant.act(second, "rebuild", {"imageRef": unstaged}).expect(202)
    assert "Stage an image" in tenant.wait_for(second, "ERROR", 60).server["fault"]["message"]


def test_a_file_that_has_gone_is_not_counted_as_a_copy_and_is_fetched_again(fleet):
    settled(fleet, image_id := uploaded(fleet.tenant))
    node = fleet.nodes("site-001")[0]
    del node.drive.files[files_on(node, image_id)[0]]
    for copies in 2, 3:
        assert fleet.tenant.get(staging_url(image_id, "site-001")).json["site"]["copies"] == copies
        fleet.world.run_for(10)


def test_each_staged_site_counts_against_the_quota_until_it_is_unstaged(fleet):
    tenant = fleet.tenant
    site = settled(fleet, image_id := uploaded(tenant))
    set_limit(fleet, 5)
    for _ in range(2):
        tenant.put(staging_url(image_id, site)).expect(202)
    tenant.put(staging_url(image_id, "site-001")).expect(413)
    tenant.put(staging_url(image_id, "region-01")).expect(404)
    tenant.put(staging_url(new_image(tenant), site)).expect(409)
    tenant.delete(staging_url(image_id, "site-001")).expect(404)
    fleet.world.run_until(lambda: len(holders(fleet, image_id)) == 9)
    tenant.delete(staging_url(image_id, site)).expect(204)
    assert set_limit(fleet, 5)["used_mb"] == 3
    assert settled(fleet, image_id) == site


def test_a_deleted_image_leaves_every_disk_even_one_that_was_away(fleet):
    settled(fleet, image_id := uploaded(fleet.tenant))
    (away := fleet.nodes("site-001")[2]).kill()
    fleet.tenant.delete(f"{IMAGES}/{image_id}").expect(204)
    fleet.world.run_until(lambda: all_files(fleet) == files_on(away))
    away.start()
    fleet.world.run_until(lambda: not all_files(fleet))


@pytest.mark.parametrize("count", [1, 6])
def test_the_doctor_names_an_image_that_its_keepers_cannot_copy(fleet, count):
    settled(fleet, image_id := uploaded(fleet.tenant))
    sites = sorted(holding_sites(fleet, image_id))
    for node in (losers := holders(fleet, image_id)[:count]):
        node.kill()
        for name in files_on(node):
            del node.drive.files[name]
    for node in losers:
        node.start()
    fleet.world.run_for(40)
    found = [(each.severity, each.kind, each.subject) for each in examine(fleet).troubles]
    lost = [("critical", "image_copy", f"{site}: {image_id}") for site in sites]
    assert found == (lost if count == 6 else [])
    fleet.tenant.delete(f"{IMAGES}/{image_id}").expect(204)
    fleet.world.run_for(5)
    assert examine(fleet).troubles == []


@pytest.mark.filterwarnings("error::pytest.PytestUnraisableExceptionWarning")
def test_an_endpoint_that_dies_during_a_download_leaves_no_error(fleet):
    other = settled(fleet, image_id := uploaded(fleet.tenant))
    node = fleet.nodes(other)[0]
    pending = fleet.tenant.at(node).begin("GET", f"{IMAGES}/{image_id}/file")
    fleet.world.run_until(lambda: node.program.homes.runtime.counts["image_bytes_fetched"] > MB)
    node.kill()
    del pending
    fleet.world.run_for(5)
    gc.collect()
    assert download(fleet.tenant, image_id).body == DATA


def test_a_cut_site_that_restarts_erases_nothing(fleet):
    settled(fleet, image_id := uploaded(fleet.tenant))
    fleet.cut("site-001")
    for node in fleet.nodes("site-001"):
        node.power_off()
    for node in fleet.nodes("site-001"):
        node.start()
    fleet.world.run_for(200)
    assert len(holders(fleet, image_id)) == 6
    assert download(fleet.tenant, image_id).body == DATA


def test_a_site_that_lost_every_copy_fetches_the_file_once_from_the_other_keeper(fleet):
    settled(fleet, image_id := uploaded(fleet.tenant))
    for node in fleet.nodes("site-001"):
        node.kill()
        for name in files_on(node):
            node.drive.unlink(name)
    assert "site-001" not in holding_sites(fleet, image_id)
    for node in fleet.nodes("site-001"):
        node.start()
    settled(fleet, image_id)
    fleet.cut("site-001")
    assert download(fleet.tenant, image_id).body == DATA


def rot_every_copy(fleet, image_id):
    """Each in another block. Returns a test for whether they are all mended."""
    nodes = holders(fleet, image_id)
    name = files_on(nodes[0])[0]
    sound = bytes(nodes[0].drive.files[name])
    for number, node in enumerate(nodes):
        node.drive.files[name][300_000 * number + 9] ^= 1
    return lambda: all(node.drive.files[name] == sound for node in nodes)


def test_another_site_takes_the_place_of_a_keeper_that_is_retired(fleet):
    other = settled(fleet, image_id := uploaded(fleet.tenant))
    retire(fleet, "site-001")
    fleet.world.run_until(lambda: other in holding_sites(fleet, image_id))
    tenant = fleet.tenant.at(other).login("demo", PASSWORD, "demo")
    assert download(tenant, image_id).body == DATA


def test_a_keeper_that_is_restored_to_before_an_upload_gets_the_file_again(fleet):
    backup = back_up(fleet, "site-001")
    settled(fleet, image_id := uploaded(fleet.tenant))
    restore(fleet, "site-001", backup)
    settled(fleet, image_id)
    assert download(fleet.tenant, image_id).body == DATA


def test_rot_in_every_copy_reaches_no_client(fleet):
    settled(fleet, image_id := uploaded(fleet.tenant))
    rot_every_copy(fleet, image_id)
    for site in fleet.sites:
        assert download(fleet.tenant.at(site), image_id).body == DATA


def test_rot_that_nobody_reads_is_mended_too(make_fleet, monkeypatch):
    monkeypatch.setattr(keeper, "CHECK_EVERY_S", 30.0)
    fleet = make_fleet()
    settled(fleet, image_id := uploaded(fleet.tenant))
    is_mended = rot_every_copy(fleet, image_id)
    assert not is_mended()
    fleet.world.run_for(40)
    assert is_mended()
