"""Kept room follows its project's servers, and its flavor."""

from random import Random

import pytest

from simulation.fleet.client import COMPUTE
from simulation.fleet.pins import DEDICATED
from skerry.compute.kept_room.packing import packed
from skerry.models.hosts import Host
from skerry.models.kept_room import CountedServer, Place
from skerry.models.servers import Shape
from tests.compute.sites import HOST_1, HOST_2, new_flavor
from tests.compute.test_adoption import go_back
from tests.compute.test_kept_room import others_take, reserve, shown
from tests.compute.test_placement import begin_member, new_group
from tests.compute.test_restore import back_up


def steer(site, flavor, hosts):
    admin, url = site.admin, f"{COMPUTE}/os-aggregates"
    made = admin.post(url, {"aggregate": {"name": "fast"}}).expect(200).json["aggregate"]
    additions = [{"add_host": {"host": host}} for host in hosts]
    for action in *additions, {"set_metadata": {"metadata": {"fast": "yes"}}}:
        admin.post(f"{url}/{made['id']}/action", action).expect(200)
    specs = {"extra_specs": {"aggregate_instance_extra_specs:fast": "yes"}}
    admin.post(f"{COMPUTE}/flavors/{flavor}/os-extra_specs", specs).expect(200)
    site.world.run_for(12)


def remove(client, server_id):
    client.destroy(server_id).expect(204)
    client.wait_for(server_id, "DELETED")


def resize(client, server_id, cores, ending=None):
    client.resize(server_id, cores).expect(202)
    client.wait_for(server_id, "VERIFY_RESIZE")
    if ending:
        end_resize(client, server_id, ending)


def end_resize(client, server_id, ending):
    client.act(server_id, ending).expect(202, 204)
    client.wait_for(server_id, "ACTIVE")


ENDINGS = pytest.mark.parametrize("ending", ["confirmResize", "revertResize"])


def test_the_room_that_a_resize_frees_returns_to_its_reserve(site):
    reserve(site, c8=1)
    # Twice, as the keeper's round could fall just after one confirmation.
    for _ in range(2):
        server_id = site.tenant.boot(8)
        neighbour = site.admin.boot(8, f"{site.name}:{site.host_of(server_id)}")
        site.tenant.resize(server_id, 16).expect(202)
        site.tenant.wait_for(server_id, "VERIFY_RESIZE")
        site.tenant.act(server_id, "confirmResize").expect(204)
        site.tenant.wait_for(server_id, "ACTIVE")
        if (status := site.admin.launch(8).status) != 409:
            break
        remove(site.tenant, server_id)
        remove(site.admin, neighbour)
    assert status == 409


def test_servers_that_replace_others_count_towards_the_reserve(site):
    reserve(site, c8=2)
    for server_id in [site.tenant.boot(8) for _ in range(4)][:2]:
        remove(site.tenant, server_id)
    assert others_take(site) == 16


def test_a_full_site_reserves_the_room_of_servers_that_run(site):
    for owner in site.tenant, site.tenant, site.admin, site.admin:
        owner.boot(8)
    reserve(site, status=200, c8=2)


def test_a_failed_boot_goes_on_to_a_host_that_keeps_room_for_it(site):
    reserve(site, c16=2)
    statuses = []
    for broken in HOST_1, HOST_2:
        site.misbehave(boot_fails_on=(broken,))
        server_id = site.tenant.launch(16).expect(202).id
        site.world.run_for(10)
        statuses.append(site.tenant.show(server_id).server["status"])
        site.mend()
        remove(site.tenant, server_id)
    assert statuses == ["ACTIVE", "ACTIVE"]


def test_room_that_is_held_can_be_used_after_its_flavor_is_steered(site):
    reserve(site, c16=1)
    steer(site, "c16", [host.name for host in site.store.query(Host) if not host.kept])
    others_take(site)
    assert shown(site)["is_held"] and site.tenant.launch(16).status == 202


def test_a_resize_in_place_cannot_use_up_its_own_place(site):
    reserve(site, c8=1)
    server_id = site.tenant.boot(8)
    others_take(site)
    assert "reserve" in str(site.tenant.resize(server_id, 4).expect(409).json)
    assert shown(site)["is_held"]


@ENDINGS
@pytest.mark.parametrize(("hosts", "old", "new"), [(1, 8, 4), (2, 8, 16), (2, 8, 4), (2, 4, 8)])
def test_the_reserve_is_whole_however_a_resize_in_place_ends(make_site, hosts, old, new, ending):
    site = make_site(hosts=hosts)
    reserve(site, c8=1)
    host = site.host_of(server_id := site.tenant.boot(old))
    resize(site.tenant, server_id, new)
    assert site.host_of(server_id) == host
    taken = others_take(site)
    end_resize(site.tenant, server_id, ending)
    cores = new if ending == "confirmResize" else old
    assert taken + others_take(site) == 16 * hosts - cores - 8 * (cores != 8)
    site.tenant.launch(8).expect(409 if cores == 8 else 202)
    site.world.run_for(5)
    site.assert_books_balance()


def test_a_boot_that_ends_in_error_gives_its_room_back_at_once(make_site):
    site = make_site(hosts=1)
    reserve(site, c16=1)
    site.misbehave(boot_fails_on=(HOST_1,))
    site.tenant.wait_for(site.tenant.launch(16).expect(202).id, "ERROR")
    site.admin.launch(1).expect(409)


@pytest.mark.parametrize("dead", [HOST_1, HOST_2])
@pytest.mark.parametrize("policy", ["affinity", "soft-affinity"])
def test_boots_on_a_dead_host_go_on_to_kept_room(site, dead, policy):
    reserve(site, c1=4)
    others_take(site)
    group = new_group(site.tenant, policy)
    site.world.run_for(5)
    site.agent.kill()
    begin_member(site.tenant, group, min_count=2).result().expect(202)
    site.agent.start()
    site.switch_off(dead)
    site.world.run_for(14)
    assert [each["status"] for each in site.tenant.list().json["servers"]] == ["ACTIVE"] * 2


@pytest.mark.parametrize("change", ["delete", "pin", "demand"])
def test_no_room_is_held_for_a_flavor_that_could_not_use_it(site, change):
    reserve(site, c16=1)
    url, specs = f"{COMPUTE}/flavors/c16", DEDICATED if change == "pin" else {"accel:x": "y"}
    if change == "delete":
        site.admin.delete(url).expect(202)
    else:
        site.admin.post(f"{url}/os-extra_specs", {"extra_specs": specs}).expect(200)
    site.world.run_for(1)
    assert not shown(site)["is_held"] and [f.kind for f in site.findings()] == ["short_room"]
    assert others_take(site) == 32


def test_servers_that_hosts_bring_back_count_beyond_the_places(site):
    reserve(site, c8=1)
    first, backup = site.tenant.boot(8), back_up(site)
    site.tenant.boot(8)
    go_back(site, backup)
    remove(site.tenant, first)
    assert others_take(site) == 24


def test_servers_older_than_the_reserve_count_and_leave_no_row_after_it(site):
    older = [site.tenant.boot(4) for _ in range(3)]
    reserve(site, c4=1)
    site.world.run_for(1)
    for server_id in older[:2]:
        remove(site.tenant, server_id)
        assert not any(host.kept for host in site.store.query(Host))
    reserve(site)
    site.world.run_for(2)
    assert site.store.query(CountedServer).all() == []


def test_flavors_that_fit_only_when_packed_are_kept(site):
    new_flavor(site.fleet, "five", 5)
    new_flavor(site.fleet, "seven", 7)
    assert reserve(site, five=3, seven=2).json["reserve"]["is_held"]
    assert others_take(site) == 3
    for flavor in "five", "seven", "five", "seven", "five":
        site.tenant.boot(flavorRef=flavor)


def test_a_packing_has_every_place_on_a_host_that_suits_and_fits_it():
    chance, found = Random(1), 0
    for _ in range(200):
        shapes = [Shape(chance.randint(1, 8), chance.randint(1, 8), 1) for _ in range(3)]
        known = [Place(chance.randrange(3), host=chance.choice("abcd")) for _ in range(10)]
        free = {h: sum((shapes[p.kind] for p in known if p.host == h), Shape()) for h in "abcd"}
        suiting = [{"a", *(p.host for p in known if p.kind == kind)} for kind in range(3)]
        kinds = sorted(place.kind for place in known)
        if places := packed(dict(free), shapes, suiting, tuple(map(kinds.count, range(3)))):
            found += 1
            assert sorted(place.kind for place in places) == kinds
            for place in places:
                free[place.host] -= shapes[place.kind]
                assert place.host in suiting[place.kind] and free[place.host].covers(Shape())
    assert found == 200
