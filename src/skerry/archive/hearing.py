"""A leader's search for the newest of the archives that are offered to its group's nodes."""

from collections.abc import Callable
from typing import NamedTuple

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from skerry.archive.offers import Heard, Offer, download, hear
from skerry.archive.pieces import Label, Opener
from skerry.archive.replay import replay_in_steps
from skerry.net.rpc import Rpc
from skerry.runtime.errors import SkerryError
from skerry.store.frames import Damaged


class Newest(NamedTuple):
    holder: str
    label: Label
    # Its state, if it is ahead and sound.
    values: dict[bytes, bytes] | None = None
    # Why it cannot be used, if it is ahead and is not.
    trouble: str = ""


class Hearing:
    def __init__(self, rpc: Rpc, keys: Callable[[], list[Ed25519PrivateKey]]) -> None:
        self._rpc, self._keys = rpc, keys
        self._heard = Heard()
        self._troubles: dict[str, str] = {}
        self._opened: Newest | None = None

    @property
    def offers(self) -> dict[str, Offer]:
        return {holder: offer for holder, (_, offer) in self._heard.items()}

    async def newest(
        self, own_rank: tuple[int, int], is_given_up: Callable[[Offer], bool]
    ) -> Newest | None:
        """Of those heard so far. One that cannot be used counts until it is given up."""
        rpc, troubles = self._rpc, self._troubles
        self._heard |= await hear(rpc, rpc.topology.names_in(rpc.group))
        while ranked := [
            (offer.label.rank, holder not in troubles, holder)
            for holder, offer in self.offers.items()
            if offer.label.is_whole and not (holder in troubles and is_given_up(offer))
        ]:
            rank, is_untried, holder = max(ranked)
            label = self._heard[holder][1].label
            if rank <= own_rank:
                return Newest(holder, label)
            if self._opened and self._opened.label.rank == rank:
                return self._opened
            if not is_untried:
                return Newest(holder, label, trouble=troubles[holder])
            try:
                self._opened = await self._open(holder)
            except Damaged as error:
                troubles[holder] = error.message
            else:
                return self._opened
        return None

    async def _open(self, holder: str) -> Newest:
        rpc, (node, offer), files = self._rpc, self._heard[holder], dict[str, bytearray]()
        try:
            await download(rpc, node, holder, offer, files)
        except SkerryError:
            del self._heard[holder]
            raise
        steps = replay_in_steps(Opener(rpc, rpc.group, self._keys()), map(bytes, files.values()))
        ((label, snapshot),) = await rpc.runtime.long_work.collect("replay", steps)
        if label.rank < offer.label.rank:
            raise Damaged("It ends before the revision that its host claims.")
        return Newest(holder, label, snapshot.values)
