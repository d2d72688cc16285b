"""A site leader's side: it joins the projects that the site serves, and keeps their plans current.

The directory's feed is the only signal that a plan has changed, so an idle site sends nothing.
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from typing import Any, NamedTuple
from weakref import WeakValueDictionary

from skerry.archive.gate import Gate
from skerry.directory import project_region
from skerry.identity import Tokens
from skerry.mapper import Homes, Reader, RecordChange, Transaction, replace
from skerry.mapper.ages import some_of
from skerry.mapper.large_tables import resumable
from skerry.models.directory import Project
from skerry.models.plans import (
    Allowed,
    ChangedItem,
    MovedPort,
    Moves,
    NetworkNames,
    Plan,
    PlanCopy,
    Share,
    Use,
)
from skerry.models.ports import LateNic
from skerry.net.topology import Identity
from skerry.networks import edits, protocol, shares
from skerry.networks.allowances import has_room, idle_in, is_low, limit_of, with_more
from skerry.networks.asking import KEEP_S, PAUSE_S, RECALL_S, STEP_S, ask_each, serve_at_leader
from skerry.networks.blocks.holding import leaving, running_low
from skerry.networks.blocks.seeking import Seeker
from skerry.networks.departures import Departures, is_meant, must_stay
from skerry.networks.fetching import HeldPlans
from skerry.networks.following import Follower
from skerry.networks.pieces import Pieces
from skerry.networks.protocol import (
    BlockRecall,
    BlockWant,
    Holding,
    Inquiry,
    Lack,
    Readiness,
    Recall,
    Standing,
    Statement,
    Want,
)
from skerry.networks.standings import Settle, take, take_read
from skerry.runtime import errands
from skerry.runtime.backoff import Backoff
from skerry.runtime.errors import Elsewhere, SkerryError, Unavailable

PROJECTS_AT_ONCE, TRIES_TO_TELL = 32, 6
# So that an endpoint hears whom its site awaits, and does not take that site for silent.
ANSWER_EARLY_S = 0.3


class Holders(NamedTuple):
    """What only the site's compute service knows."""

    # It refuses while a host may yet bring back a server that the site has forgotten.
    require_all_known: Callable[[Reader], None]
    # It makes one batch of an item's holders show the plan. False if one has to be asked again.
    relabel: Callable[[Transaction, ChangedItem, Plan], bool]
    settle: Settle


@dataclass
class _Waiter:
    token: str
    # Its request's, so the earliest is of the one that has waited longest over all its tries.
    deadline: float
    amount: int
    outcome: asyncio.Future[SkerryError | None] = field(default_factory=asyncio.Future)


_Round = list[_Waiter]


@dataclass
class _Batch:
    """All who wait for a project's next exchange with its region."""

    wants: list[BlockWant] = field(default_factory=list)
    outcome: Standing | SkerryError | None = None


class Copier:
    def __init__(self, homes: Homes, tokens: Tokens, holders: Holders, gate: Gate) -> None:
        self._gate = gate
        self._homes, self._tokens, self._holders = homes, tokens, holders
        self._turns: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()
        self._batches: dict[str, _Batch] = {}
        # By project: the grants that were running low at its last exchange.
        self._told_low: dict[str, set[tuple[Allowed, int]]] = {}
        # By project, of a plan that has partly come.
        self._coming: dict[str, Pieces] = {}
        self._next_rounds: dict[tuple[str, Allowed | Lack | None], _Round] = {}
        # The latest round, until `KEEP_S` after its end.
        self._awaited: dict[tuple[str, Allowed | Lack | None], _Round] = {}
        self._is_watching, self._has_news = False, asyncio.Event()
        self._new_uses: list[RecordChange[Use]] = []
        # Projects that may need something done, in order.
        self._noted: dict[str, None] = {}
        self._busy, self._first_tries = set[str](), asyncio.Semaphore(PROJECTS_AT_ONCE)
        self._seeker = Seeker(homes, self._exchange, holders.require_all_known)
        self._held = HeldPlans(homes)
        Follower(homes)
        serve_at_leader(homes, protocol.PREPARE, self._prepare)
        serve_at_leader(homes, protocol.FIND_HOLDER, self._find_holder)
        serve_at_leader(homes, protocol.RELABEL, self._await_relabelled)
        serve_at_leader(homes, protocol.RECALL, self._recall)
        serve_at_leader(homes, protocol.RECALL_BLOCKS, self._recall_blocks)
        homes.rpc.serve(protocol.JOIN, self._join, homes.rpc.own_group)
        serve_at_leader(homes, protocol.HEAR_MOVES, self._hear_moves, lambda p: p.role == "site")
        homes.rpc.serve(protocol.ARCHIVED, self._await_archives, homes.rpc.own_group)
        homes.while_leading(self._run)
        self._departures = Departures(homes, holders.require_all_known)

    async def _prepare(self, _: Identity, asked: tuple[str, Readiness, float]) -> str | None:
        token, readiness, left_s = asked
        project_id, kind = readiness.project_id, readiness.needs_room_for
        deadline = self._homes.runtime.clock.monotonic() + left_s
        await self._admit(token, project_id)
        before = shares.share_of(self._homes.local, project_id)
        if readiness.for_ports and not before.ports_at:
            self._departures.await_first_port(before)
        await self._homes.write_now(lambda tx: shares.join(tx, project_id, readiness.for_ports))
        if (project_id, kind) not in self._next_rounds:
            self._homes.runtime.keep("prepare for a project", self._run_rounds, project_id, kind)
        waiter = _Waiter(token, deadline, readiness.amount)
        self._next_rounds.setdefault((project_id, kind), []).append(waiter)
        await asyncio.wait([waiter.outcome], timeout=max(left_s - ANSWER_EARLY_S, left_s / 2))
        if not waiter.outcome.done():
            region = project_region(self._homes.topology, project_id)
            return (
                f"The request ran out of time while {self._homes.site} asked {region} about the "
                "project's networks. Nothing was done. Try again."
            )
        if refusal := waiter.outcome.result():
            self._require_leader()
        if refusal is None or isinstance(refusal, Unavailable):
            return refusal.message if refusal else None
        raise refusal

    async def _run_rounds(self, project_id: str, kind: Allowed | Lack | None) -> None:
        """One exchange at a time, which serves all who began to wait before it."""
        while due := _in_turn(self._next_rounds[project_id, kind]):
            self._next_rounds[project_id, kind], self._awaited[project_id, kind] = [], due
            refusal = None
            try:
                if kind is None:
                    await self._exchange(project_id)
                elif isinstance(kind, Lack):
                    await self._seeker.gain(due[-1].token, project_id, kind, len(due))
                else:
                    await self._gain_room(due[-1].token, project_id, kind, due)
            except SkerryError as error:
                refusal = error
            for waiter in _in_turn(due):
                waiter.outcome.set_result(refusal)
        del self._next_rounds[project_id, kind]
        # There was no round if freed addresses had served every waiter before this began.
        last = self._awaited.get((project_id, kind))
        await asyncio.sleep(KEEP_S)
        if last and self._awaited.get((project_id, kind)) is last:
            del self._awaited[project_id, kind]

    async def _gain_room(self, token: str, project_id: str, kind: Allowed, due: _Round) -> None:
        """The quota is used up only if sites that say the same twice have that many between them.

        The region's books cannot show it, as an allowance may be idle, or on its way to a site.
        It gains the least that any of them needs, and the others then ask again.
        """
        homes, now = self._homes, self._homes.runtime.clock.monotonic
        seen, silent, ends_at = dict[str, Holding](), list[str](), now() + errands.TIMEOUT_S
        least, most = min(each.amount for each in due), sum(each.amount for each in due)
        while not self._has_room(project_id, kind, due):
            if kind in (share := shares.share_of(homes.local, project_id)).overdrawn:
                await homes.write_now(partial(self._give_back, project_id, kind))
            own = seen[homes.site] = _holding(homes.local, project_id, kind)
            want = Want(token, kind, own.used + least, own.used + most, homes.site)
            standing = await self._exchange(project_id, want)
            if standing.join.granted.get(kind) != share.granted.get(kind):
                return  # Another request may have taken it already, and this one then asks again.
            if self._has_room(project_id, kind, due):
                return
            rivals = {j.site: Recall(token, project_id, kind, want, j) for j in standing.rivals}
            if silent or now() > ends_at:
                holders = some_of(silent or [homes.site, *rivals])
                raise Unavailable(
                    f"Cannot check the quota, as {holders} may hold some. Nothing was done."
                )
            held, silent = await ask_each(homes, protocol.RECALL, rivals, RECALL_S)
            if not shares.is_confirmed(homes.local, shares.share_of(homes.local, project_id)):
                return  # The site has left the project meanwhile, so the request asks again.
            held[homes.site] = _holding(homes.local, project_id, kind)
            limit = limit_of(shares.confirmed_copy(homes.local, project_id), kind)
            if least + sum(h.used for site, h in held.items() if h == seen.get(site)) > limit:
                raise edits.over_quota(kind, limit)
            if held == seen:
                await asyncio.sleep(PAUSE_S)
            seen = held

    def _has_room(self, project_id: str, kind: Allowed, due: _Round) -> bool:
        share = shares.share_of(local := self._homes.local, project_id)
        least = min(each.amount for each in due)
        return shares.is_confirmed(local, share, for_ports=True) and has_room(share, kind, least)

    async def _recall(self, _: Identity, asked: Recall) -> Holding:
        homes, project_id, kind, known = self._homes, asked.project_id, asked.kind, asked.known
        await self._admit(asked.token, project_id)
        share = await homes.write_now(lambda tx: shares.join(tx, project_id, for_ports=True))
        # It may have missed the answer that granted some, or have forgotten that in a restore.
        agrees = known and (known.granted, known.returned) == (share.granted, share.returned)
        if not (agrees and shares.is_confirmed(homes.local, share, for_ports=True)):
            await self._exchange(project_id)
        due = self._awaited.get((project_id, kind))
        keeps_it = asked.heir and due and self._has_room(project_id, kind, due)
        if not keeps_it and await homes.write_now(partial(self._give_back, project_id, kind)):
            await self._exchange(project_id, asked.heir)
        return _holding(homes.local, project_id, kind)

    async def _recall_blocks(self, _: Identity, asked: BlockRecall) -> protocol.Full | None:
        await self._admit(asked.heir.token, asked.project_id)
        return await self._seeker.give(asked)

    def _give_back(self, project_id: str, kind: Allowed, tx: Transaction) -> bool:
        self._holders.require_all_known(tx)
        share = shares.share_of(tx, project_id)
        if (idle := idle_in(share, kind)) > 0:
            tx.put(share, returned=with_more(share.returned, kind, idle))
        return idle > 0

    async def _find_holder(self, _: Identity, inquiry: Inquiry) -> str | None:
        await self._reach_version(inquiry)
        self._holders.require_all_known(reader := await self._homes.sync(STEP_S))
        uses = reader.query(Use).where(project_id=inquiry.project_id)
        found = (uses.where(item_id=item_id).first() for item_id in inquiry.item_ids)
        return next((use.holder_id for use in found if use), None)

    async def _await_relabelled(self, _: Identity, inquiry: Inquiry) -> None:
        homes, now = self._homes, self._homes.runtime.clock.monotonic
        ends_at = now() + STEP_S
        await self._reach_version(inquiry)
        for item_id in inquiry.item_ids:
            while homes.local.row(ChangedItem, inquiry.project_id, item_id) and now() < ends_at:
                await asyncio.sleep(PAUSE_S / 4)

    async def _reach_version(self, inquiry: Inquiry) -> None:
        homes, project_id = self._homes, inquiry.project_id
        await self._admit(inquiry.token, project_id)

        def is_behind() -> bool:
            return (shares.copy_of(homes.local, project_id) or Plan()).version < inquiry.version

        if is_behind():
            async with self._turn(project_id):
                # The exchange before this one has usually brought that version.
                if is_behind():
                    await homes.write_now(lambda tx: shares.join(tx, project_id))
                    await self._exchange_in_turn(project_id)

    async def _join(self, _: Identity, project_id: str) -> None:
        self._require_leader()
        await self._homes.write_now(lambda tx: shares.join(tx, project_id))

    async def _await_archives(self, _: Identity, revision: int) -> None:
        self._require_leader()
        await self._gate.wait(min(revision, self._homes.local.revision), STEP_S)

    async def _hear_moves(self, peer: Identity, asked: tuple[str, int]) -> None:
        self._require_leader()
        homes, (project_id, version) = self._homes, asked
        async with self._turn(project_id):
            is_known = homes.local.row(NetworkNames, project_id) or homes.local.row(
                Share, project_id
            )
            if is_known and shares.moves_heard(homes.local, project_id) < version:
                await self._exchange_in_turn(project_id)

    async def _admit(self, token: str, project_id: str) -> None:
        self._require_leader()
        (await self._tokens.authenticate(token)).require("member", project_id)

    def _require_leader(self) -> None:
        if not self._homes.is_leader:
            raise Elsewhere("This node does not lead its site.", self._homes.leader)

    async def _exchange(self, project_id: str, want: Want | BlockWant | None = None) -> Standing:
        """Callers share one that begins after they have all come, unless they want allowances."""
        if isinstance(want, Want):
            async with self._turn(project_id):
                return await self._exchange_in_turn(project_id, want)
        batch = self._batches.get(project_id)
        if batch is None or len(batch.wants) == protocol.MAX_BLOCK_WANTS:
            batch = self._batches[project_id] = _Batch()
        if want and want not in batch.wants:
            batch.wants.append(want)
        async with self._turn(project_id):
            if self._batches.get(project_id) is batch:
                del self._batches[project_id]
            if batch.outcome is None:
                try:
                    batch.outcome = await self._exchange_in_turn(project_id, None, *batch.wants)
                except SkerryError as error:
                    batch.outcome = error
        if isinstance(batch.outcome, SkerryError):
            raise batch.outcome
        return batch.outcome

    def _turn(self, project_id: str) -> asyncio.Lock:
        return self._turns.setdefault(project_id, asyncio.Lock())

    async def _exchange_in_turn(
        self, project_id: str, want: Want | None = None, *block_wants: BlockWant
    ) -> Standing:
        """Tell the region of the site's share, and store its answer."""
        homes = self._homes
        share = shares.share_of(homes.local, project_id)
        if share.turn < homes.local.restored_at:
            share = await homes.write_now(
                lambda tx: tx.put(shares.share_of(tx, project_id), turn=tx.revision)
            )
        join = shares.as_join(share, homes.site)
        if share.confirmed < homes.local.restored_at:
            join = replace(join, moved_at=0)  # So that it is told of every moved port.
        copy = shares.copy_of(homes.local, project_id)
        statement = Statement(
            join,
            want,
            shares.stated_at(homes.local, project_id),
            share.used,
            block_wants,
            self._low(share, copy),
            leaving(homes.local, share) if shares.is_confirmed(homes.local, share) else (),
            shares.deleted_at(homes.local, share),
        )
        if copy and (share.confirmed < share.turn or share.returned or statement.deleted):
            # A restored site must not take what it gives up here for its own.
            await self._gate.wait(
                homes.local.revision if statement.deleted else share.revision, STEP_S
            )
        region = project_region(homes.topology, project_id)
        try:
            standing = await self._state(region, statement, copy)
        except SkerryError as error:
            raise Unavailable(
                f"{homes.site} cannot ask {region} about the project's networks: {error}"
            ) from None
        await homes.write_now(partial(take, statement, standing, self._holders.settle))
        for move in filter(None, map((standing.moves or {}).get, share.leaving)):
            if move.site != homes.site:
                homes.runtime.keep("tell of a port's move", self._tell, project_id, move)
        self._told_low.pop(project_id, None)
        if low := _low_grants(share):
            self._told_low[project_id] = low
        return standing

    async def _tell(self, project_id: str, move: MovedPort) -> None:
        """If the port's new site misses this, it hears when somebody looks for the port."""
        asked = {move.site: (project_id, move.version)}
        for tried in range(TRIES_TO_TELL):
            if not (await ask_each(self._homes, protocol.HEAR_MOVES, asked))[1]:
                return
            await asyncio.sleep(2**tried)

    async def _state(self, region: str, statement: Statement, copy: Plan | None) -> Standing:
        """An answer that leaves its plan or its moves incomplete counts as lost, as any may be."""
        project_id, moves, after = statement.join.project_id, Moves(), statement.join.moved_at
        pieces = self._coming.get(project_id) or Pieces(copy)
        while True:
            asked = replace(statement, held=pieces.names, moves_after=after)
            standing = await self._homes.write(region, protocol.STATE, asked, STEP_S)
            plan = standing.plan and pieces.take(standing.plan, standing.parcel)
            if standing.moves is not None:
                moves, after = moves | standing.moves, standing.moved_at
                standing = replace(standing, moves=moves)
            if (plan or not standing.plan) and after >= standing.join.moved_at:
                self._coming.pop(project_id, None)
                return replace(standing, plan=plan)
            self._coming[project_id] = pieces

    def _low(self, share: Share, copy: Plan | None) -> tuple[str, ...]:
        local, site = self._homes.local, self._homes.site
        return tuple(running_low(local, share, copy, site)) if copy and share.ports_at else ()

    async def _run(self) -> None:
        homes = self._homes
        if not self._is_watching:
            self._is_watching = True
            for kind in (Share, NetworkNames, ChangedItem):
                homes.watch(kind, self._note)
            homes.watch(Project, self._note_projects)
            homes.watch(Use, self._note_uses)
        self._noted = {"": None}
        while True:
            self._has_news.clear()
            noted, self._noted = self._noted, {}
            for project_id in await self._every_project() if "" in noted else noted:
                if project_id not in self._busy and self._is_due(project_id):
                    self._busy.add(project_id)
                    homes.runtime.keep("copy a project's plan", self._see_to, project_id)
            await self._has_news.wait()

    def _note(self, changes: list[RecordChange[Any]] | None) -> None:
        """The empty name stands for every project."""
        if self._homes.is_leader:
            rows = filter(None, (change.after for change in changes or ()))
            keys = [row.schema.primary.values(row)[0] for row in rows]
            self._noted |= dict.fromkeys([""] if changes is None else keys)
            self._has_news.set()

    def _note_projects(self, changes: list[RecordChange[Project]] | None) -> None:
        """Only a new reserve matters."""
        site = self._homes.site
        if changes is None:
            self._note(None)
        elif self._homes.is_leader and (
            meant := [c for c in changes if (row := c.after) and site in dict(row.reserves)]
        ):
            self._note(meant)

    def _note_uses(self, changes: list[RecordChange[Use]] | None) -> None:
        """Blocks may be running low. A burst of launches shares one look at them."""

        async def note_soon() -> None:
            await asyncio.sleep(PAUSE_S / 2)
            noted, self._new_uses = self._new_uses, []
            self._note(noted)

        if changes and self._homes.is_leader:
            added = [change for change in changes if change.stored.after]
            if added and not self._new_uses:
                self._homes.runtime.spawn(note_soon(), "look at a project's blocks")
            self._new_uses += added
            for use in (c.before for c in changes if self._next_rounds and not c.stored.after):
                if use:
                    self._offer_freed(use)

    def _offer_freed(self, use: Use) -> None:
        """A search may be waiting for far sites, and meanwhile newer requests would come first."""
        waiters = [
            waiter
            for (project_id, kind), next_round in self._next_rounds.items()
            if isinstance(kind, Lack) and kind.network_id == use.item_id
            if self._seeker.has_least(project_id, kind)
            for waiter in (*self._awaited.get((project_id, kind), ()), *next_round)
        ]
        for waiter in _in_turn(waiters)[:1]:
            waiter.outcome.set_result(None)

    async def _every_project(self) -> list[str]:
        local, collect = self._homes.local, partial(self._homes.runtime.long_work.collect, "")
        joined = await collect(share.project_id for share in resumable(local.query(Share)))
        named = resumable(local.query(NetworkNames))
        return joined + await collect(
            n.project_id if self._lacks_join(n.project_id) else None for n in named
        )

    def _lacks_join(self, project_id: str) -> bool:
        local, site = self._homes.local, self._homes.site
        if (share := shares.share_of(local, project_id)).ports_at:
            return False
        names = shares.names_in(local, project_id)
        return must_stay(names, site) or (not share.joined_at and is_meant(local, names, site))

    def _is_due(self, project_id: str) -> bool:
        return self._must_state(project_id) or self._is_behind(project_id)

    def _is_behind(self, project_id: str) -> bool:
        local = self._homes.local
        copy = shares.copy_of(local, project_id)
        return bool(copy and copy.version < shares.names_in(local, project_id).edited_at)

    def _must_state(self, project_id: str) -> bool:
        local = self._homes.local
        if self._lacks_join(project_id):
            return True
        if (share := local.get(Share, project_id)) is None:
            return False
        is_unconfirmed = share.confirmed < max(share.turn, local.restored_at)
        if is_unconfirmed or not share.joined_at:
            return is_unconfirmed
        return (
            (copy := shares.copy_of(local, project_id)) is None
            or (shares.stated_at(local, project_id) or 0)
            < shares.names_in(local, project_id).due_at
            or local.query(ChangedItem).where(project_id=project_id).first() is not None
            or not set(self._low(share, copy)) <= set(share.spent)
            or bool(_owed(share))
            or not _low_grants(share) <= self._told_low.get(project_id, set())
            or bool(share.leaving or shares.deleted_at(local, share))
        )

    async def _see_to(self, project_id: str) -> None:
        """Only its first try takes a turn, so a silent region holds up no other's projects."""
        backoff = Backoff(self._homes.runtime.random, 0.2, 2.0)
        if self._homes.local.query(LateNic).where(project_id=project_id).first():
            await asyncio.sleep(PAUSE_S / 4)  # The exchange that asks for its address goes first.
        async with self._turn(project_id):
            pass  # A request's exchange may be under way, and leave nothing to do.
        async with self._first_tries:
            turn = shares.share_of(self._homes.local, project_id).turn
            is_done = not self._is_due(project_id) or await self._try(project_id)
        while self._homes.is_leader and self._is_due(project_id):
            if not is_done:
                await self._pause(project_id, turn, backoff)
            turn = shares.share_of(self._homes.local, project_id).turn
            is_done = await self._try(project_id) and not is_done
        self._busy.remove(project_id)

    async def _pause(self, project_id: str, turn: int, backoff: Backoff) -> None:
        """It ends early if the site has something new to say, as a frozen port's readers wait."""
        pause = self._homes.runtime.spawn(backoff.pause(), "pause between exchanges")
        while not pause.done() and shares.share_of(self._homes.local, project_id).turn <= turn:
            await asyncio.wait([pause], timeout=PAUSE_S / 2)
        pause.cancel()

    async def _try(self, project_id: str) -> bool:
        homes = self._homes
        with suppress(SkerryError):
            if not self._must_state(project_id) and await self._read_plan(project_id):
                return True
            if self._lacks_join(project_id):
                for_ports = must_stay(shares.names_in(homes.local, project_id), homes.site)
                await homes.write_now(lambda tx: shares.join(tx, project_id, for_ports))
            for kind in _owed(shares.share_of(homes.local, project_id)):
                with suppress(Unavailable):
                    await homes.write_now(partial(self._give_back, project_id, kind))
            changed = homes.local.query(ChangedItem).where(project_id=project_id).all()
            await self._exchange(project_id)
            return all([await self._relabel(self._as_last_renamed(item)) for item in changed])
        return False

    async def _read_plan(self, project_id: str) -> bool:
        """That costs its region no commit. False if what it finds needs a statement after all."""
        homes = self._homes
        async with self._turn(project_id):
            if (before := shares.copy_of(homes.local, project_id)) and self._is_behind(project_id):
                wanted = shares.names_in(homes.local, project_id).edited_at
                plan = await self._held.fetch(None, project_id, wanted, STEP_S)
                if plan.version < wanted or not edits.needs_no_statement(before, plan):
                    return False
                await homes.write_now(partial(take_read, before, plan, project_id))
        return True

    def _as_last_renamed(self, item: ChangedItem) -> ChangedItem:
        """If the answer itself has noted it again, the copy that came with that is as new as the
        note. Waiting for another answer would never end while renames go on."""
        local = self._homes.local
        again = local.get(ChangedItem, item.project_id, item.item_id)
        copy = local.get(PlanCopy, item.project_id)
        if again and copy and again.revision == copy.revision:
            return again if item.item_id in edits.usable(copy.plan) else item
        return item

    async def _relabel(self, item: ChangedItem) -> bool:
        """One that was noted again after the region was asked has to wait for the next answer."""

        def some(seen: ChangedItem, tx: Transaction) -> tuple[bool, ChangedItem | None]:
            key, plan = (seen.project_id, seen.item_id), shares.copy_of(tx, seen.project_id)
            if plan is None or tx.get(ChangedItem, *key) != seen:
                return False, None
            return self._holders.relabel(tx, seen, plan), tx.get(ChangedItem, *key)

        while True:
            goes_on, left = await self._homes.write_now(partial(some, item))
            if not (goes_on and left):
                return goes_on
            item = left


def _in_turn(waiters: list[_Waiter]) -> list[_Waiter]:
    return sorted((each for each in waiters if not each.outcome.done()), key=lambda w: w.deadline)


def _low_grants(share: Share) -> set[tuple[Allowed, int]]:
    return {(kind, n) for kind, n in share.granted.items() if is_low(share, kind, share.used)}


def _owed(share: Share) -> list[Allowed]:
    """Idle allowances, whose return may end an overdraft."""
    return [kind for kind in share.overdrawn if idle_in(share, kind) > 0]


def _holding(reader: Reader, project_id: str, kind: Allowed) -> Holding:
    share = shares.share_of(reader, project_id)
    return Holding(share.used.get(kind, 0), share.freed.get(kind, 0))
