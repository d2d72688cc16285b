"""`skerry region`: which regions are the homes of projects and users."""

from pathlib import Path

import click

from skerry.cli.fleet import fleet_option
from skerry.cli.output import echo_json, echo_table, json_option
from skerry.cli.repairs import (
    await_turn,
    confirm,
    finish,
    publishes_map,
    wait_option,
    with_crew,
    yes_option,
)
from skerry.operator.repair import homes
from skerry.operator.repair.crew import Crew, listed


@click.group()
def region() -> None:
    """Move projects' homes between regions, or away from a lost one.

    \b
    Examples:
      skerry region list
      skerry region balance
      skerry region rehome north
    """


@region.command("list")
@fleet_option
@json_option
def list_(fleet_dir: Path, as_json: bool) -> None:
    """Show how many hash slots and sites each region has, and any move that is under way."""

    async def look(crew: Crew) -> list[dict[str, object]]:
        found, topology = await homes.survey(crew), crew.operator.topology

        def state(name: str) -> str:
            if any(name in each.fenced for each in found.values()):
                return "declared lost"
            if name not in found:
                return "no answer" if topology.group(name).is_enrolled else "not enrolled"
            return f"taking slots. {found[name].obstacle}".strip() if found[name].coming else "ok"

        return [
            {
                "name": each.name,
                "slots": len(topology.slots.of(each.name)),
                "leaving": sum(map(len, topology.slots.leaving(each.name).values())),
                "sites": sum(site.region == each.name for site in topology.sites()),
                "state": state(each.name),
            }
            for each in topology.regions()
        ]

    rows = with_crew(fleet_dir, look)
    if as_json:
        echo_json(rows)
    else:
        echo_table(tuple(rows[0]), (list(row.values()) for row in rows))


@region.command()
@fleet_option
@json_option
@publishes_map
@wait_option
def balance(fleet_dir: Path, as_json: bool, patience_s: int) -> None:
    """Give every region an equal share of the projects and users, as after adding one.

    Tenants can go on working. It also finishes a move that was interrupted.
    """
    await_turn(fleet_dir, "move")
    moved = with_crew(fleet_dir, homes.balance, patience_s)
    finish(as_json, f"Moved {moved} slots. Every region has its share.", moved=moved)


@region.command()
@fleet_option
@json_option
@publishes_map
@yes_option
@wait_option
@click.argument("name", metavar="REGION")
def retire(fleet_dir: Path, as_json: bool, yes: bool, patience_s: int, name: str) -> None:
    """Move everything away from a REGION that works, and bar its nodes from the fleet.

    Its sites and their servers stay, and each site joins the nearest other region.
    """
    confirm(yes, f"Retire {name} for good?")
    await_turn(fleet_dir, "move")
    with_crew(fleet_dir, lambda crew: homes.retire(crew, name), patience_s)
    finish(as_json, f"{name} is retired. Its nodes can be switched off.", retired=[name])


@region.command()
@fleet_option
@json_option
@publishes_map
@yes_option
@wait_option
@click.argument("names", metavar="REGION...", nargs=-1, required=True)
@click.option("--to", metavar="REGION", help="The new home.  [default: the nearest]")
# It lets the command go on when sites were lost with their region. It is off because it undoes the
# changes that only they hold. Give it for a site that you will retire
# (journal/design/moving-homes.md).
@click.option(
    "--give-up",
    "given_up",
    metavar="SITE",
    multiple=True,
    help="Do not wait for this site, and undo the changes that only such sites hold.",
)
# It keeps changes that only that site holds. It is off because a stolen site could make anybody an
# admin. Give it when the command names a site that you know to be safe
# (journal/bugs/rehoming-undid-what-a-live-site-held.md).
@click.option(
    "--trust",
    "trusted",
    metavar="SITE",
    multiple=True,
    help="Believe this site's later changes, though no region's node is there.",
)
def rehome(
    fleet_dir: Path,
    as_json: bool,
    yes: bool,
    patience_s: int,
    names: tuple[str, ...],
    to: str | None,
    given_up: tuple[str, ...],
    trusted: tuple[str, ...],
) -> None:
    """Give a lost REGION's projects and users a new home, and retire it. It needs no backup.

    Name every region that is lost. This cannot be undone: if its nodes return, they are refused.
    """
    confirm(yes, f"Is {listed(names)} lost for good?")
    await_turn(fleet_dir, "move")
    with_crew(fleet_dir, lambda crew: homes.rehome(crew, names, to, given_up, trusted), patience_s)
    text = f"Re-homed the projects of {listed(names)}, and retired it. Next: "
    text += "`skerry site retire` for each site that you gave up, and " * bool(given_up)
    finish(as_json, f"{text}`skerry region balance`.", retired=sorted(names))
