"""`skerry fleet admin`."""

import asyncio
import secrets
from pathlib import Path

import click

from skerry.cli.fleet import fleet_option
from skerry.cli.output import json_option
from skerry.cli.repairs import confirm, finish, with_crew, yes_option
from skerry.directory.gate import await_confirmation
from skerry.directory.placement import home_of
from skerry.identity.bootstrap import ADMIN, bootstrap
from skerry.mapper.ages import BOUND_MS
from skerry.node.private_files import write_private
from skerry.operator.repair.crew import Crew
from skerry.runtime.errors import OutcomeUnknown, SkerryError, Unavailable


@click.command()
@fleet_option
@json_option
@yes_option
@click.argument("name", default=ADMIN)
def admin(fleet_dir: Path, as_json: bool, yes: bool, name: str) -> None:
    """Make the user NAME an admin with a new password, when no admin can log in.

    NAME is `admin` unless you give another. The user, and a project of the same name, are created
    or enabled as needed. The user's earlier tokens end. The password is written to the file
    NAME-password in the operator's directory.
    """
    if not (0 < len(name) <= 64 and name.isprintable()) or "/" in name:
        raise click.BadParameter("Give 1 to 64 printable characters, with no /.", param_hint="NAME")
    confirm(yes, f"Make {name} an admin, and replace any password that it has?")

    async def work(crew: Crew) -> Path:
        operator, password = crew.operator, secrets.token_hex(16)
        try:
            await bootstrap(operator.homes, password, reset=True, name=name)
        except Unavailable as error:
            home = home_of(operator.topology, name).name
            raise Unavailable(
                f"{error} Run the command again. While {home} is lost, give another NAME."
            ) from None
        write_private(path := operator.register.path / f"{name}-password", f"{password}\n".encode())
        home = home_of(operator.topology, name).name
        try:
            await await_confirmation(operator.homes, home)
        except SkerryError as error:
            raise OutcomeUnknown(f"{error} The password is in {path}.") from None
        # Until a site has copied the change, it calls the new password wrong.
        await asyncio.sleep(BOUND_MS / 1000)
        return path

    path = with_crew(fleet_dir, work)
    text = f"{name} is an admin in the project {name}. Its password is in {path}."
    finish(as_json, text, user=name, project=name, password_file=str(path))
