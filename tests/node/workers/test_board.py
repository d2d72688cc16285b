"""The workers of a very busy node read its board, and ask it only when that fails them."""

import pytest

from simulation.fleet.client import COMPUTE
from skerry.node.workers.board import PATIENCE_S
from skerry.node.workers.pool import POSTING_WAITS_PER_S
from tests.node.workers.conftest import begin_posting
from tests.node.workers.test_faults import rename

SITE = "site-001"


@pytest.fixture
def fleet(make_fleet):
    return make_fleet(workers=1)


def test_a_read_is_current_with_no_word_to_the_node(fleet):
    node, server_id = fleet.followers(SITE)[0], fleet.tenant.boot(site=SITE)
    (worker,), at_leader = fleet.workers(node), fleet.tenant.through(fleet.leader(SITE))
    begin_posting(fleet, node)
    worker.delay_s = 0.5
    for number in range(40):
        rename(at_leader, server_id, f"name-{number}").result().expect(200)
        read = fleet.tenant.through(worker).begin("GET", f"{COMPUTE}/servers/{server_id}")
        assert read.result().server["name"] == f"name-{number}"
        assert read.ended_at - read.began_at < 0.02


def test_a_worker_that_the_board_has_overtaken_asks_its_node_and_then_reads_on(fleet):
    node, server_id = fleet.leader(SITE), fleet.tenant.boot(site=SITE)
    (worker,) = fleet.workers(node)
    begin_posting(fleet, node)
    worker.pause()
    for number in range(100):
        rename(fleet.tenant.through(node), server_id, f"{number:0200}").result().expect(200)
    read = fleet.tenant.through(worker).begin("GET", f"{COMPUTE}/servers/{server_id}")
    worker.resume()
    assert int(read.result().server["name"]) == 99
    worker.delay_s = 0.5
    rename(fleet.tenant.through(node), server_id, "last").result().expect(200)
    read = fleet.tenant.through(worker).begin("GET", f"{COMPUTE}/servers/{server_id}")
    assert read.result().server["name"] == "last" and read.ended_at - read.began_at < 0.02
    assert (
        worker.program.services.homes.replica.view.copy() == node.program.homes.replica.view.copy()
    )


def test_a_frozen_nodes_board_confirms_no_read_and_is_soon_not_believed_at_all(fleet):
    node, server_id = fleet.followers(SITE)[0], fleet.tenant.boot(site=SITE)
    tenant = fleet.tenant.through(fleet.workers(node)[0])
    begin_posting(fleet, node)
    node.pause()
    calls = [tenant.begin("GET", f"{COMPUTE}/servers/{server_id}")]
    fleet.world.run_for(PATIENCE_S)
    calls += [tenant.begin("GET", f"{COMPUTE}/flavors"), tenant.begin_destroy(server_id)]
    assert [call.result(within_s=10).status for call in calls] == [503] * 3


def test_a_node_posts_only_while_its_workers_are_very_busy(fleet):
    node = fleet.followers(SITE)[0]
    (worker,), counts = fleet.workers(node), node.runtime.counts

    def confirmations_at(calls_per_s):
        for _ in range(2):
            before = counts["store_reads"]
            for _ in range(calls_per_s):
                fleet.tenant.through(worker).begin("GET", f"{COMPUTE}/os-keypairs/none/none")
                fleet.world.run_for(1 / calls_per_s)
        return counts["store_reads"] - before

    assert confirmations_at(2 * POSTING_WAITS_PER_S) > 100
    assert confirmations_at(20) < 20
