"""An in-memory network whose links behave like TCP connections, and worse on request.

A cut holds frames back rather than dropping them, since a kernel keeps retransmitting: what was
sent into a partition may arrive after the heal, even if its sender has given up or died. A datagram
is simply lost.
"""

import asyncio
import errno
import hashlib
import random
import zlib
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from functools import cached_property

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from simulation.world.loop import Loop, Timeline
from skerry.native import answer_by_reflex
from skerry.net.channel import MESSAGE
from skerry.net.topology import Identity

LAN_DELAY_S = 0.0001
RETRANSMIT_S = 0.2
HANDSHAKE_ROUND_TRIPS = 2
# Of IP, TCP and TLS.
HEADER_BYTES = 74


def certified_key(name: str, generation: int = 0) -> Ed25519PrivateKey:
    seed = hashlib.sha256(f"{name} {generation}".encode()).digest()
    return Ed25519PrivateKey.from_private_bytes(seed)


AUTHORITY_KEY = certified_key("authority")


@dataclass
class Weather:
    """The chance that each frame meets each mishap."""

    retransmit: float = 0.0
    # TCP itself never does the next three, but a reconnection can, so protocols must cope.
    drop: float = 0.0
    reorder: float = 0.0
    repeat: float = 0.0  # One-way messages only: a repeated call is its caller's decision.
    reset: float = 0.0
    longest_delay_s: float = 0.5

    def __post_init__(self) -> None:
        self.any = self.retransmit + self.drop + self.reorder + self.repeat + self.reset


class Internet:
    def __init__(self, timeline: Timeline, chance: random.Random) -> None:
        self.timeline, self.chance = timeline, chance
        self.weather = Weather()
        self.round_trip_s: Callable[[str, str], float] = lambda one_site, other_site: 0.03
        self.frames = 0
        self.digest = 0
        # Called with the sender, the receiver and the frame, as each frame is sent.
        self.tap: Callable[[Identity, Identity, bytes], None] | None = None
        self.listeners: dict[str, tuple[SimulatedNetwork, Callable[[End], None]]] = {}
        self.datagram_ports: dict[str, tuple[SimulatedNetwork, Callable[[bytes], bool]]] = {}
        # Their firewalls pass only TCP.
        self.sites_without_udp: set[str] = set()
        self.blocked: set[tuple[str, str]] = set()
        self.isolated_sites: set[str] = set()
        self.unpowered: set[str] = set()
        # What a site's link to the WAN carries each way, in bytes a second, if it is thin.
        self.thin_sites: dict[str, float] = {}
        self._free_at: dict[tuple[str, str], float] = {}
        self.ends: dict[End, None] = {}
        self._waiting: list[Callable[[], None]] = []

    def block(self, senders: Iterable[str], receivers: Iterable[str]) -> None:
        """Cut one direction between processes."""
        receivers = list(receivers)
        self.blocked.update((a, b) for a in senders for b in receivers if a != b)

    def partition(self, one_side: Iterable[str], other_side: Iterable[str]) -> None:
        one_side, other_side = list(one_side), list(other_side)
        self.block(one_side, other_side)
        self.block(other_side, one_side)

    def heal(self) -> None:
        self.blocked.clear()
        self.isolated_sites.clear()
        self.retransmit()

    def reset_links(self, name: str) -> None:
        """Break a process's connections, and lose whatever is on its way."""
        for end in self._ends_of(name):
            end.reset()

    def swallow_links(self, name: str) -> None:
        """Silently kill a process's connections for good. New ones work."""
        for end in self._ends_of(name):
            end.swallowed = end.other.swallowed = True

    def passes(self, sender: Identity, receiver: Identity) -> bool:
        if self.blocked and (sender.name, receiver.name) in self.blocked:
            return False
        if self.unpowered and receiver.name in self.unpowered:
            return False
        isolated = self.isolated_sites
        return not isolated or (
            sender.site == receiver.site
            or (sender.site not in isolated and receiver.site not in isolated)
        )

    def delay_s(self, one: Identity, other: Identity) -> float:
        if one.site == other.site or not one.site or not other.site:
            return LAN_DELAY_S
        return self.round_trip_s(one.site, other.site) / 2

    def widen(self, site: str) -> None:
        """What is on its thin link already still takes its time."""
        self.thin_sites.pop(site, None)

    def queue_s(self, sender: Identity, receiver: Identity, size_bytes: int) -> float:
        """Puts that many bytes on the thin links between two sites, and says how long they take."""
        now = through_at = self.timeline.now
        if sender.site and receiver.site and sender.site != receiver.site:
            for link in (sender.site, "out"), (receiver.site, "in"):
                if bytes_per_s := self.thin_sites.get(link[0]):
                    start_at = max(now, self._free_at.get(link, now))
                    self._free_at[link] = start_at + (size_bytes + HEADER_BYTES) / bytes_per_s
                    through_at = max(through_at, self._free_at[link])
        return through_at - now

    def when_changed(self, retry: Callable[[], None]) -> None:
        self._waiting.append(retry)

    def retransmit(self) -> None:
        waiting, self._waiting = self._waiting, []
        for retry in waiting:
            self.timeline.after(self.chance.uniform(0, self.weather.longest_delay_s), retry)

    def _ends_of(self, name: str) -> list["End"]:
        return [end for end in self.ends if end.owner.identity.name == name]


class End:
    """One end of a connection. A frame of None closes it."""

    other: "End"
    backlog_bytes = 0

    def __init__(self, owner: "SimulatedNetwork", peer: Identity) -> None:
        self.owner, self.peer = owner, peer
        self.began_at = owner.loop.time()
        self.closed = False
        self.swallowed = False
        self.reflex: list[bytes] = []
        self._internet = owner.internet
        self._delay_s = owner.internet.delay_s(owner.identity, peer)
        self._last_arrival = 0.0
        self._held: list[bytes | None] = []
        self._early: list[bytes | None] = []
        self._on_frame: Callable[[bytes], None] | None = None
        self._on_close: Callable[[], None] | None = None
        self._internet.ends[self] = None

    def start(self, on_frame: Callable[[bytes], None], on_close: Callable[[], None]) -> None:
        self._on_frame, self._on_close = on_frame, on_close
        if self.closed:
            self.owner.loop.call_soon(on_close)
        for frame in self._early:
            self.owner.loop.call_soon(self._receive, frame)

    def send(self, frame: bytes) -> None:
        if self.closed:
            return
        internet = self._internet
        internet.frames += 1
        internet.digest = zlib.crc32(frame, internet.digest)
        if internet.tap is not None:
            internet.tap(self.owner.identity, self.peer, frame)
        self._transmit(bytes(frame))

    def close(self) -> None:
        if not self.closed:
            self._transmit(None)
            self._end()

    def reset(self) -> None:
        self.swallowed = self.other.swallowed = True
        self._end()
        self.other._end()

    def vanish(self) -> None:
        """The machine lost power, so its kernel neither says goodbye nor retransmits."""
        self._held.clear()
        self._end()

    def _end(self) -> None:
        if not self.closed:
            self.closed = True
            del self._internet.ends[self]
            if self._on_close is not None:
                self.owner.loop.call_soon(self._on_close)

    def _transmit(self, frame: bytes | None) -> None:
        internet, other = self._internet, self.other
        if self.swallowed:
            return
        if self._held or not internet.passes(self.owner.identity, self.peer):
            if not self._held:
                internet.when_changed(self._release)
            return self._held.append(frame)
        if other.closed:
            if frame is not None:
                other._transmit(None)
            return
        delay_s = self.owner.transit_s(self.peer, self._delay_s, frame)
        weather = internet.weather
        if weather.any and frame is not None and (luck := internet.chance.random()) < weather.any:
            late_s = delay_s + internet.chance.random() ** 3 * weather.longest_delay_s
            if (luck := luck - weather.drop) < 0:
                return
            if (luck := luck - weather.reset) < 0:
                return self.reset()
            if (luck := luck - weather.reorder) < 0:
                other.owner.loop.after(late_s, other._receive, frame)
                return
            if luck >= weather.repeat:
                delay_s += RETRANSMIT_S + 2 * self._delay_s
            elif frame[1:2] == bytes([MESSAGE]):
                other.owner.loop.after(late_s, other._receive, frame)
        now = internet.timeline.now
        self._last_arrival = max(self._last_arrival + 1e-9, now + delay_s)
        other.owner.loop.after(self._last_arrival - now, other._receive, frame)

    def _release(self) -> None:
        held, self._held = self._held, []
        for frame in held:
            self._transmit(frame)

    def _receive(self, frame: bytes | None) -> None:
        if self.closed:
            return
        if self._on_frame is None:
            self._early.append(frame)
        elif frame is None:
            self._end()
        elif answer := answer_by_reflex(self.reflex, frame):
            self.send(answer)
        else:
            self._on_frame(frame)


class SimulatedNetwork:
    """One life of one process on the network."""

    def __init__(self, internet: Internet, identity: Identity, loop: Loop) -> None:
        self.internet, self.identity, self.loop = internet, identity, loop

    async def listen(self, address: str, accept: Callable[[End], None]) -> None:
        self.internet.listeners[address] = (self, accept)

    async def connect(self, address: str) -> End:
        connected: asyncio.Future[End] = self.loop.create_future()
        self.loop.timeline.after(LAN_DELAY_S, self._knock, address, connected)
        try:
            return await connected
        except asyncio.CancelledError:
            if connected.done() and not connected.cancelled() and not connected.exception():
                connected.result().close()
            raise

    @cached_property
    def key(self) -> Ed25519PrivateKey:
        return certified_key(self.identity.name, self.identity.generation)

    @cached_property
    def authority_keys(self) -> list[bytes]:
        return [AUTHORITY_KEY.public_key().public_bytes_raw()]

    @cached_property
    def credential(self) -> bytes:
        return msgspec.msgpack.encode(self.identity)

    def holder_of(self, credential: bytes) -> tuple[Identity, Ed25519PublicKey]:
        holder = msgspec.msgpack.decode(credential, type=Identity)
        return holder, certified_key(holder.name, holder.generation).public_key()

    def listen_for_datagrams(self, address: str, take: Callable[[bytes], bool]) -> None:
        self.internet.datagram_ports[address] = (self, take)

    def send_datagram(self, address: str, datagram: bytes) -> None:
        internet = self.internet
        if address not in internet.datagram_ports:
            return
        receiver, take = internet.datagram_ports[address]
        here, there = self.identity, receiver.identity
        if not internet.passes(here, there) or internet.sites_without_udp & {here.site, there.site}:
            return
        weather, chance = internet.weather, internet.chance.random
        delay_s = self.transit_s(there, internet.delay_s(here, there), datagram)
        late_s = delay_s + chance() ** 3 * weather.longest_delay_s
        if (luck := chance() - weather.drop - weather.retransmit) < 0:
            return
        if luck < weather.reorder + weather.repeat:
            receiver.loop.after(late_s, take, datagram)
        if luck >= weather.reorder:
            receiver.loop.after(delay_s, take, datagram)

    def transit_s(self, peer: Identity, one_way_s: float, data: bytes | None) -> float:
        """From now, for what this process is sending."""
        internet = self.internet
        delay_s = one_way_s * (1 + 0.2 * internet.chance.random())
        if internet.thin_sites and data:
            delay_s += internet.queue_s(self.identity, peer, len(data))
        if thread := self.loop.thread:
            delay_s += thread.running_s()
        return delay_s

    def disconnect(self, *, silently: bool) -> None:
        for end in [end for end in self.internet.ends if end.owner is self]:
            if silently:
                end.vanish()
            else:
                end.close()

    def _knock(self, address: str, connected: "asyncio.Future[End]") -> None:
        internet = self.internet
        if connected.done() or not self.loop.alive:
            return
        if address not in internet.listeners:
            return _refuse(connected)
        server, accept = internet.listeners[address]
        here, there = self.identity, server.identity
        if not (internet.passes(here, there) and internet.passes(there, here)):
            return internet.when_changed(lambda: self._knock(address, connected))
        one_way_s = internet.delay_s(here, there)
        if server.loop.alive:
            handshake_s = (2 * HANDSHAKE_ROUND_TRIPS - 1) * one_way_s
            server.loop.after(handshake_s, server._accept, self, accept, connected, one_way_s)
            self.loop.after(handshake_s + one_way_s, server._reset_if_killed, connected)
        else:
            self.loop.after(2 * one_way_s, _refuse, connected)

    def _reset_if_killed(self, connected: "asyncio.Future[End]") -> None:
        """The kernel of a process that was killed during a handshake still answers for it."""
        if not self.loop.alive and self.identity.name not in self.internet.unpowered:
            _refuse(connected)

    def _accept(
        self,
        client: "SimulatedNetwork",
        accept: Callable[[End], None],
        connected: "asyncio.Future[End]",
        one_way_s: float,
    ) -> None:
        if connected.done() or not client.loop.alive:
            return
        ours, theirs = End(self, client.identity), End(client, self.identity)
        ours.other, theirs.other = theirs, ours
        client.loop.after(one_way_s, _hand_over, connected, theirs)
        accept(ours)


def _refuse(connected: "asyncio.Future[End]") -> None:
    if not connected.done():
        connected.set_exception(ConnectionRefusedError(errno.ECONNREFUSED, "Connection refused"))


def _hand_over(connected: "asyncio.Future[End]", end: End) -> None:
    if connected.done():
        end.close()
    else:
        connected.set_result(end)
