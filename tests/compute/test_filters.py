"""What a site tells real hosts to let through, and that its API shows the same."""

import pytest
from msgspec.structs import replace

from simulation.fleet.client import COMPUTE
from skerry.compute.filters import FILTERS, FilterFeed, FilterPoll
from skerry.models.filters import Nic
from skerry.models.hosts import Hypervisor
from tests.compute.sites import HOST_1, HOST_2
from tests.compute.test_adoption import go_back
from tests.compute.test_real_hosts import SOUND, real_image, refusal, set_drivers
from tests.compute.test_restore import back_up, restore

NETWORK = "/network/v2.0"
NUMBERS = {None: None, "icmp": 1, "tcp": 6}


@pytest.fixture
def site(make_site):
    site = make_site()
    set_drivers(site, SOUND, SOUND)
    site.image = real_image(site)
    return site


def boot(site, host, *groups, tenant=None):
    other = HOST_1 if host == HOST_2 else HOST_2
    site.change(other, disabled=True)
    named = {"security_groups": [{"name": name} for name in groups]}
    server_id = (tenant or site.tenant).boot(
        1, site.name, imageRef=site.image, networks="auto", **named
    )
    site.change(other, disabled=False)
    return server_id


def asking(site, host, digest=b"", asks_for_ways=True):
    poll = FilterPoll(frozenset([host]), digest, asks_for_ways=asks_for_ways)
    return site.agent.program._rpc.call_group(site.name, FILTERS, poll, 5)


def told(site, host):
    return site.agent.run(asking(site, host))


def port_of(client, server_id):
    (port,) = client.get(f"{NETWORK}/ports?device_id={server_id}").json["ports"]
    return port


def nic_of(client, server_id):
    port = port_of(client, server_id)
    return Nic(port["fixed_ips"][0]["ip_address"], port["mac_address"])


def members(news, server_id):
    return set(news.filters.groups[news.filters.ports[server_id].groups[0]].members)


@pytest.mark.parametrize(
    "groups", [(), ("skerry-ssh",), ("default", "skerry-ssh"), ("skerry-open", "default")]
)
def test_a_host_is_told_the_rules_and_addresses_that_the_api_shows(site, groups):
    tenant, server_id = site.tenant, boot(site, HOST_1, *groups)
    names = sorted(groups or ["default"])
    assert [each["name"] for each in tenant.show(server_id).server["security_groups"]] == names
    under = tenant.get(f"{COMPUTE}/servers/{server_id}/os-security-groups").json["security_groups"]
    assert [each["id"] for each in under] == port_of(tenant, server_id)["security_groups"]

    filters = told(site, HOST_1).filters
    port = filters.ports[server_id]
    assert port.nic == nic_of(tenant, server_id)
    assert port.nic.mac == site.guests_of(server_id)[HOST_1].mac
    for key, group in zip(port.groups, under, strict=True):
        shown = tenant.get(f"{NETWORK}/security-groups/{group['id']}").json["security_group"]
        for rule, row in zip(filters.groups[key].rules, shown["security_group_rules"], strict=True):
            assert (rule.direction, rule.prefix) == (row["direction"], row["remote_ip_prefix"])
            assert rule.protocol == NUMBERS[row["protocol"]]
            assert (rule.ports or (None, None)) == (row["port_range_min"], row["port_range_max"])
            assert rule.remote_group == {None: None, group["id"]: key}[row["remote_group_id"]]


def test_a_groups_members_are_the_projects_servers_that_are_in_it(site):
    tenant, stranger = site.tenant, site.fleet.new_tenant("stranger")
    here, there = boot(site, HOST_1), boot(site, HOST_2)
    boot(site, HOST_1, tenant=stranger), boot(site, HOST_2, "skerry-ssh")
    both = {nic_of(tenant, here), nic_of(tenant, there)}
    assert members(told(site, HOST_1), here) == both

    tenant.act(there, "removeSecurityGroup", {"name": "default"}).expect(202)
    assert members(told(site, HOST_1), here) == {nic_of(tenant, here)}
    assert told(site, HOST_2).filters.ports[there].groups == ()
    tenant.act(there, "addSecurityGroup", {"name": "default"}).expect(202)
    site.fleet.leader(site.name).kill()
    site.world.run_for(5)
    assert members(told(site, HOST_1), here) == both
    tenant.delete(f"{COMPUTE}/servers/{there}").expect(204)
    site.world.run_for(1)
    assert members(told(site, HOST_1), here) == {nic_of(tenant, here)}


def test_a_waiting_host_hears_of_a_change_before_its_poll_ends(site):
    here, there = boot(site, HOST_1), boot(site, HOST_2)
    digest = told(site, HOST_1).digest
    assert site.agent.run(asking(site, HOST_1, digest)) is None
    waiting = site.agent.begin(asking(site, HOST_1, digest))
    site.world.run_for(0.5)
    site.tenant.act(there, "removeSecurityGroup", {"name": "default"}).expect(202)
    site.world.run_for(0.5)  # A follower hears of the commit at its next heartbeat.
    assert waiting.done and len(members(waiting.result(), here)) == 1


def test_a_copy_that_an_evacuation_left_is_barred(site):
    server_id = boot(site, HOST_1)
    site.switch_off(HOST_1)
    site.change(HOST_1, fenced=True)
    site.admin.act(server_id, "evacuate", {}).expect(200)
    site.tenant.wait_for(server_id, "ACTIVE")
    left = told(site, HOST_1)
    assert (left.filters.ports, left.barred) == ({}, {server_id})
    assert server_id in told(site, HOST_2).filters.ports


def test_a_server_joins_and_leaves_a_shared_group(site):
    tenant, server_id, ssh = site.tenant, boot(site, HOST_1), {"name": "skerry-ssh"}
    (group,) = tenant.get(f"{NETWORK}/security-groups?name=skerry-ssh").json["security_groups"]
    tenant.act(server_id, "removeSecurityGroup", ssh).expect(404)
    for _ in range(2):
        tenant.act(server_id, "addSecurityGroup", {"name": group["id"]}).expect(202)
    assert len(told(site, HOST_1).filters.ports[server_id].groups) == 2
    site.admin.delete(f"{NETWORK}/security-groups/{group['id']}").expect(403)
    tenant.act(server_id, "removeSecurityGroup", ssh).expect(202)
    assert tenant.show(server_id).server["security_groups"] == [{"name": "default"}]


@pytest.mark.parametrize(
    "machine", [replace(SOUND, filter_trouble="Its guard does not answer"), Hypervisor(True, True)]
)
def test_a_host_that_cannot_filter_is_named_and_gets_no_nic_or_change(site, machine):
    server_id = boot(site, HOST_1)
    set_drivers(site, machine, SOUND)
    assert [(found.kind, found.subject) for found in site.findings()] == [("unfiltered", HOST_1)]
    assert "filters" in refusal(
        site.tenant.act(server_id, "removeSecurityGroup", {"name": "default"})
    )
    assert "filter" in refusal(site.admin.act(boot(site, HOST_2), "migrate"))
    site.change(HOST_2, disabled=True)
    site.tenant.launch(1, site.name, imageRef=site.image, networks="auto").expect(409)
    site.tenant.boot(1, site.name, imageRef=site.image, networks="none")


def test_fake_hosts_make_their_site_do_nothing_for_filters(make_site, monkeypatch):
    monkeypatch.setattr(FilterFeed, "_catch_up", lambda _: pytest.fail("It followed servers."))
    site = make_site()
    server_id = site.tenant.boot(1, site.name, networks="auto")
    assert [guest.options for guest in site.guests_of(server_id).values()] == [None]


def test_a_restored_site_opens_no_port_that_was_closed_since_its_backup(site):
    server_id = boot(site, HOST_1, "default", "skerry-open")
    backup = back_up(site)
    site.tenant.act(server_id, "removeSecurityGroup", {"name": "skerry-open"}).expect(202)
    site.world.run_for(5)
    closed = told(site, HOST_1).filters.ports

    site.switch_off(HOST_1)
    restore(site, backup)
    site.world.run_for(5)
    unheard = told(site, HOST_1)
    assert (unheard.filters.ports, unheard.barred) == ({}, set())
    site.tenant.act(server_id, "addSecurityGroup", {"name": "skerry-ssh"}).expect(409, 503)
    site.switch_on(HOST_1)
    site.world.run_for(30)
    assert told(site, HOST_1).filters.ports == closed


def test_a_restore_gives_back_the_groups_and_mac_of_a_server_that_it_forgot(site):
    backup = back_up(site)
    server_id = boot(site, HOST_1, "skerry-ssh")
    site.world.run_for(5)
    before = told(site, HOST_1)
    go_back(site, backup)
    assert replace(told(site, HOST_1), plans_at=before.plans_at) == before
    assert server_id in before.filters.ports


@pytest.mark.parametrize("is_restored", [False, True])
def test_projects_with_one_hash_never_get_one_mac_address(site, monkeypatch, is_restored):
    """Or a host with an old list of members would admit the other project at a reused address."""
    monkeypatch.setattr("skerry.models.filters._hash_of", lambda _: 0xFFFF)
    stranger, backup = site.fleet.new_tenant("stranger"), back_up(site)
    own = [nic_of(site.tenant, boot(site, host)).mac for host in (HOST_1, HOST_2)]
    if is_restored:
        site.world.run_for(5)
        go_back(site, backup)
    strange = boot(site, HOST_2, tenant=stranger)
    nic = nic_of(stranger, strange)
    assert [mac[:11] for mac in (*own, nic.mac)] == ["fa:17:ff:ff", "fa:17:ff:ff", "fa:17:00:00"]
    assert told(site, HOST_2).filters.ports[strange].nic == nic
    assert site.guests_of(strange)[HOST_2].mac == nic.mac
