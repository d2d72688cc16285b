"""Reads wait for the hosts after a break in their site's work, and at no other time."""

from contextlib import suppress
from functools import partial

import pytest

from simulation.fleet.client import COMPUTE
from skerry.compute.agents.roll_call import SETTLES_S
from skerry.compute.site.settings import next_serial
from skerry.runtime.errors import SkerryError
from tests.compute.sites import Site
from tests.compute.test_silent_hosts import RUNNING, UNKNOWN, shown, site

__all__ = ["site"]


def test_no_power_is_shown_in_the_first_moments_after_a_long_break(site):
    for machine in (site.agent, *(nodes := site.fleet.nodes(site.name))):
        machine.kill()
    site.world.run_for(60)
    for node in nodes:
        node.start()
    site.world.run_for(3)
    reply = site.tenant.show(site.ids[0])
    assert reply.status == 503 or reply.server["OS-EXT-STS:power_state"] == 0


def end_a_long_break(site, agent_dies):
    nodes = site.fleet.nodes(site.name)
    for machine in (*nodes, *[site.agent] * agent_dies):
        machine.kill()
    site.world.run_for(60)
    for node in nodes:
        node.start()


@pytest.mark.parametrize("after_s", [1, 2, 3, 4])
@pytest.mark.parametrize("agent_dies", [False, True])
def test_a_listing_just_after_a_long_break_is_true_or_refused(site, agent_dies, after_s):
    end_a_long_break(site, agent_dies)
    site.world.run_for(after_s)
    reply = site.tenant.get(f"{COMPUTE}/servers/detail")
    if reply.status != 503 or not agent_dies:
        rows = reply.expect(200).json["servers"]
        assert [row["OS-EXT-STS:power_state"] for row in rows] == [int(not agent_dies)] * 3


@pytest.mark.parametrize("agent_dies", [False, True])
def test_the_first_read_after_a_long_break_waits_for_the_truth(site, agent_dies):
    end_a_long_break(site, agent_dies)
    site.world.run_for(1)
    assert site.tenant.show(site.ids[0]).server["OS-EXT-STS:power_state"] == int(not agent_dies)


@pytest.mark.parametrize("agent_dies", [False, True])
@pytest.mark.parametrize("workers", [0, 2])
def test_no_endpoint_shows_the_wrong_power_meanwhile(make_fleet, agent_dies, workers):
    site = Site(make_fleet(sites=2, workers=workers))
    server_id = site.tenant.boot(1, site.name)
    site.world.run_for(5)
    end_a_long_break(site, agent_dies)
    far = site.tenant.at(next(name for name in site.fleet.sites if name != site.name))
    rows = []
    for _ in range(30):
        site.world.run_for(0.3)
        replies = (client.show(server_id).expect(200, 503) for client in (far, site.tenant))
        rows += [reply.server for reply in replies if reply.status == 200]
    current = (row for row in rows if row["status"] != "UNKNOWN")
    assert {row["OS-EXT-STS:power_state"] for row in current} == {int(not agent_dies)}


def test_a_rolling_restart_is_no_break_though_a_host_has_just_died(site):
    leader, (heir, _) = site.fleet.leader(site.name), site.fleet.followers(site.name)
    site.agent.kill()
    heir.kill()
    heir.start()
    site.world.run_for(2)
    assert leader.run(leader.program.store.replica.hand_over(heir.name))
    leader.kill()
    leader.start()
    site.world.run_until(lambda: leader.name not in site.fleet.not_serving())
    began_at = site.world.now
    site.tenant.at(leader).show(site.ids[0]).expect(200)
    assert site.world.now - began_at < 1


def read_at_once(site, node):
    began_at = site.world.now
    server = site.tenant.at(node).show(site.ids[0]).expect(200).server
    assert site.world.now - began_at < 1
    return server["OS-EXT-STS:power_state"]


@pytest.mark.parametrize("every_s", [1, 2, 4])
def test_nor_are_restarts_of_one_leader_after_another(site, every_s):
    site.world.run_for(SETTLES_S)  # The site's own start was a break.
    site.agent.kill()
    for _ in range(12 // every_s):
        (leader := site.fleet.leader(site.name)).kill()
        leader.start()
        site.world.run_until(lambda: leader.name not in site.fleet.not_serving())
        for node in site.fleet.nodes(site.name):
            read_at_once(site, node)
        site.world.run_for(every_s)


@pytest.mark.parametrize("fault", ["kill", "pause", "full"])
@pytest.mark.parametrize("is_spared_full", [False, True])
@pytest.mark.parametrize("spared", [0, 1])
def test_a_node_that_ran_through_a_break_does_not_deny_it(site, fault, spared, is_spared_full):
    others = [site.fleet.leader(site.name), *site.fleet.followers(site.name)]
    others.pop(spared).drive.full = is_spared_full
    site.agent.kill()
    for node in others:
        setattr(node.drive, "full", True) if fault == "full" else getattr(node, fault)()
    site.world.run_for(60)
    for node in site.fleet.nodes(site.name):
        node.drive.full = False
    for node in others if fault != "full" else ():
        node.start() if fault == "kill" else node.resume()
    powers = []
    for _ in range(20):
        site.world.run_for(0.2)
        for node in others:
            reply = site.tenant.at(node).show(site.ids[0]).expect(200, 503)
            powers += [reply.server["OS-EXT-STS:power_state"]] if reply.status == 200 else []
    assert set(powers) == {0}


def slow_down(site, sync_s):
    """Every disk, with a write always under way."""
    for node in site.fleet.nodes(site.name):
        node.drive.sync_s = (sync_s, sync_s * 1.25)

    def write():
        if leader := site.fleet.current_leader(site.name):
            leader.begin(touch(leader.program.homes))
        site.world.after(0.5, write)

    write()


async def touch(homes):
    with suppress(SkerryError):
        await homes.write_now(partial(next_serial, site=homes.site))


HIDES_POWER = pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="journal/bugs/slow-disks-hide-a-live-power.md"
)


@pytest.mark.parametrize("sync_s", [pytest.param(1.1, marks=HIDES_POWER), 2, 4])
def test_slow_disks_hold_up_no_read(site, sync_s):
    slow_down(site, sync_s)
    for _ in range(40):
        site.world.run_for(0.7)
        assert shown(site) == RUNNING


@pytest.mark.parametrize("sync_s", [1.1, 2, 4])
def test_nor_do_they_show_a_dead_hosts_power(site, sync_s):
    slow_down(site, sync_s)
    site.world.run_for(10)
    site.agent.kill()
    site.world.run_for(20)
    for _ in range(20):
        reply = site.tenant.show(site.ids[0]).expect(200, 503)
        assert reply.status == 503 or reply.server["OS-EXT-STS:power_state"] == 0
        site.world.run_for(0.7)
    assert shown(site) == UNKNOWN
