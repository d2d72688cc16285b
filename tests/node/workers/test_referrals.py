"""One worker of a very busy node makes a project's lists, and any other stands in for it."""

import gzip

import pytest

from simulation.fleet.client import COMPUTE
from skerry.listing.endpoint import reuse
from skerry.node.workers import referrals
from skerry.runtime.charges import Ticket
from tests.node.workers.conftest import begin_posting

LIST = f"{COMPUTE}/servers/detail"


class Scene:
    def __init__(self, fleet):
        node = fleet["site-001/node-1"]
        self.fleet, self.ids = fleet, {fleet.tenant.boot(site="site-001") for _ in range(4)}
        workers = fleet.workers(node)
        begin_posting(fleet, node)
        for worker in workers:
            fleet.tenant.through(worker).list().expect(200)
        self.other, self.own = sorted(workers, key=has_listed)
        self.client = fleet.tenant.through(self.other)

    def check(self, call, within_s):
        assert {row["id"] for row in call.result().json["servers"]} == self.ids
        assert call.ended_at - call.began_at < within_s


def has_listed(worker):
    """Its mirror loads at its first list."""
    return bool(worker.program.services.listing._mirror.copy.count)


@pytest.fixture
def scene(make_fleet, monkeypatch):
    monkeypatch.setattr(reuse, "BUSY_PAGES_PER_S", 0)
    return Scene(make_fleet(workers=2))


def test_a_referred_list_has_what_its_client_just_did_and_is_compressed_once(scene):
    for site in ("site-001", "site-002"):
        scene.ids.add(scene.client.launch(site=site).expect(202).id)
        scene.check(scene.client.begin("GET", LIST), 0.1)
    packed = scene.client.begin("GET", LIST, None, {"accept-encoding": "gzip"}).result()
    assert gzip.decompress(packed.body).count(b'"tenant_id"') == len(scene.ids)
    assert has_listed(scene.own) and not has_listed(scene.other)


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_a_list_is_made_elsewhere_if_its_worker_is_lost(scene, fault):
    getattr(scene.own, fault)()
    scene.check(scene.client.begin("GET", LIST), referrals.PATIENCE_S + 0.1)
    scene.check(scene.client.begin("GET", LIST), 0.1)


def test_an_answer_that_has_lain_in_a_mailbox_is_not_sent_with_its_former_age(scene):
    call = scene.client.begin("GET", LIST)
    scene.fleet.world.run_until(lambda: scene.other.program._referrals._open)
    scene.other.pause()
    scene.fleet.world.run_for(1.5)
    scene.other.resume()
    scene.check(call, 2)
    assert int(call.result().headers["skerry-age-ms"]) > 1500 and not has_listed(scene.other)


def test_a_list_that_is_too_large_for_a_mailbox_is_made_where_its_client_is(scene, monkeypatch):
    monkeypatch.setattr(referrals, "MAX_LETTER_BYTES", 100)
    scene.check(scene.client.begin("GET", LIST), 0.2)
    assert has_listed(scene.other)


def test_a_project_that_would_fill_its_worker_is_served_by_all(scene):
    runtime = scene.own.runtime
    for _ in range(10):
        scene.fleet.world.run_for(0.03)
        payer = Ticket(scene.client.project_id, False, runtime.clock.monotonic())
        runtime.charges.charge(payer, 0.015)
    scene.check(scene.client.begin("GET", LIST), 0.1)
    assert has_listed(scene.other)
