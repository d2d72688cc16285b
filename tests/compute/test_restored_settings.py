"""A restore keeps what operators have since done to a site's settings, fences and BMCs."""

import pytest

from simulation.fleet.client import COMPUTE
from simulation.fleet.racks import add_rack, modelled_bmcs
from skerry.compute.fencing import bmcs
from skerry.compute.site.settings import settings_of
from skerry.runtime.errors import Unavailable
from tests.compute.sites import HOST_1, HOST_2
from tests.compute.test_adoption import go_back
from tests.compute.test_fencing import HA, boot_on
from tests.compute.test_restore import back_up, restore


@pytest.fixture
def rack(site):
    with modelled_bmcs(rack := add_rack(site.fleet, site.name, 3)):
        yield rack


def go_back_soon(site, backup):
    site.world.run_for(2)
    go_back(site, backup)


def forget_bmc(site, host):
    operator = site.fleet.operator
    operator.run(operator.program.write(site.name, bmcs.FORGET, host.name))


def test_a_restore_keeps_a_sites_settings(site):
    site.configure(confirm_resize_after_s=600, ram_ratio=2.0)
    backup = back_up(site)
    site.configure(confirm_resize_after_s=0, cpu_ratio=4.0)
    site.configure(ram_ratio=1.5)
    capacity = site.host(HOST_1).capacity
    go_back_soon(site, backup)
    after = settings_of(site.store, site.name)
    assert (after.confirm_timer_s, after.cpu_ratio, after.ram_ratio) == (0, 4, 1.5)
    assert site.host(HOST_1).capacity == capacity and site.findings() == []


def test_a_restored_site_takes_no_setting_that_a_replay_would_drop(site):
    backup = back_up(site)
    site.configure(cpu_ratio=4.0, ram_ratio=1.5)
    site.world.run_for(2)
    site.agent.kill()
    restore(site, backup)
    with pytest.raises(Unavailable, match="Nothing was done"):
        site.configure(cpu_ratio=2.0)
    site.agent.start()
    site.world.run_for(10)
    site.configure(cpu_ratio=2.0)
    after = settings_of(site.store, site.name)
    assert (after.cpu_ratio, after.ram_ratio) == (2, 1.5)


def test_a_restore_keeps_a_fence_and_the_lifting_of_one(site):
    site.change(HOST_2, fenced=True)
    backup = back_up(site)
    site.change(HOST_2, fenced=False)
    site.change(HOST_1, fenced=True)
    go_back_soon(site, backup)
    assert [site.host(name).fenced for name in (HOST_1, HOST_2)] == [True, False]
    assert site.host_of(site.tenant.boot(1, site.name)) != HOST_1


def test_a_fence_that_comes_back_is_no_proof_that_its_host_is_off(site, rack):
    backup = back_up(site)
    rack[0].power_off()
    site.change(rack[0].name, fenced=True)
    go_back_soon(site, backup)
    site.tenant.launch(1, site.name).expect(503)
    rack[0].start()
    site.world.run_for(10)
    assert site.host(rack[0].name).fenced


@pytest.mark.parametrize("change", ["forgotten", "new password", "first"])
def test_a_restored_site_uses_a_bmc_as_it_was_last_told_to(site, rack, change):
    boot_on(site, host := rack[0], metadata=HA)
    if change != "first":
        host.set_bmc()
    backup = back_up(site)
    if change == "forgotten":
        forget_bmc(site, host)
    else:
        host.password = "another"
        host.set_bmc()
    go_back_soon(site, backup)
    site.world.run_for(700)
    host.set_cut(True)
    site.world.run_for(100)
    assert host.is_on == (change == "forgotten")


@pytest.mark.parametrize("path", ["os-aggregates", "os-services", "os-hypervisors"])
def test_lists_name_a_restored_site_until_it_has_heard_its_hosts(site, path):
    def named():
        reply = site.admin.get(f"{COMPUTE}/{path}?partial=true").expect(200)
        return reply.headers.get("skerry-unavailable-sites", "0")

    backup = back_up(site)
    site.agent.kill()
    restore(site, backup)
    assert named() == "1"
    site.agent.start()
    site.world.run_for(10)
    assert named() == "0"
