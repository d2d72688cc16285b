"""A restored group asks each holder once, remembers who has answered, and names the rest."""

import pytest

from skerry.compute import upkeep
from skerry.models.recovery import Recovery
from skerry.models.servers import ConfirmedPins
from skerry.monitoring.doctor import diagnose
from skerry.recovery import Resource, Wait, awaited, recover
from skerry.runtime.errors import Unavailable
from tests.compute.sites import HOST_2, Site
from tests.compute.test_restore import back_up, restore

TOYS = Resource("toys", "Not yet.")


class Holders:
    def __init__(self):
        self.names, self.silent, self.asked, self.merged = ["a", "b"], {"b"}, [], []

    async def collect(self, name):
        self.asked.append(name)
        yield [1]
        if name in self.silent:
            raise Unavailable("It has fallen silent.")
        yield [2]

    def merge(self, _tx, name, item):
        self.merged.append((name, item))


@pytest.fixture
def site(make_fleet):
    return Site(make_fleet(sites=1, hosts=2))


@pytest.fixture
def holders(site, monkeypatch):
    holders = Holders()

    def recover_toys_too(homes, *resource):
        recover(homes, *resource)
        recover(homes, TOYS, lambda _: holders.names, holders.collect, holders.merge)

    monkeypatch.setattr(upkeep, "recover", recover_toys_too)
    return holders


def change_leader(site):
    leader = site.fleet.leader(site.name)
    leader.kill()
    site.world.run_for(5)
    leader.start()
    site.world.run_for(5)


def test_a_new_leader_asks_only_those_that_are_still_awaited(site, holders):
    TOYS.require(site.store)
    restore(site, back_up(site))
    site.world.run_for(5)
    change_leader(site)
    with pytest.raises(Unavailable, match=r"Not yet\. It waits for b\."):
        TOYS.require(site.store)
    assert holders.asked.count("a") == 1

    holders.silent.clear()
    site.world.run_for(3)
    TOYS.require(site.store)
    assert set(holders.merged) == {("a", 1), ("a", 2), ("b", 1), ("b", 2)}


def test_a_holder_that_has_gone_is_not_awaited_and_the_next_restore_begins_again(site, holders):
    restore(site, back_up(site))
    site.world.run_for(5)
    holders.names = ["a"]
    site.world.run_for(3)
    assert not TOYS.is_pending(site.store)

    holders.silent = {"a"}
    restore(site, back_up(site))
    site.world.run_for(15)
    assert awaited(site.store) == [Wait("toys", ("a",))]


def test_the_doctor_names_whom_a_group_awaits(site):
    backup = back_up(site)
    site.switch_off(HOST_2)
    restore(site, backup)
    site.world.run_for(15)
    homes = site.fleet.operator.program
    found = site.run(diagnose(homes, [homes.topology.group(site.name)], cross_check=False))
    waits = [trouble.message for trouble in found.troubles if trouble.kind == "awaiting"]
    assert waits == [f"To recover its servers, it waits for {HOST_2}."]


def test_a_recovery_that_0_6_0_finished_is_not_begun_again(site):
    restore(site, back_up(site))
    site.world.run_for(15)

    def as_0_6_0_left_it(tx):
        tx.delete(Recovery(resource="affinity members", epoch=0))
        tx.put(ConfirmedPins(site=site.name, restored_at=tx.restored_at))

    async def write(homes):
        await homes.write_now(as_0_6_0_left_it)

    leader = site.fleet.leader(site.name)
    leader.run(write(leader.program.homes))
    leader.kill()
    site.world.run_for(4)
    assert not Resource("affinity members").is_pending(site.store)
