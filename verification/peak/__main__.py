"""The commands in this folder's README."""

import asyncio
import signal
import sys
from pathlib import Path

import click
import msgspec

from skerry.lab.chaos.guests import GuestsCopy, copying
from skerry.lab.chaos.history import History
from skerry.lab.control import Lab
from verification.peak.inflict import inflict, load_logs

_lab_option = click.option("--dir", "directory", type=Path, required=True, help="The running lab.")
_out_option = click.option("--out", type=Path, required=True)


@click.group()
def peak() -> None:
    """Faults under the full peak, on several machines."""


@peak.command()
@_lab_option
@_out_option
@click.option("--machine", type=int, required=True)
@click.option("--seed", type=int, required=True)
@click.option("--start-at", type=float, required=True, help="A Unix time.")
@click.option("--seconds", type=float, default=300, help="Faults begin for this long.")
def faults(
    directory: Path, out: Path, machine: int, seed: int, start_at: float, seconds: float
) -> None:
    """Inflict this machine's share of the schedule, and log it."""
    log = asyncio.run(inflict(directory, machine, seed, start_at, seconds))
    out.write_bytes(msgspec.json.encode(log))
    click.echo(f"{len(log.episodes)} faults, {len(log.skipped)} skipped, failures: {log.failures}")


@peak.command()
@_lab_option
@_out_option
def guests(directory: Path, out: Path) -> None:
    """Copy the records of this machine's hypervisors, until SIGTERM."""
    lab, history = Lab(directory), History(out)
    out.mkdir(parents=True, exist_ok=True)
    copies = [
        GuestsCopy(lab.folder.data_dir(agent.name) / "guests.jsonl", history.guests_path(agent.site))
        for agent in lab.processes()
        if agent.role == "agent"
    ]

    async def copy() -> None:
        stop = asyncio.Event()
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stop.set)
        async with copying(copies):
            await stop.wait()

    asyncio.run(copy())


if __name__ == "__main__":
    peak()
