"""A lower limit that stays pending names only what was silent."""

from skerry.models.quota import Ledger
from tests.quota.probes import FAR, NEAR, ledger_of, settle_at


def test_it_names_a_region_that_fell_silent_and_not_the_sites_that_had_yet_to_answer(fleet):
    tenant = fleet.new_tenant("pending", cores=100)
    for site in (NEAR, FAR):
        settle_at(tenant, site)
    region = ledger_of(tenant)
    books = fleet.leader(region).program.homes.local
    lowering = fleet.admin.begin_set_limits(tenant.project_id, cores=10)
    fleet.world.run_until(lambda: books.get(Ledger, tenant.project_id).limit.cores == 10)
    fleet.world.run_for(0.05)
    for node in fleet.nodes(region):
        node.pause()
    message = lowering.result().expect(504).body.decode()
    assert f"not enforced yet, as {region} did not answer" in message
