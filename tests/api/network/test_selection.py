"""Neutron's sorting, and its filters on tags and addresses."""

from operator import itemgetter
from urllib.parse import quote

import pytest

from skerry.api.network.selection import has_tags
from skerry.mapper import fleet as fleet_queries
from tests.api.lists import Listing
from tests.api.network.test_networks import NETWORK
from tests.api.network.test_ports import PORTS, boot, devices


@pytest.fixture
def fleet(make_fleet):
    """site-004 holds no node of the region."""
    return make_fleet(sites=4)


@pytest.fixture
def ports(fleet):
    """Newest first, two at each of two sites."""
    for site in ("site-002", "site-004") * 2:
        boot(fleet.tenant, site)
    fleet.world.run_for(5)
    return fleet.tenant.get(PORTS).json["ports"]


def address_of(port):
    return port["fixed_ips"][0]["ip_address"]


def by_fixed_ips(*terms):
    return "&".join(f"fixed_ips={quote(term)}" for term in terms)


@pytest.mark.parametrize("way", ["asc", "desc"])
def test_lists_are_sorted_before_they_are_paged(fleet, ports, way):
    named = "&".join(f"device_id={port['device_id']}" for port in ports)
    for member, key, narrowing in (
        ("networks", "id", ""),
        ("networks", "name", ""),
        ("subnets", "cidr", ""),
        ("ports", "id", ""),
        ("ports", "device_id", named),
    ):
        query = f"{narrowing}&sort_key=description&sort_dir=asc" * (member == "ports")
        url = f"{NETWORK}/{member}?{query}&sort_key={key}&sort_dir={way}"
        listing = Listing(fleet.tenant, url, member)
        listing.check_order(itemgetter(key), way == "desc")
        listing.check_markers()


def test_ties_go_by_rising_id(fleet, ports):
    for member, key in (("networks", "status"), ("ports", "name")):
        url = f"{NETWORK}/{member}?sort_key={key}&sort_dir=desc"
        Listing(fleet.tenant, url, member).check_order(itemgetter("id"), is_descending=False)


@pytest.mark.parametrize(
    "query",
    [
        "networks?sort_key=id",
        "networks?sort_key=id&sort_dir=up",
        "networks?sort_key=subnets&sort_dir=asc",
        "ports?sort_key=fixed_ips&sort_dir=asc",
        "ports?fixed_ips=10.0.0.2",
        "ports?fixed_ips=colour%3Dred",
    ],
)
def test_an_order_or_a_filter_that_cannot_be_applied_is_refused(fleet, query):
    fleet.tenant.get(f"{NETWORK}/{query}").expect(400)


def test_filters_on_tags_are_neutrons():
    def kept(name):
        return [held for held in ("", "a", "ab", "c") if has_tags(list(held), {name: ["a,b"]})]

    assert (kept("tags"), kept("tags-any")) == (["ab"], ["a", "ab"])
    assert (kept("not-tags"), kept("not-tags-any")) == (["", "a", "c"], ["", "c"])


def test_nothing_has_a_tag(fleet, ports):
    for member in ("networks", "subnets", "ports"):
        listing = Listing(fleet.tenant, f"{NETWORK}/{member}?", member)
        assert listing.narrowed("tags=a").rows() == listing.narrowed("tags-any=a,b").rows() == []
        assert listing.narrowed("not-tags=a&not-tags-any=b").rows() == listing.rows() != []


def test_ports_are_found_by_their_addresses(fleet, ports):
    listing = Listing(fleet.tenant, f"{PORTS}?", "ports")
    one, other = map(address_of, ports[:2])
    subnet, stem = ports[0]["fixed_ips"][0]["subnet_id"], one.rpartition(".")[0]
    many = [f"ip_address=192.0.2.{n}" for n in range(40)]
    for terms, is_wanted in (
        ([f"ip_address={one}"], lambda port: port == ports[0]),
        ([f"ip_address={one}", f"ip_address={other}", *many], lambda port: port in ports[:2]),
        ([f"ip_address={one}", *many * 2, "ip_address=."], lambda port: port == ports[0]),
        ([f"ip_address_substr={stem}"], lambda port: stem in address_of(port)),
        ([f"subnet_id={subnet}"], lambda port: port in ports[::2]),
        ([f"subnet_id={subnet}", f"ip_address={one}"], lambda port: port == ports[0]),
    ):
        assert listing.check_filter(by_fixed_ips(*terms), is_wanted)
    for terms in (
        [f"subnet_id={subnet}", f"ip_address={other}"],
        [f"ip_address={stem}"],
        ["ip_address_substr=.*"],
        ["ip_address=2001:db8::1"],
    ):
        query = by_fixed_ips(*terms)
        assert devices(fleet.tenant, query) == []
        assert devices(fleet.tenant, f"{query}&device_id={ports[1]['device_id']}") == []
    listing.check_equality("mac_address", itemgetter("mac_address"))
    assert listing.narrowed(f"mac_address={ports[0]['mac_address'].upper()}").rows() == ports[:1]


def test_an_address_is_sought_where_the_rows_are(fleet, ports, monkeypatch):
    monkeypatch.setattr(fleet_queries, "MAX_PAGE_ROWS", 1)
    monkeypatch.setattr(fleet_queries, "MAX_PAGES_READ", 2)
    oldest = ports[-1]
    for query in (
        by_fixed_ips(f"ip_address={address_of(oldest)}"),
        f"mac_address={oldest['mac_address']}",
    ):
        assert devices(fleet.tenant, query) == [oldest["device_id"]]


def test_a_cut_site_never_says_that_no_port_or_subnet_has_an_address(fleet, ports):
    cidr = fleet.tenant.get(f"{NETWORK}/subnets?name=site-002").json["subnets"][0]["cidr"]
    fleet.cut("site-004")
    fleet.world.run_for(20)
    island, (near, far) = fleet.tenant.at("site-004"), ports[:2]
    assert devices(island, by_fixed_ips(f"ip_address={address_of(near)}")) == [near["device_id"]]
    (known,) = island.get(f"{PORTS}?mac_address={far['mac_address']}").expect(200).json["ports"]
    assert known == far | {"status": "UNKNOWN"}
    (unheard,) = fleet.tenant.get(f"{PORTS}?device_id={boot(fleet.tenant, 'site-002')}").json[
        "ports"
    ]
    island.get(f"{PORTS}?{by_fixed_ips(f'ip_address={address_of(unheard)}')}").expect(503)
    island.get(f"{PORTS}?mac_address={unheard['mac_address']}").expect(503)
    island.get(f"{NETWORK}/subnets?cidr={cidr}").expect(503)
