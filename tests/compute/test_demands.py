import pytest

from simulation.fleet.client import COMPUTE
from skerry.compute.agents.sessions import ROUND_S, SILENT_ROUNDS
from skerry.mapper import replace
from skerry.models.servers import Server
from tests.compute.sites import cores_used, new_flavor

IMAGES = "/image/v2/images"
UNMET_SPECS = {
    "resources:VGPU": "1",
    "resources1:SRIOV_NET_VF": "1",
    "resources_gpu:CUSTOM_A100": "2",
    "resources:VCPU": "0",
    "trait:HW_CPU_X86_AVX2": "required",
    "trait1:CUSTOM_FAST": "required",
    "accel:device_profile": "fpga",
    "capabilities:cpu_info:features": "<in> aes",
    "hw:cpu_policy": "mixed",
    "hw:cpu_realtime": "yes",
    "hw:emulator_threads_policy": "isolate",
    "hw:mem_encryption": "True",
}
UNMET_PROPERTIES = {
    "trait:CUSTOM_FAST": "required",
    "hw_cpu_policy": "dedicated",
    "hw_architecture": "aarch64",
    "img_hv_type": "vmware",
    "os_secure_boot": "required",
}


def flavor_with(site, name, specs):
    url = f"{COMPUTE}/flavors/{new_flavor(site.fleet, name)}/os-extra_specs"
    site.admin.post(url, {"extra_specs": specs}).expect(200)
    return name


def new_image(site, members):
    return site.tenant.post(IMAGES, {"name": "image", **members}).expect(201).json["id"]


def resize(site, server_id, flavor):
    return site.tenant.act(server_id, "resize", {"flavorRef": flavor})


def test_a_flavor_that_needs_what_no_host_can_promise_is_refused(site):
    server_id = site.tenant.boot()
    for number, (key, value) in enumerate(UNMET_SPECS.items()):
        flavor = flavor_with(site, f"special-{number}", {key: value})
        for reply in (site.tenant.launch(flavorRef=flavor), resize(site, server_id, flavor)):
            assert key in reply.expect(400).json["badRequest"]["message"]
    assert cores_used(site.tenant) == 1


def test_an_image_that_needs_what_no_host_can_promise_is_refused(site):
    server_id = site.tenant.boot()
    for key, value in UNMET_PROPERTIES.items():
        image = new_image(site, {key: value})
        site.tenant.launch(imageRef=image).expect(400)
        site.tenant.act(server_id, "rebuild", {"imageRef": image}).expect(400)


def test_labels_and_specs_that_any_host_meets_are_taken(site):
    specs = {"hw:cpu_policy": "shared", "resources:VGPU": "0", "trait:CUSTOM_A": "forbidden"}
    flavor = flavor_with(site, "plain", specs | {"hw:cpu_cores": "1", "resources_owner": "sales"})
    image = new_image(site, {"architecture": "x86_64", "os_distro": "debian"})
    site.tenant.boot(flavorRef=flavor, imageRef=image)


@pytest.mark.parametrize("arrives_by", ["launch", "rebuild"])
def test_a_resize_keeps_to_the_images_minimums_even_after_it_is_deleted(site, arrives_by):
    image = new_image(site, {"min_ram": 1024, "min_disk": 5})
    server_id = site.tenant.boot(imageRef=image) if arrives_by == "launch" else site.tenant.boot()
    if arrives_by == "rebuild":
        site.tenant.act(server_id, "rebuild", {"imageRef": image}).expect(202)
        site.tenant.wait_for(server_id, "ACTIVE")
    site.tenant.delete(f"{IMAGES}/{image}").expect(204)
    resize(site, server_id, new_flavor(site.fleet, "forgetful", ram=1023, disk=5)).expect(400)
    resize(site, server_id, new_flavor(site.fleet, "cramped", ram=1024, disk=4)).expect(400)
    resize(site, server_id, new_flavor(site.fleet, "enough", ram=1024, disk=5)).expect(202)


def test_a_server_stored_without_its_minimums_is_held_to_the_catalogs(site):
    server_id = site.tenant.boot(imageRef=new_image(site, {"min_ram": 1024}))
    leader = site.fleet.leader(site.name)

    async def forget():
        await leader.program.homes.write_now(
            lambda tx: tx.put(replace(tx.get(Server, server_id), image_minimum=None))
        )

    leader.run(forget())
    resize(site, server_id, new_flavor(site.fleet, "forgetful", ram=512)).expect(400)


def test_a_resize_takes_no_disk_away(site):
    flavor = {"id": "two", "name": "two", "vcpus": 1, "ram": 512, "disk": 1}
    body = {"flavor": flavor | {"OS-FLV-EXT-DATA:ephemeral": 5}}
    site.admin.post(f"{COMPUTE}/flavors", body).expect(200)
    resize(site, site.tenant.boot(flavorRef="two"), "c2").expect(400)
    resize(site, site.tenant.boot(), new_flavor(site.fleet, "diskless", disk=0)).expect(400)


def test_a_server_can_take_a_flavor_that_was_made_again_larger(site):
    server_id = site.tenant.boot(flavorRef=new_flavor(site.fleet, "usual"))
    resize(site, server_id, "usual").expect(400)
    site.admin.delete(f"{COMPUTE}/flavors/usual").expect(202)
    resize(site, server_id, new_flavor(site.fleet, "usual", vcpus=2)).expect(202)
    assert site.tenant.wait_for(server_id, "VERIFY_RESIZE").server["flavor"]["vcpus"] == 2


def test_a_server_whose_host_is_down_is_neither_resized_nor_migrated(site):
    server_id = site.tenant.boot()
    site.agent.pause()
    site.world.run_for(ROUND_S * (SILENT_ROUNDS + 2))
    for reply in (site.tenant.resize(server_id, 2), site.admin.act(server_id, "migrate")):
        assert "is down" in reply.expect(409).json["conflictingRequest"]["message"]
