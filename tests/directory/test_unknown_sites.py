"""A site that a node has not heard of is looked for at its home, and not at every region."""

from simulation.fleet import COMPUTE
from skerry.directory.placement import home_of
from tests.api.compute.test_host_look_ups import unheard_of_site

__all__ = ["unheard_of_site"]


def test_a_launch_finds_a_site_that_has_just_joined(fleet, unheard_of_site):
    fleet.tenant.at("site-001").launch(site=unheard_of_site).expect(202)


def test_a_server_is_found_at_a_site_that_has_just_joined(fleet, unheard_of_site):
    server_id = fleet.tenant.at(unheard_of_site).launch(site=unheard_of_site).expect(202).id
    assert not fleet.endpoint("site-001").program.homes.topology.find(unheard_of_site)
    fleet.tenant.at("site-001").get(f"{COMPUTE}/servers/{server_id}").expect(200)


def test_a_mistyped_zone_is_refused_while_another_region_is_down(wide):
    topology = wide.operator.program.topology
    needed = {home_of(topology, "site-O01").name}
    lost = next(region for region in reversed(wide.regions) if region not in needed)
    for node in wide.nodes(lost):
        node.kill()
    counts = wide.endpoint("site-001").runtime.counts
    before = counts["directory_catch_ups"]
    wide.tenant.at("site-001").launch(site="site-O01").expect(400)
    assert counts["directory_catch_ups"] == before + 1
