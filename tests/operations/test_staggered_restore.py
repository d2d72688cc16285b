"""A restore whose orders reach the replicas at different times, or do not all arrive."""

import asyncio
import shutil
from pathlib import Path

import pytest

from skerry.node.care.orders import Restore
from skerry.operator.connection import operate
from skerry.operator.repair.backups import restore
from skerry.operator.repair.crew import Crew
from skerry.runtime.errors import OutcomeUnknown
from tests.lab.waiting import eventually

pytestmark = pytest.mark.slow
SITE = "site-002"
NODES = FIRST, LATE, _ = [f"{SITE}/node-{number}" for number in (1, 2, 3)]
# Long enough for the other two to restart and elect a leader, were they able to.
LATE_BY_S = 8


def restore_with_one_late(desk, file, meanwhile):
    """`meanwhile` runs when the last order has been given to every node but one."""

    class LateCrew(Crew):
        async def order(self, machine, order):
            if machine.name == LATE and isinstance(order, Restore):
                await asyncio.sleep(LATE_BY_S)
                await asyncio.to_thread(meanwhile)
            return await super().order(machine, order)

    async def run():
        async with operate(desk.folder.fleet) as operator:
            crew = LateCrew(operator, print)
            await restore(crew, SITE, Path(file).read_bytes(), even_if_serving=True)

    asyncio.run(run())


@pytest.fixture
def tenant(desk):
    return desk.fleet.new_tenant("restored")


@pytest.fixture
def backed_up(desk, tenant, tmp_path):
    """A server, and a backup that holds it."""
    server = tenant.boot(SITE)
    return server, desk.run("group", "backup", SITE, "--to", tmp_path / "backups")["files"][SITE]


def rename(tenant, server, name):
    return tenant.at(FIRST).send(
        "PUT", f"/compute/v2.1/servers/{server}", {"server": {"name": name}}
    )


def names_at_every_node(tenant, server):
    return {tenant.show(node, server).expect(200).json["server"]["name"] for node in NODES}


@pytest.mark.parametrize("disks", ["lost", "kept"])
def test_a_late_replica_takes_back_nothing_that_was_acknowledged(desk, tenant, backed_up, disks):
    (server, file), answers = backed_up, []
    if disks == "lost":
        desk.lab.kill(*NODES)
        for name in NODES:
            shutil.rmtree(desk.folder.data_dir(name))
        desk.lab.start(*NODES, rebooted=True)

    restore_with_one_late(desk, file, lambda: answers.append(rename(tenant, server, "new").status))

    assert (answers, names_at_every_node(tenant, server)) in [([200], {"new"}), ([503], {"vm"})]


def test_a_replica_that_restarts_in_the_middle_is_restored_with_the_others(desk, tenant, backed_up):
    server, file = backed_up
    desk.lab.kill(agent := f"{SITE}/agent")  # Or its host would give the new name back.
    rename(tenant, server, "after the backup").expect(200)

    def restart():
        desk.lab.kill(LATE)
        desk.lab.start(LATE)

    restore_with_one_late(desk, file, restart)
    desk.lab.start(agent)

    assert eventually(lambda: names_at_every_node(tenant, server)) == {"vm"}
    assert all(list(desk.folder.data_dir(name).glob("before-restore-*")) for name in NODES)


def test_an_unfinished_restore_serves_nothing_until_it_is_run_again(desk, tenant, backed_up):
    server, file = backed_up
    with pytest.raises(OutcomeUnknown, match="Run the command again"):
        restore_with_one_late(desk, file, lambda: desk.lab.kill(LATE))
    desk.lab.start(LATE, rebooted=True)

    assert "skerry group restore" in desk.refusal("group", "status", SITE)
    assert rename(tenant, server, "new").status == 503

    desk.run("group", "restore", SITE, file, "--yes")
    eventually(lambda: rename(tenant, server, "new").status == 200)
    assert names_at_every_node(tenant, server) == {"new"}
    assert not list(desk.folder.data_dir(LATE).glob("backup.*"))


def test_a_replica_that_restores_after_the_others_were_vouched_for_catches_up(
    desk, tenant, backed_up
):
    server, file = backed_up

    def go_on_without_it():
        desk.lab.pause(LATE)
        desk.run("group", "vouch", SITE, "--yes")
        # The site first replays its archive, and a change that overlaps that may get 504.
        eventually(lambda: tenant.show(FIRST, server).status == 200)
        rename(tenant, server, "new").expect(200)
        desk.lab.resume(LATE)

    restore_with_one_late(desk, file, go_on_without_it)

    assert names_at_every_node(tenant, server) == {"new"}
    desk.run("group", "hand-over", SITE, "--to", LATE)
    assert names_at_every_node(tenant, server) == {"new"}
