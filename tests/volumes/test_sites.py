"""Volumes across sites: searches, the quota, cuts, and the move of one that has no zone."""

from contextlib import suppress

import pytest

from simulation.fleet.client import COMPUTE
from simulation.fleet.volumes import VOLUME, Cinder
from simulation.world.process import ProcessDied
from skerry.api.volume import sites
from skerry.compute.attachments.volumes import orders
from skerry.models.volumes import Volume
from skerry.runtime.errors import Invalid, Unavailable
from tests.api.lists import Listing
from tests.compute.sites import Site
from tests.quota.test_repair import retire


def set_limits(fleet, **limits):
    url = f"{VOLUME}/os-quota-sets/{fleet.tenant.project_id}"
    fleet.admin.put(url, {"quota_set": limits}).expect(200)


def test_a_search_by_name_finds_a_new_volume_at_once_or_is_refused(fleet, cinder, site):
    volume_id = cinder.post(site.name, name="claim").expect(202).json["volume"]["id"]
    assert [cinder.at(each).ids("name=claim") for each in fleet.sites] == [[volume_id]] * 4
    fleet.cut(site.name)
    assert site.name.encode() in cinder.search("name=claim").expect(503).body
    assert cinder.at(site.name).ids(f"name=claim&availability_zone={site.name}") == [volume_id]


def test_a_site_that_is_cut_before_a_projects_first_volume_denies_no_name(fleet, cinder, site):
    fleet.cut(site.name)
    cinder.make("site-002", name="claim")
    cinder.at(site.name).search("name=claim").expect(503)


def test_lists_page_sort_and_filter_across_sites(fleet, cinder, monkeypatch):
    for n in range(9):
        cinder.make(fleet.sites[n % 3], 1 + n % 4, name=f"n{n % 5}", metadata={"k": str(n % 2)})
    listing = Listing(fleet.tenant, f"{VOLUME}/volumes/detail?", "volumes")
    assert len(listing.rows()) == 9
    listing.check_markers()
    cinder.search(f"size={2**70}").expect(400)
    listing.narrowed("sort=size:asc").check_order(lambda row: row["size"], is_descending=False)
    for name in ("name", "size", "availability_zone"):
        listing.check_equality(name, lambda row, name=name: row[name])
    assert listing.check_filter("metadata={'k':'1'}", lambda row: row["metadata"]["k"] == "1")
    # A page ends where a site stopped reading, and is empty only at the end.
    monkeypatch.setattr("skerry.compute.attachments.volumes.changes.MOST_SCANNED", 1)
    (oldest,) = listing.narrowed("size=1&metadata={'k':'0'}&sort=id:asc&limit=1").rows()
    assert cinder.ids("size=2&availability_zone=site-002")[0] > oldest["id"]


@pytest.mark.parametrize("limits", [{"volumes": 11}, {"gigabytes": 11 * 7 + 6}])
def test_a_race_at_every_site_gives_exactly_the_limit(fleet, cinder, limits):
    set_limits(fleet, **limits)
    sent = [
        fleet.tenant.at(name).begin("POST", f"{VOLUME}/volumes", {"volume": {"size": 7}})
        for name in fleet.sites * 5
    ]
    assert sorted(each.result().status for each in sent) == [202] * 11 + [413] * 9
    assert cinder.used() == (11, 77)


def test_gigabytes_that_other_sites_hold_idle_are_fetched(fleet, cinder, site):
    set_limits(fleet, gigabytes=500)
    for name in fleet.sites[:3]:
        cinder.delete(cinder.make(name, 100)).expect(202)
    volume_id = cinder.make(site.name, 490)
    cinder.extend(volume_id, 501).expect(413)
    cinder.extend(volume_id, 500).expect(202)
    cinder.post(size=1).expect(413)


def test_a_cut_site_makes_volumes_within_its_allowance(fleet, cinder, site):
    cinder.make(site.name)
    server_id = site.tenant.boot(1, site.name)
    fleet.cut(site.name)
    near = cinder.at(site.name)
    near.attach(volume_id := near.make(site.name), server_id).expect(200)
    near.wait_for(volume_id, "in-use")
    near.post(site.name, 500).expect(503)


def test_a_volume_with_no_zone_goes_to_its_first_server_and_stays(fleet, cinder, site):
    set_limits(fleet, volumes=1, gigabytes=5)
    volume_id = cinder.make(size=5, name="roaming")
    far, near = site.tenant.boot(1, site.name), site.tenant.boot(1, "site-001")
    cinder.attach(volume_id, far).expect(200)
    for _ in range(2):
        for endpoint in map(cinder.at, fleet.sites):
            assert endpoint.wait_for(volume_id, "in-use")["availability_zone"] == site.name
            assert (endpoint.ids("name=roaming"), endpoint.used()) == ([volume_id], (1, 5))
        fleet.world.run_for(30)
    assert not Site(fleet).store.query(Volume).all()
    cinder.detach(volume_id, far).expect(202)
    cinder.wait_for(volume_id, "available")
    assert site.name.encode() in cinder.attach(volume_id, near).expect(400).body
    cinder.post().expect(413)
    cinder.delete(volume_id).expect(202)
    cinder.make("site-002", 5)


def fail_to_launch(fleet, volume_id, name):
    disks = [{"source_type": "volume", "destination_type": "volume", "uuid": volume_id}]
    fleet.tenant.launch(1, name, block_device_mapping_v2=disks, key_name="unknown").expect(400)


@pytest.mark.parametrize("pause_s", [0, 2, 30])
def test_refused_launches_leave_a_volume_free_to_move_and_its_quota_taken(fleet, cinder, pause_s):
    set_limits(fleet, volumes=1, gigabytes=5)
    volume_id, server_id = cinder.make(size=5), fleet.tenant.boot(1, "site-002")
    for number in (4, 1, 4, 2, 3, 4, 3, 1, 2, 3):
        fail_to_launch(fleet, volume_id, name := f"site-00{number}")
        assert (cinder.show(volume_id)["availability_zone"], cinder.ids()) == (name, [volume_id])
        fleet.world.run_for(pause_s)
        for each in fleet.sites if pause_s or number == 2 else ():
            cinder.post(each).expect(413, 503)
    cinder.attach(volume_id, server_id, delete_on_termination=True).expect(200)
    assert cinder.used() == (1, 5)
    fleet.tenant.destroy(server_id).expect(204)
    fleet.world.run_for(30)
    assert not any(Site(fleet, name).store.query(Volume).all() for name in fleet.sites)
    cinder.make("site-004", 5)
    cinder.post().expect(413)


def test_of_servers_at_every_site_that_race_for_a_volume_one_gets_it(fleet, cinder):
    set_limits(fleet, volumes=1)
    servers = {name: fleet.tenant.boot(1, name) for name in fleet.sites}
    body = {"volumeAttachment": {"volumeId": (volume_id := cinder.make())}}
    sent = [
        fleet.tenant.at(name).begin("POST", f"{COMPUTE}/servers/{each}/os-volume_attachments", body)
        for name, each in servers.items()
    ]
    assert [each.result().status for each in sent].count(200) == 1
    fleet.world.run_for(30)
    assert (cinder.show(volume_id)["status"], cinder.used()) == ("in-use", (1, 1))
    cinder.post().expect(413)


def test_a_late_message_brings_no_volume_back_to_a_site_that_it_has_left(fleet, cinder, site):
    volume_id, sent, send = cinder.make(), [], sites.send
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(sites, "send", lambda *args: sent.append(args) or send(*args))
        fail_to_launch(fleet, volume_id, site.name)
    fail_to_launch(fleet, volume_id, "site-002")
    *_, action, name, about = sent[-1]
    late = orders.Change(about.token, volume_id, about.arrival, action=action)
    for _ in range(2):
        with pytest.raises(Invalid, match="is at site-002"):
            (node := fleet.leader(name)).run(node.program.homes.write(name, orders.CHANGE, late))
        fleet.world.run_for(30)


@pytest.mark.parametrize("then", ["attach", "delete"])
def test_a_move_that_was_broken_off_is_finished_by_the_next_change(fleet, cinder, site, then):
    set_limits(fleet, volumes=1)
    volume_id, server_id, send = (
        cinder.make(name="roaming"),
        site.tenant.boot(1, site.name),
        sites.send,
    )

    async def until_it_is_given(services, request, action, name, about):
        if about.arrival:
            raise Unavailable("The endpoint has died.")
        return await send(services, request, action, name, about)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(sites, "send", until_it_is_given)
        cinder.attach(volume_id, server_id).expect(503)
    fleet.world.run_for(30)
    assert cinder.ids("name=roaming") == [volume_id]
    for name in fleet.sites:
        cinder.post(name).expect(413, 503)
    if then == "attach":
        cinder.attach(volume_id, server_id).expect(200)
        assert cinder.used() == (1, 1)
        cinder.post().expect(413)
    else:
        cinder.delete(volume_id).expect(202)
        assert (cinder.get(volume_id).status, cinder.ids(), cinder.used()) == (404, [], (0, 0))
        cinder.post("site-002").expect(202)


def test_a_moved_volume_stays_deleted_while_its_first_site_still_describes_it(fleet, cinder, site):
    volume_id, server_id = cinder.make(), site.tenant.boot(1, site.name)
    cinder.attach(volume_id, server_id, delete_on_termination=True).expect(200)
    site.tenant.destroy(server_id).expect(204)
    fleet.world.run_for(2)
    assert Site(fleet).store.get(Volume, volume_id).goes_to == site.name
    assert (cinder.get(volume_id).status, cinder.ids()) == (404, [])
    cinder.extend(volume_id, 2).expect(404)


def test_a_retired_sites_volumes_go_and_those_that_left_it_stay(fleet, cinder, site):
    set_limits(fleet, volumes=3)
    lost, moved = cinder.make(site.name), cinder.at(site.name).make()
    passing = cinder.make()
    fail_to_launch(fleet, passing, site.name)
    for each in (moved, passing):
        cinder.attach(each, site.tenant.boot(1, "site-002")).expect(200)
        cinder.wait_for(each, "in-use")
    fleet.cut(site.name)
    retire(fleet, site.name)
    fleet.world.run_for(10)
    assert (cinder.get(lost).status, {*cinder.ids()}) == (404, {moved, passing})
    assert cinder.show(moved)["status"] == cinder.show(passing)["status"] == "in-use"
    cinder.make("site-003")


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(3))
def test_volumes_that_roam_through_faults_are_each_listed_and_charged_once(make_fleet, seed):
    fleet = make_fleet(seed, sites=4, hosts=3)
    cinder, chance = Cinder(fleet.tenant), fleet.world.random_for("roaming")
    set_limits(fleet, volumes=3)
    ids, sent = {cinder.make() for _ in range(3)}, []

    def begin(*request):
        sent.append(fleet.tenant.at(chance.choice(fleet.sites)).begin(*request))

    for turn in range(60):
        disk = {"source_type": "volume", "uuid": chance.choice(sorted(ids))}
        door, name = chance.choices(fleet.sites, k=2)
        fleet.tenant.at(door).begin_launch(1, name, block_device_mapping_v2=[disk], key_name="no")
        begin("POST", f"{VOLUME}/volumes", {"volume": {"size": 1}})
        fleet.world.run_for(chance.choice((0, 0.02, 0.1)))
        begin("GET", f"{VOLUME}/volumes")
        begin("GET", f"{VOLUME}/volumes/{disk['uuid']}")
        if turn % 15 == 4:
            fleet.cut(name)
        elif turn % 15 == 7:
            fleet.heal()
        elif turn % 15 == 12 and (leader := fleet.current_leader(name)):
            leader.kill()
            leader.start()
        fleet.world.run_for(chance.choice((0, 0.1, 1, 4)))
    for each in sent:
        with suppress(ProcessDied):
            listed = each.result().expect(200, 413, 503, 504).json.get("volumes")
            assert listed is None or sorted(row["id"] for row in listed) == sorted(ids)
    fleet.world.run_for(30)
    assert sum(len(Site(fleet, name).store.query(Volume).all()) for name in fleet.sites) == 3
    assert cinder.used() == (3, 3) and all(cinder.delete(each).expect(202) for each in ids)
    assert [cinder.post(name).status for name in fleet.sites] == [202, 202, 202, 413]
