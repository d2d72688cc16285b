"""An endpoint's side: reading and changing a project's plan, and getting a site ready for it."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from contextlib import suppress
from itertools import count
from typing import TypeVar

import msgspec

from skerry.directory import Caller, basis
from skerry.directory.editor import Editor
from skerry.directory.isolation import Isolation
from skerry.directory.placement import UUID_ID, home_of
from skerry.identity import Tokens
from skerry.mapper import Homes, replace
from skerry.mapper.ages import some_of
from skerry.models.plans import ALLOWED_KINDS, Join, Limits, NetworkNames, Plan
from skerry.net.channel import PATIENCE_S
from skerry.net.topology import Identity
from skerry.networks import ids, protocol, shares
from skerry.networks.allowances import allowance_of
from skerry.networks.asking import PAUSE_S, STEP_S, ask_each, may_reach
from skerry.networks.confirming import Confirmation
from skerry.networks.edits import Edit
from skerry.networks.fetching import HeldPlans
from skerry.networks.pieces import Pieces
from skerry.networks.protocol import Awaited, Change, Changed, Clearance, Inquiry, Readiness, Recall
from skerry.networks.recovery import digest_of, digests_in
from skerry.runtime.errands import time_left
from skerry.runtime.errors import Conflict, OutcomeUnknown, Refused, SkerryError, Unavailable

T = TypeVar("T")

# With less time left, a write could only end in doubt.
LAST_TRY_S = 1.0
# Beyond two round trips, a site has this long to show that it is there.
PROMPT_S = 0.1
_NEVER_EDITED = (digest_of(Plan()),)


class Networks:
    def __init__(self, homes: Homes, tokens: Tokens) -> None:
        self._homes, self._copy, self._clock = homes, tokens.copy, homes.runtime.clock
        self._editor = Editor(homes, tokens.copy)
        self._held, self.isolation = HeldPlans(homes), Isolation(homes)
        homes.rpc.serve(protocol.REACHES, self._reaches, homes.rpc.own_group)

    def names(self, project_id: str) -> NetworkNames:
        """Like the rest of this site's directory, they may lack the last few seconds' changes."""
        basis.rest_on(self._region(project_id))
        return shares.names_in(self._homes.local, project_id)

    async def latest_names(self, project_id: str) -> NetworkNames:
        """Before any answer that something does not exist."""
        await self._catch_up(project_id)
        return self.names(project_id)

    async def catch_up_with(self, region: str) -> None:
        """The same, for the names of all its projects."""
        await self._copy.catch_up(self._homes.topology.group(region))

    async def plan(
        self,
        caller: Caller,
        project_id: str,
        within_s: float = 2 * STEP_S,
        if_any: Callable[[NetworkNames], object] = bool,
        may_be_old: bool = True,
    ) -> Plan:
        """As recent as `names`. Only a cut site gives its last copy, and the reply says so.

        It may be empty if the names fail `if_any`, which spares asking the region.
        """
        caller.require("reader", project_id)
        names = self.names(project_id)
        held = self._held.newest(project_id)
        version = names.edited_at
        if held and 0 < version <= held.version:
            return held
        # A deletion counts only once no restore could undo it.
        is_meant = if_any(names) or if_any(shares.names_in(self._copy.local, project_id))
        if not (names.sequence and is_meant) or digests_in(names) == _NEVER_EDITED:
            return Plan(version=names.sequence)
        last = held if may_be_old and self._held.stored(project_id) else None
        wait_s = min(within_s, STEP_S) if last else within_s
        try:
            return await self._held.fetch(caller.token, project_id, version, wait_s, not last)
        except Unavailable:
            basis.rest_on(self._region(project_id), is_outdated=True)
            # It is known to be old, and other sites may show the newer one.
            if last is None or not await self.isolation.is_cut_off():
                raise
            return last

    async def latest_plan(self, caller: Caller, project_id: str) -> Plan:
        """Before any answer that something is not in it."""
        await self._catch_up(project_id)
        return await self.plan(caller, project_id, may_be_old=False)

    async def plan_with(self, caller: Caller, item_id: str) -> tuple[str, Plan] | None:
        """The project that has the item, and its plan. None if the caller can see no such item."""
        prefix = item_id[: ids.PREFIX_LENGTH]
        may_see = caller.is_admin or prefix == ids.prefix_of(caller.project_id)
        for is_level in (False, True) if may_see and UUID_ID.fullmatch(item_id) else ():
            if is_level:
                await self._catch_up(item_id)
            for names in self._homes.local.query(NetworkNames).where(id_prefix=prefix).all():
                if caller.has("reader", owner := names.project_id):
                    plan = await self.plan(caller, owner, may_be_old=not is_level)
                    if item_id in plan.items:
                        return owner, plan
        return None

    async def require_can_learn(self, project_id: str, group_ids: Iterable[str]) -> None:
        """Before a launch at this site, which must not accept groups whose rules it cannot get."""
        homes, region = self._homes, self._region(project_id)
        if (shares.copy_of(homes.local, project_id) or Plan()).items.keys() >= set(group_ids):
            return
        if not await self.may_reach(region):
            raise Unavailable(
                f"{homes.site} lacks those security groups, and cannot reach {region}. "
                "Nothing was created."
            )

    async def may_reach(self, region: str) -> bool:
        rpc = self._homes.rpc
        if not self._homes.is_worker:
            return await self._reaches(rpc.identity, region)
        with suppress(SkerryError):  # Only its node has links.
            return await rpc.call(rpc.name, protocol.REACHES, region, STEP_S)
        return False

    async def _reaches(self, _: Identity, region: str) -> bool:
        return may_reach(self._homes.rpc, region)

    async def joins(self, caller: Caller, project_id: str, within_s: float = STEP_S) -> list[Join]:
        asked = caller.token, project_id
        return await self._homes.read(self._region(project_id), protocol.JOINS, asked, within_s)

    async def change(self, caller: Caller, project_id: str, edit: Edit) -> Plan:
        clearance, region = Clearance(), self._region(project_id)
        confirm = self._editor.before_change(NetworkNames, (project_id,))
        while True:
            with (early := Confirmation(self._homes, self._copy, project_id)).asking():
                asked = Change(caller.token, project_id, edit, clearance, number=early.number)
                if not isinstance(outcome := await self._send(asked), Awaited):
                    turn_at = self._clock.monotonic() + outcome.wait_s
                    is_confirmed = await early.holds_for(outcome.plan.version)
                    break
            may_be_closing, clearance = bool(clearance.sites), outcome.clearance
            inquiry = Inquiry(caller.token, project_id, clearance.version, outcome.item_ids)
            try:
                await self._require_unused(sorted(clearance.sites), inquiry)
                self._require_time()
            except Refused:
                with suppress(SkerryError):
                    if may_be_closing:
                        await self._homes.write(region, protocol.REOPEN, inquiry, LAST_TRY_S)
                raise
        if not is_confirmed:
            digest = digest_of(outcome.plan)
            await self._in_time(
                confirm(lambda names: names is not None and names.digest == digest),
                OutcomeUnknown(f"{region} has stored the change, but did not confirm it in time."),
            )
        self._held.keep(project_id, outcome.plan)
        if outcome.shown_at:
            await self._await_relabelled(caller, project_id, outcome)
        if (wait_s := turn_at - self._clock.monotonic()) > 0:
            self._homes.runtime.counts["bulky_changes_paced"] += 1
            await asyncio.sleep(min(wait_s, time_left(self._clock) - 2 * LAST_TRY_S))
        return outcome.plan

    async def _await_relabelled(self, caller: Caller, project_id: str, outcome: Changed) -> None:
        """So that listings show the names too. It goes on without a site that is not prompt."""
        homes = self._homes
        inquiry = Inquiry(caller.token, project_id, outcome.plan.version, outcome.renamed)

        async def ask(site: str, asked: Inquiry, within_s: float) -> None:
            await asyncio.wait_for(
                homes.rpc.call_group(site, protocol.RELABEL, asked, STEP_S, PATIENCE_S), within_s
            )

        async def wait_for(site: str) -> None:
            prompt_s = PROMPT_S + 2 * homes.topology.round_trip_ms(homes.site, site) / 1000
            with suppress(SkerryError, TimeoutError):
                await ask(site, replace(inquiry, version=0, item_ids=()), prompt_s)
                await ask(site, inquiry, time_left(self._clock) - LAST_TRY_S)

        await asyncio.gather(*map(wait_for, outcome.shown_at))

    async def _send(self, change: Change) -> Changed | Awaited:
        """A Changed has its plan whole."""
        project_id, held = change.project_id, self._held.newest(change.project_id)
        while True:
            pieces = Pieces(held)
            asked = replace(change, held=pieces.names)
            try:
                outcome = await self._homes.write(self._region(project_id), protocol.CHANGE, asked)
            except Unavailable as refusal:
                if (version := refusal.details.get("needs_version")) is None:
                    raise
            else:
                if isinstance(outcome, Awaited):
                    return outcome
                return replace(outcome, plan=pieces.take(outcome.plan, outcome.parcel))
            held = await self._held.fetch(change.token, project_id, version, self._require_time())

    async def set_limits(self, caller: Caller, project_id: str, limits: Limits) -> Plan:
        """It returns only once no site can pass them."""
        async with self._editor.turn(NetworkNames, (project_id,)):
            plan = await self.change(caller, project_id, Edit(limits=limits))
        for kind in (kind for kind in ALLOWED_KINDS if kind in limits):
            try:
                joins = await self.joins(caller, project_id)
            except SkerryError as error:
                raise OutcomeUnknown(f"The limit is stored, but not confirmed: {error}") from None
            held = {join.site: n for join in joins if (n := allowance_of(join, kind))}
            if 0 <= plan.limit(kind) < sum(held.values()):
                asked = dict.fromkeys(held, Recall(caller.token, project_id, kind))
                _, silent = await ask_each(self._homes, protocol.RECALL, asked)
                if silent:
                    raise OutcomeUnknown(
                        f"The limit is stored, but {some_of(silent)} can pass it until it hears."
                    )
        return plan

    async def when_ready(self, caller: Caller, site: str, attempt: Callable[[], Awaitable[T]]) -> T:
        """Run a request at that site, and prepare the site if it says that it needs that."""
        for tried in count():
            try:
                return await attempt()
            except Refused as refusal:
                # A pause that grew would let newer requests take whatever the site gains.
                pause_s = PAUSE_S * (tried > 1)
                is_late = pause_s and time_left(self._clock) < pause_s + 2 * LAST_TRY_S
                if is_late or tried >= refusal.details.get("tries", 0):
                    raise
                site = refusal.details.get("site", site)
                readiness = msgspec.convert(refusal.details["readiness"], Readiness)
            await asyncio.sleep(pause_s)
            await self.prepare(caller, site, readiness)
        raise AssertionError("count() has no end")

    async def prepare(self, caller: Caller, site: str, readiness: Readiness) -> None:
        """The site has then heard from the region, and there is time left to ask it something."""
        left_s = self._require_time()
        try:
            if lack := await self._homes.rpc.call_group(
                site, protocol.PREPARE, (caller.token, readiness, left_s), left_s, PATIENCE_S
            ):
                raise Unavailable(lack)
        except OutcomeUnknown as error:
            raise Unavailable(f"Cannot prepare {site}: {error} Nothing was done.") from None
        self._require_time()

    async def _require_unused(self, sites: list[str], inquiry: Inquiry) -> None:
        rpc, within_s = self._homes.rpc, min(STEP_S, self._require_time())

        async def ask(site: str) -> str | SkerryError | None:
            try:
                return await rpc.call_group(
                    site, protocol.FIND_HOLDER, inquiry, within_s, PATIENCE_S
                )
            except SkerryError as error:
                return error

        answers = dict(zip(sites, await asyncio.gather(*map(ask, sites)), strict=True))
        for site, holder in answers.items():
            if isinstance(holder, str):
                raise Conflict(
                    f"It is in use by the server or port {holder}, at {site}. Nothing was done."
                )
        if silent := [site for site, answer in answers.items() if answer]:
            raise Unavailable(f"Cannot ask {some_of(silent)} if it is in use. Nothing was done.")

    async def _catch_up(self, some_id: str) -> None:
        home = home_of(self._homes.topology, some_id)
        late = Unavailable(f"{home.name} did not answer in time. Try again.")
        await self._in_time(self._copy.catch_up(home), late)

    async def _in_time(self, step: Awaitable[None], late: SkerryError) -> None:
        """The directory's waits have limits of their own, whatever the request has spent."""
        try:
            await asyncio.wait_for(step, time_left(self._clock) + LAST_TRY_S)
        except TimeoutError:
            raise late from None

    def _require_time(self) -> float:
        if (left_s := time_left(self._clock) - LAST_TRY_S) <= 0:
            raise Unavailable("The request ran out of time. Nothing was done. Try again.")
        return left_s

    def _region(self, project_id: str) -> str:
        return home_of(self._homes.topology, project_id).name
