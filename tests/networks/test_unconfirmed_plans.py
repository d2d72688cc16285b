"""No answer says that a change of a project's networks is done while a restore could undo it."""

from tests.networks.neutron import SSH, Neutron, path_of
from tests.quota.test_restored_projects import REGION, by_restore
from tests.recovery.test_deposits import trustees

RULE = "security_group_rule"


def test_a_second_delete_gets_no_404_while_the_trustees_lack_the_first(make_fleet):
    fleet = make_fleet(sites=8, replicas=1)
    neutron = Neutron(fleet.tenant)
    rule = neutron.allow(neutron.make("security_group", name="web"), **SSH).json[RULE]
    fleet.world.run_for(3)
    go_back = by_restore(fleet, REGION)
    fleet.cut(*trustees(fleet))
    deletes = [fleet.tenant.begin("DELETE", path_of(RULE, rule)) for _ in range(2)]
    statuses = {delete.result().status for delete in deletes}
    neutron.get(RULE, rule).expect(200)
    go_back()
    fleet.heal()
    fleet.world.run_for(20)
    neutron.get(RULE, rule).expect(200)
    assert statuses <= {503, 504}
