"""A client that repeats an upload from a pipe sends only the rest, and states no size."""

import pytest

from skerry.api.errors import HttpRefusal
from skerry.api.streams import Inflow
from tests.images.owner import MB, new_image, show
from tests.images.test_ended_transfers import NODE, begin, revoke_the_token

pytestmark = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/piped-upload-resumes-with-its-tail.md"
)


def test_an_upload_whose_token_ends_before_its_first_bytes_gets_403(fleet):
    inflow = Inflow()

    async def send():
        inflow.put(bytes(MB))
        inflow.end()

    replies = begin(fleet, "PUT", new_image(fleet.tenant), inflow)
    revoke_the_token(fleet)
    fleet.world.run_for(5)
    fleet[NODE].run(send())
    fleet.world.run_until(lambda: replies)
    assert replies[0].status == 403


def test_the_rest_of_a_broken_upload_does_not_become_the_image(fleet):
    image_id, first, rest = new_image(fleet.tenant), Inflow(), Inflow()

    async def reset():
        first.end(HttpRefusal(400, "The connection ended."))

    first.put(bytes(2 * MB))
    begin(fleet, "PUT", image_id, first)
    fleet[NODE].run(reset())
    rest.put(b"\1" * MB)
    rest.end()
    replies = begin(fleet, "PUT", image_id, rest)
    fleet.world.run_until(lambda: replies)
    assert show(fleet.tenant, image_id)["status"] != "active"
