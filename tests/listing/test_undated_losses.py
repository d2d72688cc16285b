"""An index that learns late of a site's old loss refuses no poll that began after the loss."""

from types import SimpleNamespace

import pytest

from skerry.listing import deletions
from skerry.listing.copies import index
from tests.compute.test_restore import back_up, restore
from tests.listing.test_changes import Poller, come_and_go, restart
from tests.listing.test_faults import reboot_every_index_node

SITE = "site-006"


@pytest.fixture
def fleet(make_fleet, monkeypatch):
    monkeypatch.setattr(deletions, "MAX_KEPT", 3)
    monkeypatch.setattr(index, "KEEP_GRAVES_S", 0)
    fleet = make_fleet(sites=7, region_replicas=5)
    fleet.world.run_for(10)
    return fleet


def delete_more_than_is_kept(fleet):
    for _ in range(deletions.MAX_KEPT + 2):
        come_and_go(fleet.tenant, SITE)
    fleet.world.run_for(20)


def restore_site(fleet):
    site = SimpleNamespace(fleet=fleet, name=SITE)
    restore(site, back_up(site))
    fleet.world.run_for(30)


LOSSES = pytest.mark.parametrize("lose", [delete_more_than_is_kept, restore_site])


@LOSSES
@pytest.mark.parametrize("at", ["site-007", SITE])
def test_a_poller_goes_on_after_every_index_node_has_restarted(fleet, lose, at):
    lose(fleet)
    poller = Poller(fleet, fleet.tenant.at(at))
    poller.poll().expect(200)
    gone = come_and_go(fleet.tenant, SITE)
    for node in fleet.nodes(SITE):
        restart(node)
    reboot_every_index_node(fleet)
    poller.poll().expect(200)
    assert poller.seen[gone] == "DELETED"


@LOSSES
def test_a_poller_goes_on_at_an_index_that_slept_through_a_loss(fleet, lose):
    first, second = fleet.nodes("region-01")[:2]
    first.pause()
    lose(fleet)
    poller = Poller(fleet, fleet.tenant.at("site-007"))
    poller.poll().expect(200)
    gone = come_and_go(fleet.tenant, SITE)
    first.resume()
    fleet.world.run_for(15)
    second.kill()
    poller.poll().expect(200)
    assert poller.seen[gone] == "DELETED"


@LOSSES
@pytest.mark.parametrize("is_cut", [False, True], ids=["began before", "was not told"])
def test_a_poller_that_the_loss_concerns_is_still_refused(fleet, lose, is_cut):
    poller, first = Poller(fleet, fleet.tenant.at("site-001")), fleet["region-01/node-1"]
    if is_cut:
        far = [f"{SITE}/node-{n}" for n in (1, 2, 3)]
        fleet.world.internet.partition([first.name], [*far, "region-01/node-2"])
        near = [node.name for node in fleet.nodes("site-001")]
        fleet.world.internet.partition(near, ["region-01/node-2"])
        fleet.world.run_for(10)
    lose(fleet)
    for _ in range(2 * is_cut):
        assert poller.poll(after_s=20).expect(200).headers["skerry-unavailable-sites"] == "1"
    fleet.heal()
    reboot_every_index_node(fleet)
    later = Poller(fleet, fleet.tenant.at("site-001"))
    later.poll().expect(200)
    assert f"{SITE} was restored".encode() in poller.poll().expect(400).body
