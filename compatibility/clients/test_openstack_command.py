import json
import re
import shlex
import subprocess
import time
from functools import partial

import pytest

CREATE = "server create --wait --flavor c1 --image cirros"
# docs/reference/listings.md: a site keeps a project's rows about a second after its first server.
KEPT_WITHIN_S = 3


@pytest.fixture
def openstack(environment):
    def run(line, cloud="demo@site-001", fails=False):
        command = ["openstack", "--os-cloud", cloud, *shlex.split(line)]
        done = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=90)
        assert (done.returncode != 0) == fails, done.stderr
        if fails:
            return done.stderr
        return json.loads(done.stdout) if "-f json" in line else done.stdout

    return run


def test_a_tenants_day(openstack, tmp_path, wait_until):
    def status():
        return openstack("server show wéb -f json")["status"]

    (tmp_path / "setup.sh").write_text("#!/bin/sh\n")
    assert "PRIVATE KEY" in openstack("keypair create laptop")
    group = openstack("server group create --policy anti-affinity spread -f json")
    created = openstack(
        f"{CREATE} --availability-zone site-002 --key-name laptop --hint group={group['id']} "
        f"--user-data {tmp_path}/setup.sh --property role=web --tag blue wéb -f json"
    )
    assert created["status"] == "ACTIVE"
    (listed,) = openstack("server list --name wéb -f json")
    assert (listed["Flavor"], listed["Image"]) == ("c1", "cirros")
    (port,) = openstack("port list --server wéb -f json")
    assert [port["Fixed IP Addresses"][0]["ip_address"]] == listed["Networks"]["site-002"]

    openstack("server set --property owner=ops --tag green --description front wéb")
    openstack("server unset --property role wéb")
    shown = openstack("server show wéb -f json", "demo@site-003")
    assert (shown["properties"], shown["tags"]) == ({"owner": "ops"}, ["blue", "green"])

    for verb, reached in (("stop", "SHUTOFF"), ("start", "ACTIVE"), ("pause", "PAUSED")):
        openstack(f"server {verb} wéb")
        wait_until(lambda reached=reached: status() == reached)
    openstack("server reboot --hard --wait wéb")
    openstack("server resize --flavor c2 --wait wéb")
    openstack("server resize confirm wéb")
    openstack("server rebuild --wait --image debian-12 wéb")
    (listed,) = openstack("server list --name wéb -f json")
    assert (listed["Flavor"], listed["Image"], listed["Status"]) == ("c2", "debian-12", "ACTIVE")
    openstack("server lock --reason backup wéb")
    assert "lock" in openstack("server delete wéb", fails=True)
    openstack("server unlock wéb")
    events = [event["Action"] for event in openstack("server event list wéb -f json")]
    assert {"create", "stop", "resize", "rebuild", "lock"} <= set(events)
    assert "consoles" in openstack("console log show wéb", fails=True)

    openstack("server delete --wait wéb")
    openstack("server group delete spread")
    openstack("keypair delete laptop")
    assert openstack("server list --name wéb -f json") == []


@pytest.mark.parametrize(
    ("who", "line", "expected"),
    [
        ("demo", "availability zone list", "site-003"),
        ("demo", "network show site-002", "flat network"),
        ("demo", "subnet list --network site-002", "/18"),
        ("demo", "security group list", "default"),
        ("demo", "limits show --absolute", "cores"),
        ("demo", "quota show", "cores"),
        ("demo", "quota show --usage", "cores"),
        ("admin", "quota set --cores 500 demo", ""),
        ("admin", "hypervisor list --long", "site-003-host"),
        ("admin", "hypervisor show site-002-host-01", "site-002-host-01"),
        ("admin", "compute service set --enable site-002-host-01 nova-compute", ""),
        ("admin", "aggregate create --zone site-002 --property gpu=yes gpus", "site-002"),
        ("admin", "flavor create --private --project demo --property gpu=yes g1", "gpu"),
    ],
)
def test_other_commands(openstack, who, line, expected):
    assert expected in openstack(line, f"{who}@site-001")


def test_every_list_takes_a_limit(lab, openstack):
    admin = partial(openstack, cloud="admin@site-001")
    compute = lab.connect("admin", "site-001").compute
    for name in ("paged-1", "paged-2", "paged-3"):
        compute.create_keypair(name=name)
        compute.create_server_group(name=name, policy="affinity")
    admin(f"{CREATE} --min 3 --max 3 paged")
    # The client takes a limit as the most that it shows of these, and as a page's size for others.
    capped = ("server", "flavor", "image")
    for kind in (*capped, "server group", "keypair", "project", "user"):
        whole = admin(f"{kind} list -f value -c Name").splitlines()
        paged = admin(f"{kind} list -f value -c Name --limit 1").splitlines()
        assert len(whole) > 1 and (len(paged) == 1 if kind in capped else paged == whole), kind
    assert admin("server list --long -f json")[0]["Host Status"] == "UP"


def test_a_cut_site_manages_its_own_servers_and_others_see_them_as_unknown(
    lab, openstack, wait_until_listed
):
    there = "demo@site-003"
    openstack(f"{CREATE} --network site-003 till")
    wait_until_listed("site-001", "till", "ACTIVE")
    time.sleep(KEPT_WITHIN_S)
    with lab.cut("site-003"):
        wait_until_listed("site-001", "till", "UNKNOWN")
        assert openstack("server show till -f json")["status"] == "UNKNOWN"
        openstack("server reboot --wait till", there)
        assert openstack("server list --name till -f json", there)[0]["Status"] == "ACTIVE"
        openstack("server delete --wait till", there)
        assert openstack(f"{CREATE} till-2 -f json", there)["status"] == "ACTIVE"
    wait_until_listed("site-001", "till-2", "ACTIVE")
    openstack("server delete --wait till-2")


@pytest.mark.parametrize(
    "line",
    [
        "role remove --project demo --user demo member",
        "role add --project demo --user demo admin",
        "image set --deactivate cirros",
    ],
)
def test_a_refusal_that_the_client_would_pass_over_fails_the_command(openstack, line):
    assert "403" in openstack(line, fails=True)


def test_a_role_that_a_cut_site_cannot_remove_fails_the_command(lab, openstack):
    admin = partial(openstack, cloud="admin@site-003")
    who = "--project demo --user demo"
    admin(f"role add {who} reader")
    with lab.cut("site-003"):
        assert re.search("skerry:50[34]", admin(f"role remove {who} reader", fails=True))
    assert "400" in admin("role add --domain default --user demo member", fails=True)


def test_a_new_project_gets_the_default_limits_and_is_cleaned_up(openstack):
    admin = partial(openstack, cloud="admin@site-001")
    admin("quota set --default --instances 1")
    try:
        admin("project create trial")
    finally:
        admin("quota set --default --instances 1000")
    admin("role add --project trial --user demo member")
    trial = "--os-project-name trial"
    server = openstack(f"{trial} {CREATE} first -f json")
    assert "uota" in openstack(f"{trial} {CREATE} second", fails=True)

    assert server["id"] in openstack(f"{trial} project cleanup --auth-project --dry-run")
    assert openstack(f"{trial} server show first -f json")["status"] == "ACTIVE"
    openstack(f"{trial} project cleanup --auth-project --auto-approve")
    assert openstack(f"{trial} server list -f json") == []
    admin("project delete trial")


def test_an_uploaded_image_comes_back_whole(openstack, tmp_path):
    (tmp_path / "disk.raw").write_bytes(disk := bytes(range(256)) * (3 << 12))
    openstack(f"image create --file {tmp_path}/disk.raw own")
    openstack(f"image save --file {tmp_path}/saved.raw own")
    openstack("image delete own")
    assert (tmp_path / "saved.raw").read_bytes() == disk


def test_a_refused_import_leaves_no_image(openstack, tmp_path):
    (tmp_path / "disk.raw").write_bytes(bytes(range(256)) * (3 << 12))
    line = f"image create --import --file {tmp_path}/disk.raw imported"
    assert "no import" in openstack(line, fails=True)
    assert "imported" not in openstack("image list")


def test_a_missing_feature_is_named(openstack):
    for line, cause in (
        (f"{CREATE} --swap 512 web", "swap or ephemeral"),
        (f"{CREATE} --hint different_host=any web", "scheduler hint 'different_host'"),
    ):
        assert cause in openstack(line, fails=True)


def test_a_volume_is_made_attached_extended_and_booted_from(openstack, wait_until):
    def becomes(status, size):
        wait_until(
            lambda: (
                [(v["Status"], v["Size"]) for v in openstack("volume list --name data -f json")]
                == [(status, size)]
            )
        )

    openstack("volume create --size 1 --image cirros --property role=db data")
    assert "snapshots" in openstack("volume snapshot create --volume data now", fails=True)
    made = openstack(f"{CREATE} --boot-from-volume 5 --availability-zone site-002 keeper -f json")
    openstack("server add volume keeper data")
    becomes("in-use", 1)
    openstack("--os-volume-api-version 3.42 volume set --size 2 data")
    openstack("server remove volume keeper data")
    becomes("available", 2)
    booted = openstack("server create --wait --flavor c1 --volume data booted -f json")
    assert booted["OS-EXT-AZ:availability_zone"] == "site-002"
    assert {"Resource": "gigabytes", "Limit": 10_000} in openstack("quota show -f json")
    openstack(f"server delete --wait {made['id']} {booted['id']}")
    openstack(f"volume delete data {made['volumes_attached'][0]['id']}")


def test_one_network_takes_servers_at_two_sites(openstack):
    openstack("network create wide")
    openstack("subnet create --network wide --subnet-range 192.168.7.0/24 wide")
    addresses = set()
    for site in ("site-002", "site-003"):
        made = openstack(f"{CREATE} --network wide --availability-zone {site} at-{site} -f json")
        assert (made["status"], made["OS-EXT-AZ:availability_zone"]) == ("ACTIVE", site)
        addresses.update(made["addresses"]["wide"])
    ports = openstack("port list --network wide -f json")
    assert {port["Fixed IP Addresses"][0]["ip_address"] for port in ports} == addresses
    assert len(addresses) == 2 and all(each.startswith("192.168.7.") for each in addresses)
    where = "--extra-property name=availability_zone_hints,value=site-003"
    openstack(f"port create --network wide {where} second")
    openstack("server add port at-site-003 second")
    openstack("port delete second")
    openstack("server delete --wait at-site-002 at-site-003")
    openstack("network delete wide")
