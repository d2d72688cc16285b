"""`skerry audit`: who changed what, from every node's trail."""

import asyncio
import datetime
import json
from pathlib import Path

import click

from skerry.cli.doctor import named_groups
from skerry.cli.fleet import fleet_option
from skerry.cli.output import echo_json, echo_table, json_option
from skerry.monitoring.audit.entries import MAX_TEXT, Entry, timestamp
from skerry.monitoring.audit.search import MAX_ENTRIES, Found, Search, search_groups
from skerry.operator.connection import operate

EXIT_IF_INCOMPLETE = 3
MAX_DETAIL_SHOWN = 100


def _moment(_context: object, _option: object, text: str | None) -> str:
    if text is None:
        return ""
    try:
        moment = datetime.datetime.fromisoformat(text)
        return timestamp(moment.replace(tzinfo=moment.tzinfo or datetime.UTC).timestamp())
    except (ValueError, OverflowError):
        raise click.BadParameter("A time looks like 2027-01-05T14:30, in UTC.") from None


@click.command()
@fleet_option
@json_option
@click.option("--at", "groups", multiple=True, metavar="GROUP", help="Only this site or region.")
@click.option("--admins", is_flag=True, help="Only admins' and operators' changes.")
@click.option("--before", callback=_moment, metavar="TIME", help="Only older entries.")
@click.option("--limit", type=click.IntRange(1, MAX_ENTRIES), default=50, show_default=True)
@click.argument("text", default="")
def audit(
    fleet_dir: Path,
    as_json: bool,
    groups: tuple[str, ...],
    admins: bool,
    before: str,
    limit: int,
    text: str,
) -> None:
    """Show the latest changes whose entries hold TEXT: an id, a name or part of an action.

    It exits with 3 if a node did not answer, as that node's entries are then missing.

    \b
    Examples:
      skerry audit --admins
      skerry audit req-6f1c0a52-93d4-4e07-8b1a-2c5d7e90f3ab
      skerry audit --at site-017 --before 2027-01-05T14:30 DELETE
    """
    if len(text) > MAX_TEXT or not text.isprintable():
        raise click.BadParameter(f"TEXT may have at most {MAX_TEXT} printable characters.")

    async def search() -> Found:
        async with operate(fleet_dir) as operator:
            names = [group.name for group in named_groups(operator.topology, groups)]
            wanted = Search(text, before, admins, limit)
            return await search_groups(operator.homes, None, names, wanted)

    found = asyncio.run(search())
    if as_json:
        echo_json(found)
    elif found.entries:
        headings = ("time (UTC)", "node", "request", "who", "outcome", "what")
        echo_table(headings, map(_row, reversed(found.entries)))
    else:
        click.echo("No entry matches.")
    if found.unavailable:
        click.echo(f"No answer from {', '.join(found.unavailable)}.", err=True)
        raise SystemExit(EXIT_IF_INCOMPLETE)


def _row(entry: Entry) -> list[str | None]:
    shown = entry.body or entry.detail
    detail = "" if shown is None else json.dumps(shown)[:MAX_DETAIL_SHOWN]
    cells = [
        entry.time.removesuffix("+00:00"),
        entry.node,
        entry.request_id,
        entry.user or entry.user_id or entry.peer,
        f"{entry.outcome} ({entry.status})" if entry.status else entry.outcome,
        " ".join(filter(None, (entry.action, entry.created and f"made {entry.created}", detail))),
    ]
    # Users' text must not reach the terminal as control codes.
    return [cell if cell is None or cell.isprintable() else ascii(cell) for cell in cells]
