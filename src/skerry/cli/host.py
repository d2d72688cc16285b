"""`skerry host`."""

from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import TextIO, TypeVar

import click

from skerry.cli.fleet import fleet_option
from skerry.cli.output import echo_json, echo_table, json_option, progress
from skerry.cli.repairs import confirm, finish, publishes_map, wait_option, with_crew, yes_option
from skerry.compute.fencing import bmcs
from skerry.compute.orders import Emptied, HostChange
from skerry.compute.site.host_admin import HostAdmin
from skerry.models.hosts import Host
from skerry.node.config import parse_address
from skerry.operator.repair import emptying, removal, versions
from skerry.operator.repair.crew import Crew
from skerry.runtime.errors import Invalid

T = TypeVar("T")
host_argument = click.argument("name", metavar="HOST")
hosts_argument = click.argument("names", metavar="HOST...", nargs=-1, required=True)


@click.group()
def host() -> None:
    """Take hosts out of service, and move their guests.

    \b
    For planned work:
      skerry host drain oslo-host-01
      skerry host enable oslo-host-01
    For a dead host, once you are sure that it is off:
      skerry host fence oslo-host-01
      skerry host evacuate oslo-host-01
    """


@host.command("list")
@fleet_option
@json_option
@click.argument("site", required=False)
def list_(fleet_dir: Path, as_json: bool, site: str | None) -> None:
    """Show the hosts of SITE, or of every site."""

    async def work(crew: Crew) -> tuple[list[Host], list[str]]:
        admin = HostAdmin(crew.operator.homes)
        if site is None:
            return await admin.everywhere(None)
        return await admin.at_site(None, crew.site(site).name), []

    hosts, silent = with_crew(fleet_dir, work)
    _echo_hosts(as_json, hosts)
    for name in sorted({each.site for each in hosts if each.is_from_backup}):
        click.echo(f"{name} has hosts yet to hear, so its rows may be its backup's.", err=True)
    if silent:
        raise click.ClickException(f"The hosts of {', '.join(silent)} are missing: no answer.")


@host.command()
@fleet_option
@json_option
@hosts_argument
@click.option("--reason", help="Shown in the lists of hosts.")
def disable(fleet_dir: Path, as_json: bool, names: tuple[str, ...], reason: str | None) -> None:
    """Place no more guests on HOST. Those that it has stay."""
    _change(fleet_dir, as_json, names, HostChange(disabled=True, disabled_reason=reason))


@host.command()
@fleet_option
@json_option
@hosts_argument
def enable(fleet_dir: Path, as_json: bool, names: tuple[str, ...]) -> None:
    """Let a disabled, drained or failing HOST take guests again."""
    _change(fleet_dir, as_json, names, HostChange(disabled=False))


@host.command()
@fleet_option
@json_option
@yes_option
@hosts_argument
# This lets a lab, whose hosts share an agent, try an evacuation. It is off because it erases disks
# that a drain would keep. Give it only if nobody needs them (journal/design/host-identity.md).
@click.option(
    "--give-up-disks",
    is_flag=True,
    help="Allow an evacuation even while its agent answers. That erases disks that are in use.",
)
def fence(
    fleet_dir: Path, as_json: bool, yes: bool, names: tuple[str, ...], give_up_disks: bool
) -> None:
    """Declare that HOST is off, so that its guests may start elsewhere.

    This does not turn it off. A host whose agent answers is not evacuated. But if the host
    runs and is only cut off, an evacuated guest runs twice until the agent reaches its site again.
    """
    confirm(yes, f"Is {' and '.join(names)} powered off, or cut off from storage and the network?")
    _change(fleet_dir, as_json, names, HostChange(fenced=True, gives_up_disks=give_up_disks))


@host.command()
@fleet_option
@json_option
@hosts_argument
def unfence(fleet_dir: Path, as_json: bool, names: tuple[str, ...]) -> None:
    """Take back a repaired HOST. It first removes the guests that were evacuated."""
    _change(fleet_dir, as_json, names, HostChange(fenced=False))


@host.command()
@fleet_option
@json_option
@wait_option
# It is off because a guest would bring along whatever ails it, and because some cannot move so.
# Give it to patch a sound host (journal/design/live-migration.md).
@click.option("--live", is_flag=True, help="Move running guests with no reboot, or leave them.")
@hosts_argument
def drain(
    fleet_dir: Path, as_json: bool, patience_s: int, live: bool, names: tuple[str, ...]
) -> None:
    """Disable each HOST, and move its guests to other hosts at its site.

    Without --live each one reboots, and is stopped while its disk is copied, and an affinity group
    moves as one. Name all the hosts of a rack at once, so that no guest moves twice.
    """
    emptied = with_crew(fleet_dir, lambda crew: emptying.drain(crew, names, live), patience_s)
    _echo_emptied(as_json, names, emptied)


@host.command()
@fleet_option
@json_option
@wait_option
@yes_option
@hosts_argument
def evacuate(
    fleet_dir: Path, as_json: bool, patience_s: int, yes: bool, names: tuple[str, ...]
) -> None:
    """Rebuild a fenced HOST's guests on other hosts at its site. Their local disks are lost."""
    name = " or ".join(names)
    loss = f"The local disks of its guests stay behind on {name}. Lifting its fence erases them."
    confirm(yes, f"{loss} Boot them afresh from their images?")
    if yes:
        progress()(loss)
    emptied = with_crew(fleet_dir, lambda crew: emptying.evacuate(crew, names), patience_s)
    _echo_emptied(as_json, names, emptied)


@host.command()
@fleet_option
@json_option
@publishes_map
@yes_option
@host_argument
def remove(fleet_dir: Path, as_json: bool, yes: bool, name: str) -> None:
    """Forget an empty HOST, and revoke its agent if that runs no other."""
    confirm(yes, f"Remove {name} for good?")
    with_crew(fleet_dir, lambda crew: removal.remove_host(crew, name))
    finish(as_json, f"Removed {name}.", removed=name)


# With a BMC, a dead host's servers run again in about 75 s, with no operator. No host has one by
# default, because only an operator knows its address and password. Give it
# for hosts where nobody is on call (journal/design/fencing.md).
@host.command("set-bmc")
@fleet_option
@json_option
@host_argument
@click.option("--agent", required=True, type=click.Choice(list(bmcs.AGENTS)))
@click.option(
    "--option", "-o", "options", multiple=True, metavar="NAME=VALUE", help="One of the agent's."
)
@click.option(
    "--probe",
    required=True,
    metavar="IP:PORT",
    help="Where the site's nodes can reach HOST itself, such as its SSH port.",
)
@click.option(
    "--password-file",
    type=click.File(encoding="utf-8-sig"),
    help="It has the BMC's password. Without it, the password is asked for.",
)
# This lets a site fence a machine that has no system UUID of its own. It is off because a wrong
# address then switches off another machine. Give it once you have checked the address by hand
# (journal/bugs/wrong-bmc-fenced-another-machine.md).
@click.option(
    "--without-uuid",
    is_flag=True,
    help="Your word that this BMC is HOST's, if either of them gives no system UUID of its own.",
)
def set_bmc(
    fleet_dir: Path,
    as_json: bool,
    name: str,
    agent: str,
    options: tuple[str, ...],
    probe: str,
    password_file: TextIO | None,
    without_uuid: bool,
) -> None:
    """Let HOST's site switch it off if it dies, and then evacuate its servers with HA_Enabled=True.

    The site first checks the probe, and that the BMC is HOST's, so HOST must be up.

    \b
    Example:
      skerry host set-bmc oslo-host-01 --probe 192.0.2.21:22 \\
        --agent fence_ipmilan -o ip=192.0.2.121 -o username=skerry -o lanplus=1
    """
    try:
        address = parse_address(probe)
        password = (
            password_file.read().rstrip("\n")
            if password_file
            else click.prompt("The BMC's password", hide_input=True, err=True)
        )
    except UnicodeDecodeError:
        raise click.UsageError("The password's file is not UTF-8 text.") from None
    except ValueError as fault:
        raise click.BadParameter(str(fault), param_hint="--probe") from None
    given = {key: value for key, _, value in (each.partition("=") for each in options)}
    try:
        # Here too, as the site's audit trail would keep a password that was given as an option.
        bmcs.check_options(agent, given, password)
    except Invalid as fault:
        raise click.UsageError(fault.message) from None

    async def work(crew: Crew, _: HostAdmin, found: Host) -> Host:
        nodes = await versions.of_nodes(crew, [crew.site(found.site)])
        versions.require_present(nodes, "Fencing through a BMC")
        order = bmcs.BmcOrder(found.name, agent, given, address, password.encode(), without_uuid)
        return await crew.rpc.call_group(found.site, bmcs.SET, order, bmcs.SET_TIMEOUT_S)

    _echo_hosts(as_json, [_on_host(fleet_dir, name, work)])


@host.command("forget-bmc")
@fleet_option
@json_option
@host_argument
def forget_bmc(fleet_dir: Path, as_json: bool, name: str) -> None:
    """Leave it to an operator again to fence HOST."""

    async def work(crew: Crew, _: HostAdmin, found: Host) -> Host:
        return await crew.operator.homes.write(found.site, bmcs.FORGET, found.name)

    _echo_hosts(as_json, [_on_host(fleet_dir, name, work)])


@host.command("accept-disk")
@fleet_option
@json_option
@yes_option
@host_argument
def accept_disk(fleet_dir: Path, as_json: bool, yes: bool, name: str) -> None:
    """Believe the data directory that HOST has now, after its disk was replaced or restored.

    Each server whose guest is not in that directory goes to ERROR, and can be rebuilt. If the
    disk is only not mounted, mount it and restart the agent instead.
    """
    confirm(yes, f"Are the guests that the data directory of {name} lacks gone for good?")
    _on_host(fleet_dir, name, lambda _, admin, found: admin.accept_disk(None, found))
    finish(as_json, f"The next agent of {name} to reach its site will be believed.", accepted=name)


@host.command("remove-guest")
@fleet_option
@json_option
@yes_option
@host_argument
@click.argument("server_id")
def remove_guest(fleet_dir: Path, as_json: bool, yes: bool, name: str, server_id: str) -> None:
    """Destroy a guest that no server accounts for, as after a restore."""
    confirm(yes, f"Destroy the guest {server_id}?")
    _on_host(
        fleet_dir, name, lambda _, admin, found: admin.remove_unknown_guest(None, found, server_id)
    )
    finish(as_json, f"{name} has been told to destroy {server_id}.", removing=server_id)


def _on_host(
    fleet_dir: Path,
    name: str,
    work: Callable[[Crew, HostAdmin, Host], Awaitable[T]],
) -> T:
    async def run(crew: Crew) -> T:
        admin = HostAdmin(crew.operator.homes)
        return await work(crew, admin, await removal.host_named(crew, name))

    return with_crew(fleet_dir, run)


def _change(fleet_dir: Path, as_json: bool, names: tuple[str, ...], change: HostChange) -> None:
    async def work(crew: Crew) -> list[Host]:
        found = [await removal.host_named(crew, name) for name in names]
        return [await HostAdmin(crew.operator.homes).change(None, each, change) for each in found]

    _echo_hosts(as_json, with_crew(fleet_dir, work))


def _echo_emptied(as_json: bool, names: tuple[str, ...], emptied: Emptied) -> None:
    moved, stayed = len(emptied.moving), len(emptied.staying)
    text = f"{moved} servers left {', '.join(names)}, and {stayed} did not move."
    finish(as_json, text, emptied.staying, moved=emptied.moving)


def _echo_hosts(as_json: bool, hosts: list[Host]) -> None:
    if as_json:
        return echo_json([_row(each) for each in hosts])
    columns = ("name", "site", "state", "driver", "kvm", "guests", "vcpus_used", "vcpus", "reason")
    echo_table(columns, ([row[column] for column in columns] for row in map(_row, hosts)))


def _row(found: Host) -> dict[str, object]:
    flags = {"fenced": found.fenced, "disabled": found.disabled, "down": not found.up}
    flags["failing"] = found.is_failing
    return {
        "name": found.name,
        "site": found.site,
        "state": ",".join(flag for flag, is_set in flags.items() if is_set) or "up",
        "driver": found.driver,
        "kvm": found.hypervisor.has_kvm if found.hypervisor else None,
        "bmc": found.bmc_state,
        "guests": found.guests,
        "vcpus_used": found.used.vcpus,
        "vcpus": found.capacity.vcpus,
        "ram_mb_used": found.used.ram_mb,
        "ram_mb": found.capacity.ram_mb,
        "reason": found.trouble or found.disabled_reason or found.failure or found.bmc_note,
    }
