"""Carries notes between groups, in batches that grow as the fleet gets busier.

Between regions, notes follow the region tree, whose few connections are kept warm: a cold one costs
three round trips, and as many again to find the leader. A region passes them on together with
others for the same next hop. Only a few calls to a hop are open at once, and a queued note gives
way to a later one on its edge, so a slow leader gets larger batches and never more of them. Notes
go straight to their receiver only while the relaying region is down, and not when it is just slow.
Any note may arrive twice, or never. One is bounced to its sender only if most of a hop's members
are out of reach: a hop that is merely between leaders will take the next one.

TCP takes 200 ms to replace a lost packet, and a wait on the pool has 50. So an ask of the pool also
goes through another node of the site, over that node's connection, and is answered on both. Losses
in a row can stall a far connection for seconds, so notes between regions then take that way too.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable

import msgspec

from skerry.mapper import Homes
from skerry.net.rpc import Method, any_node
from skerry.net.topology import Identity, group_of
from skerry.quota.notes import Note, is_plain_ask
from skerry.quota.outbox import MAX_BATCH, Batch, Outbox
from skerry.quota.tree import Tree, is_pool
from skerry.runtime.errors import Elsewhere, OutcomeUnknown, SkerryError, Unavailable

MAX_CALLS_PER_HOP = 3
BACKGROUND_DELAY_S = 0.1
# Long enough for a frozen leader's connection to fall silent, so the next try goes elsewhere.
ATTEMPT_S = 2.5
ATTEMPTS = 2
# For a hop that has no majority, unless only this node's links to it are down.
BRIEF_ATTEMPT_S = 1.0
# Passes a frozen leader about when its successor stands.
HEDGE_AFTER_S = 1.0
BYPASS_FOR_S = 5.0
# Longer than one lost packet holds up a call on the slowest link.
STALLED_AFTER_S = 1.0
COPY_EVERY_S = 0.25
# Well within the time after which an idle connection is closed.
KEEP_WARM_S = 120.0


DELIVER: Method[Batch, Batch] = Method("quota.deliver", Batch, Batch)
"""The reply has whatever is then waiting to go to the caller."""


class Copy(msgspec.Struct, frozen=True, array_like=True):
    hub: str
    batch: Batch


DELIVER_COPY: Method[Copy, Batch] = Method("quota.deliver_copy", Copy, Batch)
"""To another node of the same group, which calls that hop and returns the reply."""


class Courier:
    def __init__(
        self,
        homes: Homes,
        tree: Tree,
        on_notes: Callable[[list[Note]], Awaitable[bool]],
        on_failure: Callable[[list[Note]], None],
    ) -> None:
        """`on_notes` tells whether they were committed, after posting what they led to."""
        self._homes, self._tree, self._runtime = homes, tree, homes.runtime
        self._on_notes, self._on_failure = on_notes, on_failure
        self._outboxes: dict[str, Outbox] = {}
        self._down_until: dict[str, float] = {}
        homes.rpc.serve(DELIVER, self._serve, any_node)
        self._copies = 0
        homes.rpc.serve(DELIVER_COPY, self._serve_copy, homes.rpc.own_group)

    def post(self, notes: list[Note]) -> None:
        self._runtime.counts["quota_notes"] += len(notes)
        self._queue(notes, may_ride=True)
        asks = [note for note in notes if is_pool(note.receiver) and is_plain_ask(note)]
        if asks:
            hub = group_of(asks[0].receiver)
            self._send_copy(hub, [ask for ask in asks if group_of(ask.receiver) == hub])

    async def keep_warm(self, neighbours: Callable[[], list[str]]) -> None:
        while True:
            for group in neighbours():
                if group != self._homes.group and not self._outbox(group).calls:
                    self._send(group, Batch())
                if group != self._tree.region_of(group):
                    self._send_copy(group, [])
            await asyncio.sleep(KEEP_WARM_S * self._runtime.random.uniform(0.75, 1.25))

    def _hop_to(self, party: str) -> str:
        """Through the region of whichever end is a site, unless that is also the other end's."""
        own, group = self._homes.group, group_of(party)
        here, there = self._tree.region_of(own), self._tree.region_of(group)
        relay = there if own == here else here
        is_down = self._down_until.get(relay, -math.inf) > self._runtime.clock.monotonic()
        return group if here == there or is_down or not relay else relay

    def _outbox(self, hop: str) -> Outbox:
        return self._outboxes.get(hop) or self._outboxes.setdefault(hop, Outbox())

    def _queue(self, notes: list[Note], may_ride: bool = False) -> None:
        hops: dict[str, Outbox] = {}
        for note in notes:
            hop = self._hop_to(note.receiver)
            hops.setdefault(hop, self._outbox(hop)).add(note)
        for hop, outbox in hops.items():
            if not (may_ride and outbox.callers):
                self._flush(hop)

    def _flush(self, hop: str, is_due: bool = False) -> None:
        outbox = self._outbox(hop)
        if is_due:
            outbox.timer = None
        while (outbox.urgent or outbox.bounced) and outbox.calls < MAX_CALLS_PER_HOP:
            self._send(hop, outbox.take())
        if outbox.background and not outbox.calls:
            if is_due or len(outbox.background) >= MAX_BATCH:
                self._send(hop, outbox.take())
            elif outbox.timer is None:
                loop = asyncio.get_running_loop()
                outbox.timer = loop.call_later(BACKGROUND_DELAY_S, self._flush, hop, True)

    def _send(self, hop: str, batch: Batch) -> None:
        self._outbox(hop).calls += 1
        self._runtime.counts["quota_batches"] += 1
        self._runtime.spawn(self._deliver(hop, batch), "quota notes")

    def _send_copy(self, hub: str, asks: list[Note]) -> None:
        homes = self._homes
        if hub == homes.group or self._copies >= MAX_CALLS_PER_HOP:
            return
        others = (m.name for m in homes.topology.group(homes.group).members)
        node = next((n for n in others if n != homes.rpc.name and homes.rpc.is_connected(n)), None)
        if node:
            self._copies += 1
            copy = Copy(hub, Batch(asks[:MAX_BATCH]))
            self._runtime.spawn(self._deliver_copy(node, copy), "a copy of quota notes")

    async def _deliver_copy(self, node: str, copy: Copy) -> None:
        try:
            self._accept(copy.hub, await self._homes.rpc.call(node, DELIVER_COPY, copy, ATTEMPT_S))
        except SkerryError:
            self._runtime.counts["quota_copies_lost"] += 1
        finally:
            self._copies -= 1

    async def _serve_copy(self, _leader: Identity, copy: Copy) -> Batch:
        is_near = copy.hub in self._tree.sites_near(self._homes.group)
        if not (is_near or self._is_between_regions(copy.hub)):
            raise Unavailable(f"{copy.hub[:100]!r} is no hop that this group sends copies to.")
        return await self._call_once(copy.hub, copy.batch)

    async def _call_once(self, hop: str, batch: Batch) -> Batch:
        timeout_s = BRIEF_ATTEMPT_S if self._is_mostly_down(hop) else ATTEMPT_S
        return await self._homes.rpc.call_group(hop, DELIVER, batch, timeout_s, HEDGE_AFTER_S)

    async def _deliver(self, hop: str, batch: Batch) -> None:
        is_far = self._is_between_regions(hop)
        copying = is_far and self._runtime.spawn(self._copy_if_stalled(hop, batch), "stalled notes")
        reply = await self._call(hop, batch)
        if copying:
            copying.cancel()
        outbox = self._outbox(hop)
        outbox.calls -= 1
        if isinstance(reply, Batch):
            self._down_until.pop(hop, None)
            self._accept(hop, reply)
        elif isinstance(reply, Unavailable) and hop == self._tree.region_of(hop):
            self._down_until[hop] = self._runtime.clock.monotonic() + BYPASS_FOR_S
            self._queue([note for note in batch.notes if group_of(note.receiver) != hop])
            self._give_up(hop, [note for note in batch.notes if group_of(note.receiver) == hop])
        else:
            self._give_up(hop, batch.notes)
        self._flush(hop)

    def _give_up(self, hop: str, notes: list[Note]) -> None:
        if not self._is_in_reach(hop):
            self._bounce(notes)

    def _is_in_reach(self, hop: str) -> bool:
        is_connected = any(map(self._homes.rpc.is_connected, self._homes.topology.names_in(hop)))
        return is_connected and not self._is_mostly_down(hop)

    def _is_mostly_down(self, hop: str) -> bool:
        members = self._homes.topology.names_in(hop)
        return 2 * sum(map(self._homes.rpc.is_down, members)) >= len(members)

    def _is_between_regions(self, hop: str) -> bool:
        own, region_of = self._homes.group, self._tree.region_of
        return hop != own and region_of(own) == own and region_of(hop) == hop

    async def _copy_if_stalled(self, hop: str, batch: Batch) -> None:
        """First the stalled call's notes, and then those that queue behind it."""
        await asyncio.sleep(STALLED_AFTER_S)
        notes = batch.notes
        while True:
            if notes:
                self._send_copy(hop, notes)
            await asyncio.sleep(COPY_EVERY_S)
            notes = list(self._outbox(hop).urgent.values())

    async def _call(self, hop: str, batch: Batch) -> Batch | SkerryError:
        clock, failure = self._runtime.clock, SkerryError("")
        is_relay = any(group_of(note.receiver) != hop for note in batch.notes)
        for _ in range(ATTEMPTS):
            began = clock.monotonic()
            try:
                return await self._call_once(hop, batch)
            except OutcomeUnknown as error:
                failure = error
            except SkerryError as error:
                failure = error
                # Only a receiver that seems to be electing a leader is worth waiting for.
                is_quick = clock.monotonic() - began < ATTEMPT_S / 2
                if is_relay or is_quick or not self._is_in_reach(hop):
                    break
        return failure

    def _bounce(self, notes: list[Note]) -> None:
        own, hops = self._homes.group, dict[str, None]()
        if mine := [note for note in notes if group_of(note.sender) == own]:
            self._on_failure(mine)
        for note in notes:
            if self._is_relay_for(own, note) and group_of(note.sender) != own:
                hop = self._hop_to(note.sender)
                if len(bounced := self._outbox(hop).bounced) < MAX_BATCH:
                    bounced.append(note)
                    hops[hop] = None
        for hop in hops:
            self._flush(hop)

    def _is_relay_for(self, region: str, note: Note) -> bool:
        return region in map(self._tree.region_of, (note.sender, note.receiver))

    def _accept(self, origin: str, batch: Batch) -> Awaitable[bool] | None:
        """Take in the notes for this group, and pass on the others."""
        own, mine, passing = self._homes.group, list[Note](), list[Note]()
        for note in batch.notes:
            is_vouched = group_of(note.sender) == origin or self._is_relay_for(origin, note)
            if is_vouched and group_of(note.receiver) == own:
                mine.append(note)
            elif is_vouched and self._is_relay_for(own, note) and self._tree.has_edge_for(note):
                passing.append(note)
            else:
                self._runtime.counts["quota_notes_dropped"] += 1
        self._queue(passing)
        if batch.bounced:
            vouched = (note for note in batch.bounced if self._is_relay_for(origin, note))
            mine_back = (note for note in vouched if group_of(note.sender) == own)
            self._bounce([note for note in mine_back if self._tree.has_edge_for(note)])
        return self._on_notes(mine) if mine else None

    async def _serve(self, peer: Identity, batch: Batch) -> Batch:
        homes, origin = self._homes, group_of(peer.name)
        outbox = self._outbox(origin)
        is_taken = homes.is_leader
        if is_taken and (commit := self._accept(origin, batch)):
            outbox.callers += 1
            try:
                is_taken = await asyncio.shield(commit)
            finally:
                outbox.callers -= 1
        reply = outbox.take_reply() if is_taken else None
        self._flush(origin)
        if reply is None:
            raise Elsewhere(f"{homes.rpc.name} cannot write to {homes.group}.", hint=homes.leader)
        return reply
