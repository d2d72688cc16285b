"""The commands in this folder's README."""

import asyncio
import sys
from pathlib import Path

import click
import zstandard

from skerry.lab.control import Lab
from verification.peak.attend import attend_machine
from verification.peak.digest import Digest, digest_history
from verification.peak.inflict import inflict, load_logs
from verification.peak.judge import judge
from verification.peak.tables import refusal_lines, timeline_lines
from verification.peak.usage import record_usage

_lab_option = click.option("--dir", "directory", type=Path, required=True, help="The running lab.")
_logs_option = click.option("--logs", type=Path, required=True, help="Holds every faults-K.json.")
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
    log.save(out)
    click.echo(f"{len(log.episodes)} faults, {len(log.skipped)} skipped, failures: {log.failures}")


@peak.command()
@_lab_option
@_out_option
@_logs_option
@click.option("--machine", type=int, required=True)
def attend(directory: Path, out: Path, logs: Path, machine: int) -> None:
    """Copy this machine's hypervisors' records until SIGTERM. Run it again after a power loss."""
    out.mkdir(parents=True, exist_ok=True)
    asyncio.run(attend_machine(Lab(directory), machine, out, logs / f"faults-{machine}.json"))
    for record in out.glob("guests/*.jsonl"):
        (out / f"{record.name}.zst").write_bytes(zstandard.compress(record.read_bytes()))
        record.unlink()


@peak.command()
@_lab_option
@_out_option
def usage(directory: Path, out: Path) -> None:
    """Append this machine's idle CPU, and each process's cores, to a file until it is ended."""
    record_usage(Lab(directory), out)


@peak.command()
@click.option("--history", type=Path, required=True)
@_logs_option
@_out_option
def digest(history: Path, logs: Path, out: Path) -> None:
    """Judge one machine's history against all the faults."""
    digest_history(history, load_logs(logs)).save(out)


@peak.command("judge")
@click.option("--digests", type=Path, required=True, help="Holds every digest-K.zst.")
@click.option("--guests", "records", type=Path, required=True, help="Holds every SITE.jsonl.zst.")
@_logs_option
@click.option("--parts", type=click.IntRange(1), help="Of the load, if not one for each machine.")
def judge_all(digests: Path, records: Path, logs: Path, parts: int | None) -> None:
    """Judge the whole run. The exit status is 1 if a promise was broken."""
    all_digests, all_logs = list(map(Digest.load, digests.glob("digest-*.zst"))), load_logs(logs)
    verdict = judge(all_digests, all_logs, records, parts or all_logs[0].machines)
    tables = [*timeline_lines(all_digests), *refusal_lines(all_digests, all_logs)]
    click.echo("\n".join([*tables, str(verdict)]))
    sys.exit(0 if verdict.is_clean else 1)


if __name__ == "__main__":
    peak()
