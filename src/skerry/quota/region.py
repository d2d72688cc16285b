"""The quota service of a region's node: its ledgers, and changes of limit."""

import asyncio
from functools import partial

import msgspec
from msgspec.structs import astuple

from skerry.directory import Tokens, project_region
from skerry.mapper import Homes, Procedure, Reader, Transaction, replace
from skerry.models.directory import Project
from skerry.models.quota import UNLIMITED, Ledger, NoticedRestore
from skerry.models.size import Size
from skerry.net.rpc import any_node
from skerry.net.topology import Identity
from skerry.quota.desk import Desk
from skerry.quota.ledger import Ledgers, read_ledger, settled
from skerry.quota.policy import Policy, guarded
from skerry.quota.tree import Tree
from skerry.quota.usage import (
    READ_LEDGER,
    READ_LIMITS,
    SURVEY,
    Holding,
    Inquiry,
    Limits,
    Usage,
    ledger_usage,
    survey_region,
)
from skerry.runtime.errors import Invalid, NotFound, SkerryError

MAX_LIMIT = 2**31 - 1
# After a restore every ledger polls every site, so a new leader takes them one at a time.
RECOUNT_GAP_S_PER_SITE = 0.001


class LimitChange(msgspec.Struct, frozen=True, array_like=True):
    """None leaves a limit as it is, and -1 lifts it."""

    token: str
    project_id: str
    instances: int | None = None
    cores: int | None = None
    ram_mb: int | None = None

    def applied_to(self, limit: Size) -> Size:
        asked = {"instances": self.instances, "cores": self.cores, "ram": self.ram_mb}
        for unit, value in asked.items():
            if value is not None and not -1 <= value <= MAX_LIMIT:
                raise Invalid(
                    f"The limit on {unit} must be from 0 to {MAX_LIMIT}, or -1 for none; {value} "
                    "is not. No limit was changed."
                )
        pairs = zip(astuple(limit), asked.values(), strict=True)
        return Size(*(old if new is None else UNLIMITED if new < 0 else new for old, new in pairs))


SET_LIMITS: Procedure[LimitChange, Limits] = Procedure("quota.set_limits", LimitChange, Limits)


class RegionQuota:
    def __init__(self, homes: Homes, tokens: Tokens, policy: Policy | None = None) -> None:
        self._homes, self._tokens = homes, tokens
        self._tree = tree = Tree(homes.topology, partial(project_region, homes.topology))
        advice = guarded(policy or Policy(), homes.runtime)
        self._desk = Desk(homes, tree, lambda: [Ledgers(homes.group, tree, advice)])
        homes.serve_write(SET_LIMITS, self._set_limits, any_node)
        homes.serve_read(READ_LIMITS, self._read_limits, any_node)
        homes.serve_read(READ_LEDGER, self._read_ledger, any_node)
        homes.rpc.serve(SURVEY, self._survey, any_node)
        homes.while_leading(self._lead)

    async def _lead(self) -> None:
        regions = self._homes.topology.regions
        await asyncio.gather(
            self._desk.lead(lambda: [region.name for region in regions()]), self._take_up_pending()
        )

    async def _take_up_pending(self) -> None:
        homes = self._homes
        try:
            pending = await homes.write_now(self._pending_projects)
        except SkerryError:
            return  # Deposed already; the next leader does it.
        for project_id in pending:
            self._desk.nudge(homes.group, project_id)
            await asyncio.sleep(RECOUNT_GAP_S_PER_SITE * len(homes.topology.sites()))

    def _pending_projects(self, tx: Transaction) -> list[str]:
        if tx.restored_at and tx.get(NoticedRestore, tx.restored_at) is None:
            # A limit may have been raised since the backup, so none is known to be enforced.
            for project in tx.query(Project).all():
                if self._tree.ledger_of(project.id) == self._homes.group:
                    ledger = read_ledger(tx, project.id)
                    if ledger.counted_at < tx.restored_at:
                        unknown = Size(UNLIMITED, UNLIMITED, UNLIMITED)
                        tx.put(settled(replace(ledger, enforced=unknown), tx.restored_at))
            tx.put(NoticedRestore(restored_at=tx.restored_at))
        return [ledger.project_id for ledger in tx.query(Ledger).where(pending=True)]

    def _set_limits(self, tx: Transaction, change: LimitChange) -> Limits:
        self._tokens.check(change.token).require("admin")
        ledger = self._ledger(tx, change.project_id)
        limit = change.applied_to(ledger.limit)
        ledger = replace(ledger, limit=limit, epoch=ledger.epoch + 1, blocked_by=())
        ledger = tx.put(settled(ledger, tx.restored_at))
        self._desk.nudge(self._homes.group, ledger.project_id)
        return Limits.of(ledger)

    def _read_limits(self, reader: Reader, inquiry: Inquiry) -> Limits:
        self._tokens.check(inquiry.token).require("reader", inquiry.project_id)
        return Limits.of(self._ledger(reader, inquiry.project_id))

    def _read_ledger(self, reader: Reader, inquiry: Inquiry) -> Usage:
        self._tokens.check(inquiry.token).require("reader", inquiry.project_id)
        return ledger_usage(reader, self._ledger(reader, inquiry.project_id))

    async def _survey(self, _peer: Identity, inquiry: Inquiry) -> list[Holding]:
        self._tokens.check(inquiry.token).require("reader", inquiry.project_id)
        return await survey_region(self._homes, self._tree, inquiry)

    def _ledger(self, reader: Reader, project_id: str) -> Ledger:
        is_homed_here = self._tree.ledger_of(project_id) == self._homes.group
        if not is_homed_here or reader.get(Project, project_id) is None:
            raise NotFound(f"There is no project {project_id[:100]!r}.")
        return read_ledger(reader, project_id)
