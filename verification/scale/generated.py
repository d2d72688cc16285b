"""The rest of a large fleet, as far as one region's real nodes can tell it from a real one.

A generated node has the product's links and streams, and no store. It accepts the links of the
fleet map. If it is an index node, it publishes its sites' changes and follows the real ones.
"""

import asyncio
import random
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial

from msgspec import Raw

from simulation.world import Process, World
from skerry.directory.beat import BEAT, BEAT_S, Answer, Dating, Question
from skerry.listing import rows
from skerry.listing.copies.index import Index
from skerry.listing.copies.site_copy import SiteCopy
from skerry.listing.indexing.provisions import HOLD_S
from skerry.listing.parts import is_in
from skerry.listing.polling.consensus import Span
from skerry.listing.polling.omissions import BUSY_EVERY_S
from skerry.listing.polling.voters import VOTE, Canvass, Electorate, Voter
from skerry.listing.protocol import (
    CONFIRM,
    NO_AGES,
    PROVIDE,
    PUSH,
    SUBSCRIBE,
    Codec,
    Provide,
    Provided,
    Subscribe,
    Subscribed,
)
from skerry.listing.rounds import BOUND_S, ROUND_S, until_next
from skerry.listing.routes import index_members
from skerry.listing.streams.publisher import Publisher
from skerry.mapper import replace
from skerry.models.servers import Server, ServerFlavor, new_id
from skerry.net.channel import encode
from skerry.net.posts import POST
from skerry.net.routes import RELAY, Relayed
from skerry.net.rpc import Rpc, any_node
from skerry.net.topology import Group, Identity, Topology, group_of
from skerry.quota.idle.gossip import SPREAD
from skerry.runtime.errors import SkerryError, Unavailable

FLAVOR = ServerFlavor("c2", "c2", 2, 2048, 20)
# Of the stated peak. A round's changes to one server travel as one.
CHANGED_ROWS_PER_S = 4000


class Surroundings:
    def __init__(
        self, world: World, topology: Topology, servers: int, projects: list[str], cut: Group
    ) -> None:
        self._world, self._topology, self._projects, self._cut = world, topology, projects, cut
        self._chance, self._electorate = random.Random(1), Electorate.of(topology)
        self._indexes = {name for r in topology.index_regions() for name in index_members(r)}
        self._servers_per_site = servers / len(topology.sites())
        self._changes_per_round = CHANGED_ROWS_PER_S * ROUND_S / len(topology.sites())

    def add(self, name: str, publishes: list[Group], follows: list[str]) -> Process:
        member, group = self._topology.member(name), self._topology.group(group_of(name))
        assert member is not None
        main = partial(self._main, publishes, follows * member.keeps_index)
        return self._world.add(Identity(group.kind, member.site, name), main).start()

    async def _main(self, sites: list[Group], follows: list[str], process: Process) -> Rpc:
        rpc = Rpc(process.runtime, process.network, self._topology)
        rpc._dialer.kept = list
        rpc._relay = partial(_relay, rpc._relay)
        rpc.serve(RELAY, rpc._relay, any_node)
        rpc.serve(BEAT, partial(_quiet_beat, {}), any_node)
        Voter(rpc, lambda: True)
        rpc.serve(SPREAD, lambda *_: asyncio.sleep(0), any_node)
        if sites or process.name in self._indexes:
            process.runtime.spawn(self._publish(rpc, sites, follows), "publish generated rows")
        await rpc.listen(process.name.replace("/", ".") + ":1")
        return rpc

    async def _publish(self, rpc: Rpc, sites: list[Group], follows: list[str]) -> None:
        clock = rpc.runtime.clock
        index, beat_at = Index(clock), clock.monotonic() + self._chance.uniform(0, ROUND_S)
        index.part = part = self._topology.index_part_at(rpc.name) if follows else None
        publisher, copies = (
            Publisher(rpc, index, Codec()),
            [SiteCopy(s.number, part) for s in sites],
        )

        async def subscribe(peer: Identity, request: Subscribe) -> Subscribed:
            nonlocal beat_at
            if request.push_in_s is not None:
                beat_at = clock.monotonic() + request.push_in_s
            reply = publisher.subscribe(peer, request)
            reply.walls = {site.number: Span(clock.wall(), clock.wall()) for site in sites}
            reply.sure_of = request.lacking
            return reply

        rpc.serve(SUBSCRIBE, subscribe, any_node)
        rpc.serve(CONFIRM, lambda *_: asyncio.sleep(0), any_node)
        rpc.serve(PROVIDE, _provide_nothing, any_node)
        rpc.receive(PUSH, lambda *_: None, any_node)
        for name in follows:
            is_index = name in self._indexes
            is_peer = is_index and self._topology.index_part_at(name) == part
            if is_peer or not is_index:
                rpc.runtime.spawn(self._follow(rpc, name, publisher.run), "follow a real node")
            if is_index and name in self._electorate.names:
                rpc.runtime.spawn(self._canvass(rpc, name), "name the cut site")
        for site, copy in zip(sites, copies, strict=True):
            made = [self._server(site) for _ in range(self._about(self._servers_per_site))]
            _put(index, copy, [server for server in made if is_in(part, server.project_id)])
        held = sum(copy.count for copy in copies) / max(len(copies) * self._servers_per_site, 1)
        changes = self._changes_per_round * (1 if part is None else held)
        while True:
            is_cut = self._cut.name in self._world.internet.isolated_sites
            heard = [copy for copy in copies if not (is_cut and copy.number == self._cut.number)]
            for copy in heard:
                count = min(self._about(changes), copy.count)
                if changed := self._chance.sample(copy.rows(), count):
                    _put(index, copy, list(map(rows.unpack, changed)))
                index.hold(copy, clock.monotonic() - self._chance.uniform(0, 0.05) * bool(follows))
            for each in [part] if follows else self._topology.index_parts():
                publisher.publish(heard, each)
            await asyncio.sleep(until_next(beat_at, clock.monotonic()))

    async def _follow(self, rpc: Rpc, name: str, run: int) -> None:
        request = Subscribe(run, [self._cut.number], part=self._topology.index_part_at(rpc.name))
        while True:
            with suppress(SkerryError):
                await rpc.call(name, SUBSCRIBE, request, BOUND_S)
            await asyncio.sleep(BOUND_S * self._chance.uniform(0.8, 1))

    async def _canvass(self, rpc: Rpc, name: str) -> None:
        asked = Canvass([self._electorate.digest], {self._cut.number: 1}, 2 * BOUND_S, False)
        while True:
            await asyncio.sleep(BUSY_EVERY_S * self._chance.uniform(1, 1.1))
            with suppress(SkerryError):
                await rpc.call(name, VOTE, asked, BOUND_S)

    def _about(self, mean: float) -> int:
        return int(mean + self._chance.random())

    def _server(self, site: Group) -> Server:
        project = self._projects[int(len(self._projects) ** self._chance.random()) - 1]
        at_ms = 1_700_000_000_000 + self._chance.getrandbits(30)
        return Server(
            id=new_id(site.number, at_ms, self._chance),
            project_id=project,
            user_id=project,
            name=f"vm-{at_ms}",
            site=site.name,
            flavor=FLAVOR,
            image_id="linux",
            status="ACTIVE",
            created_at=at_ms,
            updated_at=at_ms,
        )


async def _relay(relay: Callable[..., Awaitable[Raw]], peer: Identity, call: Relayed) -> Raw:
    """Most of its sites have no process, so it signs for their posts and bulletins."""
    is_signed = call.method in (POST.name, SPREAD.name)
    return Raw(encode(None)) if is_signed else await relay(peer, call)


async def _provide_nothing(_peer: Identity, request: Provide) -> Provided:
    """The real sites have no project of another part."""
    if request.part is None or request.held:
        raise Unavailable("A generated index has only its own sites.")
    await asyncio.sleep(0 if request.is_renewal else HOLD_S)
    return Provided(NO_AGES, [], [], [])


def _put(index: Index, copy: SiteCopy, servers: list[Server]) -> None:
    changed = tuple(rows.pack(replace(server, revision=copy.revision + 1)) for server in servers)
    index.change(copy, changed, ())
    copy.revision += 1


async def _quiet_beat(
    asked: dict[str, list[int]], peer: Identity, question: Question
) -> Answer | None:
    """As from a region that hears every home, none of which has changed anything."""
    if not question.base:
        asked[peer.name] = [cursor.origin for cursor in question.cursors]
    if (origins := asked.get(peer.name)) is None:
        return None
    await asyncio.sleep(BEAT_S)
    # Only a site is told one age for all logs.
    dating = Dating({}, [], BEAT_S / 2)
    if peer.role == "region":
        dating = Dating(dict.fromkeys(origins, (BEAT_S / 2, 0)), [])
    return Answer(question.beat + 1, BEAT_S, [], dating)
