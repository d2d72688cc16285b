"""Keeping an affinity group at one site.

A site can enforce a policy only among its own hosts. That is enough for anti-affinity, but members
that must share a host must first share a site, so the group's region pins it to one.

Only the pinned site has members. A pin's turns are numbered, and it goes on to its next turn only
after its site has committed that it has no member, and will take none that was sent in this turn.
So a refused launch, or a group whose members are all deleted, holds nothing.
"""

from collections.abc import Awaitable, Callable
from typing import Literal, TypeVar

import msgspec

from skerry.compute.launching.delays import long_wait
from skerry.compute.launching.search import Search
from skerry.compute.orders import Launched
from skerry.compute.server_groups import groups
from skerry.compute.server_groups.pin_recovery import PINS, recover_pins
from skerry.compute.server_groups.pin_sweeping import sweep_pins
from skerry.compute.server_groups.restored_members import MEMBERS, RestoredMembers
from skerry.compute.site.host_admin import SETTINGS
from skerry.compute.site.settings import require_all_known
from skerry.directory.home import require_restored
from skerry.identity import Tokens
from skerry.mapper import Homes, Procedure, Reader, Transaction, replace
from skerry.models.directory import ServerGroup
from skerry.models.hosts import Claim
from skerry.models.servers import AffinityExit, AffinityPin, GroupRule
from skerry.net.rpc import any_node
from skerry.recovery import Deposits, tenure
from skerry.recovery.deposits.service import explain
from skerry.runtime.errands import time_left
from skerry.runtime.errors import (
    Invalid,
    NoCapacity,
    OutcomeUnknown,
    OverQuota,
    Refused,
    Unavailable,
)

A = TypeVar("A")
R = TypeVar("R")

# Each new exit looks at this many others, and drops those of deleted groups.
SWEPT = 4
# Longer than a region takes to replace its leader.
PIN_TIMEOUT_S = 5.0
SITE_TIMEOUT_S = 3.0
# In place of a turn: the launch may only join members that are there.
JOINING = -1


class Overtaken(Exception):
    """Another copy of a keyed launch has ended this one's attempt, and may know a later pin."""


class Pin(msgspec.Struct, frozen=True):
    token: str
    group_id: str
    site: str
    # For MOVE: the turn that has ended. With None it moves nothing.
    ended_turn: int | None = None
    # For PIN: a group that has no site gets none, and the answer is empty.
    only_looks: bool = False


class Leave(msgspec.Struct, frozen=True):
    token: str
    rule: GroupRule
    turn: int


Leaving = Literal["stays", "left", "had left"]

PIN: Procedure[Pin, str] = Procedure("compute.pin_group", Pin, str)
MOVE: Procedure[Pin, tuple[str, int]] = Procedure("compute.move_pin", Pin, tuple[str, int])
LEAVE: Procedure[Leave, Leaving] = Procedure("compute.leave_site", Leave, Leaving)


def serve_pins(homes: Homes, tokens: Tokens, deposits: Deposits) -> None:
    """For region nodes."""

    def move(tx: Transaction, ask: Pin) -> tuple[str, int]:
        tenure.require_counted(homes, tx, ask.group_id)
        group = tx.get(ServerGroup, ask.group_id)
        if group is None or not tokens.check(ask.token).has("member", group.project_id):
            require_restored(tx)
            raise Invalid(f"Server group {ask.group_id} could not be found.")
        PINS.require(tx)
        held = tx.get(AffinityPin, ask.group_id)
        site = homes.topology.find(held.site) if held else None
        if held is not None and held.turn != ask.ended_turn and not (site and site.retired):
            return held.site, held.turn
        if ask.only_looks:
            return "", 0
        turn = held.turn + 1 if held else 0
        tx.put(AffinityPin(group_id=ask.group_id, site=ask.site, turn=turn))
        return ask.site, turn

    deposits.serve_write(PIN, lambda tx, ask: move(tx, ask)[0], any_node)
    deposits.serve_write(MOVE, move, any_node)
    recover_pins(homes, deposits)
    sweep_pins(homes)


def check_turn(reader: Reader, site: str, group_id: str, turn: int) -> None:
    """In a launch's transaction. A member here proves the pin, whatever turn was named."""
    MEMBERS.require(reader)
    if (turn == JOINING or _has_ended(reader, group_id, turn)) and not _has_members(
        reader, group_id
    ):
        raise NoCapacity(f"The affinity group {group_id} has left this site. Nothing was done.")


def _has_ended(reader: Reader, group_id: str, turn: int) -> bool:
    ended = reader.get(AffinityExit, group_id)
    return ended is not None and turn <= ended.turn


def _has_members(reader: Reader, group_id: str) -> bool:
    if reader.query(Claim).where(group_id=group_id).first() is not None:
        return True
    return any(server.group_id == group_id for server in groups.stranded_members(reader))


class Affinity:
    """For site nodes."""

    def __init__(self, homes: Homes, tokens: Tokens) -> None:
        self._homes, self._tokens = homes, tokens
        homes.serve_write(LEAVE, self._leave, any_node)
        RestoredMembers(homes)

    async def launch(
        self,
        token: str,
        rule: GroupRule,
        wanted: str | None,
        preferred: str,
        search: Search,
        spare_s: float,
        launch_at: Callable[[str, int], Awaitable[Launched]],
    ) -> Launched:
        """Calls `launch_at` with the group's site and turn, moving the group if it is empty."""
        homes = self._homes
        region = homes.topology.region_for_name(rule.id).name
        site, turn = homes.site, 0
        chosen: str | None = None
        refusal: Refused
        # With a member here, the region is not needed.
        is_here = _has_members(homes.local, rule.id)
        if not is_here:
            site = await self._pin(region, Pin(token, rule.id, wanted or preferred))
        # An empty group comes to the first choice of a launch that names no site.
        if wanted is None and site != preferred:
            turn = JOINING
        while time_left(homes.runtime.clock) > spare_s:
            try:
                if wanted in (None, site):
                    return await launch_at(site, turn)
                refusal = NoCapacity(
                    f"No valid host was found: the affinity group {rule.id} lives at {site}. "
                    "Nothing was created. Launch there, or use another group."
                )
            except Overtaken:
                pinned = await self._ask(region, MOVE, Pin(token, rule.id, site))
                site, turn = (site, turn) if (pinned[0], turn) == (site, JOINING) else pinned
                continue
            except NoCapacity as error:
                refusal = error
            except OverQuota as error:
                # A site that the search drew says nothing of the reserves at others.
                if wanted or site != chosen or not error.details.get("reserves"):
                    raise
                refusal = error
            if is_here and site == homes.site and _has_members(await homes.sync(), rule.id):
                raise refusal
            pinned = await self._ask(region, MOVE, Pin(token, rule.id, site))
            if turn == JOINING and pinned[0] == site:
                if await self._ask(site, LEAVE, Leave(token, rule, pinned[1])) != "stays":
                    await self._require_answer(preferred)
                    home = Pin(token, rule.id, preferred, pinned[1])
                    pinned = await self._ask(region, MOVE, home)
            elif pinned == (site, turn):
                leaving = await self._ask(site, LEAVE, Leave(token, rule, turn))
                if leaving == "stays" or (leaving == "left" and site == wanted):
                    raise refusal
                if leaving == "left":
                    search.rule_out(site, refusal)
                chosen = wanted or await search.site_with_room(spare_s)
                if chosen is None:
                    raise search.refusal()
                await self._require_answer(chosen)
                pinned = await self._ask(region, MOVE, Pin(token, rule.id, chosen, turn))
            site, turn = pinned
        raise Unavailable(
            f"The site of group {rule.id} was not settled in time.{long_wait()} Nothing was done."
        )

    async def _pin(self, region: str, pin: Pin) -> str:
        if pin.site != self._homes.site:
            if site := await self._ask(region, PIN, replace(pin, only_looks=True)):
                return site
            await self._require_answer(pin.site)
        return await self._ask(region, PIN, pin)

    async def _require_answer(self, site: str) -> None:
        """Only a pin's own site can let it go, so no group is pinned to one that is silent."""
        if site != self._homes.site:
            await self._homes.read(site, SETTINGS, None, SITE_TIMEOUT_S)

    async def _ask(self, home: str, procedure: Procedure[A, R], argument: A) -> R:
        try:
            return await self._homes.write(home, procedure, argument, PIN_TIMEOUT_S)
        except OutcomeUnknown as error:
            cause = await explain(self._homes, home, error)
            raise Unavailable(
                f"Cannot learn the site of the affinity group: {cause} Nothing was created."
            ) from None

    def _leave(self, tx: Transaction, ask: Leave) -> Leaving:
        self._tokens.check(ask.token).require("member")
        group_id = ask.rule.id
        if _has_ended(tx, group_id, ask.turn):
            return "had left"
        if _has_members(tx, group_id):
            return "stays"
        require_all_known(tx, self._homes.site)
        for other in tx.query(AffinityExit).where(group_id__gt=group_id).limit(SWEPT).all():
            if groups.is_deleted(tx, other.rule):
                tx.delete(other)
        tx.put(AffinityExit(group_id=group_id, rule=ask.rule, turn=ask.turn))
        return "left"
