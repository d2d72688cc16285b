"""A region that goes back in time gives nothing out twice, and waits for no cut site."""

from functools import partial

import pytest

from simulation.fleet import COMPUTE
from simulation.knobs import deposits_lost
from skerry.compute.server_groups.pin_sweeping import SWEEP_AFTER_S
from skerry.models.directory import Mark, OwnEntry
from skerry.models.quota import Account, Ledger, Rights
from skerry.models.recovery import Deposit, DepositedRow, Trustees
from skerry.models.servers import AffinityPin, KeyClaim
from skerry.recovery import DEPOSITS
from skerry.recovery.deposits import trustee
from skerry.recovery.deposits.service import REVIEW_EVERY_S
from tests.compute.test_groups import boot_member, site_of
from tests.compute.test_placement import begin_member, new_group
from tests.quota.probes import fill, remove
from tests.quota.test_repair import give_up_sites
from tests.quota.test_restored_ledgers import stall_feeds
from tests.quota.test_restored_projects import (
    REGION,
    by_accepted_loss,
    by_restore,
    holds_row,
    tenant_homed_in,
)

CUT, OTHER = "site-004", "site-005"


def reboot(fleet, *groups, images=()):
    nodes = [node for group in groups for node in fleet.nodes(group)]
    for node in nodes:
        node.power_off()
    for node, image in images:
        node.drive.restore(image)
    for node in nodes:
        node.start()


def images_of(fleet, *groups):
    return [(node, node.drive.image()) for group in groups for node in fleet.nodes(group)]


def by_reboot(fleet, region):
    return partial(reboot, fleet, region)


def by_old_disks(fleet, region):
    return partial(reboot, fleet, region, images=images_of(fleet, region))


every_way = pytest.mark.parametrize(
    "prepare", [by_reboot, by_old_disks, by_restore, by_accepted_loss]
)


def store_of(fleet, group):
    return fleet.leader(group).program.homes.local


def trustees(fleet):
    return store_of(fleet, REGION).get(Trustees, REGION).sites


def each_node(fleet, groups, action):
    for group in groups:
        for node in fleet.nodes(group):
            getattr(node, action)()


@pytest.fixture
def fleet(make_fleet):
    fleet = make_fleet(sites=5)
    fleet.world.run_for(2)
    return fleet


@every_way
def test_it_pays_exactly_what_a_cut_site_does_not_hold(fleet, prepare):
    go_back = prepare(fleet, REGION)
    tenant, unused = fleet.new_tenant("web", cores=12), fleet.new_tenant("unused", cores=3)
    tenant.at(CUT).launch(8, CUT).expect(202)
    fleet.cut(CUT)
    go_back()
    fleet.world.run_for(12)
    assert len(fill(unused, OTHER)) == 3
    fleet.admin.set_limits(unused.project_id, cores=1).expect(200)
    fleet.admin.set_limits(tenant.project_id, cores=13).expect(200)
    assert len(fill(tenant, OTHER, until=503)) == 5
    fleet.heal()
    fleet.world.run_for(10)
    assert fill(tenant, CUT) == []


@every_way
def test_new_keys_and_groups_go_on_and_a_cut_site_keeps_its_own(fleet, prepare):
    here, there = fleet.tenant.at(OTHER), fleet.tenant.at(CUT)
    old, new = (new_group(fleet.tenant, "affinity") for _ in range(2))
    go_back = prepare(fleet, REGION)
    boot_member(there, old, availability_zone=CUT)
    first = there.launch(key="old").expect(202).id
    fleet.cut(CUT)
    go_back()
    fleet.world.run_for(5)
    here.launch(key="new").expect(202)
    assert site_of(here, boot_member(here, new)) == OTHER
    here.launch(key="old").expect(503)
    begin_member(here, old).result().expect(503, 504)
    fleet.heal()
    fleet.world.run_for(10)
    assert here.launch(key="old").expect(202).id == first
    assert site_of(here, boot_member(here, old)) == CUT


def restore_with_a_slow_directory(fleet, go_back, monkeypatch):
    fleet.world.run_for(2)
    stall_feeds(fleet, monkeypatch, for_s=15)
    go_back()
    fleet.world.run_until(lambda: not DEPOSITS.is_pending(store_of(fleet, REGION)), 5)


def test_a_user_that_it_has_yet_to_take_back_is_not_called_a_forger(fleet, monkeypatch):
    go_back = by_restore(fleet, REGION)
    tenant = fleet.new_tenant("late", cores=4)
    restore_with_a_slow_directory(fleet, go_back, monkeypatch)
    url = f"{COMPUTE}/os-quota-sets/{tenant.project_id}/detail"
    assert tenant.get(url).status in (200, 503)
    fleet.world.run_for(25)
    assert tenant.get(url).expect(200).json["quota_set"]["cores"]["limit"] == 4


def test_a_group_that_it_has_yet_to_take_back_is_not_called_absent(fleet, monkeypatch):
    go_back = by_restore(fleet, REGION)
    group = new_group(fleet.tenant, "affinity")
    restore_with_a_slow_directory(fleet, go_back, monkeypatch)
    begin_member(fleet.tenant.at(OTHER), group).result().expect(503)


def test_a_group_that_it_has_yet_to_take_back_keeps_its_site(fleet, monkeypatch):
    here, there = fleet.tenant.at(OTHER), fleet.tenant.at(CUT)
    old = new_group(fleet.tenant, "affinity")
    go_back = by_restore(fleet, REGION)
    while (new := new_group(fleet.tenant, "affinity")) < old:
        pass
    boot_member(there, new, availability_zone=CUT)
    restore_with_a_slow_directory(fleet, go_back, monkeypatch)
    begin_member(here, old).result().expect(503)
    fleet.world.run_for(25)
    boot_member(here, old)
    assert site_of(here, boot_member(here, new)) == CUT


def test_a_deleted_group_keeps_its_pin_for_a_restore_while_it_has_members(fleet):
    give_up_sites(fleet)
    here, there = fleet.tenant.at(OTHER), fleet.tenant.at(CUT)
    later, used, emptied = sorted(new_group(fleet.tenant, "affinity") for _ in range(3))
    go_back = by_restore(fleet, REGION)
    boot_member(there, used, availability_zone=CUT)
    remove(there, [boot_member(there, emptied, availability_zone=CUT)])
    for group in (used, emptied):
        fleet.tenant.delete(f"{COMPUTE}/os-server-groups/{group}").expect(204)
    boot_member(here, later)
    fleet.world.run_for(SWEEP_AFTER_S + 1)
    assert [pin.group_id for pin in store_of(fleet, REGION).query(AffinityPin)] == [later, used]
    go_back()
    fleet.world.run_for(25)
    assert site_of(here, boot_member(here, used)) == CUT


def test_a_rebooted_region_pays_while_another_is_lost(make_fleet):
    fleet = make_fleet(sites=6, regions=2)
    tenant = tenant_homed_in(fleet, REGION, "web", cores=4)
    fleet.world.run_for(3)
    each_node(fleet, ["region-02"], "kill")
    fleet.cut("site-006")
    reboot(fleet, REGION)
    fleet.world.run_for(5)
    assert len(fill(tenant, "site-002")) == 4


@pytest.mark.parametrize("gap_s", [0.1, 0.3, 0.6, 1, 2])
def test_a_second_reboot_finds_the_copies_whole(fleet, monkeypatch, gap_s):
    monkeypatch.setattr(trustee, "PAGE_BYTES", 1)
    go_back = by_old_disks(fleet, REGION)
    first = {key: fleet.tenant.launch(key=key).expect(202).id for key in "abcdef"}
    fleet.cut(CUT)
    go_back()
    fleet.leader(REGION)
    fleet.world.run_for(gap_s)
    go_back()
    fleet.world.run_for(10)
    assert {key: fleet.tenant.at(OTHER).launch(key=key).expect(202).id for key in first} == first


@pytest.mark.parametrize("after_s", [0, 1, 4])
def test_the_first_refusals_already_name_the_trustees_that_it_lacks(make_fleet, after_s):
    fleet = make_fleet(sites=4)
    fleet.world.run_for(2)
    each_node(fleet, ["site-003", CUT], "pause")
    fleet.tenant.begin_launch(key="first")
    fleet.world.run_for(after_s)
    assert b"at site-003, site-004" in fleet.tenant.launch(key="k").expect(503).body


def test_a_refused_limit_names_the_region_that_is_restoring(fleet, monkeypatch):
    go_back = by_restore(fleet, REGION)
    fleet.new_tenant("late")
    restore_with_a_slow_directory(fleet, go_back, monkeypatch)
    reply = fleet.admin.set_limits(fleet.tenant.project_id, cores=5).expect(503)
    assert f"{REGION} was restored" in reply.body.decode()


def test_nothing_counts_that_fewer_than_three_trustees_have_stored(fleet):
    tenant, group = fleet.new_tenant("web", cores=4).at(CUT), new_group(fleet.tenant, "affinity")
    fleet.tenant.boot(1, CUT)
    fleet.world.run_for(2)
    each_node(fleet, others := sorted({*fleet.sites} - {CUT}), "pause")
    fleet.tenant.at(CUT).launch(key="k").expect(503)
    begin_member(fleet.tenant.at(CUT), group).result().expect(503)
    tenant.launch(1, CUT).expect(503)
    fleet.tenant.at(CUT).launch(1, CUT, key="named").expect(202)
    assert b"cannot store its decisions" in fleet.tenant.at(CUT).launch(key="k").expect(503).body
    each_node(fleet, others[:1], "resume")
    fleet.world.run_for(8)
    fleet.tenant.at(CUT).launch(key="k").expect(503)
    each_node(fleet, others[1:2], "resume")
    fleet.world.run_for(8)
    fleet.tenant.at(CUT).launch(key="k").expect(202)
    tenant.launch(1, CUT).expect(202)


@pytest.mark.parametrize("seed", [1, 2, 3, 4])
@pytest.mark.parametrize("how", ["all disks", "two disks", "restored"])
def test_a_trustee_that_went_back_too_is_not_believed(make_fleet, how, seed):
    """Only two such and the cut site stored the payment. With two disks, a replica is behind."""
    fleet = make_fleet(seed, sites=5)
    tenant, unaware = fleet.new_tenant("web", cores=4), fleet.sites[:2]
    forgetful = ["site-003", OTHER]
    fleet.world.run_for(3)
    images, go_back = images_of(fleet, *forgetful), by_old_disks(fleet, REGION)
    restores = [by_restore(fleet, site) for site in forgetful]
    if how == "two disks":
        images.pop()[0].kill()
        images.pop(2)[0].kill()
    each_node(fleet, unaware, "kill")
    fleet.world.run_for(3)
    tenant.at(CUT).launch(4, CUT).expect(202)
    fleet.cut(CUT)
    each_node(fleet, [REGION], "kill")
    for site in forgetful:
        fleet.agent(site).kill()
    if how == "restored":
        for restore in restores:
            restore()
    else:
        for node, image in images:
            node.power_off()
            node.drive.restore(image)
        each_node(fleet, forgetful, "start")
    each_node(fleet, unaware, "start")
    go_back()
    fleet.world.run_for(20)
    tenant.launch(1, "site-002").expect(503)
    assert DEPOSITS.state(store_of(fleet, REGION)).awaited == (CUT,)


def rows_at(fleet, site):
    return store_of(fleet, site).query(DepositedRow).where(region=REGION).all()


def test_a_silent_trustee_is_replaced_and_a_backup_need_not_know(make_fleet):
    fleet = make_fleet(sites=9, replicas=1)
    fleet.world.run_for(3)
    go_back, first = by_restore(fleet, REGION), trustees(fleet)
    for site in first[:4]:
        fleet.cut(site)
        fleet.world.run_for(REVIEW_EVERY_S + 10)
    assert len({*trustees(fleet)} - {*first}) == 4
    each_node(fleet, first[4:], "kill")
    server = fleet.tenant.launch(key="k").expect(202).id
    each_node(fleet, [REGION], "kill")
    each_node(fleet, first[4:], "start")
    fleet.heal()
    go_back()
    fleet.world.run_for(REVIEW_EVERY_S + 10)
    assert fleet.tenant.at("site-002").launch(key="k").expect(202).id == server
    assert trustees(fleet) == first == tuple(s for s in fleet.sites if rows_at(fleet, s))


def test_the_copies_are_not_given_up_while_the_region_may_lack_sites(make_fleet):
    """Its trustees may all be sites that only the other region can tell it of."""
    fleet = make_fleet(sites=6, regions=2)
    fleet.world.run_for(3)
    each_node(fleet, ["region-02"], "kill")
    with deposits_lost():
        reboot(fleet, REGION)
        fleet.world.run_for(15)
        assert DEPOSITS.is_pending(store_of(fleet, REGION))
        each_node(fleet, ["region-02"], "start")
        fleet.world.run_for(10)
        assert not DEPOSITS.is_pending(store_of(fleet, REGION))


def test_a_trustee_that_rebooted_gets_an_exact_copy_again(fleet):
    fleet.tenant.boot(key="k")
    reboot(fleet, OTHER)
    fleet.world.run_for(REVIEW_EVERY_S + 10)
    kinds, own = (Ledger, Account, KeyClaim, AffinityPin, OwnEntry, Mark), store_of(fleet, REGION)
    keys = [kind.schema.key_of(row) for kind in kinds for row in own.query(kind)]
    view = fleet.leader(REGION).program.homes.replica.view
    assert [(r.key, r.body) for r in rows_at(fleet, OTHER)] == [
        (key, view.get(key)) for key in sorted(keys)
    ]
    assert store_of(fleet, OTHER).get(Deposit, REGION).trustees == trustees(fleet)


def test_a_site_keeps_a_deleted_projects_totals_while_its_ledger_could_come_back(
    fleet, monkeypatch
):
    give_up_sites(fleet)
    tenant = fleet.new_tenant("revived", cores=6)
    remove(tenant, fill(tenant, "site-002"))
    assert len(fill(tenant, CUT)) == 6
    go_back = by_restore(fleet, REGION)
    with monkeypatch.context() as stalled:
        stalled.setattr("skerry.recovery.deposits.sender.Sender.wake", lambda _: None)
        fleet.admin.delete(f"/identity/v3/projects/{tenant.project_id}").expect(504)
        fleet.world.run_for(5)
        assert holds_row(fleet, "site-002", Rights, tenant.project_id)
    go_back()
    fleet.world.run_for(10)
    assert fill(tenant, "site-002") == []


def test_the_trustees_show_a_loss_that_no_reboot_announced(fleet, monkeypatch):
    monkeypatch.setattr("skerry.store.replica.Replica._announce_blackout", lambda *_: None)
    tenant = fleet.new_tenant("web", cores=4)
    fleet.world.run_for(3)
    go_back = by_old_disks(fleet, REGION)
    for key in range(30):
        fleet.tenant.launch(key=str(key)).expect(202)
    tenant.launch(4, CUT).expect(202)
    fleet.cut(CUT)
    go_back()
    fleet.world.run_for(15)
    tenant.launch(1, OTHER).expect(503)
    assert store_of(fleet, REGION).restored_at


@pytest.fixture
def three_of_four(make_fleet):
    fleet = make_fleet(sites=4)
    fleet.world.run_for(2)
    fleet.cut(CUT)
    fleet.tenant.launch(key="first").expect(202)
    fleet.world.run_for(12)
    return fleet


def test_a_site_that_stays_cut_lets_no_second_one_stop_the_rest(three_of_four):
    each_node(three_of_four, ["site-003"], "pause")
    three_of_four.tenant.launch(key="k").expect(202)


def test_what_only_two_have_stored_is_taken_back_from_both(three_of_four):
    fleet = three_of_four
    go_back = by_old_disks(fleet, REGION)
    each_node(fleet, ["site-003"], "pause")
    first = fleet.tenant.launch(key="k").expect(202).id
    each_node(fleet, ["site-002"], "pause")
    go_back()
    each_node(fleet, ["site-003"], "resume")
    fleet.heal()
    fleet.world.run_for(20)
    assert DEPOSITS.is_pending(store_of(fleet, REGION))
    fleet.cut(CUT)
    go_back()
    each_node(fleet, ["site-002"], "resume")
    fleet.world.run_for(10)
    assert fleet.tenant.at("site-003").launch(key="k").expect(202).id == first


def test_a_site_that_returns_soon_has_its_seat_again(three_of_four):
    three_of_four.heal()
    three_of_four.world.run_for(10)
    assert trustees(three_of_four) == tuple(three_of_four.sites)
