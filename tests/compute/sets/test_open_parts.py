"""Open bugs of sets. Each case that passes is the same request with the trigger left out."""

import pytest

from simulation.fleet import COMPUTE
from simulation.fleet.sets import template
from tests.compute.sets.owner import FIRST, OwnedSet


def broken(entry, *values):
    reason = f"journal/bugs/{entry}.md"
    mark = pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
    return pytest.param(*values, marks=mark)


def new_template(fleet, vcpus, ram=512, disk=10):
    flavor = {"name": f"{vcpus}-{ram}-{disk}", "vcpus": vcpus, "ram": ram, "disk": disk}
    made = fleet.admin.post(f"{COMPUTE}/flavors", {"flavor": flavor}).expect(200)
    return template() | {"flavorRef": made.json["flavor"]["id"]}


@pytest.mark.parametrize("at_once", [False, broken("new-site-stalls-a-roll", True)])
def test_a_roll_that_also_adds_a_site_needs_no_more_quota(make_fleet, at_once):
    fleet = make_fleet(sites=2)
    old, new = new_template(fleet, 3), new_template(fleet, 2)
    tenant = fleet.new_tenant("exact", cores=12)
    web = OwnedSet(tenant, server=old, sites=[FIRST], per_site=4, min_ready_s=0).whole()
    if not at_once:
        web.change(server=new, per_site=3)
        web.whole(30)
    web.change(server=new, per_site=3, sites=[FIRST, "site-002"])
    fleet.world.run_for(120)
    assert [row["up_to_date"] for row in web.show()["status"]] == [3, 3]
