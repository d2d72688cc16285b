"""A client that repeats an upload from a pipe sends only the rest, and states no size."""

import pytest

from simulation.fleet.images import IMAGES
from skerry.api.errors import HttpRefusal
from skerry.api.messages import Request
from skerry.api.streams import Inflow
from skerry.images.formats import blank_qcow2
from tests.images.owner import DATA, MB, new_image, set_limit, show
from tests.images.test_ended_transfers import NODE, revoke_the_token
from tests.images.test_second_site import give_room

SDK = {"user-agent": "openstacksdk/4.27.0 keystoneauth1/5.13.0"}
SIZED = SDK | {"x-openstack-image-size": str(len(DATA))}
BROKEN = HttpRefusal(400, "The connection ended.")


class Pipe:
    def __init__(self, fleet, image_id, headers=None, node=NODE):
        self._node = fleet[node]
        self._fleet, self._inflow, self._replies = fleet, Inflow(), []
        headers = {"x-auth-token": fleet.tenant.token, **(headers or {})}
        request = Request("PUT", f"{IMAGES}/{image_id}/file", "", headers, inflow=self._inflow)
        self._do(self._node.program.api.handle, request, self._replies.append)

    def _do(self, work, *arguments):
        async def run():
            work(*arguments)

        self._node.run(run())
        self._fleet.world.run_for(3)

    def put(self, data):
        self._do(self._inflow.put, data)

    def send(self, data, failure=None):
        self.put(data)
        self._do(self._inflow.end, failure)
        self._fleet.world.run_until(lambda: self._replies)
        return self._replies[0].status


def as_create_image_makes(fleet, disk_format="raw"):
    formats = {"disk_format": disk_format, "container_format": "bare"}
    body = {"name": "a", "owner_specified.openstack.object": "images/a", **formats}
    return fleet.tenant.at(NODE).post(IMAGES, body, SDK).expect(201).json["id"]


def test_an_ended_token_gets_401_unless_its_client_would_answer_with_a_tail(fleet):
    image_id = new_image(fleet.tenant)
    begun = Pipe(fleet, image_id, SDK)
    revoke_the_token(fleet)
    fleet.world.run_for(5)
    assert begun.send(bytes(MB)) == 303
    assert Pipe(fleet, image_id, SDK).send(b"data") == 303
    assert Pipe(fleet, image_id).send(b"data") == 401
    assert Pipe(fleet, image_id, SDK | {"x-openstack-image-size": "4"}).send(b"data") == 401


@pytest.mark.parametrize("disk_format", ["raw", "qcow2"])
@pytest.mark.parametrize("headers", [{}, SDK, SDK | {"content-length": str(len(DATA) - MB)}])
def test_the_rest_of_a_try_that_a_proxy_lost_does_not_become_the_image(fleet, disk_format, headers):
    image_id = as_create_image_makes(fleet, disk_format)
    assert Pipe(fleet, image_id, headers).send(DATA[MB:]) == 400
    assert show(fleet.tenant, image_id)["status"] == "queued"


@pytest.mark.parametrize("headers", [{}, SDK])
def test_an_empty_rest_leaves_the_image_queued(fleet, headers):
    assert Pipe(fleet, image_id := as_create_image_makes(fleet), headers).send(b"") == 204
    assert show(fleet.tenant, image_id)["status"] == "queued"


def test_an_empty_rest_does_not_pass_for_the_end_of_an_upload_under_way(fleet):
    first = Pipe(fleet, image_id := as_create_image_makes(fleet), SIZED)
    first.put(DATA[:MB])
    assert Pipe(fleet, image_id, SDK).send(b"") == 409
    assert first.send(DATA[MB:]) == 204
    assert Pipe(fleet, image_id, SDK).send(b"") == 409


def test_a_pipe_of_a_stated_size_is_taken_only_whole(fleet):
    image_id = as_create_image_makes(fleet)
    assert Pipe(fleet, image_id, SIZED).send(DATA[:MB], BROKEN) == 400
    assert Pipe(fleet, image_id, SIZED).send(DATA[MB:]) == 400
    assert Pipe(fleet, image_id, SIZED).send(DATA) == 204
    assert show(fleet.tenant, image_id)["size"] == len(DATA)


def test_a_qcow2_pipe_needs_no_size_and_may_be_sent_again(fleet):
    image_id, whole = as_create_image_makes(fleet, "qcow2"), blank_qcow2()
    assert Pipe(fleet, image_id, SDK).send(whole[:1000], BROKEN) == 400
    assert Pipe(fleet, image_id, SDK).send(whole) == 204
    assert show(fleet.tenant, image_id)["size"] == len(whole)


@pytest.mark.parametrize(("data", "status"), [(b"", 204), (b"data", 409)])
def test_an_image_with_a_location_takes_only_an_empty_pipe(fleet, data, status):
    body = {"name": "a", "owner_specified.openstack.object": "images/a", "disk_format": "raw"}
    body |= {"skerry_location": "https://images.example.org/a", "skerry_sha256": "a" * 64}
    image_id = fleet.admin.post(IMAGES, body).expect(201).json["id"]
    assert Pipe(fleet, image_id, SDK | {"x-auth-token": fleet.admin.token}).send(data) == status


def test_create_image_gets_a_plain_refusal_unless_it_might_answer_with_a_tail(fleet):
    whole = blank_qcow2()
    give_room(fleet, ["site-001"], 0)
    assert Pipe(fleet, as_create_image_makes(fleet, "qcow2"), SDK).send(whole) == 303
    set_limit(fleet, 0)
    assert Pipe(fleet, as_create_image_makes(fleet, "qcow2"), SDK).send(whole) == 413
