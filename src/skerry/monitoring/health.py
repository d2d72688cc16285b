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


def health_of(status: Status | SkerryError) -> Health:
    if isinstance(status, SkerryError):
        return Health("unreachable", status.message)
    if status.disk_trouble:
        health, detail = "disk trouble", status.disk_trouble
    elif status.recovering:
        health, detail = "recovering", status.recovering
    elif not status.can_serve:
        health, detail = "no leader", ""
    else:
        health, detail = "ok", ""
    return Health(health, detail, status.role, status.role == "leader", status.term, status.applied)
