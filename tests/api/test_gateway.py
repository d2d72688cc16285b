"""The gateway between a connection and the node that it must not bring down."""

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
