"""What real hosts are told of a project's own groups, networks and routers."""

import pytest
from msgspec.structs import replace

from skerry.compute.filters.project import ProjectFilters
from skerry.models.filters import TCP, Rule
from skerry.models.ports import SHARED_OUTLET, Outlet
from tests.compute.sites import Site
from tests.compute.test_filters import asking, told
from tests.compute.test_real_hosts import SOUND, real_image, set_drivers
from tests.compute.test_restore import back_up, restore
from tests.networks.neutron import SSH, address_of, in_groups, on

FAR = "site-004"
HOSTS, ENDS = (f"{FAR}-host-01", f"{FAR}-host-02"), ("198.18.0.1", "198.18.0.2")
LETS_SSH_IN = Rule("ingress", TCP, (22, 22))


@pytest.fixture
def site(fleet):
    site = Site(fleet, FAR)
    set_drivers(site, *(replace(SOUND, tunnel_address=end) for end in ENDS))
    site.image = real_image(site)
    return site


def boot(site, neutron, host, **fields):
    site.change(HOSTS[1 - host], disabled=True)
    server_id = neutron.client.boot(1, FAR, imageRef=site.image, **fields)
    site.change(HOSTS[1 - host], disabled=False)
    return server_id


def filters_on(site, host):
    """A poll sets off what its answer lacks."""
    told(site, HOSTS[host])
    site.world.run_for(3)
    return told(site, HOSTS[host]).filters


def rules_on(site, server_id):
    """None if the site does not know them."""
    site.world.run_for(3)
    filters = filters_on(site, 0)
    (name,) = filters.ports[server_id].groups
    return filters.groups[name].rules if name in filters.groups else None


@pytest.mark.parametrize("name", ["web", "default"])
def test_a_host_follows_a_groups_rules_and_a_restore_brings_no_old_one_back(site, neutron, name):
    backups = [back_up(site)]
    if name != "default":
        neutron.make("security_group", name=name)
    group, server_id = (
        neutron.named("security_group", name),
        boot(site, neutron, 0, **in_groups(name)),
    )
    neutron.allow(group, **SSH).expect(201)
    assert LETS_SSH_IN in rules_on(site, server_id)
    backups.append(back_up(site))
    for rule in neutron.show("security_group", group)["security_group_rules"]:
        neutron.delete("security_group_rule", rule).expect(204)
    assert rules_on(site, server_id) == ()
    for backup in reversed(backups):
        site.fleet.cut(FAR)
        restore(site, backup)
        assert not rules_on(site, server_id)
        site.fleet.heal()
        site.world.run_for(20)
        assert rules_on(site, server_id) == ()


def test_a_launch_makes_no_other_host_work_out_its_other_projects(
    site, neutron, stranger, monkeypatch
):
    networks = {each: each.network(site=FAR) for each in (neutron, stranger)}
    for each in networks:
        each.make("security_group", name="web")

    def launch(tenant, host):
        site.change(other := HOSTS[1 - host], disabled=True)
        tenant.client.boot(
            1, site.name, imageRef=site.image, **in_groups("web") | on(networks[tenant])
        )
        site.change(other, disabled=False)

    for tenant, host in ((neutron, 0), (stranger, 0), (neutron, 1)):
        launch(tenant, host)
    site.world.run_for(3)
    digest, worked, port = told(site, HOSTS[0]).digest, set(), ProjectFilters.port

    def note(project, each):
        worked.add(project.project_id)
        return port(project, each)

    monkeypatch.setattr(ProjectFilters, "port", note)
    waiting = site.agent.begin(asking(site, HOSTS[0], digest))
    site.world.run_for(0.1)
    worked.clear()  # The poll may be this replica's first.
    launch(neutron, 1)
    assert waiting.result() is None and not worked


def test_hosts_get_their_tunnels_and_routers_and_give_their_outlets_back(site, neutron, stranger):
    network, strange = neutron.network(), stranger.network()
    router = neutron.router(network)
    servers = [boot(site, neutron, host, **on(network)) for host in (0, 1)]
    boot(site, stranger, 0, **on(strange))
    (port,) = neutron.ports_of(servers[0])
    floating = neutron.floating(port_id=port["id"]).json["floatingip"]["floating_ip_address"]
    first, second = filters_on(site, 0), filters_on(site, 1)
    (own,) = second.networks
    (other,) = first.networks.keys() - {own}
    peers = first.networks[own].peers, second.networks[own].peers, first.networks[other].peers
    assert peers == ((ENDS[1],), (ENDS[0],), ())
    here, there = first.routers[own].outside, second.routers[own].outside
    assert (here.floating, there.floating) == ({floating: address_of(port)}, {})
    assert len({here.outlet, there.outlet, floating, None}) == 4
    assert site.findings() == []

    site.admin.act(servers[0], "migrate").expect(202)
    site.tenant.wait_for(servers[0], "VERIFY_RESIZE")
    assert [len(filters_on(site, host).routers[own].outside.floating) for host in (0, 1)] == [0, 1]
    neutron.put("router", router, admin_state_up=False).expect(200)
    neutron.put("network", network, admin_state_up=False).expect(200)
    site.world.run_for(3)
    assert filters_on(site, 0).routers == (closed := filters_on(site, 1)).routers == {}
    assert {port.groups for port in closed.ports.values()} == {()}
    assert [each.router_id for each in site.store.query(Outlet)] == [SHARED_OUTLET] * 2


def test_a_guest_that_loses_its_last_port_is_barred(site, neutron):
    server_id = boot(site, neutron, 0, **on(neutron.network()))
    neutron.detach(server_id, *neutron.ports_of(server_id)).expect(202)
    news = told(site, HOSTS[0])
    assert (news.filters.ports, news.barred) == ({}, {server_id})


def test_a_waiting_host_hears_of_its_own_servers_groups_and_of_a_new_peer(site, neutron):
    network, web = neutron.network(site=FAR), neutron.make("security_group", name="web")
    server_id = boot(site, neutron, 0, **on(network))
    (port,) = neutron.ports_of(server_id)

    def after(change):
        filters_on(site, 0)
        waiting = site.agent.begin(asking(site, HOSTS[0], told(site, HOSTS[0]).digest))
        site.world.run_for(0.1)
        change()
        return waiting.result().filters

    regrouped = after(lambda: neutron.put("port", port, security_groups=[web["id"]]).expect(200))
    assert [name.partition("/")[2] for name in regrouped.groups] == [web["id"]]
    joined = after(lambda: boot(site, neutron, 1, **on(network)))
    assert [segment.peers for segment in joined.networks.values()] == [ENDS[1:]]
