"""Launches go around hosts that are dead, broken or slow, with no operator."""

from collections import Counter
from itertools import pairwise

import pytest

from simulation.fleet.racks import add_rack
from skerry.agent.driver import GuestFailure
from skerry.agent.fake import Faults
from skerry.compute.agents.reports import BUSY_REPORTS_WAIT_S
from skerry.compute.site.standing import FIRST_REST_S, LONGEST_REST_S, MOST_BOOTS
from skerry.compute.steps.books import MAX_TRIES
from skerry.models.hosts import FAILING_AT, Claim, Host
from skerry.models.servers import Server
from tests.compute.sites import HOST_1, HOST_2, HOST_3, HOST_4, cores_used
from tests.compute.test_placement import begin_member, new_group

BROKEN = (HOST_1, HOST_2, HOST_3)


def statuses(site):
    return Counter(server.status for server in site.store.query(Server))


@pytest.fixture
def doomed(site):
    """By far the emptiest host."""
    return add_rack(site.fleet, site.name, 1, vcpus=200)[0]


@pytest.fixture
def breaking(make_site):
    """Its three emptiest hosts have just broken."""
    site = make_site(hosts=6, host_vcpus=64)
    for number in (4, 5, 6):
        site.admin.boot(16, f"{site.name}:site-001-host-0{number}")
    site.misbehave(boot_fails_on=BROKEN)
    return site


@pytest.mark.parametrize("policy", [None, "affinity", "anti-affinity", "soft-affinity"])
@pytest.mark.parametrize("count", [1, 3])
def test_three_broken_hosts_fail_no_launch(breaking, policy, count):
    tenant = breaking.tenant
    for _ in range(4):
        if policy:
            begin_member(tenant, new_group(tenant, policy), min_count=count).result().expect(202)
        else:
            tenant.launch(min_count=count).expect(202)
    breaking.world.run_for(2)
    assert statuses(breaking) == {"ACTIVE": 3 + 4 * count}


def test_a_failing_host_rests_and_is_taken_back_after_a_trial(breaking):
    for _ in range(30):
        breaking.tenant.boot()
    assert [breaking.host(name).failed_boots for name in BROKEN] == [FAILING_AT] * 3
    breaking.misbehave(boot_fails_on=(HOST_1,))
    breaking.world.run_for(LONGEST_REST_S)
    used = {breaking.host_of(breaking.tenant.boot()) for _ in range(10)}
    assert used >= {HOST_2, HOST_3}
    assert [breaking.host(name).failed_boots for name in BROKEN] == [FAILING_AT + 1, 0, 0]


def test_a_launch_that_only_a_failing_host_has_room_for_goes_to_another_site(make_site):
    site = make_site(sites=2)
    site.misbehave(boot_fails_on=(HOST_1,))
    site.tenant.launch(1, site.name, min_count=16).expect(202)
    site.world.run_for(1)
    site.tenant.launch(1, site.name).expect(409)
    assert site.host_of(site.tenant.boot()).startswith("site-002")
    site.world.run_for(LONGEST_REST_S)
    site.tenant.launch(1, site.name, min_count=2).expect(409)

    site.misbehave()
    site.agent.kill()
    site.agent.start()
    site.world.run_for(1)
    site.tenant.launch(1, site.name, min_count=16).expect(202)
    site.world.run_for(1)
    assert statuses(site) == {"ACTIVE": 32}


def test_a_site_whose_hosts_have_all_failed_still_takes_launches(site):
    site.misbehave(boot_fails_on=("*",))
    site.tenant.launch(min_count=8).expect(202)
    site.world.run_for(1)
    assert site.host(HOST_1).is_failing and site.host(HOST_2).is_failing
    site.misbehave()
    site.tenant.boot()


def test_a_burst_of_failures_earns_only_the_first_rest(site):
    site.misbehave(boot_fails_on=("*",))
    site.tenant.launch(min_count=12).expect(202)
    site.world.run_for(1)
    assert min(site.host(name).failed_boots for name in (HOST_1, HOST_2)) >= 2 * FAILING_AT
    site.misbehave()
    site.tenant.boot()
    site.world.run_for(FIRST_REST_S)
    assert {site.host_of(site.tenant.boot()) for _ in range(3)} == {HOST_1, HOST_2}


def test_each_failed_trial_doubles_the_rest(site):
    site.misbehave(boot_fails_on=(HOST_1,))
    trials, began_at = {}, site.world.now
    while site.world.now < began_at + 8 * FIRST_REST_S:
        site.tenant.destroy(site.tenant.boot()).expect(204)
        trials.setdefault(site.host(HOST_1).failed_boots, site.world.now)
        site.world.run_for(2)
    times = [at for count, at in trials.items() if count >= FAILING_AT]
    assert [round((b - a) / FIRST_REST_S) for a, b in pairwise(times)] == [1, 2, 4]


def test_a_drain_passes_over_broken_hosts(breaking):
    (server_id,) = breaking.run(breaking.hosts.drain(None, breaking.host(HOST_4))).moving
    breaking.admin.wait_for(server_id, "ACTIVE")
    assert breaking.host_of(server_id) not in (*BROKEN, HOST_4)


def test_a_bad_image_uses_its_own_tries_and_counts_against_no_host(make_site):
    async def refuse(*_):
        raise GuestFailure("The image is damaged.", is_guests_fault=True)

    site = make_site(hosts=6)
    site.hypervisor.apply = refuse
    server = site.tenant.wait_for(site.tenant.launch().id, "ERROR").server
    assert f"tried {MAX_TRIES}" in server["fault"]["message"]
    assert not any(host.failed_boots for host in site.store.query(Host))


@pytest.mark.parametrize("count", [1, 10])
def test_a_host_whose_boots_hang_gets_only_a_few(site, doomed, count):
    doomed.hypervisor.faults = Faults(boot_ms=3_600_000)
    for _ in range(30 // count):
        site.tenant.launch(min_count=count).expect(202)
        site.world.run_for(0.1)
    site.world.run_for(BUSY_REPORTS_WAIT_S)
    assert statuses(site) == {"BUILD": MOST_BOOTS, "ACTIVE": 30 - MOST_BOOTS}


@pytest.mark.parametrize(("death", "within_s"), [("kill", 0.1), ("power_off", 5), ("pause", 5)])
def test_nothing_is_placed_on_a_host_that_has_died(site, doomed, death, within_s):
    site.tenant.boot()
    held = site.host(doomed.name).guests
    getattr(doomed.agent, death)()
    site.world.run_for(within_s)
    for count in (1, 1, 1, 5):
        site.tenant.launch(min_count=count).expect(202)
        assert site.store.query(Claim).where(host=doomed.name).count() == held


def test_a_new_leader_prefers_the_hosts_that_it_has_heard(site, doomed):
    doomed.power_off()
    site.fleet.leader(site.name).kill()
    site.world.run_for(2)
    site.tenant.launch(min_count=5).expect(202)
    assert site.host(doomed.name).guests == 0


@pytest.mark.parametrize("policy", ["soft-anti-affinity", "affinity"])
def test_only_the_boots_that_a_dead_host_was_never_sent_go_elsewhere(site, doomed, policy):
    group = new_group(site.tenant, policy)
    # Or its one open exchange could go to a piece of the archive, and no boot be sent at all.
    doomed.agent.drive.full = True
    site.tenant.boot(1, site.name)
    site.world.run_for(3)
    doomed.agent.pause()
    sent = site.tenant.launch(min_count=2).id
    unsent = begin_member(site.tenant, group, min_count=3).result().id
    assert site.host_of(sent) == site.host_of(unsent) == doomed.name
    site.world.run_for(6)
    assert statuses(site) == {"BUILD": 2, "ACTIVE": 4}
    doomed.agent.resume()
    site.tenant.wait_for(sent, "ACTIVE")
    assert sent in doomed.running() and unsent not in doomed.running()
    assert site.findings() == []


def test_a_delete_ends_if_its_host_was_never_sent_the_boot(site, doomed):
    doomed.agent.kill()
    site.world.run_for(0.1)
    server_id = site.admin.launch(1, f"{site.name}:{doomed.name}").expect(202).id
    site.admin.destroy(server_id).expect(204)
    site.world.run_for(2)
    site.admin.show(server_id).expect(404)


@pytest.mark.parametrize("has_booted", [True, False])
@pytest.mark.parametrize("changes_leader", [True, False])
def test_a_boot_that_may_run_ends_in_error_but_keeps_its_claim(
    site, doomed, has_booted, changes_leader
):
    doomed.hypervisor.faults = Faults(boot_ms=1000)
    site.change(HOST_1, disabled=True), site.change(HOST_2, disabled=True)
    server_id = site.tenant.launch(2, networks="auto").id
    assert site.host_of(server_id) == doomed.name
    site.world.run_for(0.5)
    doomed.power_off()
    if has_booted:
        doomed.hypervisor._place(doomed.name, site.store.get(Claim, doomed.name, server_id).guest)
    if changes_leader:
        site.fleet.leader(site.name).kill()
    site.world.run_for(150)
    server = site.tenant.show(server_id).server
    assert (server["status"], server["OS-EXT-STS:task_state"]) == ("ERROR", None)
    assert server["addresses"] and site.host(doomed.name).used.vcpus == cores_used(site.tenant) == 2
    assert [finding.kind for finding in site.findings()] == ["down"]

    doomed.start()
    site.world.run_for(5)
    server = site.tenant.show(server_id).server
    assert server["status"] == ("ACTIVE" if has_booted else "ERROR")
    assert bool(server["addresses"]) == bool(doomed.running()) == has_booted
    assert site.host(doomed.name).guests == has_booted
    assert site.findings() == []
