import base64
from collections import Counter
from ipaddress import ip_address, ip_network

import pytest

from simulation.fleet.client import COMPUTE, IMAGE_ID
from skerry.compute.orders import LaunchOrder, Rebuild
from skerry.compute.steps.books import MAX_HOSTS_TRIED
from skerry.models.servers import GuestSetup
from tests.compute.sites import HOST_1, HOST_2, Site, cores_used, listed, new_flavor


def address_of(server):
    (addresses,) = server["addresses"].values()
    return addresses[0]["addr"]


def test_a_server_boots_at_another_site_and_its_deletion_frees_everything(fleet):
    site = Site(fleet, "site-002")
    server_id = fleet.tenant.boot(4, "site-002", networks="auto")
    (guest,) = site.guests_of(server_id).values()
    assert (guest.power, guest.shape.vcpus) == ("running", 4)
    assert guest.address == address_of(fleet.tenant.show(server_id).server)

    fleet.tenant.destroy(server_id).expect(204)
    fleet.tenant.wait_for(server_id, "DELETED")
    assert site.guests_of(server_id) == {}
    assert cores_used(fleet.tenant) == 0
    site.assert_books_balance()


def test_an_endpoint_lists_at_once_what_it_forwarded(fleet):
    server_id = fleet.tenant.launch(1, "site-003").expect(202).id
    assert [server["id"] for server in fleet.tenant.list().json["servers"]] == [server_id]


def test_a_full_site_refuses_without_waiting_for_quota(fleet):
    fleet.tenant.boot(16, "site-001"), fleet.tenant.boot(16, "site-001")
    stranger = fleet.new_tenant("stranger")
    fleet.cut("site-001")
    started = fleet.world.now
    assert b"No valid host" in stranger.launch(1, "site-001").expect(409).body
    assert fleet.world.now - started < 0.1


def test_a_batch_counts_its_own_servers_against_the_quota(fleet):
    tenant = fleet.new_tenant("small", instances=5)
    tenant.launch(min_count=6, max_count=6).expect(403)
    assert listed(tenant) == []
    batches = [
        tenant.at(site).begin_launch(1, site, min_count=2, max_count=9, name="web")
        for site in ("site-001", "site-002")
    ]
    assert {batch.result().status for batch in batches} <= {202, 403}
    assert len(listed(tenant)) == 5


def test_a_batch_takes_what_fits_or_nothing(site):
    site.tenant.launch(8, site.name, min_count=5, max_count=5).expect(409)
    site.tenant.launch(8, site.name, min_count=2, max_count=9, name="web").expect(202)
    assert sorted(s["name"] for s in listed(site.tenant)) == ["web-1", "web-2", "web-3", "web-4"]
    site.assert_books_balance()


@pytest.mark.parametrize("scarce", [{"vcpus": 7}, {"ram": 30_000}, {"disk": 450}])
def test_launches_an_upsize_and_a_move_race_for_the_last_slot(make_site, scarce):
    site = make_site(sites=3)
    tenant, admin = site.tenant, site.admin
    big, tiny = new_flavor(site.fleet, "big", **scarce), new_flavor(site.fleet, "tiny")
    on_1, on_2 = f"{site.name}:{HOST_1}", f"{site.name}:{HOST_2}"
    admin.boot(site=on_1, flavorRef=big)
    growing, moving = admin.boot(site=on_1, flavorRef=tiny), admin.boot(site=on_2, flavorRef=big)
    site.change(HOST_2, disabled=True)

    racers = [tenant.at(s).begin_launch(site=site.name, flavorRef=big) for s in site.fleet.sites]
    racers.append(admin.at("site-002").begin_act(growing, "resize", {"flavorRef": big}))
    racers.append(admin.at("site-003").begin_act(moving, "migrate"))
    assert Counter(racer.result().status for racer in racers) == {202: 1, 409: 4}
    site.world.run_for(1)
    site.assert_books_balance()


def test_a_boot_that_fails_on_one_host_lands_on_another(site):
    site.misbehave(boot_fails_on=(HOST_1,))
    assert {site.host_of(site.tenant.boot(4)) for _ in range(4)} == {HOST_2}
    assert [(found.kind, found.subject) for found in site.findings()] == [("failing", HOST_1)]
    site.change(HOST_1, disabled=False)
    site.assert_books_balance()


def test_a_boot_that_fails_everywhere_ends_in_error_and_frees_its_room(make_site):
    site = make_site(hosts=MAX_HOSTS_TRIED + 2, host_vcpus=2)
    site.misbehave(boot_fails_on=("*",))
    server_id = site.tenant.launch(2, networks="auto").expect(202).id
    server = site.tenant.wait_for(server_id, "ERROR").server
    assert f"tried {MAX_HOSTS_TRIED}" in server["fault"]["message"]
    assert server["addresses"] == {}

    site.misbehave()
    site.tenant.destroy(server_id).expect(204)
    site.tenant.show(server_id).expect(404)
    site.assert_books_balance()
    assert site.cores_that_fit() == 2 * (MAX_HOSTS_TRIED + 2)


def test_only_an_admin_names_a_host_and_its_server_goes_nowhere_else(site):
    site.tenant.launch(1, f"{site.name}:{HOST_2}").expect(403)
    site.admin.launch(1, f"{site.name}:no-such-host").expect(400)
    assert site.host_of(site.admin.boot(1, f"{site.name}:{HOST_2}")) == HOST_2
    site.misbehave(boot_fails_on=(HOST_2,))
    site.admin.wait_for(site.admin.launch(1, f"{site.name}:{HOST_2}").id, "ERROR")


def test_addresses_are_never_shared_and_come_back_on_deletion(site):
    site.configure(network="192.0.2.0/29")
    ids = [site.tenant.boot(1, site.name, networks="auto") for _ in range(5)]
    addresses = [address_of(site.tenant.show(server_id).server) for server_id in ids]
    assert len(set(addresses)) == 5
    assert all(ip_address(address) in ip_network("192.0.2.0/29") for address in addresses)
    site.tenant.launch(1, site.name, networks="auto").expect(409)

    site.tenant.destroy(ids[2])
    site.tenant.wait_for(ids[2], "DELETED")
    assert address_of(site.tenant.show(site.tenant.boot(networks="auto")).server) == addresses[2]


def test_bad_user_data_charges_nothing_and_the_largest_comes_back_intact(site):
    site.tenant.launch(user_data="not base64!").expect(400)
    site.tenant.launch(user_data="A" * 65_536).expect(400)
    assert cores_used(site.tenant) == 0

    largest = base64.b64encode(bytes(range(256)) * 192)[:65_532].decode()
    burst = [site.tenant.begin_launch(user_data=largest) for _ in range(20)]
    server_id = [launch.result().expect(202).id for launch in burst][-1]
    assert site.admin.show(server_id).server["OS-EXT-SRV-ATTR:user_data"] == largest
    assert len(listed(site.tenant)) == 20
    assert site.agent.runtime.counts["agent_sessions"] == 1


def test_a_guest_is_given_its_user_data_key_and_password_and_the_store_drops_the_password(site):
    tenant, node = site.tenant, site.fleet.leader(site.name)
    made = tenant.using("2.1").post(f"{COMPUTE}/os-keypairs", {"keypair": {"name": "laptop"}})
    caller = node.call(node.program.tokens.check, tenant.token)
    secrets = {"key_name": "laptop", "user_data": "aGk=", "admin_password": "first"}
    order = LaunchOrder(name="vm", flavor_id="c1", image_id=IMAGE_ID, **secrets)
    (server_id,) = node.run(node.program.compute.launch(caller, order, "req-1")).server_ids

    def given():
        tenant.wait_for(server_id, "ACTIVE")
        setup = site.hypervisor.setups[site.host_of(server_id), server_id]
        return setup.user_data, setup.public_key, setup.admin_password

    assert given() == ("aGk=", made.json["keypair"]["public_key"], "first")
    assert site.store.get(GuestSetup, server_id).sealed_password is None

    rebuild = Rebuild(IMAGE_ID, key_name=None, admin_password="second")
    node.run(node.program.compute.act(caller, server_id, rebuild, "req-2"))
    assert given() == ("aGk=", None, "second")
    tenant.destroy(server_id)
    tenant.wait_for(server_id, "DELETED")
    assert site.store.get(GuestSetup, server_id) is None


def test_a_request_that_names_something_missing_is_a_bad_request(site):
    site.tenant.launch(flavorRef="missing").expect(400)
    site.tenant.launch(imageRef="missing").expect(400)
    site.tenant.launch(key_name="missing").expect(400)
    site.tenant.launch(site="site-999").expect(400)
    site.tenant.launch(site="region-01").expect(400)
    site.tenant.launch(min_count=1, max_count=501).expect(400)


def test_a_server_of_an_unknown_site_is_not_found_only_when_the_regions_say_so(fleet):
    url = f"{COMPUTE}/servers/018cc251-f400-7000-8fff-000000000000"
    fleet.tenant.get(url).expect(404)
    fleet.cut("site-001")
    fleet.world.run_for(10)
    fleet.tenant.get(url).expect(503)
    fleet.tenant.get(f"{COMPUTE}/servers/a-name").expect(404)
