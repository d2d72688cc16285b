"""`skerry image`."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from pathlib import Path

import click
from msgspec.structs import asdict

from skerry.cli.fleet import fleet_option
from skerry.cli.output import echo_json, echo_table, json_option
from skerry.cli.repairs import finish, wait_option_of, with_crew
from skerry.compute.agents.images import AT_SITE, STAGE, UNSTAGE, SiteImage
from skerry.compute.site.admin_calls import MAX_SITES_AT_ONCE, AdminCalls
from skerry.images.readers import Admission, admit
from skerry.operator.repair.crew import PATIENCE_S, Crew
from skerry.runtime.errors import Conflict, NotFound, SkerryError

# A new image takes this long to reach every site.
NEW_IMAGE_WAIT_S = 5
ADMIT_WITHIN_S = 8.0
image_argument = click.argument("name", metavar="IMAGE")
sites_argument = click.argument("sites", metavar="SITE...", nargs=-1, required=True)


@click.group()
def image() -> None:
    """Keep images at sites, so that they boot there during a cut.

    An IMAGE is given by its name or its id.
    """


@image.command()
@fleet_option
@json_option
@wait_option_of(default=3600)
@image_argument
@sites_argument
def stage(
    fleet_dir: Path, as_json: bool, patience_s: int, name: str, sites: tuple[str, ...]
) -> None:
    """Fetch IMAGE to each SITE once, and keep it on every host there.

    \b
    Example:
      skerry image stage debian oslo bergen
    """

    async def stage_at(crew: Crew, site: str) -> None:
        image_id = await _order(crew, site, name)
        if image_id is None:
            return crew.tell(f"{site} has only fake hosts, which need no data for {name}")
        # A host's failure says so if the site needed this.
        with suppress(SkerryError):
            await admit(crew.operator.homes, Admission(image_id, site), ADMIT_WITHIN_S)

        async def obstacle() -> str | None:
            rows = [row for row in await images_at(crew, site) if row.id == image_id]
            if not (rows and rows[0].is_staged):
                raise NotFound(f"Image {name} was deleted or unstaged meanwhile.")
            (row,) = rows
            if row.pending or not (row.hosts or row.failed):
                return _state(row)
            if row.failed:
                raise Conflict(f"{_state(row)} It is tried again by itself, until it is unstaged.")
            return None

        await crew.until(f"{name} at {site}", obstacle)
        crew.tell(f"{site} keeps {name}")

    done, failures = _at_each(fleet_dir, sites, stage_at, patience_s)
    finish(
        as_json, f"Staged {name} at {len(done)} of {len(set(sites))} sites.", failures, staged=done
    )


@image.command()
@fleet_option
@json_option
@image_argument
@sites_argument
def unstage(fleet_dir: Path, as_json: bool, name: str, sites: tuple[str, ...]) -> None:
    """Stop keeping IMAGE at each SITE. Hosts drop it when they need its room."""

    async def unstage_at(crew: Crew, site: str) -> None:
        await AdminCalls(crew.operator.homes, None).write(None, site, UNSTAGE, name)

    done, failures = _at_each(fleet_dir, sites, unstage_at)
    finish(as_json, f"Unstaged {name} at {len(done)} sites.", failures, unstaged=done)


@image.command("list")
@fleet_option
@json_option
@click.argument("site")
def list_(fleet_dir: Path, as_json: bool, site: str) -> None:
    """Show the images that SITE's hosts hold, or are to keep."""
    rows = with_crew(fleet_dir, lambda crew: images_at(crew, crew.site(site).name))
    if as_json:
        return echo_json(list(map(asdict, rows)))
    cells = ((row.name, row.id, row.hosts, _state(row)) for row in rows)
    echo_table(("name", "id", "hosts", "state"), cells)


async def images_at(crew: Crew, site: str) -> list[SiteImage]:
    return await AdminCalls(crew.operator.homes, None).read(None, site, AT_SITE, None)


async def _order(crew: Crew, site: str, name: str) -> str | None:
    calls = AdminCalls(crew.operator.homes, None)
    for _ in range(NEW_IMAGE_WAIT_S):
        try:
            return await calls.write(None, site, STAGE, name)
        except NotFound:
            await asyncio.sleep(1)
    return await calls.write(None, site, STAGE, name)


def _at_each(
    fleet_dir: Path,
    sites: Sequence[str],
    work: Callable[[Crew, str], Awaitable[None]],
    patience_s: float = PATIENCE_S,
) -> tuple[list[str], dict[str, str]]:
    """The sites where it worked, and the cause at each other one."""
    failures, turns = {}, asyncio.Semaphore(MAX_SITES_AT_ONCE)

    async def at_one(crew: Crew, site: str) -> None:
        try:
            async with turns:
                await work(crew, site)
        except SkerryError as error:
            failures[site] = error.message

    async def at_all(crew: Crew) -> None:
        names = [crew.site(site).name for site in dict.fromkeys(sites)]
        await asyncio.gather(*(at_one(crew, site) for site in names))

    with_crew(fleet_dir, at_all, patience_s)
    return [site for site in dict.fromkeys(sites) if site not in failures], failures


def _state(row: SiteImage) -> str:
    if not row.is_staged:
        return "cached"
    for hosts in (row.pending, row.failed):
        if hosts:
            host, state = min(hosts.items())
            more = f" and {len(hosts) - 1} more" * (len(hosts) > 1)
            return f"{host}{more}: {state}"
    return "staged" if row.hosts else "no host is up"
