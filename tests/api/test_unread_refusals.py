from skerry.api.messages import Request
from skerry.api.server import _refusal


def test_a_refusal_that_becomes_a_redirect_keeps_its_request_id():
    path, sdk = "/identity/v3/projects/p/users/u/roles/member", {"user-agent": "openstacksdk/4"}
    reply = _refusal(503, "It waited too long.", Request("DELETE", path, "", sdk))
    assert reply.status == 303 and reply.headers["X-OpenStack-Request-Id"].startswith("req-")
