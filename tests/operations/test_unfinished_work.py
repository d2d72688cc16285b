"""Open bugs of repairs that meet an unfinished upload, or are left unfinished themselves."""

from contextlib import suppress

import pytest

from skerry.runtime.errors import Conflict, OutcomeUnknown
from tests.images.owner import holders, new_image, upload
from tests.images.test_second_site import give_room
from tests.operations.test_gaps_in_repairs import SITE, replace_node


def open_bug(name):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/bugs/{name}.md")


@open_bug("re-addressing-loses-a-stored-upload")
def test_replacing_nodes_in_turn_keeps_an_upload_that_awaits_its_second_site(make_office):
    office = make_office(sites=2)
    fleet, image = office.fleet, new_image(office.fleet.tenant)
    give_room(fleet, ["site-002"], 0)
    upload(fleet.tenant, image).expect(504)
    with suppress(Conflict, OutcomeUnknown):
        for node in fleet.nodes(SITE):
            replace_node(office, node)
            fleet.world.run_until(lambda node=node: node.program)
            node.program.shelf.room_bytes = lambda: 0  # Its copy is slower than the operator.
            office.run(lambda crew: crew.publish())
            office.run(lambda crew: crew.until_well(SITE))
    assert holders(fleet, image)
