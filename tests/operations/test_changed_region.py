"""A site joins another region, and not every node hears of that at once."""

from skerry.mapper import replace

SITE = "site-004"


def test_a_tenant_gets_no_403_from_a_site_that_has_yet_to_hear_of_its_new_region(make_fleet):
    fleet = make_fleet(sites=6, regions=2)
    server_id, nodes = fleet.tenant.boot(site=SITE), fleet.nodes(SITE)
    # With no direct link, calls pass through a node of the site's region, which is region-02.
    fleet.world.internet.partition(
        [node.name for node in fleet.nodes("site-001")], [node.name for node in nodes]
    )
    fleet.tenant.wait_for(server_id, "ACTIVE")
    for node in nodes:
        group = node.program.homes.topology.group(SITE)
        other = replace(group, region="region-01", version=group.version + 1)
        node.call(node.program.homes.topology.put, other)
    reply = fleet.tenant.show(server_id).expect(200, 503)
    # The site has not served the call, so at most the last known row is shown.
    assert reply.status == 503 or reply.json["server"]["status"] == "UNKNOWN"
