"""Whether each server says that its power is not known, exactly while its host is down."""

from collections.abc import Collection, Container, Iterable

from simulation.checks import Violation
from simulation.fleet import Fleet
from skerry.models.hosts import Host, QuietHost, UnmarkedHost
from skerry.models.servers import Server

POWER_UNKNOWN = "power is unknown exactly while the host is down, or overdue since a break"


def check_marks(
    servers: Iterable[Server],
    hosts: Collection[Host],
    half_marked: Container[str | None],
    overdue: Container[str],
) -> None:
    """Takes the servers and hosts of one site."""
    silent = {host.name for host in hosts if not host.up or host.name in overdue}
    for server in servers:
        if server.host in half_marked:
            continue
        if server.silent_host != (server.host if server.host in silent else None):
            raise Violation(POWER_UNKNOWN, f"{server}, with {sorted(silent)} silent")


def check_marks_at(fleet: Fleet, site: str) -> None:
    """For a scenario that does not follow every commit."""
    if leader := fleet.current_leader(site):
        store = leader.program.homes.local
        half_marked = {each.name for each in store.query(UnmarkedHost)}
        overdue = {each.name for each in store.query(QuietHost) if each.hides_power}
        hosts = store.query(Host).all()
        check_marks(store.query(Server), hosts, half_marked, overdue)
