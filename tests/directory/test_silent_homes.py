"""A confirmed edit reaches every connected site though its home dies, and nothing else does."""

import pytest
from msgspec.structs import astuple

from simulation.fleet.images import IMAGES
from skerry.directory import log, marks, silent_homes, trimming
from skerry.directory.beat import FeedSource
from skerry.directory.placement import home_of
from skerry.directory.silent_homes import SilentHomes
from skerry.mapper import replace
from skerry.models.directory import Mark, OwnEntry
from skerry.models.recovery import Trustees
from skerry.recovery.deposits import trustee
from skerry.runtime.errors import Unavailable
from tests.directory.test_copies import create_project, name_homed_in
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

    def trustees(self):
        return self.homes(self.home.name).local.get(Trustees, self.home.name).sites

    def stall_feed(self, monkeypatch):
        async def stalled(source, *question, read=FeedSource._read):
            if source._homes.group == self.home.name:
                raise Unavailable("The feed is stalled.")
            return await read(source, *question)

        monkeypatch.setattr(FeedSource, "_read", stalled)

    def kill(self, *groups):
        for node in (node for group in groups for node in self.fleet.nodes(group)):
            node.kill()

    def shown(self, *sites):
        replies = (self.owner.at(site).get(f"{IMAGES}?visibility=shared") for site in sites)
        return {",".join(each["name"] for each in r.expect(200).json["images"]) for r in replies}


@pytest.mark.parametrize("regions", [1, 2])
@pytest.mark.parametrize("how", ["kill", "pause"])
@pytest.mark.parametrize("change", ["edit", "deletion"])
def test_a_change_that_no_feed_has_carried_reaches_every_site(
    make_fleet, monkeypatch, regions, how, change
):
    scene = Scene(fleet := make_fleet(sites=4 * regions, regions=regions, replicas=1, hosts=1))
    scene.stall_feed(monkeypatch)
    (scene.rename("new") if change == "edit" else scene.owner.delete(scene.url)).expect(200, 204)
    for node in fleet.nodes(scene.home.name):
        getattr(node, how)()
    scene.run_for(BOUND_S)
    assert scene.shown(*fleet.sites) == {"new" if change == "edit" else ""}


def test_another_region_fetches_it_for_sites_whose_turn_is_far_off(wide, monkeypatch):
    scene, take = Scene(wide), SilentHomes._take

    async def only_at_regions(self, *page):
        if not self._is_site:
            await take(self, *page)

    monkeypatch.setattr(SilentHomes, "_take", only_at_regions)
    scene.stall_feed(monkeypatch)
    scene.rename("new").expect(200)
    scene.kill(scene.home.name)
    scene.run_for(BOUND_S)
    assert scene.shown(*wide.sites) == {"new"}


def test_it_outlives_its_home_with_two_trustees_and_the_site_that_took_it(make_fleet, monkeypatch):
    scene = Scene(fleet := make_fleet(sites=8, replicas=1, hosts=1))
    trustees = scene.trustees()
    scene.owner = scene.owner.at(entry := min(set(fleet.sites) - {*trustees}))
    scene.stall_feed(monkeypatch)
    scene.rename("new").expect(200)
    end = scene.held(scene.home.name).sequence
    copies = {s: trustee.deposited(scene.homes(s).local, scene.home.name) for s in trustees}
    holders = [s for s in trustees if copies[s].get(Mark, scene.home.number).through == end]
    scene.kill(scene.home.name, entry, *holders[:2])
    scene.run_for(BOUND_S)
    assert scene.shown(*sorted(set(fleet.sites) - {entry, *holders[:2]})) == {"new"}


def much_is_changed(scene, monkeypatch):
    """Over several tails and pages, with edits of old entries among them."""
    monkeypatch.setattr(marks, "SHORTEST_TAIL_BYTES", 300)
    monkeypatch.setattr(marks, "TAIL_RATIO", 2)
    monkeypatch.setattr(trustee, "PAGE_BYTES", 1000)
    made = [new_image(scene.owner) for _ in range(20)]
    for image_id in made:
        scene.owner.delete(f"{IMAGES}/{image_id}").expect(204)
    assert len(scene.homes(scene.home.name).local.get(Mark, scene.home.number).tails) > 2


def the_home_is_restored(scene, _monkeypatch):
    back_up_then_change_then_restore(scene.fleet)


def a_deletion_is_trimmed(scene, _monkeypatch):
    scene.run_for(2 * trimming.ROUND_S)
    assert log.trimmed_to(scene.homes(scene.home.name).local, scene.home.number)


def the_signer_is_revoked(scene, _monkeypatch):
    signer = scene.fleet.leader(scene.home.name)
    signer.kill()
    scene.run_for(5)
    for site in scene.fleet.sites:
        topology = scene.homes(site).topology
        scene.fleet.leader(site).call(topology.put, scene.home.revoking(signer.name))


@pytest.mark.parametrize(
    "meanwhile",
    [much_is_changed, the_home_is_restored, a_deletion_is_trimmed, the_signer_is_revoked],
)
def test_one_trustee_gives_a_healed_site_all_that_it_missed(make_fleet, monkeypatch, meanwhile):
    monkeypatch.setattr(trimming, "ROUND_S", 20.0)
    scene = Scene(fleet := make_fleet(sites=5, replicas=1, hosts=1))
    doomed = new_image(scene.owner)
    scene.run_for(BOUND_S)
    fleet.cut(scene.behind)
    scene.owner.delete(f"{IMAGES}/{doomed}").expect(204)
    scene.rename("new").expect(200)
    meanwhile(scene, monkeypatch)
    scene.run_for(2)
    scene.kill(scene.home.name, *scene.keepers)
    scene.run_for(20)
    fleet.heal()
    scene.run_for(2 * BOUND_S)
    assert scene.shown(scene.behind) == {"new"}
    assert scene.held(scene.behind).settled == scene.held(fleet.sites[-2]).settled


@pytest.mark.parametrize("cut_s", [10, 60])
@pytest.mark.parametrize("dead", [(), (3, 5)])
def test_detours_to_dead_regions_leave_a_healed_site_permits_for_the_trustees(
    make_fleet, cut_s, dead
):
    fleet = make_fleet(sites=6, regions=2, replicas=1, hosts=1)
    fleet.world.run_for(25)
    fleet.cut(behind := fleet.sites[4])
    fleet.world.run_for(cut_s)
    names = {name_homed_in(fleet, region, "a") for region in fleet.regions}
    for name in sorted(names):
        create_project(fleet.admin, name)
    for group in (*fleet.regions, *(fleet.sites[each] for each in dead)):
        for node in fleet.nodes(group):
            node.kill()
    fleet.heal()
    fleet.world.run_for(3 * BOUND_S)
    projects = fleet.admin.at(behind).get("/identity/v3/projects").expect(200).json["projects"]
    assert names <= {project["name"] for project in projects}


def test_a_site_that_was_half_way_through_a_backlog_gets_the_rest(make_fleet, monkeypatch):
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


def test_a_change_that_is_not_confirmed_is_not_passed_on(make_fleet):
    scene = Scene(fleet := make_fleet(sites=4, replicas=1))
    scene.kill(*scene.keepers[1:])
    scene.rename("new").expect(504)
    copy = trustee.deposited(scene.homes(scene.behind).local, scene.home.name)
    assert b"new" in copy.query(OwnEntry).all()[-1].body
    scene.kill(scene.home.name)
    for site in scene.keepers[1:]:
        fleet.nodes(site)[0].start()
    scene.run_for(20)
    assert scene.shown(*fleet.sites) == {"old"}


def forged(page, network):
    """With a mark that describes the forged entries, which that node has signed."""
    entries = [replace(e, body=e.body and e.body.replace(b"new", b"bad")) for e in page.entries]
    digest = astuple(marks.Digest().after(marks.rows_of(entries)))
    mark = replace(page.mark, tails=tuple(replace(t, digest=digest) for t in page.mark.tails))
    proof = network.key.sign(marks._statement(mark))
    return replace(
        page, mark=replace(mark, credential=network.credential, proof=proof), entries=entries
    )


@pytest.mark.parametrize(
    "lie", ["none", "alters", "signs", "revoked", "skips", "repeats", "member"]
)
def test_a_stolen_trustee_can_only_hold_changes_back(make_fleet, monkeypatch, lie):
    honest, networks = SilentHomes._page, {}

    def stolen(self, reader, asked):
        page = honest(self, reader, asked)
        if not (networks and page.mark and page.entries):
            return page
        return {
            "none": page,
            "alters": replace(forged(page, networks["member"]), mark=page.mark),
            "signs": forged(page, self._homes.rpc.network),
            "revoked": forged(page, networks["revoked"]),
            "member": forged(page, networks["member"]),
            "skips": replace(page, entries=page.entries[:-1]),
            "repeats": replace(page, entries=page.entries * 2),
        }[lie]

    monkeypatch.setattr(SilentHomes, "_page", stolen)
    scene = Scene(make_fleet(sites=4, replicas=1))
    followers = (node.program.homes.rpc.network for node in scene.fleet.followers(scene.home.name))
    networks.update(zip(("revoked", "member"), followers, strict=True))
    topology = scene.homes(scene.behind).topology
    revoked = topology.group(scene.home.name).revoking(networks["revoked"].identity.name)
    scene.fleet.leader(scene.behind).call(topology.put, revoked)
    scene.stall_feed(monkeypatch)
    scene.rename("new").expect(200)
    scene.kill(scene.home.name)
    scene.run_for(2 * BOUND_S)
    # A present member of the home may sign anything, which shows that the forgeries are well made.
    assert scene.shown(scene.behind) == {{"none": "new", "member": "bad"}.get(lie, "old")}


def test_trustees_are_asked_only_while_the_home_is_silent_and_at_a_set_rate(
    make_fleet, monkeypatch
):
    asked, page = [], SilentHomes._page
    monkeypatch.setattr(silent_homes, "CALLS_A_TRUSTEE_PER_S", 1)
    monkeypatch.setattr(
        SilentHomes, "_page", lambda at, *rest: asked.append(at._homes.group) or page(at, *rest)
    )
    scene = Scene(fleet := make_fleet(sites=8, replicas=1, hosts=1))
    trustees = scene.trustees()
    assert not asked
    scene.kill(scene.home.name)
    scene.run_for(32)
    assert all(16 <= asked.count(site) <= 32 for site in trustees) and {*asked} == {*trustees}
    for node in fleet.nodes(scene.home.name):
        node.start()
    scene.run_for(20)
    asked.clear()
    scene.run_for(20)
    assert not asked
