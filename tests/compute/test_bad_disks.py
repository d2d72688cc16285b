"""What tenants see of a site whose disks fill up or forget."""

import pytest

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
        assert shown == [200, 200, 200]
    assert {server["id"] for server in tenant.list().json["servers"]} == {kept, lost, later}
    assert tenant.launch(site=SITE).status == 403


@pytest.mark.parametrize("is_lost", [False, True], ids=["commit kept", "commit lost"])
def test_a_launch_that_ran_unanswered_is_not_refused_when_it_is_sent_again(fleet, is_lost):
    world, entry = fleet.world, fleet.leader("site-001")
    tenant, nodes = fleet.tenant.at(entry), fleet.nodes(SITE)
    tenant.boot(site=SITE)
    behind = fleet.followers(SITE)[0]
    absent, emptied = fleet.leader(SITE), fleet.followers(SITE)[1]
    world.run_for(1)
    if is_lost:
        behind.kill()
    names = [node.name for node in nodes]
    others = [node.name for group in ("site-001", "site-003") for node in fleet.nodes(group)]
    region = [node.name for node in fleet.nodes("region-01")]
    world.internet.block(names, others + region)
    launch = tenant.begin_launch(site=SITE, name="unanswered")
    local = fleet.tenant.at(absent)
    world.run_for(1)
    listed = local.list(f"availability_zone={SITE}").json["servers"]
    (made,) = (server for server in listed if server["name"] == "unanswered")
    local.wait_for(made["id"], "ACTIVE", within_s=1)

    absent.kill()
    emptied.kill()
    if not is_lost:
        behind.kill()
    # The site stays away from its region, so after a loss it doubts the token.
    world.internet.heal()
    world.internet.partition(names, region)
    accept_loss(fleet, behind, emptied)
    reply = launch.result()
    world.run_for(20)
    hosts, hypervisor = fleet.layout.host_specs(SITE), fleet.hypervisors[SITE]
    (guest,) = filter(None, (hypervisor.guest(host.name, made["id"]) for host in hosts))
    assert reply.status in ((202, 504) if is_lost else (202,)), f"{reply}, but there is {guest}"
