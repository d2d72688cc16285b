"""`skerry site`."""

from pathlib import Path
from typing import Any

import click

from skerry.cli.fleet import fleet_option
from skerry.cli.output import echo_json, echo_table, json_option
from skerry.cli.repairs import confirm, finish, publishes_map, wait_option, with_crew, yes_option
from skerry.compute.attachments.addresses.network import usable
from skerry.compute.orders import SettingsChange
from skerry.compute.site.host_admin import HostAdmin
from skerry.operator.repair import hubs, removal
from skerry.operator.repair.crew import Crew

site_argument = click.argument("name", metavar="SITE")


@click.group()
def site() -> None:
    """Change a site's settings or a hub's parent, or retire a site."""


@site.command()
@fleet_option
@json_option
@site_argument
@click.option("--cpu-ratio", type=float, help="How far a host's cores may be overcommitted.")
@click.option("--ram-ratio", type=float, help="How far its memory may.")
@click.option("--disk-ratio", type=float, help="How far its disk may.")
@click.option("--confirm-resize-after-s", type=int, help="0, the default, leaves it to tenants.")
@click.option("--network", metavar="CIDR", help="Guests' addresses. In use, it can only grow.")
@click.option(
    "--name-server",
    "name_servers",
    multiple=True,
    metavar="ADDRESS",
    help='For new guests. Repeat it, or give "" for none.',
)
# It lets sites reuse addresses. It is off because two servers then share one. Use it only for
# networks that are never routed to each other (journal/bugs/overlapping-networks.md).
@click.option("--allow-overlap", is_flag=True, help="Take a network that overlaps another site's.")
def settings(fleet_dir: Path, as_json: bool, name: str, allow_overlap: bool, **given: Any) -> None:
    """Show the settings of SITE, after changing those that are given.

    \b
    Example:
      skerry site settings oslo --cpu-ratio 4
    """

    named = given["name_servers"]
    given["name_servers"] = tuple(filter(None, named)) if named else None

    async def work(crew: Crew) -> dict[str, Any]:
        admin, change = HostAdmin(crew.operator.homes), SettingsChange(**given)
        crew.site(name)
        if change.network is not None:
            usable(change.network)
            crew.register.note_network(change.network)
        if change != SettingsChange():
            await admin.configure(None, name, change, allow_overlap)
        found = await admin.settings(name)
        values = {key: getattr(found, key) for key in SettingsChange.__struct_fields__}
        values["confirm_resize_after_s"] = found.confirm_timer_s
        return values | {"network": (await admin.network(name)).cidr}

    values = with_crew(fleet_dir, work)
    if as_json:
        echo_json(values)
    else:
        values["name_servers"] = " ".join(values["name_servers"])
        echo_table(("setting", "value"), values.items())


@site.command("set-parent")
@fleet_option
@json_option
@publishes_map
@click.argument("names", metavar="[HUB]...", nargs=-1)
@click.option("--from", "former", metavar="SITE", help="Every hub of this parent.")
@click.option("--to", metavar="SITE", help="[default: for each hub, a near one with few hubs]")
def set_parent(
    fleet_dir: Path, as_json: bool, names: tuple[str, ...], former: str | None, to: str | None
) -> None:
    """Give hubs another parent. Each then moves its replica or its witnesses there by itself.

    \b
    Examples:
      skerry site set-parent --from oslo
      skerry site set-parent alta --to tromso
    """
    if bool(names) == bool(former):
        raise click.UsageError("Name either the hubs, or their present parent with --from.")

    async def work(crew: Crew) -> dict[str, str]:
        moving = hubs.hubs_of(crew, crew.site(former).name) if former else names
        return await hubs.set_parent(crew, moving, to)

    parents = with_crew(fleet_dir, work)
    text = "\n".join(f"The parent of {hub} is {parent}." for hub, parent in parents.items())
    finish(as_json, text or f"{former} has no hub.", parents=parents)


@site.command()
@fleet_option
@json_option
@publishes_map
@yes_option
@wait_option
@site_argument
# It retires a site whose data nobody else shows. It is off because that data is then lost. Give it
# when the other keepers are gone for good too (journal/bugs/retired-the-last-keeper.md).
@click.option("--give-up-data", is_flag=True, help="Lose the images and changes that only it has.")
def retire(
    fleet_dir: Path, as_json: bool, yes: bool, patience_s: int, name: str, give_up_data: bool
) -> None:
    """Declare that SITE is gone for good. This cannot be undone.

    Its quota rights return to their projects, its servers leave every listing, and its machines
    and its name are barred from the fleet. Other sites first copy the images that it kept. It is
    not retired while it may be the last to have one.

    \b
    Example:
      skerry site retire oslo
    """
    confirm(yes, f"Is {name} gone for good, with every guest that it ran?")
    lost = with_crew(fleet_dir, lambda crew: removal.retire(crew, name, give_up_data), patience_s)
    text = f"{name} is retired." + f" These images were given up: {', '.join(lost)}." * bool(lost)
    finish(as_json, text, retired=name, images_given_up=lost)
