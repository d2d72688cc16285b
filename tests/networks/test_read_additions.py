"""A site reads an edit that bears on none of its ports, and its region commits nothing for that."""

from unittest.mock import patch

from skerry.networks.copier import Copier
from skerry.networks.shares import copy_of
from tests.networks.neutron import SSH, in_groups, on
from tests.networks.test_moving_ports import stores


def test_rules_reach_every_site_with_no_statement_and_a_limit_needs_one(fleet, neutron):
    group, network = neutron.make("security_group", name="web"), neutron.network()
    for site in fleet.sites:
        fleet.tenant.boot(site=site, **in_groups("web") | on(network))
    fleet.world.run_for(15)

    def copies():
        return [copy_of(store, fleet.tenant.project_id) for store in stores(fleet).values()]

    with patch.object(Copier, "_state", autospec=True, side_effect=Copier._state) as state:
        rule = neutron.allow(group, **SSH).expect(201).json["security_group_rule"]
        fleet.world.run_for(3)
        assert all(rule["id"] in copy.items for copy in copies())
        neutron.delete("security_group_rule", rule).expect(204)
        fleet.world.run_for(3)
        assert not any(rule["id"] in copy.items for copy in copies())
        assert not state.called
        neutron.set_limits(port=100).expect(200)
        neutron.allow(group, **SSH).expect(201)
        fleet.world.run_for(3)
        assert {call.args[2].join.site for call in state.call_args_list} == set(fleet.sites)
