"""Whether each server says that its power is not known, exactly while its host is down.

After a restore, one of which a fenced host may have a later record must say that instead.
"""

from collections.abc import Collection, Container, Iterable

from simulation.checks import Violation
from simulation.fleet import Fleet
from skerry.compute.claims import hosts_of
from skerry.models.hosts import Host, QuietHost, UnmarkedHost
from skerry.models.restores import UNHEARD_HOST
from skerry.models.servers import Server

POWER_UNKNOWN = "power is unknown exactly while the host is down, or overdue since a break"
MAY_BE_OLD = "a row that a fenced host may know more of says so"


def check_marks(
    servers: Iterable[Server],
    hosts: Collection[Host],
    half_marked: Container[str | None],
    overdue: Container[str],
    restored_at: int,
) -> None:
    """Takes the servers and hosts of one site."""
    silent = {host.name for host in hosts if not host.up or host.name in overdue}
    passed_over = {host.name for host in hosts if host.reconciled_restore < host.fenced_restore}
    # Until each host is heard or fenced, the site shows no row as current anyway.
    is_open = all(max(h.reconciled_restore, h.fenced_restore) >= restored_at for h in hosts)
    for server in servers:
        if server.host in half_marked:
            continue
        may_be_old = bool(passed_over.intersection(hosts_of(server)))
        if server.silent_host == UNHEARD_HOST:
            # A guest that was not found may have moved to any host.
            if may_be_old or (passed_over and server.power == "absent"):
                continue
        elif may_be_old and is_open:
            raise Violation(MAY_BE_OLD, f"{server}, though {sorted(passed_over)} is unheard")
        if server.silent_host != (server.host if server.host in silent else None):
            raise Violation(POWER_UNKNOWN, f"{server}, with {sorted(silent)} silent")


def check_marks_at(fleet: Fleet, site: str) -> None:
    """For a scenario that does not follow every commit."""
    if leader := fleet.current_leader(site):
        store = leader.program.homes.local
        half_marked = {each.name for each in store.query(UnmarkedHost)}
        overdue = {each.name for each in store.query(QuietHost) if each.hides_power}
        hosts = store.query(Host).all()
        check_marks(store.query(Server), hosts, half_marked, overdue, store.restored_at)
