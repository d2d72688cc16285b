"""The index splits once the operator has seen a region of each part run, and stays split."""

import pytest
from msgspec.structs import replace

from simulation.fleet.layout import member
from skerry.net.topology import Group
from tests.listing.test_absence import found
from tests.listing.test_split_index import FAR, both, held, with_tenants

NEW = "region-04"


@pytest.fixture
def office(make_office):
    """The only region of part 2 has enrolled."""
    office = make_office(sites=9, regions=3)
    fleet = with_tenants(office.fleet)
    nodes = tuple(member(f"{NEW}/node-{n}", f"site-00{n + 6}", n < 3) for n in (1, 2, 3))
    parts = ("region-01", 0), ("region-02", 1), ("region-03", 1), (NEW, 2)

    async def enrol(crew):
        saved = crew.save(Group(NEW, "region", 4, NEW, nodes, index_parts=parts))
        await crew.publish()
        return saved

    fleet.add_group(office.run(enrol))
    return office


def list_for(fleet, seconds):
    for _ in range(2 * seconds):
        for part, tenant in fleet.tenants.items():
            assert found(tenant.at(FAR).list()) == both(part)
        fleet.world.run_for(0.5)


def start_and_publish(office):
    office.start(NEW)
    office.fleet.leader(NEW)
    office.run(lambda crew: crew.publish())


def test_lists_go_on_while_a_parts_only_region_enrols_starts_and_takes_its_part(office):
    list_for(office.fleet, 10)
    assert held(office.fleet) == [6] * 6
    start_and_publish(office)
    list_for(office.fleet, 10)
    assert held(office.fleet) == [2] * 6


def test_neither_a_late_edit_nor_an_old_register_undoes_the_split(office):
    async def save_and_publish(crew):
        crew.save(replace(awaited, version=register.group(NEW).version))
        await crew.publish()

    fleet, register = office.fleet, office.desk.register
    awaited, old_copy = register.group(NEW), register.db.serialize()
    start_and_publish(office)
    office.stop(NEW)
    for is_old in (False, True):
        if is_old:
            register.db.deserialize(old_copy)
            office.crew.operator._even_if_old = True
        office.run(save_and_publish)
        fleet.world.run_for(10)
        assert register.group(NEW).has_started
        assert len(fleet.endpoint(FAR).program.homes.topology.index_parts()) == 3
