"""Listings through the API of a simulated fleet with no faults."""

from urllib.parse import urlsplit

import pytest

from skerry.listing import ListQuery
from skerry.listing.copies.shelf import NO_SITE
from skerry.listing.protocol import LOOK_UP, PAGE, SITE_PAGE, SUMMARIES, Codec, LookUp, PageRequest
from skerry.listing.rows import split_bodies
from skerry.runtime.errors import Forbidden, Unauthenticated


def ids(reply):
    return [server["id"] for server in reply.expect(200).json["servers"]]


def boot_everywhere(fleet, each):
    made = [
        fleet.tenant.at(site).boot(name=f"vm-{(7 * n + len(site)) % each}-{site}")
        for n in range(each)
        for site in fleet.sites
    ]
    fleet.world.run_for(2)
    return made


def test_listing_of_every_site_is_one_request_and_states_its_age(make_fleet):
    fleet = make_fleet(sites=4, regions=2)
    made, asked = boot_everywhere(fleet, 1), {}
    # The two copies of an urgent call are the same frame.
    fleet.world.internet.tap = lambda sender, receiver, frame: (
        asked.update({(receiver.name, frame): receiver.name})
        if b"listing.page" in frame or b"site_page" in frame
        else None
    )
    reply = fleet.tenant.at("site-001").list("freshness=true")
    assert ids(reply) == made[::-1]
    assert [name.partition("/")[0] for name in asked.values()] == ["region-01"]
    freshness = reply.json["freshness"]
    assert freshness["unavailable_sites"] == [] and 0 < freshness["age_ms"] < 1500
    ages = [server["skerry:age_ms"] for server in reply.json["servers"]]
    assert ages[-1] == 0 and all(0 < age <= freshness["age_ms"] for age in ages[:-1])


def test_client_lists_at_once_what_it_did_at_another_site(fleet):
    tenant = fleet.tenant.at("site-001/node-1")
    fleet.world.run_for(2)
    for node in fleet.nodes("site-002"):
        node.program.listing._publisher.publish = lambda *_: None
    server_id = tenant.launch(site="site-002", name="new").expect(202).id
    assert ids(tenant.list("name=new")) == [server_id]
    assert ids(fleet.tenant.at("site-003").list()) == []
    tenant.wait_for(server_id, "ACTIVE")
    tenant.put(f"/compute/v2.1/servers/{server_id}", {"server": {"name": "renamed"}}).expect(200)
    assert ids(tenant.list("name=new")) == []
    assert ids(tenant.list("name=renamed")) == [server_id]
    tenant.destroy(server_id).expect(204)
    tenant.wait_for(server_id, "DELETED")
    assert ids(tenant.list()) == []


def test_strangers_404_hides_nothing_from_the_owner_or_an_admin(fleet):
    server_id = fleet.tenant.at("site-002").boot()
    stranger = fleet.new_tenant("stranger").at("site-001")
    stranger.show(server_id).expect(404)
    fleet.world.run_for(1.5)
    assert ids(fleet.tenant.at("site-001").list()) == [server_id]
    assert ids(fleet.admin.at("site-001").list("all_tenants=1")) == [server_id]
    assert ids(stranger.list()) == []


@pytest.mark.parametrize("sort", ["", "sort_key=display_name&sort_dir=asc"])
def test_paging_sees_each_server_once_while_its_markers_are_deleted(fleet, sort):
    made, seen, query = boot_everywhere(fleet, 3), [], f"limit=2&{sort}"
    for turn in range(len(made)):
        tenant = fleet.tenant.at(fleet.sites[turn % 3])
        reply = tenant.list(query)
        seen += ids(reply)
        for server_id in ids(reply):
            tenant.destroy(server_id).expect(204)
            tenant.wait_for(server_id, "DELETED")
        fleet.world.run_for(1.5)
        if "servers_links" not in reply.json:
            break
        query = urlsplit(reply.json["servers_links"][0]["href"]).query
    assert sorted(seen) == sorted(made)


def test_bare_id_is_a_marker_in_any_order(fleet):
    boot_everywhere(fleet, 2)
    for sort in ("", "sort_key=display_name"):
        whole = ids(fleet.tenant.list(sort))
        for at, marker in enumerate(whole):
            assert ids(fleet.tenant.list(f"{sort}&marker={marker}")) == whole[at + 1 :]
    fleet.tenant.list("marker=3f1c2a9e-0000-4000-8000-000000000000").expect(400)


def test_listing_of_one_site_comes_from_that_site(fleet):
    fleet.tenant.at("site-001").boot()
    fleet.world.run_for(5)  # Or the last site would not know the user yet.
    server_id = fleet.tenant.at("site-002").launch().expect(202).id
    for node in fleet.nodes("region-01"):
        node.kill()
    reply = fleet.tenant.at("site-003").list("availability_zone=site-002")
    assert ids(reply) == [server_id]
    assert reply.headers["skerry-age-ms"] == reply.headers["skerry-unavailable-sites"] == "0"


def test_sites_certificate_alone_reads_nothing_at_an_index_or_another_site(fleet):
    server_id = fleet.tenant.at("site-002").boot()
    stranger, node = fleet.new_tenant("stranger"), fleet["site-001/node-1"]
    fleet.world.run_for(2)

    def call(member, method, request):
        return node.run(node.program.homes.rpc.call(member, method, request, 2))

    for member, method in (("region-01/node-1", PAGE), ("site-002/node-1", SITE_PAGE)):
        for token, project_id, error in (
            ("junk", fleet.tenant.project_id, Unauthenticated),
            (stranger.token, fleet.tenant.project_id, Forbidden),
            (fleet.tenant.token, None, Forbidden),
        ):
            query = ListQuery(project_id=project_id)
            with pytest.raises(error):
                call(member, method, PageRequest(token, query, None, 10, NO_SITE, []))
    for token, count in ((stranger.token, 0), (fleet.tenant.token, 1)):
        answer = call("region-01/node-1", LOOK_UP, LookUp(token, server_id))
        assert len(split_bodies(Codec().expand(answer.servers))) == count
    with pytest.raises(Forbidden):
        call("region-01/node-1", SUMMARIES, fleet.tenant.token)


def test_summaries_give_each_sites_age_and_size(fleet):
    for site in ("site-001", "site-002", "site-002"):
        fleet.tenant.at(site).boot()
    fleet.world.run_for(2)
    fleet.cut("site-003")
    fleet.world.run_for(8)
    node = fleet["site-001/node-1"]
    admin = node.call(node.program.tokens.check, fleet.admin.token)
    own, near, cut = node.run(node.program.listing.summaries(admin))
    assert [own.servers, near.servers, cut.servers] == [1, 2, 0]
    assert own.age_ms == 0 < near.age_ms < 1500 and cut.age_ms >= 8000
