"""A reserve keeps room on hosts for its project."""

import pytest

from simulation.fleet.client import COMPUTE
from skerry.models.hosts import Host
from tests.compute.sites import new_flavor
from tests.compute.test_adoption import go_back
from tests.compute.test_restore import back_up

SIZE = {"instances": 8, "cores": 64, "ram": 1 << 17}


def url_of(site):
    return f"/fleet/v1/quotas/{site.tenant.project_id}/reserves/{site.name}"


def reserve(site, status=200, **room):
    return site.admin.put(url_of(site), {"reserve": SIZE | {"room": room}}).expect(status)


def shown(site):
    return site.tenant.get(url_of(site)).expect(200).json["reserve"]


def others_take(site):
    return site.cores_that_fit(site.admin)


def fits(client, flavor):
    return client.get(f"/fleet/v1/sites?flavor={flavor}").json["sites"][0]["fits"]


@pytest.mark.parametrize("workers", [0, 2])
def test_only_its_project_can_launch_into_kept_room_however_often(make_site, workers):
    site = make_site(workers=workers)
    assert reserve(site, c8=1, c2=2).json["reserve"]["room"] == {"c2": 2, "c8": 1}
    assert others_take(site) == 20
    assert (fits(site.tenant, "c2"), fits(site.admin, "c2")) == (2, 0)
    site.tenant.launch(2, min_count=3).expect(409)
    site.tenant.launch(2, key="refused", min_count=3).expect(409)
    assert others_take(site) == 0
    site.tenant.launch(2, min_count=2).expect(202)
    for _ in range(3):
        server_id = site.tenant.boot(8)
        site.tenant.launch(8).expect(409)
        site.tenant.destroy(server_id).expect(204)
        site.tenant.wait_for(server_id, "DELETED")
        assert others_take(site) == 0
    assert shown(site)["is_held"]
    site.assert_books_balance()


def test_no_resize_or_move_takes_kept_room(site):
    first, second = site.admin.boot(8), site.admin.boot(8)
    reserve(site, c8=2)
    site.admin.resize(first, 16).expect(409)
    site.admin.act(second, "migrate").expect(409)


def test_the_projects_servers_count_towards_its_room(site):
    site.tenant.boot(4)
    reserve(site, c4=3)
    site.tenant.boot(4)
    assert others_take(site) == 20


def test_a_search_and_a_cut_site_find_kept_room(make_site):
    site = make_site(sites=3)
    reserve(site, c8=2)
    for name, count in zip(site.fleet.sites, (2, 4, 4), strict=True):
        site.admin.launch(8, name, min_count=count).expect(202)
    assert site.host_of(site.tenant.at("site-002").boot(8)).startswith(site.name)
    site.fleet.cut(site.name)
    site.tenant.boot(8, site.name)


@pytest.mark.parametrize("how", ["delete", "put", "delete the project"])
def test_the_room_returns_when_its_reserve_ends(site, how):
    reserve(site, c16=1)
    assert others_take(site) == 16
    if how == "put":
        assert "room" not in reserve(site).json["reserve"]
    else:
        project = f"/identity/v3/projects/{site.tenant.project_id}"
        site.admin.delete(url_of(site) if how == "delete" else project).expect(204)
        site.world.run_for(2)
    assert others_take(site) == 16


def test_room_leaves_a_host_that_goes_out_of_service_or_is_reported_short(site):
    reserve(site, c16=1)
    keeper, other = sorted(site.store.query(Host), key=lambda host: host.kept is None)
    server_id = site.admin.boot(1)
    site.change(keeper.name, disabled=True)
    site.world.run_for(6)
    assert not shown(site)["is_held"] and [f.kind for f in site.findings()] == ["short_room"]
    site.admin.destroy(server_id).expect(204)
    site.world.run_for(6)
    assert shown(site)["is_held"] and site.host(other.name).kept and others_take(site) == 0
    site.change(keeper.name, disabled=False)
    site.agent.kill()
    site.agent.start()
    site.world.run_for(1)
    assert others_take(site) == 16


def test_a_restored_site_keeps_the_room_again_and_no_more(site):
    backup = back_up(site)
    reserve(site, c8=2)
    site.tenant.boot(8)
    go_back(site, backup)
    assert fits(site.admin, "c1") == 16 and shown(site)["room"] == {"c8": 2}


def test_room_that_cannot_be_kept_is_refused_and_changes_nothing(site, monkeypatch):
    specs = {"extra_specs": {"hw:cpu_policy": "dedicated"}}
    site.admin.post(f"{COMPUTE}/flavors/{new_flavor(site.fleet, 'pinned')}/os-extra_specs", specs)
    for room in ({"none": 1}, {"c1": 0}, {"c1": 101}, {"c1": 9}, {"pinned": 1}):
        reserve(site, 400, **room)
    assert b"no room for 1" in reserve(site, 409, c16=3).body
    site.tenant.get(url_of(site)).expect(404)
