"""What every driver promises its agent."""

import asyncio

import pytest

from skerry.agent.driver import GuestFailure
from skerry.models.hosts import Ratios
from skerry.models.servers import Shape


def test_a_guest_follows_each_step_of_its_life(host):
    guest = host.apply(host.new())
    for verb in (
        "pause",
        "unpause",
        "suspend",
        "resume",
        "hard_reboot",
        "stop",
        "rebuild",
        "start",
    ):
        guest = host.do(guest, verb)
        assert host.driver.guests("h") == [guest]
        assert host.running() == [guest.server_id] * (guest.power == "running"), verb
    host.do(guest, "delete")
    assert host.driver.guests("h") == host.running() == []


def test_guests_outlive_their_driver_and_a_repeat_changes_nothing(host):
    guest = host.apply(host.new())
    host.restart()
    assert host.driver.guests("h") == [guest]
    host.apply(guest)
    assert host.running() == [guest.server_id]
    host.do(guest, "delete"), host.do(guest, "delete")
    host.restart()
    assert host.driver.guests("h") == host.running() == []


def test_of_launches_at_once_only_those_that_fit_take_effect(host):
    async def race():
        launches = [host.applying(host.new((2, 128, 1))) for _ in range(2)]
        return await asyncio.gather(*launches, return_exceptions=True)

    assert sorted(map(str, host.run(race()))) == ["None", "The guest does not fit on its host."]
    assert len(host.running()) == 1
    host.driver.allow_overcommit(Ratios(cpu=2))
    host.apply(host.new((2, 128, 1)))
    assert len(host.running()) == 2


def test_a_refused_resize_leaves_the_guest_as_it_was(host):
    guest = host.apply(host.new())
    with pytest.raises(GuestFailure, match="does not fit"):
        host.do(guest, "resize", shape=Shape(4, 128, 1))
    assert (host.driver.guests("h"), host.running()) == ([guest], [guest.server_id])


@pytest.mark.parametrize("after_s", [0, 0.1, 0.3])
def test_a_cancelled_launch_takes_effect_wholly_or_not_at_all(host, after_s):
    guest = host.new()

    async def cancel():
        launch = asyncio.ensure_future(host.applying(guest))
        await asyncio.sleep(after_s)
        launch.cancel()
        await asyncio.sleep(0)
        await host.driver.settle("h", guest.server_id)

    host.run(cancel())
    assert (host.driver.guests("h"), host.running()) in (([], []), ([guest], [guest.server_id]))
