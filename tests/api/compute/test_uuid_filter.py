"""A list of one id is a listing like any other, and is read from that server's site."""

from simulation.fleet.client import COMPUTE


def ids(client, query):
    reply = client.get(f"{COMPUTE}/servers?{query}").expect(200).json
    assert "servers_links" not in reply
    return [server["id"] for server in reply["servers"]]


def test_it_finds_that_server_only_if_it_passes_the_other_filters(fleet):
    tenant = fleet.tenant
    first, wanted, _ = (tenant.boot(site="site-002", name=name) for name in ("a", "b", "a"))
    for query in ("", "name=b", "limit=1&sort_key=display_name", "availability_zone=site-002"):
        assert ids(tenant.at("site-003"), f"uuid={wanted}&{query}") == [wanted]
    for query in ("name=a", "availability_zone=site-001", f"marker={wanted}", "limit=0"):
        assert ids(tenant, f"uuid={wanted}&{query}") == []
    assert ids(tenant, f"uuid={wanted[:8]}") == ids(fleet.admin, f"uuid={wanted}") == []
    assert ids(fleet.admin, f"uuid={wanted}&all_tenants=1") == [wanted]
    tenant.get(f"{COMPUTE}/servers?uuid={wanted}&marker={first}").expect(400)

    tenant.destroy(wanted).expect(204)
    tenant.wait_for(wanted, "DELETED")
    fleet.world.run_for(5)
    assert ids(tenant, f"uuid={wanted}") == []
    assert ids(tenant, f"uuid={wanted}&changes-since=2001-01-01T00:00:00Z") == [wanted]


def test_across_a_cut_it_is_unknown_or_refused_and_never_absent(make_fleet):
    fleet = make_fleet(sites=4)
    tenant, island = fleet.tenant, fleet.tenant.at("site-004")
    near, known = tenant.boot(site="site-002"), island.boot(site="site-004")
    fleet.world.run_for(5)
    fleet.cut("site-004")
    unheard = island.boot(site="site-004")
    fleet.world.run_for(20)
    (row,) = tenant.get(f"{COMPUTE}/servers/detail?uuid={known}").expect(200).json["servers"]
    assert (row["id"], row["status"]) == (known, "UNKNOWN")
    tenant.get(f"{COMPUTE}/servers?uuid={unheard}").expect(503)
    (row,) = island.get(f"{COMPUTE}/servers/detail?uuid={near}").expect(200).json["servers"]
    assert (row["id"], row["status"]) == (near, "UNKNOWN")
    island.get(f"{COMPUTE}/servers?uuid={tenant.boot(site='site-002')}").expect(503)
    assert ids(island, f"uuid={unheard}&complete=true") == [unheard]
    assert ids(tenant, f"uuid={near}&complete=true") == [near]
