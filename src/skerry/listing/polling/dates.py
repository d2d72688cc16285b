"""When a site's changes were applied, for a poll of its own zone that no index answers.

A process knows that only from its start, so it asks every node of its site, and believes the one
that knows most. Most of them must agree with its clock. The site's rows have an age of 0, so the
bound by which polls overlap is left for the difference between two such clocks. All may be set back
together, so a change is also dated by the latest time that the wall clock has ever shown.

If all have restarted since a poll's time, it lists the whole zone. That is enough unless the site
has since been restored or forgotten a deletion, so each node saves when it last saw either. That is
by the fleet's time, which polls take from their `Date`, and not by its own clock.
"""

import asyncio
import math
from contextlib import suppress
from typing import NamedTuple

from skerry.listing import deletions, files
from skerry.listing.polling.arrivals import FROM_THE_START, Arrivals, Floors
from skerry.listing.polling.consensus import MAX_AHEAD_S, MAX_BEHIND_S
from skerry.listing.polling.fleet_time import FleetTime
from skerry.listing.rounds import BOUND_S
from skerry.listing.routes import index_nodes
from skerry.mapper import Homes
from skerry.mapper.ages import MAX_DRIFT
from skerry.net.rpc import Method
from skerry.net.topology import Identity
from skerry.runtime.disk import Disk
from skerry.runtime.errors import Invalid, SkerryError, Unavailable

WAIT_S = BOUND_S - 2 * MAX_AHEAD_S
FILE = "listing-losses"
# For how long a node may have failed to save the time before it stopped.
UNSAVED_S = 110.0


class _Loss(NamedTuple):
    """A revision that is past the site's last loss. A poll for a later time follows that."""

    revision: int
    time: float
    # If the fleet's time was not known then, how late it may have been by this node's clock.
    unchecked_wall: float | None = None

    @property
    def sureness(self) -> tuple[bool, bool]:
        """It is dated again once a node knows more of the fleet's time."""
        return self.unchecked_wall is None, self.unchecked_wall != self.time


class _Dated(NamedTuple):
    """What a node had applied by a poll's time: as its process saw, and as its disk says."""

    floor: int
    saved_floor: int
    wall: float
    # Its clock has shown a later time than the poll's, and then gone back.
    was_set_back: bool = False
    voters: tuple[str, ...] = ()
    given_before: float = -math.inf
    is_saved_floor_checked: bool = True


class _Asked(NamedTuple):
    """A poll's time, how long ago that was by the site's clocks, and how far they may be behind."""

    time: float
    span_s: float
    lag_s: float


FLOOR = Method[_Asked, _Dated]("listing.floor", _Asked, _Dated)
# From an index node, with a time: a revision that the site had reached well before it.
REACHED_BY = Method[float, int]("listing.reached_by", float, int)


class Dates:
    def __init__(self, homes: Homes, fleet_time: FleetTime, disk: Disk | None) -> None:
        self._fleet_time = fleet_time
        self._homes, self._rpc, self._clock = homes, homes.rpc, homes.runtime.clock
        self._applied, self._revision = Arrivals(), FROM_THE_START
        self._by_wall, self._latest_wall = Arrivals(), -math.inf
        self._set_back_from = -math.inf
        self._saved = _Loss(0, math.inf)
        if not homes.is_worker:
            homes.rpc.serve(FLOOR, self._serve_floor, homes.rpc.own_group)
            homes.rpc.serve(REACHED_BY, self._serve_reached_by, index_nodes(homes.topology))
            homes.runtime.keep("date this site's changes", self._keep, disk)

    async def floors(self, time: float, since: float) -> Floors:
        # The time may be from another site's clock, and indexes let this one be that far behind.
        time, since = time - MAX_BEHIND_S, since - MAX_BEHIND_S
        # In a cut it may be further behind still.
        fleets = self._fleet_time.now()
        if fleets is None and self._homes.local.restored_at:
            raise Invalid(
                f"Since that time {self._homes.site} may have been restored, or deleted servers "
                "that it has forgotten. List all of the servers instead."
            )
        latest = fleets.latest if fleets and fleets.is_bounded else -math.inf
        lag_s = latest + MAX_AHEAD_S - MAX_BEHIND_S - self._clock.wall()
        members = self._homes.topology.group(self._homes.site).members
        names = [member.name for member in members if member.token_keys]
        replies = await asyncio.gather(*(self._ask(name, time, since, lag_s) for name in names))
        heard = {name: reply for name, reply in zip(names, replies, strict=True) if reply}
        # A node that was added has no say until it votes, and a hub's far voter answers no call.
        voters = next(filter(None, (each.voters for each in heard.values())), names)
        voters = [name for name in voters if name in names]
        dated = [heard[name] for name in voters if name in heard]
        if 2 * len(dated) <= len(voters):
            raise Unavailable(
                f"Most nodes of {self._homes.site} do not answer, or disagree with the clock of "
                f"{self._rpc.name}, so some changes could be missed. Ask again with the same times."
            )
        # A `Date` falls back when all restart, so an earlier process may have given the same time.
        given_before = max(each.given_before for each in heard.values())
        is_new = time + MAX_BEHIND_S > given_before
        floors = (
            each.saved_floor if is_new or each.is_saved_floor_checked else FROM_THE_START
            for each in dated
        )
        # A saved time may be by a clock that nobody checked, so most must agree with it.
        saved = sorted(floors, reverse=True)[len(voters) // 2]
        # The clocks may have come back wrong from a restart, and then cannot place an older time.
        # A site that never learnt the fleet's time can place none.
        is_placed = latest > -math.inf or (fleets is not None and time > given_before + UNSAVED_S)
        floor = max(saved, *(each.floor for each in dated)) if is_placed else saved
        return Floors(floor, floor)

    async def floor_if_set_back(self, time: float, since: float) -> int | None:
        dated = await self._ask(self._rpc.name, time, since)
        return dated.floor if dated and dated.was_set_back else None

    async def _serve_reached_by(self, _index: Identity, time: float) -> int:
        since = self._clock.monotonic() - self._clock.wall() + time
        return (await self.floors(time, since)).deleted

    async def _ask(self, name: str, time: float, since: float, lag_s: float = 0) -> _Dated | None:
        asked_at = self._clock.monotonic()
        with suppress(SkerryError):
            asked = _Asked(time, asked_at - since, max(lag_s, 0))
            dated = await self._rpc.call(name, FLOOR, asked, WAIT_S)
            is_prompt = self._clock.monotonic() - asked_at <= WAIT_S
            wall = time + self._clock.monotonic() - since
            if is_prompt and abs(dated.wall - wall) <= MAX_AHEAD_S:
                return dated
        return None

    async def _serve_floor(self, _peer: Identity, asked: _Asked) -> _Dated:
        self._date()
        time, span_s = asked.time, asked.span_s + asked.lag_s
        since = self._clock.monotonic() - span_s * (1 + math.copysign(MAX_DRIFT, span_s))
        floor = self._by_wall.floor(time, self._applied.floor(since, self._revision))
        lost = min(self._saved.revision, deletions.forgotten_revision(self._homes.local))
        saved_floor = lost if lost and self._follows_loss(time + MAX_BEHIND_S) else FROM_THE_START
        was_set_back = self._set_back_from >= time
        voters = self._homes.replica.status().voters
        given_before, is_checked = self._fleet_time.given_before, self._saved.unchecked_wall is None
        wall = self._clock.wall()
        return _Dated(floor, saved_floor, wall, was_set_back, voters, given_before, is_checked)

    def _follows_loss(self, time: float) -> bool:
        """A time that this site's `Date` has yet to reach came from some other clock."""
        wall, fleets = self._saved.unchecked_wall, self._fleet_time.now()
        is_own = fleets is not None and time <= fleets.earliest
        return time > self._saved.time and (wall is None or is_own or time > wall)

    async def _keep(self, disk: Disk | None) -> None:
        self._date()
        if disk and (saved := await files.load(self._homes.runtime, disk, FILE, _Loss)):
            self._saved = saved
        while True:
            self._date()
            loss, saved = self._loss_now(), self._saved
            is_new = deletions.forgotten_revision(self._homes.local) > saved.revision
            if disk and (is_new or loss.sureness > saved.sureness):
                self._saved = loss
                await files.save(disk, FILE, loss)
            await self._homes.runtime.beat.sleep(BOUND_S / 2)

    def _loss_now(self) -> _Loss:
        if (fleets := self._fleet_time.now()) and fleets.is_bounded:
            return _Loss(self._revision, fleets.latest + MAX_AHEAD_S)
        wall = self._latest_wall + MAX_BEHIND_S
        return _Loss(self._revision, fleets.earliest if fleets else wall, wall)

    def _date(self) -> None:
        if (wall := self._clock.wall()) < self._latest_wall - MAX_AHEAD_S:
            self._set_back_from = self._latest_wall
        self._latest_wall = max(self._latest_wall, wall)
        if (revision := self._homes.local.revision) != self._revision:
            self._applied.note(self._clock.monotonic(), self._revision)
            self._by_wall.note(self._latest_wall, self._revision)
            self._revision = revision
