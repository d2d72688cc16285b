"""The operator's tools lose no image or address, and leave no snapshot unfinished."""

from contextlib import suppress

from simulation.fleet import COMPUTE
from simulation.fleet.fleet import PASSWORD
from simulation.fleet.images import IMAGES
from skerry.agent.fake import SNAPSHOT_S
from skerry.compute.orders import SettingsChange
from skerry.compute.site.host_admin import HostAdmin
from skerry.directory.taking_back import Word
from skerry.operator.repair import removal, replicas
from skerry.runtime.errors import Conflict, OutcomeUnknown
from tests.images.owner import download, holders, holding_sites, uploaded, wait_for_status
from tests.images.test_second_site import give_room
from tests.images.test_snapshots import snapshot
from tests.operations.simulated import by_restore

SITE, REGION = "site-001", "region-01"


def site_to_retire(fleet):
    return min({*fleet.sites} - {*fleet.groups[REGION].housing})


def kept_image(fleet, site):
    """With its other keeper."""
    image = uploaded(fleet.tenant.at(site))
    fleet.world.run_until(lambda: len(holders(fleet, image)) == 6)
    (other,) = holding_sites(fleet, image) - {site}
    return image, other


def log_in(fleet, at):
    return fleet.anonymous.at(at).login("demo", PASSWORD, "demo")


def replace_node(office, node):
    office.run(replicas.replace_machine, office.crew.register.machine(node.name))
    node.kill()
    node.drive.wipe()
    office.desk.enrol(office.crew, node.name).start()


def test_replacing_a_lone_sites_nodes_in_turn_keeps_its_images(make_office):
    office = make_office(sites=1)
    fleet, image = office.fleet, uploaded(office.fleet.tenant)
    with suppress(Conflict, OutcomeUnknown):
        for node in fleet.nodes(SITE):
            replace_node(office, node)
            fleet.world.run_until(lambda node=node: node.program)
            node.program.shelf.room_bytes = lambda: 0  # Its copy is slower than the operator.
            office.run(lambda crew: crew.publish())
            office.run(lambda crew: crew.until_well(SITE))
    assert holders(fleet, image)


def test_a_restored_site_gives_out_no_address_of_another_site(make_office):
    office = make_office(sites=2)
    fleet, hosts = office.fleet, HostAdmin(office.crew.operator.homes)

    def give(site, network):
        fleet.operator.run(hosts.configure(None, site, SettingsChange(network=network)))

    def new_address(site):
        server = fleet.tenant.show(fleet.tenant.boot(site=site, networks="auto")).server
        return server["addresses"][site][0]["addr"]

    give(SITE, "172.16.0.0/29")
    lose = by_restore(office, SITE)
    give(SITE, "172.17.0.0/24")
    give("site-002", "172.16.0.0/29")
    taken = {new_address("site-002") for _ in range(5)}
    office.run(lose())
    fleet.world.run_for(10)
    assert new_address(SITE) not in taken


def test_the_doctor_fails_no_snapshot(make_fleet):
    fleet = make_fleet(sites=1)
    tenant, server_id = fleet.tenant, fleet.tenant.boot(site=SITE)
    for delay_ms in range(-40, 20, 4):
        image = snapshot(tenant, server_id).json["image_id"]
        fleet.world.run_for(SNAPSHOT_S + delay_ms / 1000)
        fleet.operator.run(HostAdmin(fleet.operator.program).cross_check(None, SITE))
        wait_for_status(tenant, image, "active")
        fleet.world.run_for(6)
        actions = tenant.get(f"{COMPUTE}/servers/{server_id}/os-instance-actions").json
        assert actions["instanceActions"][0]["message"] is None


def test_a_site_with_no_leader_is_passed_over_as_the_next_keeper(make_office):
    office = make_office(sites=4, regions=1)
    fleet, lost, topology = office.fleet, site_to_retire(office.fleet), office.crew.rpc.topology
    _, keeper = kept_image(fleet, lost)
    near = next(site for site in topology.served_around(keeper) if site not in (lost, keeper))
    office.stop(lost)
    fleet.world.run_for(30)  # The region does without that trustee by then.
    for node in fleet.nodes(near)[1:]:
        node.kill()
    fleet.world.run_for(5)
    office.run(removal.retire, lost)


def test_a_retired_sites_snapshot_ends(make_office):
    office = make_office(sites=4, regions=1)
    fleet, lost = office.fleet, site_to_retire(office.fleet)
    tenant = log_in(fleet, fleet.groups[REGION].housing[0])
    server_id = tenant.boot(site=lost)
    fleet.agent(lost).pause()
    image = snapshot(tenant, server_id).json["image_id"]
    office.stop(lost)
    office.run(removal.retire, lost)
    fleet.world.run_for(180)
    assert tenant.get(f"{IMAGES}/{image}").status == 404


def test_taking_a_region_back_keeps_an_image_whose_keepers_have_retired(make_office):
    office = make_office(sites=5, regions=1)
    fleet, housing = office.fleet, office.fleet.groups[REGION].housing
    give_room(fleet, housing, 0)
    image, second = kept_image(fleet, first := site_to_retire(fleet))
    give_room(fleet, housing, 1 << 30)
    lose = by_restore(office, REGION)
    for site in (first, second):
        office.stop(site)
        office.run(removal.retire, site)
    office.run(lose(), word=Word(given_up=housing))
    fleet.world.run_for(20)
    assert download(log_in(fleet, housing[0]), image).status == 200
