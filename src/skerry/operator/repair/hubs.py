"""Giving hubs another parent, and finding what a hub's parent keeps of it."""

from collections import Counter
from collections.abc import Sequence

from msgspec.structs import replace

from skerry.hubs.protocol import AnyReplica, holdings, places
from skerry.mapper.schema import encode_record
from skerry.models.quota import KeptPayments
from skerry.net.topology import Group
from skerry.operator.repair.crew import Crew, listed
from skerry.runtime.errors import Conflict, Invalid, Unavailable
from skerry.store.frames import SALT_BYTES
from skerry.store.interface import Status
from skerry.store.messages import node_of
from skerry.store.operations import salvage_backup
from skerry.store.snapshot import Snapshot, read_head, read_snapshot
from skerry.store.tables import RESTORED_AT

# With no parent named, each hub takes the one with the fewest hubs among so many of the nearest.
NEAREST_PARENTS = 3


def hubs_of(crew: Crew, parent: str) -> list[str]:
    return [group.name for group in crew.groups() if group.parent == parent]


async def set_parent(crew: Crew, names: Sequence[str], to: str | None) -> dict[str, str]:
    """Returns each hub's new parent. Its leader then moves its far replica by itself."""
    if to and (parent := crew.site(to)).parent:
        raise Invalid(f"{to} is a hub itself, under {parent.parent}. Nothing was changed.")
    if large := [name for name in names if not crew.site(name).parent]:
        raise Invalid(f"{listed(large)} is no hub, and so has no parent. Nothing was changed.")
    chosen = {}
    with crew.register.transaction():
        load = Counter(group.parent for group in crew.groups())
        for hub in map(crew.site, dict.fromkeys(names)):
            chosen[hub.name] = to or min(_nearest_others(crew, hub), key=load.__getitem__)
            load[chosen[hub.name]] += 1
            if hub.parent != chosen[hub.name]:
                crew.save(replace(hub, parent=chosen[hub.name], former_parents=hub.parents))
    # A dead parent may have taken a region's majority with it.
    failures = await crew.brief(*chosen, *chosen.values()) if chosen else {}
    for name, cause in failures.items():
        crew.tell(f"{name} will learn of it from the directory: {cause}")
    await crew.publish()
    return chosen


def _nearest_others(crew: Crew, hub: Group) -> list[str]:
    topology = crew.operator.topology
    others = (site for site in topology.large_sites() if site.name != hub.parent)
    if not (nearest := topology.nearest(hub.name, others)[:NEAREST_PARENTS]):
        raise Conflict(f"The fleet has no large site but {hub.parent}. Nothing was changed.")
    return [site.name for site in nearest if site.region == nearest[0].region]


async def far_voter_for(crew: Crew, hub: Group) -> str:
    """For a restored hub of two, which starts only once it has heard all three of its voters."""
    if not (answering := await holdings(crew.rpc, places(crew.operator.topology, hub))):
        raise Unavailable(
            f"No node of {hub.parent} answers, and {hub.name} needs a voter there. Nothing was "
            "changed. If that site is lost, see `skerry site set-parent`."
        )
    return next(iter(answering))


async def newest_at_parent(
    crew: Crew, hub: Group, statuses: list[Status], given_up: tuple[str, ...]
) -> bytes:
    """The far replica moves between nodes and parents, so each place must be heard or given up."""
    if not hub.parent or len(hub.members) > 2:
        raise Invalid(f"{hub.name} is no hub of one or two servers, so no parent has a copy of it.")
    everywhere = places(topology := crew.operator.topology, hub, since_turn=0)
    if unknown := set(given_up).difference(map(node_of, everywhere)):
        raise Invalid(
            f"{listed(unknown)} is no node of a parent of {hub.name}. Nothing was changed."
        )
    held = await holdings(crew.rpc, [name for name in everywhere if node_of(name) not in given_up])
    newest = max(held, key=lambda name: held[name].last, default="")
    # No parent that the hub had left by that copy's time can have a later one.
    unheard = set(places(topology, hub, held[newest].turn if newest else 0)) - held.keys()
    if silent := set(map(node_of, unheard)).difference(given_up):
        raise Unavailable(
            f"{listed(silent)} does not answer, and may hold the newest copy. Nothing was changed. "
            "Start it, or go on without its copy with --give-up-node."
        )
    if not (newest and any(held[newest].last)):
        raise Conflict(f"No parent has a copy of {hub.name}. Nothing was changed. Name a backup.")
    # One of the hub's own disks may have survived, with writes that it made in a cut.
    sources = [newest, *(status.name for status in statuses if status.commit)]
    replicas = AnyReplica(crew.rpc)
    backups = {name: await salvage_backup(crew.rpc.runtime, replicas, name) for name in sources}
    ends = {
        name: (base.term, base.index) for name, b in backups.items() if (base := read_head(b).base)
    }
    best = max(ends, key=ends.__getitem__)
    crew.tell(f"took the state of {node_of(best) or best}, which ends at entry {ends[best][1]}")
    if best == newest and len(hub.members) == 1 and not given_up:
        return _with_kept_payments(backups[best], crew.rpc.runtime.secret_bytes(SALT_BYTES))
    return backups[best]


def _with_kept_payments(backup: bytes, salt: bytes) -> bytes:
    """A hub of one pays only what its keeper has stored. A far voter may lag."""
    head, values = read_snapshot(backup)
    kept = KeptPayments(former_restore=int(values.get(RESTORED_AT, 0)))
    values[KeptPayments.schema.key_of(kept)] = encode_record(kept)
    return b"".join(Snapshot(replace(head, keys=len(values)), values).pieces(salt))
