"""The quota service of a site's node: what transactions spend, and what the API asks."""

import asyncio
from collections.abc import AsyncIterator, Callable
from contextlib import suppress
from functools import partial

from msgspec.structs import asdict

from skerry.directory import Caller, project_region
from skerry.directory.nearby import abandon
from skerry.directory.opening import is_open
from skerry.directory.quota_class import copied_limit
from skerry.identity import Tokens
from skerry.mapper import Homes, Parked, Reader, Transaction
from skerry.models.directory import Project
from skerry.models.formats import V0_9, fleet_uses
from skerry.models.quota import DEFAULT_LIMIT, Keeps, ReserveHolder, Rights
from skerry.models.size import Size
from skerry.net.rpc import nodes_and_operators
from skerry.quota.atlas import Atlas
from skerry.quota.forgetting import Forgetting
from skerry.quota.holder import Holder, project_deleted
from skerry.quota.idle.gossip import Gossip
from skerry.quota.lookout import Lookout
from skerry.quota.policy import Policy
from skerry.quota.region import SET_LIMITS, LimitChange
from skerry.quota.rights import date_kept_payments, read_rights
from skerry.quota.runner import Runner
from skerry.quota.step import Site
from skerry.quota.usage import (
    CHECK_EVERY_S,
    READ_SITE,
    SITE_TIMEOUT_S,
    Inquirer,
    Limits,
    shown,
    site_view,
    watch,
)
from skerry.quota.warnings import Sign
from skerry.runtime.errors import Conflict, OutcomeUnknown, Refused, SkerryError, Unavailable

ROWS_A_TURN = 100


class SiteQuota:
    def __init__(
        self,
        homes: Homes,
        tokens: Tokens,
        knows_its_use: Callable[[], bool],
        is_in_doubt: Callable[[Transaction], bool],
    ) -> None:
        self._homes, self._copy, self._knows_its_use = homes, tokens.copy, knows_its_use
        # By project: the launches and notes that came before its record.
        self._early: dict[str, list[Parked]] = {}
        ledger_of = partial(project_region, homes.topology)
        self._atlas = Atlas(homes.topology, ledger_of, homes.rpc.is_out_of_reach)
        policy = Policy()
        self._gossip = Gossip(homes, policy.map_step)
        site = Site(
            homes.group,
            self._atlas,
            policy,
            homes.runtime,
            knows_its_use,
            self._lag_s,
            partial(is_open, homes),
            is_in_doubt,
            Forgetting(homes, lambda project_id: self._runner.wake_by(project_id)).may_forget,
            lambda: fleet_uses(homes.local, V0_9),
            self._gossip.map,
            self._gossip.announce,
            lambda: homes.rpc.is_alone(),
        )
        self._runner: Runner[Holder] = Runner(
            homes,
            lambda: Holder(site, self._runner.wake_by, self._await_record),
            self._await_record,
        )
        self.lookout = Lookout(homes, self._expect_launch)
        view = partial(site_view, tokens, homes.group, knows_its_use)
        homes.serve_read(READ_SITE, view, nodes_and_operators)
        homes.before_leading(date_kept_payments)
        homes.while_leading(partial(self._runner.lead, self._take_up))
        homes.while_leading(self._join_the_map)

    def spend(self, tx: Transaction, project_id: str, size: Size) -> None:
        """Charge the project, once in a transaction.

        When the site is short this postpones the transaction, and in a later run of it may raise
        OverQuota or Unavailable.
        """
        if size:
            self.spend_up_to(tx, project_id, size, 1, 1)

    def spend_up_to(
        self, tx: Transaction, project_id: str, unit: Size, min_count: int, max_count: int
    ) -> int:
        """Like `spend`, for as many units as the quota has room for."""
        return self._runner.party.spend(tx, project_id, unit, min_count, max_count)

    def release(self, tx: Transaction, project_id: str, size: Size) -> None:
        if size:
            self._runner.party.release(tx, project_id, size)

    def charge(self, tx: Transaction, project_id: str, size: Size) -> None:
        """Record use that exists already, such as a guest found after a restore. Never refuses."""
        self._runner.party.charge(tx, project_id, size)

    def require_covered(self, reader: Reader, project_id: str, grows: bool = False) -> None:
        """Before giving a guest to a server that a restore may have brought back without one.

        Its rights may have gone to another site since the backup. A guest that `grows` back to its
        record is a resize, so the project must be within its limit now, and not only once.
        """
        rights = read_rights(reader, project_id)
        # An unheard host may have a guest that took this one's rights while its hub was alone.
        is_covered = rights.was_covered and (not rights.inherited or self._knows_its_use())
        if not reader.restored_at or (is_covered and not grows):
            return
        if rights.inherited or rights.keeps is Keeps.RESERVE:
            raise Unavailable(
                f"{self._homes.group} was restored, and the quota of project {project_id} has yet "
                "to be counted again. Nothing was done. Try again when every site can be reached."
            )
        if rights.keeps is not Keeps.ALL:
            raise Conflict(
                f"Project {project_id} is over its quota, and this server may have come back with "
                "a backup. Nothing was done. Delete a server, or ask an admin to raise the limit."
            )

    def used(self, reader: Reader) -> dict[str, Size]:
        """What each project is charged at this site."""
        return {rights.project_id: rights.used for rights in reader.query(Rights) if rights.used}

    def inquirer(self, caller: Caller, project_id: str) -> Inquirer:
        caller.require("reader", project_id)
        return Inquirer(self._homes, self._atlas, caller.token, project_id)

    async def limits(self, caller: Caller, project_id: str) -> Limits:
        return (await self.inquirer(caller, project_id).ledger()).limits

    async def set_limits(
        self,
        caller: Caller,
        project_id: str,
        instances: int | None = None,
        cores: int | None = None,
        ram_mb: int | None = None,
    ) -> Limits:
        """Return once the new limits bind every site, and would outlast a restore. -1 is none.

        After OutcomeUnknown the change may be pending, and then takes effect by itself.
        """
        change = LimitChange(caller.token, project_id, instances, cores, ram_mb)
        return await self._change_limits(caller, change)

    async def reset_limits(self, caller: Caller, project_id: str) -> Limits:
        """Like `set_limits`, to those of the default quota class."""
        copied = copied_limit(self._homes.local)
        limit = shown(DEFAULT_LIMIT if copied is None else copied)
        change = LimitChange(
            caller.token, project_id, **asdict(limit), takes_default=copied is None
        )
        return await self._change_limits(caller, change)

    async def _change_limits(self, caller: Caller, change: LimitChange) -> Limits:
        caller.require("admin")
        change.applied_to(DEFAULT_LIMIT)
        project_id = change.project_id
        inquirer = self.inquirer(caller, project_id)
        recorded = await self._homes.write(inquirer.region, SET_LIMITS, change)
        # Side by side, as a silent site may use up nearly all of the time.
        copying = asyncio.ensure_future(inquirer.await_copy(recorded))
        try:
            limits = await self._await_enforced(inquirer, project_id, recorded)
            await copying
        finally:
            abandon([copying])
        return limits

    async def _await_enforced(
        self, inquirer: Inquirer, project_id: str, recorded: Limits
    ) -> Limits:
        clock, region, limits = self._homes.runtime.clock, inquirer.region, recorded
        awaited_since = dict.fromkeys(recorded.blocked_by, clock.monotonic())
        # Only a site that has had time to answer is blamed. With none, the region was slow.
        blamed = [region]

        async def read() -> Limits:
            nonlocal awaited_since, blamed
            found, now = (await inquirer.ledger(is_shown=False)).limits, clock.monotonic()
            awaited_since = {site: awaited_since.get(site, now) for site in found.blocked_by}
            blamed = [s for s, at in awaited_since.items() if now - at >= SITE_TIMEOUT_S] or blamed
            return found

        if limits.is_pending:
            limits = await watch(clock, read, lambda found: not found.is_pending) or limits
        if not limits.follows(recorded) and limits.requested != recorded.requested:
            raise OutcomeUnknown(
                f"{region} was restored while the new limits of project {project_id} were pending, "
                "and has other ones now. Set them again.",
                sites=[region],
            )
        if limits.is_pending:
            raise OutcomeUnknown(
                f"The new limits of project {project_id} are recorded but not enforced yet, as "
                f"{', '.join(blamed)} did not answer. They stay pending, and take effect once "
                "every site that holds rights has been reached or retired.",
                sites=blamed,
            )
        return limits

    def _expect_launch(self, project_id: str, sign: Sign) -> None:
        runner = self._runner
        runner.run_soon(project_id, lambda step: runner.party.expect_launch(step, project_id, sign))

    def _lag_s(self) -> float:
        return self._runner.lag_s()

    def _await_record(self, project_id: str, waiting: Parked) -> None:
        if project_id not in self._early:
            self._homes.runtime.keep("fetch a new project", self._fetch_record, project_id)
        self._early.setdefault(project_id, []).append(waiting)

    async def _fetch_record(self, project_id: str) -> None:
        homes = self._homes
        refusal: Refused = project_deleted(project_id)
        try:
            await self._copy.catch_up(homes.topology.group(self._atlas.ledger_of(project_id)))
        except Unavailable as error:
            refusal = error
        is_here = homes.local.row(Project, project_id) is not None
        for waiting in self._early.pop(project_id, []):
            if is_here:
                waiting.retry()
            else:
                waiting.refuse(refusal)

    async def _join_the_map(self) -> None:
        """An earlier leader may not have announced all that the site holds."""
        await self._gossip.catch_up()
        async for rows in self._all_rights():
            for row in rows:
                rights = read_rights(self._homes.local, row.project_id)
                self._gossip.announce(row.project_id, rights.idle - rights.idle_reserve)

    async def _all_rights(self) -> AsyncIterator[list[Rights]]:
        homes, after = self._homes, ""
        while (
            rows := homes.local.query(Rights).where(project_id__gt=after).limit(ROWS_A_TURN).all()
        ):
            yield rows
            after = rows[-1].project_id
            await asyncio.sleep(CHECK_EVERY_S)

    async def _take_up(self) -> None:
        """Find the rights of deleted projects, a restore's inherited use, and unfilled reserves."""
        homes = self._homes
        async for rows in self._all_rights():
            for rights in rows:
                is_restored = rights.incarnation != homes.local.restored_at
                is_deleted = homes.local.row(Project, rights.project_id) is None
                if is_restored or is_deleted or rights.awaits_ledger:
                    self._runner.wake_by(rights.project_id)
            # 0.4.0 did not list them.
            holders = [ReserveHolder(project_id=r.project_id) for r in rows if r.reserve]
            if new := [h for h in holders if not homes.local.row(ReserveHolder, h.project_id)]:
                with suppress(SkerryError):
                    await homes.write_now(partial(_put_all, new))


def _put_all(holders: list[ReserveHolder], tx: Transaction) -> None:
    for holder in holders:
        tx.put(holder)
