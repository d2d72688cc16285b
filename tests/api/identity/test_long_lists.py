"""Keystone's long lists are made in slices, with other work in between, and can be paged."""

import pytest

from skerry.mapper import large_tables
from skerry.runtime import long_work

V3 = "/identity/v3"


@pytest.mark.parametrize("collection", ["projects", "users", "role_assignments"])
@pytest.mark.parametrize("rows", [1, 2, 3])
def test_a_list_is_the_same_however_it_is_sliced(fleet, monkeypatch, collection, rows):
    for name in ("b", "a"):
        fleet.new_tenant(name)
    whole = fleet.admin.get(f"{V3}/{collection}").expect(200).json
    assert len(whole[collection]) == 4
    monkeypatch.setattr(long_work, "SLICE_ITEMS", rows)
    monkeypatch.setattr(large_tables, "ROWS_A_STEP", rows)
    assert fleet.admin.get(f"{V3}/{collection}").json == whole


def test_a_project_renamed_during_a_list_is_in_it_once(fleet, monkeypatch):
    monkeypatch.setattr(large_tables, "ROWS_A_STEP", 1)
    monkeypatch.setattr(long_work, "SLICE_ITEMS", 1)
    monkeypatch.setattr(long_work, "SLICE_S", 0.5)
    project_id = fleet.new_tenant("a").project_id
    listing = fleet.admin.begin("GET", f"{V3}/projects")
    rename = {"project": {"name": "z"}}
    fleet.admin.request("PATCH", f"{V3}/projects/{project_id}", rename).expect(200)
    assert not listing.done
    listed = [project["id"] for project in listing.result().json["projects"]]
    assert sorted(listed) == sorted([project_id, fleet.admin.project_id, fleet.tenant.project_id])


@pytest.mark.parametrize("path", ["projects?", "users?", "role_assignments?effective&"])
@pytest.mark.parametrize("limit", [1, 2, 4, 5])
def test_the_pages_of_a_list_hold_each_row_once(fleet, path, limit):
    for name in ("b", "a"):
        fleet.new_tenant(name)
    name, url, paged = path.partition("?")[0], f"{V3}/{path}limit={limit}", []
    while url:
        page = fleet.admin.get(url[url.index(V3) :]).expect(200).json
        assert 0 < len(page[name]) <= limit
        paged, url = paged + page[name], page["links"]["next"]
    whole = fleet.admin.get(f"{V3}/{path}").json[name]
    assert sorted(paged, key=str) == sorted(whole, key=str)


@pytest.mark.parametrize("name", ["projects", "users", "role_assignments"])
def test_a_list_can_be_paged_by_the_id_of_its_last_row(fleet, name):
    """As openstacksdk does, which does not read Keystone's links."""
    fleet.new_tenant("a")
    count, marker = 0, ""
    while rows := fleet.admin.get(f"{V3}/{name}?limit=2{marker}").expect(200).json[name]:
        count, marker = count + len(rows), f"&marker={rows[-1]['id']}"
    assert count == len(fleet.admin.get(f"{V3}/{name}").json[name]) > 2


def test_a_marker_still_works_when_its_project_is_gone(fleet):
    first, *rest = sorted(fleet.new_tenant(name).project_id for name in "abc")
    fleet.admin.delete(f"{V3}/projects/{first}").expect(204)
    page = fleet.admin.get(f"{V3}/projects?marker={first}").expect(200).json["projects"]
    assert {project["id"] for project in page} >= set(rest)
    fleet.admin.get(f"{V3}/projects?limit=many").expect(400)
