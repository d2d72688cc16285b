"""Members of an affinity group whose boot failed on a host where others are still booting.

They wait with no claim. If the others fail too, the group is free to try another host together.
"""

from skerry.mapper import Reader, Transaction
from skerry.models.hosts import Claim
from skerry.models.servers import Server, WaitingBoot


def must_wait(reader: Reader, server: Server) -> bool:
    rule = server.group
    if rule is None or rule.policy != "affinity" or server.status != "BUILD":
        return False
    beside = reader.query(Claim).where(group_id=rule.id, host=server.failed_hosts[-1])
    statuses = (other.status for _, other in beside.join("server_id", Server))
    return next(statuses, None) == "BUILD" and all(status == "BUILD" for status in statuses)


def add(tx: Transaction, server: Server, error: str) -> None:
    assert server.group is not None
    tx.put(WaitingBoot(group_id=server.group.id, server_id=server.id, error=error))
