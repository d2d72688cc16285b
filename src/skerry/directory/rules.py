"""What a home checks before it changes a record, and what else goes with a deletion.

These rules run in the home's transaction, on the token that came with the change. They are the
only authority: whatever the asking site checked beforehand merely gives an earlier error.
"""

from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from itertools import islice
from typing import Any

from skerry.directory import endings, image_rules, lapses, password_rules, revocations, set_rules
from skerry.directory.caller import Caller
from skerry.directory.placement import home_of
from skerry.directory.quota_class import logged_limit
from skerry.mapper import Query, Transaction, replace
from skerry.models.directory import (
    ApplicationCredential,
    DirectoryRecord,
    Grant,
    Image,
    KeyPair,
    Membership,
    Project,
    Revocation,
    Role,
    ServerGroup,
    Tick,
    User,
)
from skerry.models.endings import Ending
from skerry.models.formats import V0_9, fleet_uses
from skerry.models.kept_room import RoomReserve
from skerry.models.server_sets import ServerSet
from skerry.net.topology import Group, Topology, group_of
from skerry.runtime.errors import Conflict, Forbidden, Invalid, NotFound, OverQuota, Unavailable

MAX_KEY_PAIRS_PER_USER = 100
MAX_CREDENTIALS_PER_USER = 100
# Heat makes one for each stack.
MAX_TRUSTS_PER_USER = 1000
MAX_SERVER_GROUPS_PER_PROJECT = 100
MAX_IMAGES_PER_PROJECT = 200
MAX_CASUALTIES = 4000
"""Enough for all of a user's credentials, and few enough for a transaction. See `cascades.py`."""
_KEPT_BY_THE_HOME = ("limit", "restored_at", "reserves", "reserves_era")


@dataclass(frozen=True)
class Context:
    tx: Transaction
    topology: Topology
    caller: Caller | None
    """None for a peer whose certificate carries an admin's rights."""
    sequence: int
    """The one that this change will get."""

    @property
    def is_admin(self) -> bool:
        return self.caller is None or self.caller.is_admin

    def require(self, role: Role, project_id: str | None = None) -> None:
        if self.caller is not None:
            self.caller.require(role, project_id)

    def require_user(self, user_id: str) -> None:
        if self.caller is not None:
            self.caller.require_user(user_id)


def vet(
    context: Context, before: DirectoryRecord | None, after: DirectoryRecord | None
) -> DirectoryRecord | None:
    """Refuse the change, or return the record as it is to be stored."""
    either = after or before
    assert either is not None
    if "manager" in _roles_in(after) and not fleet_uses(context.tx, V0_9):
        raise Unavailable("The manager role needs the whole fleet upgraded. Nothing was done.")
    if isinstance(either, Ending):
        return _ending(context, either, is_new=before is None)
    if rule := _TENANT_RULES.get(type(either)):
        for record in (before, after):
            if record is not None:
                rule(context, record, record is after and before is None)
        if isinstance(after, Image):
            stored = before if isinstance(before, Image) else None
            return image_rules.as_stored(context.tx, context.topology, stored, after)
        if isinstance(after, ApplicationCredential) and before is None and context.caller:
            return replace(after, project_sequence=context.caller.claims.project_sequence)
        if isinstance(after, Revocation):
            return revocations.as_stored(context.tx, context.topology, after, context.sequence)
        if isinstance(after, ServerSet):
            return set_rules.as_stored(context.tx, context.caller, after, context.sequence)
        return after
    context.require("admin")
    if isinstance(either, Tick) and context.caller:
        raise Forbidden("Only a region counts time.")
    if isinstance(after, User):
        was = before if isinstance(before, User) else None
        after = password_rules.as_stored(context.tx, was, after, is_own=context.caller is None)
    if isinstance(after, Project):
        # The site that makes it sends its copy of the class, so that it sees its own change of it.
        limit = logged_limit(context.tx) if after.limit is None else after.limit
        old = before or Project(id=after.id, name=after.name, limit=limit)
        after = replace(after, **{name: getattr(old, name) for name in _KEPT_BY_THE_HOME})
    match after:
        case User() | Project() | Grant():
            after = replace(after, endings=_endings_done(context.tx, before, after))
            is_voiding = before is None or _voids_tokens(before, after)
            if isinstance(after, Grant):
                kept = before.demoted_at if isinstance(before, Grant) and not is_voiding else 0
                after = replace(after, demoted_at=kept)
            if isinstance(after, User) and isinstance(before, User):
                is_disabled = not (before.enabled and after.enabled)
                disabled_at = context.sequence if is_disabled else before.disabled_at
                after = replace(after, disabled_at=disabled_at)
            return replace(after, tokens_from=context.sequence if is_voiding else _since(before))
        case Membership():
            _check_group(context.topology, after, before)
            return replace(after, has_opened=isinstance(before, Membership) and before.has_opened)
        case None if isinstance(before, Membership):
            raise Invalid("A site or region is retired, never deleted.")
    return after


def casualties(
    context: Context, before: DirectoryRecord | None, after: DirectoryRecord | None
) -> list[DirectoryRecord]:
    """The records to delete along with this change, wherever they are homed."""
    tx = context.tx
    if isinstance(after, Revocation):
        return [*revocations.spent(tx, after)]
    if isinstance(after, Ending):
        return [*revocations.spent_endings(tx, context.topology, after)]
    if after is None and isinstance(before, User | Project):
        return list(islice(left_by(tx, type(before), before.id), MAX_CASUALTIES))
    if isinstance(before, User) and isinstance(after, User):
        is_disabled = not (before.enabled and after.enabled)
        return list(tx.query(ApplicationCredential).where(user_id=after.id)) if is_disabled else []
    return []


def left_by(tx: Transaction, kind: type[User | Project], its_id: str) -> Iterator[DirectoryRecord]:
    owned: tuple[type[DirectoryRecord], ...] = (ServerGroup, ServerSet, RoomReserve, Grant)
    if kind is User:
        owned = (KeyPair, ApplicationCredential, Revocation, Grant)
    for each in owned:
        yield from tx.query(each).where(**{f"{kind.schema.name}_id": its_id})


def _roles_in(record: DirectoryRecord | None) -> tuple[Role, ...]:
    if isinstance(record, ApplicationCredential):
        return record.role, *record.named_roles
    return record.roles if isinstance(record, Grant) else ()


def _since(record: Any) -> int:
    return int(record.tokens_from)


def _voids_tokens(before: Any, after: User | Project | Grant) -> bool:
    if after.endings != before.endings:
        return True
    if isinstance(after, Grant):
        return not set(before.roles) <= set(after.roles)
    is_disabled = not (before.enabled and after.enabled)
    if not isinstance(after, User) or after.password == before.password:
        return is_disabled
    return is_disabled or not (after.password and after.password.is_same(before.password))


def _endings_done(tx: Transaction, before: Any, after: endings.Account) -> tuple[str, ...]:
    due = [ending.id for ending in endings.pending(tx, after)]
    if before is not None and set(due) - set(before.endings):
        raise Unavailable(
            "Its home is carrying out an earlier change. Nothing was done. Try again."
        )
    return tuple(dict.fromkeys([*(before.endings if before else due), *after.endings]))


def _ending(context: Context, ending: Ending, is_new: bool) -> Ending:
    """It needs the rights of the change that it stands for."""
    tx, key = context.tx, (ending.subject_id, ending.second_id)
    if not is_new:
        raise Invalid("An ending of access cannot be changed or deleted.")
    kind: type[DirectoryRecord]
    if ending.kind == Revocation.schema.name:
        context.require_user(ending.subject_id)
        kind = Revocation
    elif ending.kind == ApplicationCredential.schema.name:
        if (credential := tx.get(ApplicationCredential, ending.subject_id)) is None:
            raise Unavailable("This region does not know that application credential.")
        _credential(context, credential, is_new=False)
        kind, key, ending = (
            ApplicationCredential,
            (credential.id, ""),
            replace(ending, second_id=""),
        )
    else:
        context.require("admin")
        if bool(ending.second_id) != (ending.kind == Grant.schema.name):
            raise Invalid("The key is not that of such a record.")
        return ending
    # A tenant must not be able to fill every copy by repeating one.
    for earlier in endings.of(tx, kind, key):
        if home_of(context.topology, earlier.id) is home_of(context.topology, ending.id):
            raise Conflict("That access has already ended.")
    return revocations.as_ending(tx, context.topology, ending) if kind is Revocation else ending


def _check_group(topology: Topology, membership: Membership, before: Any) -> None:
    group = membership.group
    known: Group | None = before.group if before else topology.find(group.name)
    if group.name != membership.name or "/" in group.name:
        raise Invalid(f"{group.name!r} cannot be the name of a {group.kind}.")
    if any(group_of(member.name) != group.name for member in group.members):
        raise Invalid(f"The name of each member of {group.name} must start with {group.name}/.")
    if known is None:
        if group.founding:
            raise Invalid("A region that joins a running fleet cannot be a founding one.")
        if any((g.kind, g.number) == (group.kind, group.number) for g in topology.groups()):
            raise Conflict(f"The fleet already has a {membership.unique_name}.")
    elif (known.kind, known.number, known.founding) != (group.kind, group.number, group.founding):
        raise Conflict(f"{known.name} exists, and its kind, number and founding cannot change.")
    elif known.retired and not group.retired:
        raise Conflict(f"{known.name} is retired and cannot return. Add it under a new name.")
    if group.retired and group.name in topology.slots.homes():
        raise Conflict(f"{group.name} is home to directory records. Use `skerry region retire`.")


def _key_pair(context: Context, key_pair: KeyPair, is_new: bool) -> None:
    context.require_user(key_pair.user_id)
    if is_new:
        held = context.tx.query(KeyPair).where(user_id=key_pair.user_id)
        _check_room(held, MAX_KEY_PAIRS_PER_USER, "key pairs for one user")


def _server_group(context: Context, group: ServerGroup, is_new: bool) -> None:
    context.require("member", group.project_id)
    if is_new:
        _check_beside(context, group.id, group.project_id)
        held = context.tx.query(ServerGroup).where(project_id=group.project_id)
        _check_room(held, MAX_SERVER_GROUPS_PER_PROJECT, "server groups in one project")


def _server_set(context: Context, server_set: ServerSet, is_new: bool) -> None:
    context.require("member", server_set.project_id)
    if is_new:
        _check_beside(context, server_set.id, server_set.project_id)


def _image(context: Context, image: Image, is_new: bool) -> None:
    context.require("member", image.owner)
    if image.visibility in ("public", "community"):
        context.require("admin")
    # Hosts fetch it from inside their site's network, and parse it.
    if not context.is_admin and _source(image) != _source(context.tx.get(Image, image.id)):
        raise Forbidden("Only an admin may say where an image's data is, or what it must be.")
    if _source(image) and not (
        image.location and image.sha256 and image.disk_format in image_rules.DISK_FORMATS
    ):
        raise Invalid(
            "An image with data needs skerry_location, skerry_sha256, and a disk_format of "
            "qcow2 or raw."
        )
    if is_new and not context.is_admin:
        _check_beside(context, image.id, image.owner)
        held = context.tx.query(Image).where(owner=image.owner)
        _check_room(held, MAX_IMAGES_PER_PROJECT, "images in one project")


def _source(image: Image | None) -> tuple[str | None, ...]:
    if image is None or not (image.location or image.sha256):
        return ()
    return image.location, image.sha256, image.disk_format


def _credential(context: Context, credential: ApplicationCredential, is_new: bool) -> None:
    context.require_user(credential.user_id)
    caller, tx = context.caller, context.tx
    if caller and caller.claims.credential_id:
        used = tx.get(ApplicationCredential, caller.claims.credential_id)
        # Heat ends a stack's trust with that trust's own token.
        is_own_trust = used and used.trustee_id and used.id == credential.id
        if not (is_own_trust or (used and used.unrestricted)):
            raise Forbidden(
                "A trust or a restricted application credential cannot manage credentials."
            )
    stored = tx.get(ApplicationCredential, credential.id)
    if not is_new:
        # Otherwise a forged member's token could put its own secret on an admin's credential.
        if credential != stored and (caller or not _gains_its_key(stored, credential)):
            raise Invalid("An application credential cannot be changed. Make a new one.")
        return
    if caller is None or caller.user_id != credential.user_id:
        raise Forbidden("An application credential can be made only by its own user.")
    if caller.project_id != credential.project_id or credential.role not in caller.roles:
        raise Forbidden("An application credential can have only the roles of your token.")
    _check_beside(context, credential.id, credential.user_id)
    grant = tx.get(Grant, credential.project_id, credential.user_id)
    if grant and caller.claims.proof and caller.claims.withdrawals > len(grant.endings):
        # Its home will date the loss when it carries it out, and so end all that is made before.
        raise Unavailable(
            "The project's region has yet to hear that you lost a role there, and would then "
            "delete this credential or trust. Nothing was done. Try again once it is back."
        )
    _check_name_and_room(context, credential)


def _gains_its_key(before: ApplicationCredential | None, after: ApplicationCredential) -> bool:
    if before is None or before.secret.login_key or not before.secret.is_same(after.secret):
        return False
    return after == replace(before, secret=after.secret)


def _check_name_and_room(context: Context, credential: ApplicationCredential) -> None:
    """One that has ended, and has yet to be erased, takes neither."""

    def lives(each: ApplicationCredential) -> bool:
        return lapses.current(context.topology, context.tx, each) is not None

    held = context.tx.query(ApplicationCredential).where(user_id=credential.user_id)
    if any(other.name == credential.name and lives(other) for other in held):
        raise Conflict(f"You already have an application credential named {credential.name!r}.")
    limit, what = MAX_CREDENTIALS_PER_USER, "application credentials for one user"
    if credential.trustee_id:
        limit, what = MAX_TRUSTS_PER_USER, "trusts from one user"
    held = held.keep(lambda each: bool(each.trustee_id) == bool(credential.trustee_id))
    if held.count() >= limit:
        _check_room(held.keep(lives), limit, what, now_ms=context.tx.now_ms)


def _revocation(context: Context, revocation: Revocation, is_new: bool) -> None:
    context.require_user(revocation.user_id)
    if not is_new:
        raise NotFound("The token is already revoked.")


def _check_beside(context: Context, record_id: str, owner_id: str) -> None:
    """Counting an owner's records is exact only if they all share its home."""
    if home_of(context.topology, record_id) is not home_of(context.topology, owner_id):
        raise Invalid("The id does not belong to its owner's region.")


def _check_room(held: Query[Any], limit: int, what: str, **details: int) -> None:
    if held.count() >= limit:
        raise OverQuota(
            f"Quota exceeded: there may be at most {limit} {what}. Delete one first.", **details
        )


_TENANT_RULES: Mapping[type, Callable[[Context, Any, bool], None]] = {
    KeyPair: _key_pair,
    ServerGroup: _server_group,
    ServerSet: _server_set,
    Image: _image,
    ApplicationCredential: _credential,
    Revocation: _revocation,
}
