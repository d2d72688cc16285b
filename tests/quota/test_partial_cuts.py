"""A leader loses its way to some of the fleet, and its followers keep theirs."""

import pytest

from tests.quota.test_restored_projects import tenant_homed_in

REGION, SITE = "region-01", "site-012"


@pytest.mark.parametrize("after_s", [0, 30])
@pytest.mark.parametrize(("group", "lost"), [(REGION, SITE), (SITE, REGION)])
def test_a_site_still_gets_its_rights_and_a_true_refusal(make_fleet, group, lost, after_s):
    fleet = make_fleet(sites=12, regions=3, hosts=1)
    tenant = tenant_homed_in(fleet, REGION, "web", cores=8)
    fleet.world.run_for(10)
    fleet.world.internet.partition([fleet.leader(group).name], [n.name for n in fleet.nodes(lost)])
    fleet.world.run_for(after_s)
    there = tenant.at(fleet.followers(SITE)[0])
    there.launch(4, SITE).expect(202)
    there.launch(2, SITE).expect(202)
    there.launch(4, SITE).expect(403)
