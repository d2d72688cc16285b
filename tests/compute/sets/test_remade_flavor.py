"""Tools edit a flavor by deleting it, and making it again."""

import pytest

from simulation.fleet import COMPUTE
from simulation.fleet.sets import template
from tests.compute.sets.owner import OwnedSet


@pytest.mark.parametrize("new_id", ["web4", "web"])
def test_only_servers_of_the_flavors_present_size_are_up_to_date(site, new_id):
    def made(flavor_id, vcpus):
        flavor = {"id": flavor_id, "name": "web", "vcpus": vcpus, "ram": 512, "disk": 10}
        site.admin.post(f"{COMPUTE}/flavors", {"flavor": flavor}).expect(200)
        return template() | {"flavorRef": flavor_id}

    web = OwnedSet(site.tenant, server=made("web", 1), min_ready_s=0).whole()
    site.admin.delete(f"{COMPUTE}/flavors/web").expect(202)
    web.change(server=made(new_id, 4), per_site=3)
    site.world.run_for(30)
    sizes = [server.flavor.vcpus for server in web.members()]
    assert (len(sizes), web.status()["up_to_date"]) == (3, sizes.count(4))
    is_kept = new_id == "web"
    assert (sizes.count(1), web.show()["is_whole"]) == (2 * is_kept, not is_kept)
    assert ("made again" in (web.status()["reason"] or "")) == is_kept
