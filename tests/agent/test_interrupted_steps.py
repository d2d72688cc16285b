"""A step that a kill interrupted may never come again, as a fence writes it off."""

import pytest

from skerry.models.servers import Shape
from tests.agent.test_libvirt_faults import configure, files_of

pytestmark = pytest.mark.slow

SMALL, LARGE = Shape(1, 128, 1), Shape(2, 256, 3)
open_bug = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the old record is listed")


def interrupted(host, guest, verb, **fields):
    """The agent is killed once it has done all of the step but to write its record."""
    step = host.apply(host.after(guest, verb, **fields))
    files_of(host, guest).write_record(guest)
    host.restart()
    return step


def shapes(host):
    return [guest.shape for guest in host.driver.guests("h")]


@pytest.fixture
def host(real_host):
    configure(real_host, shutdown_s=0)
    return real_host


@open_bug
def test_a_guest_that_a_killed_resize_left_larger_is_listed_so(host):
    guest = host.apply(host.new())
    resize = interrupted(host, guest, "resize", shape=Shape(3, 256, 1))
    assert shapes(host) == [resize.shape]
    host.do(resize, "hard_reboot", shape=SMALL)
    assert shapes(host) == [SMALL]


@open_bug
def test_a_disk_that_grew_just_before_a_power_cut_is_listed_so(host):
    guest = host.apply(host.new(power="stopped"))
    interrupted(host, guest, "resize", shape=LARGE)
    assert shapes(host) == [Shape(1, 128, 3)]
