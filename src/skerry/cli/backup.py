"""`skerry group backup` and `skerry group restore`."""

from pathlib import Path
from typing import Any

import click

from skerry.cli.fleet import fleet_option
from skerry.cli.output import json_option
from skerry.cli.repairs import (
    confirm,
    finish,
    finish_going_back,
    group_argument,
    groups_argument,
    publishes_map,
    run_alone,
    wait_option,
    with_crew,
    word_from,
    word_options,
    yes_option,
)
from skerry.node.private_files import make_private_directory
from skerry.operator.repair import backup_files, backups, replicas, versions
from skerry.operator.repair.crew import Crew, Failures
from skerry.runtime.errors import SkerryError
from skerry.store.operations import download_backup, salvage_backup


@click.command()
@fleet_option
@json_option
@groups_argument
@click.option(
    "--to",
    "directory",
    required=True,
    type=click.Path(file_okay=False, path_type=Path),
    help="The directory for the files.",
)
@click.option(
    "--from",
    "survivor",
    metavar="GROUP/NODE",
    help="Take what this one replica holds, when its group has lost its majority.",
)
def backup(
    fleet_dir: Path, as_json: bool, names: tuple[str, ...], directory: Path, survivor: str | None
) -> None:
    """Back up each GROUP, or all of them, while they serve.

    A backup is encrypted. Only the operator's directory, or a copy of it, can restore it.

    \b
    Example:
      skerry group backup oslo north --to backups
    """
    if survivor and names:
        raise click.UsageError("--from names its own group, so give no other.")
    files: dict[str, str] = {}
    failures: Failures = {}

    async def work(crew: Crew) -> None:
        rpc = crew.rpc
        for found in crew.groups(
            [replicas.node_named(crew, survivor).group] if survivor else names
        ):
            make_private_directory(directory)
            try:
                if survivor:
                    runs = await versions.of_machines(crew, [crew.register.machine(survivor)])
                    versions.require_present(runs, "Backing up a lone replica")
                    data = await salvage_backup(rpc.runtime, rpc, survivor)
                else:
                    data = await download_backup(rpc.runtime, rpc, found.name)
                path = backup_files.save(crew.register, data, directory, is_salvaged=bool(survivor))
            except SkerryError as error:
                failures[found.name] = error.message
            else:
                files[found.name] = str(path)
                crew.tell(f"{found.name}: {len(data):,} bytes")
                if not path.name.startswith(f"{found.name}."):
                    crew.tell("An earlier backup holds more. Restore that one, if you have it.")

    with_crew(fleet_dir, work)
    finish(as_json, "\n".join(files.values()) or "No backup was taken.", failures, files=files)


@click.command()
@fleet_option
@json_option
@publishes_map
@yes_option
@wait_option
@group_argument
@click.argument(
    "file", required=False, type=click.Path(exists=True, dir_okay=False, path_type=Path)
)
@word_options
# It ends the wait for a silent host. It is off because that host may have the newest archive. Give
# it when the host will not return in time (journal/design/archives.md).
@click.option(
    "--give-up-host",
    "given_up_hosts",
    metavar="HOST",
    multiple=True,
    help="With no FILE: do not wait for this host's archive.",
)
@click.option("--from-parent", is_flag=True, help="A hub of one or two: take its parent's copy.")
# As above, for a silent node that may have the newest copy (journal/design/hubs.md).
@click.option(
    "--give-up-node",
    "given_up_nodes",
    metavar="NODE",
    multiple=True,
    help="With --from-parent: do not wait for this node's copy.",
)
# It takes a working group back in time. It is off because every write since the backup is lost,
# also if a finished restore is repeated. Give it to undo harm
# (journal/design/interrupted-repairs.md).
@click.option("--discard-current", is_flag=True, help="Even if the group is serving.")
def restore(
    fleet_dir: Path,
    as_json: bool,
    yes: bool,
    patience_s: int,
    name: str,
    file: Path | None,
    given_up_hosts: tuple[str, ...],
    from_parent: bool,
    given_up_nodes: tuple[str, ...],
    discard_current: bool,
    **word: Any,
) -> None:
    """Put every replica of GROUP back to the backup in FILE.

    With no FILE, a site takes the newest archive that its hosts keep, and so loses at most its
    last 2 s. That needs every host's agent running.

    All its nodes must be running, with or without data, though a region can do without one. Each
    that answers keeps its present files in its data directory, under before-restore-*. If the
    command is interrupted, run it again as it was.

    \b
    Examples:
      skerry group restore oslo
      skerry group restore alta --from-parent
      skerry group restore north backups/north.20270105T020000Z.backup
    """
    if (file or given_up_hosts) if from_parent else given_up_nodes:
        raise click.UsageError("--from-parent takes --give-up-node, and no FILE or --give-up-host.")
    if file is None:
        source = "its parent's copy" if from_parent else "its newest archive"
        if discard_current or any(word.values()):
            raise click.UsageError("That option needs a backup's FILE.")
        confirm(yes, f"Replace all that the nodes of {name} hold with {source}?")
        run_alone(fleet_dir)
        done = with_crew(
            fleet_dir,
            lambda crew: backups.restore_from_archives(
                crew, name, given_up_hosts + given_up_nodes, from_parent=from_parent
            ),
            patience_s,
        )
        text = f"{name} is restored from {source}."
        if done.was_resumed:
            text += " This finished an earlier restore, and kept what was done since."
        return finish_going_back(as_json, text, [], restored=name, resumed=done.was_resumed)
    if given_up_hosts:
        raise click.UsageError("--give-up-host is for a restore with no FILE.")
    confirm(yes, f"Have {name} forget all that it did after {file.name} was taken?")
    run_alone(fleet_dir)
    data = file.read_bytes()
    done = with_crew(
        fleet_dir,
        lambda crew: backups.restore(
            crew, name, data, even_if_serving=discard_current, word=word_from(crew, **word)
        ),
        patience_s,
    )
    text = f"{name} is restored."
    if done.was_resumed:
        text += " This finished an earlier restore of that file, and kept what was done since."
    text += " `skerry doctor` names whatever the backup did not know."
    finish_going_back(as_json, text, done.unheard, restored=name, resumed=done.was_resumed)
