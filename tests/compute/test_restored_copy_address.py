"""A restore forgot a move, so the copy at its source is held like a guest with no record."""

import pytest

from simulation.fleet.client import COMPUTE
from skerry.models.hosts import Address, SpareAddress
from tests.compute.sites import HOST_1, HOST_2
from tests.compute.test_restore import back_up, restore
from tests.compute.test_restored_guests import migrate

pytestmark = pytest.mark.usefixtures("no_archives")


@pytest.fixture
def site(make_site):
    site = make_site(hosts=3)
    site.configure(network="192.0.2.0/29")
    return site


def forget_a_move(site, and_the_server=False):
    backup = back_up(site)
    server_id = site.admin.boot(1, f"{site.name}:{HOST_1}", networks="auto")
    backup = backup if and_the_server else back_up(site)
    migrate(site, server_id, HOST_2)
    restore(site, backup)
    site.world.run_for(10)
    return server_id


def remove(site, server_id, host):
    if host == HOST_2 and site.admin.show(server_id).status == 200:
        site.admin.delete(f"{COMPUTE}/servers/{server_id}").expect(204)
    else:
        site.run(site.hosts.remove_unknown_guest(None, site.host(host), server_id))
    site.world.run_for(10)


def test_a_spare_copy_keeps_its_address_when_its_server_is_deleted(site):
    remove(site, forget_a_move(site), HOST_2)
    for _ in range(5):
        site.admin.launch(networks="auto").expect(202, 409)
    site.world.run_for(10)
    guests = [
        guest for host in site.hypervisor.hosts for guest in site.hypervisor.guests(host.name)
    ]
    addresses = [guest.address for guest in guests]
    assert len(set(addresses)) == len(addresses)


@pytest.mark.parametrize("has_no_record", [False, True])
@pytest.mark.parametrize(("first", "last"), [(HOST_1, HOST_2), (HOST_2, HOST_1)])
def test_an_address_is_freed_with_the_last_copy_that_has_it(site, has_no_record, first, last):
    server_id = forget_a_move(site, has_no_record)
    remove(site, server_id, first)
    assert [held.server_id for held in site.store.query(Address)] == [server_id]
    assert {finding.kind for finding in site.findings()} <= {"unknown_guest"}
    remove(site, server_id, last)
    assert site.store.query(Address).count() == site.store.query(SpareAddress).count() == 0
    site.assert_books_balance()


def test_a_copy_that_an_older_leader_set_aside_keeps_its_address_too(site):
    async def forget_as_0_5_0():
        await leader.program.homes.write_now(lambda tx: tx.delete(tx.query(SpareAddress).first()))

    server_id, leader = forget_a_move(site), site.fleet.leader(site.name)
    leader.run(forget_as_0_5_0())
    site.findings()  # Every agent says hello again.
    remove(site, server_id, HOST_2)
    assert [held.server_id for held in site.store.query(Address)] == [server_id]
