"""This version opens what each earlier one stored."""

import dataclasses
import json
import zipfile

import msgspec
import pytest

from simulation.fleet import Fleet
from simulation.fleet.fleet import PASSWORD
from skerry.compute.host_admin import HostAdmin
from skerry.models.hosts import Guest
from skerry.store import restore_replica
from skerry.store.frames import FORMAT_VERSION
from tests.operations.stored_fleet import LAUNCH_KEY, LAYOUT, OTHER_SITE, SITE, STORED, TENANT


def open_fleet(world, archive, from_backup):
    fleet = Fleet(world, LAYOUT)
    fleet.operator.start()
    for site, hypervisor in fleet.hypervisors.items():
        stored = archive.read(f"{site}/guests.json")
        for host, guests in msgspec.json.decode(stored, type=dict[str, list[Guest]]).items():
            for guest in guests:
                fleet.operator.run(hypervisor.apply(host, guest))
        fleet.agent(site).start()
    for group in fleet.groups:
        voters = [node.name for node in fleet.nodes(group)]
        for node in fleet.nodes(group):
            node.lives = 1  # Past the one start that founds a group.
            if from_backup and group == SITE:
                node.main = restoring(node.main, voters, archive.read("backup"))
            else:
                names = [name for name in archive.namelist() if name.startswith(f"{node.name}/")]
                node.drive.restore({name.split("/")[2]: archive.read(name) for name in names})
            node.start()
    fleet.wait_until_serving()
    world.run_for(6)
    return fleet


def restoring(run_node, voters, backup):
    async def main(node):
        await restore_replica(node.disk, node.boot_memory, SITE, voters, node.runtime, backup)
        return await run_node(node)

    return main


def cut_to(shape, value):
    """The value without the fields that a later version has added."""
    if isinstance(shape, dict) and isinstance(value, dict):
        return {key: cut_to(shape[key], value[key]) for key in shape if key in value}
    if isinstance(shape, list) and isinstance(value, list) and len(shape) == len(value):
        return list(map(cut_to, shape, value))
    return value


def test_the_present_format_has_a_stored_data_set():
    assert (STORED / f"format-{FORMAT_VERSION}.zip").exists()


@pytest.mark.parametrize("from_backup", [False, True], ids=["disks", "a backup"])
@pytest.mark.parametrize("path", sorted(STORED.glob("*.zip")), ids=lambda path: path.stem)
def test_a_stored_fleet_shows_what_it_did_and_goes_on(world, path, from_backup):
    with zipfile.ZipFile(path) as archive:
        facts = json.loads(archive.read("facts.json"))
        world.run_for(facts["now"])
        fleet = open_fleet(world, archive, from_backup)

    admin = fleet.anonymous.login("admin", PASSWORD, "admin")
    for url, view in facts["views"].items():
        assert cut_to(view, admin.get(url).expect(200).json) == view
    for site in fleet.sites:
        assert fleet.operator.run(HostAdmin(fleet.operator.program).cross_check(None, site)) == []

    servers = facts["servers"]
    tenant = fleet.anonymous.login(TENANT, PASSWORD, TENANT)
    tenant = dataclasses.replace(tenant, token=facts["token"])
    assert {row["id"] for row in tenant.list().expect(200).json["servers"]} == {*servers.values()}
    assert tenant.launch(1, SITE, key=LAUNCH_KEY).expect(202).id == servers["keyed"]
    tenant.act(servers["resized"], "confirmResize").expect(204)
    tenant.wait_for(servers["resized"], "ACTIVE")
    tenant.boot(4, OTHER_SITE)
    tenant.launch(1, SITE).expect(403)
