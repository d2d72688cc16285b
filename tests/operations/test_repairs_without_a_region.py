"""A site's repair takes effect while a region is down."""

from contextlib import suppress

from simulation.fleet import COMPUTE
from simulation.fleet.fleet import PASSWORD
from skerry.directory.placement import home_of
from skerry.operator.repair import removal, replicas
from skerry.runtime.errors import OutcomeUnknown
from tests.lab.waiting import eventually
from tests.operations.desk import free_address

SITE, REGION = "site-001", "region-01"


def test_a_dead_regions_repair_holds_up_no_other_revocation(make_office):
    office, dead = make_office(sites=4, regions=2), "region-02"
    fleet, machine, topology = office.fleet, office.crew.register.machine, office.crew.rpc.topology
    site = next(name for name in fleet.sites if home_of(topology, name).name != dead)
    tenant = fleet.anonymous.at(node := f"{site}/node-1").login("demo", PASSWORD, "demo")
    office.stop(dead)
    office.run(replicas.replace_machine, machine(f"{dead}/node-1"))
    with suppress(OutcomeUnknown):
        office.run(removal.revoke, [machine(node)])
    fleet.world.run_for(10)
    assert tenant.at(max({*fleet.sites} - {site})).get(f"{COMPUTE}/flavors").status != 200


def test_a_node_that_is_replaced_while_its_region_is_down_signs_good_tokens(make_desk, tmp_path):
    """In a lab, as the simulator plays the enrolment, and gives a new machine the old one's key."""
    desk, node = make_desk(sites=1), f"{SITE}/node-3"
    desk.lab.kill(REGION, node)
    api = f"http://{free_address()}"
    desk.run("group", "replace", node, "--address", free_address(), "--api", api, "--yes")
    desk.spawn("fleet", "serve", log=(log := tmp_path / "serve.log"))
    eventually(lambda: "listening" in log.read_text())
    desk.attempt("enrol", tmp_path / "new", stdin=desk.run("fleet", "token", node)[node])
    desk.spawn("node", "run", tmp_path / "new/skerry.toml", log=tmp_path / "new.log")
    desk.until_well(SITE)
    anonymous, demo = desk.fleet.admin._replace(token="").at(api), desk.lab.cluster["demo"]
    client = eventually(lambda: anonymous.log_in(**demo))
    assert client.at(desk.fleet.api(SITE)).get(f"{COMPUTE}/flavors").status == 200
