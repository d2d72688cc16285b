from simulation.fleet.fleet import PASSWORD
from skerry.directory.membership import Memberships

DAY_S = 86_400
CUT = "site-004"


def skip_days(fleet, days):
    """Both clocks move on. A month of heartbeats would take hours to simulate."""
    processes = list(fleet.world.processes.values())
    for process in processes:
        process.pause()
    fleet.world.run_for(days * DAY_S)
    for process in processes:
        process.resume()
    fleet.world.run_for(15)


def test_a_site_cut_off_for_thirty_days_still_works_and_rejoins(make_fleet):
    fleet = make_fleet(sites=4)
    tenant = fleet.new_tenant("islander", cores=8).at(CUT)
    kept, replaced = tenant.boot(2, CUT), tenant.boot(2, CUT)
    fleet.world.run_for(6)
    fleet.cut(CUT)
    for _ in range(3):
        skip_days(fleet, 10)
        tenant.show(kept).expect(401)
        for node in fleet.nodes(CUT):
            node.power_off()
            node.start()
        fleet.wait_until_serving()
        tenant = tenant.login("islander", PASSWORD, "islander")
        tenant.destroy(replaced).expect(204)
        fleet.world.run_for(1)
        replaced = tenant.boot(2, CUT)

    fleet.admin = fleet.admin.login("admin", PASSWORD, "admin")
    newcomer = fleet.new_tenant("newcomer")
    memberships = Memberships(fleet.operator.program)
    fleet.operator.run(memberships.change(None, "site-002", lambda g: g.revoking("site-002/agent")))
    fleet.heal()
    fleet.world.run_for(10)

    newcomer.at(CUT).boot(1, CUT)
    assert not fleet.leader(CUT).program.homes.topology.admits(fleet.agent("site-002").identity)
    listed = tenant.at("site-001").list().expect(200).json["servers"]
    assert {row["id"]: row["status"] for row in listed} == {kept: "ACTIVE", replaced: "ACTIVE"}
    tenant.at("site-001").boot(4, "site-001")
    tenant.at("site-001").launch(1, "site-001").expect(403)
