"""Repairs that meet a fault at an exact step, and are then run again.

Run as a program, this file is `skerry`, except that it stops itself after the step that its first
argument names: a call's method, `renamed FILE`, or `committed` for a change to the register.
"""

import asyncio
import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import threading
from pathlib import Path

import pytest

from skerry.cli import main
from skerry.lab.client import SERVERS
from skerry.net.rpc import Rpc
from skerry.operator.install.register import Register
from skerry.operator.repair.backup_files import decrypt
from skerry.operator.repair.crew import ORDER_TIMEOUT_S
from tests.lab.waiting import eventually
from tests.operations.desk import free_address

pytestmark = pytest.mark.slow
SITE = "site-002"
NODES = [f"{SITE}/node-{number}" for number in (1, 2, 3)]
ADDED = f"{SITE}/node-4"


def stop_after(wanted):
    waiting = {wanted}

    def passed(step):
        if step in waiting:
            waiting.clear()
            os.kill(os.getpid(), signal.SIGSTOP)

    def watched(send):
        async def call(rpc, to, method, *more, **options):
            reply = await send(rpc, to, method, *more, **options)
            if method.name in waiting:
                passed(method.name)
                await asyncio.sleep(0.2)  # It notices the connections that closed meanwhile.
            return reply

        return call

    def rename(source, target, real=os.replace):
        real(source, target)
        passed(f"renamed {Path(target).name}")

    @contextlib.contextmanager
    def transaction(register, real=Register.transaction):
        with real(register):
            yield
        if not register.db.in_transaction:
            passed("committed")

    Rpc.call, Rpc.call_group = watched(Rpc.call), watched(Rpc.call_group)
    Register.transaction, os.replace = transaction, rename


@contextlib.contextmanager
def held_after(desk, step, *words):
    """The command stands still inside the block, and has ended after it."""
    command = [sys.executable, "-m", __name__, step, *map(str, words)]
    environment = os.environ | {"SKERRY_FLEET": str(desk.folder.fleet)}
    with subprocess.Popen(command, env=environment, cwd=Path(__file__).parents[2]) as process:
        change = os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        assert change.si_code == os.CLD_STOPPED, f"{words} never came to {step}"
        try:
            yield process
        finally:
            process.send_signal(signal.SIGCONT)


def kill_after(desk, step, *words):
    with held_after(desk, step, *words) as process:
        process.kill()


def adding():
    return "group", "add", ADDED, "--address", free_address(), "--api", f"http://{free_address()}"


def unpublished(desk):
    with Register(desk.folder.fleet) as register:
        return [group.name for group in register.groups(unpublished=True)]


def test_no_backup_is_written_from_a_leader_that_came_back_with_an_old_disk(desk, tmp_path):
    tenant, backups = desk.fleet.new_tenant("careful"), tmp_path / "backups"
    server, leader = tenant.boot(SITE), desk.fleet.leader(SITE)
    others = [name for name in NODES if name != leader]
    desk.lab.pause(leader)
    old_disk = shutil.copytree(desk.folder.data_dir(leader), tmp_path / "old-disk")
    desk.lab.resume(leader)
    desk.until_well(SITE)
    renaming = {"server": {"name": "acknowledged"}}
    tenant.at(leader).send("PUT", f"{SERVERS}/{server}", renaming).expect(200)
    desk.run("group", "hand-over", SITE, "--to", leader)

    backup = ("group", "backup", SITE, "--to", backups)
    with held_after(desk, "store.find_leader", *backup) as command:
        # Without its peers, it cannot catch up before it is asked.
        desk.lab.kill(leader, *others)
        shutil.rmtree(desk.folder.data_dir(leader))
        old_disk.rename(desk.folder.data_dir(leader))
        desk.lab.start(leader, rebooted=True)
    assert (command.returncode, list(backups.iterdir())) == (1, [])

    desk.lab.start(*others)
    desk.until_well(SITE)
    with Register(desk.folder.fleet) as register:
        file = Path(desk.run(*backup)["files"][SITE])
        assert b"acknowledged" in decrypt(register, file.read_bytes())


def test_vouching_first_for_a_replica_that_was_behind_loses_nothing(desk):
    behind, ahead, dead = NODES
    tenant, vouch = desk.fleet.new_tenant("careful"), ("group", "vouch", SITE, "--yes")

    def repair():
        desk.run("group", "hand-over", SITE, "--to", dead)
        desk.lab.kill(behind)
        made = eventually(lambda: (reply := tenant.launch(dead)).status != 409 and reply)
        server = made.expect(202).json["server"]["id"]
        desk.lab.kill(ahead, dead)
        desk.lab.start(behind, ahead, rebooted=True)
        # The only other replica with that launch dies before it can be copied from.
        with held_after(desk, "store.vouch", *vouch) as command:
            desk.lab.kill(ahead)
        assert command.returncode == 1
        desk.lab.start(ahead, rebooted=True)
        assert ahead in desk.run(*vouch)["vouched"]
        tenant.wait_for(behind, server, "ACTIVE")
        tenant.delete(behind, server)
        desk.lab.start(dead, rebooted=True)
        desk.until_well(SITE)

    desk.under_load(repair)


def test_a_replica_is_promoted_and_removed_although_leaders_and_commands_die(desk):
    def interrupt(*words):
        with held_after(desk, "store.members", *words) as command:
            desk.lab.kill(leader := desk.fleet.leader(SITE))
            command.kill()
        desk.lab.start(leader, rebooted=True)
        eventually(lambda: all(desk.fleet.health(name) == "ok" for name in NODES))
        return sorted(desk.run(*words)["voters"])

    def repair():
        desk.run(*adding())
        desk.spawn("node", "run", desk.enrol(ADDED), log=desk.folder.log(ADDED))
        assert interrupt("group", "promote", ADDED) == [*NODES, ADDED]
        assert interrupt("group", "remove", ADDED, "--yes") == NODES
        assert unpublished(desk) == []

    desk.under_load(repair)


def test_a_host_is_evacuated_although_the_leader_dies_after_the_first_batch(desk):
    def repair():
        host = max(desk.run("host", "list", SITE), key=lambda row: row["guests"])["name"]
        evacuate = ("host", "evacuate", host, "--yes")
        desk.run("host", "fence", host, "--yes", "--give-up-disks")
        with held_after(desk, "store.write", *evacuate):
            desk.lab.kill(leader := desk.fleet.leader(SITE), f"{SITE}/agent")
        desk.lab.start(leader, f"{SITE}/agent")
        # The load fills each site now and then, and nothing can move meanwhile.
        eventually(lambda: desk.attempt(*evacuate).returncode == 0)
        assert {row["name"]: row["guests"] for row in desk.run("host", "list", SITE)}[host] == 0
        desk.run("host", "unfence", host)

    desk.under_load(repair, admin_moves=True, fullness=0.4)


@pytest.mark.parametrize(
    "step", ["renamed authority.crt.next", "renamed authority.key", "committed"]
)
def test_a_killed_rotation_of_the_authority_goes_on(desk, step):
    before = desk.run("rotate", "status")[0]["authority"]
    kill_after(desk, step, "rotate", "authority")
    desk.run("rotate", "authority")
    # Each machine closes its connections once, just after the command has ended.
    done = eventually(
        lambda: (status := desk.attempt("rotate", "status", "--json")).returncode == 0 and status
    )
    (after,) = {row["authority"] for row in json.loads(done.stdout)}
    assert after != before


def test_a_rotation_of_the_authority_waits_for_an_agent_that_is_slow_to_come_back(desk):
    agent = f"{SITE}/agent"
    comeback = threading.Timer(ORDER_TIMEOUT_S + 3, desk.lab.resume, [agent])
    # It is publishing the revocations, which close every connection.
    with held_after(desk, "store.write", "rotate", "authority") as command:
        desk.lab.pause(agent)
        comeback.start()
    comeback.join()
    assert command.returncode == 0


def log_in(desk, where):
    return desk.fleet.admin.at(desk.fleet.api(where)).log_in(**desk.lab.cluster["demo"])


def status_at(desk, where, client):
    return client.at(desk.fleet.api(where)).get("/compute/v2.1/flavors").status


def test_a_killed_addition_and_a_killed_removal_are_published_when_run_again(desk):
    for words in (adding(), ("group", "remove", ADDED, "--yes")):
        kill_after(desk, "committed", *words)
        desk.run(*words)
        assert unpublished(desk) == []


def test_a_killed_removal_of_a_host_revokes_its_agent_when_run_again(make_desk):
    desk, remove = make_desk(hosts=1), ("host", "remove", f"{SITE}-host-01", "--yes")
    kill_after(desk, "store.write", *remove)
    desk.run(*remove)
    assert [row["name"] for row in desk.run("rotate", "status", SITE)] == NODES


def test_a_host_is_not_removed_from_an_old_copy_of_the_directory(make_desk, tmp_path):
    desk = make_desk(hosts=1)
    old = shutil.copytree(desk.folder.fleet, tmp_path / "old")
    desk.run("revoke", NODES[2], "--yes")
    assert "old copy" in desk.refusal("host", "remove", f"{SITE}-host-01", "--yes", "--fleet", old)


def test_a_node_that_missed_a_rotation_does_not_call_a_good_token_invalid(desk):
    late, *peers = (f"site-003/node-{number}" for number in (1, 2, 3))
    desk.lab.kill(late)
    desk.run("rotate", "token-keys", SITE)
    client = log_in(desk, SITE)
    desk.lab.kill(*peers)
    desk.lab.start(late)
    assert status_at(desk, late, client) in (200, 503)


def test_tokens_stay_good_however_often_an_unfinished_rotation_is_run(desk):
    client = log_in(desk, NODES[0])
    desk.lab.kill(NODES[2])
    for _ in range(6):
        assert desk.attempt("rotate", "token-keys", SITE).returncode == 1
    assert status_at(desk, NODES[0], client) == 200


def test_a_replica_that_was_added_but_not_promoted_does_not_hinder_vouching(desk):
    desk.run(*adding())
    config = desk.enrol(ADDED)
    desk.lab.kill(*NODES, f"{SITE}/agent")
    desk.lab.start(*NODES[:2], rebooted=True)
    desk.spawn("node", "run", config, log=desk.folder.log(ADDED))
    eventually(lambda: '"started"' in desk.folder.log(ADDED).read_text())
    assert desk.run("group", "vouch", SITE, "--yes")["vouched"] == NODES[:2]


def test_the_only_replica_that_answers_is_not_replaced(desk):
    survivor, *dead = NODES
    desk.lab.kill(*dead)
    eventually(lambda: desk.fleet.health(survivor) == "no leader")
    assert "Nothing was changed" in desk.refusal("group", "replace", survivor, "--yes")


def test_a_hand_over_fails_if_another_replica_ends_up_leading(desk):
    chosen = next(name for name in NODES if name != desk.fleet.leader(SITE))
    with held_after(desk, "store.hand_over", "group", "hand-over", SITE, "--to", chosen) as command:
        desk.lab.kill(chosen)
    assert command.returncode == 1


def test_no_rotation_begins_while_another_is_under_way(desk):
    with held_after(desk, "committed", "rotate", "certificates") as first:
        for words in (("certificates",), ("token-keys",), ("authority", "--yes")):
            assert "Another rotation" in desk.refusal("rotate", *words)
        assert "Another rotation" in desk.refusal("group", "restore", SITE, __file__, "--yes")
    assert first.returncode == 0
    desk.run("rotate", "token-keys")


if __name__ == "__main__":
    stop_after(sys.argv[1])
    main(sys.argv[2:], prog_name="skerry")
