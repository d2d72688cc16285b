"""What a call reads does not grow with the site, or else it is read in slices."""

import asyncio
from collections import Counter
from ipaddress import ip_network

import pytest

from simulation.fleet import COMPUTE
from skerry.compute.launching import placement
from skerry.compute.site.admin_calls import Signed
from skerry.compute.site.host_admin import CROSS_CHECK
from skerry.runtime import long_work
from skerry.store import tables
from tests.compute.sites import Site
from tests.compute.test_placement import guests_per_host, new_group

IMAGES = "/image/v2/images"


@pytest.fixture
def most_reads(monkeypatch):
    """Runs a call, and says how many keys the busiest step of any process read for it."""
    reads = Counter()

    def step():
        return asyncio.get_running_loop().timeline.steps

    def counting(scan):
        def counted(*arguments, **options):
            for pair in scan(*arguments, **options):
                reads[step()] += 1
                yield pair

        return counted

    for view in (tables.Tables, tables.Transaction, tables.Frozen):
        monkeypatch.setattr(view, "scan", counting(view.scan))
    get = tables.Transaction.get
    monkeypatch.setattr(tables.Transaction, "get", lambda *a: reads.update([step()]) or get(*a))

    def measure(call):
        reads.clear()
        call()
        return max(reads.values())

    return measure


def large_site(make_fleet, **layout):
    fleet = make_fleet(sites=1, host_ram_mb=10**6, host_disk_gb=10**4, **layout)
    fleet.admin.set_limits(fleet.tenant.project_id, instances=-1, cores=-1, ram=-1).expect(200)
    return Site(fleet)


@pytest.mark.parametrize("policy", [None, "soft-anti-affinity", "soft-affinity", "affinity"])
def test_a_launch_reads_neither_every_host_nor_every_member(
    make_fleet, most_reads, monkeypatch, policy
):
    monkeypatch.setattr(placement, "WINDOW", 4)
    site = large_site(make_fleet, hosts=200, host_vcpus=500)
    group = policy and new_group(site.tenant, policy)
    site.tenant.launch(group=group, min_count=400, max_count=400).expect(202)
    site.world.run_for(1)
    assert most_reads(lambda: [site.tenant.boot(group=group) for _ in range(3)]) < 150


@pytest.mark.parametrize("policy", [None, "anti-affinity", "soft-affinity"])
def test_every_slot_is_found_whichever_window_it_is_in(make_fleet, monkeypatch, policy):
    monkeypatch.setattr(placement, "WINDOW", 2)
    site = large_site(make_fleet, hosts=11, host_vcpus=2)
    group = policy and new_group(site.tenant, policy)
    each = 1 if policy == "anti-affinity" else 2
    statuses = [site.tenant.launch(group=group).status for _ in range(11 * each + 1)]
    assert statuses == [202] * 11 * each + [409]
    assert guests_per_host(site) == [each] * 11


def test_an_affine_batch_finds_the_one_host_that_takes_it_all(make_fleet, monkeypatch):
    monkeypatch.setattr(placement, "WINDOW", 2)
    site = large_site(make_fleet, hosts=20, host_vcpus=4)
    site.tenant.launch(2, min_count=19, max_count=19).expect(202)
    site.tenant.launch(group=new_group(site.tenant, "affinity"), min_count=3).expect(202)


def test_the_last_addresses_are_found_without_reading_the_rest(make_fleet, most_reads):
    site = large_site(make_fleet, hosts=5, host_vcpus=500)
    site.configure(network="10.9.0.0/21")
    for count in (500, 500, 500, 500, 44):
        site.tenant.launch(networks="auto", min_count=count, max_count=count).expect(202)
    site.world.run_for(1)
    assert most_reads(lambda: site.tenant.launch(networks="auto").expect(202)) < 900
    assert most_reads(lambda: site.tenant.launch(networks="auto").expect(409)) < 900
    site.assert_books_balance()
    taken = {
        guest.address for h in site.hypervisor.hosts for guest in site.hypervisor.guests(h.name)
    }
    assert taken == set(map(str, list(ip_network("10.9.0.0/21").hosts())[1:]))


def test_large_batches_run_one_at_a_time_and_let_a_single_launch_pass(make_fleet):
    site = large_site(make_fleet, hosts=5, host_vcpus=500)
    site.tenant.boot()
    batches = [site.tenant.begin_launch(min_count=50, max_count=50) for _ in range(20)]
    site.tenant.launch().expect(202)
    assert sum(batch.done for batch in batches) < 10
    assert all(batch.result().status == 202 for batch in batches)


def test_the_doctor_reads_a_site_in_slices_and_is_not_misled_by_changes_meanwhile(
    make_fleet, most_reads, monkeypatch
):
    monkeypatch.setattr(long_work, "SLICE_ITEMS", 5)
    site = large_site(make_fleet, hosts=4, host_vcpus=100)
    site.tenant.launch(networks="auto", min_count=200, max_count=200).expect(202)
    site.world.run_for(1)
    check = site.fleet.operator.begin(site.hosts.cross_check(None, site.name))
    site.world.run_for(1 / 8)
    changes = 0
    while not check.done:
        site.tenant.destroy(site.tenant.launch(networks="auto").id).expect(204)
        changes += 1
    assert check.result() == [] and changes > 3
    site.world.run_for(1)
    check = site.fleet.operator.program.rpc.call_group(
        site.name, CROSS_CHECK, Signed(None, None), 9
    )
    assert most_reads(lambda: site.run(check)) < 50


def image_names(client, query=""):
    return sorted(image["name"] for image in client.get(f"{IMAGES}?{query}").json["images"])


def test_a_tenants_images_are_found_without_reading_those_of_others(fleet, most_reads):
    bodies = [{"name": "theirs", "owner": f"owner-{n}"} for n in range(200)]
    for call in [fleet.admin.begin("POST", IMAGES, body) for body in bodies]:
        call.result().expect(201)
    fleet.tenant.post(IMAGES, {"name": "own"}).expect(201)
    assert image_names(fleet.tenant) == ["linux", "own"]
    assert most_reads(lambda: image_names(fleet.tenant, "name=linux")) < 10
    assert most_reads(lambda: fleet.tenant.using("2.35").get(f"{COMPUTE}/images").expect(200)) < 10


@pytest.mark.parametrize("misses_the_feed", [False, True])
def test_the_index_of_shared_images_follows_every_change(fleet, misses_the_feed):
    def change(image_id, visibility):
        patch = [{"op": "replace", "path": "/visibility", "value": visibility}]
        fleet.admin.request("PATCH", f"{IMAGES}/{image_id}", patch).expect(200)
        if misses_the_feed:
            machine = fleet.endpoint(fleet.tenant.endpoint).program.store.replica.machine
            machine.feeds._feeds[b"image\0"].floor = machine.tables.revision
        return image_names(fleet.tenant), image_names(fleet.tenant, "visibility=all")

    assert image_names(fleet.tenant) == ["linux"]
    image_id = fleet.admin.post(IMAGES, {"name": "new"}).json["id"]
    assert change(image_id, "public") == (["linux", "new"], ["linux", "new"])
    assert change(image_id, "community") == (["linux"], ["linux", "new"])
    assert change(image_id, "private") == (["linux"], ["linux"])
