"""Bringing a lab up: making it if it is new, starting it, and waiting until it serves."""

import contextlib
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from skerry.lab.cluster_file import write_clouds_file, write_cluster_file
from skerry.lab.control import LOOK_EVERY_S, START_TIMEOUT_S, Lab
from skerry.lab.creation import Progress, claim_directory, create_lab, enrol
from skerry.lab.folder import Folder, locked
from skerry.lab.orders import ReadPlan, Reserve
from skerry.lab.plan import Hub, Plan, extend, region_sizes
from skerry.lab.readiness import wait_until_serving
from skerry.lab.reservations import AddressBlock
from skerry.lab.settings import CHANGEABLE, MAX_SITES_ON_ONE_MACHINE, Settings
from skerry.lab.wan.control import change_wan, save_wan
from skerry.node.config import AgentConfig, Api, NodeConfig, load_config, parse_address, save_config
from skerry.node.private_files import make_private_directory
from skerry.node.process import boot_memory_path
from skerry.operator.install.inventory import Inventory
from skerry.operator.install.register import Register
from skerry.runtime.errors import Conflict, Invalid, Unavailable

# Small enough that the first of a batch are not yet giving up on the last.
START_BATCH = 100


def create(
    directory: Path,
    tell: Progress,
    rearrange: Callable[[Plan], None] = lambda _: None,
    **options: Any,
) -> Plan:
    """Make a lab for several machines without starting it. `rearrange` may move its processes."""
    folder, settings = Folder(directory), _checked(Settings(**options))
    with _alone(folder):
        if folder.plan.exists():
            raise Conflict(f"{folder.path} already holds a lab. Name another with --dir.")
        claim_directory(folder)
        plan = create_lab(folder, settings, AddressBlock.at_random(), [], tell, rearrange)
    write_cluster_file(folder, plan, {}, None)
    write_clouds_file(folder, plan)
    return plan


def up(
    directory: Path,
    tell: Progress = lambda _: None,
    *,
    machine: int | None = None,
    owner: int = 0,
    **options: Any,
) -> Lab:
    """`options` are fields of Settings. With an `owner`, the lab ends when that process does."""
    lab = Lab(directory)
    folder = lab.folder
    plan = Plan.load(folder) if folder.plan.exists() else None
    if plan and folder.spare_site.exists() and options.get("sites") == len(plan.sites) - 1:
        del options["sites"]  # The command that made the lab still restarts it.
    settings = _changed(plan, options) if plan else _new(folder, options)
    machine = _machine(settings, machine)
    if settings.driver == "libvirt" and settings.boot_ms:
        raise Invalid("--boot-ms is for the fake driver. A real guest takes as long as it takes.")
    with _alone(folder):
        if lab.is_running:
            lab.down()
            tell("stopped the running lab")
        if plan is None:
            claim_directory(folder)
        _start_supervisor(lab, machine, owner)
        try:
            if plan is None:
                held = _reserve(lab, None, [0] * settings.sites * settings.replicas)
                assert held.block is not None
                plan = create_lab(folder, settings, held.block, held.ports, tell)
            else:
                _prepare_restart(lab, plan, settings)
            write_clouds_file(folder, plan)
            save_wan(folder, plan.wan())
            barred = _barred(folder, plan)
            if barred:
                tell(f"left out, as removed or revoked: {', '.join(barred)}")
            _start_new_processes(lab, tell, barred)
            wait_until_serving(lab, plan, machine, tell, barred)
        except Unavailable:
            raise  # It is running but not serving, which the operator will want to look into.
        except BaseException:
            if lab.is_running:
                lab.down()
            raise
    return lab


def after_power_loss(lab: Lab, machine: int, cut: list[str]) -> None:
    """Starts that machine's processes with no boot marks, and with those sites still cut.

    Returns when they listen. A replica may still be recovering.
    """
    folder, plan = lab.folder, Plan.load(lab.folder)
    with _alone(folder):
        if lab.is_running:
            raise Conflict(f"The lab in {folder.path} is running, so it has not lost power.")
        for node in (p for p in plan.on_machine(machine) if p.role != "agent"):
            config = load_config(folder.config(node.name), NodeConfig)
            boot_memory_path(config).unlink(missing_ok=True)
        _start_supervisor(lab, machine, 0)
        _prepare_restart(lab, plan, plan.settings)
        save_wan(folder, replace(plan.wan(), cut=cut))
        _start_new_processes(lab, lambda _: None, _barred(folder, plan))


def grow(
    lab: Lab,
    sites: int,
    tell: Progress = lambda _: None,
    *,
    new_region: bool = False,
    hub: Hub | None = None,
) -> None:
    """Add sites to the last region of a running lab, or as a new region."""
    lab.processes()
    with _alone(lab.folder), Register(lab.folder.fleet) as register:
        plan = Plan.load(lab.folder)
        if plan.settings.machines:
            raise Conflict("A lab over several machines cannot grow. Make a larger one.")
        _require_room(len(plan.sites) + sites)
        ports = _reserve(lab, plan.block, [0] * sites * plan.settings.replicas).ports
        barred, old_count = _barred(lab.folder, plan), len(plan.processes)
        extend(plan, {len(plan.regions) + new_region: sites}, ports, hub)
        added = Inventory(plan.sites[-sites:], plan.processes[old_count:])
        plan.settings = replace(
            plan.settings,
            sites=len(plan.sites),
            regions=len(plan.regions),
            relays=plan.relays or None,
        )
        enrol(lab.folder, plan, register, register.add(added), tell)
        change_wan(lab.folder, to=plan.wan())
        _start_new_processes(lab, tell, barred)
        wait_until_serving(lab, plan, 0, tell, barred, only=[site.name for site in added.sites])


@contextlib.contextmanager
def _alone(folder: Folder) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        try:
            stack.enter_context(locked(make_private_directory(folder.path), wait=False))
        except BlockingIOError:
            raise Conflict(f"Another command is starting the lab in {folder.path}.") from None
        yield


def _new(folder: Folder, options: dict[str, Any]) -> Settings:
    if "sites" not in options:
        raise Invalid(f"There is no lab in {folder.path} yet, so say how many --sites it has.")
    return _checked(Settings(**options))


def _require_room(sites: int) -> None:
    if sites > MAX_SITES_ON_ONE_MACHINE:
        raise Invalid(f"A lab on one machine has at most {MAX_SITES_ON_ONE_MACHINE} sites.")


def _checked(settings: Settings) -> Settings:
    if not settings.machines:
        _require_room(settings.sites)
    for host in settings.machines:
        try:
            parse_address(f"{host}:1")
        except ValueError:
            raise Invalid(f"{host!r} is not a machine's name or IPv4 address.") from None
    if len(set(settings.machines)) < len(settings.machines):
        raise Invalid("A machine is named twice.")
    return replace(settings, regions=len(region_sizes(settings)))


def _changed(plan: Plan, options: dict[str, Any]) -> Settings:
    for name, value in options.items():
        if name not in CHANGEABLE and value != (old := getattr(plan.settings, name)):
            raise Conflict(
                f"This lab was made with --{name.replace('_', '-')} {old}, which a restart cannot "
                "change. Leave the option out, or name a new directory with --dir."
            )
    return replace(plan.settings, **options)


def _machine(settings: Settings, machine: int | None) -> int:
    count = len(settings.machines)
    if count and (machine is None or machine >= count):
        raise Invalid(f"Say which of the lab's machines this is, with --machine 0 to {count - 1}.")
    if machine and not count:
        raise Invalid("--machine is for a lab made by `skerry lab create --machines`.")
    return machine or 0


def _start_supervisor(lab: Lab, machine: int, owner: int) -> None:
    folder = lab.folder
    make_private_directory(folder.run)
    make_private_directory(folder.logs)
    program = [sys.executable, "-P", "-m", "skerry.lab.supervisor"]
    with folder.log("supervisor").open("ab") as log:
        supervisor = subprocess.Popen(
            [*program, str(folder.path), str(machine), str(owner)],
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            start_new_session=True,
        )
    # Reaps it, should this program outlive the lab.
    threading.Thread(target=supervisor.wait, daemon=True).start()
    deadline = time.monotonic() + START_TIMEOUT_S
    while not lab.is_running:
        if supervisor.returncode is not None or time.monotonic() > deadline:
            supervisor.kill()
            raise Conflict(f"The lab's supervisor did not start. See {folder.log('supervisor')}.")
        time.sleep(LOOK_EVERY_S)


def _reserve(lab: Lab, block: AddressBlock | None, ports: list[int]) -> Reserve:
    reserved = lab.order(Reserve(block, ports)).reserved
    assert reserved is not None
    return reserved


def _prepare_restart(lab: Lab, plan: Plan, settings: Settings) -> None:
    """Apply new settings, and move any API whose port was taken while the lab was down."""
    folder = lab.folder
    apis = [] if settings.machines else [p for p in plan.processes if p.api]
    old_ports = [int(process.api.rpartition(":")[2]) for process in apis]
    # Copies of a lab over several machines need no addresses of their own but the relays'.
    block = plan.block if plan.relays or not settings.machines else None
    for process, old, new in zip(
        apis, old_ports, _reserve(lab, block, old_ports).ports, strict=True
    ):
        if new != old:
            api, path = (
                Api(listen=f"127.0.0.1:{new}", url=f"http://127.0.0.1:{new}"),
                folder.config(process.name),
            )
            save_config(path, replace(load_config(path, NodeConfig), api=api))
            plan.processes[plan.processes.index(process)] = moved = replace(process, api=api.url)
            with Register(folder.fleet) as register:
                register.update_machine(moved)
    if settings.boot_ms != plan.settings.boot_ms:
        for path in (folder.config(p.name) for p in plan.processes if p.role == "agent"):
            config = load_config(path, AgentConfig)
            faults = replace(config.faults, boot_ms=settings.boot_ms)
            save_config(path, replace(config, faults=faults))
    plan.settings = settings
    plan.save(folder)


def _barred(folder: Folder, plan: Plan) -> list[str]:
    """The lab's processes that a repair command has put out of the fleet."""
    with Register(folder.fleet) as register:
        enrolled = {machine.name for machine in register.machines()}
        enrolled -= {machine.name for machine in register.machines(unenrolled=True)}
    return [process.name for process in plan.processes if process.name not in enrolled]


def _start_new_processes(lab: Lab, tell: Progress, barred: list[str]) -> None:
    lab.order(ReadPlan())
    new = [p for p in lab.processes() if p.pid is None and p.exit_code is None]
    for role, label in (
        ("relay", "WAN relays"),
        ("images", "image servers"),
        ("switch", "switches"),
        ("libvirt", "libvirt daemons"),
        ("region", "region nodes"),
        ("site", "site nodes"),
        ("agent", "agents"),
    ):
        names = [p.name for p in new if p.role == role and p.name not in barred]
        for first in range(0, len(names), START_BATCH):
            lab.start(*names[first : first + START_BATCH])
            tell(f"started {min(first + START_BATCH, len(names))} of {len(names)} {label}")
