"""An ordered, transactional key-value store over many small replicated groups."""

from skerry.net.rpc import Rpc
from skerry.runtime import Runtime
from skerry.runtime.disk import BootMemory, Disk
from skerry.runtime.release import FORMAT
from skerry.store import timing
from skerry.store.files import ReplicaFiles
from skerry.store.founding import init_replica, restore_replica, restored_revision
from skerry.store.interface import Store
from skerry.store.operations import Operations
from skerry.store.parents import serve_parents
from skerry.store.replica import Replica
from skerry.store.routing import RoutingStore
from skerry.store.spares import Spares
from skerry.store.witnesses.outside import OutsideWitnesses, invite_while_short

__all__ = [
    "Store",
    "client_store",
    "init_replica",
    "open_store",
    "restore_replica",
    "restored_revision",
]


async def open_store(
    runtime: Runtime,
    rpc: Rpc,
    disk: Disk,
    boot_memory: BootMemory,
    awaits_all: bool = True,
    kind: type[Replica] = Replica,
) -> Store:
    """Start this member's replica on whatever the disk holds, without waiting for the others."""
    files = ReplicaFiles(runtime, disk, boot_memory, rpc.group)
    pace = timing.REGION if rpc.identity.role == "region" else timing.SITE
    pace = pace._replace(awaits_all=awaits_all)
    replica = kind(runtime, rpc, pace, files, await files.load())
    rpc.shuts_out.append(lambda peer: rpc.own_group(peer) and replica.format >= FORMAT)
    rpc.own_voters = lambda: replica.raft.log.config.voters
    Operations(rpc, replica)
    if rpc.identity.role == "site":
        Spares(rpc, replica)
        invite_while_short(rpc, replica)
    OutsideWitnesses(rpc, disk)
    serve_parents(rpc)
    return RoutingStore(runtime, rpc, replica)


def client_store(runtime: Runtime, rpc: Rpc) -> Store:
    """For a process that holds no replica."""
    return RoutingStore(runtime, rpc, None)
