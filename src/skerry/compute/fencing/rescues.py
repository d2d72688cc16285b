"""Evacuating, from a host that its site has switched off, the servers that asked for it."""

from skerry.compute import claims
from skerry.compute.orders import Emptied
from skerry.compute.server_groups import groups
from skerry.compute.site import emptying
from skerry.compute.steps.books import Books
from skerry.mapper import Reader, Transaction
from skerry.models.hosts import Host, Stranded
from skerry.models.servers import Server

# As with Masakari, this metadata has a server evacuated with no operator. It is off because an
# evacuation loses the server's disk. Set it on a server that keeps no data there
# (journal/design/fencing.md).
OPT_IN = "HA_Enabled"


def awaiting_rescue(reader: Reader, name: str, retries: bool) -> list[Server]:
    """With `retries`, also those that have left that host, and then failed to boot."""
    host = reader.get(Host, name)
    if host is None or host.bmc_state != "off" or host.up or host.trouble:
        return []
    if claims.is_unheard(reader, name):
        return []  # A server may have taken its request back since the site's backup.
    servers = claims.servers_on(reader, name) if claims.is_declared_off(reader, host) else []
    here = [server for server in servers if server.host == name]
    # If part of an affinity group left, the host could return only by losing the others' disks.
    staying = {
        rule.id
        for server in here
        if (rule := server.group) and not _has_asked(server)
        if rule.policy == "affinity" and not groups.is_deleted(reader, rule)
    }
    if retries and claims.is_declared_off(reader, host):
        stranded = reader.query(Stranded).join("server_id", Server)
        here += [server for _, server in stranded if server.left_on[:1] == (name,)]
    return [server for server in here if _has_asked(server) and server.group_id not in staying]


def _has_asked(server: Server) -> bool:
    return server.metadata.get(OPT_IN, "").lower() == "true"


def rescue_some(
    tx: Transaction, books: Books, name: str, skip: tuple[str, ...], retries: bool
) -> Emptied:
    order = emptying.EmptyingOrder(name, "", "", skip)
    return emptying.rescue_each(tx, books, order, awaiting_rescue(tx, name, retries))
