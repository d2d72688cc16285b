"""After a break, a copy is level by the word of each log's home, whatever the backlog."""

import pytest

from experiments.listing.stand_ins import Wan
from simulation.world.network import End
from skerry.directory.beat import BEAT_S
from skerry.directory.nearby import LOOK_TIMEOUT_S
from skerry.models.directory import Image
from skerry.store.operations import download_backup
from tests.directory.test_ended_access import restore, revoke
from tests.directory.test_late_changes import (
    BOUND_S,
    FLAVORS,
    disable,
    local,
    register_images,
    tenants_of,
)


@pytest.mark.parametrize(
    ("parted", "for_s"), [("region-01", 0.0), ("region-01", 1.0), ("site-004", 60.0)]
)
def test_a_site_that_wakes_with_its_region_does_not_take_its_word(wide, parted, for_s):
    (leaver,) = tenants_of(wide, "region-02", 1)
    wide.world.run_for(3)
    asleep = [*wide.nodes("site-004"), *wide.nodes("region-01")]
    for node in asleep:
        node.pause()
    # Or the answer to a poll would wait in the region's socket.
    wide.world.run_for(BEAT_S + 2)
    disable(wide.admin.at("site-008"), leaver)
    wide.world.run_for(15)
    wide.world.internet.partition(*([n.name for n in wide.nodes(r)] for r in (parted, "region-02")))
    wide.world.after(for_s, wide.heal)
    for node in asleep:
        node.resume()
    pending = []
    for _ in range(100):
        pending.append(leaver.at("site-004").begin("GET", FLAVORS))
        wide.world.run_for(0.02)
    assert {each.result().status for each in pending} == {401}


def test_a_fleet_that_wakes_at_once_waits_for_nobody(wide):
    nodes = [node for group in wide.groups for node in wide.nodes(group)]
    for node in nodes:
        node.pause()
    wide.world.run_for(15)
    for node in nodes:
        node.resume()
    asked = [wide.tenant.at(site).begin("GET", FLAVORS) for site in wide.sites]
    assert {each.result().status for each in asked} == {200}
    assert max(each.ended_at - each.began_at for each in asked) < LOOK_TIMEOUT_S


def test_a_restored_site_doubts_old_tokens_until_every_home_has_spoken(wide):
    site, operator = "site-004", wide.operator
    good, revoked = (each.at("site-008") for each in tenants_of(wide, "region-02", 2))
    wide.world.run_for(3)
    backup = operator.run(download_backup(operator.runtime, operator.program.rpc, site))
    near = [p.name for p in wide.world.processes.values() if p.identity.site <= site]
    wide.world.internet.partition(near, set(wide.world.processes) - set(near))
    revoke(revoked)
    restore(wide, site, backup)
    wide.world.run_for(5)
    assert [client.at(site).get(FLAVORS).status for client in (revoked, good)] == [503, 503]
    wide.heal()
    wide.world.run_for(15)
    assert [client.at(site).get(FLAVORS).status for client in (revoked, good)] == [401, 200]


@pytest.mark.slow
def test_a_node_that_restarts_behind_a_tenants_images_serves(wide, monkeypatch):
    bulky, leaver, other = tenants_of(wide, "region-01", 3)
    wide.world.run_for(3)
    (node,) = wide.nodes("site-008")
    node.kill()
    monkeypatch.setattr(End, "_transmit", End._transmit)
    Wan(wide.world, 0.01)
    register_images(bulky, 200)
    disable(wide.admin, leaver)
    wide.world.run_for(BOUND_S)
    node.start()
    wide.world.run_until(lambda: node.program)
    leaver.at(node).get(FLAVORS).expect(401)
    other.at(node).get(FLAVORS).expect(200)
    assert local(wide, "site-008").query(Image).count() < 200
