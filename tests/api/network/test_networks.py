from ipaddress import ip_address, ip_network
from urllib.parse import urlsplit

NETWORK = "/network/v2.0"


def network_of(client, site):
    (network,) = client.get(f"{NETWORK}/networks?name={site}").json["networks"]
    return network


def test_naming_a_network_places_the_server_at_its_site_with_an_address_in_its_subnet(fleet):
    tenant = fleet.tenant
    network = network_of(tenant, "site-003")
    server = tenant.show(tenant.boot(networks=[{"uuid": network["id"]}])).server
    assert server["OS-EXT-AZ:availability_zone"] == "site-003"
    address = server["addresses"]["site-003"][0]["addr"]
    subnet = tenant.get(f"{NETWORK}/subnets/{network['subnets'][0]}").json["subnet"]
    assert ip_address(address) in ip_network(subnet["cidr"])
    (port,) = tenant.get(f"{NETWORK}/ports?device_id={server['id']}").json["ports"]
    assert port["fixed_ips"] == [{"subnet_id": subnet["id"], "ip_address": address}]
    tenant.launch(site="site-001", networks=[{"uuid": network["id"]}]).expect(400)


def test_a_fixed_address_is_never_shared(fleet):
    (subnet,) = fleet.tenant.get(f"{NETWORK}/subnets?name=site-001").json["subnets"]
    networks = [{"uuid": subnet["network_id"], "fixed_ip": subnet["allocation_pools"][0]["start"]}]
    fleet.tenant.launch(networks=networks).expect(202)
    fleet.new_tenant("other").launch(networks=networks).expect(409)


def test_next_links_lead_through_every_network_and_port(fleet):
    for _ in range(3):
        fleet.tenant.boot(networks="auto")
    for collection, count in (("networks", 4), ("ports", 3)):
        seen, query = [], "limit=2&fields=id"
        while query:
            page = fleet.tenant.get(f"{NETWORK}/{collection}?{query}").expect(200).json
            seen += [row["id"] for row in page[collection]]
            links = page.get(f"{collection}_links")
            query = links and urlsplit(links[0]["href"]).query
        assert len(seen) == len(set(seen)) == count


def test_filters_are_applied_or_refused(fleet):
    assert fleet.tenant.get(f"{NETWORK}/networks?router:external=True&fields=name").json == {
        "networks": [{"name": "public"}]
    }
    fleet.tenant.get(f"{NETWORK}/networks?provider:segmentation_id=7").expect(400)
