"""An image becomes active only once the loss of a whole site cannot take its data."""

from simulation.fleet.images import begin_upload
from skerry.images import settling
from skerry.runtime.errors import Unavailable
from tests.images.owner import (
    DATA,
    download,
    files_on,
    holders,
    holding_sites,
    new_image,
    settled,
    show,
    upload,
    uploaded,
    wait_for_status,
)

OTHERS = ("site-002", "site-003")


def nodes_of(fleet, *sites):
    return [node for site in sites for node in fleet.nodes(site)]


def give_room(fleet, sites, size):
    for node in nodes_of(fleet, *sites):
        node.program.shelf.room_bytes = lambda: size


def test_an_image_outlives_a_site_that_dies_as_it_confirms_the_upload(fleet):
    image_id = uploaded(fleet.tenant)
    for node in fleet.nodes("site-001"):
        node.power_off()
    for site in OTHERS:
        assert download(fleet.tenant.at(site), image_id).expect(200).body == DATA


def test_an_upload_and_a_snapshot_wait_until_another_site_has_room(fleet):
    tenant, image_id = fleet.tenant, new_image(fleet.tenant)
    give_room(fleet, OTHERS, 0)
    made = tenant.act(tenant.boot(site="site-001"), "createImage", {"name": "baked"})
    assert b"no room" in upload(tenant, image_id).expect(504).body
    fleet.world.run_for(200)
    both = image_id, made.json["image_id"]
    assert [show(tenant, each)["status"] for each in both] == ["saving"] * 2
    give_room(fleet, ["site-003"], 1 << 30)
    for each in both:
        wait_for_status(tenant, each, "active")
        assert holding_sites(fleet, each) == {"site-001", "site-003"}


def test_another_site_steps_in_for_one_that_is_cut_while_it_copies(fleet):
    image_id, others = new_image(fleet.tenant), nodes_of(fleet, *OTHERS)
    uploading = begin_upload(fleet.tenant, image_id, DATA)
    fleet.world.run_until(lambda: any(map(files_on, others)))
    first = next(filter(files_on, others))
    fleet.cut(first.identity.site)
    uploading.result().expect(204)
    assert holding_sites(fleet, image_id) == set(fleet.sites) - {first.identity.site}
    fleet.heal()
    fleet.world.run_until(lambda: not files_on(first))


def test_in_a_fleet_of_two_an_upload_waits_for_the_cut_site(make_fleet):
    fleet = make_fleet(sites=2)
    assert len(holding_sites(fleet, uploaded(fleet.tenant))) == 2
    fleet.cut("site-002")
    fleet.world.run_for(10)
    upload(fleet.tenant, image_id := new_image(fleet.tenant)).expect(504)
    fleet.world.run_for(200)
    assert show(fleet.tenant, image_id)["status"] == "saving"
    fleet.heal()
    wait_for_status(fleet.tenant, image_id, "active")
    fleet.world.run_until(lambda: len(holders(fleet, image_id)) == 6)


def test_a_snapshot_that_awaits_its_second_site_outlives_all_but_one_of_its_copies(fleet):
    tenant, (_, loses, misses) = fleet.tenant, fleet.nodes("site-001")
    give_room(fleet, OTHERS, 0)
    misses.program.shelf.room_bytes = lambda: 0
    made = tenant.act(tenant.boot(site="site-001"), "createImage", {"name": "baked"})
    fleet.world.run_for(10)
    image_id = made.json["image_id"]
    assert len(holders(fleet, image_id)) == 2
    loses.kill(), loses.drive.wipe(), loses.start()
    fleet.world.run_for(200)
    assert len(holders(fleet, image_id)) == 2
    give_room(fleet, OTHERS, 1 << 30)
    wait_for_status(tenant, image_id, "active")


def test_a_stored_snapshot_waits_for_the_silent_node_that_has_its_last_copy(fleet):
    tenant, (keeps, loses, misses) = fleet.tenant, fleet.nodes("site-001")
    give_room(fleet, OTHERS, 0)
    misses.program.shelf.room_bytes = lambda: 0
    made = tenant.act(tenant.boot(site="site-001"), "createImage", {"name": "baked"})
    fleet.world.run_for(10)
    loses.kill(), loses.drive.wipe(), loses.start()
    fleet.world.run_until(lambda: loses.program)
    loses.program.shelf.room_bytes = lambda: 0
    fleet.world.run_for(20)
    image_id = made.json["image_id"]
    assert len(holders(fleet, image_id)) == 1
    keeps.kill()
    fleet.world.run_for(200)
    keeps.start()
    fleet.world.run_until(lambda: keeps.program)
    give_room(fleet, fleet.sites, 1 << 30)
    wait_for_status(tenant, image_id, "active")


def test_an_upload_whose_end_is_refused_does_not_say_that_nothing_was_done(fleet, monkeypatch):
    def refuse(_):
        raise Unavailable("The region is recovering. Nothing was done.")

    image_id = new_image(fleet.tenant)
    with monkeypatch.context() as patch:
        patch.setattr(settling, "require_restored", refuse)
        body = upload(fleet.tenant, image_id).expect(504).body
    assert b"recovering" in body and b"Nothing was" not in body
    wait_for_status(fleet.tenant, image_id, "active")
    settled(fleet, image_id)
