"""A unique name has one holder, though its slot and its holder may be in different regions."""

import random

import pytest

from skerry.directory.placement import home_of
from skerry.directory.procedures import CHANGE, CLAIM, Address, Change, Claim, Holder
from skerry.mapper import encode_record, replace
from skerry.models.directory import Project
from skerry.runtime.errors import Conflict

PROJECTS = "/identity/v3/projects"


def names_in(fleet, region):
    topology = fleet.operator.program.topology
    return [name for name in map("p{}".format, range(40)) if home_of(topology, name).name == region]


def begin_create(client, name):
    return client.begin("POST", PROJECTS, {"project": {"name": name}})


def create(client, name):
    return begin_create(client, name).result().expect(201).json["project"]["id"]


def begin_rename(client, project_id, name):
    return client.begin("PATCH", f"{PROJECTS}/{project_id}", {"project": {"name": name}})


def test_of_eight_sites_that_create_one_name_one_succeeds(wide):
    racing = [begin_create(wide.admin.at(site), "wanted") for site in wide.sites]
    assert sorted(race.result().status for race in racing) == [201] + [409] * 7


def test_a_rename_across_regions_takes_the_new_name_and_frees_the_old(wide):
    old, new = names_in(wide, "region-01")[0], names_in(wide, "region-02")[0]
    project_id = create(wide.admin, old)
    begin_rename(wide.admin, project_id, new).result().expect(200)

    far = wide.admin.at("site-008")
    assert [p["id"] for p in far.get(f"{PROJECTS}?name={new}").json["projects"]] == [project_id]
    begin_create(far, new).result().expect(409)
    create(far, old)
    begin_rename(far, project_id, old).result().expect(409)
    far.delete(f"{PROJECTS}/{project_id}").expect(204)
    create(far, new)


def test_a_rename_that_stalls_after_its_claim_blocks_nobody_and_cannot_land_late(wide):
    wanted = names_in(wide, "region-02")[0]
    project_id = create(wide.admin, names_in(wide, "region-01")[0])
    stalled = wide.leader("site-001").program.homes.local.get(Project, project_id)
    operator, homes = wide.operator, wide.operator.program
    claim = Claim(None, "project", wanted, Holder(project_id, stalled.sequence))
    operator.run(homes.write("region-02", CLAIM, claim))

    create(wide.admin, wanted)

    renamed = encode_record(replace(stalled, name=wanted))
    late = Change(None, Address("project", (project_id,)), renamed, stalled.sequence)
    with pytest.raises(Conflict):
        operator.run(homes.write("region-01", CHANGE, late))


@pytest.mark.parametrize(
    "seed", [1, *(pytest.param(n, marks=pytest.mark.slow) for n in range(2, 12))]
)
def test_no_name_has_two_holders_while_renames_race_and_their_nodes_die(make_fleet, seed):
    fleet = make_fleet(seed, sites=6, regions=2, replicas=1, hosts=1)
    chance = random.Random(seed)
    names = [name for region in fleet.regions for name in names_in(fleet, region)[:3]]
    ids = [create(fleet.admin, name) for name in (names[0], names[1], names[3], names[4])]
    topology = fleet.operator.program.topology
    homes = [fleet.leader(home_of(topology, project_id).name).program.homes for project_id in ids]
    seen = set()

    def has_a_twin():
        held = tuple(h.local.get(Project, i).name for h, i in zip(homes, ids, strict=True))
        seen.add(held)
        assert len(set(held)) == len(held)

    for _ in range(80):
        node = fleet.nodes(chance.choice(fleet.sites))[0]
        if node.program and chance.random() < 0.15:
            node.kill()
            node.start()
        elif node.program:
            begin_rename(fleet.admin.at(node), chance.choice(ids), chance.choice(names))
        until = fleet.world.now + chance.uniform(0, 0.3)
        fleet.world.run_until(lambda until=until: has_a_twin() or fleet.world.now >= until)
    assert len(seen) > 3, "too few renames landed for the race to mean anything"
