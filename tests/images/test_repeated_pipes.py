"""A client that repeats an upload from a pipe sends only the rest, and states no size."""

import pytest

from simulation.fleet.images import IMAGES
from skerry.api.errors import HttpRefusal
from skerry.api.messages import Request
from skerry.api.streams import Inflow
from skerry.models.images import UnheardTry
from tests.images.owner import DATA, MB, new_image, set_limit, show
from tests.images.test_ended_transfers import NODE, revoke_the_token
from tests.images.test_second_site import give_room

SDK = {"user-agent": "openstacksdk/4.27.0 keystoneauth1/5.13.0"}
BROKEN = HttpRefusal(400, "The connection ended.")
OPEN = "journal/bugs/piped-upload-resumes-with-its-tail.md"


class TookATail(AssertionError):
    pass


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

    def send(self, data, failure=None):
        self._do(self._inflow.put, data)
        self._do(self._inflow.end, failure)
        self._fleet.world.run_until(lambda: self._replies)
        return self._replies[0].status


def as_create_image_makes(fleet):
    formats = {"disk_format": "raw", "container_format": "bare"}
    body = {"name": "a", "owner_specified.openstack.object": "images/a", **formats}
    return fleet.tenant.at(NODE).post(IMAGES, body, SDK).expect(201).json["id"]


def test_an_upload_whose_token_ends_before_its_first_bytes_gets_403(fleet):
    pipe = Pipe(fleet, new_image(fleet.tenant))
    revoke_the_token(fleet)
    fleet.world.run_for(5)
    assert pipe.send(bytes(MB)) == 403


def test_an_ended_token_gets_401_only_if_a_repeat_would_be_checked(fleet):
    image_id = new_image(fleet.tenant)
    revoke_the_token(fleet)
    fleet.world.run_for(5)
    assert Pipe(fleet, image_id).send(b"data") == 403
    assert Pipe(fleet, image_id, SDK).send(b"data") == 303
    assert Pipe(fleet, image_id, SDK | {"x-openstack-image-size": "4"}).send(b"data") == 401


@pytest.mark.parametrize(
    ("first", "rest", "headers"),
    [
        (bytes(2 * MB), b"\1" * MB, {}),
        (bytes(2 * MB), bytes(MB), {}),
        (DATA, b"", {}),
        (DATA, DATA, SDK),
        (b"", DATA, SDK),
        (b"", b"", SDK),
        (DATA[:1000], DATA[-MB:], SDK | {"content-length": str(MB)}),
    ],
    ids=["other", "zeros", "empty", "periodic", "unread", "unread and empty", "rest of a file"],
)
def test_the_rest_of_a_broken_upload_does_not_become_the_image(fleet, first, rest, headers):
    image_id = as_create_image_makes(fleet)
    assert Pipe(fleet, image_id, headers).send(first, BROKEN) == 400
    assert Pipe(fleet, image_id, headers).send(rest) == 409
    assert show(fleet.tenant, image_id)["status"] == "queued"
    assert Pipe(fleet, image_id, SDK | {"x-openstack-image-size": "4"}).send(b"data") == 204


def test_the_endpoints_restart_does_not_forget_the_first_try(fleet):
    Pipe(fleet, image_id := as_create_image_makes(fleet), SDK)
    fleet[NODE].kill()
    fleet[NODE].start()
    fleet.world.run_for(15)
    assert Pipe(fleet, image_id, SDK).send(DATA) == 409


def test_a_client_may_send_the_whole_file_again_in_chunks(fleet):
    assert Pipe(fleet, image_id := new_image(fleet.tenant)).send(DATA[:MB], BROKEN) == 400
    assert Pipe(fleet, image_id).send(DATA) == 204
    assert show(fleet.tenant, image_id)["size"] == len(DATA)


def test_a_name_that_an_empty_pipe_made_can_be_given_data_from_another(fleet):
    assert Pipe(fleet, image_id := as_create_image_makes(fleet), SDK).send(b"") == 204
    assert Pipe(fleet, image_id, SDK).send(DATA) == 204


@pytest.mark.parametrize(("data", "status"), [(b"", 204), (b"data", 409)])
def test_an_image_with_a_location_takes_only_an_empty_pipe(fleet, data, status):
    body = {"name": "a", "owner_specified.openstack.object": "images/a", "disk_format": "raw"}
    body |= {"skerry_location": "https://images.example.org/a", "skerry_sha256": "a" * 64}
    image_id = fleet.admin.post(IMAGES, body).expect(201).json["id"]
    assert Pipe(fleet, image_id, SDK | {"x-auth-token": fleet.admin.token}).send(data) == status


@pytest.mark.xfail(raises=TookATail, strict=True, reason=OPEN)
def test_a_first_try_that_was_lost_in_a_proxy_leaves_no_tail(fleet):
    if Pipe(fleet, as_create_image_makes(fleet), SDK).send(DATA[MB:]) == 204:
        raise TookATail


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("length", [{}, {"content-length": str(len(DATA) - MB)}])
def test_a_first_try_during_a_cut_leaves_no_tail(fleet, length, restarts):
    image_id = as_create_image_makes(fleet)
    fleet.world.run_for(5)
    fleet.cut("site-001")
    assert Pipe(fleet, image_id, SDK | length).send(DATA[:MB], BROKEN) == 303
    if restarts:
        fleet[NODE].kill()
        fleet[NODE].start()
    fleet.world.run_for(60)
    fleet.heal()
    fleet.world.run_for(30)
    assert Pipe(fleet, image_id, SDK | length).send(DATA[MB:]) == 409
    assert Pipe(fleet, image_id, SDK | {"x-openstack-image-size": "4"}).send(b"data") == 204
    assert Pipe(fleet, as_create_image_makes(fleet), SDK).send(b"data") == 204
    assert fleet.leader("site-001").program.homes.local.query(UnheardTry).all() == []


def elsewhere(fleet):
    return fleet.nodes("site-001")[1].name, fleet.nodes("site-002")[0].name


def test_a_first_pipe_is_taken_at_any_endpoint(fleet):
    for node in NODE, *elsewhere(fleet):
        assert Pipe(fleet, as_create_image_makes(fleet), SDK, node).send(b"data") == 204


@pytest.mark.parametrize("heals", [False, True])
def test_a_first_try_during_a_cut_leaves_no_tail_at_another_site(fleet, heals):
    image_id, (_, far) = as_create_image_makes(fleet), elsewhere(fleet)
    fleet.world.run_for(5)
    fleet.cut("site-001")
    assert Pipe(fleet, image_id, SDK).send(DATA[:MB], BROKEN) == 303
    if heals:
        fleet.heal()
    fleet.world.run_for(30)
    assert Pipe(fleet, image_id, SDK, far).send(DATA[MB:]) == (409 if heals else 303)
    assert show(fleet.tenant.at(far), image_id)["status"] == "queued"


@pytest.mark.parametrize("returns", [False, True])
def test_a_first_try_whose_node_died_at_once_leaves_no_tail(fleet, returns):
    nodes = [*elsewhere(fleet), *[NODE] * returns]
    images = [as_create_image_makes(fleet) for _ in nodes]
    fleet[NODE].kill()
    if returns:
        fleet[NODE].start()
    fleet.world.run_for(15)
    for image_id, node in zip(images, nodes, strict=True):
        assert Pipe(fleet, image_id, SDK, node).send(DATA[MB:]) == (409 if returns else 303)
        sized = SDK | {"x-openstack-image-size": "4"}
        assert Pipe(fleet, image_id, sized, node).send(b"data") == 204


def test_nor_does_one_whose_worker_died_at_once(make_fleet):
    image_id = as_create_image_makes(fleet := make_fleet(workers=1))
    fleet.workers(fleet[NODE])[0].kill()
    fleet.world.run_for(5)
    assert Pipe(fleet, image_id, SDK).send(DATA[MB:]) == 409
    assert Pipe(fleet, as_create_image_makes(fleet), SDK).send(b"data") == 204


def test_a_stock_client_may_send_a_file_again_after_a_plain_refusal_or_from_its_start(fleet):
    image_id, headers = as_create_image_makes(fleet), SDK | {"content-length": str(len(DATA))}
    set_limit(fleet, 0)
    assert Pipe(fleet, image_id, headers).send(DATA) == 413
    set_limit(fleet, -1)
    assert Pipe(fleet, image_id, headers).send(DATA[:MB], BROKEN) == 400
    assert Pipe(fleet, image_id, headers).send(DATA) == 204


def test_create_image_gets_a_plain_refusal_unless_it_might_answer_with_a_tail(fleet):
    give_room(fleet, ["site-001"], 0)
    assert Pipe(fleet, as_create_image_makes(fleet), SDK).send(DATA) == 303
    set_limit(fleet, 0)
    assert Pipe(fleet, as_create_image_makes(fleet), SDK).send(DATA) == 413
