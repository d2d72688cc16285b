"""Only an admin sees hosts, also in a refusal."""

from simulation.fleet.client import COMPUTE

SITE = "site-003"


def test_a_site_that_waits_for_its_hosts_names_one_only_to_an_admin(fleet):
    server_id = fleet.tenant.boot(site=SITE)
    server = fleet.tenant.get(f"{COMPUTE}/servers/{server_id}").json["server"]
    launch = {"name": "vm", "flavorRef": "c1", "imageRef": server["image"]["id"]}
    launch |= {"networks": "none", "availability_zone": SITE}
    for process in (*fleet.nodes(SITE), fleet.agent(SITE)):
        process.power_off()
    for node in fleet.nodes(SITE):
        node.start()
    fleet.world.run_for(8)
    for client, may_see in (fleet.tenant, False), (fleet.admin, True):
        stop = client.act(server_id, "os-stop")
        for reply in stop, client.post(f"{COMPUTE}/servers", {"server": launch}):
            assert (f"{SITE}-host" in reply.expect(503).body.decode()) == may_see
