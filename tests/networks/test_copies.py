"""A site goes on with its copy of a project's networks, and never passes it off as the truth."""

import pytest

from simulation.fleet.client import COMPUTE, IMAGE_ID
from skerry.directory.copy import Copy
from skerry.directory.placement import project_region
from skerry.networks import shares
from skerry.networks.copier import Copier
from skerry.networks.fetching import HeldPlans
from skerry.networks.home import FIRST_GRANT
from skerry.runtime.errors import Unavailable
from tests.networks.neutron import ROOT, SSH, in_groups, on, path_of

pytestmark = pytest.mark.usefixtures("no_trustee_lends")
GROUP, FAR = "security_group", "site-004"


def header(reply, name):
    return {key.lower(): value for key, value in reply.headers.items()}.get(f"skerry-{name}")


def groups_of(client, server_id):
    reply = client.get(f"{COMPUTE}/servers/{server_id}/os-security-groups").expect(200)
    return [group["name"] for group in reply.json["security_groups"]]


def cut(fleet, after_s=3, for_s=6):
    fleet.world.run_for(after_s)
    fleet.cut(FAR)
    fleet.world.run_for(for_s)


def test_a_read_of_the_directory_names_only_the_silent_home_and_only_meanwhile(make_fleet):
    fleet = make_fleet(sites=6, regions=2)
    client, (_, other) = fleet.tenant.at("site-001"), fleet.regions

    def silent():
        reply = client.get(f"{COMPUTE}/flavors").expect(200)
        assert 0 < int(header(reply, "age-ms")) <= 5000
        return header(reply, "unavailable-regions")

    assert silent() is None
    for node in fleet.nodes(other):
        node.kill()
    fleet.world.run_for(5)
    began_at = fleet.world.now
    assert silent() == other
    assert fleet.world.now - began_at < 0.05
    is_home = project_region(fleet.operator.program.topology, client.project_id) == other
    client.get(f"{ROOT}/networks?complete=true").expect(503 if is_home else 200)
    for node in fleet.nodes(other):
        node.start()
    fleet.world.run_for(10)
    assert silent() is None


@pytest.mark.parametrize("is_home", [False, True])
def test_a_dead_region_makes_no_answer_about_sites_name_healthy_ones(make_fleet, is_home):
    fleet = make_fleet(sites=6, regions=2)
    client, groups = fleet.tenant.at("site-001"), f"{COMPUTE}/os-server-groups"
    group = client.post(groups, {"server_group": {"name": "g", "policy": "anti-affinity"}})
    server = {"flavorRef": "c1", "imageRef": IMAGE_ID}
    wish = {"name": "s", "sites": [FAR], "per_site": 0, "server": server}
    made = client.post("/fleet/v1/server-sets", {"server_set": wish}).expect(201).json
    fleet.world.run_for(3)
    home = project_region(fleet.operator.program.topology, client.project_id)
    (dead,) = (region for region in fleet.regions if (region == home) == is_home)
    for node in fleet.nodes(dead):
        node.kill()
    fleet.world.run_for(12)
    for path in (
        f"{groups}/{group.expect(200).json['server_group']['id']}?freshness=true&complete=true",
        f"/fleet/v1/server-sets/{made['server_set']['id']}",
        "/fleet/v1/sites?flavor=c1",
        *(f"{ROOT}/{kind}?freshness=true" for kind in ("ports", "floatingips") if is_home),
    ):
        reply = client.get(path).expect(200)
        assert header(reply, "unavailable-sites") == "0"
        assert header(reply, "unavailable-regions") == dead
    client.get(f"{groups}?complete=true").expect(503 if is_home else 200)


def test_an_age_covers_what_the_site_has_just_missed(fleet, neutron):
    neutron.at(FAR).listed("network")
    cut(fleet, for_s=0)
    neutron.make("network")
    made_at = fleet.world.now
    fleet.world.run_for(1)
    reply = fleet.tenant.at(FAR).get(path_of("network")).expect(200)
    is_covered = int(header(reply, "age-ms")) >= (fleet.world.now - made_at) * 1000
    assert is_covered or header(reply, "unavailable-regions")


def test_a_list_of_ports_is_as_old_as_its_wait_for_a_silent_site(fleet, neutron):
    for site in ("site-002", FAR):
        neutron.port(neutron.named("network", site))
    cut(fleet, for_s=0)
    began_at = fleet.world.now
    body = fleet.tenant.get(f"{ROOT}/ports?freshness=true").expect(200).json
    ages = body["freshness"]["age_ms"], body["ports"][0]["skerry:age_ms"]
    assert fleet.world.now - began_at > 2 and min(ages) > 2000


def test_freshness_lists_the_sites_own_ports_while_the_region_is_silent(fleet, neutron):
    far = neutron.at(FAR)
    port, address = far.port(far.named("network", FAR)), far.floating().expect(201).json
    cut(fleet)
    assert far.ids("port", "freshness=true") == [port["id"]]
    assert far.ids("floatingip", "freshness=true") == [address["floatingip"]["id"]]
    reply = far.client.get(path_of("port", port) + "?complete=true").expect(200)
    assert (header(reply, "age-ms"), header(reply, "unavailable-sites")) == ("0", "0")


def kill_region(fleet):
    for node in fleet.nodes("region-01"):
        node.kill()
    fleet.world.run_for(6)


def test_freshness_asks_the_sites_themselves_while_the_region_is_down(fleet, neutron):
    address = neutron.at(FAR).floating().expect(201).json["floatingip"]
    kill_region(fleet)
    assert neutron.ids("floatingip", "freshness=true") == [address["id"]]


@pytest.mark.parametrize("has_joined", [False, True])
def test_a_connected_site_shows_no_plan_that_it_knows_to_be_old(
    fleet, neutron, monkeypatch, has_joined
):
    async def lose(*_):
        raise Unavailable("It was lost.")

    far, deleted = neutron.at(FAR), neutron.make("router")
    far.port(neutron.network(site=FAR)) if has_joined else far.client.boot(site=FAR)
    fleet.world.run_for(3)
    monkeypatch.setattr(Copier, "_exchange", lose)
    monkeypatch.setattr(HeldPlans, "fetch", lose)
    made = neutron.make(GROUP, name="made")
    neutron.delete("router", deleted).expect(204)
    kill_region(fleet)
    monkeypatch.undo()
    far.client.get(path_of(GROUP)).expect(503)
    far.get("router", deleted).expect(503)
    for node in fleet.nodes("region-01"):
        node.start()
    fleet.world.run_for(10)
    assert made["id"] in far.ids(GROUP)


def test_a_first_group_is_found_at_another_site_at_once(fleet, neutron, monkeypatch):
    """That site's directory is behind the plan that it fetches."""

    async def store_unless_far(copy, *arguments):
        if copy._homes.group == FAR:
            raise Unavailable("It is late.")
        await store(copy, *arguments)

    neutron.make("network")
    fleet.world.run_for(3)
    store = Copy.store
    monkeypatch.setattr(Copy, "store", store_unless_far)
    web = neutron.make(GROUP, name="web")
    assert neutron.at(FAR).show(GROUP, web) == web


def test_only_the_region_says_that_a_tag_or_an_item_is_absent(fleet, neutron):
    network, far = neutron.network(site=FAR), fleet.tenant.at(FAR)
    cut(fleet, for_s=0)
    fleet.tenant.put(tag := path_of("network", network) + "/tags/new").expect(201)
    new = path_of("network", neutron.make("network"))
    for reply in (far.get(tag), far.delete(tag), far.get(f"{new}?project_id={far.project_id}")):
        reply.expect(503)


def test_a_site_with_only_a_plain_server_has_its_projects_groups_in_a_cut(fleet, neutron):
    far, default = neutron.at(FAR), neutron.named(GROUP, "default")
    neutron.allow(default, **SSH).expect(201)
    server_id = far.client.boot(site=FAR, networks="auto")
    unused, spare = (neutron.make(kind, name="unused") for kind in ("network", GROUP))
    cut(fleet)
    assert groups_of(far.client, server_id) == ["default"]
    assert unused["id"] in far.ids("network")
    neutron.delete(GROUP, spare).expect(204)


def test_a_site_with_no_copy_serves_what_needs_none(fleet, neutron):
    far = neutron.at(FAR)
    far.destroy(far.client.boot(site=FAR))
    neutron.make(GROUP, name="unused")
    neutron.make("network", name="unused")
    cut(fleet)
    assert groups_of(far.client, far.client.boot(site=FAR, networks="auto")) == ["default"]
    for kind, name in (("network", FAR), (GROUP, "skerry-ssh")):
        far.get(kind, {"id": name}).expect(404)
        assert far.show(kind, far.named(kind, name))["name"] == name
        far.client.get(path_of(kind)).expect(503)


@pytest.mark.parametrize("is_last", [False, True], ids=["first made", "last deleted"])
def test_a_site_that_is_cut_as_a_plan_begins_or_ends_goes_on(fleet, neutron, monkeypatch, is_last):
    async def lose(*_):
        raise Unavailable("It was lost.")

    def has_heard():
        local = fleet.leader(FAR).program.homes.local
        return bool(shares.names_in(local, fleet.tenant.project_id).groups) != is_last

    far = neutron.at(FAR)
    far.client.boot(site=FAR, networks="auto")
    only = neutron.make(GROUP, name="only") if is_last else None
    fleet.world.run_for(3)
    before = far.ids(GROUP)
    monkeypatch.setattr(HeldPlans, "fetch", lose)
    sent = fleet.tenant.begin("DELETE", path_of(GROUP, only)) if only else neutron.begin(GROUP)
    fleet.world.run_until(has_heard)
    cut(fleet, after_s=0, for_s=0)
    monkeypatch.undo()
    sent.result().expect(201, 204)
    fleet.world.run_for(6)
    reply = far.client.get(path_of(GROUP)).expect(200)
    known = [each for each in before if not (only and each == only["id"])]
    assert (far.ids(GROUP), header(reply, "unavailable-regions")) == (known, "region-01")
    fleet.heal()
    fleet.world.run_for(10)
    cut(fleet)
    assert far.ids(GROUP) == neutron.ids(GROUP) != before


def test_a_site_that_never_got_an_older_plan_does_not_show_it_as_empty(fleet, neutron, monkeypatch):
    async def lose(*_):
        raise Unavailable("It was lost.")

    neutron.make(GROUP, name="old")
    fleet.world.run_for(3)
    monkeypatch.setattr(HeldPlans, "fetch", lose)
    fleet.tenant.at(FAR).boot(site=FAR, networks="auto")
    neutron.make(GROUP, name="new")
    cut(fleet)
    fleet.tenant.at(FAR).get(path_of(GROUP)).expect(503)


def test_a_site_that_is_cut_between_a_version_and_its_plan_goes_on(fleet, neutron, monkeypatch):
    async def lose(*_):
        raise Unavailable("It was lost.")

    far, network = neutron.at(FAR), neutron.network(site=FAR)
    neutron.make(GROUP, name="web")
    far.port(network)
    server_id = far.client.boot(site=FAR, **in_groups("web") | on(network))
    monkeypatch.setattr(Copier, "_exchange_in_turn", lose)
    monkeypatch.setattr(Copier, "_read_plan", lose)
    missed = neutron.make(GROUP, name="missed")
    cut(fleet, for_s=0)
    monkeypatch.undo()
    assert groups_of(far.client, server_id) == ["web"]
    assert header(far.get("network", network).expect(200), "unavailable-regions") == "region-01"
    far.port(network)
    far.get(GROUP, missed).expect(503)


@pytest.mark.parametrize("deleted", [0, 2])
def test_a_cut_site_reuses_its_port_once_a_lowered_limit_is_met(fleet, neutron, deleted):
    places = {site: neutron.named("network", site) for site in ("site-002", "site-003", FAR)}
    ports = [neutron.port(places[site]) for site in (*["site-002"] * deleted, *places)]
    neutron.set_limits(port=4).expect(200)
    for port in ports[:deleted]:
        neutron.delete("port", port).expect(204)
    fleet.world.run_for(5)
    for site in places:
        local = fleet.leader(site).program.homes.local
        assert not shares.share_of(local, fleet.tenant.project_id).overdrawn
    cut(fleet)
    neutron.at(FAR).delete("port", ports[-1]).expect(204)
    neutron.at(FAR).port(places[FAR])


def test_a_site_that_has_used_its_allowance_gets_more_before_a_cut(fleet, neutron):
    far, network = neutron.at(FAR), neutron.named("network", FAR)
    for _ in range(FIRST_GRANT + 1):
        far.port(network)
    cut(fleet)
    far.port(network)
