"""What a hypervisor is told about a guest, and who can read an admin password meanwhile."""

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from simulation.fleet import PASSWORD
from simulation.fleet.client import COMPUTE, IMAGE_ID
from skerry.compute.idempotency.key_passwords import KeyPasswords
from skerry.compute.idempotency.keys import fingerprint
from skerry.compute.orders import LaunchOrder
from skerry.mapper import replace
from skerry.models.hosts import GuestOptions


def password_given(site, server_id):
    site.tenant.wait_for(server_id, "ACTIVE")
    return site.hypervisor.setups[site.host_of(server_id), server_id].admin_password


def replace_token_keys(site, nodes):
    for node in nodes:
        key = Ed25519PrivateKey.generate()
        node.program.tokens.rotate(key)
        for holder in site.fleet.nodes(site.name):
            topology = holder.program.homes.topology
            group = topology.group(site.name)
            keys = (key.public_key().public_bytes_raw(),)
            members = tuple(
                replace(member, token_keys=keys) if member.name == node.name else member
                for member in group.members
            )
            holder.call(topology.put, replace(group, members=members, version=group.version + 1))
    site.tenant = site.tenant.login("demo", PASSWORD, "demo")


def test_no_disk_ever_holds_a_password(site):
    server_id = site.tenant.launch(key="k", name="findable", adminPass="first secret").id
    assert password_given(site, server_id) == "first secret"
    site.tenant.act(server_id, "rebuild", {"imageRef": IMAGE_ID, "adminPass": "second secret"})
    assert password_given(site, server_id) == "second secret"
    site.world.run_for(5)
    for node in site.fleet.nodes(site.name):
        stored = b"".join(node.drive.image().values())
        assert b"findable" in stored
        assert b"first secret" not in stored and b"second secret" not in stored


def test_a_key_tells_passwords_apart_though_its_fingerprint_does_not(site):
    order = LaunchOrder(name="vm", flavor_id="c1", image_id=IMAGE_ID, admin_password="one")
    assert fingerprint(order) == fingerprint(replace(order, admin_password="two"))
    server_id = site.tenant.launch(key="k", adminPass="one").id
    assert site.tenant.launch(key="k", adminPass="one").id == server_id
    site.tenant.launch(key="k", adminPass="two").expect(409)
    site.tenant.launch(key="k").expect(409)


def test_a_key_tells_passwords_apart_after_the_token_keys_are_replaced(site):
    server_id = site.tenant.boot(key="k", adminPass="one")
    replace_token_keys(site, site.fleet.nodes(site.name))
    assert site.tenant.launch(key="k", adminPass="one").expect(202).id == server_id
    site.tenant.launch(key="k", adminPass="two").expect(409)


def forget_former_keys(site):
    """As a restart does."""
    for node in site.fleet.nodes(site.name):
        node.program.tokens._former_keys.clear()


def test_it_does_so_after_the_old_keys_are_gone_from_every_node(site):
    ids = {key: site.tenant.boot(key=key, adminPass=key) for key in "abc"}
    for _ in range(2):
        replace_token_keys(site, site.fleet.nodes(site.name))
        site.world.run_for(2)
        forget_former_keys(site)
    site.fleet.leader(site.name).kill()
    site.tenant = site.tenant.login("demo", PASSWORD, "demo")
    for key, server_id in ids.items():
        assert site.tenant.launch(key=key, adminPass=key).expect(202).id == server_id
        site.tenant.launch(key=key, adminPass="another").expect(409)


def test_a_password_that_cannot_be_compared_is_not_taken_for_the_same(site, monkeypatch):
    server_id = site.tenant.boot(key="k", adminPass="one")
    monkeypatch.setattr(KeyPasswords, "_seal_again", lambda *_: None)
    replace_token_keys(site, site.fleet.nodes(site.name))
    forget_former_keys(site)
    assert server_id in site.tenant.launch(key="k", adminPass="two").expect(503).body.decode()


def test_a_password_outlives_the_leader_that_took_it(site):
    site.agent.pause()
    server_id = site.tenant.launch(adminPass="secret").id
    site.fleet.leader(site.name).kill()
    site.agent.resume()
    assert password_given(site, server_id) == "secret"


def test_one_node_with_its_old_key_is_enough_to_deliver_a_password(site):
    site.agent.pause()
    server_id = site.tenant.launch(adminPass="secret").id
    replace_token_keys(site, site.fleet.nodes(site.name)[:2])
    site.agent.resume()
    site.tenant.wait_for(server_id, "ACTIVE")
    assert [setup.admin_password for setup in site.hypervisor.setups.values()] == ["secret"]


def test_a_guest_never_boots_without_a_password_that_nobody_can_read(site):
    site.agent.pause()
    server_id = site.tenant.launch(adminPass="secret").id
    replace_token_keys(site, site.fleet.nodes(site.name))
    site.agent.resume()
    assert "admin password" in site.tenant.wait_for(server_id, "ERROR").server["fault"]["message"]
    assert site.guests_of(server_id) == {}


def test_the_hypervisor_is_told_every_option_and_follows_a_resize(site):
    flavor = {"id": "fast", "name": "fast", "vcpus": 1, "ram": 512, "disk": 1, "rxtx_factor": 2}
    site.admin.post(f"{COMPUTE}/flavors", {"flavor": flavor}).expect(200)
    specs = {"extra_specs": {"hw:cpu_cores": "1"}}
    site.admin.post(f"{COMPUTE}/flavors/fast/os-extra_specs", specs).expect(200)
    server_id = site.tenant.boot(config_drive=True)

    def options():
        (guest,) = site.guests_of(server_id).values()
        return guest.options

    assert options() == GuestOptions(config_drive=True)
    site.tenant.act(server_id, "resize", {"flavorRef": "fast", "OS-DCF:diskConfig": "AUTO"})
    site.tenant.wait_for(server_id, "VERIFY_RESIZE")
    assert options() == GuestOptions(True, "AUTO", 2.0, (("hw:cpu_cores", "1"),))
    site.tenant.act(server_id, "revertResize").expect(202)
    site.tenant.wait_for(server_id, "ACTIVE")
    assert (options().rxtx_factor, options().extra_specs) == (1.0, ())
