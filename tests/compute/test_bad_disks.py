"""What tenants see of a site whose disks fill up or forget."""

from skerry.store import leadership
from skerry.store.operations import VOUCH, Vouch

SITE = "site-002"


def test_a_node_that_its_full_disk_holds_back_shows_servers_through_the_others(fleet, monkeypatch):
    monkeypatch.setattr(leadership, "MAX_UNACKNOWLEDGED_BYTES", 1000)
    full = fleet.followers(SITE)[0]
    full.drive.full = True
    server_ids = [fleet.tenant.at(fleet.leader(SITE)).boot(site=SITE) for _ in range(4)]
    fleet.world.run_for(1)
    began_at = fleet.world.now
    assert fleet.tenant.at(full).show(server_ids[-1]).server["status"] == "ACTIVE"
    assert fleet.world.now - began_at < 1


def accept_loss(fleet, behind, emptied):
    """With every node of the group stopped."""
    emptied.drive.wipe()
    behind.start()
    emptied.start()
    fleet.world.run_for(3)
    rpc = fleet.operator.program.rpc
    fleet.operator.run(rpc.call(emptied.name, VOUCH, Vouch(accept_loss=True), 5.0))


def test_after_an_accepted_loss_every_node_agrees_and_the_lost_guest_keeps_its_quota(fleet):
    tenant = fleet.new_tenant("small", instances=3).at("site-001")
    kept = tenant.boot(site=SITE)
    fleet.world.run_for(1)
    behind = fleet.leader(SITE)
    behind.kill()
    lost = tenant.boot(site=SITE)
    absent = fleet.leader(SITE)
    (emptied,) = (node for node in fleet.nodes(SITE) if node not in (behind, absent))
    absent.kill()
    emptied.kill()
    accept_loss(fleet, behind, emptied)
    fleet.world.run_for(20)

    later = tenant.boot(site=SITE)
    absent.start()
    fleet.wait_until_serving()
    fleet.world.run_for(10)
    for node in fleet.nodes(SITE):
        shown = [tenant.at(node).show(server_id).status for server_id in (kept, lost, later)]
        assert shown == [200, 404, 200]
    assert {server["id"] for server in tenant.list().json["servers"]} == {kept, later}
    assert tenant.launch(site=SITE).status == 403
