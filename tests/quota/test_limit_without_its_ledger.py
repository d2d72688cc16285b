"""A site that cannot read a project's ledger, although a listing index still answers it."""

from simulation.fleet.client import COMPUTE
from tests.quota.probes import FAR, NEAR, ledger_of, settle_at


def test_the_last_known_limit_does_not_pass_for_a_current_one(fleet):
    tenant = fleet.new_tenant("web", cores=60)
    settle_at(tenant, NEAR, 3)
    home = fleet.groups[ledger_of(tenant)]
    for node in fleet.nodes(home.name):
        node.kill()
    fleet.world.run_for(30)
    assert tenant.at(FAR).list().expect(200).headers["skerry-unavailable-sites"] == "0"

    body = tenant.at(FAR).get(f"{COMPUTE}/limits?freshness=true").expect(200).json
    absolute = body["limits"]["absolute"]
    assert (absolute["maxTotalCores"], absolute["totalCoresUsed"]) == (60, 3)
    assert body["freshness"]["unavailable_sites"] == list(home.housing)
