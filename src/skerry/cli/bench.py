"""`skerry bench`."""

import json
import random
import sys
from pathlib import Path
from typing import TextIO

import click

from skerry.lab.bench.run import Plan, run_bench
from skerry.lab.bench.workload import FULLNESS


@click.command()
@click.option("--dir", "directory", type=Path, default="lab", help="The lab's directory.")
@click.option(
    "--seconds", type=click.FloatRange(1, 86400), default=60, help="Length of the timing."
)
@click.option("--warmup", type=click.FloatRange(0, 3600), default=20, help="Untimed seconds first.")
@click.option(
    "--load", type=click.FloatRange(0.01, 2000), default=1, help="Times the peak's rates."
)
@click.option(
    "--fullness", type=click.FloatRange(0.05, 0.95), default=FULLNESS, help="Share of cores in use."
)
@click.option("--seed", type=int, help="Repeats a workload. The default is a new one.")
@click.option("--reads/--no-reads", default=True, help="Send status calls, listings and resizes.")
@click.option("--processes", type=click.IntRange(1, 256), help="Processes that send the load.")
@click.option("--keep", is_flag=True, help="Leave the VMs running afterwards.")
@click.option("--json", "json_file", type=click.File("w", lazy=False), help="Also write JSON here.")
def bench(
    directory: Path,
    seconds: float,
    warmup: float,
    load: float,
    fullness: float,
    seed: int | None,
    reads: bool,
    processes: int | None,
    keep: bool,
    json_file: TextIO | None,
) -> None:
    """Run the peak load, scaled to a lab, and check every answer.

    The last line is the headline figure. The exit status is 1 if any answer was wrong.

    \b
    Examples:
      skerry bench
      skerry bench --seconds 600 --json result.json
      skerry bench --load 300 --no-reads     # 2,000 launches/s at each site
    """
    seed = random.randrange(1_000_000) if seed is None else seed
    plan = Plan(seed, seconds, warmup, load, fullness, reads, processes, keep)
    result = run_bench(directory, plan, lambda text: click.echo(text, err=True))
    if json_file:
        json.dump(result.as_json(), json_file)
    click.echo("\n".join(result.lines()))
    sys.exit(1 if result.wrong else 0)
