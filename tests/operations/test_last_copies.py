"""A site is not retired while it may be the last to have something that was confirmed."""

import pytest

from simulation.fleet.fleet import PASSWORD
from simulation.fleet.images import staging_url
from skerry.directory.log import is_restoring
from skerry.directory.taking_back import search_of
from skerry.mapper import replace
from skerry.operator.repair import removal, replicas
from skerry.runtime.errors import Conflict, OutcomeUnknown
from tests.images.owner import DATA, download, files_on, holders, holding_sites, uploaded
from tests.images.test_second_site import give_room
from tests.operations.simulated import by_restore

REGION = "region-01"


@pytest.fixture
def office(make_office):
    """An image's two keepers are sites that can be retired, as no region's node stands there."""
    office = make_office(sites=6, regions=1)
    fleet, office.housing = office.fleet, office.fleet.groups[REGION].housing
    office.first = min({*fleet.sites} - {*office.housing})
    give_room(fleet, office.housing, 0)
    office.image = uploaded(fleet.tenant.at(office.first))
    office.world.run_until(lambda: len(holders(fleet, office.image)) == 6)
    (office.second,) = holding_sites(fleet, office.image) - {office.first}
    give_room(fleet, office.housing, 1 << 30)
    return office


def is_retired(office, site):
    return office.crew.register.group(site).retired


def read(office):
    client = office.fleet.anonymous.at(office.housing[0]).login("admin", PASSWORD, "admin")
    return download(client, office.image)


def move_the_regions_node(office, left, site):
    (machine,) = [m for m in office.crew.register.machines() if (m.group, m.site) == (REGION, left)]
    office.fleet[machine.name].kill()
    office.fleet[machine.name].drive.wipe()
    office.run(replicas.replace_machine, replace(machine, site=site))
    office.desk.enrol(office.crew, machine.name).start()
    office.run(lambda crew: crew.brief(REGION, whole_map=True))
    office.run(lambda crew: crew.publish())
    office.run(lambda crew: crew.until_well(REGION))


def test_an_image_outlives_a_keeper_that_dies_as_the_other_is_retired(office):
    office.stop(office.first)
    retiring = office.begin(removal.retire, office.first)
    office.world.run_until(lambda: is_retired(office, office.first), 60)
    office.stop(office.second)
    assert retiring.result() == office.run(removal.retire, office.second) == []
    assert read(office).expect(200).body == DATA


def test_the_last_keeper_is_not_retired_and_can_return(office):
    office.stop(office.first, office.second)
    for site in (office.first, office.second):
        with pytest.raises(Conflict, match=f"{office.image} .project.*--give-up-data"):
            office.run(removal.retire, site)
        assert not is_retired(office, site)
    office.start(office.second)
    office.world.run_for(10)
    office.run(removal.retire, office.first)
    assert read(office).expect(200).body == DATA


def test_an_image_is_given_up_only_by_the_operators_word_and_is_named(office):
    office.stop(office.first, office.second)
    for site in (office.first, office.second):
        assert office.run(removal.retire, site, give_up_data=True) == [office.image]
    office.world.run_for(5)
    assert b"the data is lost" in read(office).expect(503).body


def test_a_keeper_that_has_yet_to_get_its_copy_does_not_count(office):
    rest = {*office.fleet.sites} - {office.first, office.second}
    give_room(office.fleet, rest, 0)
    office.stop(office.first)
    with pytest.raises(Conflict, match=f"one site.*{office.image}"):
        office.run(removal.retire, office.first)
    assert office.run(removal.retire, office.first, give_up_data=True) == []
    office.world.run_for(20)
    office.stop(office.second)
    with pytest.raises(Conflict, match=office.image):
        office.run(removal.retire, office.second)


def test_a_keeper_whose_copies_have_rotted_does_not_count(office):
    fleet, staged = office.fleet, office.housing[0]
    fleet.tenant.put(staging_url(office.image, staged), None).expect(202)
    office.world.run_until(lambda: len(holders(fleet, office.image)) == 9)
    office.stop(office.first)
    for node in (*fleet.nodes(office.second), *fleet.nodes(staged)):
        node.drive.files[files_on(node)[0]][100_000] ^= 1
    with pytest.raises(Conflict, match=f"has the data of these images: {office.image}"):
        office.run(removal.retire, office.first)
    office.start(office.first)
    office.world.run_for(30)
    office.stop(office.first)
    office.run(removal.retire, office.first)
    assert read(office).expect(200).body == DATA


def test_a_staged_copy_stays_until_the_keepers_show_theirs(office):
    fleet, staged = office.fleet, office.housing[0]
    tenant = fleet.tenant.at(staged)
    tenant.put(staging_url(office.image, staged), None).expect(202)
    office.world.run_until(lambda: len(holders(fleet, office.image)) == 9)
    office.stop(office.first)
    tenant.delete(staging_url(office.image, staged)).expect(204)
    office.world.run_for(60)
    assert staged in holding_sites(fleet, office.image)
    office.start(office.first)
    office.world.run_until(lambda: staged not in holding_sites(fleet, office.image), 60)


def test_a_node_is_replaced_only_once_two_others_have_sound_copies(office):
    leaving, rotten, _ = office.fleet.nodes(office.first)
    stored = rotten.drive.files[files_on(rotten)[0]]
    sound = bytes(stored)
    stored[100_000] ^= 1
    office.run(replicas.replace_machine, office.crew.register.machine(leaving.name))
    assert rotten.drive.files[files_on(rotten)[0]] == sound


def test_a_silent_site_is_passed_over_as_the_next_keeper(office):
    rest = sorted({*office.fleet.sites} - {office.first, office.second})
    office.stop(*rest[1:])
    office.world.run_for(30)  # The region does without that trustee by then.
    office.stop(office.first)
    office.run(removal.retire, office.first)
    assert rest[0] in holding_sites(office.fleet, office.image)


def test_the_sites_copies_name_the_image_while_its_region_is_down(office):
    office.stop(REGION, office.first, office.second)
    with pytest.raises(Conflict, match=office.image):
        office.run(removal.retire, office.first)


def test_a_site_that_may_alone_have_a_restored_regions_changes_is_not_retired(office):
    left, silent, _ = office.housing
    move_the_regions_node(office, left, office.first)
    lose = by_restore(office, REGION)
    office.stop(left, silent)
    with pytest.raises(OutcomeUnknown):
        office.run(lose())
    with pytest.raises(Conflict, match=f"{left} may be the last to have a change"):
        office.run(removal.retire, left)
    office.start(silent)
    office.world.run_for(30)
    office.run(removal.retire, left)


@pytest.mark.parametrize("fate", ["returns", "given up"])
@pytest.mark.usefixtures("no_gate")
def test_a_rebooted_region_that_awaits_the_leaving_site_can_be_freed_either_way(make_office, fate):
    """The region once stood at two sites, so either could have confirmed a change alone."""
    office = make_office(sites=4, regions=2)
    fleet, (stays, left) = office.fleet, office.fleet.groups[REGION].housing
    move_the_regions_node(office, left, "site-003")
    project_id = fleet.new_tenant("early").project_id
    office.stop(left)
    for node in (nodes := fleet.nodes(REGION)):
        node.power_off()
    for node in nodes:
        node.start()
    office.world.run_for(60)
    assert search_of(fleet.leader(REGION).program.homes.local).silent == (left,)
    with pytest.raises(Conflict, match=f"{left} may be the last to have a change.*--give-up-data"):
        office.run(removal.retire, left)

    if fate == "returns":
        office.start(left)
        office.world.run_for(15)
        office.stop(left)
    else:
        # The region learns of it at once, but can record it only once it has gone on.
        with pytest.raises(OutcomeUnknown, match="skerry fleet publish"):
            office.run(removal.retire, left, give_up_data=True)
        office.world.run_for(5)
    assert office.run(removal.retire, left) == []
    assert is_retired(office, left)
    assert not is_restoring(fleet.leader(REGION).program.homes.local)
    fleet.admin.at(stays).get(f"/identity/v3/projects/{project_id}").expect(200)


def test_one_full_node_at_each_other_site_keeps_no_keeper_from_retiring(office):
    fleet = office.fleet
    for site in {*fleet.sites} - {office.first, office.second}:
        fleet.leader(site).program.shelf.room_bytes = lambda: 0
    office.stop(office.first)
    office.run(removal.retire, office.first)
    assert len(holding_sites(fleet, office.image) - {office.first}) == 2
