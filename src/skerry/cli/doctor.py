"""`skerry doctor`: what is wrong with a fleet, and what to do about it."""

import asyncio
from collections import Counter
from pathlib import Path

import click

from skerry.cli.fleet import fleet_option
from skerry.cli.output import echo_json, echo_table, json_option, progress
from skerry.monitoring.doctor import Diagnosis, diagnose
from skerry.monitoring.troubles import ADVICE, BROKEN_BOOKS
from skerry.net.topology import Group, Topology
from skerry.operator.connection import operate
from skerry.runtime.errors import NotFound

# Click exits with 1 when the command itself fails, and with 2 for a mistake in its arguments.
EXIT_ON_TROUBLE = 3
MAX_ROWS_OF_A_KIND = 20
MAX_STRANDED_ROWS = 10


def named_groups(topology: Topology, names: tuple[str, ...]) -> list[Group]:
    """With no names, the whole fleet."""
    live = {group.name: group for group in topology.regions() + topology.sites()}
    if unknown := [name for name in names if name not in live]:
        raise NotFound(f"There is no site or region {unknown[0]!r}. See `skerry fleet status`.")
    return [live[name] for name in dict.fromkeys(names or live)]


@click.command()
@fleet_option
@json_option
# It spares each site the listing of its guests and the sums of its books. It is off because only
# those find a lost guest or a leak. Give it for a frequent check
# (journal/design/agent-sessions.md).
@click.option("--quick", is_flag=True, help="Do not compare claims, quota and guests at each site.")
@click.argument("groups", nargs=-1)
def doctor(fleet_dir: Path, as_json: bool, quick: bool, groups: tuple[str, ...]) -> None:
    """Name unhealthy groups, lagging feeds, stranded rights and books that do not balance.

    It examines the sites and regions in GROUPS, or the whole fleet, while they serve. It exits
    with 0 if all is well, and with 3 if it found trouble.

    \b
    Examples:
      skerry doctor --fleet lab/fleet
      skerry doctor --json site-017
    """

    async def examine() -> Diagnosis:
        async with operate(fleet_dir) as operator:
            wanted = named_groups(operator.topology, groups)
            return await diagnose(operator.homes, wanted, not quick, progress())

    diagnosis = asyncio.run(examine())
    if as_json:
        echo_json(diagnosis)
    else:
        _show(diagnosis)
    if diagnosis.troubles:
        raise SystemExit(EXIT_ON_TROUBLE)


def _show(diagnosis: Diagnosis) -> None:
    kinds: Counter[str] = Counter()
    rows = []
    for trouble in diagnosis.troubles:
        kinds[trouble.kind] += 1
        if kinds[trouble.kind] <= MAX_ROWS_OF_A_KIND:
            rows.append((trouble.severity, trouble.kind, trouble.subject, trouble.message))
    if rows:
        echo_table(("severity", "kind", "where", "what"), rows)
        if (hidden := len(diagnosis.troubles) - len(rows)) > 0:
            click.echo(f"... and {hidden} more of those kinds; --json has them all.")
        click.echo()
        _show_stranded(diagnosis)
        advice = [(kind, count, ADVICE.get(kind, BROKEN_BOOKS)) for kind, count in kinds.items()]
        echo_table(("kind", "count", "what to do"), advice)
        click.echo()
    click.echo(
        f"Groups: {diagnosis.groups}. Replicas heard: {diagnosis.replicas}. "
        f"Hosts: {diagnosis.hosts}. Sites cross-checked: {diagnosis.sites_cross_checked}. "
        f"Problems: {len(diagnosis.troubles) or 'none'}."
    )


def _show_stranded(diagnosis: Diagnosis) -> None:
    largest = sorted(diagnosis.stranded, key=lambda s: -s.held.cores)[:MAX_STRANDED_ROWS]
    rows = [(s.site, s.project_id, s.held.cores) for s in largest]
    if rows:
        echo_table(("most stranded at", "project", "cores held"), rows)
        click.echo()
