"""The operator's machine brings the present directory to a site that it restores in a cut."""

from simulation.fleet.fleet import PASSWORD
from tests.operations.simulated import either_way
from tests.operations.test_confirmed_changes import FLAVORS
from tests.operations.test_going_back import PLAIN, REGION, USERS

# Random, as a cut site checks no other password of an admin.
NEW = PASSWORD[::-1]


def lose_a_new_password(office, prepare):
    admin, lose = office.fleet.admin, prepare(office, PLAIN)
    change = {"user": {"original_password": PASSWORD, "password": NEW}}
    admin.post(f"{USERS}/{admin.user_id}/password", change).expect(204)
    names = {node.name for group in office.fleet.groups for node in office.fleet.nodes(group)}
    inside = {node.name for node in office.fleet.nodes(PLAIN)}
    office.world.internet.partition(inside, names - inside)
    return lose()


@either_way
def test_the_site_serves_with_the_present_passwords(make_office, prepare):
    office = make_office(sites=4)
    office.run(lose_a_new_password(office, prepare))
    fleet, there = office.fleet, office.fleet.anonymous.at(PLAIN)
    there.try_login("admin", PASSWORD, "admin").expect(401)
    there.login("admin", NEW, "admin").get(FLAVORS).expect(200)
    fleet.tenant.at(PLAIN).get(FLAVORS).expect(200)
    fleet.admin.at(PLAIN).get(FLAVORS).expect(401)
    fleet.tenant.at(PLAIN).post("/image/v2/images", {"name": "still cut"}).expect(503)


@either_way
def test_it_lets_nobody_in_if_the_operator_reaches_no_region_either(make_office, prepare):
    office, told = make_office(sites=4), []
    repair = lose_a_new_password(office, prepare)
    office.stop(REGION)
    office.crew.tell = told.append
    office.run(repair)
    assert any(f"yet to hear from {REGION}" in line for line in told)
    for password in (PASSWORD, NEW):
        office.fleet.anonymous.at(PLAIN).try_login("admin", password, "admin").expect(503)
