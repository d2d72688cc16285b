"""The one reading of a record that clients get: as it will be once all that is due has been done.

A home may have yet to carry out an ending (`endings.py`), or to erase the credentials that went
with a role or a user (`cascades.py`). Neither delay may show, or prolong any access.
"""

from typing import TypeVar

from skerry.directory import endings, log
from skerry.directory.placement import home_position
from skerry.mapper import Reader
from skerry.models.directory import ApplicationCredential, DirectoryRecord, Grant, Project, User
from skerry.net.topology import Topology

R = TypeVar("R", bound=DirectoryRecord)


def current(topology: Topology, reader: Reader, record: R | None) -> R | None:
    if isinstance(record, ApplicationCredential) and (
        _went_with_its_user(topology, reader, record) or _went_with_a_role(topology, reader, record)
    ):
        return None
    return endings.applied(reader, record)


def can_be_parted(topology: Topology, credential: ApplicationCredential) -> bool:
    """One from 0.6.0 is not in its user's slot, so a move may put it in another log."""
    return topology.slots.slot_of(credential.id) != topology.slots.slot_of(credential.user_id)


def went_with_a_disabling(
    topology: Topology, credential: ApplicationCredential, user: User
) -> bool:
    """For one that its user's home could not delete in the same transaction.

    A move gives it a new sequence. But it is from before the upgrade, and `disabled_at` is not.
    """
    if not (user.disabled_at and can_be_parted(topology, credential)):
        return False
    return log.term_of(credential.sequence) > 0 or credential.sequence < user.disabled_at


def _went_with_its_user(
    topology: Topology, reader: Reader, credential: ApplicationCredential
) -> bool:
    user = reader.get(User, credential.user_id)
    if any(ending.effect != "end tokens" for ending in endings.pending(reader, user)):
        return True
    return user is not None and went_with_a_disabling(topology, credential, user)


def _went_with_a_role(
    topology: Topology, reader: Reader, credential: ApplicationCredential
) -> bool:
    project_id, made_at = credential.project_id, credential.project_sequence
    grant = reader.get(Grant, project_id, credential.user_id)
    # One from before 0.6.0 does not say when it was made.
    if grant and made_at and grant.has_ended(made_at, credential.role):
        return True
    if grant and reader.row(Project, project_id) and not endings.pending(reader, grant):
        return False
    # A copy that is behind the credential's maker may only lack the role that it was made with.
    known = home_position(topology, reader, project_id).settled
    # A position proves nothing while the slot is moving, but the two records date themselves.
    if grant and (project := reader.get(Project, project_id)):
        known = max(known, grant.sequence, project.sequence)
    return known >= max(made_at, 1)
