"""This version opens what each earlier one stored."""

import dataclasses
import json
import zipfile

import msgspec
import pytest

from simulation.fleet import Fleet
from simulation.world import World
from skerry.agent.fake import FakeHypervisor
from skerry.agent.record import FILE_NAME
from skerry.compute.site.host_admin import HostAdmin
from skerry.models.hosts import Guest
from skerry.net.rpc import Rpc
from skerry.net.topology import Topology
from skerry.store import open_store, restore_replica, restored_revision
from skerry.store.frames import FORMAT_VERSION
from skerry.upgrades import notes
from tests.images.owner import download
from tests.operations.stored_fleet import (
    BUILDER,
    LAUNCH_KEY,
    LAYOUT,
    OTHER_SITE,
    QUOTAS,
    SITE,
    STORED,
    TENANT,
    records_in,
)
from tests.quota.probes import fill, remove

LAUNCHED_AT = "OS-SRV-USG:launched_at"
# Kinds of record that only a former mechanism read. Their rows open, but have no model.
RETIRED = ("b'milestone\\x00",)
RETIRED += tuple(f"b'{table}\\x00" for table in notes.DROPPED)

each_release = pytest.mark.parametrize(
    "path", sorted(STORED.glob("release-*.zip")), ids=lambda path: path.stem
)


def stored_guests(archive, site):
    return msgspec.json.decode(archive.read(f"{site}/guests.json"), type=dict[str, list[Guest]])


def password_in(facts):
    """Data sets from 0.9.0 on state it."""
    return facts.get("password", "a simulated password")


def put_disk_back(node, archive):
    names = [name for name in archive.namelist() if name.startswith(f"{node.name}/")]
    node.drive.restore({name.split("/")[2]: archive.read(name) for name in names})


def open_fleet(world, archive, from_backup):
    fleet = Fleet(world, LAYOUT)
    fleet.operator.start()
    for site, hypervisor in fleet.hypervisors.items():
        for host, guests in stored_guests(archive, site).items():
            for guest in guests:
                fleet.operator.run(hypervisor.apply(host, guest))
        put_disk_back(fleet.agent(site), archive)
        fleet.agent(site).start()
    for group in fleet.groups:
        voters = [node.name for node in fleet.nodes(group)]
        for node in fleet.nodes(group):
            node.lives = 1  # Past the one start that founds a group.
            node._chance.getrandbits(64)  # And its random bytes, or stored request ids recur.
            if from_backup and group == SITE:
                node.main = restoring(node.main, voters, archive.read("backup"))
            else:
                put_disk_back(node, archive)
            node.start()
    fleet.wait_until_serving()
    world.run_for(6)
    return fleet


def restoring(run_node, voters, backup):
    async def main(node):
        founding = node.disk, node.boot_memory, SITE, voters, node.runtime
        await restore_replica(*founding, backup, restored_revision(backup, wall_s=0))
        return await run_node(node)

    return main


def cut_to(shape, value):
    """The value without the fields that a later version has added."""
    if isinstance(shape, dict) and isinstance(value, dict):
        return {key: cut_to(shape[key], value[key]) for key in shape if key in value}
    if isinstance(shape, list) and isinstance(value, list) and len(shape) == len(value):
        return list(map(cut_to, shape, value))
    return value


def with_launch_time_like(stored, view):
    """Versions before 0.4.0 showed this one time in whole seconds, with a final Z."""
    if (stored.get("server", {}).get(LAUNCHED_AT) or "").endswith("Z"):
        view["server"][LAUNCHED_AT] = view["server"][LAUNCHED_AT].partition(".")[0] + "Z"
    return view


def as_shown_today(stored):
    """Up to 0.4.0, a server that named no security group showed none, and lists went by name.

    Up to 0.6.0 no host filtered, so those servers keep their open ports.
    """
    if stored.get("server", {}).get("security_groups") == []:
        stored["server"]["security_groups"] = [{"name": "default"}]
    if "server" in stored:
        stored["server"]["security_groups"].append({"name": "skerry-open"})
    for accounts in ("projects", "users"):
        stored.get(accounts, []).sort(key=lambda row: row["id"])
    return stored


def test_the_present_format_has_a_stored_data_set():
    formats = set()
    for path in STORED.glob("release-*.zip"):
        with zipfile.ZipFile(path) as archive:
            formats.add(json.loads(archive.read("facts.json"))["format"])
    assert FORMAT_VERSION in formats


@each_release
@pytest.mark.parametrize("group", [group.name for group in LAYOUT.groups()])
def test_every_replica_opens_with_every_record_as_it_was(world, path, group):
    """Only the stores run, so that no service changes a record before it is compared."""
    fleet = Fleet(world, LAYOUT)

    async def run_store(node):
        rpc = Rpc(node.runtime, node.network, Topology(fleet.groups.values()))
        store = await open_store(node.runtime, rpc, node.disk, node.boot_memory)
        await rpc.listen(rpc.topology.member(node.name).lan)
        return store

    with zipfile.ZipFile(path) as archive:
        stored = json.loads(archive.read("records.json"))[group]
        for node in fleet.nodes(group):
            put_disk_back(node, archive)
            node.main = run_store
            node.start()
    world.run_for(15)
    for node in fleet.nodes(group):
        found = records_in(node.program.replica.view)
        assert found.keys() == stored.keys()
        modelled = {key: row for key, row in stored.items() if not key.startswith(RETIRED)}
        assert cut_to(modelled, found) == modelled


@each_release
def test_an_agents_record_gives_back_its_guests(path, tmp_path):
    with zipfile.ZipFile(path) as archive:
        for site in (SITE, OTHER_SITE):
            archive.extract(f"{site}/{FILE_NAME}", tmp_path)
            hypervisor = FakeHypervisor(LAYOUT.host_specs(site), tmp_path / site)
            hypervisor.close()
            guests = {host.name: hypervisor.guests(host.name) for host in hypervisor.hosts}
            assert any(guests.values())
            assert guests == stored_guests(archive, site)


@pytest.mark.parametrize("from_backup", [False, True], ids=["disks", "a backup"])
@pytest.mark.parametrize("path", sorted(STORED.glob("*.zip")), ids=lambda path: path.stem)
def test_a_stored_fleet_shows_what_it_did_and_goes_on(world, path, from_backup):
    with zipfile.ZipFile(path) as archive:
        facts = json.loads(archive.read("facts.json"))
        world.run_for(facts["now"])
        fleet = open_fleet(world, archive, from_backup)

    admin = fleet.anonymous.login("admin", password_in(facts), "admin")
    for url, stored in facts["views"].items():
        view = stored if BUILDER in facts else as_shown_today(stored)
        assert cut_to(view, with_launch_time_like(view, admin.get(url).expect(200).json)) == view
    for site in fleet.sites:
        assert fleet.operator.run(HostAdmin(fleet.operator.program).cross_check(None, site)) == []

    servers = facts["servers"]
    tenant = fleet.anonymous.login(TENANT, password_in(facts), TENANT)
    if unsigned := facts.get("token"):
        assert b"upgrade" in dataclasses.replace(tenant, token=unsigned).list().expect(401).body
    assert {row["id"] for row in tenant.list().expect(200).json["servers"]} == {*servers.values()}
    assert tenant.launch(1, SITE, key=LAUNCH_KEY).expect(202).id == servers["keyed"]
    tenant.act(servers["resized"], "confirmResize").expect(204)
    tenant.wait_for(servers["resized"], "ACTIVE")
    tenant.boot(4, OTHER_SITE)
    tenant.launch(1, SITE).expect(403)


@pytest.fixture
def later_world():
    """With the data set's own seed, new requests would draw the ids of stored ones."""
    with World(seed=2) as world:
        yield world


@pytest.mark.parametrize("from_backup", [False, True], ids=["disks", "a backup"])
def test_stored_networks_sets_images_and_usage_are_whole(later_world, from_backup):
    with zipfile.ZipFile(STORED / "release-8608fc88.zip") as archive:
        facts = json.loads(archive.read("facts.json"))
        later_world.run_for(facts["now"] + 10)
        fleet = open_fleet(later_world, archive, from_backup)

    later_world.run_for(60)  # In which a set would have begun to roll.
    tenant, built = fleet.anonymous.login(BUILDER, password_in(facts), BUILDER), facts[BUILDER]
    for url, view in built["views"].items():
        for server in view.get("tenant_usage", {}).get("server_usages", ()):
            del server["uptime"]
        assert cut_to(view, tenant.get(url).expect(200).json) == view
    assert download(tenant, built["image"]).expect(200).body == BUILDER.encode()


def with_quotas():
    for path in sorted(STORED.glob("release-*.zip")):
        with zipfile.ZipFile(path) as archive:
            projects = json.loads(archive.read("facts.json"))["views"]["/identity/v3/projects"]
        if QUOTAS.keys() <= {project["name"] for project in projects["projects"]}:
            yield path


@pytest.mark.parametrize("from_backup", [False, True], ids=["disks", "a backup"])
@pytest.mark.parametrize("site", [SITE, OTHER_SITE])
@pytest.mark.parametrize("path", list(with_quotas()), ids=lambda path: path.stem)
def test_every_stored_limit_is_still_exact(later_world, path, site, from_backup):
    with zipfile.ZipFile(path) as archive:
        facts = json.loads(archive.read("facts.json"))
        later_world.run_for(facts["now"] + 10)
        fleet = open_fleet(later_world, archive, from_backup)

    for name, (_, limit, used) in QUOTAS.items():
        tenant = fleet.anonymous.login(name, password_in(facts), name)
        quota = tenant.get(f"/fleet/v1/quotas/{tenant.project_id}").expect(200).json
        assert (quota["enforced"]["cores"], quota["used"]["cores"]) == (limit, used)
        old = [row["id"] for row in tenant.list().expect(200).json["servers"]]
        new = fill(tenant, site)
        assert len(new) == max(0, limit - used)
        remove(tenant, old + new)
        again = fill(tenant, SITE if site == OTHER_SITE else OTHER_SITE)
        assert len(again) == limit
        remove(tenant, again)

    fleet.cut(OTHER_SITE)
    shown = tenant.at(OTHER_SITE).get("/compute/v2.1/limits").expect(200).json
    assert shown["limits"]["absolute"]["maxTotalCores"] == limit


def test_the_notes_that_regions_kept_of_keys_are_cleared_away(later_world):
    with zipfile.ZipFile(STORED / "release-f9e2a47.zip") as archive:
        stored = json.loads(archive.read("records.json"))
        later_world.run_for(json.loads(archive.read("facts.json"))["now"] + 10)
        fleet = open_fleet(later_world, archive, from_backup=False)

    def has_keys(records):
        return any(key.startswith("b'launch_key") for key in records)

    now = {group: records_in(fleet.leader(group).program.homes.replica.view) for group in stored}
    assert any(has_keys(stored[region]) for region in fleet.regions)
    assert [group for group in now if has_keys(now[group])] == [SITE]
