"""A replica's status, in the words that an operator is shown."""

from collections.abc import Iterable, Mapping

from msgspec import Struct

from skerry.runtime.errors import SkerryError
from skerry.store.interface import Status


class Health(Struct, frozen=True):
    health: str
    detail: str = ""
    replica: str | None = None
    leader: bool = False
    term: int | None = None
    applied: int | None = None
    in_sync: bool = False


def voters_among(statuses: Iterable[Status | SkerryError]) -> tuple[str, ...]:
    """A group's voters, by the replica that has committed most. None if no replica knows any."""
    heard = [status for status in statuses if isinstance(status, Status) and status.voters]
    return max(heard, key=lambda status: status.commit).voters if heard else ()


def of_voters(statuses: Mapping[str, Status | SkerryError]) -> dict[str, Status | SkerryError]:
    """Those by which a group is judged: its voters', or all if the voters are not known."""
    voters = voters_among(statuses.values()) or statuses
    return {name: status for name, status in statuses.items() if name in voters}


def health_of(status: Status | SkerryError) -> Health:
    if isinstance(status, SkerryError):
        return Health("unreachable", status.message)
    if status.disk_trouble:
        health, detail = "disk trouble", status.disk_trouble
    elif status.recovering:
        health, detail = "recovering", status.recovering
    elif status.held_up:
        health, detail = "held up", status.held_up
    elif not status.can_serve:
        health, detail = "no leader", ""
    else:
        health, detail = "ok", ""
    leads, in_sync = status.role == "leader", status.name in status.in_sync
    return Health(health, detail, status.role, leads, status.term, status.applied, in_sync)
