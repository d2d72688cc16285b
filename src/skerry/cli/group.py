"""`skerry group`: the replicas of one site or region."""

from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import click
from msgspec.structs import asdict

from skerry.cli.backup import backup, restore
from skerry.cli.fleet import fleet_option
from skerry.cli.output import echo_json, echo_table, json_option
from skerry.cli.repairs import (
    await_turn,
    confirm,
    finish,
    finish_going_back,
    group_argument,
    groups_argument,
    publishes_map,
    wait_option,
    with_crew,
    word_from,
    word_options,
    yes_option,
)
from skerry.monitoring.health import health_of
from skerry.monitoring.reports import Ask, ask_group
from skerry.net.topology import group_of
from skerry.operator.install.inventory import Machine, endpoint
from skerry.operator.install.register import Register
from skerry.operator.install.spreadsheet import default_api
from skerry.operator.repair import replicas
from skerry.operator.repair.crew import Crew
from skerry.operator.repair.site_copies import files_lacked
from skerry.recovery import Wait
from skerry.runtime.errors import Invalid, SkerryError
from skerry.store.interface import Status
from skerry.store.messages import node_of

REPORT_TIMEOUT_S = 4.0

node_argument = click.argument("name", metavar="GROUP/NODE")


def place_options(command: Callable[..., None]) -> Callable[..., None]:
    for option in (
        click.option("--site", help="Where a region's node stands."),
        click.option("--api", metavar="URL", help="A site's node: where it serves the API."),
        click.option("--wan-address", metavar="HOST:PORT", help="As other sites reach it."),
        click.option("--address", metavar="HOST:PORT", help="As its own site reaches it."),
    ):
        command = option(command)
    return command


@click.group()
def group() -> None:
    """Repair, resize, back up and restore the replicas of a site or a region.

    \b
    Examples:
      skerry group status oslo
      skerry group vouch oslo
      skerry group replace oslo/node-2 --address 192.0.2.14:7400
      skerry group backup --to backups
    """


@group.command()
@fleet_option
@json_option
@group_argument
def status(fleet_dir: Path, as_json: bool, name: str) -> None:
    """Show each replica of GROUP, and whom it awaits after a restore. Fails unless all are well."""
    lacked = Counter[str]()

    async def look(crew: Crew) -> tuple[dict[str, Status | SkerryError], tuple[Wait, ...]]:
        statuses = await crew.statuses(crew.group(name).name)
        if any(isinstance(each, Status) and each.can_serve for each in statuses.values()):
            heard = [
                m for m, found in statuses.items() if isinstance(found, Status) and not node_of(m)
            ]
            with suppress(SkerryError):
                lacked.update(await files_lacked(crew, name, heard))
            with suppress(SkerryError):
                report = await ask_group(crew.operator.homes, name, Ask(None), REPORT_TIMEOUT_S)
                return statuses, report.awaited
        return statuses, ()

    statuses, waits = with_crew(fleet_dir, look)
    rows = [{"name": member} | asdict(health_of(found)) for member, found in statuses.items()]
    has_witnesses = any(isinstance(each, Status) and each.witnesses for each in statuses.values())
    for row in rows:
        if not has_witnesses:
            row["in_sync"] = None  # Only witnesses are told which replicas are.
        if row["health"] == "ok" and (count := lacked[row["name"]]):
            row.update(health="lacks images", detail=f"it has yet to copy {count}")
    if as_json:
        echo_json(rows)
    else:
        columns = ("name", "replica", "term", "applied", "in_sync", "health", "detail")
        echo_table(columns, ([row[column] for column in columns] for row in rows))
    for wait in waits:
        click.echo(str(wait), err=as_json)
    at_parent = [line for s in statuses.values() if isinstance(s, Status) for line in s.at_parent]
    for line in at_parent:
        click.echo(line, err=as_json)
    if at_parent or any(row["health"] != "ok" for row in rows):
        raise click.exceptions.Exit(1)


@group.command()
@fleet_option
@json_option
@yes_option
@wait_option
@group_argument
@publishes_map
@word_options
# It brings a group back with no backup. It is off because acknowledged writes may be lost. Give it
# when the replica that has them will not return in time (journal/design/vouching.md).
@click.option("--accept-loss", is_flag=True, help="Go on even with a disk known to be damaged.")
# It brings a site back whose hosts are gone. It is off because witnesses that missed a vouch can
# later hide a disk that went back (journal/bugs/one-witness-could-spoil-a-resumption.md).
@click.option("--without-witnesses", is_flag=True, help="Go on though they cannot be told.")
def vouch(
    fleet_dir: Path,
    as_json: bool,
    yes: bool,
    patience_s: int,
    name: str,
    accept_loss: bool,
    without_witnesses: bool,
    **word: Any,
) -> None:
    """Let GROUP serve again after a power cut that one replica did not survive.

    A rebooted replica cannot tell whether its disk went back in time, so it waits for the others.
    This is your word that none of the running replicas was restored from an image or a copy.
    A region does not rely on that word: it asks the other groups, as after a restore.

    A site goes on once enough of its witnesses have stored the vouch. With --without-witnesses you
    also promise to put no node's disk back to before now, while those hosts may yet return.

    \b
    Example:
      skerry group vouch oslo
    """
    with Register(fleet_dir) as register:
        is_region = any(
            group.name == name and group.kind == "region" for group in register.groups()
        )
    confirm(yes, f"Are the disks at {name} as they were when it stopped, and no older copies?")
    give = partial(replicas.vouch, accept_loss=accept_loss, without_witnesses=without_witnesses)
    vouched, unheard = with_crew(
        fleet_dir,
        lambda c: give(c, name, word=word_from(c, **word)),
        patience_s,
        sends_map=accept_loss or is_region,
    )
    done = f"Vouched for {', '.join(vouched)}." if vouched else "Nothing needed vouching for."
    if accept_loss and not vouched:
        done += f" This run accepted no loss: if {name} has an unnoticed one, back up and restore."
    finish_going_back(as_json, f"{done} {name} is serving.", unheard, vouched=vouched)


@group.command("hand-over")
@fleet_option
@json_option
@group_argument
@click.option("--to", metavar="GROUP/NODE", help="The new leader.  [default: the most up to date]")
def hand_over(fleet_dir: Path, as_json: bool, name: str, to: str | None) -> None:
    """Have another replica lead GROUP.

    \b
    Example:
      skerry group hand-over oslo --to oslo/node-2
    """
    leader = with_crew(fleet_dir, lambda crew: replicas.hand_over(crew, name, to))
    finish(as_json, f"{leader} leads {name}.", leader=leader)


@group.command()
@fleet_option
@json_option
@publishes_map
@yes_option
@node_argument
@place_options
def replace(fleet_dir: Path, as_json: bool, yes: bool, name: str, **place: str | None) -> None:
    """Give a dead replica's name and vote to a new machine, and revoke the old one.

    Without --address, the new machine takes the old one's addresses. With it, also give
    --wan-address and --api if the old one had those on another host. Tokens that the old one
    signed stay good until they expire, so if it was stolen, run `skerry revoke` as well.

    \b
    Example:
      skerry group replace oslo/node-2 --address 192.0.2.14:7400
      skerry fleet token oslo/node-2    # then enrol and start the new machine
    """

    async def work(crew: Crew) -> Machine:
        old = replicas.node_named(crew, name)
        machine = _machine(crew, name, _carried_over(old, place), place)
        confirm(yes, f"Revoke the machine that is {name} now?")
        await replicas.replace_machine(crew, machine)
        return machine

    new = with_crew(fleet_dir, work)
    wan = new.wan_address or new.address
    text = f"The old {name} is revoked. Other sites will reach the new one at {wan}"
    text += f", and clients at {new.api}" * bool(new.api)
    text += f". {_enrol(name)} It copies the data by itself."
    finish(as_json, text, awaiting_enrolment=name, wan_address=wan, api=new.api or None)


@group.command()
@fleet_option
@json_option
@publishes_map
@node_argument
@place_options
# It adds a node that answers listings. It is off because each copy of the index costs memory and
# WAN traffic. Give it where a region is far from every index, or before you remove an index node
# (journal/design/listing-copies.md).
@click.option("--index", "keeps_index", is_flag=True, help="A region's node: keep the index too.")
def add(fleet_dir: Path, as_json: bool, name: str, keeps_index: bool, **place: str | None) -> None:
    """Register one more replica. It votes once it is promoted.

    \b
    Example, twice over to go from three replicas to five:
      skerry group add oslo/node-4 --address 192.0.2.14:7400
      skerry fleet token oslo/node-4    # then enrol and start the machine
      skerry group promote oslo/node-4
    """
    if "/" not in name or not place["address"]:
        raise click.UsageError("Name the node as GROUP/NODE, and give its --address.")
    known = {"keeps_index": keeps_index}
    with_crew(fleet_dir, lambda crew: replicas.add(crew, _machine(crew, name, known, place)))
    next_steps = f"{_enrol(name)} Then: `skerry group promote {name}`."
    finish(as_json, f"Added {name}. {next_steps}", awaiting_enrolment=name)


@group.command()
@fleet_option
@json_option
@publishes_map
@wait_option
@node_argument
def promote(fleet_dir: Path, as_json: bool, patience_s: int, name: str) -> None:
    """Have an added replica copy its group's data, and then vote."""
    _echo_voters(as_json, with_crew(fleet_dir, lambda c: replicas.promote(c, name), patience_s))


@group.command()
@fleet_option
@json_option
@publishes_map
@wait_option
@node_argument
def spare(fleet_dir: Path, as_json: bool, patience_s: int, name: str) -> None:
    """Have an added replica follow its site, and vote once another stays dead.

    \b
    Example:
      skerry group add oslo/node-4 --address 192.0.2.14:7400
      skerry fleet token oslo/node-4    # then enrol and start the machine
      skerry group spare oslo/node-4
    """
    with_crew(fleet_dir, lambda crew: replicas.keep_as_spare(crew, name), patience_s)
    finish(
        as_json, f"{name} is a spare. It takes the vote of a replica that stays dead.", spare=name
    )


@group.command()
@fleet_option
@json_option
@publishes_map
@yes_option
@node_argument
def remove(fleet_dir: Path, as_json: bool, yes: bool, name: str) -> None:
    """Take a replica out of its group, and revoke it.

    \b
    Example, twice over to go from five replicas to three:
      skerry group remove oslo/node-5
    """
    confirm(yes, f"Remove {name} for good?")
    await_turn(fleet_dir, "removal")
    _echo_voters(as_json, with_crew(fleet_dir, lambda crew: replicas.remove(crew, name)))


@group.command()
@fleet_option
@json_option
@publishes_map
@groups_argument
def refresh(fleet_dir: Path, as_json: bool, names: tuple[str, ...]) -> None:
    """Send the fleet map to each GROUP, or to all, without the directory.

    That is for a node whose peers, or whose region's nodes, have all moved since it last heard.
    """
    failures = with_crew(fleet_dir, lambda crew: crew.brief(*names, whole_map=True))
    finish(as_json, "Sent the fleet map to the nodes that answer.", failures)


group.add_command(backup)
group.add_command(restore)


def _carried_over(old: Machine, given: dict[str, str | None]) -> dict[str, Any]:
    """Whether an address on another host, such as a gateway's, moves with a node is not known."""
    if not (address := given["address"]):
        return asdict(old)
    api = urlsplit(old.api)
    for field, outer in (("wan_address", old.wan_address), ("api", api.netloc)):
        if outer and not given[field] and endpoint(outer)[0] != endpoint(old.address)[0]:
            raise Invalid(
                f"{old.name} was also reached at {getattr(old, field)}. Nothing was changed. "
                f"Say with --{field.replace('_', '-')} what the new machine has for that."
            )
    kept: dict[str, Any] = {"site": old.site, "keeps_index": old.keeps_index}
    if old.api:
        kept["api"] = api._replace(netloc=f"{address.rpartition(':')[0]}:{api.port}").geturl()
    return kept


def _machine(crew: Crew, name: str, known: dict[str, Any], given: dict[str, str | None]) -> Machine:
    home = crew.group(group_of(name))
    fields: dict[str, Any] = known | {key: value for key, value in given.items() if value}
    fields |= {"name": name, "role": home.kind}
    try:
        if home.kind == "site":
            fields.setdefault("site", home.name)
            fields.setdefault("api", default_api(fields["address"]))
        elif "site" not in fields:
            raise click.UsageError("Say with --site where a region's node stands.")
        return Machine(**fields)
    except ValueError as error:
        raise Invalid(f"{error}. Nothing was changed.") from None


def _enrol(name: str) -> str:
    return f"Next: `skerry fleet token {name}`, and enrol and start the machine."


def _echo_voters(as_json: bool, leader: Status) -> None:
    text = f"The voters are {', '.join(leader.voters)}."
    if len(leader.voters) % 2 == 0:
        text += (
            " An even number survives no more failures than one fewer, so add or remove another."
        )
    finish(as_json, text, voters=leader.voters)
