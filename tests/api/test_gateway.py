"""The gateway between a connection and the node that it must not bring down."""

import re

import pytest

from simulation.fleet.client import COMPUTE
from skerry.api.messages import Request


@pytest.mark.parametrize("query", ["", "freshness=true"], ids=["from a callback", "from a task"])
def test_a_failure_to_send_an_answer_is_reported_and_the_node_goes_on(fleet, monkeypatch, query):
    node = fleet.leader("site-001")
    tenant = fleet.tenant.at(node)
    server_id = tenant.boot(1, "site-001")
    reported = []
    monkeypatch.setattr(node.runtime, "report_bug", lambda error, _: reported.append(str(error)))

    def respond(response):
        raise RuntimeError(f"cannot send a {response.status}")

    async def ask():
        headers = {"x-auth-token": tenant.token}
        request = Request("GET", f"{COMPUTE}/servers/{server_id}", query, headers)
        node.program.api.handle(request, respond)

    node.run(ask())
    fleet.world.run_for(1)
    assert reported == ["cannot send a 200"]
    tenant.show(server_id).expect(200)


def test_a_401_says_where_to_log_in_and_a_405_what_is_allowed(fleet):
    for refused in (
        fleet.anonymous.get(f"{COMPUTE}/servers"),
        fleet.anonymous.try_login("demo", "wrong", "demo"),
    ):
        challenge = refused.expect(401).headers["www-authenticate"]
        assert re.fullmatch(r'Keystone uri="http://[^/]+/identity"', challenge)
    refused = fleet.tenant.delete(f"{COMPUTE}/servers").expect(405)
    assert refused.headers["allow"] == "GET, HEAD, POST"


@pytest.mark.parametrize(
    "headers",
    [
        {"openstack-api-version": "compute 2.60, volume 3.0"},
        {"openstack-api-version": "compute 2.1, compute 2.60"},
        {"openstack-api-version": "", "x-openstack-nova-api-version": "2.60, 2.60"},
    ],
)
def test_a_repeated_version_header_gives_the_last_version_of_compute(fleet, headers):
    reply = fleet.tenant.get(f"{COMPUTE}/flavors", headers).expect(200)
    assert reply.headers["openstack-api-version"] == "compute 2.60"
