"""A hub of one server: one voter, and a keeper at its parent."""

import pytest

from simulation.checks.usage import QUERY
from skerry.agent.fake import FakeHypervisor
from skerry.compute.site.host_admin import HostAdmin
from skerry.operator.repair.backups import restore_from_archives
from skerry.operator.repair.hubs import set_parent
from skerry.operator.repair.replicas import vouch
from skerry.quota.rights import read_rights
from skerry.runtime.errors import Unavailable
from skerry.store.snapshot import read_snapshot
from tests.hubs.hub import HUB, PARENT


@pytest.fixture
def hub(make_hub):
    return make_hub(1)


def lose_the_disk(hub):
    hub.reboot(*hub.nodes, disk=lambda drive: drive.wipe())


def restore(hub, *given_up):
    hub.office.run(lambda crew: crew.statuses(HUB))  # A real command begins with no stale link.
    hub.office.run(restore_from_archives, HUB, given_up, from_parent=True)


def test_a_write_survives_the_loss_of_its_disk_the_moment_after_its_answer(hub):
    server_id = hub.launch()
    assert hub.rename_s(server_id, "last") >= hub.round_trip_s
    lose_the_disk(hub)
    hub.world.run_for(20)
    assert "--from-parent" in hub.nodes[0].program.store.replica.status().recovering
    assert hub.tenant.show(server_id).status != 404
    restore(hub)
    assert hub.name_of(server_id) == "last"
    hub.until_whole()
    hub.launch()


def test_it_serves_through_a_cut_and_a_power_cut_and_then_fills_its_parent_in(hub):
    first = hub.launch()
    hub.fleet.cut(HUB)
    assert hub.rename_s(first, "cut") < 2.5
    assert hub.rename_s(first, "still cut") < hub.round_trip_s
    assert "on one disk" in hub.replica.status().at_parent[0]
    hub.reboot(*hub.nodes, hub.agent)
    assert hub.name_of(first) == "still cut"
    second = hub.launch()
    hub.fleet.heal()
    hub.until_whole()
    assert not hub.replica.view.restored_at
    lose_the_disk(hub)
    restore(hub)
    assert (hub.name_of(first), hub.name_of(second)) == ("still cut", "vm")


def test_an_old_disk_catches_up_from_the_parent_before_it_answers(hub):
    server_id = hub.launch()
    image = hub.nodes[0].drive.image()
    hub.rename_s(server_id, "later")
    hub.reboot(*hub.nodes, disk=lambda drive: drive.restore(image))
    assert hub.name_of(server_id) == "later"
    hub.until_whole()
    assert not hub.replica.view.restored_at


@pytest.mark.parametrize("reboots", [1, 2])
def test_a_disk_that_went_back_in_a_cut_is_found_out_at_the_heal(hub, reboots):
    server_id = hub.launch()
    hub.tenant.wait_for(server_id, "ACTIVE")
    hub.world.run_for(5)
    images = {each: each.drive.image() for each in (*hub.nodes, hub.agent)}
    hub.rename_s(server_id, "only-at-the-parent")
    keeper = hub.far_node
    hub.fleet.cut(HUB)
    for process, image in images.items():
        process.power_off()
        process.drive.restore(image)
    for _ in range(reboots):
        hub.reboot(*images)
        hub.launch()
    hub.fleet.heal()
    hub.world.run_until(lambda: hub.replica.view.restored_at, 30, "a recount")
    hub.world.run_for(10)
    (trouble,) = hub.replica.status().at_parent
    file = trouble.rpartition(" ")[2].removesuffix(".")
    kept = read_snapshot(bytes(keeper.drive.file(file))).values
    assert keeper.name in trouble
    assert any(b"only-at-the-parent" in value for value in kept.values())
    keeper.drive.unlink(file)
    hub.until_whole()


def test_its_keeper_moves_off_a_dead_node_and_a_restore_hears_every_node(hub):
    former = hub.far_node
    former.power_off()
    server_id = hub.launch()
    hub.world.run_for(5)
    hub.until_whole()
    assert hub.far_node is not former
    lose_the_disk(hub)
    with pytest.raises(Unavailable, match=former.name):
        restore(hub)
    former.start()
    hub.world.run_for(10)
    restore(hub)
    assert hub.name_of(server_id) == "vm"


def test_a_dead_parent_is_replaced_with_one_command(hub):
    for node in hub.fleet.nodes(PARENT):
        node.power_off()
    server_id = hub.launch()
    parent = hub.office.run(set_parent, [HUB], None)[HUB]
    hub.office.desk.share_map(HUB)
    hub.until_whole()
    assert hub.far_node.identity.site == parent != PARENT
    lose_the_disk(hub)
    restore(hub)
    assert hub.name_of(server_id) == "vm"


def go_back(hub, image):
    hub.reboot(*hub.nodes, disk=lambda drive: drive.restore(image))


@pytest.mark.parametrize("dead", ["", PARENT, "region-01"])
def test_a_disk_from_before_a_change_of_parent_catches_up_from_the_new_one(hub, dead):
    server_id = hub.launch()
    image = hub.nodes[0].drive.image()
    hub.office.run(set_parent, [HUB], "site-002")
    hub.until_whole()
    hub.rename_s(server_id, "moved")
    hub.world.run_for(5)
    hub.office.stop(*filter(None, [dead]))
    hub.office.desk._learnt.pop(hub.nodes[0].name)  # Its map goes back too.
    go_back(hub, image)
    assert hub.name_of(server_id) == "moved"


@pytest.mark.parametrize("is_vouched_for", [False, True])
def test_it_awaits_its_keeper_while_the_rest_of_the_parent_answers(hub, is_vouched_for):
    server_id, keeper = hub.launch(), hub.far_node
    image = hub.nodes[0].drive.image()
    hub.rename_s(server_id, "later")
    keeper.power_off()
    go_back(hub, image)
    hub.world.run_for(30)
    assert keeper.name in hub.nodes[0].program.store.replica.status().recovering
    if is_vouched_for:
        hub.office.run(vouch, HUB, accept_loss=False)
        hub.until_whole()
        hub.world.run_for(60)
    keeper.start()
    if is_vouched_for:
        hub.world.run_until(
            lambda: hub.fleet.current_leader(HUB) and "set-aside" in str(hub.replica.status()), 60
        )
        assert hub.replica.view.restored_at
    else:
        assert hub.name_of(server_id) == "later"


def test_a_sound_disk_loses_nothing_to_a_node_that_compares_late(hub):
    server_id = hub.launch()
    other = next(node for node in hub.fleet.nodes(PARENT) if node is not hub.far_node)
    other.power_off()
    for name in ("first", "second"):
        hub.reboot(*hub.nodes)
        assert hub.name_of(server_id)
        hub.until_whole()
        hub.rename_s(server_id, name)
    other.start()
    hub.world.run_until(lambda: not hub.replica.raft.log.config.gaps, 60)
    assert not hub.replica.view.restored_at and not hub.replica.status().at_parent


def test_a_restore_hears_a_former_parent_that_may_have_the_newest_copy(hub):
    server_id = hub.launch()
    hub.office.run(set_parent, [HUB], "site-002")
    hub.until_whole()
    hub.rename_s(server_id, "moved")
    lose_the_disk(hub)
    hub.office.run(set_parent, [HUB], PARENT)
    hub.office.stop("site-002")
    with pytest.raises(Unavailable, match="site-002/node"):
        restore(hub)
    hub.office.start("site-002")
    hub.world.run_for(10)
    restore(hub)
    assert hub.name_of(server_id) == "moved"


def spend_all(tenant, site):
    count = 0
    while tenant.at(site).launch(site=site).status == 202:
        count += 1
    return count


@pytest.mark.parametrize("after_s", [0, 5])
def test_it_pays_no_rights_that_its_parent_has_not_seen_it_pay(hub, after_s):
    tenant = hub.fleet.new_tenant("limited", instances=10)
    for server_id in [tenant.at(HUB).boot(site=HUB) for _ in range(10)]:
        tenant.at(HUB).destroy(server_id).expect(204)
    hub.world.run_for(1)
    hub.office.stop(PARENT)
    hub.world.run_for(after_s)
    images = {each: each.drive.image() for each in (*hub.nodes, hub.agent)}
    # Its region would otherwise have shown the loss, if that were over 2 s old.
    hub.world.internet.blocked.update(
        (hub.nodes[0].name, n.name) for n in hub.fleet.nodes("region-01")
    )
    elsewhere = spend_all(tenant, "site-002")
    for process, image in images.items():
        process.power_off()
        process.drive.restore(image)
    hub.world.internet.heal()
    hub.office.start(PARENT)
    hub.world.run_for(10)
    hub.reboot(*images)
    hub.until_whole()
    hub.world.run_for(10)
    assert elsewhere + spend_all(tenant, HUB) == 10


def test_alone_it_still_fetches_rights_and_it_pays_once_its_parent_is_back(hub):
    tenant = hub.fleet.new_tenant("limited", instances=4)
    hub.office.stop(PARENT)
    hub.world.run_for(5)
    for server_id in [tenant.at(HUB).boot(site=HUB) for _ in range(4)]:
        tenant.at(HUB).destroy(server_id).expect(204)
    hub.world.run_for(1)
    tenant.at("site-002").launch(site="site-002").expect(503)
    hub.office.start(PARENT)
    hub.until_whole()
    hub.world.run_for(10)
    assert spend_all(tenant, "site-002") == 4


def test_a_bill_does_not_pass_over_what_a_lost_machine_did_alone(hub):
    hub.fleet.cut(HUB)
    hub.tenant.wait_for(hub.launch(), "ACTIVE")
    hub.world.run_for(20)
    hub.agent.power_off()
    hub.agent.drive.wipe()
    lose_the_disk(hub)
    hub.fleet.heal()
    restore(hub)
    hub.world.run_for(30)
    usage = f"/compute/v2.1/os-simple-tenant-usage?{QUERY}&availability_zone={HUB}"
    hub.fleet.admin.get(usage).expect(503)


def test_the_disk_from_before_a_restore_gives_way_to_it(hub):
    server_id = hub.launch()
    hub.fleet.cut(HUB)
    hub.rename_s(server_id, "alone")
    image = hub.nodes[0].drive.image()
    hub.agent.power_off()
    hub.agent.drive.wipe()
    lose_the_disk(hub)
    hub.fleet.heal()
    hub.agent.start()
    restore(hub)
    hub.until_whole()
    hub.world.run_for(5)
    operator = hub.fleet.operator
    admin = HostAdmin(operator.program)
    operator.run(admin.accept_disk(None, operator.run(admin.find(None, f"{HUB}-host-01")).host))
    hub.world.run_for(5)
    hub.rename_s(server_id, "restored")
    hub.reboot(*hub.nodes, disk=lambda drive: drive.restore(image))
    assert hub.name_of(server_id) == "restored"


def test_alone_it_strands_only_the_rights_that_it_holds_and_is_named_for_them(hub):
    tenant = hub.fleet.new_tenant("limited", instances=12)
    tenant.at(HUB).destroy(tenant.at(HUB).boot(site=HUB)).expect(204)
    hub.world.run_for(1)

    def rights_at(site):
        return read_rights(hub.fleet.leader(site).program.homes.local, tenant.project_id)

    free = 12 - rights_at(PARENT).idle.instances
    hub.office.stop(PARENT)
    hub.world.run_for(5)
    assert rights_at(HUB).centre.site == HUB
    held, launched, ends_at = rights_at(HUB).idle.instances, 0, hub.world.now + 40
    while hub.world.now < ends_at:
        reply = tenant.at("site-002").launch(site="site-002").expect(202, 503)
        launched += reply.status == 202
        hub.world.run_for(0.2)
    assert (rights_at(HUB).idle.instances, launched) == (held, free - held) and launched
    assert HUB in reply.body.decode()


def rebuild_after_losing_the_machine(hub, server_id, *given_up):
    hub.agent.power_off()
    hub.agent.drive.wipe()
    hub.fleet.hypervisors[HUB] = FakeHypervisor(hub.fleet.layout.host_specs(HUB))
    lose_the_disk(hub)
    hub.agent.start()
    restore(hub, *given_up)
    operator = hub.fleet.operator
    admin = HostAdmin(operator.program)
    operator.run(admin.accept_disk(None, operator.run(admin.find(None, f"{HUB}-host-01")).host))
    hub.world.run_for(10)
    image_id = hub.tenant.show(server_id).expect(200).server["image"]["id"]
    return hub.tenant.act(server_id, "rebuild", {"imageRef": image_id})


@pytest.mark.parametrize("gives_a_node_up", [False, True])
def test_its_servers_are_rebuilt_while_another_site_is_cut_if_its_whole_log_is_back(
    hub, gives_a_node_up
):
    hub.tenant.wait_for(server_id := hub.launch(), "ACTIVE")
    hub.fleet.cut("site-003")
    other = next(node.name for node in hub.fleet.nodes(PARENT) if node is not hub.far_node)
    reply = rebuild_after_losing_the_machine(hub, server_id, *[other] * gives_a_node_up)
    reply.expect(503 if gives_a_node_up else 202)


def test_a_later_restore_from_a_file_waits_for_its_recount(hub):
    hub.tenant.wait_for(server_id := hub.launch(), "ACTIVE")
    rebuild_after_losing_the_machine(hub, server_id).expect(202)
    hub.world.run_for(10)
    hub.fleet.cut("site-003")
    hub.nodes[0].call(hub.replica.admit_loss, "as after any other restore")
    hub.world.run_for(10)
    assert not read_rights(hub.nodes[0].program.homes.local, hub.tenant.project_id).was_covered


def test_alone_a_restored_hub_declares_nothing_to_a_recount(hub):
    hub.tenant.wait_for(hub.launch(), "ACTIVE")
    hub.office.stop(PARENT)
    hub.world.run_for(5)
    hub.nodes[0].call(hub.replica.admit_loss, "its parent's copy lacks this epoch")
    hub.world.run_for(20)

    def rights():
        return read_rights(hub.nodes[0].program.homes.local, hub.tenant.project_id)

    assert rights().inherited and rights().declared is None
    hub.office.start(PARENT)
    hub.world.run_until(lambda: not rights().inherited, 60)
