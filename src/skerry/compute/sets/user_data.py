"""A set's user data, which may hold secrets, and so stays out of the directory.

The project's region keeps it, and deposits it. Only the sites that the set names store a copy.
Any other endpoint reads it for a member who asks (journal/design/secrets-of-sets.md).
"""

from functools import partial

from msgspec import Struct

from skerry.directory.placement import project_region
from skerry.identity import Tokens
from skerry.mapper import Homes, Procedure, Reader, Transaction, replace
from skerry.models.server_sets import ServerSet, SetUserData, Template
from skerry.net.rpc import any_node
from skerry.recovery import Deposits, tenure
from skerry.runtime.errors import Forbidden, Unavailable

TIMEOUT_S = 5.0


class Ask(Struct, frozen=True, array_like=True):
    # None from a site that the set names.
    token: str | None
    project_id: str
    set_id: str
    name: bytes


_READ = Procedure[Ask, str]("sets.read_user_data", Ask, str)
# It writes nothing, and answers once the region's trustees have the data.
_READ_DEPOSITED = Procedure[Ask, str]("sets.read_deposited_user_data", Ask, str)


def serve_user_data(homes: Homes, tokens: Tokens, deposits: Deposits) -> None:
    def read(reader: Reader, ask: Ask) -> str:
        if ask.token is not None:
            tokens.check(ask.token).require("member", ask.project_id)
        elif not ((wish := reader.get(ServerSet, ask.set_id)) and reader.peer.site in wish.sites):
            raise Forbidden("Only the sites that a set names may have its user data.")
        tenure.require_home(homes, reader, ask.project_id)
        if row := reader.get(SetUserData, ask.project_id, ask.set_id, ask.name):
            return row.text
        raise Unavailable(
            f"{homes.group} does not have this user data of the set. If that lasts, a restore "
            "has lost it, so send the set's `server` again with the same line breaks."
        )

    deposits.add(SetUserData)
    homes.serve_read(_READ, read, any_node)
    deposits.serve_write(_READ_DEPOSITED, read, any_node)


def as_held(reader: Reader, wish: ServerSet) -> ServerSet:
    """With its user data, if this group has that."""
    hidden = wish.template.hidden
    row = hidden and reader.get(SetUserData, wish.project_id, wish.id, hidden.name)
    return _with(wish, row.text) if row else wish


def sent_again(wish: ServerSet, sent: Template) -> Template:
    """Its own template, with its user data if that was sent, as its region may have lost it."""
    held = wish.template
    is_its_own = sent.user_data and sent.user_data_name(wish.id) == held.user_data_name(wish.id)
    return replace(held, user_data=sent.user_data, hidden=None) if is_its_own else held


async def shown(homes: Homes, token: str | None, wish: ServerSet) -> ServerSet:
    """With its user data, from its region if need be."""
    wish = as_held(homes.local, wish)
    if wish.template.hidden is None:
        return wish
    region = project_region(homes.topology, wish.project_id)
    return _with(wish, await homes.read(region, _READ, _ask(token, wish), TIMEOUT_S))


async def deposited(homes: Homes, token: str, wish: ServerSet) -> ServerSet:
    """The same after a change, once no loss of the region can take that data."""
    if wish.template.hidden is None:
        return wish
    region = project_region(homes.topology, wish.project_id)
    return _with(wish, await homes.write(region, _READ_DEPOSITED, _ask(token, wish), TIMEOUT_S))


async def keep_at_site(homes: Homes, set_id: str) -> None:
    """Store its data, if it launches here, and erase any other of the set.

    Data that is still in the directory is stored too, in case of a cut just as it leaves.
    """
    newest = homes.local.get(ServerSet, set_id)
    is_here = newest and newest.wanted_at(homes.site)
    wanted = {newest.template.user_data_name(set_id): newest} if newest and is_here else {}
    held = homes.local.query(SetUserData).where(set_id=set_id).all()
    if surplus := [row for row in held if row.name not in wanted]:
        await homes.write_now(partial(_erase, surplus))
    for name, wish in wanted.items():
        if name and all(row.name != name for row in held):
            await homes.write_now(partial(_store, await shown(homes, None, wish)))


def _erase(rows: list[SetUserData], tx: Transaction) -> None:
    for row in rows:
        tx.delete(row)


def _store(wish: ServerSet, tx: Transaction) -> None:
    tx.put(SetUserData.of(wish))


def _ask(token: str | None, wish: ServerSet) -> Ask:
    return Ask(token, wish.project_id, wish.id, wish.template.user_data_name(wish.id))


def _with(wish: ServerSet, text: str) -> ServerSet:
    whole = replace(wish.template, user_data=text, hidden=None)
    if whole.user_data_name(wish.id) != wish.template.user_data_name(wish.id):
        raise Unavailable("The user data that was found is not the set's.")
    return replace(wish, template=whole)
