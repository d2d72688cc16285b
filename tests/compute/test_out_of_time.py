"""A launch with no site that runs out of time says what it waited for."""

import asyncio

from skerry.compute.idempotency.key_claims import CLAIM
from skerry.quota.mail import Mail
from skerry.store.routing import RoutingStore
from tests.compute.test_finding_room import keyed_or_not
from tests.compute.test_siting import fill

HERE = "site-001"


@keyed_or_not
def test_a_launch_that_lost_its_room_while_it_waited_for_rights_says_so(fleet, monkeypatch, key):
    def accept(mail, sender, post, usual=Mail._accept):
        is_held = any(envelope.project_id == tenant.project_id for envelope in post[2])
        late_s = max(0, paid_at - world.now) * is_held
        asyncio.get_running_loop().call_later(late_s, usual, mail, sender, post)

    world, tenant = fleet.world, fleet.new_tenant("new").at(HERE)
    fleet.admin.set_limits(tenant.project_id, instances=1).expect(200)
    tenant.destroy(tenant.boot(1, "site-002")).expect(204)
    world.run_for(3)
    paid_at = world.now + 7.1
    monkeypatch.setattr(Mail, "_accept", accept)
    launch = tenant.begin_launch(1, key=key)
    world.run_for(0.5)
    fill(fleet, HERE)
    text = launch.result().expect(503).body.decode()
    assert f"waited 7 s for {HERE}, which held too few of its rights" in text


def test_a_launch_that_its_region_kept_waiting_names_it(fleet, monkeypatch):
    async def write(store, group, name, *more, usual=RoutingStore.write):
        answer = await usual(store, group, name, *more)
        await asyncio.sleep(7.1 * (name == CLAIM.name))
        return answer

    monkeypatch.setattr(RoutingStore, "write", write)
    text = fleet.tenant.at(HERE).launch(key="k").expect(503).body.decode()
    assert f"waited 7 s for {fleet.regions[0]}." in text


def test_a_launch_that_lacks_rights_says_so_though_its_leader_runs_late(fleet, monkeypatch):
    tenant = fleet.new_tenant("new", instances=1).at(HERE)
    tenant.destroy(tenant.boot(1, "site-002")).expect(204)
    fleet.world.run_for(3)
    monkeypatch.setattr(Mail, "_accept", lambda *_: None)
    leader = fleet.leader(HERE)
    launch = tenant.at(leader).begin_launch(1, HERE)
    fleet.world.run_for(7.4)
    leader.pause()
    fleet.world.run_for(0.3)
    leader.resume()
    assert "too few of its rights" in launch.result().expect(503).body.decode()
