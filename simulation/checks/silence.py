"""Whether each server says that its power is not known, exactly while its host is down."""

from collections.abc import Container, Iterable, Mapping

from simulation.checks import Violation
from simulation.fleet import Fleet
from skerry.compute.claims import hosts_of
from skerry.models.hosts import Host, QuietHost, UnmarkedHost
from skerry.models.restores import UNHEARD_HOST
from skerry.models.servers import Server

POWER_UNKNOWN = "power is unknown exactly while the host is down, or overdue since a break"


def check_marks(
    servers: Iterable[Server],
    hosts: Mapping[str, Host],
    half_marked: Container[str | None],
    overdue: Container[str],
) -> None:
    for server in servers:
        host = hosts.get(server.host or "")
        mark = host.name if host and (not host.up or host.name in overdue) else None
        if server.silent_host == UNHEARD_HOST and _may_be_old(server, hosts):
            continue
        if server.silent_host != mark and server.host not in half_marked:
            raise Violation(POWER_UNKNOWN, f"{server} on {host}")


def _may_be_old(server: Server, hosts: Mapping[str, Host]) -> bool:
    unheard = {
        name for name, host in hosts.items() if host.reconciled_restore < host.fenced_restore
    }
    return bool(unheard if server.power == "absent" else unheard.intersection(hosts_of(server)))


def check_marks_at(fleet: Fleet, site: str) -> None:
    """For a scenario that does not follow every commit."""
    if leader := fleet.current_leader(site):
        store = leader.program.homes.local
        hosts = {host.name: host for host in store.query(Host)}
        half_marked = {each.name for each in store.query(UnmarkedHost)}
        overdue = {each.name for each in store.query(QuietHost) if each.hides_power}
        check_marks(store.query(Server), hosts, half_marked, overdue)
