"""A download ends with its user's access."""

import pytest

from simulation.fleet.images import IMAGES
from skerry.api.messages import Request
from skerry.runtime.errors import Unauthenticated
from tests.images.owner import uploaded


def test_a_deleted_user_gets_no_further_piece(fleet):
    tenant, node, replies = fleet.tenant, fleet["site-001/node-1"], []
    path, headers = f"{IMAGES}/{uploaded(tenant)}/file", {"x-auth-token": tenant.token}

    async def begin():
        node.program.api.handle(Request("GET", path, "", headers), replies.append)

    async def read_on():
        return await anext(replies[0].rest)

    node.run(begin())
    fleet.world.run_until(lambda: replies)
    fleet.admin.delete(f"/identity/v3/users/{tenant.user_id}").expect(204)
    fleet.world.run_for(5)
    with pytest.raises(Unauthenticated):
        node.run(read_on())
