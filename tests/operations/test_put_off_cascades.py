"""What follows from another region's change waits while a region may not write its own log."""

import pytest

from simulation.fleet.fleet import PASSWORD
from skerry.directory import trimming
from skerry.directory.placement import home_of
from skerry.models.directory import ApplicationCredential, DueCascade, Grant, Project
from tests.api.identity.test_keystone import make_credential
from tests.directory.test_late_changes import V3, tenants_of
from tests.operations.simulated import by_restore
from tests.quota.test_mistaken_vouch import vouch_after, went_back

REGION, OTHER = "region-01", "region-02"
WIDE = {"sites": 8, "regions": 2, "replicas": 1, "hosts": 1}


def store_of(fleet, group):
    return fleet.leader(group).program.homes.local


def guest_of(fleet, host, home):
    """A user who is homed in `home`, with a role in the project of `host`."""
    (guest,) = tenants_of(fleet, home, 1)
    assert home_of(fleet.operator.program.topology, guest.user_id).name == home
    path = f"{V3}/projects/{host.project_id}/users/{guest.user_id}/roles/member"
    fleet.admin.put(path, None).expect(204)
    return guest, path


def credential_in(fleet, host, guest):
    fleet.world.run_for(3)
    names = [store_of(fleet, REGION).get(Project, each.project_id).name for each in (guest, host)]
    member = fleet.anonymous.login(names[0], PASSWORD, names[1])
    return make_credential(member, name="robot").expect(201).json["application_credential"]


def test_a_mistaken_vouch_loses_nothing_though_another_region_has_deleted_a_user(make_fleet):
    wide = make_fleet(**WIDE)
    (host,) = tenants_of(wide, REGION, 1)
    guest, _ = guest_of(wide, host, OTHER)

    def change():
        wide.admin.set_limits(host.project_id, cores=1).expect(200)
        wide.admin.delete(f"{V3}/users/{guest.user_id}").expect(204)

    vouch_after(wide, change)
    wide.world.run_for(40)
    assert went_back(wide)
    for group in wide.groups:
        assert store_of(wide, group).get(Project, host.project_id).limit.cores == 1
        assert store_of(wide, group).get(Grant, host.project_id, guest.user_id) is None


@pytest.mark.parametrize("deleted", ["user", "role"])
def test_what_another_region_deletes_during_a_restore_is_followed_up_after_it(make_office, deleted):
    office = make_office(**WIDE)
    wide = office.fleet
    here, there = (REGION, OTHER) if deleted == "user" else (OTHER, REGION)
    (host,) = tenants_of(wide, here, 1)
    guest, role = guest_of(wide, host, there)
    credential = credential_in(wide, host, guest)
    lose = by_restore(office, REGION)
    repair = lose()
    path = f"{V3}/users/{guest.user_id}" if deleted == "user" else role
    wide.admin.at("site-008").delete(path).expect(204)
    office.run(repair)
    wide.world.run_for(20)

    for group in wide.groups:
        store = store_of(wide, group)
        assert store.get(Grant, host.project_id, guest.user_id) is None
        assert store.get(ApplicationCredential, credential["id"]) is None
    assert store_of(wide, REGION).query(DueCascade).all() == []


def test_a_role_whose_removal_was_trimmed_ends_its_credentials_too(make_fleet, monkeypatch):
    monkeypatch.setattr(trimming, "ROUND_S", 10.0)
    wide = make_fleet(**WIDE)
    (host,) = tenants_of(wide, REGION, 1)
    guest, role = guest_of(wide, host, OTHER)
    credential = credential_in(wide, host, guest)
    wide.cut(*wide.sites[4:])
    wide.admin.delete(role).expect(204)
    wide.world.run_for(25)
    wide.heal()
    wide.world.run_for(20)
    assert store_of(wide, OTHER).get(ApplicationCredential, credential["id"]) is None
