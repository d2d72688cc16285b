"""A region that goes back in time should not have to wait for one site or region that is away."""

from itertools import permutations

import pytest

from skerry.operator.repair import backups, replicas
from skerry.runtime.errors import OutcomeUnknown, Unavailable
from tests.operations.simulated import PATIENCE_S, by_restore
from tests.quota.probes import fill
from tests.quota.test_restored_projects import REGION, tenant_homed_in
from tests.recovery.test_deposits import each_node, images_of, reboot


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("Its two other replicas cannot tell that their disks are current")
def test_it_takes_changes_after_a_reboot_while_the_site_of_one_node_is_cut(make_fleet):
    fleet = make_fleet(sites=5)
    fleet.cut("site-003")
    reboot(fleet, REGION)
    fleet.world.run_for(30)
    fleet.admin.set_limits(fleet.tenant.project_id, cores=5).expect(200)


def test_it_is_restored_while_only_the_operator_reaches_one_node(make_office):
    office = make_office(sites=5)
    fleet, backup = office.fleet, office.back_up(REGION)
    *others, apart = (node.name for node in fleet.nodes(REGION))
    fleet.world.internet.blocked.update(p for each in others for p in permutations((each, apart)))
    office.run(backups.restore, name=REGION, file=backup, even_if_serving=True)
    fleet.admin.set_limits(fleet.tenant.project_id, cores=5).expect(200)


@pytest.mark.slow
@pytest.mark.parametrize("is_interrupted", [False, True])
@pytest.mark.parametrize("returns_after_s", [1, 6, 60])
def test_it_is_restored_without_a_node_that_nobody_reaches(
    make_office, returns_after_s, is_interrupted
):
    office = make_office(sites=5)
    fleet, backup = office.fleet, office.back_up(REGION)
    tenant = fleet.new_tenant("web", cores=4)
    tenant.boot(2, "site-005")
    apart, others = fleet.leader(REGION), fleet.followers(REGION)
    fleet.world.internet.partition([apart.name], fleet.world.processes)
    for node in others:
        node.kill()
        node.drive.wipe()
        node.start()
    fleet.world.run_for(5)
    told, restore = [], {"name": REGION, "file": backup, "even_if_serving": False}

    def tell(line):
        told.append(line)
        if line.startswith("going on without"):
            fleet.world.after(returns_after_s, fleet.heal)

    office.crew.tell = tell
    if is_interrupted:
        office.crew.patience_s = 0.1
        with pytest.raises(OutcomeUnknown):
            office.run(backups.restore, **restore)
        office.crew.patience_s = PATIENCE_S
    assert office.run(backups.restore, **restore).was_resumed == is_interrupted
    assert any(f"going on without {apart.name}" in line for line in told)
    fleet.admin.set_limits(tenant.project_id, cores=5).expect(200)

    fleet.world.run_for(70)
    assert office.run(replicas.hand_over, REGION, apart.name) == apart.name
    assert len(fill(tenant, "site-004")) == 3


def test_it_is_not_restored_without_a_node_that_an_earlier_attempt_has_stopped(
    make_office, monkeypatch
):
    async def interrupt(*_):
        raise OutcomeUnknown("It was interrupted.")

    office = make_office()
    repair, node = by_restore(office, REGION)(), office.fleet.nodes(REGION)[0]
    with monkeypatch.context() as once, pytest.raises(OutcomeUnknown):
        once.setattr(backups, "_commit_of", interrupt)
        office.run(repair)
    node.kill()
    with pytest.raises(Unavailable, match="No data was changed"):
        office.run(repair)
    node.start()
    office.world.run_for(2)
    office.run(repair)
    office.run(lambda crew: crew.until_well(REGION))


def test_it_is_not_restored_without_two_of_its_nodes(make_office):
    office = make_office()
    backup = office.back_up(REGION)
    for node in office.fleet.nodes(REGION)[:2]:
        node.kill()
    with pytest.raises(Unavailable, match="No data was changed"):
        office.run(backups.restore, name=REGION, file=backup, even_if_serving=True)


@pytest.mark.parametrize("count", [2, 4])
def test_after_a_power_cut_of_its_trustees_it_mints_only_once_a_dead_site_is_back(
    make_fleet, count
):
    fleet = make_fleet(sites=5)
    tenant = fleet.new_tenant("web", cores=4)
    fleet.world.run_for(2)
    each_node(fleet, ["site-005"], "kill")
    reboot(fleet, REGION, *fleet.sites[:count])
    fleet.world.run_for(30)
    tenant.launch(1, "site-001").expect(503)
    each_node(fleet, ["site-005"], "start")
    fleet.world.run_for(40)
    assert len(fill(tenant, "site-001")) == 4


def test_the_same_disks_may_have_gone_back_to_before_that_site_spent_the_quota(make_fleet):
    fleet = make_fleet(sites=5)
    tenant, groups = fleet.new_tenant("web", cores=4), (REGION, *fleet.sites[:4])
    fleet.world.run_for(2)
    images = images_of(fleet, *groups)
    assert len(fill(tenant, "site-005")) == 4
    each_node(fleet, ["site-005"], "kill")
    reboot(fleet, *groups, images=images)
    fleet.world.run_for(30)
    tenant.launch(1, "site-001").expect(503)
    each_node(fleet, ["site-005"], "start")
    fleet.world.run_for(40)
    tenant.launch(1, "site-001").expect(403)


@known("Another region may be the only holder of a confirmed change")
def test_it_takes_changes_after_a_reboot_while_another_region_is_down(make_fleet):
    fleet = make_fleet(sites=6, regions=2)
    tenant = tenant_homed_in(fleet, REGION, "web")
    each_node(fleet, ["region-02"], "kill")
    reboot(fleet, REGION)
    fleet.world.run_for(30)
    fleet.admin.set_limits(tenant.project_id, cores=5).expect(200)
