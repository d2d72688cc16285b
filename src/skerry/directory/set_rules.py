"""What a home checks before it stores a server set."""

from operator import attrgetter

from skerry.directory.caller import Caller
from skerry.mapper import Reader, replace
from skerry.models.labels import require_removable
from skerry.models.server_sets import ServerSet, Template
from skerry.runtime.errors import Conflict, Forbidden, Invalid, OverQuota

MAX_SETS_PER_PROJECT = 100
MAX_DELETED_KEPT = 100
"""A site that is cut for so long that it misses a deletion keeps that set's servers."""
MAX_TEMPLATE_BYTES = 32 << 10
"""Every site stores it."""


def as_stored(reader: Reader, caller: Caller | None, wanted: ServerSet, sequence: int) -> ServerSet:
    before = reader.get(ServerSet, wanted.id)
    if before and (before.deleted or before.project_id != wanted.project_id):
        raise Invalid("A server set cannot come back, or go to another project.")
    if wanted.deleted:
        return replace(wanted, sites=(), template=Template(), former_keys=(), changed=sequence)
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
    others = [s for s in _of_project(reader, wanted) if not s.deleted and s.id != wanted.id]
    if twin := next((other for other in others if other.name == wanted.name), None):
        raise Conflict(f"Server set {twin.id} is already named {twin.name!r}. Nothing was done.")
    if len(others) >= MAX_SETS_PER_PROJECT:
        raise OverQuota(
            f"Quota exceeded: there may be at most {MAX_SETS_PER_PROJECT} server sets in one "
            "project. Delete one first."
        )
    return replace(wanted, changed=sequence)


def long_deleted(reader: Reader, latest: ServerSet) -> list[ServerSet]:
    deleted = [each for each in _of_project(reader, latest) if each.deleted]
    return sorted(deleted, key=attrgetter("changed"))[:-MAX_DELETED_KEPT]


def _of_project(reader: Reader, one: ServerSet) -> list[ServerSet]:
    return reader.query(ServerSet).where(project_id=one.project_id).all()
