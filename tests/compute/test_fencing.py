"""A site switches a dead host off through its BMC, and evacuates the servers that ask for that."""

import pytest
from click.testing import CliRunner

from simulation.fleet.racks import add_rack, modelled_bmcs
from skerry.cli import host as commands
from skerry.compute.fencing import bmcs
from skerry.compute.fencing.fencer import AGAIN_S, CALM_S
from skerry.models.fencing import Bmc
from skerry.runtime.errors import Conflict, Invalid
from tests.compute.sites import HOST_1, HOST_2
from tests.compute.test_placement import begin_member, new_group
from tests.compute.test_restore import back_up, restore

HA = {"HA_Enabled": "True"}


@pytest.fixture
def rack(site):
    """Each host has a BMC, and a server that asks to be evacuated."""
    rack = add_rack(site.fleet, site.name, 3)
    with modelled_bmcs(rack):
        for host in rack:
            host.set_bmc()
            host.server_id = boot_on(site, host, metadata=HA)
        yield rack


def boot_on(site, host, **fields):
    return site.admin.boot(1, f"{site.name}:{host.name}", **fields)


def found(site, host):
    return {each.kind: each.message for each in site.findings() if each.subject == host.name}


def test_a_dead_hosts_servers_run_elsewhere_in_two_minutes_if_they_asked(site, rack):
    host = rack[0]
    stays, deleted = boot_on(site, host, metadata={"HA_Enabled": "False"}), boot_on(site, host)
    site.fleet.cut(site.name)
    host.set_cut(True)
    site.admin.destroy(deleted).expect(204)
    site.world.run_for(60)
    assert host.is_on
    site.world.run_for(30)
    assert not host.is_on and site.host_of(host.server_id) != host.name == site.host_of(stays)
    assert site.admin.show(host.server_id).server["status"] == "ACTIVE"
    site.admin.show(deleted).expect(404)
    site.fleet.heal()
    assert found(site, host).keys() == {"fenced", "switched_off"}
    metrics = site.admin.at(site.fleet.leader(site.name).name).get("/metrics").body.decode()
    for name in ("hosts_switched_off", "fences_total", "servers_rescued_total"):
        assert f"\nskerry_{name} 1" in metrics


@pytest.mark.parametrize("second", [HA, {}])
def test_an_affinity_group_leaves_only_if_every_member_asked(site, rack, second):
    host, group = rack[0], new_group(site.admin, "affinity")
    zone = f"{site.name}:{host.name}"
    ids = [
        begin_member(site.admin, group, availability_zone=zone, metadata=each).result().id
        for each in (HA, second)
    ]
    site.world.run_for(1)
    host.power_off()
    site.world.run_for(90)
    host.start()
    site.change(host.name, fenced=False)
    site.world.run_for(15)
    assert sorted(host.running()) == ([] if second else sorted(ids))
    assert len(set(map(site.host_of, ids))) == 1 and site.findings() == []


def test_a_host_is_not_switched_off_again_while_it_boots(site, rack):
    host, stays = rack[0], boot_on(site, rack[0])
    host.power_off()
    site.world.run_for(90)
    site.change(host.name, fenced=False)
    site.world.run_for(120)
    host.start()
    site.world.run_for(15)
    assert len(host.told_off_at) == 1 and host.running() == [stays]
    assert site.host(host.name).bmc_state == "ready" and site.findings() == []


@pytest.mark.parametrize("fault", ["agent", "disabled", "forgotten", "restored"])
def test_silence_alone_fences_nothing(site, rack, fault):
    host, backup = rack[0], back_up(site)
    host.agent.kill() if fault == "agent" else host.set_cut(True)
    if fault == "disabled":
        site.change(host.name, disabled=True)
    elif fault == "forgotten":
        site.run(site.fleet.operator.program.write(site.name, bmcs.FORGET, host.name))
    elif fault == "restored":
        restore(site, backup)
    site.world.run_for(150)
    assert host.told_off_at == [] and not site.host(host.name).fenced
    assert ("fence_held" in found(site, host)) == (fault != "forgotten")


@pytest.mark.parametrize("fault", ["dead", "stuck", "password"])
def test_only_the_bmcs_word_fences_and_the_site_keeps_trying(site, rack, fault):
    host, right = rack[0], rack[0].password
    host.bmc_fault, host.password = fault, "changed" if fault == "password" else right
    host.set_cut(True)
    site.world.run_for(100)
    assert "fence_failed" in found(site, host) and site.host_of(host.server_id) == host.name
    host.bmc_fault, host.password = None, right
    site.world.run_until(lambda: not host.is_on, 90)
    site.world.run_for(5)
    assert site.host_of(host.server_id) != host.name


def test_a_broken_switch_switches_nothing_off(site, rack):
    for host in rack:
        host.set_cut(True)
    site.world.run_for(120)
    for host in rack[1:]:
        host.set_cut(False)
    site.world.run_for(CALM_S - 10)
    assert all(host.is_on for host in rack) and "Too many" in found(site, rack[0])["fence_held"]
    site.world.run_for(60)
    assert [host.is_on for host in rack] == [False, True, True]


@pytest.mark.parametrize("nodes", ["lose power", "stop", "lose their majority", "only elect"])
def test_the_slowest_host_to_boot_is_spared_by_every_leader(site, rack, nodes):
    members = site.fleet.nodes(site.name)
    away = {"lose their majority": members[:2], "only elect": []}.get(nodes, members)
    for host in rack:
        host.set_cut(True)
    for node in away:
        node.power_off() if nodes == "lose power" else node.kill()
    site.world.run_for(19)
    for host in rack[1:]:
        host.set_cut(False)
    for node in away:
        node.start()
    site.world.run_for(30)
    (leader := site.fleet.leader(site.name)).kill()
    leader.start()
    site.world.run_for(CALM_S - 30)
    assert rack[0].is_on and "Too many" in found(site, rack[0])["fence_held"]
    site.world.run_for(90)
    assert [host.is_on for host in rack] == [False, True, True]
    site.fleet.leader(site.name).kill()
    rack[1].set_cut(True)
    site.world.run_for(100)
    assert not rack[1].is_on


def test_the_hours_two_fences_are_remembered_by_a_new_leader(site, rack, monkeypatch):
    monkeypatch.setattr("skerry.compute.fencing.fencer.HOUR_S", 300)
    for host in rack:
        (leader := site.fleet.leader(site.name)).kill()
        leader.start()
        host.set_cut(True)
        site.world.run_for(100)
    assert [host.is_on for host in rack] == [False, False, True]
    site.world.run_for(240)
    assert not rack[2].is_on


def test_a_new_leader_finishes_a_fence(site, rack):
    rack[0].set_cut(True)
    site.world.run_until(lambda: not rack[0].is_on, 90)
    site.fleet.leader(site.name).kill()
    site.world.run_for(30)
    assert site.host_of(rack[0].server_id) != rack[0].name


@pytest.mark.parametrize("was_heard_again", [False, True])
def test_a_server_waits_for_room_while_its_host_is_known_to_be_off(site, rack, was_heard_again):
    host = rack[0]
    for name in (HOST_1, HOST_2, rack[1].name):
        site.change(name, disabled=True)
    filler = site.admin.boot(8, f"{site.name}:{rack[2].name}")
    site.admin.launch(1, f"{site.name}:{rack[2].name}", min_count=7).expect(202)
    host.set_cut(True)
    site.world.run_for(90)
    if was_heard_again:
        host.set_cut(False), host.start()
        site.world.run_for(10)
        host.set_cut(True)
        site.world.run_for(30)
    site.admin.destroy(filler).expect(204)
    site.world.run_for(15)
    assert (site.host_of(host.server_id) == host.name) == was_heard_again


def test_a_bmc_that_stops_working_is_named_before_it_is_needed(site, rack, monkeypatch):
    monkeypatch.setitem(AGAIN_S, "ready", 20)
    rack[0].password = "changed"
    site.world.run_for(45)
    assert [found(site, host).keys() for host in rack] == [{"bmc"}, set(), set()]


def test_a_bmc_that_could_not_fence_is_refused_and_the_former_one_kept(site, rack):
    host, before = rack[0], site.store.get(Bmc, rack[0].name)
    for kind, words, change in (
        (Conflict, "cannot be used", {"password": b"mistyped"}),
        (Conflict, "cannot reach", {"probe": ("192.0.2.99", 22)}),
        (Conflict, rack[1].name, {"options": before.options | {"ip": rack[1].bmc_ip}}),
        (Invalid, "IP address", {"probe": ("rack", 22)}),
        (Invalid, "one line", {"password": b"two\nlines"}),
        (Invalid, "may have", {"options": before.options | {"password_script": "x"}}),
        (Invalid, "systems_uri", {"agent": "fence_redfish"}),
        (Invalid, "must be", {"agent": "fence_dummy"}),
    ):
        with pytest.raises(kind, match=words):
            host.set_bmc(**change)
    assert site.store.get(Bmc, host.name) == before


def test_no_record_or_audit_entry_has_the_password(site, rack):
    site.world.run_for(3)
    trail = site.admin.get(f"/fleet/v1/groups/{site.name}/audit").expect(200).body
    assert b"fencing.set_bmc" in trail and rack[0].password.encode() not in trail
    assert rack[0].password.encode() not in site.store.row(Bmc, rack[0].name)


@pytest.mark.parametrize("option", ["password=secret", "secret"])
def test_a_password_that_is_given_as_an_option_is_sent_nowhere(tmp_path, monkeypatch, option):
    monkeypatch.setattr(commands, "with_crew", lambda *_: pytest.fail("it called the fleet"))
    words = f"h --agent fence_ipmilan --probe 192.0.2.1:22 -o ip=b -o username=u -o {option}"
    done = CliRunner().invoke(commands.set_bmc, [*words.split(), "--fleet", str(tmp_path)], "x\n")
    assert "may have" in done.output and "secret" not in done.output
