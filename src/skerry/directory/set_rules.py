"""What a home checks before it stores a server set."""

from operator import attrgetter

from skerry.directory.caller import Caller
from skerry.mapper import Reader, Transaction, replace
from skerry.models.formats import V0_9, fleet_uses
from skerry.models.labels import require_removable
from skerry.models.server_sets import ServerSet, SetUserData, Template
from skerry.recovery.deposits.taking_back import DEPOSITS
from skerry.runtime.errors import Conflict, Forbidden, Invalid, OverQuota

MAX_SETS_PER_PROJECT = 100
MAX_DELETED_KEPT = 100
"""These stay whatever the sites say, for one that is restored from before their deletion."""
MAX_DELETED = 300
"""With those older ones that some site has yet to finish with (`compute/sets/tidying.py`)."""
MAX_TEMPLATE_BYTES = 32 << 10


def as_stored(
    tx: Transaction, caller: Caller | None, wanted: ServerSet, sequence: int
) -> ServerSet:
    before = tx.get(ServerSet, wanted.id)
    if before and (before.deleted or before.project_id != wanted.project_id):
        raise Invalid("A server set cannot come back, or go to another project.")
    if wanted.deleted:
        wanted = replace(wanted, sites=(), template=Template(), former_keys=())
    wanted = replace(wanted, former_sites=_former_sites(tx, before, wanted), changed=sequence)
    if wanted.deleted:
        return wanted
    # With a trust, that is the trustor, whose role the token carries.
    changer = caller and (caller.project_id, caller.claims.user_id)
    if changer != (wanted.project_id, wanted.user_id):
        raise Forbidden(
            "A set's servers are launched as whoever last changed it, so that needs a token for "
            "its own project. Nothing was done."
        )
    require_removable(wanted.template.metadata, before.template.metadata if before else ())
    if len(wanted.template.encoded()) > MAX_TEMPLATE_BYTES:
        raise Invalid(
            f"A set's server may have {MAX_TEMPLATE_BYTES >> 10} KiB of user data, metadata and "
            "key together. Nothing was done."
        )
    if wanted.template.hidden and not (before and wanted.template == before.template):
        raise Invalid("A new template must come with its user data. Nothing was done.")
    held = _of_project(tx, wanted.project_id)
    others = [s for s in held if not s.deleted and s.id != wanted.id]
    if before is None and len(held) - len(others) >= MAX_DELETED:
        raise OverQuota(
            f"Quota exceeded: the project has {MAX_DELETED} deleted server sets, and sites have "
            "yet to delete the servers of the oldest. Unlock those, or wait for a silent site."
        )
    if twin := next((other for other in others if other.name == wanted.name), None):
        raise Conflict(f"Server set {twin.id} is already named {twin.name!r}. Nothing was done.")
    if len(others) >= MAX_SETS_PER_PROJECT:
        raise OverQuota(
            f"Quota exceeded: there may be at most {MAX_SETS_PER_PROJECT} server sets in one "
            "project. Delete one first."
        )
    return hiding_user_data(tx, wanted) if fleet_uses(tx, V0_9) else wanted


def hiding_user_data(tx: Transaction, wish: ServerSet) -> ServerSet:
    """The region keeps it apart. It keeps the one before too, in case this change is undone."""
    if not wish.template.user_data:
        return wish
    DEPOSITS.require(tx)
    row = SetUserData.of(wish)
    held = sorted(tx.query(SetUserData).where(set_id=wish.id), key=attrgetter("revision"))
    for older in [each for each in held if each.name != row.name][:-1]:
        tx.delete(older)
    tx.put(row)
    return replace(wish, template=wish.template.without_user_data(wish.id))


def long_deleted(reader: Reader, project_id: str) -> list[ServerSet]:
    deleted = [each for each in _of_project(reader, project_id) if each.deleted]
    return sorted(deleted, key=attrgetter("changed"))[:-MAX_DELETED_KEPT]


def _former_sites(
    reader: Reader, before: ServerSet | None, after: ServerSet
) -> tuple[str, ...] | None:
    if before is None:
        # A leader of 0.8.0 would not keep it up.
        return () if fleet_uses(reader, V0_9) else None
    if before.former_sites is None:
        return None
    return tuple(sorted({*before.former_sites, *before.sites}.difference(after.sites)))


def _of_project(reader: Reader, project_id: str) -> list[ServerSet]:
    return reader.query(ServerSet).where(project_id=project_id).all()
