"""A parent's node: it opens a hub's far replica when that is first addressed, and closes idle ones.

The files are `hub-N.*` in its data directory, where N is the hub's number. They stay until the hub
is retired, as they may be the last copy. So a former parent serves its replica for as long as the
hub still counts on it.
"""

import asyncio
import dataclasses
import logging
import re
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from typing import Any

from skerry.hubs.far_replica import FarReplica
from skerry.hubs.far_state import FarFiles
from skerry.hubs.protocol import (
    COMPARE,
    FAR_CALLS,
    FAR_PIECE,
    HOLDING,
    IF_THERE,
    TO_HUB,
    TO_PARENT,
    Gaps,
    Holding,
    Letter,
    Lost,
)
from skerry.net.rpc import Rpc, operators
from skerry.net.topology import Group, Identity, group_of
from skerry.runtime import Runtime
from skerry.runtime.disk import BootMemory, Disk, PrefixedDisk
from skerry.runtime.errors import Forbidden, NotFound, Unavailable, cause_of
from skerry.runtime.repeating import repeat
from skerry.store.messages import Config, Survey, SurveyReply
from skerry.store.witnesses.polls import FAR_POLL, HOLD_S, POLL, Poll

log = logging.getLogger(__name__)

IDLE_S = 120.0
REOPEN_AFTER_S = 10.0
SETTLE_POLL_S = 0.02
_SET_ASIDE = re.compile(r"set-aside-(\d+)-(\d+)-(\d+)")
_LOG_FILE = re.compile(r"hub-(\d+)\.log-\d+")


@dataclass
class _Guest:
    disk: Disk
    used_at: float
    # Held while its files are opened, closed or set aside.
    turn: asyncio.Lock = field(default_factory=asyncio.Lock)
    replica: FarReplica | None = None
    runtime: Runtime | None = None
    opens_at: float = 0.0


class Hosting:
    def __init__(self, rpc: Rpc, disk: Disk, boot_memory: BootMemory) -> None:
        self._rpc, self._disk, self._boot_memory = rpc, disk, boot_memory
        self._runtime, self._now = rpc.runtime, rpc.runtime.clock.monotonic
        self._guests: dict[str, _Guest] = {}
        # The numbers of the hubs that have files here, once the disk has been listed.
        self._stored: set[int] | None = None
        self._has_guests = asyncio.Event()
        rpc.receive(TO_PARENT, self._take, self._is_own_hub)
        rpc.receive(IF_THERE, self._take_if_there, self._is_own_hub)
        rpc.serve(COMPARE, self._compare, self._is_own_hub)
        rpc.serve(HOLDING, self._holding, self._is_own_hub_or_operator)
        for name, method in FAR_CALLS.items():
            allow = self._is_own_hub_or_operator if method is FAR_PIECE else operators
            rpc.serve(method, partial(self._answer, name), allow)
        rpc.serve(FAR_POLL, self._poll, rpc.own_group)
        rpc.on_disconnect(self._lose)
        self._runtime.gauges["far_replicas"] = lambda: len(self.replicas)
        self._runtime.keep("tidy far replicas", self._keep_tidy)

    @property
    def replicas(self) -> dict[str, FarReplica]:
        return {hub: guest.replica for hub, guest in self._guests.items() if guest.replica}

    def _is_own_hub(self, peer: Identity) -> bool:
        hub = self._rpc.topology.find(group_of(peer.name)) if peer.role == "site" else None
        return hub is not None and (self._rpc.site in hub.parents or self._has_files(hub))

    def _is_own_hub_or_operator(self, peer: Identity) -> bool:
        return operators(peer) or self._is_own_hub(peer)

    def _has_files(self, hub: Group) -> bool:
        return hub.number in (self._stored or ())

    def _hub(self, peer: Identity, name: str) -> Group:
        if not (operators(peer) or name == group_of(peer.name)):
            raise Forbidden("A hub may ask only about itself.")
        if self._stored is None:
            raise Unavailable(f"{self._rpc.name} has yet to read its data directory.")
        if not (hub := self._rpc.topology.group(name)).parent:
            raise NotFound(f"{name} is no hub.")
        return hub

    def _guest(self, hub: Group) -> _Guest:
        if (guest := self._guests.get(hub.name)) is None:
            disk = PrefixedDisk(self._disk, f"hub-{hub.number}.")
            guest = self._guests[hub.name] = _Guest(disk, 0.0)
            self._has_guests.set()
        guest.used_at = self._now()
        return guest

    def _take(self, peer: Identity, letter: Letter) -> None:
        hub = self._rpc.topology.group(group_of(peer.name))
        if (guest := self._guest(hub)).replica:
            guest.replica.take(peer, letter)
        elif self._stored is not None and not guest.turn.locked() and self._now() >= guest.opens_at:
            self._runtime.spawn(self._open_for(hub, peer, letter), "open a far replica")

    def _take_if_there(self, peer: Identity, letter: Letter) -> None:
        """A new replica would go on to copy the hub's whole state."""
        if self._has_files(self._rpc.topology.group(group_of(peer.name))):
            self._take(peer, letter)
        elif self._stored is not None and type(asked := letter[1]) is Survey:
            known, nonce = asked.incarnations, asked.nonce
            nothing = SurveyReply(asked.term, known, nonce, (0, 0), Config(), False, True)
            self._rpc.send(peer.name, TO_HUB, ("", nothing))

    async def _open_for(self, hub: Group, peer: Identity, letter: Letter) -> None:
        with suppress(Unavailable):
            (await self._open(hub)).take(peer, letter)

    async def _open(self, hub: Group) -> FarReplica:
        async with (guest := self._guest(hub)).turn:
            if guest.replica is None and self._now() >= guest.opens_at:
                assert self._stored is not None
                self._stored.add(hub.number)
                fail = partial(self._fail, hub.name, guest)
                guest.runtime = runtime = dataclasses.replace(
                    self._runtime, crash=fail, counts=Counter(), gauges={}, _tasks={}
                )
                memory = self._boot_memory.part(hub.number)
                files = FarFiles(runtime, guest.disk, memory, hub.name)
                try:
                    guest.replica = FarReplica(self._rpc, runtime, hub, files, await files.load())
                except OSError as error:
                    log.error("cannot open the replica of %s: %s", hub.name, cause_of(error))
                    guest.opens_at = self._now() + REOPEN_AFTER_S
                except Exception as error:
                    fail(error)
            if guest.replica is None:
                raise Unavailable(f"{self._rpc.name} cannot run its replica of {hub.name}.")
            return guest.replica

    def _fail(self, hub: str, guest: _Guest, error: BaseException) -> None:
        """What would end a node ends only this replica."""
        guest.opens_at = self._now() + REOPEN_AFTER_S
        if guest.replica:
            guest.replica.withdraw("it has failed")
        self._runtime.spawn(self._close_in_turn(guest), "close a far replica")
        self._runtime.report_bug(error, f"the replica of {hub}")

    async def _close_in_turn(self, guest: _Guest) -> None:
        async with guest.turn:
            await self._close(guest)

    async def _close(self, guest: _Guest) -> None:
        replica, runtime, guest.replica, guest.runtime = guest.replica, guest.runtime, None, None
        if replica and runtime:
            replica.withdraw("it is closing")
            # Its last write must not land on files that another replica has opened.
            while replica.is_writing and not replica.raft.disk_is_failing():
                await asyncio.sleep(SETTLE_POLL_S)
            await runtime.stop()

    def _lose(self, member: str) -> None:
        if (guest := self._guests.get(group_of(member))) and guest.replica:
            guest.replica.lose(member)

    async def _answer(self, method: str, peer: Identity, carried: tuple[str, Any]) -> Any:
        name, request = carried
        if not self._has_files(hub := self._hub(peer, name)):
            raise Unavailable(f"{self._rpc.name} has no replica of {name}.")
        return await (await self._open(hub)).wire.handlers[method](peer, request)

    async def _poll(self, peer: Identity, asked: tuple[str, Poll]) -> Any:
        """A witness does not know which node has the replica, and so opens none."""
        if (guest := self._guests.get(asked[0])) and guest.replica:
            return await guest.replica.wire.handlers[POLL.name](peer, asked[1])
        return await asyncio.sleep(HOLD_S)

    async def _holding(self, peer: Identity, name: str) -> Holding:
        hub = self._hub(peer, name)
        kept = tuple(f"hub-{hub.number}.{match[0]}" for match in await self._set_aside(hub))
        if not self._has_files(hub):
            return Holding((0, 0), kept)
        held = (await self._open(hub)).raft.log
        return Holding(held.position, kept, held.config.turn)

    async def _compare(self, peer: Identity, gaps: Gaps) -> Lost | None:
        """The file's name has the answer, so that a repeat gets it too."""
        if self._has_files(hub := self._hub(peer, group_of(peer.name))):
            await self._open(hub)
            async with (guest := self._guest(hub)).turn:
                await self._set_aside_if_lost(hub, guest, gaps)
        lost = (Lost(int(m[1]), (int(m[2]), int(m[3]))) for m in await self._set_aside(hub))
        return max((each for each in lost if each.gap_end in dict(gaps).values()), default=None)

    async def _set_aside_if_lost(self, hub: Group, guest: _Guest, gaps: Gaps) -> None:
        if guest.replica is None:
            raise Unavailable(f"{self._rpc.name} is closing its replica of {hub.name}.")
        last = guest.replica.raft.log.position
        if end := next((end for start, end in gaps if start < last < (end, 0)), None):
            name = f"set-aside-{end}-{last[0]}-{last[1]}"
            try:
                await guest.disk.replace(name, await guest.replica.compaction.whole_backup())
                await self._remove(hub, guest)
            except OSError as error:
                raise Unavailable(f"{self._rpc.name} cannot write: {cause_of(error)}.") from None
            log.error("%s went on without what is now hub-%d.%s", hub.name, hub.number, name)

    async def _set_aside(self, hub: Group) -> list[re.Match[str]]:
        names = await PrefixedDisk(self._disk, f"hub-{hub.number}.").names()
        return list(filter(None, map(_SET_ASIDE.fullmatch, sorted(names))))

    async def _remove(self, hub: Group, guest: _Guest) -> None:
        """Logs go first, as one without its snapshot counts as damage."""
        assert self._stored is not None
        await self._close(guest)
        for name in sorted(await guest.disk.names()):
            if name.startswith(("log-", "snapshot-")):
                await guest.disk.remove(name)
        self._stored.discard(hub.number)

    async def _keep_tidy(self) -> None:
        matches = map(_LOG_FILE.fullmatch, await self._disk.names())
        self._stored = {int(match[1]) for match in matches if match}
        if not self._stored:
            await self._has_guests.wait()
        await repeat(self._runtime, "tidy far replicas", self._tidy, every_s=IDLE_S / 4)

    async def _tidy(self) -> None:
        assert self._stored is not None
        for guest in list(self._guests.values()):
            if self._now() - guest.used_at > IDLE_S:
                await self._close_in_turn(guest)
        for hub in map(self._rpc.topology.site_by_number, sorted(self._stored)):
            if hub and hub.retired:
                async with (guest := self._guest(hub)).turn:
                    await self._remove(hub, guest)
