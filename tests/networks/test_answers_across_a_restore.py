"""A site's state can go back under its running leader, while an exchange is under way."""

from contextlib import suppress
from functools import partial
from unittest.mock import patch

from skerry.networks import copier
from skerry.networks.shares import share_of
from skerry.runtime.errors import Unavailable
from tests.compute.sites import Site
from tests.compute.test_adoption import go_back
from tests.compute.test_restore import back_up
from tests.networks.neutron import on
from tests.networks.test_forgotten_moves import deafened
from tests.networks.test_moving_ports import NEXT
from tests.networks.test_moving_ports import network as network


def test_it_takes_no_answer_to_what_it_said_before(fleet, neutron, network):
    """It would take the addresses that it has forgotten for ones that it has given back."""
    fleet.tenant.boot(site=NEXT, **on(network))
    backup = back_up(site := Site(fleet, NEXT))
    with patch.object(copier, "take", side_effect=copier.take) as taken:
        for _ in range(2):
            fleet.tenant.boot(site=NEXT, **on(neutron.port(network)))
    *_, last = (call.args[:3] for call in taken.call_args_list if call.args[0].join.site == NEXT)

    async def take_again():
        await leader.program.homes.write_now(partial(taken.side_effect, *last))

    with deafened(NEXT):
        go_back(site, backup)
        before, leader = share_of(site.store, fleet.tenant.project_id), fleet.leader(NEXT)
        with suppress(Unavailable):
            leader.run(take_again())
        assert share_of(site.store, fleet.tenant.project_id) == before
