"""An upload or a download ends with its token's access."""

import pytest

from simulation.fleet.images import IMAGES
from skerry.api.messages import Request
from skerry.api.streams import Inflow
from skerry.directory.editor import Editor
from skerry.mapper import replace
from skerry.models.directory import Membership
from skerry.operator.install.token_keys import only_signing_with
from skerry.runtime.errors import Forbidden, Unavailable
from tests.images.owner import MB, new_image, show, uploaded

NODE, NEW_KEY = "site-001/node-1", bytes(range(32))


def delete_the_user(fleet):
    fleet.admin.delete(f"/identity/v3/users/{fleet.tenant.user_id}").expect(204)


def revoke_the_token(fleet):
    subject = {"x-subject-token": fleet.tenant.token}
    fleet.admin.delete("/identity/v3/auth/tokens", subject).expect(204)


def change_keys(fleet, change):
    operator = fleet.operator.program
    group = operator.topology.group("site-001")
    changed = replace(group, members=tuple(map(change, group.members)))
    fleet.operator.run(Editor(operator).create(None, Membership(name=group.name, group=changed)))


def withdraw_its_key(fleet):
    change_keys(fleet, lambda member: only_signing_with(member, NEW_KEY))


def rotate_its_key(fleet):
    def rotated(member):
        lapsing = tuple((key, 2**40) for key in member.token_keys)
        return replace(member, token_keys=(NEW_KEY,), lapsing_token_keys=lapsing)

    change_keys(fleet, rotated)


each_ending = pytest.mark.parametrize("end", [delete_the_user, revoke_the_token, withdraw_its_key])


def begin(fleet, method, image_id, inflow=None, process=None):
    replies, headers, process = [], {"x-auth-token": fleet.tenant.token}, process or fleet[NODE]
    headers |= {"content-length": str(MB)} if inflow else {}

    async def handle():
        request = Request(method, f"{IMAGES}/{image_id}/file", "", headers, inflow=inflow)
        process.program.api.handle(request, replies.append)

    process.run(handle())
    fleet.world.run_for(3)
    return replies


def upload_across(fleet, event):
    image_id, inflow = new_image(fleet.tenant), Inflow()

    async def finish():
        inflow.end()

    inflow.put(bytes(MB))
    replies = begin(fleet, "PUT", image_id, inflow)
    event(fleet)
    fleet.world.run_for(5)
    fleet[NODE].run(finish())
    fleet.world.run_until(lambda: replies)
    return replies[0].status, show(fleet.admin, image_id)["status"]


@each_ending
def test_a_download_gets_no_further_piece(fleet, end):
    (reply,) = begin(fleet, "GET", uploaded(fleet.tenant))

    async def read_on():
        return await anext(reply.rest)

    end(fleet)
    fleet.world.run_for(5)
    with pytest.raises(Forbidden):
        fleet[NODE].run(read_on())


@each_ending
def test_an_upload_gets_a_refusal_that_no_client_answers_by_sending_the_rest(fleet, end):
    assert upload_across(fleet, end) == (403, "queued")


def test_an_upload_outlasts_a_rotation_that_voids_no_token(fleet):
    assert upload_across(fleet, rotate_its_key) == (204, "active")


def download_with_no_majority(fleet, workers):
    """Returns the other nodes, which are dead, and what reads the next piece."""
    process = fleet.workers(fleet[NODE])[0] if workers else fleet[NODE]
    (reply,) = begin(fleet, "GET", uploaded(fleet.tenant), process=process)
    others = [node for node in fleet.nodes("site-001") if node.name != NODE]
    for node in others:
        node.kill()

    async def read_on():
        return await anext(reply.rest)

    return others, lambda: process.begin(read_on())


@pytest.mark.parametrize("workers", [0, 1])
def test_a_node_that_cannot_hear_of_an_end_sends_no_further_piece(make_fleet, workers):
    fleet = make_fleet(workers=workers)
    admin = fleet.admin.at("site-002")
    _, read_on = download_with_no_majority(fleet, workers)
    admin.delete(f"/identity/v3/users/{fleet.tenant.user_id}").expect(204)
    fleet.world.run_for(5)
    with pytest.raises(Unavailable):
        read_on().result()


@pytest.mark.parametrize("workers", [0, 1])
def test_a_download_waits_for_its_site_to_come_back(make_fleet, workers):
    fleet = make_fleet(workers=workers)
    others, read_on = download_with_no_majority(fleet, workers)
    fleet.world.run_for(5)
    piece = read_on()
    fleet.world.run_for(10)
    assert not piece.done
    for node in others:
        node.start()
    assert piece.result()


@pytest.mark.parametrize("workers", [0, 1])
def test_a_download_goes_on_at_a_cut_site_that_hears_no_host(make_fleet, workers):
    fleet = make_fleet(workers=workers)
    process = fleet.workers(fleet[NODE])[0] if workers else fleet[NODE]
    (reply,) = begin(fleet, "GET", uploaded(fleet.tenant), process=process)
    fleet.cut("site-001")
    fleet.agent("site-001").kill()
    fleet.world.run_for(20)
    assert not fleet[NODE].program.tokens.copy.standing.acceptance.is_current()

    async def read_on():
        return await anext(reply.rest)

    assert process.run(read_on())
