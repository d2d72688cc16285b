"""A guard counts what other commands have done, up to the moment at which its change commits."""

import pytest
from msgspec.structs import replace

from skerry.operator.repair import removal, replicas
from skerry.runtime.errors import Conflict, SkerryError

REGION, SITE = "region-01", "site-002"


@pytest.fixture
def office(make_office):
    return make_office(sites=3)


def machines(office, group):
    return [office.desk.register.machine(node.name) for node in office.fleet.nodes(group)]


def awaited(office):
    return [machine.name for machine in office.desk.register.machines(unenrolled=True)]


async def refusal_of(crew, command, *arguments):
    try:
        await command(crew, *arguments)
    except SkerryError as error:
        return error.message


@pytest.mark.parametrize("at_once", [False, True])
def test_two_revocations_do_not_take_a_regions_majority(office, at_once):
    first, second, _ = machines(office, REGION)
    runs = [office.begin(refusal_of, removal.revoke, [first])]
    office.world.run_for(0 if at_once else 10)
    runs.append(office.begin(refusal_of, removal.revoke, [second]))
    office.world.run_for(30)
    (refusal,) = filter(None, [run.result() for run in runs])
    assert "would lose its majority" in refusal
    (revoked,) = awaited(office)
    office.run(removal.revoke, [office.desk.register.machine(revoked)])


def test_a_revocation_counts_a_regions_dead_node(office):
    dead, other, _ = machines(office, REGION)
    office.fleet[dead.name].kill()
    office.world.run_for(10)
    with pytest.raises(Conflict, match="would lose its majority"):
        office.run(removal.revoke, [other])
    office.run(removal.revoke, [dead])
    assert awaited(office) == [dead.name]


def test_two_running_replicas_are_not_replaced_at_once(office):
    runs = [
        office.begin(refusal_of, replicas.replace_machine, replace(old, address=f"new-{n}:7400"))
        for n, old in enumerate(machines(office, SITE)[:2])
    ]
    office.world.run_for(30)
    (refusal,) = filter(None, [run.result() for run in runs])
    assert "may need its data" in refusal
    assert len(awaited(office)) == 1


def test_an_index_node_that_has_not_enrolled_keeps_no_index(make_office):
    office = make_office(sites=5, region_replicas=5)
    register, members = office.desk.register, office.desk.register.group(REGION).members
    (keeper, *others) = [member.name for member in members if member.keeps_index]
    for name in others:
        register.put_machine(register.machine(name))
    with pytest.raises(Conflict, match="keeps the index"):
        office.run(replicas.remove, keeper)
