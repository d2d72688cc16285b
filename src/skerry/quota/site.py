"""The quota service of a site's node: what transactions spend, and what the API asks."""

import asyncio
from collections.abc import Callable
from functools import partial

from skerry.directory import Caller, Tokens, project_region
from skerry.mapper import Homes, Reader, Transaction, replace
from skerry.models.quota import DEFAULT_LIMIT, Rights
from skerry.models.size import Size
from skerry.net.rpc import any_node
from skerry.net.topology import group_of
from skerry.quota.desk import Desk
from skerry.quota.holder import Holder
from skerry.quota.policy import Policy, guarded
from skerry.quota.pool import Pools
from skerry.quota.region import SET_LIMITS, LimitChange
from skerry.quota.step import Party
from skerry.quota.tree import Tree, pool_at
from skerry.quota.usage import (
    READ_LEDGER,
    READ_LIMITS,
    READ_SITE,
    Inquiry,
    Limits,
    Usage,
    site_statement,
    survey_fleet,
)
from skerry.runtime.errands import deadline_within
from skerry.runtime.errors import OutcomeUnknown, SkerryError

ENFORCE_CHECK_S = 0.1
# Leaves time for a survey of the holders, within the API's ten seconds.
LEDGER_TIMEOUT_S = 3.0


class SiteQuota:
    def __init__(
        self,
        homes: Homes,
        tokens: Tokens,
        policy: Policy | None = None,
        knows_its_use: Callable[[], bool] = lambda: True,
    ) -> None:
        self._homes, self._policy = homes, guarded(policy or Policy(), homes.runtime)
        self._tree = Tree(homes.topology, partial(project_region, homes.topology))
        # Deaf to its lenders, a restored site stays unsure of its rights, and so returns none.
        self._desk = Desk(
            homes,
            self._tree,
            self._make_parties,
            lambda note: note.receiver != homes.group or knows_its_use(),
        )
        homes.serve_read(READ_SITE, partial(site_statement, tokens, homes.group), any_node)
        homes.while_leading(partial(self._desk.lead, self._neighbours))

    def spend(self, tx: Transaction, project_id: str, size: Size) -> None:
        """Charge the project, once in a transaction.

        When the site is short this postpones the transaction, and in a later run of it may raise
        OverQuota or Unavailable.
        """
        if size:
            self._holder.spend(tx, project_id, size, 1, 1)

    def spend_up_to(
        self, tx: Transaction, project_id: str, unit: Size, min_count: int, max_count: int
    ) -> int:
        """Like `spend`, for as many units as the quota has room for."""
        return self._holder.spend(tx, project_id, unit, min_count, max_count)

    def release(self, tx: Transaction, project_id: str, size: Size) -> None:
        if size:
            self._holder.release(tx, project_id, size)

    def charge(self, tx: Transaction, project_id: str, size: Size) -> None:
        """Record use that exists already, such as a guest found after a restore. Never refuses."""
        self._holder.charge(tx, project_id, size)

    def used(self, reader: Reader) -> dict[str, Size]:
        """What each project is charged at this site."""
        return {rights.project_id: rights.used for rights in reader.query(Rights) if rights.used}

    async def limits(self, caller: Caller, project_id: str) -> Limits:
        caller.require("reader", project_id)
        inquiry = Inquiry(caller.token, project_id)
        return await self._homes.read(self._tree.ledger_of(project_id), READ_LIMITS, inquiry)

    async def show(self, caller: Caller, project_id: str) -> Usage:
        """The limits, and what each holder uses and has idle. It asks every one of them."""
        caller.require("reader", project_id)
        region, inquiry = self._tree.ledger_of(project_id), Inquiry(caller.token, project_id)
        usage = await self._homes.read(region, READ_LEDGER, inquiry, LEDGER_TIMEOUT_S)
        inquiry = replace(inquiry, estimates=usage.holdings)
        return replace(usage, holdings=await survey_fleet(self._homes, self._tree, inquiry))

    async def set_limits(
        self,
        caller: Caller,
        project_id: str,
        instances: int | None = None,
        cores: int | None = None,
        ram_mb: int | None = None,
    ) -> Limits:
        """Return once no site can spend past the new limits; -1 is unlimited.

        After OutcomeUnknown the change may be pending, and then takes effect by itself.
        """
        caller.require("admin")
        change = LimitChange(caller.token, project_id, instances, cores, ram_mb)
        change.applied_to(DEFAULT_LIMIT)
        homes, region = self._homes, self._tree.ledger_of(project_id)
        deadline = deadline_within(homes.runtime.clock)
        limits = await homes.write(region, SET_LIMITS, change)
        while limits.is_pending and not limits.blocked_by:
            await asyncio.sleep(ENFORCE_CHECK_S)
            if (left_s := deadline - homes.runtime.clock.monotonic()) <= 0:
                break
            try:
                inquiry = Inquiry(caller.token, project_id)
                limits = await homes.read(region, READ_LIMITS, inquiry, left_s)
            except SkerryError:
                break
        if limits.is_pending:
            sites = limits.blocked_by or (region,)
            raise OutcomeUnknown(
                f"The new limits of project {project_id} are recorded but not enforced yet, as "
                f"{', '.join(sites)} did not answer. They stay pending, and take effect once "
                "every site that holds rights has been reached or retired.",
                sites=list(sites),
            )
        return limits

    @property
    def _holder(self) -> Holder:
        holder = self._desk.party(self._homes.group)
        assert isinstance(holder, Holder)
        return holder

    def _make_parties(self) -> list[Party]:
        site, tree, policy = self._homes.group, self._tree, self._policy
        holder = Holder(site, tree, policy, self._homes.runtime, partial(self._desk.wake_at, site))
        return [holder, Pools(pool_at(site), tree, policy)]

    def _neighbours(self) -> list[str]:
        pool = self._tree.pool_near(self._homes.group)
        return [self._tree.region_of(self._homes.group), *([group_of(pool)] if pool else [])]
