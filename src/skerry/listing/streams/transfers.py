"""The sending end of a pull: an update that is frozen when it is asked for, and sent in parts.

The first part says where the others begin, so that they can be fetched over several links at once.
"""

from collections import Counter
from dataclasses import dataclass, field
from itertools import islice

from msgspec.structs import replace

from skerry.listing.copies.index import Index
from skerry.listing.copies.site_copy import SiteCopy, Update
from skerry.listing.deletions import Grave
from skerry.listing.protocol import Codec, Part, Pull
from skerry.listing.rounds import LEASE_S
from skerry.listing.rows import Row, project_of
from skerry.net.channel import encode
from skerry.net.rpc import Rpc
from skerry.net.topology import Identity
from skerry.runtime.errors import Unavailable

# After compression, this takes half a second on the worst link.
PART_BYTES = 32 << 10
# Before compression, which takes a few milliseconds for this much.
MAX_PLAIN_BYTES = 2 << 20
MAX_TRANSFERS = 512
MAX_OTHERS = 64
# Of rows, to guess how many of a pull's other sites fit.
USUAL_SHRINKING, LEAST_ROW_BYTES = 4, 300


@dataclass(slots=True)
class _Transfer:
    number: int
    update: Update
    items: list[Row | Grave]
    asked_at: float
    # Where each part that has yet to be sent begins and ends.
    ends: dict[int, int] = field(default_factory=dict)

    def cut(self, start: int, part_bytes: int) -> None:
        size = 0
        for at in range(start, len(self.items)):
            if (size := size + _size_of(self.items[at])) >= part_bytes or at + 1 == len(self.items):
                self.ends[start], start, size = at + 1, at + 1, 0


class Transfers:
    def __init__(self, rpc: Rpc, index: Index, codec: Codec, run: int) -> None:
        self._rpc, self._index, self._codec, self._run = rpc, index, codec, run
        self._now = rpc.runtime.clock.monotonic
        self._open: dict[tuple[str, int, bytes], _Transfer] = {}
        self._last_number = 0
        # Every peer lacks what one push left out, so this round's first answer serves the others.
        self._short: dict[tuple[bytes, float], Part] = {}

    async def serve(self, peer: Identity, pull: Pull) -> Part:
        key = peer.name, pull.site, pull.project
        if not pull.transfer:
            copy = self._index.copies.get(pull.site)
            if copy is None or self._index.part not in (None, pull.part):
                raise Unavailable(f"{self._rpc.name} has no rows of site number {pull.site}.")
            same = encode(pull), copy.late.get(pull.project, copy).as_of
            if same in self._short:
                return self._short[same]
            transfer, part = self._begin(copy, pull)
            if part.is_last and pull.others:
                part.others = self._others(pull, PART_BYTES - len(part.update))
            elif part.is_last and not transfer.update.is_whole:
                self._short[same] = part
        elif (
            (held := self._open.get(key))
            and held.number == pull.transfer
            and pull.offset in held.ends
        ):
            transfer, end = held, held.ends.pop(pull.offset)
            part = self._part(transfer, pull.offset, end)
        else:
            raise Unavailable(f"{self._rpc.name} no longer has that transfer. Start again.")
        self._open.pop(key, None)
        if transfer.ends:
            transfer.asked_at, self._open[key] = self._now(), transfer
            if len(self._open) > MAX_TRANSFERS:
                del self._open[next(iter(self._open))]
        self._rpc.runtime.counts["listing_pulled_bytes"] += len(part.update) + len(part.others)
        return part

    def expire(self) -> None:
        self._short.clear()
        for key in [k for k, t in self._open.items() if self._now() - t.asked_at > LEASE_S]:
            del self._open[key]

    def _others(self, pull: Pull, room_bytes: int) -> bytes:
        """Thousands of small sites would otherwise take a round trip each."""
        updates, plain_bytes = [], USUAL_SHRINKING * room_bytes
        for site, since in islice(pull.others.items(), MAX_OTHERS):
            if (copy := self._index.copies.get(site)) is None or copy.late:
                continue
            if since is not None and 0 <= since <= copy.revision:
                update = copy.narrowed(copy.since(since), pull.part)
            elif (copy.count + copy.grave_count) * LEAST_ROW_BYTES < plain_bytes:
                update = copy.narrowed(copy.whole(), pull.part)
                update.arrivals = copy.arrivals.to_ages(self._now())
            else:
                continue
            if (plain_bytes := plain_bytes - update.size_bytes()) < 0:
                break
            updates.append(update)
        while len(packed := self._codec.pack_updates(updates)) > 2 * room_bytes and updates:
            del updates[len(updates) // 2 :]
        return packed

    def _begin(self, copy: SiteCopy, pull: Pull) -> tuple[_Transfer, Part]:
        if pull.since is None or not 0 <= pull.since <= copy.late.get(pull.project, copy).revision:
            update = copy.whole(pull.project)
        elif pull.project:
            update = copy.since(pull.since, pull.project)
        else:
            update = without_bulk(copy, pull.since, pull.apart)
        update = copy.narrowed(update, pull.part)
        self._last_number += 1
        transfer = _Transfer(self._last_number, update, [*update.rows, *update.graves], self._now())
        # How many rows fill a part is known only once some have been compressed.
        transfer.cut(0, 2 * PART_BYTES)
        end, transfer.ends = transfer.ends.get(0, 0), {}
        part = self._part(transfer, 0, end)
        plain_bytes = sum(map(_size_of, transfer.items[:end]))
        transfer.cut(end, min(plain_bytes * PART_BYTES // len(part.update), MAX_PLAIN_BYTES))
        return transfer, replace(part, offsets=list(transfer.ends))

    def _part(self, transfer: _Transfer, start: int, end: int) -> Part:
        whole, is_last = transfer.update, end == len(transfer.items)
        first, last = (max(at - len(whole.rows), 0) for at in (start, end))
        update = replace(whole, rows=whole.rows[start:end], graves=whole.graves[first:last])
        copy = self._index.copies.get(update.site)
        if is_last and update.is_whole and copy and self._rpc.identity.role == "region":
            update.arrivals = copy.arrivals.to_ages(self._now())
        packed = self._codec.pack_updates([update])
        return Part(self._run, transfer.number, packed, is_last)


def without_bulk(copy: SiteCopy, revision: int, apart: tuple[bytes, ...] = ()) -> Update:
    """The changes after a revision, with each project that has over two parts of them set apart."""
    update, sizes = copy.since(revision, apart=apart), Counter[bytes]()
    for row in (*update.rows, *(grave.row for grave in update.graves if grave.row)):
        sizes[project_of(row)] += len(row)
    bulky = [project for project, size in sizes.most_common() if size > 2 * PART_BYTES]
    return copy.since(revision, apart=[*apart, *bulky]) if bulky else update


def _size_of(item: Row | Grave) -> int:
    return len(item) if isinstance(item, bytes) else len(item.id) + len(item.row)
