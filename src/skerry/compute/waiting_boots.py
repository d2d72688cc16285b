"""Members of an affinity group that a host failed to build, while it is still building others.

They wait with no claim. If the others fail too, the group is free to try another host together.
"""

from skerry.compute.lifecycle import STEPS
from skerry.mapper import Reader, Transaction
from skerry.models.hosts import Claim
from skerry.models.servers import Server, WaitingBoot


def must_wait(reader: Reader, server: Server) -> bool:
    rule = server.group
    if rule is None or rule.policy != "affinity":
        return False
    beside = reader.query(Claim).where(group_id=rule.id, host=server.failed_hosts[-1])
    are_new = [is_being_built(other) for _, other in beside.join("server_id", Server)]
    return bool(are_new) and all(are_new)


def is_being_built(server: Server) -> bool:
    """On a host that it has never run on."""
    return server.status == "BUILD" or server.task == STEPS["evacuate"].task


def add(tx: Transaction, server: Server, error: str) -> None:
    assert server.group is not None
    tx.put(WaitingBoot(group_id=server.group.id, server_id=server.id, error=error))
