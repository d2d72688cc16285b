"""A region that goes back in time should not have to wait for one site or region that is away."""

from itertools import permutations

import pytest

from skerry.node.repair import backups
from skerry.runtime.errors import OutcomeUnknown
from tests.quota.test_restored_projects import REGION, tenant_homed_in
from tests.recovery.test_deposits import each_node, reboot


def known(reason, raises=AssertionError):
    return pytest.mark.xfail(strict=True, raises=raises, reason=reason)


@known("Its two other replicas cannot tell that their disks are current")
def test_it_takes_changes_after_a_reboot_while_the_site_of_one_node_is_cut(make_fleet):
    fleet = make_fleet(sites=5)
    fleet.cut("site-003")
    reboot(fleet, REGION)
    fleet.world.run_for(30)
    fleet.admin.set_limits(fleet.tenant.project_id, cores=5).expect(200)


@known("Restored replicas start only once all of them have met", raises=OutcomeUnknown)
def test_it_is_restored_while_only_the_operator_reaches_one_node(make_office):
    office = make_office(sites=5)
    fleet, backup = office.fleet, office.back_up(REGION)
    *others, apart = (node.name for node in fleet.nodes(REGION))
    fleet.world.internet.blocked.update(p for each in others for p in permutations((each, apart)))
    office.run(backups.restore, name=REGION, file=backup, even_if_serving=True)
    fleet.admin.set_limits(fleet.tenant.project_id, cores=5).expect(200)


@known("Trustees drop their copies after a power cut, and it then asks every site")
@pytest.mark.parametrize("count", [2, 4])
def test_it_mints_after_a_power_cut_of_its_trustees_while_a_site_stays_dead(make_fleet, count):
    fleet = make_fleet(sites=5)
    tenant = fleet.new_tenant("web", cores=4)
    fleet.world.run_for(2)
    each_node(fleet, ["site-005"], "kill")
    reboot(fleet, REGION, *fleet.sites[:count])
    fleet.world.run_for(30)
    tenant.launch(1, "site-001").expect(202)


@known("Another region may be the only holder of a confirmed change")
def test_it_takes_changes_after_a_reboot_while_another_region_is_down(make_fleet):
    fleet = make_fleet(sites=6, regions=2)
    tenant = tenant_homed_in(fleet, REGION, "web")
    each_node(fleet, ["region-02"], "kill")
    reboot(fleet, REGION)
    fleet.world.run_for(30)
    fleet.admin.set_limits(tenant.project_id, cores=5).expect(200)
