"""A new fleet's first account, and the operator's way back in when no admin can log in."""

from skerry.directory.editor import Editor
from skerry.directory.placement import hex_id_beside
from skerry.identity.accounts import Account, add_role
from skerry.identity.passwords import DEFAULT_COST, Passwords
from skerry.mapper import Homes, replace
from skerry.models.directory import Project, User
from skerry.runtime.errors import Conflict

ADMIN = "admin"


async def bootstrap(
    homes: Homes,
    admin_password: str,
    password_cost: int = DEFAULT_COST,
    reset: bool = False,
    name: str = ADMIN,
) -> None:
    """With an operator's certificate, make the admin user, project and role. Safe to repeat.

    An existing admin keeps its password, unless `reset` asks to restore a lost way in.
    """
    editor = Editor(homes)
    password = await Passwords(homes.runtime, password_cost).hash(admin_password)
    project = await _ensure(editor, Project(id=hex_id_beside(homes, name), name=name))
    user = await _ensure(editor, User(id=hex_id_beside(homes, name), name=name, password=password))
    if reset:
        await editor.update(None, Project, (project.id,), lambda p: replace(p, enabled=True))
        await editor.update(
            None, User, (user.id,), lambda u: replace(u, enabled=True, password=password)
        )
    # Last, so that the password which a reset replaces is never an admin's.
    await add_role(editor, None, project.id, user.id, "admin")


async def _ensure(editor: Editor, account: Account) -> Account:
    try:
        return await editor.create(None, account)
    except Conflict:
        existing = await editor.fetch_named(type(account), account.name)
        if existing is None:
            raise
        return existing
