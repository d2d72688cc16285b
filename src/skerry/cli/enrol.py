"""`skerry enrol`."""

import asyncio
import os
import shlex
import sys
from pathlib import Path

import click

from skerry.node.config import AgentConfig, save_fleet_map
from skerry.node.private_files import make_private_directory
from skerry.operator.install.enrolment_service import Token, apply, parse_token
from skerry.operator.install.machine import CONFIG_FILE, MachineKeys, install
from skerry.operator.install.systemd import write_unit
from skerry.runtime.errors import Conflict, Forbidden

MAX_TOKEN_CHARACTERS = 4096


def read_token() -> Token:
    if sys.stdin.isatty():
        return parse_token(click.prompt("Token", hide_input=True))
    return parse_token(sys.stdin.buffer.read(MAX_TOKEN_CHARACTERS).decode(errors="replace"))


@click.command()
@click.argument("directory", type=click.Path(file_okay=False, path_type=Path))
@click.option(
    "--data-dir",
    type=click.Path(file_okay=False, path_type=Path),
    help="Where its replica or its guests' records go.  [default: DIRECTORY/data]",
)
@click.option(
    "--driver",
    type=click.Choice(["libvirt", "fake"]),
    help="For a host. The fake one runs no guest, and is only for trials.  [default: libvirt]",
)
def enrol(directory: Path, data_dir: Path | None, driver: str | None) -> None:
    """Make this machine's keys in DIRECTORY, and join it to a fleet.

    The token from `skerry fleet token` is read from standard input, because every user can see a
    command line. It says whether the machine is a node or a host.

    \b
    Example:
      skerry enrol /etc/skerry/node --data-dir /var/lib/skerry/node < token
    """
    config_path, data_dir = directory / CONFIG_FILE, data_dir or directory / "data"
    token = read_token()
    if config_path.exists():
        raise Conflict(f"{config_path} exists. The token was not used. Name a new directory.")
    for path in (directory, data_dir):
        if not os.access(make_private_directory(path), os.W_OK):
            raise Forbidden(f"This user cannot write to {path}. The token was not used.")
    if any(data_dir.iterdir()):
        raise Conflict(f"{data_dir} is not empty. The token was not used. Name another --data-dir.")

    keys = MachineKeys()
    welcome = apply(token, keys.application(token.secret))
    chosen = {"driver": driver} if driver and welcome.grant.machine.role == "agent" else {}
    config = asyncio.run(install(welcome.grant, keys, directory, data_dir, **chosen))
    save_fleet_map(config.fleet_map, welcome.fleet_map)
    name = welcome.grant.machine.name
    unit = write_unit(name, config_path, config)
    command = "agent" if isinstance(config, AgentConfig) else "node"
    first = ""
    if isinstance(config, AgentConfig) and config.driver == "libvirt":
        first = f"Add its `libvirt` table to {config_path}, as docs/reference/guests.md says.\n"
    click.echo(
        f"Enrolled {name}. {first}Start it, as root, with:\n"
        f"  cp {shlex.quote(str(unit))} /etc/systemd/system/\n"
        f"  systemctl enable --now {unit.name}\n"
        "or in the foreground, as the user who enrolled it, with:\n"
        f"  skerry {command} run {shlex.quote(str(config_path))}"
    )
