"""A node stays until two others have the files of the images that are `saving` at its site."""

import pytest

from skerry.operator.repair.site_copies import files_lacked
from skerry.runtime.errors import Conflict
from tests.images.owner import DATA, download, holders, new_image, upload, wait_for_status
from tests.images.test_second_site import give_room
from tests.operations.test_gaps_in_repairs import SITE, replace_node


def stored_at_one_site(fleet):
    give_room(fleet, ["site-002"], 0)
    upload(fleet.tenant, image_id := new_image(fleet.tenant)).expect(504)
    return image_id


def replace_and_wait(office, node, room_bytes):
    replace_node(office, node)
    office.fleet.world.run_until(lambda: node.program)
    node.program.shelf.room_bytes = lambda: room_bytes
    office.run(lambda crew: crew.publish())
    office.run(lambda crew: crew.until_well(SITE))


def test_an_upload_that_awaits_its_second_site_outlives_all_of_its_nodes(make_office):
    fleet = (office := make_office(sites=2)).fleet
    image_id = stored_at_one_site(fleet)
    for node in fleet.nodes(SITE):
        replace_and_wait(office, node, 1 << 30)
    fleet.world.run_until(lambda: len(holders(fleet, image_id)) == 3)
    give_room(fleet, ["site-002"], 1 << 30)
    wait_for_status(tenant := fleet.tenant.at("site-002"), image_id, "active")
    assert download(tenant, image_id).body == DATA


def test_a_replacement_is_refused_while_a_new_node_lacks_such_an_upload(make_office):
    fleet = (office := make_office(sites=2)).fleet
    image_id, nodes = stored_at_one_site(fleet), fleet.nodes(SITE)
    replace_and_wait(office, nodes[0], 0)
    names = [node.name for node in nodes]
    assert +office.run(lambda crew: files_lacked(crew, SITE, names)) == {names[0]: 1}
    with pytest.raises(Conflict, match=image_id):
        replace_node(office, nodes[1])
    assert len(holders(fleet, image_id)) == 2
