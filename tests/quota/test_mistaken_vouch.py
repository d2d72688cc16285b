"""An operator vouches for a group, one of whose disks may have gone back."""

import pytest

from simulation.fleet.client import COMPUTE
from skerry.quota.rights import Purse
from skerry.store.operations import VOUCH, Vouch
from skerry.upgrades.directory import VouchCheck
from tests.quota.probes import fill, remove
from tests.quota.test_restored_projects import keep_launching
from tests.recovery.lost_deposits import deposits, only_if_lost  # noqa: F401

pytestmark = pytest.mark.usefixtures("deposits")

REGION = "region-01"


def vouch_after(fleet, change, is_mistaken=True, group=REGION, lives_s=5):
    """Only the replica that stays away keeps the change, if the vouch is mistaken."""
    absent, (forgetful, behind) = fleet.leader(group), fleet.followers(group)
    fleet.world.run_for(5)
    forgetful.power_off()
    image = forgetful.drive.image()
    forgetful.start()
    fleet.world.run_for(5)
    behind.kill()
    change()
    fleet.world.run_for(lives_s)
    absent.kill(), forgetful.power_off()
    if is_mistaken:
        forgetful.drive.restore(image)
    forgetful.start(), behind.start()
    fleet.world.run_for(3)
    fleet.operator.run(fleet.operator.program.rpc.call(forgetful.name, VOUCH, Vouch(False), 3.0))


def went_back(fleet):
    return bool(fleet.leader(REGION).program.homes.local.restored_at)


@pytest.mark.parametrize("later_s", [0, 1, 2, 30])
def test_a_region_that_forgot_a_lower_limit_does_not_pay_beyond_it(make_fleet, later_s):
    fleet = make_fleet(sites=2)
    tenant = fleet.new_tenant("web", cores=4)
    vouch_after(fleet, lambda: fleet.admin.set_limits(tenant.project_id, cores=1).expect(200))
    fleet.world.run_for(later_s)
    assert tenant.launch(4, "site-002").status in (403, 503)
    fleet.world.run_for(20)
    assert len(fill(tenant, "site-002")) == 1


def test_a_region_that_forgot_only_what_it_paid_does_not_pay_it_again(make_fleet):
    fleet = make_fleet(sites=5)
    tenant = fleet.new_tenant("web", cores=4)
    vouch_after(fleet, lambda: tenant.launch(4, "site-004").expect(202))
    for _ in range(4):
        assert tenant.launch(1, "site-005").status in (403, 503)
        fleet.world.run_for(5)
    assert went_back(fleet)


def test_a_region_that_forgot_only_an_aggregate_hears_of_it_again(make_fleet):
    fleet, path = make_fleet(sites=5), f"{COMPUTE}/os-aggregates"
    admin, wanted = fleet.admin.at("site-004"), {"aggregate": {"name": "ssd"}}
    vouch_after(fleet, lambda: admin.post(path, wanted).expect(200))
    fleet.world.run_for(30)
    fleet.cut("site-004")
    listed = fleet.admin.get(path).expect(200).json["aggregates"]
    assert [each["name"] for each in listed] == ["ssd"]


@pytest.mark.parametrize("cut", [(), ("site-004",)])
@only_if_lost
def test_after_a_true_vouch_a_region_pays_once_every_site_has_answered(make_fleet, cut):
    fleet = make_fleet(sites=5)
    tenant, fresh = fleet.new_tenant("web", cores=8), fleet.new_tenant("fresh", cores=4)

    def change():
        fleet.admin.set_limits(tenant.project_id, cores=6).expect(200)
        tenant.launch(4, "site-005").expect(202)
        for site in cut:
            fleet.cut(site)

    vouch_after(fleet, change, is_mistaken=False)
    fleet.world.run_for(10)
    if cut:
        fresh.launch(4, "site-005").expect(503)
        fleet.heal()
        fleet.world.run_for(10)
    fresh.launch(4, "site-005").expect(202)
    assert len(fill(tenant, "site-005")) == 2


def test_a_vouch_that_the_last_release_had_yet_to_check_counts_as_a_loss(make_fleet):
    fleet = make_fleet(sites=2)
    origin = fleet.groups[REGION].number
    check = VouchCheck(origin=origin, term=1, restored_at=0, sequence=0, written=0, is_open=True)

    async def write():
        await fleet.current_leader(REGION).program.homes.write_now(lambda tx: tx.put(check))

    fleet.leader(REGION).run(write())
    fleet.leader(REGION).kill()
    fleet.world.run_for(10)
    assert went_back(fleet)


@pytest.mark.parametrize(("is_mistaken", "limit"), [(True, 10), (False, 12)])
def test_a_site_pays_nothing_before_its_hosts_are_heard(make_fleet, is_mistaken, limit):
    fleet, site = make_fleet(sites=5), "site-004"
    tenant = fleet.new_tenant("web", cores=limit)
    remove(tenant, fill(tenant, site)[1:])

    def change():
        for _ in range(9):
            tenant.at(fleet.leader(site)).boot(1, site)
        fleet.world.run_for(5)
        fleet.agent(site).pause()

    vouch_after(fleet, change, is_mistaken, site)
    replies, stop = keep_launching(tenant, "site-005")
    fleet.world.run_for(4)
    fleet.agent(site).resume()
    fleet.world.run_for(20)
    stop()
    assert (replies.count(202), replies[-1]) == (limit - 10, 403)


def test_a_host_shows_that_its_site_has_lost_a_single_payment(make_fleet):
    fleet, site = make_fleet(sites=5), "site-004"
    tenant = fleet.new_tenant("web", cores=9)
    remove(tenant, fill(tenant, site)[1:])

    def pay(tx):
        (purse := Purse(tx, tenant.project_id)).pay("site-005", 0, purse.rights.idle)
        purse.save()

    async def write():
        await fleet.current_leader(site).program.homes.write_now(pay)

    vouch_after(fleet, lambda: fleet.leader(site).run(write()), group=site)
    fleet.world.run_for(20)
    assert fleet.leader(site).program.homes.local.restored_at


@pytest.mark.parametrize("lives_s", [5, 0])
def test_nor_does_it_pay_again_what_it_paid_to_a_site_that_is_now_cut(make_fleet, lives_s):
    fleet = make_fleet(sites=5)
    tenant = fleet.new_tenant("web", cores=4)

    def change():
        tenant.launch(4, "site-004").expect(202)
        fleet.cut("site-004")

    vouch_after(fleet, change, lives_s=lives_s)
    fleet.world.run_for(30)
    assert tenant.launch(1, "site-005").status in (403, 503)


@pytest.mark.parametrize(("rolled_back", "seed"), [(3, 1), *((2, seed) for seed in range(1, 9))])
def test_a_region_whose_disks_went_back_unannounced_pays_nothing_twice(
    make_fleet, rolled_back, seed
):
    """Whichever replica then leads, also the one that kept its power and was behind."""
    fleet = make_fleet(seed, sites=5)
    tenant, nodes = fleet.new_tenant("web", cores=4), fleet.nodes(REGION)
    fleet.world.run_for(5)
    for node in nodes:
        node.kill()
    images = [node.drive.image() for node in nodes]
    for node in nodes[:rolled_back]:
        node.start()
    fleet.world.run_for(5)
    tenant.launch(4, "site-004").expect(202)
    fleet.cut("site-004")
    for node, image in zip(nodes[:rolled_back], images, strict=False):
        node.power_off()
        node.drive.restore(image)
    for node in nodes:
        node.start()
    fleet.world.run_for(30)
    tenant.launch(1, "site-005").expect(503)
    fleet.heal()
    fleet.world.run_for(20)
    tenant.launch(1, "site-005").expect(403)


@pytest.mark.parametrize(
    ("size", "rebooted", "killed"),
    [(3, 1, 0), (3, 1, 2), (3, 0, 3), (3, 3, 0), (5, 2, 0), (5, 2, 3), (5, 3, 0)],
)
def test_only_a_reboot_of_most_of_a_region_counts_as_a_loss(make_fleet, size, rebooted, killed):
    fleet = make_fleet(sites=size, region_replicas=size)
    tenant, nodes = fleet.new_tenant("web", cores=4), fleet.nodes(REGION)
    key_pair = f"{COMPUTE}/os-keypairs/laptop"
    tenant.post(f"{COMPUTE}/os-keypairs", {"keypair": {"name": "laptop"}}).expect(201)
    shown = tenant.get(key_pair).expect(200).json
    for number, node in enumerate(nodes[: rebooted + killed]):
        node.power_off() if number < rebooted else node.kill()
    for node in nodes[: rebooted + killed]:
        node.start()
    fleet.world.run_for(15)
    assert went_back(fleet) == (2 * rebooted > size)
    assert tenant.get(key_pair).json == shown
    assert len(fill(tenant, "site-002")) == 4
