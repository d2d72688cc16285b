"""A server group as one site sees it: where its members are, and whether it still exists.

The members of an affinity group that are on unfenced hosts are all on one host. A fence lets a
member be evacuated before the others, so it cannot be lifted while any of them is left behind.
"""

from collections import Counter

from skerry.compute.claims import host_named
from skerry.directory import log
from skerry.mapper import Reader
from skerry.models.directory import ServerGroup
from skerry.models.hosts import Claim
from skerry.models.servers import GroupRule, Server
from skerry.runtime.errors import Conflict


def is_deleted(reader: Reader, rule: GroupRule) -> bool:
    """Absence from the directory's copy proves it only once the copy is past its creation."""
    is_absent = reader.get(ServerGroup, rule.id) is None
    return is_absent and log.position(reader, rule.origin).settled >= rule.sequence


def members_by_host(reader: Reader, group_id: str, server_id: str | None) -> Counter[str]:
    """The members that bind this one, or a new one. One that is moving counts on both its hosts.

    Those on fenced hosts bind only a new member that has no others to join.
    """
    claims = reader.query(Claim).where(group_id=group_id)
    counts = Counter(claim.host for claim in claims if claim.server_id != server_id)
    working = Counter(
        {name: n for name, n in counts.items() if not host_named(reader, name).fenced}
    )
    return working if working or server_id else counts


def left_behind(reader: Reader, host: str) -> list[str]:
    """The servers on this fenced host whose affinity group now runs on another."""
    grouped = reader.query(Claim).where(host=host).keep(lambda claim: bool(claim.group_id))
    return [
        server.id
        for _, server in grouped.join("server_id", Server)
        if (rule := server.group)
        and rule.policy == "affinity"
        and not is_deleted(reader, rule)
        and members_by_host(reader, rule.id, server.id)
    ]


def check_may_unfence(reader: Reader, host: str) -> None:
    if servers := left_behind(reader, host):
        raise Conflict(
            f"{host} still holds {len(servers)} servers, such as {servers[0]}, whose affinity "
            "group has moved to another host. Nothing was done. Evacuate or delete them first."
        )
