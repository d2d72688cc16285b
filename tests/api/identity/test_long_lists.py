"""Keystone's unpaged lists are made in slices, with other work in between."""

import pytest

from skerry.directory import accounts

V3 = "/identity/v3"


@pytest.mark.parametrize("collection", ["projects", "users", "role_assignments"])
@pytest.mark.parametrize("rows", [1, 2, 3])
def test_a_list_is_the_same_however_it_is_sliced(fleet, monkeypatch, collection, rows):
    for name in ("b", "a"):
        fleet.new_tenant(name)
    whole = fleet.admin.get(f"{V3}/{collection}").expect(200).json
    assert len(whole[collection]) == 4
    monkeypatch.setattr(accounts, "SLICE_ROWS", rows)
    assert fleet.admin.get(f"{V3}/{collection}").json == whole


def test_a_project_renamed_during_a_list_is_in_it_once(fleet, monkeypatch):
    monkeypatch.setattr(accounts, "SLICE_ROWS", 1)
    monkeypatch.setattr(accounts, "SLICE_PAUSE_S", 0.5)
    project_id = fleet.new_tenant("a").project_id
    listing = fleet.admin.begin("GET", f"{V3}/projects")
    rename = {"project": {"name": "z"}}
    fleet.admin.request("PATCH", f"{V3}/projects/{project_id}", rename).expect(200)
    assert not listing.done
    listed = [project["id"] for project in listing.result().json["projects"]]
    assert sorted(listed) == sorted([project_id, fleet.admin.project_id, fleet.tenant.project_id])
