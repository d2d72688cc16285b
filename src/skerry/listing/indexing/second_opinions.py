"""With only two index nodes, another node of the region shows whose link loses large packets."""

from contextlib import suppress

from skerry.listing.copies.index import Key
from skerry.listing.indexing.lateness import STALLED_S
from skerry.listing.protocol import PULL, Pull
from skerry.listing.rounds import LEASE_S
from skerry.listing.routes import index_nodes
from skerry.listing.streams.upstream import Intake
from skerry.net.rpc import Method, Rpc
from skerry.net.topology import Identity
from skerry.runtime.errors import OutcomeUnknown, SkerryError, Unavailable

# Whether that index node's answer to that pull gets through.
TRY_PULL = Method[tuple[str, Pull], bool]("listing.try_pull", tuple[str, Pull], bool)


def serve_second_opinions(rpc: Rpc) -> None:
    async def try_pull(_index: Identity, asked: tuple[str, Pull]) -> bool:
        try:
            await rpc.call(asked[0], PULL, asked[1], STALLED_S)
        except (OutcomeUnknown, Unavailable):
            return False
        return True

    rpc.serve(TRY_PULL, try_pull, index_nodes(rpc.topology))


class SecondOpinions:
    def __init__(self, intake: Intake) -> None:
        self._intake, self._asking = intake, set[Key]()

    def tend(self) -> None:
        for key, peer in self._intake.lateness.stalled().items():
            if key not in self._asking:
                self._asking.add(key)
                self._intake.rpc.runtime.keep("ask for a second opinion", self._ask, key, peer)

    async def _ask(self, key: Key, peer: str) -> None:
        rpc, lateness, held = (
            self._intake.rpc,
            self._intake.lateness,
            self._intake.index.version(*key),
        )
        since, part = held.revision if held else None, self._intake.index.part
        pull = Pull(key[0], since, project=key[1], part=part)
        for member in rpc.topology.group(rpc.group).members:
            if member.site not in (rpc.site, lateness.site_of(peer)):
                with suppress(SkerryError):
                    if not await rpc.call(member.name, TRY_PULL, (peer, pull), LEASE_S):
                        lateness.failed_others_at[key] = rpc.runtime.clock.monotonic()
                    break
        self._asking.remove(key)
