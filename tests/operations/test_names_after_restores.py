"""A region is restored without another, whose records took names that it settles."""

import pytest

from skerry.directory.placement import home_of
from skerry.directory.taking_back import Word
from tests.operations.simulated import by_restore
from tests.operations.test_going_back import REGION

OTHER = "region-02"


@pytest.mark.parametrize("kind", ["user", "project"])
def test_those_names_stay_taken_until_their_holders_let_go(make_office, kind):
    office = make_office(sites=6, regions=2, hosts=1)
    admin, path, topology = (
        office.fleet.admin,
        f"/identity/v3/{kind}s",
        office.fleet.operator.program.topology,
    )
    names = {home_of(topology, f"name-{n}").name: f"name-{n}" for n in range(30)}
    holder = admin.post(path, {kind: {"name": names[OTHER]}}).expect(201).json[kind]["id"]
    lose, wanted = by_restore(office, REGION), {kind: {"name": names[REGION]}}
    admin.request("PATCH", f"{path}/{holder}", wanted).expect(200)
    office.world.run_for(3)
    office.stop(OTHER)
    office.run(lose(), word=Word(given_up=(OTHER,)))
    office.world.run_for(5)
    admin.post(path, wanted).expect(409, 503)

    office.start(OTHER)
    office.world.run_for(15)
    admin.post(path, wanted).expect(409)
    admin.delete(f"{path}/{holder}").expect(204)
    admin.post(path, wanted).expect(201)


def test_a_name_stays_taken_though_the_site_that_asks_never_heard_of_its_holder(make_office):
    office = make_office(sites=6, regions=2, hosts=1)
    fleet, path = office.fleet, "/identity/v3/projects"
    names = {
        home_of(fleet.operator.program.topology, f"name-{n}").name: f"name-{n}" for n in range(30)
    }
    holder = fleet.admin.post(path, {"project": {"name": names[OTHER]}}).json["project"]["id"]
    lose, wanted = by_restore(office, REGION), {"project": {"name": names[REGION]}}
    office.world.run_for(3)
    near = [site for site in fleet.sites if fleet.groups[site].region == REGION]
    for site in near:
        office.stop(site)
    far = fleet.admin.at("site-006")
    far.request("PATCH", f"{path}/{holder}", wanted).expect(200)
    office.stop(OTHER)
    office.run(lose(), word=Word(given_up=(OTHER, *near)))
    for site in near:
        office.start(site)
    office.world.run_for(15)
    fleet.admin.post(path, wanted).expect(409, 503)

    office.start(OTHER)
    office.world.run_for(15)
    fleet.admin.post(path, wanted).expect(409)
    fleet.admin.post(path, {"project": {"name": "unused"}}).expect(201)
