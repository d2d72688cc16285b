"""What the register grants and remembers as a new site is built, whatever is done in between."""

import asyncio
import shutil
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from skerry.net.topology import Topology
from skerry.node.version import VERSION
from skerry.operator.install.enrolment import issue_secret, redeem
from skerry.operator.install.machine import MachineKeys
from skerry.operator.install.old_register import OldRegister, refuse_old_register
from skerry.operator.install.register import Register
from skerry.operator.install.spreadsheet import read_inventory
from skerry.operator.repair import removal, replicas, restarts
from skerry.operator.repair.crew import Crew
from tests.node.test_enrolment import EXAMPLE

FIRST = ["oslo/node-1", "oslo/node-2", "oslo/node-3"]


class UnbuiltFleet(Crew):
    """No machine has started, so there is nobody to ask or tell."""

    def __init__(self, register):
        async def nobody(names):
            return dict.fromkeys(names)

        topology = Topology(register.groups())
        operator = SimpleNamespace(register=register, rpc=None, topology=topology, statuses=nobody)
        super().__init__(operator, print)

    async def brief(self, *_):
        return {}

    async def publish(self):
        pass


@pytest.fixture
def crew(tmp_path):
    with Register.create(tmp_path / "fleet", read_inventory(EXAMPLE)) as register:
        yield UnbuiltFleet(register)


def enrol(crew, name):
    return redeem(crew.register, MachineKeys().application(issue_secret(crew.register, name)))


def elsewhere(crew, number):
    host = f"192.0.2.{200 + number}"
    like = crew.register.machine(FIRST[0])
    return replace(
        like, name=f"oslo/node-{number}", address=f"{host}:7400", api=f"https://{host}:1"
    )


@pytest.mark.parametrize("is_from_0_5_0", [False, True])
@pytest.mark.parametrize("enrolled_first", [0, 1, 2])
def test_an_added_node_is_no_founder(crew, enrolled_first, is_from_0_5_0):
    grants = [enrol(crew, name) for name in FIRST[:enrolled_first]]
    if is_from_0_5_0:
        crew.register.db.execute("DROP TABLE IF EXISTS founders")
    for number in (4, 5):
        asyncio.run(replicas.add(crew, elsewhere(crew, number)))
    grants += [enrol(crew, name) for name in FIRST[enrolled_first:]]
    assert [grant.founders for grant in grants] == [FIRST] * 3
    assert enrol(crew, "oslo/node-4").founders == []


def correct(crew):
    return replicas.replace_machine(crew, elsewhere(crew, 1))


def revoke(crew):
    return removal.revoke(crew, [crew.register.machine(FIRST[0])])


@pytest.mark.parametrize("change", [correct, revoke])
def test_a_founder_stays_one_until_it_enrols_and_no_longer(crew, change):
    asyncio.run(change(crew))
    assert enrol(crew, FIRST[0]).founders == FIRST
    asyncio.run(change(crew))
    assert enrol(crew, FIRST[0]).founders == []


def test_a_restart_ends_the_wait_for_an_unbuilt_site_that_0_5_0_corrected(crew, monkeypatch):
    async def upgraded(*_):
        return {"node": VERSION}

    def is_waited_for():
        return "oslo" in {site.name for site in Topology(crew.register.groups()).served_sites()}

    asyncio.run(correct(crew))
    body = msgspec.json.encode(replace(crew.register.group("oslo"), has_enrolled=None))
    crew.register.db.execute("UPDATE groups SET body = ? WHERE name = 'oslo'", (body,))
    assert is_waited_for()
    monkeypatch.setattr(restarts.versions, "of_nodes", upgraded)
    monkeypatch.setattr(crew, "order_all", lambda *_: asyncio.sleep(0, ({}, {})))
    asyncio.run(restarts.RollingRestart(crew).run([], 1))
    assert not is_waited_for()


def test_a_copy_from_before_an_agents_enrolment_is_old(crew, tmp_path):
    register = crew.register
    register.mark_published(register.groups())
    with Register(shutil.copytree(register.path, tmp_path / "copy")) as copy:
        enrol(crew, "oslo-host-01")
        with pytest.raises(OldRegister):
            refuse_old_register(copy, register.groups(unpublished=True))
