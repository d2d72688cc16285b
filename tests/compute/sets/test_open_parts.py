"""Open bugs of sets. Each case that passes is the same request with the trigger left out."""

import pytest

from simulation.fleet import COMPUTE
from simulation.fleet.sets import template
from tests.compute.sets.owner import FIRST, OwnedSet
from tests.compute.sets.test_kept_disks import colleague_of, new_pair


def broken(entry, *values):
    reason = f"journal/bugs/{entry}.md"
    mark = pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
    return pytest.param(*values, marks=mark)


@pytest.mark.parametrize("by_colleague", [False, broken("going-back-takes-another-key", True)])
def test_going_back_to_a_template_with_a_key_keeps_its_servers(site, by_colleague):
    new_pair(site.tenant)
    new_pair(colleague := colleague_of(site))
    web = OwnedSet(site.tenant, server=template(key_name="deploy"), min_ready_s=600).whole()
    before, former = web.ids(), web.show()["server"]
    web.client = colleague if by_colleague else site.tenant
    web.change(server=template(2))
    site.world.run_for(5)
    (left,) = web.ids() & before
    web.change(server=former, min_ready_s=0)
    assert left in web.whole().ids()


@pytest.mark.parametrize("ending", ["", broken("same-key-rolls-a-set", "\n")])
def test_the_same_key_from_another_file_replaces_nothing(site, ending):
    new_pair(site.tenant)
    web = OwnedSet(site.tenant, server=template(key_name="deploy"), min_ready_s=0).whole()
    before, pairs = web.ids(), f"{COMPUTE}/os-keypairs"
    text = site.tenant.get(f"{pairs}/deploy").json["keypair"]["public_key"] + ending
    site.tenant.delete(f"{pairs}/deploy").expect(202, 204)
    site.tenant.post(pairs, {"keypair": {"name": "deploy", "public_key": text}}).expect(201)
    web.change(server=web.show()["server"])
    assert web.whole().ids() == before


def new_template(fleet, vcpus, ram=512, disk=10):
    flavor = {"name": f"{vcpus}-{ram}-{disk}", "vcpus": vcpus, "ram": ram, "disk": disk}
    made = fleet.admin.post(f"{COMPUTE}/flavors", {"flavor": flavor}).expect(200)
    return template() | {"flavorRef": made.json["flavor"]["id"]}


MIXED = "roll-to-a-mixed-flavor-never-starts"


@pytest.mark.parametrize("more", [{}, broken(MIXED, {"disk": 20}), broken(MIXED, {"ram": 1024})])
def test_a_roll_to_fewer_cores_needs_no_more_of_them(site, more):
    old, new = new_template(site.fleet, 4), new_template(site.fleet, 2, **more)
    web = OwnedSet(site.fleet.new_tenant("exact", cores=8), server=old, min_ready_s=0).whole()
    web.change(server=new, per_site=4)
    site.world.run_for(90)
    assert web.status()["up_to_date"] == 4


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
