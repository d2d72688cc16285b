"""Any node tells a hub which parents it has had, as the hub's own map goes back with its disk."""

from skerry.net.rpc import Method, Rpc
from skerry.net.topology import Identity, group_of

PARENTS = Method[None, tuple[str, ...]]("hubs.parents", None, tuple[str, ...])


def serve_parents(rpc: Rpc) -> None:
    def is_of_a_hub(peer: Identity) -> bool:
        site = rpc.topology.find(group_of(peer.name)) if peer.role == "site" else None
        return bool(site and site.parent)

    async def answer(peer: Identity, _: None) -> tuple[str, ...]:
        return rpc.topology.group(group_of(peer.name)).parents

    rpc.serve(PARENTS, answer, is_of_a_hub)
