"""Makes a lab's fleet with the same code that installs a real one, all on this machine."""

import asyncio
import os
import secrets
import shutil
from collections.abc import Callable
from typing import Any

from msgspec.structs import replace

from skerry.agent.fake import Faults
from skerry.lab import real_guests
from skerry.lab.folder import Folder
from skerry.lab.plan import Plan, extend, region_sizes
from skerry.lab.reservations import AddressBlock
from skerry.lab.settings import Settings
from skerry.node.config import NodeConfig, save_fleet_map
from skerry.node.private_files import make_private_directory, write_private
from skerry.node.process import boot_memory_path
from skerry.operator.install.enrolment import FAKE_LAB_MARK, issue_secret, redeem
from skerry.operator.install.inventory import Machine
from skerry.operator.install.machine import MachineKeys, install
from skerry.operator.install.register import Register
from skerry.runtime.errors import Conflict

Progress = Callable[[str], None]
_UNFINISHED = ".unfinished"
# Each founder's disk keeps a thread and a few descriptors until its batch's event loop ends.
BATCH = 200


def claim_directory(folder: Folder) -> None:
    """A new lab needs an empty directory, or one where making a lab was interrupted."""
    marker = folder.path / _UNFINISHED
    if marker.exists():
        for made in (folder.fleet, folder.machines):
            shutil.rmtree(made, ignore_errors=True)
    elif any(folder.path.iterdir()):
        raise Conflict(f"{folder.path} is not empty and holds no lab. Name another with --dir.")
    folder.path.chmod(0o700)
    marker.touch()


def create_lab(
    folder: Folder,
    settings: Settings,
    block: AddressBlock,
    api_ports: list[int],
    tell: Progress,
    rearrange: Callable[[Plan], None] = lambda _: None,
) -> Plan:
    if settings.driver == "libvirt":
        real_guests.add_image(folder)
        tell("built the guests' image")
    plan = Plan(settings, block, secrets.token_hex(16))
    extend(plan, dict(enumerate(region_sizes(settings), 1)), api_ports)
    rearrange(plan)
    with Register.create(folder.fleet, plan.inventory) as register:
        if settings.driver == "fake":
            write_private(register.path / FAKE_LAB_MARK, b"")
        enrol(folder, plan, register, plan.processes, tell)
    (folder.path / _UNFINISHED).unlink()
    return plan


def enrol(
    folder: Folder, plan: Plan, register: Register, machines: list[Machine], tell: Progress
) -> None:
    source_ips = plan.source_ips()

    async def enrol_each(batch: list[Machine]) -> None:
        for machine in batch:
            keys = MachineKeys()
            grant = redeem(register, keys.application(issue_secret(register, machine.name)))
            directory = folder.config(machine.name).parent
            # Relative, so that the lab's directory can be moved or copied.
            fleet_map = directory / os.path.relpath(folder.fleet_map, directory)
            settings: dict[str, Any] = {"fleet_map": fleet_map}
            if machine.role == "agent" and plan.settings.driver == "libvirt":
                home = folder.machines / real_guests.daemon_of(machine)
                home = directory / os.path.relpath(home, directory)
                libvirt = real_guests.settings_in(home, machine.site, source_ips[machine.site])
                settings |= {"driver": "libvirt", "libvirt": libvirt}
            elif machine.role == "agent":
                settings |= {"driver": "fake", "faults": Faults(boot_ms=plan.settings.boot_ms)}
            elif plan.relays:
                settings["source_host"] = source_ips[machine.site]
            if machine.role == "agent" and plan.is_beside_a_node(machine):
                settings["runs_a_node"] = True
            config = await install(
                grant, keys, directory, folder.data_dir(machine.name), **settings
            )
            if isinstance(config, NodeConfig):
                # The directory may be copied elsewhere or never started, so leave no mark here.
                boot_memory_path(config).unlink(missing_ok=True)

    make_private_directory(folder.machines)
    with register.transaction():
        for first in range(0, len(machines), BATCH):
            asyncio.run(enrol_each(batch := machines[first : first + BATCH]))
            tell(f"enrolled {first + len(batch)} of {len(machines)} nodes and agents")
        # No map of a new lab has shown these sites as unbuilt, so they have nobody to tell.
        # Its regions start together, so none has to keep the whole index meanwhile.
        for group in () if folder.fleet_map.exists() else register.groups():
            if group.must_open or group.awaits_start:
                register.put_group(replace(group, must_open=False, awaits_start=False))
    # One map for all: a copy each would grow with the square of the fleet.
    save_fleet_map(folder.fleet_map, register.groups())
    plan.save(folder)
