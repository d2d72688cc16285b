"""A host's capacity is asserted where a claim is written, whatever placement has decided."""

import pytest

from skerry.compute import claims
from skerry.models.hosts import Claim, Host
from skerry.models.servers import Shape


@pytest.mark.parametrize("beyond", [Shape(1, 0, 0), Shape(0, 1, 0), Shape(0, 0, 1)])
def test_no_claim_is_made_or_grown_past_its_hosts_capacity(site, beyond):
    site.tenant.boot(1)
    node, claim = site.fleet.leader(site.name), site.store.query(Claim).first()
    host = site.store.get(Host, claim.host)
    new = Claim(host=host.name, server_id="new", reserved=host.free + beyond, guest=None)

    def overreach_and_then_fill(tx):
        with pytest.raises(AssertionError, match="no room"):
            claims.hold(tx, host, new)
        with pytest.raises(AssertionError, match="no room"):
            claims.reserve(tx, claim, host.capacity + beyond)
        claims.reserve(tx, claim, host.capacity)

    async def write():
        await node.program.homes.write_now(overreach_and_then_fill)

    node.run(write())
    assert site.store.get(Host, host.name).free == Shape()
