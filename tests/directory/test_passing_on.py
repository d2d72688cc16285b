"""A confirmed edit reaches every connected site though its home dies, and nothing else does."""

import pytest

from simulation.fleet.images import IMAGES
from skerry.directory import log, passing_on, signed_batches
from skerry.directory.placement import home_of
from skerry.mapper import replace
from skerry.models.directory import SignedBatch
from tests.directory.test_missed_changes import PATCH
from tests.directory.test_restore import back_up_then_change_then_restore
from tests.images.owner import new_image

BOUND_S = 5


class Scene:
    """An image named "old" at every site. `behind` houses no node of any region."""

    def __init__(self, fleet):
        self.fleet, self.run_for, image_id = fleet, fleet.world.run_for, new_image(fleet.tenant)
        self.home = home_of(self.homes(fleet.sites[0]).topology, image_id)
        self.url, self.keepers = f"{IMAGES}/{image_id}", self.home.housing
        self.owner, self.behind = fleet.tenant.at(self.keepers[0]), fleet.sites[-1]
        self.rename("old").expect(200)
        self.run_for(BOUND_S)

    def homes(self, group):
        return self.fleet.leader(group).program.homes

    def held(self, group):
        return log.position(self.homes(group).local, self.home.number)

    def rename(self, name):
        change = [{"op": "replace", "path": "/name", "value": name}]
        return self.owner.request("PATCH", self.url, change, PATCH)

    def feed_only(self, *sites):
        """The others do not hear the home, and have had no time to notice."""
        others = self.fleet.groups.keys() - {self.home.name, *sites}
        deaf = [node.name for group in sorted(others) for node in self.fleet.nodes(group)]
        self.fleet.world.internet.block([member.name for member in self.home.members], deaf)

    def kill(self, *groups):
        for node in (node for group in groups for node in self.fleet.nodes(group)):
            node.kill()

    def shown(self, *sites):
        replies = (self.owner.at(site).get(f"{IMAGES}?visibility=shared") for site in sites)
        return {",".join(each["name"] for each in r.expect(200).json["images"]) for r in replies}


@pytest.mark.parametrize("regions", [1, 2])
@pytest.mark.parametrize("how", ["kill", "pause"])
@pytest.mark.parametrize("change", ["edit", "deletion"])
def test_a_change_that_only_its_keepers_have_reaches_every_site(make_fleet, regions, how, change):
    scene = Scene(fleet := make_fleet(sites=4 * regions, regions=regions, replicas=1, hosts=1))
    scene.feed_only(*scene.keepers[:2])
    (scene.rename("new") if change == "edit" else scene.owner.delete(scene.url)).expect(200, 204)
    for node in fleet.nodes(scene.home.name):
        getattr(node, how)()
    scene.run_for(BOUND_S)
    assert scene.shown(*fleet.sites) == {"new" if change == "edit" else ""}


def test_another_region_fetches_it_for_sites_whose_turn_is_far_off(wide, monkeypatch):
    scene, take = Scene(wide), passing_on.PassingOn._take

    async def only_at_regions(self, home, keeper):
        if not self._is_site:
            await take(self, home, keeper)

    monkeypatch.setattr(passing_on.PassingOn, "_take", only_at_regions)
    scene.feed_only(*scene.keepers)
    scene.rename("new").expect(200)
    scene.kill(scene.home.name)
    scene.run_for(BOUND_S)
    assert scene.shown(*wide.sites) == {"new"}


def miss_edits_in_a_cut(scene):
    scene.fleet.cut(scene.behind)
    scene.run_for(30)
    for name in ("first", "second", "third", "new"):
        scene.rename(name).expect(200)
    scene.run_for(2)
    scene.kill(scene.home.name, *scene.keepers[1:])
    scene.run_for(60)
    scene.fleet.heal()
    scene.run_for(2 * BOUND_S)


def test_one_keeper_gives_a_healed_site_all_that_it_missed(make_fleet, monkeypatch):
    monkeypatch.setattr(passing_on, "BATCHES_AT_ONCE", 3)
    miss_edits_in_a_cut(scene := Scene(make_fleet(sites=4)))
    assert scene.shown(scene.behind) == {"new"}


def test_a_site_that_is_no_keeper_stores_only_the_latest_batches(make_fleet, monkeypatch):
    monkeypatch.setattr(signed_batches, "KEPT_ELSEWHERE_BYTES", 1)
    scene = Scene(make_fleet(sites=4, replicas=1))
    at_keeper, elsewhere = (
        scene.homes(site).local.query(SignedBatch).count()
        for site in (scene.keepers[0], scene.behind)
    )
    assert elsewhere == 1 < at_keeper


def test_a_site_that_was_half_way_through_a_backlog_gets_the_rest(make_fleet, monkeypatch):
    """It cannot settle before the backlog's end, which is several of a keeper's answers away."""
    monkeypatch.setattr(passing_on, "BATCHES_AT_ONCE", 3)
    monkeypatch.setattr(log, "MAX_BATCH_ENTRIES", 3)
    monkeypatch.setattr(log, "PREVIEW_BYTES_A_TENANT", 0)
    scene = Scene(fleet := make_fleet(sites=4, replicas=1))
    fleet.cut(scene.behind)
    scene.run_for(30)
    for _ in range(15):
        scene.owner.delete(f"{IMAGES}/{new_image(scene.owner)}").expect(204)
    scene.rename("new").expect(200)
    fleet.heal()
    while (held := scene.held(scene.behind)).settled == held.sequence:
        scene.run_for(0.001)
    scene.kill(scene.home.name)
    scene.run_for(BOUND_S)
    assert scene.shown(scene.behind) == {"new"}
    assert scene.held(scene.behind).settled == scene.held(scene.keepers[0]).settled


def test_a_site_that_missed_more_than_is_kept_skips_nothing(make_fleet, monkeypatch):
    monkeypatch.setattr(signed_batches, "KEPT_BYTES", 1)
    miss_edits_in_a_cut(scene := Scene(make_fleet(sites=4, replicas=1)))
    assert len(scene.homes(scene.keepers[0]).local.query(SignedBatch).all()) == 1
    assert scene.shown(scene.behind) == {"old"}


def every_keeper_dies(scene, _monkeypatch):
    scene.owner = scene.owner.at(entry := scene.fleet.sites[-2])
    scene.feed_only(entry, *scene.keepers)
    scene.rename("new").expect(200)
    scene.kill(scene.home.name, *scene.keepers)


def more_is_missed_than_is_kept(scene, monkeypatch):
    monkeypatch.setattr(signed_batches, "KEPT_ELSEWHERE_BYTES", 1)
    monkeypatch.setattr(signed_batches, "KEPT_BYTES", 1)
    miss_edits_in_a_cut(scene)


def a_restore_is_missed(scene, _monkeypatch):
    scene.fleet.cut(scene.behind)
    back_up_then_change_then_restore(scene.fleet)
    miss_edits_in_a_cut(scene)


class OldRecordShown(Exception):
    pass


OPEN = pytest.mark.xfail(
    strict=True, raises=OldRecordShown, reason="journal/design/keepers-pass-changes-on.md"
)


@pytest.mark.parametrize(
    "story",
    [
        every_keeper_dies,
        pytest.param(more_is_missed_than_is_kept, marks=OPEN),
        pytest.param(a_restore_is_missed, marks=OPEN),
    ],
)
def test_a_site_gets_a_change_that_a_site_in_its_reach_shows(make_fleet, monkeypatch, story):
    story(scene := Scene(fleet := make_fleet(sites=5, replicas=1, hosts=1)), monkeypatch)
    scene.run_for(2 * BOUND_S)
    assert scene.shown(fleet.sites[-2]) == {"new"}
    if (shown := scene.shown(scene.behind)) == {"old"}:
        raise OldRecordShown
    assert shown == {"new"}


def test_a_change_that_is_not_confirmed_is_not_passed_on(make_fleet):
    scene = Scene(fleet := make_fleet(sites=4, replicas=1))
    scene.feed_only(scene.keepers[0])
    scene.rename("new").expect(504)
    scene.kill(scene.home.name)
    scene.run_for(20)
    first, *rest = map(scene.held, fleet.sites)
    assert all(held.reach < first.reach for held in rest)
    assert scene.shown(*fleet.sites) == {"old"}


def test_keepers_that_were_away_get_a_change_from_the_site_that_took_it(wide):
    scene = Scene(wide)
    (other,) = set(wide.regions) - {scene.home.name}
    scene.owner = scene.owner.at(scene.behind)
    scene.feed_only(other, scene.behind)
    deaf = [node.name for site in wide.sites[:-1] for node in wide.nodes(site)]
    wide.world.internet.block([node.name for node in wide.nodes(other)], deaf)
    scene.rename("new").expect(200)
    scene.kill(*wide.regions)
    scene.run_for(BOUND_S)
    assert scene.shown(*wide.sites) == {"new"}


def test_a_search_that_finds_nothing_slows_down(make_fleet, monkeypatch):
    asked = []
    monkeypatch.setattr(passing_on.PassingOn, "_confirmed_past", lambda *_: asked.append(1) or [])
    scene = Scene(make_fleet(sites=5, replicas=1, hosts=1))
    scene.kill(scene.home.name, *scene.keepers)
    scene.run_for(60)
    asked.clear()
    scene.run_for(3 * passing_on.LONGEST_SEARCH_PAUSE_S)
    assert 4 <= len(asked) <= 6


def signed_by(network, rows):
    proofs = ((row, network.key.sign(row.statement)) for row in rows)
    return [replace(row, credential=network.credential, proof=proof) for row, proof in proofs]


@pytest.mark.parametrize(
    ("lie", "shown"),
    [("none", "newer"), ("alters", "old"), ("signs", "old"), ("revoked", "old"), ("skips", "old")],
)
def test_a_stolen_keeper_can_only_hold_changes_back(make_fleet, monkeypatch, lie, shown):
    honest, regions_network = passing_on.PassingOn._confirmed_past, None

    def stolen(self, reader, cursor):
        rows = honest(self, reader, cursor)
        if regions_network is None:  # A site may ask while the fleet starts.
            return rows
        forged = [replace(row, statement=row.statement.replace(b"new", b"bad")) for row in rows]
        return {
            "none": rows,
            "alters": forged,
            "signs": signed_by(self._homes.rpc.network, forged),
            "revoked": signed_by(regions_network, forged),
            "skips": [replace(row, since=0) for row in rows[1:]],
        }[lie]

    monkeypatch.setattr(passing_on.PassingOn, "_confirmed_past", stolen)
    scene = Scene(make_fleet(sites=4, replicas=1))
    regions_network = scene.fleet.followers(scene.home.name)[0].program.homes.rpc.network
    topology = scene.homes(scene.behind).topology
    revoked = topology.group(scene.home.name).revoking(regions_network.identity.name)
    scene.fleet.leader(scene.behind).call(topology.put, revoked)
    scene.feed_only(*scene.keepers)
    for name in ("new", "newer"):
        scene.rename(name).expect(200)
    scene.kill(scene.home.name)
    scene.run_for(2 * BOUND_S)
    assert scene.shown(scene.behind) == {shown}


def test_keepers_are_asked_only_while_the_home_is_silent_and_at_a_set_rate(make_fleet, monkeypatch):
    asked = []
    monkeypatch.setattr(passing_on, "CALLS_A_KEEPER_PER_S", 1)
    monkeypatch.setattr(
        passing_on.PassingOn, "_confirmed_past", lambda at, *_: asked.append(at._homes.group) or []
    )
    scene = Scene(fleet := make_fleet(sites=8, replicas=1, hosts=1))
    assert not asked
    scene.kill(scene.home.name)
    scene.run_for(32)
    assert all(16 <= asked.count(keeper) <= 32 for keeper in scene.keepers)
    for node in fleet.nodes(scene.home.name):
        node.start()
    scene.run_for(20)
    asked.clear()
    scene.run_for(20)
    assert not asked
