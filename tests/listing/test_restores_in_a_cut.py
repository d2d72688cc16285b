"""A cut site refuses the polls that began before its restore and no others, whatever its clocks."""

from contextlib import ExitStack
from functools import partial
from types import SimpleNamespace
from unittest.mock import patch

import pytest

from simulation.fleet.fleet import PASSWORD
from skerry.directory.restored_site import carry_directory
from skerry.store.founding import restored_revision
from tests.compute import test_restore
from tests.listing.test_changes import Poller
from tests.listing.test_poll_clocks import SITE, ZONE, date_of, reboot_with_clocks, set_clocks


@pytest.fixture
def fleet(make_fleet):
    fleet = make_fleet(sites=4)
    fleet.site = SimpleNamespace(fleet=fleet, name=SITE)
    log_in(fleet)  # So that the site can check the password alone.
    fleet.backup = test_restore.back_up(fleet.site)
    fleet.tenant.at(SITE).boot(site=SITE)
    fleet.world.run_for(100)
    return fleet


def wipe_store(drive, wipe):
    kept = {name: body for name, body in drive.files.items() if name.startswith("listing-")}
    wipe()
    drive.files.update(kept)


def log_in(fleet):
    fleet.tenant = fleet.anonymous.at(SITE).login("admin", PASSWORD, "admin")
    fleet.world.run_for(1)


def operators_way_in(internet):
    def passes(one, other, usual=internet.passes):
        return "operator" in (one.role, other.role) or usual(one, other)

    return patch.object(internet, "passes", passes)


def restore_site(fleet, has_new_disks=False):
    """As the command does: by the operator's clock too, and replacing only the store's files."""
    revision = restored_revision(fleet.backup, fleet.operator.runtime.clock.wall())
    with ExitStack() as stack:
        stack.enter_context(patch.object(test_restore, "restored_revision", lambda *_: revision))
        for drive in (node.drive for node in fleet.nodes(SITE) if not has_new_disks):
            stack.enter_context(patch.object(drive, "wipe", partial(wipe_store, drive, drive.wipe)))
        test_restore.restore(fleet.site, fleet.backup)
        stack.enter_context(operators_way_in(fleet.world.internet))
        carrying = fleet.operator.begin(carry_directory(fleet.operator.program, SITE))
        fleet.world.run_for(5)
        assert carrying.result() == []
    log_in(fleet)


def assert_is_refused(fleet, poller, after_s):
    poller.client = fleet.tenant.at(poller.client.endpoint)
    assert b"restored, or deleted" in poller.poll(after_s).expect(400).body


def start_over(fleet):
    node = fleet[f"{SITE}/node-1"]
    poller = Poller(fleet, fleet.tenant.at(node.name), ZONE)
    poller._since = date_of(poller.client.list(ZONE), node)
    return poller


@pytest.mark.parametrize("skew_s", [-100, 100])
@pytest.mark.parametrize("wait_s", [20, 200])
@pytest.mark.parametrize("has_new_disks", [False, True])
def test_a_poll_from_before_a_restore_in_a_cut_is_refused(fleet, skew_s, wait_s, has_new_disks):
    fleet.cut(SITE)
    fleet.world.run_for(13)
    poller = start_over(fleet)
    reboot_with_clocks(fleet, skew_s)
    restore_site(fleet, has_new_disks)
    assert_is_refused(fleet, poller, wait_s)


@pytest.mark.parametrize("is_rebooted", [False, True])
@pytest.mark.parametrize("has_new_disks", [False, True])
def test_it_is_refused_if_slow_clocks_were_put_right_before_the_cut(
    fleet, has_new_disks, is_rebooted
):
    poller = start_over(fleet)
    set_clocks(fleet, -600)
    restore_site(fleet, has_new_disks)
    fleet.world.run_for(15)
    set_clocks(fleet, 0)
    fleet.world.run_for(5)
    fleet.cut(SITE)
    if is_rebooted:
        reboot_with_clocks(fleet, 0)
    assert_is_refused(fleet, poller, 20)


def test_it_is_refused_if_no_node_could_save_the_time_before(fleet):
    for node in fleet.nodes(SITE):
        node.kill()
    saved = {node: bytes(node.drive.files["listing-time"]) for node in fleet.nodes(SITE)}
    for node in fleet.nodes(SITE):
        node.start()
    fleet.world.run_for(100)
    poller = start_over(fleet)
    fleet.cut(SITE)
    for node, old in saved.items():
        node.kill()
        node.drive.files["listing-time"][:] = old
        node.start()
    restore_site(fleet)
    assert_is_refused(fleet, poller, 20)


@pytest.mark.parametrize("off_s", [0, 300])
def test_a_poller_can_start_over_soon_after_a_restore_in_a_cut(fleet, off_s):
    fleet.cut(SITE)
    for node in fleet.nodes(SITE):
        node.power_off()
    fleet.world.run_for(off_s)
    reboot_with_clocks(fleet, 0)
    restore_site(fleet)
    fleet.world.run_for(15)
    for _ in range(10):
        start_over(fleet).poll().expect(200)


def test_it_is_refused_if_new_machines_and_the_operator_all_have_slow_clocks(fleet):
    fleet.cut(SITE)
    poller = start_over(fleet)
    set_clocks(fleet, -600)
    fleet.operator.wall_skew_s = -600
    restore_site(fleet, has_new_disks=True)
    assert_is_refused(fleet, poller, 200)


def test_kept_rows_that_a_restore_brings_back_show_no_name_to_be_free(fleet):
    fleet.backup = test_restore.back_up(fleet.site)
    fleet.tenant.at("site-001").boot(site="site-001", name="shop")
    fleet.world.run_for(5)
    fleet.cut(SITE)
    restore_site(fleet)
    assert len(fleet.tenant.list(ZONE).expect(200).json["servers"]) == 1
    fleet.tenant.list("name=shop").expect(503)
