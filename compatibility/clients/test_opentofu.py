import json
import shutil
import subprocess
from functools import partial
from pathlib import Path

import pytest

NO_CHANGES, FAILED, CHANGES = 0, 1, 2


@pytest.fixture
def tofu(lab, environment, tmp_path):
    """Runs OpenTofu on shop.tf, with the provider that was installed beside it."""
    plugins = Path(shutil.which("tofu")).parents[1] / "plugins"
    (provider,) = plugins.glob("*/*/openstack")
    plan = Path(__file__).with_name("shop.tf").read_text()
    (tmp_path / "shop.tf").write_text(plan.replace("PROVIDER", str(provider.relative_to(plugins))))
    image = next(lab.connect("demo", "site-001").image.images()).name

    def run(*arguments, flavor="", site="site-001", user="demo", exits=0):
        variables = {"OS_CLOUD": f"{user}@{site}", "TF_VAR_image": image, "TF_VAR_flavor": flavor}
        done = subprocess.run(
            ["tofu", *arguments, "-no-color"],
            cwd=tmp_path,
            env=environment | variables,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=240,
        )
        assert done.returncode == exits, done.stdout + done.stderr
        return done.stderr if exits == FAILED else done.stdout

    run("init", f"-plugin-dir={plugins}")
    return run


def test_a_server_is_created_resized_and_destroyed_with_no_drift(lab, tofu, two_flavors):
    compute = lab.connect("demo", "site-002").compute
    ids = set()
    for flavor in two_flavors:
        tofu("plan", "-detailed-exitcode", flavor=flavor.name, exits=CHANGES)
        tofu("apply", "-auto-approve", flavor=flavor.name)
        tofu("plan", "-detailed-exitcode", flavor=flavor.name, exits=NO_CHANGES)
        state = {name: out["value"] for name, out in json.loads(tofu("output", "-json")).items()}
        server = compute.get_server(state["id"])
        assert (server.status, server.flavor.vcpus) == ("ACTIVE", flavor.vcpus)
        assert state["address"] == server.addresses["site-002"][0]["addr"]
        ids.add(server.id)
    (server_id,) = ids
    tofu("destroy", "-auto-approve", flavor=flavor.name)
    assert compute.find_server(server_id) is None


def test_a_cluster_on_its_own_network_is_applied_and_destroyed_with_no_drift(
    lab, tofu, tmp_path, two_flavors
):
    plan, cloud = tmp_path / "shop.tf", lab.connect("demo", "site-001")
    head = plan.read_text().partition("resource ")[0]
    plan.write_text(head + Path(__file__).with_name("cluster.tf").read_text())
    run = partial(tofu, flavor=two_flavors[0].name)
    run("apply", "-auto-approve")
    run("plan", "-detailed-exitcode", exits=NO_CHANGES)
    state = {name: out["value"] for name, out in json.loads(run("output", "-json")).items()}
    server = cloud.compute.get_server(state["id"])
    fixed, floating = server.addresses["cluster"]
    assert fixed["addr"].startswith("192.168.10.") and floating["addr"] == state["address"]
    assert (server.availability_zone, state["far_zone"]) == ("site-002", "site-003")
    run("destroy", "-auto-approve")
    assert cloud.network.find_network("cluster") is None and not list(cloud.network.ips())


@pytest.mark.parametrize("user", ["demo", "admin"])
def test_a_server_outlasts_its_flavor(lab, tofu, tmp_path, two_flavors, user):
    admin, plan = lab.connect("admin", "site-001").compute, tmp_path / "shop.tf"
    old = admin.create_flavor(name="old", id="old", vcpus=1, ram=512, disk=two_flavors[0].disk)
    image = next(lab.connect("demo", "site-001").image.images())
    head = plan.read_text().partition("resource ")[0]

    def write(flavor):
        fields = f'name = "survivor"\nimage_id = "{image.id}"\nflavor_id = "{flavor.id}"'
        plan.write_text(f'{head}resource "openstack_compute_instance_v2" "it" {{\n{fields}\n}}\n')

    run = partial(tofu, user=user)
    write(old)
    run("apply", "-auto-approve")
    admin.delete_flavor(old)
    namesake = admin.create_flavor(name="old", vcpus=2, ram=1024, disk=old.disk)
    assert lab.connect(user, "site-001").compute.find_flavor("old").id == namesake.id
    run("plan", "-detailed-exitcode", exits=NO_CHANGES)
    write(namesake)
    run("apply", "-auto-approve")
    admin.delete_flavor(namesake)
    run("destroy", "-auto-approve")


def test_a_flavor_that_was_deleted_by_hand_is_made_again(lab, tofu, tmp_path):
    admin, plan = lab.connect("admin", "site-001").compute, tmp_path / "shop.tf"
    fields = 'name = "managed"\nvcpus = 1\nram = 512\ndisk = 1\nis_public = true'
    head = plan.read_text().partition("resource ")[0]
    plan.write_text(f'{head}resource "openstack_compute_flavor_v2" "it" {{\n{fields}\n}}\n')
    tofu("apply", "-auto-approve", user="admin")
    admin.delete_flavor(admin.find_flavor("managed"))
    tofu("apply", "-auto-approve", user="admin")
    assert admin.find_flavor("managed")
    tofu("destroy", "-auto-approve", user="admin")


def test_a_quota_set_must_repeat_the_fixed_limits(lab, tofu, tmp_path):
    admin, plan = lab.connect("admin", "site-001"), tmp_path / "shop.tf"
    project = admin.identity.create_project(name="limited")
    head = plan.read_text().partition("resource ")[0]
    head += f'resource "openstack_compute_quotaset_v2" "it" {{\nproject_id = "{project.id}"\n'
    head += "cores = 7\ninstances = 5\nram = 9000\n"
    plan.write_text(head + "}\n")
    assert "fixed_ips" in tofu("apply", "-auto-approve", user="admin", exits=FAILED)
    fixed = "fixed_ips = -1\nserver_group_members = -1\nmetadata_items = 128\n"
    plan.write_text(head + fixed + "key_pairs = 100\nserver_groups = 100\n}\n")
    tofu("apply", "-auto-approve", user="admin")
    tofu("plan", "-detailed-exitcode", user="admin", exits=NO_CHANGES)
    assert admin.compute.get_quota_set(project.id).cores == 7


def test_application_credentials_outlast_the_next_apply(tofu, tmp_path):
    plan = tmp_path / "shop.tf"
    text = plan.read_text().partition("resource ")[0]
    for name, fields in {
        "plain": "",
        "member": 'roles = ["member"]',
        "both": 'roles = ["reader", "member"]',
        "dated": 'expires_at = "2100-01-01T12:30:00Z"\ndescription = "till"\nunrestricted = true',
    }.items():
        kind = "openstack_identity_application_credential_v3"
        text += f'resource "{kind}" "{name}" {{\nname = "{name}"\n{fields}\n}}\n'
    plan.write_text(text)
    tofu("apply", "-auto-approve")
    tofu("plan", "-detailed-exitcode", exits=NO_CHANGES)
    tofu("destroy", "-auto-approve")


def test_a_plan_can_leave_out_a_server_at_a_cut_site(lab, tofu, two_flavors, wait_until_listed):
    run = partial(tofu, flavor=two_flavors[0].name)
    shop, key = "openstack_compute_instance_v2.shop", "openstack_compute_keypair_v2.key"
    run("apply", "-auto-approve")
    wait_until_listed("site-001", "tofu-shop", "ACTIVE")
    state = run("state", "pull")
    with lab.cut("site-002"):
        wait_until_listed("site-001", "tofu-shop", "UNKNOWN")
        assert "UNKNOWN" in run("plan", exits=FAILED)
        assert run("state", "pull") == state
        for way_around in (f"-exclude={shop}", f"-target={key}", "-refresh=false"):
            run("plan", "-detailed-exitcode", way_around, exits=NO_CHANGES)
        run("plan", "-detailed-exitcode", site="site-002", exits=NO_CHANGES)
    wait_until_listed("site-001", "tofu-shop", "ACTIVE")
    run("plan", "-detailed-exitcode", exits=NO_CHANGES)
    run("destroy", "-auto-approve")


def test_volumes_are_applied_and_destroyed_with_no_drift(lab, tofu, tmp_path, two_flavors):
    plan, volumes = tmp_path / "shop.tf", lab.connect("demo", "site-001").block_storage.volumes
    head = plan.read_text().partition("resource ")[0]
    plan.write_text(head + Path(__file__).with_name("volumes.tf").read_text())
    run = partial(tofu, flavor=two_flavors[0].name)
    run("apply", "-auto-approve")
    run("plan", "-detailed-exitcode", exits=NO_CHANGES)
    assert sorted((each.size, each.status) for each in volumes()) == [(2, "in-use"), (3, "in-use")]
    run("destroy", "-auto-approve")
    assert not list(volumes())
