import pytest

from skerry.api.messages import MAX_BODY_BYTES
from tests.api.test_server import exchange


@pytest.mark.parametrize(
    "rest",
    [
        b"Host: a b\r\n",
        b"Host: x\r\nContent-Length: %d\r\n" % (MAX_BODY_BYTES + 1),
        b"A: " + b"a" * 100_000 + b"\r\n",
    ],
    ids=["400", "413", "431"],
)
def test_a_refusal_before_any_route_has_a_request_id(rest):
    answer = exchange(b"POST /compute/v2.1/servers HTTP/1.1\r\n" + rest + b"\r\n", hang_up=False)
    assert b"\r\nx-openstack-request-id: req-" in answer.lower()
