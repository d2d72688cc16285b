"""`skerry bench`."""

import json
import random
import sys
from pathlib import Path
from typing import Any, BinaryIO, TextIO, get_args

import click
from click import IntRange

from skerry.cli.lab import dir_option
from skerry.cli.numbers import Between
from skerry.lab.bench.family import FULL, KINDS
from skerry.lab.bench.report import Result
from skerry.lab.bench.run import Plan, run_bench
from skerry.lab.bench.workload import FULLNESS, STATED, Keys
from skerry.node.process import allow_many_files

keys_option = click.option(
    "--keys",
    type=click.Choice(get_args(Keys)),
    default="half",
    show_default=True,
    help="Which tenants send an idempotency key with every launch.",
)
whole_option = click.option(
    "--whole", is_flag=True, help="Add no site that is cut, and none that is not built."
)
cut_option = click.option(
    "--cut", metavar="SITE", help="Add no cut site, as you have cut this one yourself."
)


@click.command()
@dir_option
@click.option(
    "--kind",
    "kinds",
    type=click.Choice([STATED, *KINDS, FULL]),
    multiple=True,
    default=[STATED],
    help="Which load. Repeat it to run kinds of the family side by side.",
)
@click.option("--at-peak", is_flag=True, help="Give those kinds enough tenants to send the peak.")
@click.option(
    "--giant",
    type=Between(0, 50),
    metavar="PERCENT",
    help="Add a giant tenant with so much of its quota to spare. With 0 it is at its limit.",
)
@click.option("--tools", is_flag=True, help="Add real tools' look-ups, groups, networks and ports.")
@click.option("--seconds", type=Between(1, 86400), default=60, help="Length of the timing.")
@click.option("--warmup", "warmup_s", type=Between(0, 3600), default=20, help="Untimed, first.")
@click.option("--load", type=Between(0.01, 2000), default=1, help="Times the peak's rates.")
@click.option("--fullness", type=Between(0.05, 0.95), default=FULLNESS, help="Of the cores.")
@click.option("--tenants", type=IntRange(20, 400_000), help="In place of 50 for every 3 sites.")
@click.option(
    "--set-up-seconds",
    "set_up_s",
    type=Between(0, 86400),
    default=0,
    help="Spread the making of tenants over this long, and then that of their VMs.",
)
@click.option("--projects-per-s", type=Between(1, 1e6), default=1e6, help="Paces their making.")
@click.option("--fill-meanwhile", is_flag=True, help="Launch their VMs while tenants are made.")
@click.option("--aftermath", "aftermath_s", type=Between(0, 3600), default=0, help="Untimed, last.")
@click.option("--seed", type=int, help="Repeats a workload. The default is a new one.")
@click.option("--reads/--no-reads", default=True, help="Send status calls, listings and resizes.")
@keys_option
@whole_option
@cut_option
@click.option("--follow", type=Between(0, 1), default=1, help="Share of VMs polled to the end.")
@click.option("--spare-leaders", is_flag=True, help="Call only nodes that do not lead their site.")
@click.option("--processes", type=IntRange(1, 256), help="Processes that send the load.")
@click.option("--keep", is_flag=True, help="Leave the VMs running afterwards.")
@click.option("--json", "json_file", type=click.File("w"), help="Also write the result here.")
@click.option("--parts", type=IntRange(1, 1000), default=1, help="Machines that share the load.")
@click.option("--part", type=IntRange(0), default=0, help="Which of them this is, from 0.")
@click.option(
    "--start-at", type=Between(0), help="The Unix time at which all parts begin the load."
)
@click.option("--combine", is_flag=True, help="Run nothing; add up the parts' JSON files.")
@click.argument("files", type=click.File("rb"), nargs=-1)
def bench(
    directory: Path,
    seed: int | None,
    giant: float | None,
    json_file: TextIO | None,
    combine: bool,
    files: tuple[BinaryIO, ...],
    **options: Any,
) -> None:
    """Run the peak load, scaled to a lab, and check every answer.

    The lab gains a site that is cut while the load runs, and one that is never built.
    The last line is the headline figure. The exit status is 1 if any answer was wrong.

    \b
    Examples:
      skerry bench
      skerry bench --seconds 600 --json result.json
      skerry bench --giant 9
      skerry bench --kind tight --kind bursty --at-peak --giant 9 --seed 201
      skerry bench --load 300 --no-reads --follow 0.05   # 2,000 launches/s at each site
      skerry bench --seed 7 --parts 24 --part 0 --start-at 1800000000 --json part-0.json
      skerry bench --combine part-*.json
    """
    options["giant"] = None if giant is None else giant / 100
    plan = Plan(random.randrange(1_000_000) if seed is None else seed, **options)
    if len(set(plan.kinds)) < len(plan.kinds) or (STATED in plan.kinds and len(plan.kinds) > 1):
        raise click.UsageError("Give each --kind once. The stated load runs alone.")
    if plan.tools and STATED not in plan.kinds:
        raise click.UsageError("--tools goes only with the stated load.")
    if plan.tools and plan.fill_meanwhile:
        raise click.UsageError("--fill-meanwhile does not go with --tools.")
    if plan.tenants and STATED not in plan.kinds:
        raise click.UsageError("--tenants goes only with the stated load.")
    if plan.at_peak and STATED in plan.kinds:
        raise click.UsageError(
            "--at-peak goes with --kind. The stated load is at the peak already."
        )
    if combine != bool(files):
        raise click.UsageError("--combine and files go together.")
    if plan.part >= plan.parts or (plan.parts > 1 and None in (seed, plan.start_at)):
        raise click.UsageError("Each --part is below --parts, with the same --seed and --start-at.")
    if json_file:
        json_file.flush()  # Opens it, so that a bad path fails before the run and not after.
    if combine:
        result = Result.combined([file.read() for file in files])
    else:
        allow_many_files()
        # A script that calls this command may choose the start, once every part is filled.
        when_filled = click.get_current_context().obj
        result = run_bench(directory, plan, lambda text: click.echo(text, err=True), when_filled)
    if json_file:
        json.dump(result.as_json(), json_file)
    click.echo("\n".join(result.lines()))
    sys.exit(1 if result.wrong else 0)
