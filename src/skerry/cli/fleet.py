"""`skerry fleet`: the commands that an operator runs where the fleet's register is kept."""

import asyncio
import contextlib
import signal
from collections import Counter
from pathlib import Path

import click
import msgspec

from skerry.cli.output import echo_json, echo_table, json_option
from skerry.cli.repairs import publishes_map, with_crew
from skerry.cli.table import CommandTable
from skerry.monitoring.health import health_of
from skerry.node.care.orders import Learn
from skerry.node.config import parse_address
from skerry.operator.connection import operate
from skerry.operator.install import enrolment
from skerry.operator.install.inventory import Machine
from skerry.operator.install.machine import listen_address
from skerry.operator.install.new_groups import plan_additions, resized_hosts
from skerry.operator.install.old_register import OldRegister
from skerry.operator.install.register import Register
from skerry.operator.install.spreadsheet import read_inventory
from skerry.operator.repair import going_back, versions
from skerry.operator.repair.crew import Crew
from skerry.runtime.errors import SkerryError

MORE_COMMANDS: dict[str, tuple[str, str]] = {
    "admin": ("skerry.cli.admin:admin", "Make an admin with a new password."),
}
PUBLISH_EVERY_S = 1.0
INTRODUCE_EVERY_S = 5.0

fleet_option = click.option(
    "--fleet",
    "fleet_dir",
    type=click.Path(file_okay=False, path_type=Path),
    default="fleet",
    envvar="SKERRY_FLEET",
    help="The operator's directory.  [default: $SKERRY_FLEET, or ./fleet]",
)
inventory_argument = click.argument(
    "inventory", type=click.Path(exists=True, dir_okay=False, path_type=Path)
)
dry_run_option = click.option(
    "--dry-run", is_flag=True, help="Show how the file is read, and stop."
)


def _address(_ctx: object, _option: object, text: str) -> str:
    try:
        parse_address(text)
    except ValueError as error:
        raise click.BadParameter(f"{error}.") from None
    return text


address_option = click.option(
    "--address",
    required=True,
    callback=_address,
    envvar="SKERRY_ENROL_ADDRESS",
    metavar="HOST:PORT",
    help="Where machines reach `skerry fleet serve`.",
)


@click.group(cls=CommandTable, table=MORE_COMMANDS)
def fleet() -> None:
    """Create a fleet, and add sites and machines to it.

    \b
    Example:
      skerry fleet create inventory.csv
      skerry fleet serve --address ops.example.net:7443 &
      skerry fleet token --address ops.example.net:7443 oslo/node-1
      (on that machine:) skerry enrol /etc/skerry/node
      skerry fleet status
    """


@fleet.command()
@fleet_option
@inventory_argument
@dry_run_option
def create(fleet_dir: Path, inventory: Path, dry_run: bool) -> None:
    """Make a fleet and its certificate authority from a CSV INVENTORY.

    \b
    One row a machine; `kind` is node, region node, index node or host:
      site,region,kind,name,address,vcpus,ram_mb,disk_gb
      oslo,north,node,node-1,192.0.2.11,,,
      oslo,north,host,oslo-host-01,,144,589824,4000
    """
    wanted = read_inventory(inventory)
    if dry_run:
        return _echo_machines(plan_additions([], [], wanted)[1], {})
    with Register.create(fleet_dir, wanted):
        click.echo(
            f"Made a fleet of {_count(wanted.machines)} in {fleet_dir}.\n"
            "That directory holds its keys: keep it private, and back it up.\n"
            "Next: `skerry fleet serve`, and `skerry fleet token` for each machine."
        )


@fleet.command("import")
@fleet_option
@inventory_argument
@dry_run_option
def import_(fleet_dir: Path, inventory: Path, dry_run: bool) -> None:
    """Add the new regions, sites and hosts in a CSV INVENTORY.

    Rows that the fleet already has are skipped, so the file may be the whole inventory. A host's
    new size is noted for its next enrolment. Its site goes by the size that its agent reports.
    """
    wanted = read_inventory(inventory)
    with Register(fleet_dir) as register:
        groups, machines = plan_additions(register.groups(), register.machines(), wanted)
        if dry_run:
            return _echo_machines(machines, {})
        with_crew(fleet_dir, lambda crew: versions.require_ready_for_split(crew, groups))
        with_crew(fleet_dir, lambda crew: versions.require_ready_for_hubs(crew, groups))
        resized = resized_hosts(register.machines(), wanted)
        added = register.add(wanted)
    for machine in resized:
        click.echo(
            f"Noted a new size for {machine.name}. If it has enrolled, its skerry.toml decides."
        )
    if added:
        click.echo(f"Added {_count(added)}.\nNext: `skerry fleet token` for each of them.")
    elif not resized:
        click.echo("The fleet already has everything in that file.")


@fleet.command()
@fleet_option
@address_option
@json_option
@click.argument("names", metavar="[NAME]...", nargs=-1)
@click.option("--site", help="Every machine at this site that has not enrolled.")
@click.option("--all", "everyone", is_flag=True, help="Every machine that has not enrolled.")
@click.option(
    "--minutes",
    type=click.IntRange(1, enrolment.MAX_TOKEN_MINUTES),
    default=enrolment.DEFAULT_TOKEN_MINUTES,
    show_default=True,
    help="How long the tokens last.",
)
def token(
    fleet_dir: Path,
    address: str,
    as_json: bool,
    names: tuple[str, ...],
    site: str | None,
    everyone: bool,
    minutes: int,
) -> None:
    """Print each machine's name and a single-use token for `skerry enrol`."""
    from skerry.operator.install.enrolment_service import token_text

    if not (names or site or everyone):
        raise click.UsageError("Name the machines, or give --site or --all.")
    with Register(fleet_dir) as register, register.transaction():
        at_site = register.group(site).name if site else None
        waiting = [
            m.name for m in register.machines(unenrolled=True) if everyone or m.site == at_site
        ]
        tokens = {
            name: token_text(register, address, enrolment.issue_secret(register, name, minutes))
            for name in [*names, *waiting]
        }
    if as_json:
        return echo_json(tokens)
    for name, text in tokens.items():
        click.echo(f"{name} {text}")


@fleet.command()
@fleet_option
@address_option
@publishes_map
def serve(fleet_dir: Path, address: str) -> None:
    """Enrol machines that bring a token, and publish the changes, until stopped.

    The fleet does not need this to keep running.
    """
    with_crew(fleet_dir, lambda crew: _serve(crew, listen_address(address)))


@fleet.command()
@fleet_option
@publishes_map
def publish(fleet_dir: Path) -> None:
    """Tell the running fleet about new sites and keys, as `serve` does."""
    published = with_crew(fleet_dir, going_back.publish_with_losses)
    click.echo(f"Published changes to {len(published)} sites and regions.")


@fleet.command("list")
@fleet_option
@json_option
def list_(fleet_dir: Path, as_json: bool) -> None:
    """Show the register's machines, and which have enrolled."""
    with Register(fleet_dir) as register:
        machines = register.machines()
        waiting = {machine.name for machine in register.machines(unenrolled=True)}
    if as_json:
        echo_json(
            [msgspec.structs.asdict(m) | {"enrolled": m.name not in waiting} for m in machines]
        )
    else:
        _echo_machines(machines, {m.name: m.name not in waiting for m in machines})


@fleet.command()
@fleet_option
@json_option
def status(fleet_dir: Path, as_json: bool) -> None:
    """Ask every node for its leadership and health. Fails unless all are well."""

    async def ask() -> list[dict[str, object]]:
        async with operate(fleet_dir) as operator:
            groups = operator.topology.regions() + operator.topology.sites()
            members = [member for group in groups for member in group.members]
            statuses = await operator.statuses(member.name for member in members)
        return [
            {"name": m.name, "site": m.site} | msgspec.structs.asdict(health_of(statuses[m.name]))
            for m in members
        ]

    rows = asyncio.run(ask())
    if as_json:
        echo_json(rows)
    else:
        columns = ("name", "site", "replica", "term", "applied", "health", "detail")
        echo_table(columns, ([row[column] for column in columns] for row in rows))
    if any(row["health"] != "ok" for row in rows):
        raise click.exceptions.Exit(1)


async def _serve(crew: Crew, address: str) -> None:
    from skerry.operator.install.enrolment_service import enrolment_service

    tell, said = crew.tell, ""
    stopping = asyncio.Event()

    def note(grant: enrolment.Grant) -> None:
        tell(f"enrolled {grant.machine.name}")
        if grant.machine.group and not grant.founders:
            crew.rpc.runtime.spawn(_introduce(crew, grant.machine), "introduce a node")

    for number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(number, stopping.set)
    versions.refuse_too_old(await versions.of_nodes(crew))
    async with enrolment_service(
        crew.register,
        address,
        note,
        may_found=lambda: crew.operator.is_current,
    ):
        tell(f"listening on {address}")
        while not stopping.is_set():
            try:
                if not crew.operator.is_current:
                    await crew.operator.refuse_if_old()
                if await crew.operator.publish():
                    said = ""
                state = "the running fleet has every change"
            except OldRegister:
                raise
            except SkerryError:
                state = "changes will be published when the regions' nodes are running"
            if state != said:
                tell(said := state)
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(stopping.wait(), PUBLISH_EVERY_S)


async def _introduce(crew: Crew, node: Machine) -> None:
    """Give its keys to the rest of its group directly, as that may reach no region."""
    told = {node.name}
    while True:
        group = crew.register.group(node.group)
        if not (others := [m for m in crew.machines([group]) if m.group and m.name not in told]):
            return
        told.update((await crew.order_all(others, Learn([group])))[0])
        await asyncio.sleep(INTRODUCE_EVERY_S)


def _count(machines: list[Machine]) -> str:
    roles = Counter(machine.role for machine in machines)
    return f"{roles['site']} site nodes, {roles['region']} region nodes and {roles['agent']} hosts"


def _echo_machines(machines: list[Machine], enrolled: dict[str, bool]) -> None:
    def size(machine: Machine) -> str | None:
        if len(machine.hosts) != 1:
            return f"{len(machine.hosts)} hosts" if machine.hosts else None
        return "{0.vcpus} cores, {0.ram_mb} MB, {0.disk_gb} GB".format(machine.hosts[0])

    echo_table(
        ("name", "role", "site", "address", "wan address", "api", "size", "enrolled"),
        (
            (
                *(m.name, m.role, m.site, m.address or None, m.wan_address or None, m.api or None),
                size(m),
                "yes" if enrolled.get(m.name) else "no",
            )
            for m in machines
        ),
    )
