"""`skerry lab chaos`."""

import json
import random
import sys
from functools import partial
from pathlib import Path
from typing import Any, TextIO

import click

from skerry.cli.bench import cut_option, keys_option, whole_option
from skerry.cli.lab import dir_option
from skerry.cli.numbers import Between
from skerry.lab.bench import family
from skerry.lab.bench.workload import FULLNESS
from skerry.lab.chaos.checks.verdict import check_history
from skerry.lab.chaos.faults import KINDS, SITES_A_LOCAL_DECK
from skerry.lab.chaos.run import Plan, run_chaos
from skerry.node.process import allow_many_files

_directory = click.Path(file_okay=False, path_type=Path)


@click.command()
@dir_option
@click.option("--seconds", type=Between(1, 14000), default=300, help="How long faults go on.")
@click.option("--seed", type=int, help="Repeats a load and its faults. The default is a new one.")
@click.option("--load", type=Between(0.01, 100), default=1, help="Times the peak's rates.")
@click.option(
    "--fullness", type=Between(0.05, 0.95), default=FULLNESS, help="Share of cores in use."
)
@click.option(
    "--kind",
    type=click.Choice([*family.KINDS, family.FULL]),
    help="Also send this load of the family.",
)
@click.option(
    "--sites-a-deck",
    type=click.IntRange(1),
    default=SITES_A_LOCAL_DECK,
    help="So many sites share one stream of faults of their nodes.",
)
@keys_option
@whole_option
@cut_option
@click.option("--processes", type=click.IntRange(1, 256), help="Processes that send the load.")
@click.option(
    "--rivals",
    type=click.IntRange(0),
    help="How many of those also race for quota and room.  [default: all]",
)
@click.option(
    "--fault",
    "faults",
    type=click.Choice(KINDS),
    multiple=True,
    help="Only this kind of fault. May be repeated.",
)
@click.option("--watch", is_flag=True, help="Inject nothing: the faults come from outside.")
@click.option(
    "--parts", type=click.IntRange(1, 1000), default=1, help="Machines that share the load."
)
@click.option("--part", type=click.IntRange(0), default=0, help="Which of them this is, from 0.")
@click.option(
    "--start-at", type=Between(0), help="The Unix time at which all parts begin the load."
)
@click.option("--history", type=_directory, help="Where to record.  [default: DIR/chaos-SEED]")
@click.option("--check", type=_directory, metavar="HISTORY", help="Only check an earlier record.")
@click.option("--json", "json_file", type=click.File("w", lazy=False), help="Also write JSON here.")
def chaos(
    directory: Path,
    seed: int | None,
    faults: tuple[str, ...],
    watch: bool,
    history: Path | None,
    check: Path | None,
    json_file: TextIO | None,
    **options: Any,
) -> None:
    """Break a lab under load, record its clients, and check every promise against the record.

    It kills processes and empties their disks. The exit status is 1 if a promise was broken.

    \b
    Examples:
      skerry lab chaos
      skerry lab chaos --seconds 60 --fault pause_leader --fault cut
      skerry lab chaos --kind tight
      skerry lab chaos --watch --seconds 600
      skerry lab chaos --check lab/chaos-1234
    """
    chosen_seed = random.randrange(1_000_000) if seed is None else seed
    plan = Plan(chosen_seed, faults=None if watch else faults or KINDS, **options)
    if watch and faults:
        raise click.UsageError("--watch injects no faults, so leave out --fault.")
    is_shared = plan.parts > 1
    if plan.part >= plan.parts or (is_shared and (not watch or None in (seed, plan.start_at))):
        raise click.UsageError(
            "Each --part is below --parts, with --watch and the same --seed and --start-at."
        )
    if check:
        verdict = check_history(check)
    else:
        allow_many_files()
        name = f"chaos-{plan.seed}" + f"-{plan.part}" * is_shared
        verdict = run_chaos(
            directory, history or directory / name, plan, partial(click.echo, err=True)
        )
    if json_file:
        json.dump(verdict.as_json(), json_file)
    click.echo(verdict)
    sys.exit(0 if verdict.is_clean else 1)
