"""An operator vouches for a region, one of whose disks has gone back."""

import pytest

from simulation.fleet.client import COMPUTE
from skerry.store.operations import VOUCH, Vouch

REGION = "region-01"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Only the absent replica knows")
def test_a_region_that_forgot_a_lower_limit_does_not_pay_beyond_it(make_fleet):
    fleet = make_fleet(sites=2)
    tenant = fleet.new_tenant("web", cores=4)
    absent, (forgetful, behind) = fleet.leader(REGION), fleet.followers(REGION)
    fleet.world.run_for(5)
    forgetful.power_off()
    image = forgetful.drive.image()
    forgetful.start()
    fleet.world.run_for(5)
    behind.kill()
    limits = f"{COMPUTE}/os-quota-sets/{tenant.project_id}"
    fleet.admin.put(limits, {"quota_set": {"cores": 1}}).expect(200)
    fleet.world.run_for(5)
    absent.kill(), forgetful.power_off()
    forgetful.drive.restore(image)
    forgetful.start(), behind.start()
    fleet.world.run_for(3)
    fleet.operator.run(fleet.operator.program.rpc.call(forgetful.name, VOUCH, Vouch(False), 3.0))
    fleet.world.run_for(30)
    assert tenant.launch(4, "site-002").status in (403, 503)
