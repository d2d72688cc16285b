"""`skerry lab`, as a script uses it."""

import asyncio
import json
import os
import re
import shutil
import signal
import socket
import stat
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import pytest
from click.testing import CliRunner, Result

from skerry.cli import main
from skerry.lab import launch
from skerry.lab.bench.fleet import Fleet
from skerry.lab.client import Client
from skerry.lab.plan import Plan, extend, region_sizes
from skerry.lab.reservations import AddressBlock, Reservations
from skerry.lab.settings import Settings
from skerry.node.config import NodeConfig, load_config
from skerry.node.process import boot_memory_path
from skerry.runtime.errors import Conflict
from tests.lab.real_fleet import RealFleet
from tests.lab.waiting import eventually


def lab_command(directory: Path, line: str) -> Result:
    arguments = ["lab", *line.split(), "--dir", str(directory)]
    return CliRunner().invoke(main, arguments, catch_exceptions=False)


def pids(cluster: dict) -> list[int]:
    nodes = [node for group in cluster["sites"] + cluster["regions"] for node in group["nodes"]]
    everything = [*nodes, *cluster["agents"], *cluster["relays"], cluster["supervisor"]]
    return [process["pid"] for process in everything]


def is_gone(pid: int) -> bool:
    try:
        return psutil.Process(pid).status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


def planned(**settings) -> Plan:
    plan = Plan(Settings(**settings), AddressBlock(100, 30000), "password")
    extend(plan, dict(enumerate(region_sizes(plan.settings), 1)), list(range(1, 10_000)))
    return plan


def test_cluster_json_names_every_node_host_and_process(real_fleet):
    cluster = real_fleet.lab.cluster
    site, region = cluster["sites"][0], cluster["regions"][0]
    assert (site["name"], site["region"], region["name"]) == ("site-001", "region-01", "region-01")
    assert site["api"] == [node["api"] for node in site["nodes"]]
    assert site["api"][0].startswith("http://127.0.0.1:")
    assert site["hosts"][0] == {
        "name": "site-001-host-01",
        "vcpus": 144,
        "ram_mb": 589824,
        "disk_gb": 4000,
    }
    assert [node["site"] for node in region["nodes"]] == ["site-001", "site-002", "site-003"]
    assert all(any(Path(node["data_dir"]).iterdir()) for node in site["nodes"] + region["nodes"])
    assert len({pid for pid in pids(cluster) if not is_gone(pid)}) == 9 + 3 + 3 + 1 + 1


def test_each_fault_is_in_force_when_its_command_returns(real_fleet):
    directory, name = real_fleet.lab.folder.path, "site-001/node-2"
    process = psutil.Process(real_fleet.node(name)["pid"])
    lab_command(directory, f"pause {name}")
    assert process.status() == psutil.STATUS_STOPPED
    lab_command(directory, "cut site-002")
    report = json.loads(lab_command(directory, "status --json").stdout)
    assert report["cut"] == ["site-002"]
    assert {node["name"]: node["health"] for node in report["nodes"]}[name] == "paused"
    lab_command(directory, f"resume {name}")
    assert process.status() != psutil.STATUS_STOPPED
    lab_command(directory, f"kill {name}")
    assert not process.is_running()
    assert real_fleet.node(name)["pid"] is None
    lab_command(directory, f"start {name}")
    assert Client(real_fleet.api(name)).get("/identity/v3").status == 200


def test_a_node_killed_by_its_pid_is_noticed_and_can_be_started(real_fleet):
    name = "region-01/node-1"
    os.kill(real_fleet.node(name)["pid"], signal.SIGKILL)
    eventually(lambda: real_fleet.node(name)["pid"] is None)
    assert lab_command(real_fleet.lab.folder.path, f"start {name}").exit_code == 0
    eventually(lambda: real_fleet.health(name) == "ok")


def test_a_leader_stops_cleanly_on_sigterm(real_fleet):
    leader = real_fleet.leader("site-003")
    os.kill(real_fleet.node(leader)["pid"], signal.SIGTERM)
    eventually(lambda: real_fleet.node(leader)["pid"] is None)
    assert real_fleet.lab.processes(leader)[0].exit_code == 0
    assert real_fleet.leader("site-003") != leader


def test_a_second_process_on_a_data_directory_is_refused(real_fleet):
    config = real_fleet.node("site-001/node-1")["config"]
    result = CliRunner().invoke(main, ["node", "run", config], catch_exceptions=False)
    assert "Another process is running" in result.stderr


@pytest.mark.parametrize("setting", ["token_key", "fleet_map", "certificate", "authorities"])
def test_a_check_fails_on_any_file_that_would_stop_a_start(real_fleet, tmp_path, setting):
    config = Path(real_fleet.node("site-001/node-1")["config"])
    spoilt = tmp_path / "spoilt"
    spoilt.touch(0o600)
    trial = config.with_name("trial.toml")
    trial.write_text(re.sub(f"(?m)^{setting} = .*", f'{setting} = "{spoilt}"', config.read_text()))
    results = [
        CliRunner().invoke(main, ["node", "run", "--check", str(p)]) for p in (config, trial)
    ]
    trial.unlink()
    assert [result.exit_code for result in results] == [0, 1]
    assert str(spoilt) in results[1].stderr


def test_the_bench_finds_the_lab_where_the_other_commands_do(tmp_path):
    result = CliRunner().invoke(main, ["bench"], env={"SKERRY_LAB": str(tmp_path)})
    assert f"No lab in {tmp_path}" in result.stderr


def test_secrets_are_private_and_never_logged(real_fleet):
    folder, cluster = real_fleet.lab.folder, real_fleet.lab.cluster
    secret_files = [folder.cluster, folder.clouds, folder.plan, *folder.path.rglob("*.key")]
    assert {stat.S_IMODE(path.stat().st_mode) for path in secret_files} == {0o600}
    logs = "".join(path.read_text() for path in folder.logs.iterdir())
    assert '"message":"started"' in logs
    for secret in (
        cluster["admin"]["password"],
        cluster["demo"]["password"],
        real_fleet.admin.token,
    ):
        assert secret not in logs


@pytest.mark.parametrize(
    ("line", "cause"),
    [
        ("kill site-001/node-1 site-009/node-1", "no 'site-009/node-1'"),
        ("cut site-001 atlantis", "no site 'atlantis'"),
        ("start site-001/node-1 --rebooted", "is running"),
        ("up --sites 4", "--sites 3"),
        ("up --machine 1", "--machine is for"),
    ],
)
def test_a_bad_command_names_its_cause_and_changes_nothing(real_fleet, line, cause):
    before = pids(real_fleet.lab.cluster)
    result = lab_command(real_fleet.lab.folder.path, line)
    assert result.exit_code == 1
    assert cause in result.stderr
    assert pids(real_fleet.lab.cluster) == before
    assert real_fleet.lab.cuts == []


@pytest.mark.parametrize(
    ("line", "cause"),
    [
        ("up", "how many --sites"),
        ("up --sites 0", "--sites"),
        ("up --sites 2 --regions 3", "cannot fill 3 regions"),
        ("up --sites 2 --replicas 4", "--replicas"),
        ("up --sites 2 --host-size 8,1024", "three numbers"),
        ("up --sites 2 --loss nan", "--loss"),
        ("chaos --seconds nan", "not a finite number"),
        ("create --sites 2 --machines a,a", "named twice"),
        ("status", "There is no lab"),
        ("down", "There is no lab"),
    ],
)
def test_a_bad_flag_names_its_cause_and_makes_nothing(tmp_path, line, cause):
    result = lab_command(tmp_path / "lab", line)
    assert result.exit_code != 0
    assert cause in result.stderr
    assert not any(tmp_path.iterdir())


def test_a_directory_that_holds_something_else_is_left_alone(tmp_path):
    (tmp_path / "thesis.tex").touch()
    assert "not empty" in lab_command(tmp_path, "up --sites 1").stderr
    assert [path.name for path in tmp_path.iterdir()] == ["thesis.tex"]


def test_two_labs_never_hold_the_same_addresses_or_ports():
    one, other = Reservations(), Reservations()
    block, ports = one.block(None), one.ports([0] * 40)
    with pytest.raises(Conflict):
        other.block(block)
    assert len({*ports, *other.ports(ports)}) == 80
    one.release()
    other.release()


@pytest.mark.parametrize("sites", [1, 2, 3, 7, 45, 300])
def test_regions_have_about_20_sites_and_their_nodes_stand_apart(sites):
    plan = planned(sites=sites)
    assert len(plan.regions) == max(1, round(sites / 20))
    for region in plan.regions:
        at = [node.site for node in plan.processes if node.group == region]
        assert len(at) == (5 if sites >= 7 else 3)
        assert len(set(at)) == min(len(at), sites)


def test_over_several_machines_replicas_stand_apart_on_low_ports():
    plan = planned(sites=30, replicas=5, machines=tuple(f"192.0.2.{n}" for n in range(1, 8)))
    nodes = [process for process in plan.processes if process.group]
    assert len({(node.group, plan.machine_of[node.name]) for node in nodes}) == len(nodes)
    assert all(int(node.address.split(":")[1]) < 16384 for node in nodes)
    assert all(node.api.startswith("https://192.0.2.") for node in nodes if node.api)


@pytest.mark.slow
def test_down_leaves_nothing_and_up_moves_an_api_whose_port_was_taken(make_real_fleet):
    fleet = make_real_fleet(sites=1)
    cluster, api = fleet.lab.cluster, fleet.api("site-001")
    mark = boot_memory_path(load_config(Path(fleet.node("site-001/node-1")["config"]), NodeConfig))
    assert mark.exists()
    fleet.lab.pause("site-001/node-2")
    fleet.lab.down()
    assert all(map(is_gone, pids(cluster)))
    assert not mark.exists()
    assert set(pids(fleet.lab.cluster)) == {None}
    with socket.create_server(("127.0.0.1", int(api.rpartition(":")[2]))):
        launch.up(fleet.lab.folder.path, owner=os.getpid(), boot_ms=600_000)
    tenant = RealFleet(fleet.lab).new_tenant("slow-boot")
    server_id = tenant.launch("site-001").expect(202).json["server"]["id"]
    assert tenant.show("site-001", server_id).json["server"]["status"] == "BUILD"
    assert "boot_ms = 600000" in Path(fleet.node("site-001/agent")["config"]).read_text()
    assert fleet.api("site-001") != api
    assert fleet.api("site-001") in fleet.lab.folder.clouds.read_text()


@pytest.mark.slow
def test_a_lab_grows_and_restarts_without_what_was_put_out_of_its_fleet(make_real_fleet):
    lab = make_real_fleet(sites=1, replicas=5).lab

    def repair(line: str) -> None:
        arguments = [*line.split(), "--yes", "--fleet", str(lab.folder.fleet)]
        assert CliRunner().invoke(main, arguments).exit_code == 0

    repair("group remove site-001/node-5")
    launch.grow(lab, 1)
    repair("revoke site-002/agent")
    launch.up(lab.folder.path, owner=os.getpid())
    stopped = [process.name for process in lab.processes() if process.pid is None]
    assert stopped == ["site-001/node-5", "site-002/agent"]
    RealFleet(lab).new_tenant("again").boot("site-001")


@pytest.mark.slow
def test_a_lab_dies_with_its_supervisor_and_can_be_started_again(make_real_fleet):
    lab = make_real_fleet(sites=1).lab
    cluster = lab.cluster
    os.kill(cluster["supervisor"]["pid"], signal.SIGKILL)
    eventually(lambda: all(map(is_gone, pids(cluster))))
    RealFleet(launch.up(lab.folder.path, owner=os.getpid())).new_tenant("again").boot("site-001")


@pytest.mark.slow
def test_a_lab_ends_when_its_directory_is_removed(tmp_path):
    cluster = launch.up(tmp_path / "lab", owner=os.getpid(), sites=1, hosts=1).cluster
    (tmp_path / "lab").rename(tmp_path / "removed")
    successor = launch.up(tmp_path / "lab", owner=os.getpid(), sites=1, hosts=1)
    try:
        eventually(lambda: all(map(is_gone, pids(cluster))))
        assert not any(map(is_gone, pids(successor.cluster)))
    finally:
        successor.down()


@pytest.mark.slow
def test_copies_of_one_directory_make_one_fleet_over_several_machines(tmp_path):
    block = AddressBlock.at_random()
    machines = tuple(block.ip(number) for number in (1, 2, 3))
    launch.create(tmp_path / "made", print, sites=2, hosts=2, machines=machines, wan="direct")
    copies = [shutil.copytree(tmp_path / "made", tmp_path / f"copy-{n}") for n in range(3)]
    desk = (tmp_path / "made").rename(tmp_path / "desk")
    with ThreadPoolExecutor(3) as pool:
        labs = list(
            pool.map(lambda n: launch.up(copies[n], machine=n, owner=os.getpid()), range(3))
        )
    try:
        tenant = RealFleet(labs[1]).new_tenant("spread")
        first = tenant.boot("site-001", site="site-002")
        assert asyncio.run(Fleet(desk).call(0, "GET", "/healthz")).status == 200
        labs[2].down()
        assert eventually(lambda: tenant.show("site-002", first).expect(200))
        assert eventually(lambda: tenant.launch("site-002").expect(202))
        launch.after_power_loss(labs[2], 2, [])
        assert all(process.pid for process in labs[2].processes())
        with pytest.raises(Conflict, match="has not lost power"):
            launch.after_power_loss(labs[2], 2, [])
    finally:
        for lab in labs:
            lab.down()
