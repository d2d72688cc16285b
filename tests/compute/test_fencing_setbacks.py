"""A probe that cannot be tried, and a rescue that does not boot."""

import asyncio
import errno
from contextlib import suppress
from unittest.mock import AsyncMock, patch

from simulation.fleet.racks import add_rack, modelled_bmcs
from skerry.compute.fencing import outside
from skerry.runtime.errors import Conflict
from tests.compute.sites import HOST_1, HOST_2
from tests.compute.test_fencing import HA, boot_on


def test_a_rescue_whose_boot_failed_is_tried_again_when_a_sound_host_has_room(site):
    (dying,) = rack = add_rack(site.fleet, site.name, 1)
    filler = site.admin.boot(16, f"{site.name}:{HOST_1}")
    site.misbehave(boot_fails_on=(HOST_2,))
    with modelled_bmcs(rack):
        dying.set_bmc()
        server_id = boot_on(site, dying, metadata=HA)
        dying.power_off()
        site.world.run_until(lambda: dying.told_off_at, 120)
        site.admin.wait_for(server_id, "ERROR")
        site.admin.destroy(filler).expect(204)
        site.world.run_for(90)
    assert site.powers_of(server_id) == {HOST_1: "running"}


def test_a_bmc_is_refused_if_the_nodes_have_no_route_to_its_probe(site, monkeypatch):
    (host,) = rack = add_rack(site.fleet, site.name, 1)
    no_route, real_knock = OSError(errno.ENETUNREACH, "Network is unreachable"), outside.is_alive
    monkeypatch.setattr(asyncio, "open_connection", AsyncMock(side_effect=no_route))
    monkeypatch.setattr("psutil.net_if_addrs", dict)
    with modelled_bmcs(rack), patch.object(outside, "is_alive", real_knock), suppress(Conflict):
        host.set_bmc()
    assert site.host(host.name).bmc_state is None
