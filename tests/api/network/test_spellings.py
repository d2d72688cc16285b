"""A filter means what that field of a body means, and what a request lacks is never guessed."""

from urllib.parse import quote

from simulation.fleet.client import COMPUTE
from tests.networks.neutron import SSH, Neutron, path_of

RULE = "security_group_rule"


def test_a_filter_finds_what_a_body_with_that_value_has_made(make_fleet):
    neutron = Neutron(make_fleet(sites=1).tenant)
    network, group = neutron.network(), neutron.make("security_group", name="web")
    port, sent = neutron.port(network), SSH | {"protocol": "TCP", "remote_ip_prefix": "192.0.2.7"}
    ssh, wide = (neutron.allow(group, **rule).json[RULE] for rule in (sent, {"protocol": "any"}))
    inward = f"security_group_id={group['id']}&direction=ingress"
    for kind, query, found in (
        (RULE, f"{inward}&protocol=TCP&ethertype=ipv4", ssh),
        (RULE, f"{inward}&protocol=6", ssh),
        (RULE, f"{inward}&protocol=any", wide),
        (RULE, "remote_ip_prefix=192.0.2.7/32", ssh),
        ("network", "shared=0&router:external=0&status=active", network),
        ("network", f"created_at={quote(network['created_at'])}", network),
        ("subnet", "enable_dhcp=1", network["subnet"]),
        ("port", "admin_state_up=1", port),
    ):
        assert neutron.ids(kind, query) == [found["id"]], query
    for kind, query in (
        (RULE, "protocol=tpc"),
        (RULE, "direction=in"),
        (RULE, "port_range_min=ssh"),
        (RULE, "remote_ip_prefix=everywhere"),
        ("router", "admin_state_up=maybe"),
        ("port", "admin_state_up=maybe"),
    ):
        neutron.client.get(f"{path_of(kind)}?{query}").expect(400)


def test_a_rule_has_one_spelling_and_ansible_can_make_none_with_another(make_fleet):
    neutron = Neutron(make_fleet(sites=1).tenant)
    group, loud = neutron.make("security_group", name="web"), SSH | {"protocol": "TCP"}

    def from_ansible(rule):
        body = {RULE: rule | {"security_group_id": group["id"], "direction": "ingress"}}
        agent = {"User-Agent": "openstacksdk/4.0.0 keystoneauth1/5.8.0"}
        return neutron.client.post(path_of(RULE), body, headers=agent)

    from_ansible(loud).expect(400)
    assert neutron.show("security_group", group) == group
    rule = neutron.allow(group, **loud).expect(201).json[RULE]
    assert neutron.show("security_group", group)["security_group_rules"][-1]["protocol"] == "tcp"
    neutron.allow(group, **SSH).expect(409)
    neutron.allow(group, protocol="ICMPv6").expect(400)
    neutron.delete(RULE, rule).expect(204)
    from_ansible(SSH).expect(201)


def test_a_read_by_id_finds_its_item_whatever_the_query(make_fleet):
    neutron = Neutron(make_fleet(sites=1).tenant)
    network = neutron.network()
    for kind, item in (("network", network), ("port", neutron.port(network))):
        answer = neutron.client.get(f"{path_of(kind, item)}?name=other&status=BUILD&fields=id")
        assert (answer.status, answer.json) == (200, {kind: {"id": item["id"]}})


def test_only_an_empty_gateway_takes_a_routers_away(make_fleet):
    neutron = Neutron(make_fleet(sites=1).tenant)
    for empty in ({}, None):
        router = neutron.router()
        for partial in ({"enable_snat": False}, {"enable_snat": True}, {"network_id": ""}):
            neutron.put("router", router, external_gateway_info=partial).expect(400)
        assert neutron.show("router", router) == router
        neutron.put("router", router, external_gateway_info=empty).expect(200)
        assert neutron.show("router", router)["external_gateway_info"] is None


def test_a_rule_of_novas_opens_no_port_to_addresses_unless_it_names_it(make_fleet):
    neutron = Neutron(make_fleet(sites=1).tenant)
    group = neutron.make("security_group", name="web")

    def post(**rule):
        body = {RULE: {"parent_group_id": group["id"]} | rule}
        headers = {"OpenStack-API-Version": "compute 2.1"}
        return neutron.client.post(f"{COMPUTE}/os-security-group-rules", body, headers=headers)

    post().expect(400)
    post(cidr="192.0.2.0/24").expect(400)
    post(ip_protocol="udp").expect(400)
    post(ip_protocol="TCP", from_port=-1, to_port=-1).expect(400)
    assert neutron.show("security_group", group) == group
    post(ip_protocol="icmp", from_port=-1, to_port=-1).expect(200)
    post(group_id=group["id"]).expect(200)
    loud = post(ip_protocol="TCP", from_port=22, to_port=22).expect(200).json[RULE]
    assert loud["ip_protocol"] == neutron.show(RULE, loud)["protocol"] == "tcp"


def test_a_change_with_a_condition_is_refused(make_fleet):
    neutron = Neutron(make_fleet(sites=1).tenant)
    network, headers = neutron.make("network", name="old"), {"If-Match": "revision_number=999"}
    path = path_of("network", network)
    neutron.client.put(path, {"network": {"name": "new"}}, headers=headers).expect(400)
    neutron.client.delete(path, headers=headers).expect(400)
    assert neutron.show("network", network) == network


def test_a_change_of_its_rules_counts_as_an_update_of_a_group(make_fleet):
    neutron = Neutron((fleet := make_fleet(sites=1)).tenant)
    times = [(group := neutron.make("security_group", name="web"))["updated_at"]]
    fleet.world.run_for(2)
    rule = neutron.allow(group, **SSH).expect(201).json[RULE]
    times.append(neutron.show("security_group", group)["updated_at"])
    fleet.world.run_for(2)
    neutron.delete(RULE, rule).expect(204)
    assert times[0] < times[1] < neutron.show("security_group", group)["updated_at"]
