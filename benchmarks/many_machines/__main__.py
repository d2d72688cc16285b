"""The commands that docs/reference/lab.md describes, under "The peak on many machines"."""

import sys
from pathlib import Path
from typing import Any

import click

from benchmarks.many_machines import bundle
from benchmarks.many_machines.faults import FAULTS_S
from benchmarks.many_machines.follow import Script
from benchmarks.many_machines.records import try_cores
from benchmarks.many_machines.report import merged
from skerry.cli.lab import shape_options
from skerry.cli.output import progress
from skerry.lab.plan import MACHINE_PORTS
from skerry.node.process import allow_many_files
from skerry.runtime.errors import SkerryError

_file = click.Path(exists=True, dir_okay=False, path_type=Path)


@click.group()
def commands() -> None:
    """Run the peak on a fleet of many machines, unattended."""


@commands.command()
@click.argument("file", type=click.Path(dir_okay=False, path_type=Path))
@shape_options
@click.option("--machines", required=True, metavar="HOST,...", help="Those that hold the fleet.")
@click.option("--whole-sites/--split-sites", default=True, help="Hot sites are split either way.")
@click.option("--wan", type=click.Choice(["relay", "direct"]), default="relay")
def make(file: Path, machines: str, **options: Any) -> None:
    """Make a lab as one FILE, on any machine. One of its --sites will be cut, and get no load.

    Sites are placed on machines for the load that has the same --seed.
    """
    if options["sites"] is None:
        raise click.UsageError("Missing option '--sites'.")
    given = {name: value for name, value in options.items() if value is not None}
    hosts = tuple(host.strip() for host in machines.split(","))
    file.parent.mkdir(parents=True, exist_ok=True)
    plan = bundle.make(file, progress(), machines=hosts, **given)
    click.echo(
        f"{file}: {len(plan.processes):,} processes on {len(hosts)} machines, "
        f"with {plan.relays} relays on each; {file.stat().st_size / 1e6:.1f} MB"
    )


@commands.command()
def check() -> None:
    """Say how fast this machine is, and how much of its CPU is stolen."""
    click.echo(try_cores())


@commands.command()
@click.argument("bundle", metavar="FILE", type=_file)
@click.option("--machine", type=click.IntRange(0), required=True, help="Which this is, from 0.")
@click.option("--of", "machines", type=int, required=True, help="The fleet's and the load's.")
@click.option("--dir", "directory", type=Path, required=True, help="A new folder for the lab.")
@click.option("--out", type=Path, required=True, help="A folder for the results.")
@click.option("--seed", type=int, help="The load's.  [default: the lab's]")
@click.option("--seconds", type=click.FloatRange(1), default=600, help="Length of the timing.")
@click.option("--warmup", "warmup_s", type=click.FloatRange(0), default=20, help="Untimed, first.")
@click.option("--lists", "lists_s", type=click.FloatRange(0), default=0, help="Read while empty.")
@click.option("--faults", "has_faults", is_flag=True, help=f"{FAULTS_S} s, after the timing.")
@click.option("--port", type=click.IntRange(1, 65535), default=MACHINE_PORTS.start - 1)
@click.argument("bench_options", nargs=-1)
def run(**options: Any) -> None:
    """Start, fill, load and end the fleet. Give it on every machine, within five minutes.

    What follows `--` goes to `skerry bench`.
    """
    allow_many_files()
    sys.exit(Script(tell=progress(), **options).follow())


@commands.command()
@click.argument("folder", type=click.Path(exists=True, file_okay=False, path_type=Path))
def report(folder: Path) -> None:
    """Merge every machine's --out. The status is 1 if an answer was wrong or a part is missing."""
    lines, is_clean = merged(folder)
    click.echo("\n".join(lines))
    sys.exit(0 if is_clean else 1)


if __name__ == "__main__":
    try:
        commands()
    except SkerryError as error:
        sys.exit(f"Error: {error}")
