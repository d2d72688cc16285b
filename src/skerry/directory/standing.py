"""Whether this node may answer from its copy of the directory, and who answers while it may not.

The copy is level while two things hold. A quorum confirmed the replica a moment ago: a heartbeat
would not do, as a woken process reads old ones. And since the group last began to work after a
break, the copy has caught up with the regions, or has found that it is cut off from them. Behind a
backlog, it has caught up once it has the previews, which hold all that ends access. But
they lack deletions that were trimmed, and `missed_deletions.py` says when that counts.

Otherwise a question goes to a witness: another member of the group, or a region's, that is level.
A node that is only short of CPU asks none.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from typing import TypeVar

from skerry.directory import log
from skerry.directory.acceptance import Acceptance
from skerry.directory.missed_deletions import MissedDeletions
from skerry.directory.nearby import (
    LOOK_TIMEOUT_S,
    NEXT_AFTER_S,
    first_answer,
    look_around,
    other_regions,
    unfenced,
)
from skerry.directory.placement import home_of
from skerry.mapper import Homes, Reader
from skerry.mapper.ages import some_of
from skerry.models.recovery import Recovery
from skerry.net.rpc import HEDGE_AFTER_S, Method, any_node
from skerry.net.topology import Identity, Topology
from skerry.recovery import Resource
from skerry.runtime.errands import deadline_within, errand, time_left
from skerry.runtime.errors import SkerryError, Unavailable

Request = TypeVar("Request")
Reply = TypeVar("Reply")

TRUST_S = 1.0
"""How long a confirmation counts. It is part of the 5 s in which a change shows everywhere."""
PATIENCE_S = 5.0
"""How long a request waits for the copy to be level: an election, and then a look at a region."""
TRANSFERS_PATIENCE_S = 25.0
"""A transfer would have to begin again, so it waits for as long as its client is likely to."""
REGIONS_TO_ASK = 3
NO_HEADWAY_S = 5.0
BACKLOG_AFTER_S = 3.0
"""How long a look waits for every entry, before previews will do."""
POLL_S = 0.02

DIRECTORY = Resource("directory's changes")


class Standing:
    """A worker's is always level, as it is left a request only while its node's is."""

    def __init__(self, homes: Homes) -> None:
        self._homes, self._replica, self._now = homes, homes.replica, homes.runtime.clock.monotonic
        self._confirmed_from = self._looked_from = -math.inf
        self._looked_in_epoch = 0
        self._is_renewing = False
        # A worker sets this to its node's last word.
        self.is_node_level: Callable[[], bool] = self.is_level
        self._must_look, self._missed = asyncio.Event(), MissedDeletions(homes)
        if not homes.is_worker:
            self._replica.on_resuming(self._must_look.set)
            homes.watch(Recovery, self._look_afresh)
            homes.runtime.keep("catch up with the regions", self._look_when_due)
        self.acceptance = Acceptance(homes)

    def is_level(self) -> bool:
        return self._homes.is_worker or (self._age_s() <= TRUST_S and self.has_looked())

    def is_level_for_errand(self) -> bool:
        """As of the request's arrival, so that one on a slow node needs just one confirmation."""
        if self.is_level():
            return True
        waited_s = max(0.0, self._now() - errand.get().began_at)
        return self._age_s() - waited_s <= TRUST_S and self.has_looked()

    def renew(self) -> None:
        """Confirm ahead of time, so that a busy node's requests never wait for it."""
        if not (self._homes.is_worker or self._is_renewing) and self._age_s() > TRUST_S / 2:
            with suppress(SkerryError):
                self._is_renewing = True
                return self._replica.after_sync(partial(self._renewed, self._now()), PATIENCE_S)
            self._is_renewing = False

    async def confirm(self) -> None:
        """Return once the copy is level, or raise Unavailable."""
        if self.is_level_for_errand():
            return self.renew()
        homes, asked_at = self._homes, self._now()
        deadline = deadline_within(homes.runtime.clock, PATIENCE_S)
        await homes.sync(PATIENCE_S)
        self._confirmed_from = max(self._confirmed_from, asked_at)
        while not self.has_looked():
            if self._now() >= deadline:
                raise _behind(homes.group)
            await asyncio.sleep(POLL_S)

    async def await_level(self) -> None:
        """For a transfer under way, which outlasts the confirmation that let it begin."""
        homes = self._homes
        deadline = deadline_within(homes.runtime.clock, TRANSFERS_PATIENCE_S)
        while not self.is_node_level():
            if self._now() >= deadline:
                raise _behind(homes.group)
            with suppress(SkerryError):
                await homes.sync(PATIENCE_S)
            await asyncio.sleep(POLL_S)

    def require_remembered(self, account_id: str) -> None:
        """Before a login. A restored site may have forgotten any change to a user or project."""
        homes = self._homes
        if unheard := awaited_for(homes.local, homes.topology, account_id):
            raise Unavailable(
                f"{homes.group} was restored from a backup and has not reached {some_of(unheard)} "
                "since, so it cannot tell whether this access was ended. Log in at another site."
            )

    def serve(
        self,
        question: Method[Request, Reply],
        answer: Callable[[Identity, Request], Awaitable[Reply]],
    ) -> None:
        async def once_level(peer: Identity, request: Request) -> Reply:
            await self.confirm()
            if peer.name != self._homes.rpc.name and _has_forgotten(self._homes):
                raise Unavailable(f"{self._homes.group} was restored, and is catching up.")
            return await answer(peer, request)

        self._homes.rpc.serve(question, once_level, any_node)

    async def ask(self, question: Method[Request, Reply], request: Request) -> Reply:
        """The answer of this node or of a witness, whichever is level first."""
        homes, rpc = self._homes, self._homes.rpc
        timeout_s = time_left(homes.runtime.clock, PATIENCE_S + NEXT_AFTER_S)
        call = partial(rpc.call_group, method=question, request=request, timeout_s=timeout_s)
        attempts = [partial(rpc.call, rpc.name, question, request, timeout_s)]
        if self._is_only_late():
            return await first_answer(attempts, timeout_s)
        if others := [name for name in homes.topology.names_in(homes.group) if name != rpc.name]:
            attempts.append(partial(call, homes.group, hedge_after_s=HEDGE_AFTER_S, members=others))
        regions = other_regions(homes)[:REGIONS_TO_ASK]
        abroad = [partial(call, r, hedge_after_s=HEDGE_AFTER_S) for r in regions]
        attempts = abroad + attempts if self._missed.are_known_elsewhere() else attempts + abroad
        return await first_answer(attempts, timeout_s)

    def _is_only_late(self) -> bool:
        """Short of CPU, it would hear a witness no sooner, and each request would cost it more."""
        replica = self._replica
        if not self._homes.runtime.strain.late_s or self._missed.are_known_elsewhere():
            return False
        return bool(replica.leader) and not (replica.is_stuck or replica.is_recovering)

    def _age_s(self) -> float:
        return self._now() - max(self._confirmed_from, self._replica.synced_from)

    def has_looked(self) -> bool:
        """With a read that a quorum has confirmed, this makes the copy level for that read."""
        is_recent = self._looked_from >= self._replica.working_since
        return is_recent and not self._missed.are_known_elsewhere()

    def _renewed(self, asked_at: float, failure: SkerryError | None) -> None:
        self._is_renewing = False
        if failure is None:
            self._confirmed_from = max(self._confirmed_from, asked_at)

    def _look_afresh(self, _changes: object) -> None:
        local = self._homes.local
        if local.restored_at != self._looked_in_epoch and is_rolled_back(local):
            self._looked_from = -math.inf
            self._must_look.set()

    async def _look_when_due(self) -> None:
        local = self._homes.local
        while await self._must_look.wait():
            self._must_look.clear()
            began_at, self._looked_in_epoch = self._now(), local.restored_at
            if await self._await_feed():
                patient_until = self._now() + LOOK_TIMEOUT_S
                while is_rolled_back(local) and self._now() < patient_until:
                    await asyncio.sleep(POLL_S)
            self._looked_from = began_at

    async def _await_feed(self) -> bool:
        """Wait for all that any region in reach has now. False if more may exist, as in a cut."""
        homes, backlog_at = self._homes, self._now() + BACKLOG_AFTER_S
        regions = unfenced(homes.local, homes.topology.possible_homes())
        origins = [region.number for region in regions if region.name != homes.group]
        if not origins:
            return True
        ahead, is_sure = await look_around(homes, origins)
        held, give_up_at = None, math.inf
        while ahead := [
            b for b in ahead if not log.holds(homes.local, b, self._now() > backlog_at)
        ]:
            if (now_held := [log.Cursor.at(homes.local, b.origin) for b in ahead]) != held:
                held, give_up_at = now_held, self._now() + NO_HEADWAY_S
            elif self._now() > give_up_at:
                return False
            # A look at 250 logs takes milliseconds, and a whole fleet may be starting.
            revision, again_at = homes.local.revision, self._now() + NEXT_AFTER_S
            while homes.local.revision == revision and self._now() < again_at:
                await asyncio.sleep(POLL_S)
        return is_sure


def is_rolled_back(reader: Reader) -> bool:
    """At a site: whether a restore may have taken from its copy what no region has given back."""
    return bool(reader.restored_at) and reader.peer.role == "site" and DIRECTORY.is_pending(reader)


def awaits(reader: Reader, region: str) -> bool:
    """Any region may be a home that the backup did not know of, so only hearing it ends this."""
    if not is_rolled_back(reader):
        return False
    state = DIRECTORY.state(reader)
    return state is None or region not in state.heard


def awaited_for(reader: Reader, topology: Topology, id_or_name: str) -> list[str]:
    """The regions whose changes to that record a restored site may have forgotten.

    A slot that has begun to move may since have moved on, to any region.
    """
    is_moving = topology.slots.is_moving(topology.slots.slot_of(id_or_name))
    homes = topology.possible_homes() if is_moving else [home_of(topology, id_or_name)]
    return [home.name for home in homes if awaits(reader, home.name)]


def _behind(group: str) -> Unavailable:
    return Unavailable(
        f"{group} is behind with the directory: it is catching up, or cannot write to its disks. "
        "Nothing was done. Try again, or use another site."
    )


def _has_forgotten(homes: Homes) -> bool:
    is_region = homes.rpc.identity.role == "region"
    return log.is_restoring(homes.local) if is_region else is_rolled_back(homes.local)
