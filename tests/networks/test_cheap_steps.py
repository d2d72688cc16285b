"""What an edit and a port's move cost in calls to the project's region."""

from unittest.mock import patch

import pytest

from skerry.directory.copy import Copy
from skerry.networks import confirming
from skerry.networks.copier import Copier
from tests.networks.neutron import SSH, on

FIRST, FAR = "site-002", "site-004"


def test_an_edit_is_confirmed_and_shown_with_no_further_reading(fleet, neutron):
    group, far = neutron.make("security_group", name="web"), neutron.at(FAR)
    fleet.world.run_for(3)
    far.show("security_group", group)
    with patch.object(Copy, "catch_up", autospec=True, side_effect=Copy.catch_up) as catch_up:
        rule = far.allow(group, **SSH).expect(201).json["security_group_rule"]
        far.show("security_group_rule", rule)
    assert not catch_up.called


@pytest.mark.parametrize("limit", ["MAX_LOG_BYTES", "MAX_LOG_ENTRIES"])
def test_an_edit_whose_confirmation_brings_no_log_is_shown_all_the_same(fleet, neutron, limit):
    far = neutron.at(FAR)
    with patch.object(confirming, limit, 0):
        group = far.make("security_group", name="web")
    assert group["id"] in far.ids("security_group")


def test_a_move_takes_one_exchange_at_each_of_its_sites(fleet, neutron):
    network = neutron.network()
    port, _ = neutron.at(FIRST).port(network), neutron.at(FIRST).port(network)
    fleet.tenant.boot(site=FAR, **on(neutron.at(FAR).port(network)))
    fleet.world.run_for(5)
    with patch.object(Copier, "_state", autospec=True, side_effect=Copier._state) as state:
        fleet.tenant.boot(site=FAR, **on(port))
        fleet.world.run_for(5)
    assert [call.args[2].join.site for call in state.call_args_list] == [FIRST, FAR]
