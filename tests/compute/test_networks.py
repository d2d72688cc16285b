import pytest

from skerry.runtime.errors import Conflict
from tests.compute.test_launch import address_of


def test_a_full_network_grows_and_never_hands_out_what_running_guests_take_for_special(make_site):
    site = make_site(hosts=2, host_vcpus=16)
    tenant = site.tenant
    site.admin.set_limits(tenant.project_id, instances=-1, cores=-1, ram=-1).expect(200)
    site.configure(network="192.0.2.8/29")
    tenant.launch(1, site.name, networks="auto", min_count=5).expect(202)
    tenant.launch(1, site.name, networks="auto").expect(409)
    for other in ("192.0.2.16/28", "192.0.2.0/29"):
        with pytest.raises(Conflict, match="can only grow"):
            site.configure(network=other)

    site.configure(network="192.0.2.0/28")
    site.configure(network="192.0.2.0/27")
    tenant.launch(1, site.name, networks="auto", max_count=25).expect(202)
    site.world.run_for(1)
    servers = tenant.list().json["servers"]
    taken = sorted(int(address_of(server).rpartition(".")[2]) for server in servers)
    assert taken == [n for n in range(2, 31) if n not in (8, 9, 15)]
    (subnet,) = tenant.get("/network/v2.0/subnets").json["subnets"]
    assert (subnet["cidr"], subnet["gateway_ip"]) == ("192.0.2.0/27", "192.0.2.9")
    site.assert_books_balance()

    for server in servers:
        tenant.destroy(server["id"]).expect(204)
    site.world.run_for(1)
    site.configure(network="192.0.2.8/29")
    tenant.launch(1, site.name, networks="auto", min_count=5).expect(202)


@pytest.mark.parametrize(
    ("changes", "gateway", "guests"),
    [
        (["192.0.2.0/28"], 9, [n for n in range(2, 15) if n != 9]),
        (["192.0.2.0/27", "192.0.2.0/28"], 9, [n for n in range(2, 15) if n != 9]),
        (["192.0.2.0/28", "192.0.2.0/29"], 1, range(2, 7)),
        (["192.0.2.16/29", "192.0.2.0/28"], 1, range(2, 15)),
    ],
)
def test_an_empty_site_keeps_its_gateway_in_any_network_that_contains_it(
    make_site, changes, gateway, guests
):
    site = make_site(hosts=2, host_vcpus=16)
    tenant = site.tenant
    site.admin.set_limits(tenant.project_id, instances=-1, cores=-1, ram=-1).expect(200)
    for network in ("192.0.2.8/29", *changes):
        site.configure(network=network)
    tenant.launch(1, site.name, networks="auto", max_count=25).expect(202)
    servers = tenant.list().json["servers"]
    assert sorted(int(address_of(s).rpartition(".")[2]) for s in servers) == list(guests)
    (subnet,) = tenant.get("/network/v2.0/subnets").json["subnets"]
    assert subnet["gateway_ip"] == f"192.0.2.{gateway}"
    site.assert_books_balance()
