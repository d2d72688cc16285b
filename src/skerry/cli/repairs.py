"""What the repair commands share: their options, their way into the fleet, and their endings."""

import asyncio
import fcntl
import os
import sys
from collections.abc import Awaitable, Callable, Mapping
from functools import partial
from pathlib import Path
from typing import TypeVar

import click

from skerry.cli.output import echo_json, echo_table, progress
from skerry.directory.taking_back import Word
from skerry.node.private_files import lock_directory
from skerry.operator.connection import operate
from skerry.operator.install.register import Register
from skerry.operator.repair.crew import PATIENCE_S, Crew, listed
from skerry.runtime.disk import private_opener

T = TypeVar("T")

yes_option = click.option("--yes", is_flag=True, help="Do not ask for confirmation.")
wait_option_of = partial(
    click.option,
    "--wait",
    "patience_s",
    type=click.IntRange(1, 86_400),
    show_default=True,
    metavar="SECONDS",
    help="How long to wait for each step.",
)
wait_option = wait_option_of(default=int(PATIENCE_S))
group_argument = click.argument("name", metavar="GROUP")
groups_argument = click.argument("names", metavar="[GROUP]...", nargs=-1)
_EVEN_IF_OLD = "skerry.even_if_old"


def _note_register_check(context: click.Context, _: click.Parameter, even_if_old: bool) -> None:
    context.meta[_EVEN_IF_OLD] = even_if_old


# Marks a command that publishes from the register, which `with_crew` then checks first.
# The option keeps a lost copy or a lying node from blocking a revocation. It is off because an old
# map readmits revoked machines. Give it only in those two cases (journal/design/remote-repairs.md).
publishes_map = click.option(
    "--even-if-old",
    is_flag=True,
    expose_value=False,
    callback=_note_register_check,
    help="Publish from this directory although the fleet has later changes.",
)


def word_options(command: Callable[..., None]) -> Callable[..., None]:
    """Each lets a region that went back in time go on where it would wait
    (journal/bugs/restore-undoes-what-others-hold.md)."""
    for option in (
        # It keeps changes that only that site holds. It is off because a stolen site could make
        # anybody an admin. Give it when the region waits for a site that you know to be safe.
        click.option(
            "--trust",
            "trusted",
            metavar="SITE",
            multiple=True,
            help="A region: believe this site's later changes, though no region's node is there.",
        ),
        # It takes a lone region's directory back to its backup. It is off because deleted users
        # and revoked tokens return. Give it to undo a harmful change.
        click.option(
            "--give-up-sites",
            is_flag=True,
            help="A region: undo the later changes that only sites hold.",
        ),
        # It ends the wait for a silent group. It is off because confirmed changes may be lost.
        # Give it when that group will not return in time.
        click.option(
            "--give-up",
            "given_up",
            metavar="GROUP",
            multiple=True,
            help="A region: do not wait for this group, and undo the changes that only it holds.",
        ),
    ):
        command = option(command)
    return command


def word_from(
    crew: Crew, given_up: tuple[str, ...], give_up_sites: bool, trusted: tuple[str, ...]
) -> Word:
    sites = [site.name for site in crew.operator.topology.sites() if give_up_sites]
    return Word((*given_up, *sites), trusted)


def with_crew(
    fleet_dir: Path,
    work: Callable[[Crew], Awaitable[T]],
    patience_s: float = PATIENCE_S,
    *,
    sends_map: bool = True,
) -> T:
    """`sends_map` is for a command with `publishes_map` that does so only with some option."""

    async def run() -> T:
        meta = click.get_current_context().meta
        async with operate(fleet_dir, even_if_old=meta.get(_EVEN_IF_OLD, False)) as operator:
            crew = Crew(operator, progress(), patience_s)
            if _EVEN_IF_OLD in meta and sends_map:
                await operator.refuse_if_old()
            return await work(crew)

    return asyncio.run(run())


def run_alone(fleet_dir: Path) -> None:
    """For the rest of this command. Two rotations at once would revoke each other's new keys."""
    with Register(fleet_dir) as register:
        handle = lock_directory(
            register.path,
            f"Another rotation or restore is running from {fleet_dir}. Nothing was changed. "
            "Wait for it, or stop it.",
        )
    click.get_current_context().call_on_close(lambda: os.close(handle))


def await_turn(fleet_dir: Path, kind: str) -> None:
    """For a guard on the register that must still hold once the fleet has made the change."""
    with Register(fleet_dir) as register:
        handle = private_opener(register.path / f"{kind}.lock", os.O_RDWR | os.O_CREAT)
    click.get_current_context().call_on_close(lambda: os.close(handle))
    try:
        fcntl.flock(handle, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        progress()(f"waiting for another {kind} to end")
        fcntl.flock(handle, fcntl.LOCK_EX)


def confirm(yes: bool, question: str) -> None:
    if yes:
        return
    if not sys.stdin.isatty():
        raise click.UsageError(f"{question} Nothing was done. To say yes, give --yes.")
    click.confirm(question, abort=True, err=True)


def finish(as_json: bool, text: str, failures: Mapping[str, str] = {}, **facts: object) -> None:
    """Say what was done. With failures, say why each failed and exit with 1."""
    if as_json:
        echo_json(facts | {"failures": failures})
    else:
        click.echo(text)
        if failures:
            echo_table(("not done", "cause"), sorted(failures.items()))
    if failures:
        raise click.exceptions.Exit(1)


def finish_going_back(as_json: bool, text: str, unheard: list[str], **facts: object) -> None:
    if unheard:
        text += f" It did without {listed(unheard)}. `skerry group status` says whom it awaits."
    finish(as_json, text, {}, unheard=unheard, **facts)
