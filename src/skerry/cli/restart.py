"""`skerry restart`."""

from collections import Counter
from pathlib import Path

import click

from skerry.cli.fleet import fleet_option
from skerry.cli.output import json_option
from skerry.cli.repairs import (
    finish,
    groups_argument,
    publishes_map,
    run_alone,
    wait_option,
    with_crew,
)
from skerry.operator.repair.certificates import renew
from skerry.operator.repair.crew import Crew
from skerry.operator.repair.restarts import RollingRestart


@click.command()
@fleet_option
@json_option
@publishes_map
@wait_option
@groups_argument
@click.option(
    "--at-once",
    type=click.IntRange(1, 64),
    default=8,
    show_default=True,
    help="How many groups to work on, after the first has gone well.",
)
def restart(
    fleet_dir: Path, as_json: bool, patience_s: int, names: tuple[str, ...], at_once: int
) -> None:
    """Restart the nodes and agents of each GROUP, or of all, one at a time while they serve.

    Each comes back on the version of Skerry that is installed on its machine. A group that is not
    wholly well is skipped, and the first machine that fails to come back stops the command.

    \b
    To upgrade, install the new wheel on the machines, and then:
      skerry restart oslo
      skerry restart
    """

    async def work(crew: Crew) -> RollingRestart:
        rolling = RollingRestart(crew)
        await rolling.run(crew.groups(names), at_once)
        if rolling.dated:
            run_alone(fleet_dir)
            rolling.skipped |= await renew(crew, crew.machines(crew.groups(sorted(rolling.dated))))
        return rolling

    done = with_crew(fleet_dir, work, patience_s)
    counts = Counter(done.versions.values())
    text = " ".join(f"Restarted {count} on version {v}." for v, count in counts.items())
    if done.failures:
        text += " Stopped at the first failure."
    text = text.strip() or "Nothing was restarted."
    finish(as_json, text, done.skipped | done.failures, restarted=done.versions)
