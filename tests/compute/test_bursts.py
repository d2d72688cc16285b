"""Launches and deletes that are decided as a party end as each would have alone."""

from collections import Counter

import pytest

from simulation.fleet import IMAGE_ID, flavor_id
from skerry.models.hosts import Host
from skerry.models.servers import Server

SERVERS = "/compute/v2.1/servers"


@pytest.fixture(params=["leader", "follower"])
def node(site, request):
    site.world.run_for(2)
    leader = site.fleet.leader(site.name)
    return leader if request.param == "leader" else site.fleet.followers(site.name)[0]


@pytest.fixture
def burst(site, node):
    def run(begin, items, tenant=site.tenant):
        before, client = node.runtime.counts["store_writes_in_parties"], tenant.through(node)
        node.pause()
        calls = [begin(client, item) for item in items]
        site.world.run_for(0.05)
        node.resume()
        replies = [call.result() for call in calls]
        # At a leader, the first has its token confirmed a round before the others.
        assert node.runtime.counts["store_writes_in_parties"] - before >= len(calls) - 1
        return replies

    return run


def statuses(replies):
    return Counter(reply.status for reply in replies)


def test_one_key_in_a_burst_makes_one_server(site, burst):
    site.tenant.boot(4)
    sent = [(1, "a"), (1, "b"), (1, "a"), (2, "a"), (1, None)]
    replies = burst(lambda client, each: client.begin_launch(each[0], site.name, each[1]), sent)
    assert statuses(replies) == {202: 4, 409: 1}
    made = {reply.id for reply in replies if reply.status == 202}
    assert len(made) == 3 == len(site.store.query(Server).all()) - 1


def test_a_burst_fills_the_last_room_once(site, burst):
    room = sum(host.free.vcpus // 8 for host in site.store.query(Host))
    replies = burst(lambda client, _: client.begin_launch(8, site.name), range(room + 5))
    assert statuses(replies) == {202: room, 409: 5}


def test_a_burst_gets_just_its_quota_though_its_site_has_no_rights(site, burst):
    tenant = site.fleet.new_tenant("small", instances=100, cores=17, ram=1 << 20)
    replies = burst(lambda client, _: client.begin_launch(1, site.name), range(24), tenant)
    assert statuses(replies) == {202: 17, 403: 7}


def test_a_locked_server_spoils_no_other_delete_of_its_burst(site, burst):
    locked, *others = (site.tenant.boot() for _ in range(4))
    site.tenant.act(locked, "lock").expect(202)
    replies = burst(lambda client, each: client.begin_destroy(each), [locked, *others, others[0]])
    assert [reply.status for reply in replies] == [409, 204, 204, 204, 204]
    site.world.run_for(2)
    assert [server.id for server in site.store.query(Server)] == [locked]


def test_a_burst_keeps_its_group_apart(site, burst):
    sent = {"server_group": {"name": "apart", "policy": "anti-affinity"}}
    group = site.tenant.post("/compute/v2.1/os-server-groups", sent).json["server_group"]["id"]
    site.world.run_for(2)
    body = {"server": {"name": "vm", "flavorRef": flavor_id(1), "imageRef": IMAGE_ID}}
    body["server"] |= {"availability_zone": site.name, "networks": "auto"}
    body["os:scheduler_hints"] = {"group": group}
    hosts = len(site.store.query(Host).all())
    replies = burst(lambda client, _: client.begin("POST", SERVERS, body), range(hosts + 2))
    assert statuses(replies) == {202: hosts, 409: 2}
    assert len({server.host for server in site.store.query(Server)}) == hosts
