"""A replica's status, in the words that an operator is shown."""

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
