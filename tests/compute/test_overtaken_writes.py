"""A write is decided by the state at the leader, whatever its worker's copy showed."""

import pytest

from simulation.fleet.racks import add_rack
from skerry.agent.fake import Faults
from skerry.compute.site.standing import MOST_BOOTS
from skerry.models.servers import Server
from skerry.node.workers.relay import RelayedStore
from tests.compute.sites import HOST_1

TOKENS = "/identity/v3/auth/tokens"


@pytest.fixture
def site(make_site):
    site = make_site(workers=1)
    site.tenant.wait_for(deleted(site.tenant, site.tenant.boot(16)), "DELETED")
    return site


def deleted(tenant, server_id):
    tenant.destroy(server_id).expect(204)
    return server_id


def leader_of(site):
    return site.fleet.leader(site.name)


def at_a_worker(site, client=None):
    (worker,) = site.fleet.workers(site.fleet.followers(site.name)[0])
    return (client or site.tenant).through(worker)


@pytest.fixture
def overtaken(site, monkeypatch):
    """Begins a call at a worker, and does something else while its write is on the way."""

    def run(begin, meanwhile):
        sent, usual = [], RelayedStore.write

        def write(store, group, name, *rest):
            sent.append(name)
            return usual(store, group, name, *rest)

        monkeypatch.setattr(RelayedStore, "write", write)
        call, node = begin(at_a_worker(site)), site.fleet.followers(site.name)[0]
        site.world.run_until(lambda: {"compute.launch", "compute.act"} & {*sent})
        node.pause()
        meanwhile(site.tenant.through(leader_of(site)))
        assert not call.done
        node.resume()
        return call.result()

    return run


def test_a_host_that_has_filled_meanwhile_is_not_overfilled(site, overtaken):
    def fill(tenant):
        tenant.launch(4, site.name, min_count=3).expect(202)

    overtaken(lambda tenant: tenant.begin_launch(16, site.name), fill).expect(409)


def test_a_key_that_was_used_meanwhile_gives_its_first_server(site, overtaken):
    first = []
    reply = overtaken(
        lambda tenant: tenant.begin_launch(1, site.name, "once"),
        lambda tenant: first.append(tenant.launch(1, site.name, "once").expect(202).id),
    )
    assert [reply.expect(202).id] == first == [server.id for server in site.store.query(Server)]


def test_a_server_that_was_locked_meanwhile_is_not_deleted(site, overtaken):
    server_id = site.tenant.boot()
    overtaken(
        lambda tenant: tenant.begin_destroy(server_id),
        lambda tenant: tenant.act(server_id, "lock").expect(202),
    ).expect(409)


def test_a_token_that_was_revoked_meanwhile_launches_nothing(site, overtaken):
    def revoke(tenant):
        tenant.delete(TOKENS, {"X-Subject-Token": tenant.token}).expect(204)

    overtaken(lambda tenant: tenant.begin_launch(1, site.name), revoke).expect(401)
    assert not site.store.query(Server).all()


def test_the_time_and_the_id_are_the_leaders(site, overtaken):
    def wait(_):
        site.world.run_for(0.3)
        earlier.append(site.tenant.through(leader_of(site)).launch(1, site.name).id)
        site.world.run_for(0.01)

    earlier = []
    later = overtaken(lambda tenant: tenant.begin_launch(1, site.name), wait).expect(202).id
    first, second = (site.store.get(Server, each) for each in (*earlier, later))
    assert first.id < second.id and first.created_at < second.created_at


def test_a_host_whose_agent_has_just_died_gets_no_launch(site):
    (doomed,) = add_rack(site.fleet, site.name, 1, vcpus=200)
    doomed.agent.kill()
    site.world.run_for(0.5)
    tenant = at_a_worker(site)
    for _ in range(4):
        tenant.boot()
    assert {server.generation for server in site.store.query(Server)} == {1}


def test_a_broken_host_is_rested_as_usual(site):
    site.misbehave(boot_fails_on=(HOST_1,))
    for _ in range(9):
        at_a_worker(site).boot()
    assert site.host(HOST_1).failed_boots == 3


def launch_steadily(site, count):
    tenant, calls = (
        at_a_worker(site, site.fleet.new_tenant("many", instances=-1, cores=-1, ram=-1)),
        [],
    )
    for _ in range(count):
        calls.append(tenant.begin_launch(1, site.name))
        site.world.run_for(0.01)
    assert {call.result().status for call in calls} == {202}


def test_a_host_that_is_slow_to_boot_gets_no_more_than_its_cap(make_site):
    site = make_site(workers=1, host_vcpus=64)
    (slow,) = add_rack(site.fleet, site.name, 1, vcpus=400)
    slow.hypervisor.faults = Faults(boot_ms=3_600_000)
    launch_steadily(site, 60)
    assert site.host(slow.name).guests == MOST_BOOTS


def test_an_attempt_is_not_declined_for_a_lack_of_room_that_only_a_copy_saw(site, overtaken):
    def make_room(tenant):
        tenant.wait_for(deleted(tenant, full[0]), "DELETED")

    full = [site.tenant.boot(16) for _ in range(2)]
    overtaken(lambda tenant: tenant.begin_launch(16, key="once"), make_room).expect(202)
