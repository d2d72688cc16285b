"""Open bugs of snapshots."""

import pytest

from simulation.fleet.client import COMPUTE, IMAGE_ID
from simulation.fleet.images import IMAGES
from skerry.images.formats import blank_qcow2
from skerry.mapper import replace
from tests.compute.sites import Site
from tests.images.owner import MB, set_limit, show, uploaded
from tests.images.test_snapshots import snapshot


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="journal/bugs/snapshot-vanishes-with-no-cause.md"
)
def test_a_snapshot_that_loses_the_last_quota_leaves_its_cause(fleet):
    tenant, sites = fleet.tenant, fleet.sites[:2]
    set_limit(fleet, 1)
    uploaded(tenant, bytes(MB - len(blank_qcow2()) * 3 // 2))
    servers = {site: tenant.boot(site=site) for site in sites}
    fleet.world.run_for(5)
    replies = {each: snapshot(tenant.at(site), each) for site, each in servers.items()}
    fleet.world.run_for(60)
    for server_id, reply in replies.items():
        if reply.expect(202, 413).status == 202:
            image = tenant.get(f"{IMAGES}/{reply.json['image_id']}")
            history = tenant.get(f"{COMPUTE}/servers/{server_id}/os-instance-actions").json
            assert image.status == 200 or history["instanceActions"][0]["message"]


@pytest.mark.xfail(
    raises=AssertionError,
    strict=True,
    reason="journal/bugs/snapshot-reads-a-private-images-properties.md",
)
def test_a_snapshot_shows_nothing_that_was_set_after_its_image_became_private(fleet):
    tenant, url = fleet.tenant, f"{IMAGES}/{IMAGE_ID}"
    server_id = tenant.boot()
    headers = {"content-type": "application/openstack-images-v2.1-json-patch"}
    for op, path, value in ("replace", "/visibility", "private"), ("add", "/secret", "later"):
        edit = [{"op": op, "path": path, "value": value}]
        fleet.admin.request("PATCH", url, edit, headers).expect(200)
    fleet.world.run_for(5)
    tenant.get(url).expect(404)
    image_id = snapshot(tenant, server_id).expect(202).json["image_id"]
    assert "secret" not in show(tenant, image_id)


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="journal/bugs/snapshot-boots-a-halted-guest.md"
)
def test_a_snapshot_does_not_boot_a_guest_that_has_just_halted(fleet):
    site = Site(fleet)
    server_id = fleet.tenant.boot(site=site.name)
    ((host, guest),) = site.guests_of(server_id).items()
    site.hypervisor._place(host, replace(guest, power="stopped"))
    snapshot(fleet.tenant, server_id).expect(202)
    fleet.world.run_for(30)
    assert site.powers_of(server_id) == {host: "stopped"}
