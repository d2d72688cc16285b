"""`skerry quota`."""

from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import TypeVar

import click
from msgspec.structs import astuple

from skerry.cli.fleet import fleet_option
from skerry.cli.output import echo_json, echo_table, json_option
from skerry.cli.repairs import finish, with_crew
from skerry.directory.editor import Editor
from skerry.models.directory import Project
from skerry.models.size import Size, spelt_out
from skerry.monitoring.headroom import Forecast, Headroom, headroom_at
from skerry.monitoring.reserves import Reserves, atlas_of
from skerry.operator.repair.crew import Crew
from skerry.quota.region import MAX_LIMIT

T = TypeVar("T")

BOUNDS = {
    "instances": "its instances",
    "cores": "its cores",
    "ram": "its RAM",
    "room": "the hosts' room",
    "hosts": "no host in service",
    "flavors": "no flavor to use",
    "images": "no image at the site",
    "disabled": "a disabled project",
}
AMOUNT = click.IntRange(1, MAX_LIMIT)
project_argument, site_argument = click.argument("project"), click.argument("site")


@click.group()
def quota() -> None:
    """Reserve quota for a site, and see what a site could launch if it were cut.

    A PROJECT is given by its name or its id.
    """


@quota.command("if-cut")
@fleet_option
@json_option
@site_argument
def if_cut(fleet_dir: Path, as_json: bool, site: str) -> None:
    """Show what each project could launch at SITE, if that were cut off now.

    A project that is not listed could launch nothing. Only what is reserved is sure to stay.

    \b
    Example:
      skerry quota if-cut oslo
    """

    async def work(crew: Crew) -> list[Headroom]:
        crew.site(site)
        return await headroom_at(crew.operator.homes, None, site)

    rows = sorted(with_crew(fleet_dir, work), key=lambda row: row.project)
    if as_json:
        echo_json(list(map(spelt_out, rows)))
    elif rows:
        columns = ["project", "could launch", "bound by", "idle quota", "in use", "reserve"]
        if rows[0].images is not None:
            columns.append("images")
        echo_table(columns, map(_forecast_row, rows))
    else:
        click.echo(f"No project could launch at {site}. `skerry quota reserve` changes that.")


@quota.command()
@fleet_option
@json_option
@project_argument
@site_argument
@click.option("--instances", type=AMOUNT, required=True)
@click.option("--cores", type=AMOUNT, required=True)
@click.option("--ram-mb", type=AMOUNT, required=True)
# It lets the project launch at a site that others have filled. It is off because that room stands
# empty meanwhile. Give it where a launch must never lack a host
# (journal/design/nearness-and-room.md).
@click.option(
    "--room",
    type=(str, AMOUNT),
    multiple=True,
    metavar="FLAVOR_ID COUNT",
    help="Also keep room on hosts for that many servers. It may be repeated.",
)
def reserve(
    fleet_dir: Path,
    as_json: bool,
    project: str,
    site: str,
    room: tuple[tuple[str, int], ...],
    **amounts: int,
) -> None:
    """Keep part of PROJECT's limit for SITE, what it uses there included.

    \b
    Example:
      skerry quota reserve shop oslo --instances 8 --cores 24 --ram-mb 98304
    """
    size, counts = Size(**amounts), dict(room)
    if len(counts) < len(room):
        raise click.BadParameter("Name each flavor once.", param_hint="--room")
    _with_reserves(fleet_dir, project, lambda reserves: reserves.set(site, size, counts))
    shown = {**amounts, "room": counts} if counts else amounts
    message = f"{site} holds {_with_room(size, counts)} for {project}."
    finish(as_json, message, site=site, reserve=shown)


@quota.command()
@fleet_option
@json_option
@project_argument
def reserves(fleet_dir: Path, as_json: bool, project: str) -> None:
    """List PROJECT's reserves, and whether each site holds its own."""
    found = _with_reserves(fleet_dir, project, Reserves.all)
    if as_json:
        echo_json(list(map(spelt_out, found)))
    elif found:
        states = {True: "held", False: "not filled", None: "no answer"}
        rows = [
            (r.site, states[r.is_held], _with_room(r.size, r.room or {}), _words(r.used))
            for r in found
        ]
        echo_table(("site", "state", "reserve", "in use"), rows)
    else:
        click.echo(f"{project} has no reserves.")


@quota.command()
@fleet_option
@json_option
@project_argument
@site_argument
def unreserve(fleet_dir: Path, as_json: bool, project: str, site: str) -> None:
    """Delete PROJECT's reserve at SITE. Its servers there stay."""
    _with_reserves(fleet_dir, project, lambda reserves: reserves.delete(site))
    finish(as_json, f"{project} no longer has a reserve at {site}.", site=site)


async def project_id_of(crew: Crew, project: str) -> str:
    found = await Editor(crew.operator.homes).fetch_named(Project, project)
    return found.id if found else project


def _with_reserves(fleet_dir: Path, project: str, use: Callable[[Reserves], Awaitable[T]]) -> T:
    async def work(crew: Crew) -> T:
        homes, project_id = crew.operator.homes, await project_id_of(crew, project)
        return await use(Reserves(homes, atlas_of(homes), None, project_id))

    return with_crew(fleet_dir, work)


def _with_room(size: Size, room: dict[str, int]) -> str | None:
    servers = " and ".join(f"{count} of {_safe(flavor)}" for flavor, count in room.items())
    return f"{_words(size)}, and room for {servers}" if room else _words(size)


def _forecast_row(row: Headroom) -> list[str | None]:
    reserve = _words(row.reserve) if row.is_reserve_held else f"{_words(row.reserve)}, not filled"
    sizes = [_words(row.idle), _words(row.used), reserve]
    images = [] if row.images is None else [", ".join(map(_safe, row.images)) or None]
    return [_safe(row.project), *_forecast(row.could_launch), *sizes, *images]


def _forecast(forecast: Forecast | None) -> tuple[str, str | None]:
    if forecast is None:
        return "not known", None
    servers = f"{forecast.servers} of {_safe(forecast.flavor or '')}"
    bound = "the site's addresses" if forecast.lacks_addresses else BOUNDS[forecast.bound_by]
    return servers if forecast.servers else "nothing", bound


def _words(size: Size | None) -> str | None:
    return "{} instances, {} cores, {} MB".format(*astuple(size)) if size else None


def _safe(text: str) -> str:
    return text if text.isprintable() else ascii(text)
