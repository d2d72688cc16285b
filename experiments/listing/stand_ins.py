"""What surrounds the listing code in the comparison: a store, tokens, and TCP under loss."""

import asyncio
import math
import random
from collections import Counter, deque
from collections.abc import Iterator
from itertools import count, takewhile
from types import SimpleNamespace

from sortedcontainers import SortedDict

from simulation.world import World
from simulation.world.network import End
from skerry.directory import Caller
from skerry.lab.wan.tcp import SEGMENT_BYTES, Flow
from skerry.listing import deletions
from skerry.mapper import encode_record, replace
from skerry.models.deletions import Deletion
from skerry.models.servers import Server
from skerry.store.interface import Change

READ_INDEX_S = 0.0003
FEED_CHANGES = 20_000
# Length prefix and TLS record; IP and TCP headers, once for a segment and once for its ack.
FRAME_OVERHEAD_BYTES = 26
SEGMENT_OVERHEAD_BYTES = 2 * 52


class OneReplicaStore:
    """A site's servers, with the store's feed but no replication."""

    def __init__(self) -> None:
        self.replica = self.view = self
        self.is_leader, self.has_stalled, self.now_ms = False, False, 0
        self.is_in_doubt = False
        self.duties, self.other_writes = [], 0
        self.revision, self.restored_at, self.synced_from = 0, 0, -math.inf
        self._procedures = {}
        self._deletions = count()
        self._rows = SortedDict()
        self._feed: deque[Change] = deque(maxlen=FEED_CHANGES)

    def save(self, server: Server, is_removal: bool = False) -> None:
        self.revision += 1
        key = Server.schema.key_of(server)
        before, after = self._rows.pop(key, None), None
        if not is_removal:
            after = self._rows[key] = encode_record(replace(server, revision=self.revision))
        else:
            self._record_deletion(server)
        self._feed.append(Change(self.revision, key, before, after))

    def _record_deletion(self, server: Server) -> None:
        at_ms, number = server.updated_at, next(self._deletions)
        remains = encode_record(deletions.remains(server, 0, at_ms))
        deletion = Deletion(
            revision=self.revision,
            number=number,
            at_ms=at_ms,
            project_id=server.project_id,
            server=remains,
        )
        self._rows[Deletion.schema.key_of(deletion)] = encode_record(deletion)

    def get(self, key: bytes) -> bytes | None:
        return self._rows.get(key)

    def put(self, key: bytes, value: bytes) -> None:
        self._rows[key] = value

    def delete(self, key: bytes) -> None:
        self._rows.pop(key, None)

    async def write_now(self, transaction):
        self.other_writes += 1
        self.revision += 1
        return transaction(self)

    def serve_write(self, name: str, run, _allow) -> None:
        self._procedures[name] = run

    async def write(self, _group: str, name: str, argument: bytes, _timeout_s) -> bytes:
        return await self.write_now(lambda writes: self._procedures[name](writes, None, argument))

    def while_leading(self, duty) -> None:
        self.duties.append(duty)

    def scan(self, start: bytes, end: bytes, reverse: bool = False) -> Iterator[tuple]:
        keys = self._rows.irange(start, end, (True, False), reverse)
        return ((key, self._rows[key]) for key in keys)

    def changes(self, _prefix: bytes, after: int) -> list[Change] | None:
        if self._feed and after < self._feed[0].revision - 1:
            return None
        return list(takewhile(lambda change: change.revision > after, reversed(self._feed)))[::-1]

    def status(self) -> SimpleNamespace:
        return SimpleNamespace(voters=())

    def watch(self, *_table) -> None:
        """No project here has a reserve."""

    async def sync(self, _timeout_s: float) -> None:
        began_at = asyncio.get_running_loop().time()
        await asyncio.sleep(READ_INDEX_S)
        self.synced_from = began_at


ADMIN = Caller("t" * 250, "admin", "admin", ("admin", "member", "reader"), True, None)


async def _authenticate(_token: str) -> Caller:
    return ADMIN


TOKENS = SimpleNamespace(authenticate=_authenticate)


class Wan:
    """Gives the simulator's links the lab's model of TCP: loss by the packet, and a window."""

    def __init__(self, world: World, loss: float) -> None:
        self.bytes_by_process: Counter[str] = Counter()
        self.bytes = self.frames = 0
        self._world, self._loss, self._chance = world, loss, random.Random(world.seed).random
        plain = End._transmit
        End._transmit = lambda end, frame: (
            self._send(end, frame)
            if frame and end.peer.site != end.owner.identity.site
            else plain(end, frame)
        )

    def _send(self, end: End, frame: bytes) -> None:
        now = self._world.now
        if not hasattr(end, "flow"):
            end.flow = Flow(2 * end._delay_s, self._loss, self._chance, now)
            end.frames, end.timer, end.backoff_s = deque(), None, 0.0
        size = len(frame) + FRAME_OVERHEAD_BYTES
        segments = -(-size // SEGMENT_BYTES)
        on_wire = size + segments * SEGMENT_OVERHEAD_BYTES
        self.bytes += on_wire
        self.frames += 1
        self.bytes_by_process[end.peer.name] += on_wire
        self.bytes_by_process[end.owner.identity.name] += on_wire
        end.flow.send(now, bytes(size))
        end.written = getattr(end, "written", 0) + size
        end.frames.append((end.written, frame))
        if not end.backoff_s:
            self._deliver(end)

    def _deliver(self, end: End) -> None:
        world, deliveries = self._world, end.flow.deliveries
        if end.timer:
            end.timer.cancel()
        while deliveries and deliveries[0].due <= world.now + 1e-9:
            if not world.internet.passes(end.owner.identity, end.peer):
                end.backoff_s = end.flow.timeout_s
                world.after(end.backoff_s, self._retransmit, end)
                return
            end.arrived = getattr(end, "arrived", 0) + len(deliveries.popleft().data)
            while end.frames and end.frames[0][0] <= end.arrived:
                end.other.owner.loop.after(0, end.other._receive, end.frames.popleft()[1])
        if deliveries:
            end.timer = world.after(deliveries[0].due - world.now, self._deliver, end)

    def _retransmit(self, end: End) -> None:
        if self._world.internet.passes(end.owner.identity, end.peer):
            end.backoff_s = 0.0
            end.flow.resume(self._world.now)
            self._deliver(end)
        else:
            end.backoff_s *= 2
            self._world.after(end.backoff_s, self._retransmit, end)
