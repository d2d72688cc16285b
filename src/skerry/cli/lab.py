"""`skerry lab`. The commands that inject faults import little, so that they act at once."""

import shlex
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

import click

from skerry.cli.output import echo_json, echo_table, json_option, progress
from skerry.cli.table import CommandTable
from skerry.lab.control import Lab
from skerry.lab.orders import Process
from skerry.lab.settings import MAX_BOOT_MS, MAX_HOSTS, MAX_RELAYS, MAX_SITES

F = TypeVar("F", bound=Callable[..., Any])

MORE_COMMANDS: dict[str, tuple[str, str]] = {
    "chaos": ("skerry.cli.chaos:chaos", "Break the lab under load, and check every promise."),
}
NAMED_IN_FULL = 8

dir_option = click.option(
    "--dir",
    "directory",
    type=click.Path(file_okay=False, path_type=Path),
    default="lab",
    envvar="SKERRY_LAB",
    help="The lab's directory.  [default: ./lab]",
)
names_argument = click.argument("names", metavar="NODE...", nargs=-1, required=True)


def _host_size(_ctx: object, _option: object, text: str | None) -> tuple[int, ...] | None:
    if text is None:
        return None
    parts = text.split(",")
    if len(parts) != 3 or not all(p.strip().isdecimal() and 0 < int(p) < 2**31 for p in parts):
        raise click.BadParameter(f"{text!r} is not three numbers above 0, as in 16,65536,500.")
    return tuple(map(int, parts))


def _hub_sizes(_ctx: object, _option: object, text: str | None) -> tuple[int, ...] | None:
    return None if text is None else tuple(click.IntRange(1, MAX_HOSTS)(n) for n in text.split(","))


def _percent(_ctx: object, _option: object, value: float | None) -> float | None:
    if value is not None and not 0 <= value <= 50:
        raise click.BadParameter(f"{value} is not from 0 to 50. For more, use `skerry lab cut`.")
    return value


def shape_options(command: F) -> F:
    """None stands for "not given", which on a restart means "as before"."""
    count = click.IntRange(1, MAX_SITES)
    for option in reversed(
        (
            click.option("--sites", type=count, metavar="N", help="How many sites."),
            click.option("--regions", type=count, metavar="R", help="[default: one to 20 sites]"),
            click.option(
                "--hosts",
                type=click.IntRange(1, MAX_HOSTS),
                metavar="H",
                help="Hosts at each site.  [default: 40]",
            ),
            click.option(
                "--large-sites",
                type=click.IntRange(1, MAX_SITES),
                metavar="N",
                help="Give only so many sites their --hosts, and make the others hubs.",
            ),
            click.option(
                "--hub-sizes",
                callback=_hub_sizes,
                metavar="N,N...",
                help="Their servers, in turn.  [default: half 1, a quarter 2, a quarter 3 to 6]",
            ),
            click.option(
                "--hub-nodes",
                callback=_hub_sizes,
                metavar="N,N...",
                help="Their nodes, in turn.  [default: one on each server, up to 3]",
            ),
            click.option(
                "--host-size",
                callback=_host_size,
                metavar="VCPUS,RAM_MB,DISK_GB",
                help="[default: 144,589824,4000]",
            ),
            click.option(
                "--replicas", type=click.Choice([3, 5]), help="At each site.  [default: 3]"
            ),
            click.option(
                "--lone-hosts",
                type=click.IntRange(0, MAX_HOSTS),
                help="At each site, how many fake hosts have an agent of their own.  [default: 0]",
            ),
            click.option(
                "--boot-ms",
                type=click.IntRange(0, MAX_BOOT_MS),
                metavar="MS",
                help="How long a guest takes to boot.  [default: 0]",
            ),
            click.option(
                "--loss",
                type=float,
                callback=_percent,
                metavar="PERCENT",
                help="Segments lost between sites, each way.  [default: 0]",
            ),
            click.option(
                "--seed",
                type=click.IntRange(-(2**63), 2**63 - 1),
                metavar="S",
                help="Decides geography and losses.  [default: 1]",
            ),
            click.option(
                "--relays",
                type=click.IntRange(1, MAX_RELAYS),
                metavar="N",
                help="WAN relay processes.  [default: by the number of sites]",
            ),
        )
    ):
        command = option(command)
    return command


def _given(options: dict[str, Any]) -> dict[str, Any]:
    return {name: value for name, value in options.items() if value is not None}


@click.group(cls=CommandTable, table=MORE_COMMANDS)
def lab() -> None:
    """Run a whole fleet on this machine, with a WAN between its sites, and break it.

    A NODE is a name such as site-001/node-1, region-01/node-1 or site-001/agent. A site's name
    stands for every process at that site, and a region's for its nodes.

    \b
    Example:
      skerry lab up --sites 5 --loss 1
      skerry lab cut site-002
      skerry lab kill site-001/node-1
      skerry lab status
      skerry lab down
    """


@lab.command()
@dir_option
@shape_options
@click.option(
    "--driver",
    type=click.Choice(["fake", "libvirt"]),
    help="libvirt boots real guests; see docs/reference/guests.md.  [default: fake]",
)
@click.option(
    "--machine",
    type=click.IntRange(0),
    metavar="K",
    help="Which machine this is, from 0, in a lab made by `skerry lab create`.",
)
def up(directory: Path, machine: int | None, **options: Any) -> None:
    """Start a fleet in the background, or restart one with its data.

    \b
    Example:
      skerry lab up --sites 30 --loss 1
    """
    from skerry.lab import launch

    tell = progress()
    started = launch.up(directory, tell, machine=machine, **_given(options))
    cluster, clouds = started.cluster, shlex.quote(str(started.folder.clouds))
    tell("every site serves")
    where = "" if directory == Path("lab") else f" --dir {shlex.quote(str(directory))}"
    click.echo(
        f"The lab is up. Sites: {len(cluster['sites'])}. Regions: {len(cluster['regions'])}.\n"
        f"  Use it:   OS_CLIENT_CONFIG_FILE={clouds} openstack --os-cloud demo flavor list\n"
        f"  API:      {cluster['sites'][0]['api'][0]} (the rest are in {started.folder.cluster})\n"
        f"  Stop it:  skerry lab down{where}"
    )


@lab.command()
@dir_option
def down(directory: Path) -> None:
    """Stop every process of the lab. Its data stays."""
    click.echo("The lab is down." if Lab(directory).down() else "The lab was not running.")


@lab.command()
@dir_option
@click.argument("sites", metavar="SITE...", nargs=-1, required=True)
def cut(directory: Path, sites: tuple[str, ...]) -> None:
    """Silently drop all WAN traffic of those sites. Their API stays reachable."""
    running = Lab(directory)
    running.cut(*sites)
    click.echo(f"Cut off: {', '.join(running.cuts)}.")


@lab.command()
@dir_option
@click.argument("sites", metavar="[SITE]...", nargs=-1)
def heal(directory: Path, sites: tuple[str, ...]) -> None:
    """End every cut, or the cuts of those sites."""
    running = Lab(directory)
    running.heal(*sites)
    click.echo(f"Still cut off: {', '.join(running.cuts)}." if running.cuts else "No site is cut.")


@lab.command()
@dir_option
@names_argument
def kill(directory: Path, names: tuple[str, ...]) -> None:
    """End those processes with SIGKILL."""
    _report("Killed", Lab(directory).kill(*names))


@lab.command()
@dir_option
@names_argument
def pause(directory: Path, names: tuple[str, ...]) -> None:
    """Freeze those processes with SIGSTOP."""
    _report("Paused", Lab(directory).pause(*names))


@lab.command()
@dir_option
@names_argument
def resume(directory: Path, names: tuple[str, ...]) -> None:
    """Wake those processes with SIGCONT."""
    _report("Resumed", Lab(directory).resume(*names))


@lab.command()
@dir_option
@names_argument
@click.option("--rebooted", is_flag=True, help="First drop what a reboot of its machine would.")
def start(directory: Path, names: tuple[str, ...], rebooted: bool) -> None:
    """Start those processes on whatever their data directories now hold."""
    _report("Running", Lab(directory).start(*names, rebooted=rebooted))


@lab.command()
@dir_option
@json_option
@click.argument("names", metavar="[NODE]...", nargs=-1)
def status(directory: Path, as_json: bool, names: tuple[str, ...]) -> None:
    """Show each node's role, leadership and health."""
    from skerry.lab.status import lab_status

    report = lab_status(Lab(directory), *names)
    if as_json:
        return echo_json(report)
    columns = ("name", "role", "site", "pid", "replica", "term", "applied", "health")
    echo_table(
        (*columns, "workers", "detail"),
        (
            [
                *(row[column] for column in columns),
                len(row["workers"]) or None,
                row["detail"] or ("cut off" * row["cut"]),
            ]
            for row in report["nodes"] + report["agents"] + report["relays"] + report["services"]
        ),
    )
    if wan := report["wan"]:
        click.echo(
            f"\nWAN: {wan['connections']} connections, {wan['messages']} messages, "
            f"{wan['lost_segments']} segments lost; relay late by {wan['late_p99_ms']} ms at p99."
        )
        if wan["turned_away"]:
            click.echo(f"{wan['turned_away']} connections found a relay full. Use more --relays.")


@lab.command()
@dir_option
@click.option("--sites", type=click.IntRange(1, MAX_SITES), required=True, help="How many more.")
@click.option("--new-region", is_flag=True, help="Make them a region, instead of joining the last.")
@click.option("--machines", type=click.IntRange(1, MAX_HOSTS), help="Make them hubs of so many.")
@click.option("--parent", metavar="SITE", help="Of those hubs.  [default: a near large site]")
def grow(
    directory: Path, sites: int, new_region: bool, machines: int | None, parent: str | None
) -> None:
    """Add sites, hubs or a region to the running fleet."""
    from skerry.lab import launch
    from skerry.lab.plan import Hub

    if parent and not machines:
        raise click.UsageError("Only a hub has a --parent. Say how many --machines it has.")
    running, hub = Lab(directory), Hub(machines, parent) if machines else None
    launch.grow(running, sites, progress(), new_region=new_region, hub=hub)
    click.echo(f"The lab now has {len(running.cluster['sites'])} sites.")


@lab.command()
@dir_option
@shape_options
@click.option("--machines", required=True, metavar="HOST,...", help="Their names or addresses.")
@click.option(
    "--wan",
    type=click.Choice(["relay", "direct"]),
    default="relay",
    show_default=True,
    help="Whether relays add delay and loss, or the real network is left to.",
)
@click.option("--whole-sites", is_flag=True, help="Keep each site's processes on one machine.")
def create(directory: Path, machines: str, **options: Any) -> None:
    """Make a lab to spread over several machines, without starting it.

    \b
    Example:
      skerry lab create --sites 30 --machines 192.0.2.1,192.0.2.2,192.0.2.3
      (copy ./lab to each machine, and on all of them at once:)
      skerry lab up --machine K
    """
    from skerry.lab import launch

    if options["sites"] is None:
        raise click.UsageError("Missing option '--sites'.")
    hosts = tuple(host.strip() for host in machines.split(","))
    plan = launch.create(directory, progress(), machines=hosts, **_given(options))
    if len(hosts) < plan.settings.replicas and not plan.settings.whole_sites:
        click.echo("With so few machines, some replicas of a site share one.", err=True)
    click.echo(f"Copy {directory} to each machine, keeping its modes, and run on all at once:")
    for number, host in enumerate(hosts):
        click.echo(f"  on {host}:  skerry lab up --dir DIR --machine {number}")


def _report(done: str, processes: list[Process]) -> None:
    names = [process.name for process in processes]
    click.echo(f"{done}: {', '.join(names) if len(names) <= NAMED_IN_FULL else len(names)}.")
