"""A read that waited for one change of a limit to be confirmed may then meet the next."""

from simulation.fleet import COMPUTE
from tests.overload.loads import steadily

SECONDS = 20


def test_a_projects_use_names_no_healthy_site_while_its_limit_keeps_changing(fleet):
    world, tenant = fleet.world, fleet.tenant.at("site-002")
    tenant.boot(site="site-002")

    def change(_):
        cores = 10_000 + int(world.now * 1000)
        return fleet.admin.at("site-003").begin_set_limits(tenant.project_id, cores=cores)

    def read(_):
        return tenant.begin("GET", f"{COMPUTE}/limits?complete=true")

    changes, reads = steadily(world, 4, SECONDS, change), steadily(world, 10, SECONDS, read)
    world.run_for(SECONDS + 10)
    assert sum(call.result().status == 200 for call in changes) > SECONDS
    assert {call.result().status for call in reads} == {200}
