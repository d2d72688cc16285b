"""Nodes that were revoked while they were away do not take their return for a cut."""

import pytest

from simulation.fleet.fleet import PASSWORD
from skerry.directory.acceptance import LASTS_S
from skerry.net.revocation import REVOKED
from tests.lab.waiting import eventually

SITE = "site-004"
PAIR = (f"{SITE}/node-2", f"{SITE}/node-3")


@pytest.mark.parametrize("teller", ["its group", "a region", "nobody"])
def test_a_revoked_majority_that_returns_acknowledges_nothing(make_office, teller):
    office = make_office(sites=4)
    fleet, tenant = office.fleet, office.fleet.new_tenant("returning")
    server = tenant.at(SITE).boot(1, SITE)
    for name in PAIR:
        fleet[name].kill()

    async def revoke(crew):
        for name in PAIR:
            crew.save(crew.group(SITE).revoking(name))
        await crew.brief(SITE)
        await crew.publish()

    office.run(revoke)
    office.world.run_for(5)
    if teller != "a region":
        fleet.cut(SITE)
    if teller != "its group":
        fleet[f"{SITE}/node-1"].kill()
    for name in PAIR:
        fleet[name].start()
    office.world.run_for(10)
    for name in PAIR:
        tenant.at(name).destroy(server).expect(503)
        fleet.anonymous.at(name).try_login("returning", PASSWORD, "returning").expect(503)


@pytest.mark.parametrize(("sender", "generation"), [("site-001", 0), ("region-01", -1)])
def test_another_sites_word_or_one_of_an_earlier_certificate_stops_nobody(
    make_fleet, sender, generation
):
    fleet = make_fleet(sites=4)
    teller = fleet.leader(sender)
    for node in fleet.nodes(SITE):
        teller.call(teller.program.homes.rpc.send, node.name, REVOKED, generation)
    fleet.world.run_for(5)
    fleet.tenant.at(SITE).boot(1, SITE)


@pytest.mark.slow
def test_a_node_that_was_told_starts_again_only_once_it_has_rejoined(desk):
    name = "site-002/node-3"
    config = desk.folder.config(name)
    desk.lab.kill(name)
    desk.run("revoke", name, "--yes")
    desk.lab.start(name)
    eventually(lambda: "is revoked" in desk.attempt("node", "run", config, "--check").stderr)
    desk.rejoin(name)
    desk.until_well("site-002")


@pytest.mark.parametrize("has_restarted", [True, False])
def test_nodes_that_reach_no_host_and_no_region_only_read(make_fleet, has_restarted):
    fleet = make_fleet(sites=4)
    tenant, nodes = fleet.tenant.at(SITE), fleet.nodes(SITE)
    server = tenant.boot(1, SITE)
    fleet.agent(SITE).kill()  # As if it had rejoined the machines that replace these.
    fleet.cut(SITE)
    for node in nodes if has_restarted else ():
        node.power_off()
    for node in nodes if has_restarted else ():
        node.start()
    fleet.world.run_for(3 if has_restarted else LASTS_S)
    for node in nodes:
        assert b"may have been replaced" in tenant.at(node).destroy(server).expect(503).body
        fleet.anonymous.at(node).try_login("demo", PASSWORD, "demo").expect(503)
        tenant.at(node).show(server).expect(200)

    fleet.agent(SITE).start()
    fleet.world.run_for(3)
    for node in nodes:
        fleet.anonymous.at(node).try_login("demo", PASSWORD, "demo").expect(201)
    tenant.destroy(server).expect(204)


@pytest.mark.parametrize("was_leader", [False, True], ids=["follower", "leader"])
def test_a_node_that_restarts_is_accepted_for_as_long_as_its_group_is(make_fleet, was_leader):
    fleet = make_fleet(sites=4)
    fleet.world.run_for(5)
    fleet.agent(SITE).kill()
    fleet.cut(SITE)
    cut_at = fleet.world.now
    fleet.world.run_for(5)
    node = next(n for n in fleet.nodes(SITE) if (n is fleet.leader(SITE)) == was_leader)
    node.kill()
    node.start()
    fleet.world.run_for(1)
    fleet.anonymous.at(node).try_login("demo", PASSWORD, "demo").expect(201)
    fleet.world.run_for(cut_at + LASTS_S - fleet.world.now)
    for node in fleet.nodes(SITE):
        fleet.anonymous.at(node).try_login("demo", PASSWORD, "demo").expect(503)


def test_a_site_with_no_agent_takes_writes_while_a_region_answers(make_fleet):
    fleet = make_fleet(sites=4)
    server = fleet.tenant.at(SITE).boot(1, SITE)
    fleet.agent(SITE).kill()
    fleet.world.run_for(4 * LASTS_S)
    fleet.tenant.at(SITE).destroy(server).expect(204)


def test_a_cut_site_that_awaits_a_dead_node_names_that_and_not_its_hosts(make_fleet):
    fleet = make_fleet(sites=4, hosts=2)
    *others, dead = fleet.nodes(SITE)
    fleet.tenant.at(SITE).boot(1, SITE)
    fleet.cut(SITE)
    for node in (*others, dead):
        node.power_off()
    for node in others:
        node.start()
    fleet.world.run_for(20)
    said = fleet.tenant.at(others[0]).launch(1, SITE).expect(503).body
    assert dead.name.encode() in said and b"may have been replaced" not in said
