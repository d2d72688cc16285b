"""The quota service of a region's node: its ledgers, and changes of limits and reserves."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from itertools import chain

import msgspec
from msgspec.structs import astuple

from skerry.directory import log, project_region
from skerry.directory.home import require_restored
from skerry.directory.quota_class import logged_limit
from skerry.identity import Tokens
from skerry.mapper import Homes, Procedure, Reader, RecordChange, Transaction, replace
from skerry.mapper.large_tables import resumable
from skerry.models.directory import Project
from skerry.models.kept_room import RoomReserve, RoomWanted
from skerry.models.quota import NOTHING, UNLIMITED, Ledger
from skerry.models.size import Size
from skerry.net.rpc import any_node, nodes_and_operators
from skerry.quota.atlas import Atlas
from skerry.quota.deposited import DepositedLedgers
from skerry.quota.forgetting import serve_ended_projects
from skerry.quota.ledger import Books, Ledgers, has_work, is_open, read_ledger
from skerry.quota.recount import show_recount
from skerry.quota.runner import Runner
from skerry.quota.step import Step
from skerry.quota.usage import (
    AWAIT_DEPOSIT,
    CHECK_EVERY_S,
    READ_LEDGER,
    Inquiry,
    LedgerView,
    Limits,
    ledger_view,
    require,
)
from skerry.recovery import DEPOSITS, Deposits, tenure
from skerry.runtime.errors import Conflict, Invalid, NotFound, SkerryError

MAX_LIMIT = 2**31 - 1
ROWS_A_TURN = 500
# After a restore every ledger asks every site, so a new leader takes them one at a time.
RECOUNT_GAP_S_PER_SITE = 0.001


class LimitChange(msgspec.Struct, frozen=True, array_like=True):
    """None leaves a limit as it is, and -1 lifts it."""

    token: str
    project_id: str
    instances: int | None = None
    cores: int | None = None
    ram_mb: int | None = None
    takes_default: bool = False
    """The region's default quota class counts instead, as the site that asks has no copy of it."""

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


class ReserveChange(msgspec.Struct, frozen=True, array_like=True):
    token: str | None
    project_id: str
    site: str
    reserve: Size | None
    """None changes nothing, and tells the site of its reserve again."""
    room: RoomWanted = ()


def check_reserve(reserve: Size) -> None:
    if not (reserve.covers(NOTHING) and max(astuple(reserve)) <= MAX_LIMIT):
        raise Invalid(f"Each part of a reserve must be from 0 to {MAX_LIMIT}. Nothing was changed.")


SET_LIMITS: Procedure[LimitChange, Limits] = Procedure("quota.change_limits", LimitChange, Limits)
SET_RESERVE: Procedure[ReserveChange, None] = Procedure("quota.set_reserve", ReserveChange, None)


class RegionQuota:
    def __init__(self, homes: Homes, tokens: Tokens, deposits: Deposits) -> None:
        self._homes, self._tokens, self._deposits = homes, tokens, deposits
        self._origin = homes.topology.group(homes.group).number
        self._atlas = atlas = Atlas(homes.topology, partial(project_region, homes.topology))
        deposited = DepositedLedgers(homes, deposits, lambda each: self._runner.wake_by(each))
        self._runner: Runner[Ledgers] = Runner(
            homes,
            lambda: Ledgers(homes.group, atlas, partial(tenure.holds, homes)),
            hold=deposited.hold,
        )
        serve_ended_projects(homes, deposits)
        homes.watch(Project, self._open_ledgers)
        homes.serve_write(SET_LIMITS, self._set_limits, any_node)
        homes.serve_write(SET_RESERVE, self._set_reserve, nodes_and_operators)
        homes.serve_write(AWAIT_DEPOSIT, lambda _tx, _: None, nodes_and_operators)
        homes.hold_results(AWAIT_DEPOSIT, self._hold_change)
        homes.serve_read(READ_LEDGER, self._read_ledger, nodes_and_operators)
        homes.while_leading(
            partial(self._runner.lead, tenure.after_each_move(homes, self._take_up))
        )
        homes.while_leading(self._publish_missing_limits)
        homes.while_leading(partial(show_recount, homes, self._is_homed_here))

    def _open_ledgers(self, changes: list[RecordChange[Project]] | None) -> None:
        """Only a deposited ledger shows that nothing is out."""
        for change in changes if changes and self._homes.is_leader else ():
            project = change.after if change.stored.before is None else None
            if project and self._is_homed_here(project.id):
                self._runner.wake_by(project.id)

    def _hold_change(self, then: Callable[[SkerryError | None], None]) -> None:
        """A copy that is yet to be found will take the change from the project's record."""
        if DEPOSITS.is_pending(self._homes.local):
            return then(None)
        self._deposits.when_stored(then)

    async def _publish_missing_limits(self) -> None:
        """Limits and reserves that an earlier version set."""
        homes, after = self._homes, ""
        while rows := homes.local.query(Project).where(id__gt=after).limit(ROWS_A_TURN).all():
            with suppress(SkerryError):
                if not log.is_restoring(homes.local):
                    if stale := [row.id for row in rows if self._is_unpublished(homes.local, row)]:
                        await homes.write_now(partial(self._publish, stale))
                    after = rows[-1].id
            await asyncio.sleep(CHECK_EVERY_S)

    def _is_unpublished(self, reader: Reader, project: Project) -> bool:
        if not tenure.holds(self._homes, reader, project.id):
            return False
        ledger = read_ledger(reader, project.id)
        return (ledger.limit, ledger.reserves) != (project.limit, dict(project.reserves))

    def _publish(self, project_ids: list[str], tx: Transaction) -> None:
        for project in filter(None, (tx.get(Project, project_id) for project_id in project_ids)):
            if self._is_unpublished(tx, project) and not log.is_restoring(tx):
                ledger = read_ledger(tx, project.id)
                copy = replace(project, limit=ledger.limit, reserves=tuple(ledger.reserves.items()))
                copy = replace(copy, reserves_era=ledger.era.number)
                log.append(tx, self._origin, Project, (project.id,), copy)

    async def _take_up(self) -> None:
        """Wake every ledger that has work left, or no row."""
        homes = self._homes
        while log.is_restoring(homes.local):
            await asyncio.sleep(CHECK_EVERY_S)
        local = homes.local

        def is_due(project_id: str) -> bool:
            has_rows = local.row(Project, project_id) and local.row(Ledger, project_id)
            return not has_rows or has_work(local, project_id)

        projects = resumable(local.query(Project))
        ids = chain(
            (ledger.project_id for ledger in resumable(local.query(Ledger))),
            (project.id if self._is_homed_here(project.id) else None for project in projects),
        )
        due = (each if each and is_due(each) else None for each in ids)
        for project_id in dict.fromkeys(await homes.runtime.long_work.collect("ledgers", due)):
            ledger = read_ledger(local, project_id)
            counts = ledger.is_counting or ledger.incarnation < local.restored_at
            self._runner.wake_by(project_id)
            asked = len(homes.topology.sites()) if counts else 1
            await asyncio.sleep(RECOUNT_GAP_S_PER_SITE * asked)

    def _is_homed_here(self, project_id: str) -> bool:
        return self._atlas.ledger_of(project_id) == self._homes.group

    def _set_limits(self, tx: Transaction, change: LimitChange) -> Limits:
        self._tokens.check(change.token).require("admin")

        def edit(books: Books) -> None:
            asked = change.applied_to(books.ledger.limit)
            books.set_limit(logged_limit(tx) if change.takes_default else asked)

        limits = Limits.of(tx, self._change(tx, change.project_id, edit))
        return replace(limits, home=self._homes.group)

    def _set_reserve(self, tx: Transaction, change: ReserveChange) -> None:
        require(self._tokens, tx, change.token, "admin")
        site, size = change.site, change.reserve
        if not self._atlas.is_site(site):
            raise NotFound(f"There is no site {site[:100]!r}.")
        if size is None:
            self._change(tx, change.project_id, Books.remind)
        else:
            check_reserve(size)
            edit = partial(Books.set_reserve, site=site, reserve=size)
            self._set_room(tx, change)
            self._change(tx, change.project_id, edit)

    def _set_room(self, tx: Transaction, change: ReserveChange) -> None:
        """In the reserve's own transaction, whose refusal also drops this."""
        key = project_id, site = change.project_id, change.site
        old = tx.get(RoomReserve, *key)
        if change.room != (old.wanted if old else ()):
            new = RoomReserve(project_id=project_id, site=site, wanted=change.room)
            log.append(tx, self._origin, RoomReserve, key, new if change.room else None)

    def _change(self, tx: Transaction, project_id: str, edit: Callable[[Books], None]) -> Ledger:
        require_restored(tx, self._homes.group)
        self._require_project(tx, project_id)
        if read_ledger(tx, project_id).taken_back_at >= tx.restored_at:
            DEPOSITS.require(tx)
        step = Step(tx, self._homes.runtime.clock.monotonic())
        books = Books(step, self._atlas, project_id)
        # A restore can leave more reserved than the limit, and that must be mended step by step.
        excess = books.reserved.beyond(books.ledger.limit)
        edit(books)
        if not (books.ledger.limit + excess).covers(reserved := books.reserved):
            raise Conflict(
                f"The project's reserves would come to {reserved.instances} instances, "
                f"{reserved.cores} cores and {reserved.ram_mb} MB, which is more than its limit. "
                "Nothing was changed. Shrink a reserve, or raise the limit."
            )
        books.close()
        self._publish([project_id], tx)
        self._runner.follow_up(step)
        return books.ledger

    def _read_ledger(self, reader: Reader, inquiry: Inquiry) -> LedgerView:
        require(self._tokens, reader, inquiry.token, "reader", inquiry.project_id)
        if inquiry.is_shown and self._is_homed_here(inquiry.project_id):
            self._tokens.copy.require_confirmed(reader, Project, inquiry.project_id)
        self._require_project(reader, inquiry.project_id)
        view = ledger_view(reader, inquiry.project_id)
        return replace(view, limits=replace(view.limits, home=self._homes.group))

    def _require_project(self, reader: Reader, project_id: str) -> None:
        if not is_open(reader, project_id):
            require_restored(reader, self._homes.group)
        tenure.require_home(self._homes, reader, project_id)
        if reader.get(Project, project_id) is None:
            raise NotFound(f"There is no project {project_id[:100]!r}.")
