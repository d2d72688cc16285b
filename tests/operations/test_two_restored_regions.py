"""Both regions are restored while the one site that holds their last changes is down."""

import asyncio

import pytest

from simulation.fleet.fleet import PASSWORD
from skerry.directory import stragglers
from skerry.directory.placement import home_of
from tests.api.identity.test_keystone import make_credential, use_credential
from tests.operations.simulated import by_restore
from tests.operations.test_going_back import PROJECTS, SITE, USERS
from tests.operations.test_stragglers import bring_back, leftovers

REGIONS = ("region-01", "region-02")


@pytest.mark.parametrize("is_role_kept", [True, False])
def test_a_credential_comes_back_whichever_region_is_first_to_ask(
    make_office, monkeypatch, is_role_kept
):
    monkeypatch.setattr(stragglers, "ASK_EVERY_S", 5)
    office = make_office(sites=6, regions=2, hosts=1)
    fleet, admin = office.fleet, office.fleet.admin
    names = {home_of(fleet.operator.program.topology, f"n{n}").name: f"n{n}" for n in range(30)}
    first, second = (names[region] for region in REGIONS)
    ids = {}
    for name in (first, second):
        user = admin.post(USERS, {"user": {"name": name, "password": PASSWORD}}).json["user"]
        project = admin.post(PROJECTS, {"project": {"name": name}}).json["project"]
        ids[name] = user["id"], project["id"]
    office.world.run_for(3)
    losses = [by_restore(office, region) for region in REGIONS]
    others = [site for site in fleet.sites if site != SITE]
    office.stop(*others)
    made = {}
    for user, project in ((first, second), (second, first)):
        role = f"{PROJECTS}/{ids[project][1]}/users/{ids[user][0]}/roles/member"
        admin.put(role).expect(204)
        made[role] = make_credential(fleet.anonymous.login(user, PASSWORD, project), name="robot")
    office.world.run_for(2)
    office.stop(SITE)
    repairs = [lose() for lose in losses]
    office.start(*others)

    async def restore_both(crew):
        await asyncio.gather(*(repair(crew) for repair in repairs))

    office.run(restore_both)
    office.world.run_for(5)
    there = fleet.anonymous.at(others[0]).login("admin", PASSWORD, "admin")
    for role in () if is_role_kept else made:
        there.put(role).expect(204)
        there.delete(role).expect(204)
    bring_back(office, SITE)
    for credential in made.values():
        use_credential(fleet.anonymous, credential).expect(201 if is_role_kept else 401)
    assert leftovers(office) == []
