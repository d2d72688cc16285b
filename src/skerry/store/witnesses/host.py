"""A host's part: one small file, which keeps the highest of each number that a replica has stated.

It says nothing that is not on its disk. A host that has lost the file, or cannot read it, takes a
new token, and so counts as a stranger until its site's leader names it again.

It is needed just when a replica has died, which is too late to find that its disk is full or hung.
So a watchful one rewrites the file now and then, and asks to be replaced if that goes badly.
"""

import asyncio
import logging
import math
from collections.abc import Awaitable, Callable
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from skerry.net.rpc import Rpc
from skerry.runtime import Runtime
from skerry.runtime.backoff import Backoff
from skerry.runtime.disk import Disk
from skerry.runtime.errors import Invalid, SkerryError
from skerry.store.frames import SALT_BYTES, Damaged, FrameReader, FrameWriter
from skerry.store.messages import Statement, far_name, node_of
from skerry.store.witnesses.panel import drawn, highest
from skerry.store.witnesses.polls import (
    FAR_POLL,
    HOLD_S,
    LONG_HOLD_S,
    POLL,
    Poll,
    outsiders_of,
    seat_of,
)
from skerry.store.witnesses.seals import seals_of_the_highest
from skerry.store.witnesses.steward import WATCHFUL_SEATS

log = logging.getLogger(__name__)

# No site can have this name, so it can stand beside the agent's other files.
FILE_NAME = ".replicas"
MAGIC = b"SKERRWIT"
ANSWER_MARGIN_S = 2.0
FIRST_BACKOFF_S = 0.05
MAX_BACKOFF_S = 0.5
UNFIT_PAUSE_S = 60.0
TRY_DISK_EVERY_S = 5.0
RETRY_DISK_S = 1.0
# An election waits for one write, and has about this much of its second to spare.
SLOW_WRITE_S = 0.25
MAX_SLOW_WRITES = 3
HUNG_WRITE_S = 2.0

# Whether this machine also runs one of the site's nodes; None if that cannot be told just now.
RunsANode = Callable[[], Awaitable[bool | None]]


class _File(msgspec.Struct, frozen=True, array_like=True):
    owner: str
    token: str
    stored: Statement = Statement()


_FILE = msgspec.msgpack.Decoder(_File)


def merged(stored: Statement, told: Statement) -> Statement:
    """Witnesses are told of a later set only once the end of the earlier one has committed."""
    if told.since != stored.since:
        return told if told.since > stored.since else stored
    return replace(
        stored,
        term=max(stored.term, told.term),
        incarnations=highest(stored.incarnations, told.incarnations),
        left_out=highest(stored.left_out, told.left_out),
        seals=seals_of_the_highest(stored, told),
    )


def files_of(hosts: list[str]) -> dict[str, str]:
    """Those of an agent's hosts that offer to be witnesses, and each one's file.

    Only a lab's agent has several. They share one disk, so only as many offer as a site needs.
    """
    offered = dict.fromkeys([*hosts[:2], *hosts[-2:]])
    return {host: f"{FILE_NAME}-{n}" if n else FILE_NAME for n, host in enumerate(offered)}


class ReplicaWitness:
    def __init__(
        self,
        rpc: Rpc,
        disk: Disk,
        directory: Callable[[], str],
        runs_a_node: RunsANode | None = None,
        host: str = "",
        file_name: str = FILE_NAME,
        site: str = "",
        runtime: Runtime | None = None,
    ) -> None:
        """`directory` gives the data directory's identity, which changes if it proves a copy."""
        self._host, self._file_name = host or rpc.name, file_name
        self._rpc, self._disk, self._directory = rpc, disk, directory
        self._site, self.runtime = site or rpc.site, runtime or rpc.runtime
        self._file = _File("", "")
        self._runs_a_node = runs_a_node
        self._storing = asyncio.Lock()
        self._polled: set[str] = set()
        # The latest seats that were drawn from, and those drawn.
        self._watchful: tuple[tuple[str, ...], list[str]] = (), []
        self._has_news = asyncio.Event()
        # In a row. A write that fails counts as the most.
        self._slow_writes = 0
        self._writing_since = math.inf
        rpc.topology.watch(lambda _: self._has_news.set())

    @property
    def is_seated(self) -> bool:
        return seat_of(self._name(), self._file.token) in self._file.stored.seats

    @property
    def _is_resting(self) -> bool:
        seats, own = self._file.stored.seats, seat_of(self._name(), self._file.token)
        if len(seats) > WATCHFUL_SEATS and seats is not self._watchful[0]:
            self._watchful = seats, drawn(seats, WATCHFUL_SEATS)
        return len(seats) > WATCHFUL_SEATS and own in seats and own not in self._watchful[1]

    async def run(self) -> None:
        backoff, self._polled = self._backoff(), set()
        self._file = await self._load() or self._blank()
        self.runtime.spawn(self._keep_trying_the_disk(), "try the witness's disk")
        while True:
            self._has_news.clear()
            # Its disk would go back together with that node's, and so prove nothing about it.
            runs_a_node = await self._runs_a_node() if self._runs_a_node else False
            if runs_a_node:
                async with self._storing:
                    self._file = self._blank()
            if self._is_seated():
                self._attend_every_node()
                await self._has_news.wait()
            elif runs_a_node is False:
                await self._exchange(None, 0, backoff)
            else:
                await asyncio.sleep(UNFIT_PAUSE_S)

    def look_again(self) -> None:
        """Its machine may have begun to run a node."""
        self._has_news.set()

    async def _keep_trying_the_disk(self) -> None:
        while True:
            is_in_doubt = 0 < self._slow_writes < MAX_SLOW_WRITES
            await asyncio.sleep(RETRY_DISK_S if is_in_doubt else TRY_DISK_EVERY_S)
            if self._slow_writes or (self._polled and not self._is_resting):
                async with self._storing:
                    with suppress(OSError):
                        await self._write(self._file)

    def _has_disk_trouble(self) -> bool:
        writing_s = self.runtime.clock.monotonic() - self._writing_since
        return self._slow_writes >= MAX_SLOW_WRITES or writing_s > HUNG_WRITE_S

    def _nodes(self) -> list[str]:
        """The third voter of a hub of two may be at any node of its parent."""
        topology, site = self._rpc.topology, self._site
        own = list(filter(topology.member, topology.names_in(site)))
        is_pair = len(own) == 2 and self._rpc.identity.role == "site"
        return own + [far_name(site, node) for node in outsiders_of(topology, site) if is_pair]

    def _attend_every_node(self) -> None:
        for node in self._nodes():
            if node not in self._polled:
                self._polled.add(node)
                self.runtime.spawn(self._attend(node), "witness a replica")

    async def _attend(self, node: str) -> None:
        nonce, backoff = 0, self._backoff()
        while self._is_seated() and (self._rpc.topology.member(node) or node in self._nodes()):
            nonce = await self._exchange(node, nonce, backoff)
        self._polled.remove(node)
        self._has_news.set()

    async def _exchange(self, node: str | None, nonce: int, backoff: Backoff) -> int:
        """With that node, or else the leader. Returns the nonce of its last stored question."""
        rpc = self._rpc
        host = "" if self._name() == rpc.name else self._host
        file, rests = self._file, self._is_resting
        poll = Poll(file.token, file.stored, nonce, self._has_disk_trouble(), host, rests)
        within_s = (LONG_HOLD_S if rests or not node else HOLD_S) + ANSWER_MARGIN_S
        try:
            if node and (keeper := node_of(node)):
                asked = await rpc.call(keeper, FAR_POLL, (self._site, poll), within_s)
            elif node:
                asked = await rpc.call(node, POLL, poll, within_s)
            else:
                asked = await rpc.call_group(self._site, POLL, poll, within_s)
            backoff.reset()
            if asked:
                await self._store(asked[1])
                return asked[0]
        except SkerryError:
            await backoff.pause()
        except OSError as error:
            log.warning("cannot be a witness of %s for now: %s", self._site, error)
            await asyncio.sleep(UNFIT_PAUSE_S if node is None else MAX_BACKOFF_S + HOLD_S)
        return nonce

    async def _store(self, told: Statement) -> None:
        async with self._storing:
            file = replace(self._file, stored=merged(self._file.stored, told))
            if file != self._file:
                await self._write(file)
                self._file = file

    async def _write(self, file: _File) -> None:
        writer = FrameWriter(self.runtime.secret_bytes(SALT_BYTES))
        began = self._writing_since = self.runtime.clock.monotonic()
        try:
            await self._disk.replace(self._file_name, [writer.header(MAGIC), writer.frame(file)])
        except OSError:
            self._slow_writes = MAX_SLOW_WRITES
            raise
        finally:
            self._writing_since = math.inf
        is_slow = self.runtime.clock.monotonic() - began > SLOW_WRITE_S
        self._slow_writes = self._slow_writes + 1 if is_slow else 0

    async def _load(self) -> _File | None:
        try:
            if self._file_name in await self._disk.names():
                data = await self._disk.read(self._file_name)
                file = FrameReader(MAGIC, data).next(_FILE)
                # The last process may have died before the file's new name was synced.
                await self._disk.replace(self._file_name, [data])
                return file
        except (OSError, Damaged, Invalid) as error:
            log.warning("cannot use what it witnessed of %s: %s", self._site, error)
        return None

    def _is_seated(self) -> bool:
        if self._file.owner != self._owner():
            self._file = self._blank()
        return self.is_seated

    def _name(self) -> str:
        """A leader of 0.7.0 seats a lab's agent under the agent's own name."""
        agent = self._rpc.name
        return agent if seat_of(agent, self._file.token) in self._file.stored.seats else self._host

    def _owner(self) -> str:
        return f"{self._site} {self._directory()}"

    def _blank(self) -> _File:
        return _File(self._owner(), self.runtime.secret_bytes(8).hex())

    def _backoff(self) -> Backoff:
        return Backoff(self.runtime.random, FIRST_BACKOFF_S, MAX_BACKOFF_S)
