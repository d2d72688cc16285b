"""Open bugs of reads. Each case that passes is the same with the trigger left out."""

import pytest

from tests.networks import test_far_ports, test_lent_plans
from tests.networks.neutron import SSH, in_groups
from tests.networks.test_copies import FAR, GROUP, cut

boot, miss_at_far = test_far_ports.boot, test_lent_plans.miss_at_far


def and_without(trigger, entry):
    mark = pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/bugs/{entry}.md")
    return pytest.mark.parametrize(trigger, [False, pytest.param(True, marks=mark)])


@pytest.mark.parametrize("no_site_has_it", [False, True])
@pytest.mark.parametrize("where", ["host", "list"])
def test_a_confirmed_rule_is_there_though_its_region_dies(
    fleet, neutron, boot, miss_at_far, where, no_site_has_it
):
    def edit():
        made = neutron.allow(group, **SSH).expect(201).json["security_group_rule"]
        fleet.world.run_for(2)
        return made

    group = neutron.make(GROUP, name="web")
    network = neutron.network(site=FAR if no_site_has_it else "site-002")
    guest = boot(FAR, network, **in_groups("web"))
    rule = miss_at_far(edit)
    if where == "host":
        rules = guest.filters.groups[guest.port.groups[0]].rules
        assert (22, 22) in [each.ports for each in rules]
    else:
        assert rule["id"] in neutron.at(FAR).ids("security_group_rule")


@and_without("at_once", "cut-site-dropped-its-plan-with-its-last-server")
@pytest.mark.usefixtures("no_trustee_lends")
def test_a_site_that_is_cut_after_a_projects_first_server_lists_its_groups(fleet, neutron, at_once):
    group, far = neutron.make(GROUP, name="web"), neutron.at(FAR)
    fleet.world.run_for(3)
    far.client.launch(site=FAR).expect(202)
    cut(fleet, after_s=0 if at_once else 3)
    assert group["id"] in far.ids(GROUP)
