"""A change that ends access shows everywhere within 5 s, whatever else is slow or silent."""

import random
from itertools import combinations, count

import pytest

from experiments.listing.stand_ins import Wan
from simulation.fleet import COMPUTE
from simulation.world.network import End
from skerry.directory.log import PREVIEW_BYTES_A_TENANT
from skerry.directory.placement import home_of
from skerry.directory.procedures import READ_LOG
from skerry.models.directory import EarlyEntry, Image, User
from skerry.runtime import pace

V3, FLAVORS, BOUND_S = "/identity/v3", f"{COMPUTE}/flavors", 5


def tenants_of(fleet, region, number):
    topology = fleet.operator.program.topology
    names = (n for n in map("t{}".format, count()) if home_of(topology, n).name == region)
    return [fleet.new_tenant(next(names)) for _ in range(number)]


def disable(admin, user):
    admin.request("PATCH", f"{V3}/users/{user.user_id}", {"user": {"enabled": False}}).expect(200)


def statuses(fleet, client):
    asked = [client.at(site).begin("GET", FLAVORS) for site in fleet.sites]
    return {pending.result().status for pending in asked}


def register_images(tenant, number, at_once=5):
    """Several at a time: each waits for its copy, so one after another they build up no backlog."""
    text = random.Random(1).randbytes

    def begin():
        properties = {f"property-{n}": text(127).hex() for n in range(128)}
        return tenant.begin("POST", "/image/v2/images", {"name": "bulky", **properties})

    for first in range(0, number, at_once):
        for pending in [begin() for _ in range(min(at_once, number - first))]:
            pending.result().expect(201)


@pytest.fixture
def unpaced(monkeypatch):
    """Builds the backlog that many projects, or one at many sites, still can."""
    monkeypatch.setattr(pace, "UNCOUNTED_BYTES", 1 << 30)


def local(fleet, group):
    return fleet.leader(group).program.homes.local


@pytest.mark.slow
def test_no_ending_waits_behind_a_tenants_images(wide, unpaced, monkeypatch):
    bulky, another, *leavers = tenants_of(wide, "region-01", 6)
    disabled, deleted, revoked, demoted = leavers
    wide.world.run_for(3)
    monkeypatch.setattr(End, "_transmit", End._transmit)
    Wan(wide.world, 0.01)
    # The trustees' links pace the writer, so only a site that was away has a backlog.
    wide.cut("site-008")
    register_images(bulky, 150)
    register_images(another, 150)
    wide.heal()
    wide.world.run_for(2)
    disable(wide.admin, disabled)
    wide.admin.delete(f"{V3}/users/{deleted.user_id}").expect(204)
    revoked.delete(f"{V3}/auth/tokens", {"x-subject-token": revoked.token}).expect(204)
    role = f"{V3}/projects/{demoted.project_id}/users/{demoted.user_id}/roles/member"
    wide.admin.delete(role).expect(204)
    wide.world.run_for(BOUND_S)
    assert local(wide, "site-008").query(Image).count() < 300
    assert [statuses(wide, leaver) for leaver in leavers] == [{401}] * 4

    wide.world.run_for(200)
    for group in wide.groups:
        copy = local(wide, group)
        assert (copy.query(Image).count(), copy.query(EarlyEntry).count()) == (301, 0)


@pytest.mark.slow
def test_no_key_pair_waits_behind_a_tenants_images(wide, unpaced, monkeypatch):
    bulky, owner = tenants_of(wide, "region-01", 2)
    path = f"{COMPUTE}/os-keypairs"
    owner.post(path, {"keypair": {"name": "old"}}).expect(201)
    wide.world.run_for(3)
    monkeypatch.setattr(End, "_transmit", End._transmit)
    Wan(wide.world, 0.01)
    register_images(bulky, 150)
    owner.delete(f"{path}/old").expect(204)
    wide.world.run_for(BOUND_S)
    assert owner.at("site-008").get(path).json["keypairs"] == []


@pytest.mark.slow
def test_a_tenants_own_burst_of_images_shows_everywhere_in_time(wide, monkeypatch):
    (bulky,) = tenants_of(wide, "region-01", 1)
    wide.world.run_for(3)
    monkeypatch.setattr(End, "_transmit", End._transmit)
    Wan(wide.world, 0.01)
    register_images(bulky, 150)
    wide.world.run_for(BOUND_S)
    assert local(wide, "site-008").query(Image).count() == 151


def test_a_preview_has_a_little_of_each_tenants_writes(wide):
    busy, quiet = tenants_of(wide, "region-01", 2)
    wide.world.run_for(3)
    wide.cut("site-008")
    register_images(busy, 5)
    for number in range(100):
        busy.post("/image/v2/images", {"name": f"small-{number}" * 20}).expect(201)
    quiet.post("/image/v2/images", {"name": "quiet"}).expect(201)
    copy, operator = wide.leader("site-008").program.tokens.copy, wide.operator
    cursors = copy.cursors([wide.groups["region-01"]], wants_preview=True)
    (preview,) = operator.run(operator.program.read("region-01", READ_LOG, cursors))
    *others, last = preview.early
    assert b"quiet" in last.body
    assert 0 < sum(len(entry.body) for entry in others) <= PREVIEW_BYTES_A_TENANT


def test_a_source_that_is_behind_does_not_undo_what_came_early(wide, monkeypatch):
    (leaver,) = tenants_of(wide, "region-01", 1)
    wide.world.run_for(3)
    wide.cut("site-008")
    node, region, operator = wide.leader("site-008"), wide.groups["region-01"], wide.operator
    copy = node.program.tokens.copy

    def read(wants_preview):
        cursors = copy.cursors([region], wants_preview)
        return operator.run(operator.program.read(region.name, READ_LOG, cursors))

    wide.admin.request("PATCH", f"{V3}/users/{leaver.user_id}", {"user": {"email": "a"}})
    older = read(wants_preview=False)
    register_images(wide.tenant, 20)
    wide.admin.delete(f"{V3}/users/{leaver.user_id}").expect(204)
    for batches in (read(wants_preview=True), older):
        node.run(copy.store(batches))
        assert node.program.homes.local.get(User, leaver.user_id) is None


def test_a_change_passes_two_frozen_regions(make_fleet):
    fleet = make_fleet(sites=9, regions=3, replicas=1, hosts=1)
    topology = fleet.operator.program.topology
    frozen = min(combinations(fleet.regions, 2), key=lambda pair: topology.distance_ms(*pair))
    (home,) = set(fleet.regions) - set(frozen)
    (leaver,) = tenants_of(fleet, home, 1)
    fleet.world.run_for(3)
    for region in frozen:
        for node in fleet.nodes(region):
            node.pause()
    disable(fleet.admin.at(fleet.groups[home].members[0].site), leaver)
    fleet.world.run_for(BOUND_S)
    assert statuses(fleet, leaver) == {401}


@pytest.mark.parametrize("follower", [0, 1])
def test_a_change_passes_a_frozen_region_and_a_frozen_member_of_the_next(wide, follower):
    (leaver,) = tenants_of(wide, "region-02", 1)
    wide.world.run_for(3)
    wide.admin.put(f"{FLAVORS}/c1", {"flavor": {"description": "just heard"}}).expect(200)
    wide.world.run_for(0.3)
    for node in (*wide.nodes("region-01"), wide.followers("region-02")[follower]):
        node.pause()
    disable(wide.admin.at("site-008"), leaver)
    wide.world.run_for(BOUND_S - 1)
    assert statuses(wide, leaver) == {401}
