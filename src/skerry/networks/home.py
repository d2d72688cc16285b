"""A region's side: it decides its projects' plans, and grants sites their allowances and blocks.

Only sites know what is in use. So whatever an edit withdraws is first marked as closing, and goes
only once every joined site has seen that mark and has no use of it.
"""

import asyncio
from collections.abc import Iterable
from contextlib import suppress
from functools import partial
from itertools import chain, islice

import msgspec

from skerry.directory import log, project_region
from skerry.directory.home import require_restored
from skerry.identity import Tokens
from skerry.mapper import Homes, Reader, Transaction, replace
from skerry.mapper.large_tables import resumable
from skerry.models.directory import Project, Role
from skerry.models.formats import V0_9, fleet_uses
from skerry.models.plans import (
    ALLOWED_KINDS,
    Allowed,
    Counts,
    FoundPlan,
    Group,
    Join,
    Moves,
    NamesPart,
    Network,
    NetworkNames,
    Plan,
    PlanLoss,
    PortNews,
    Router,
    StoredPlan,
)
from skerry.models.ports import Trail
from skerry.net.rpc import any_node
from skerry.net.topology import Identity
from skerry.networks import edits, ids, moves, peers, places, protocol, remains, storage
from skerry.networks.allowances import allowance_of, highest, is_low, limit_of, pass_on, with_more
from skerry.networks.blocks.grants import Grants
from skerry.networks.confirming import Confirmer
from skerry.networks.names import changed_parts, find_names, is_large, without_parts
from skerry.networks.pacing import EditPace
from skerry.networks.pieces import PARCEL_BYTES, Parcel, Pieces, head_of
from skerry.networks.protocol import Awaited, Change, Changed, Clearance, Inquiry
from skerry.networks.recovery import (
    PLANS,
    digest_of,
    digests_in,
    plan_in,
    recover_plans,
    with_ports_placed,
)
from skerry.networks.shares import names_in
from skerry.recovery import DEPOSITS, Deposits, tenure
from skerry.runtime.errors import Elsewhere, Forbidden, SkerryError, Unavailable

# Longer than any request, so that its endpoint has given the deletion up.
REOPEN_AFTER_S = 12.0
RETRY_S = 1.0
DIGESTS_KEPT = 16
FIRST_GRANT = 8
# Beyond its need, a site is granted at most this share of what is free.
SPARE_SHARE = 1 / 16


class PlanHome:
    def __init__(self, homes: Homes, tokens: Tokens, deposits: Deposits) -> None:
        self._homes, self._tokens, self._deposits = homes, tokens, deposits
        self._origin = homes.topology.group(homes.group).number
        self._has_news, self._pace = asyncio.Event(), EditPace(homes, deposits)
        self._confirmer = Confirmer(homes)
        homes.rpc.serve(protocol.PIECES, self._read_pieces, any_node)
        homes.rpc.serve(protocol.COPY, self._copy, lambda peer: peer.role == "site")
        homes.serve_read(protocol.JOINS, self._read_joins, any_node)
        homes.serve_read(protocol.MAPS, self._read_maps, lambda peer: peer.role == "site")
        homes.serve_read(protocol.PEERS, self._read_peers, lambda peer: peer.role == "site")
        homes.serve_read(protocol.MOVED_AT, self._read_moved_at, lambda peer: peer.role == "site")
        deposits.serve_write(protocol.PLACE, self._place, any_node)
        deposits.serve_write(protocol.CHANGE, self._change, any_node)
        deposits.serve_write(protocol.REOPEN, self._reopen, any_node)
        deposits.serve_write(protocol.STATE, self._state, lambda peer: peer.role == "site")
        recover_plans(homes, deposits)
        homes.watch(StoredPlan, lambda _: self._has_news.set())
        homes.while_leading(tenure.after_each_move(homes, self._tidy))

    def _require_leader(self) -> None:
        if not self._homes.is_leader:
            raise Elsewhere("This node does not lead its region.", self._homes.leader)

    async def _confirmed_plan(self, project_id: str) -> Plan:
        """It shows no change that a restore could undo."""
        homes = self._homes
        plan, failure = self._plan(await homes.sync(), project_id), asyncio.Future[object]()
        self._deposits.when_stored(failure.set_result)
        if error := await asyncio.shield(failure):
            raise Unavailable(f"{homes.group} cannot confirm the project's networks. {error}")
        return plan

    async def _read_pieces(
        self, peer: Identity, asked: tuple[str, str, bytes]
    ) -> tuple[Plan, Parcel]:
        self._require_leader()
        (await self._tokens.authenticate(asked[0])).require("reader", asked[1])
        return await self._copy(peer, asked[1:])

    async def _copy(self, _: Identity, asked: tuple[str, bytes]) -> tuple[Plan, Parcel]:
        self._require_leader()
        plan = await self._confirmed_plan(asked[0])
        return head_of(plan), Pieces(plan).parcel_for(asked[1])

    def _read_joins(self, reader: Reader, asked: tuple[str, str]) -> list[Join]:
        token, project_id = asked
        self._tokens.check(token).require("reader", project_id)
        self._require_home(reader, project_id)
        return self._joins(reader, project_id)

    def _read_maps(self, reader: Reader, asked: dict[str, bytes]) -> protocol.Maps:
        found, room_bytes = protocol.Maps(), PARCEL_BYTES
        for key, digest in islice(asked.items(), protocol.MAX_MAPS):
            with suppress(SkerryError):
                if room_bytes > 0:
                    holders = self._holders(reader, key)
                    found[key] = None if peers.digest_of(holders) == digest else holders
                    room_bytes -= len(msgspec.msgpack.encode(found[key]))
        return found

    def _read_peers(
        self, reader: Reader, asked: protocol.SitesByProject
    ) -> protocol.SitesByProject:
        found = {}
        for key, sites in asked.items():
            with suppress(SkerryError):
                found[key] = sorted(self._holders(reader, key).keys() & sites)
        return found

    def _read_moved_at(self, reader: Reader, project_ids: list[str]) -> list[str]:
        def has_had_any(project_id: str) -> bool:
            self._require_home(reader, project_id)
            if reader.row(PlanLoss, self._homes.group):
                raise Unavailable(PLANS.refusal)
            join = reader.get(Join, project_id, site := reader.peer.site)
            return bool(join and join.moved_at) or site in names_in(reader, project_id).port_sites

        return list(filter(has_had_any, project_ids))

    def _place(self, tx: Transaction, asked: tuple[str, str, str]) -> dict[str, Trail | None]:
        token, project_id, port_id = asked
        self._tokens.check(token).require("reader" if project_id else "admin", project_id or None)
        if not project_id:
            PLANS.require(tx)
            if (row := tx.query(PortNews).where(port_id=port_id).first()) is None:
                return {}
            project_id = row.project_id
        known = moves.in_plan(self._plan(tx, project_id)) | places.known(tx, project_id, [port_id])
        return {k: m.trail(project_id) if m else None for k, m in known.items() if k == port_id}

    def _holders(self, reader: Reader, project_id: str) -> peers.Holders:
        plan, joins = self._plan(reader, project_id), self._joins(reader, project_id)
        return peers.holders_for(plan, joins, reader.peer.site)

    def _change(self, tx: Transaction, change: Change) -> Changed | Awaited:
        version = 0
        try:
            outcome = self._decide(tx, change)
            version = outcome.plan.version if isinstance(outcome, Changed) else 0
            return outcome
        finally:
            self._confirmer.note(change.number, version)

    def _decide(self, tx: Transaction, change: Change) -> Changed | Awaited:
        project_id, proof = change.project_id, change.clearance
        role: Role = "admin" if change.edit.limits else "member"
        self._tokens.check(change.token).require(role, project_id)
        before = self._plan(tx, project_id)
        if not (before.version or tx.row(Project, project_id)):
            raise edits.not_found("project", project_id)
        after = edits.edited(before, change.edit, tx.now_ms)
        gone = edits.withdrawn(before, after)
        sites = frozenset(
            join.site
            for join in self._joins(tx, project_id)
            if join.is_joined and any(not on or on & join.blocks.keys() for on in gone.values())
        )
        is_clear = sites <= proof.sites and proof.epoch == tx.restored_at
        was_seen = all(0 < before.closing.get(item_id, 0) <= proof.version for item_id in gone)
        if not sites or (is_clear and was_seen):
            closing = {key: at for key, at in before.closing.items() if key not in gone}
            return self._make(tx, change, before, replace(after, closing=closing))
        # Not before the sites have been asked once, as the mark would refuse launches for nothing.
        if is_clear and not gone.keys() <= before.closing.keys():
            closing = dict.fromkeys(gone, log.next_sequence(tx, self._origin)) | before.closing
            before, _ = self._store(tx, project_id, replace(before, closing=closing))
        return Awaited(Clearance(before.version, tx.restored_at, sites), tuple(gone))

    def _make(self, tx: Transaction, change: Change, before: Plan, after: Plan) -> Changed:
        """Its answer must bring the endpoint to this very version, and yet be small."""
        if change.held is not None and not Pieces(before).fit_a_parcel(change.held):
            message = "The project's networks keep changing. Nothing was done. Try again."
            raise Unavailable(message, needs_version=before.version)
        renamed = tuple(edits.renamed(before, after))
        is_readable = bool(before.version) and edits.needs_no_statement(before, after)
        plan, size = self._store(tx, change.project_id, after, bool(renamed), is_readable)
        # Its first edit since the upgrade cuts a plan anew, which is not the project's doing.
        is_free = change.edit.limits or (before.items and plan.is_cut_evenly > before.is_cut_evenly)
        wait_s = 0.0 if is_free else self._pace.charge(change.project_id, plan.version, size)
        if change.held is None:
            return Changed(plan)
        has_group = any(plan.find(Group, item_id) for item_id in renamed)
        joins = self._joins(tx, change.project_id) if renamed else ()
        sites = (j.site for j in joins if j.is_joined and (has_group or j.blocks.keys() & renamed))
        parcel = Pieces(plan).parcel_for(change.held, None)
        return Changed(head_of(plan), parcel, wait_s, renamed, tuple(sites))

    def _reopen(self, tx: Transaction, inquiry: Inquiry) -> None:
        self._tokens.check(inquiry.token).require("member", inquiry.project_id)
        plan = self._plan(tx, inquiry.project_id)
        closing = {key: at for key, at in plan.closing.items() if key not in inquiry.item_ids}
        if closing != plan.closing:
            self._store(tx, inquiry.project_id, replace(plan, closing=closing))

    def _state(self, tx: Transaction, statement: protocol.Statement) -> protocol.Standing:
        said, site = statement.join, tx.peer.site
        project_id = said.project_id
        if said.site != site:
            raise Forbidden("A site speaks only for itself.")
        plan = self._plan(tx, project_id)
        for token in dict.fromkeys(each.token for each in statement.block_wants):
            self._tokens.check(token).require("member", project_id)
        has_table = fleet_uses(tx, V0_9)
        if has_table and (plan.moved or plan.deleted):
            plan, _ = self._store(tx, project_id, plan)
        stored = {each.site: each for each in self._joins(tx, project_id)}
        stored.setdefault(site, Join(project_id=project_id, site=site))
        joins, join = dict(stored), stored[site]
        is_level = said.turn >= join.turn and said.blocks_version == join.blocks_version
        if said.turn >= join.turn:
            # It may have left before it heard that a port has come to it.
            unheard = (row.move for row in places.unheard(tx, join, said.moved_at))
            come = (each for each in chain(plan.moved.values(), unheard) if each)
            has_any = said.has_ports or any(each.site == site for each in come)
            join = replace(join, is_joined=said.is_joined or has_any, has_ports=has_any)
            join = replace(join, turn=said.turn)
        given = {kind: min(n, join.granted.get(kind, 0)) for kind, n in said.returned.items()}
        join = replace(join, returned=highest(join.returned, given))
        joins[site] = _covering(join, statement.used)
        # Every site must then ask again, as what it was granted may no longer fit the limit.
        has_come_back = joins[site] != join
        pass_on(joins, stored[site], said.passed_on)

        def free(kind: Allowed, among: dict[str, Join] = joins) -> int:
            return limit_of(plan, kind) - sum(allowance_of(each, kind) for each in among.values())

        rivals: list[Join] = []
        if (want := statement.want) and (asker := joins.get(want.site)):
            self._tokens.check(want.token).require("member", project_id)
            held, left = allowance_of(asker, want.kind), free(want.kind)
            if want.least - held > left:
                rivals = [
                    j for j in joins.values() if j is not asker and allowance_of(j, want.kind)
                ]
            elif want.least > held:
                more = min(left, max(want.least, want.most) - held + _spare(held, left))
                joins[want.site] = replace(asker, granted=with_more(asker.granted, want.kind, more))
        for kind in ALLOWED_KINDS:
            own = joins[site]
            has_given = own.returned.get(kind, 0) > stored[site].returned.get(kind, 0)
            more = _spare(allowance_of(own, kind), free(kind))
            if more > 0 and is_low(own, kind, statement.used) and not has_given:
                joins[site] = replace(own, granted=with_more(own.granted, kind, more))
        grants = Grants(plan, joins)
        grants.hear(said, may_have_forgotten=stored[site].revision < tx.restored_at)
        unmet = [(each, grants.meet(each)) for each in statement.block_wants]
        holders = tuple((w.lack, held) for w, held in unmet if w.site == site and held is not None)
        spent = grants.top_up(said, statement.low)
        if (own := joins[site]).blocks and "port" not in own.granted:
            ahead = _spare(0, free("port") - limit_of(plan, "port") // 2)
            if ahead > 0:  # Half of the limit is left for sites that have a need.
                joins[site] = replace(own, granted=with_more(own.granted, "port", ahead))
        moved = self._move(tx, plan, joins, statement) if is_level else {}
        if not has_table:
            plan = moves.with_news(plan, moved)
        changed = [each for name, each in joins.items() if each != stored.get(name)]
        # A project that never existed gets no rows.
        if (changed or moved) and (plan.version or tx.row(Project, project_id)):
            for each in changed:
                tx.put(each)
            has_ports = any(each.has_ports for each in joins.values())
            # A site that was told of an overdraft uses no allowance until it hears of its end.
            fits_again = any(free(kind, stored) < 0 <= free(kind) for kind in ALLOWED_KINDS)
            names = names_in(tx, project_id)
            is_news = has_come_back or fits_again or has_ports != names.has_ports
            if is_news or (moved and not has_table):
                plan, _ = self._store(tx, project_id, plan)
            elif (moved and not names.last_move) or grants.is_no_longer_roomy():
                plan, _ = self._store(tx, project_id, plan, is_quiet=True)
        news = None if plan.version == statement.version else plan
        parcel = None
        if news and statement.held is not None:
            news, parcel = head_of(plan), Pieces(plan).parcel_for(statement.held)
        overdrawn = tuple(kind for kind in ALLOWED_KINDS if free(kind) < 0)
        page = places.page(tx, joins[site], statement.moves_after) if has_table else (None, 0)
        others = () if has_table else peers.holders_for(plan, [*joins.values()], site)
        return protocol.Standing(
            joins[site],
            news,
            overdrawn,
            tuple(rivals),
            tuple(others),
            spent,
            holders,
            is_level,
            parcel,
            *page,
        )

    def _move(
        self, tx: Transaction, plan: Plan, joins: dict[str, Join], statement: protocol.Statement
    ) -> Moves:
        if not (named := [*statement.deleted, *(each.port.id for each in statement.leaving)]):
            return {}
        project_id, topology = statement.join.project_id, self._homes.topology
        known = {**plan.moved, **places.known(tx, project_id, named)}
        version = self._move_version(tx, joins.values())
        news = moves.decide(topology, plan, known, joins, statement, version)
        if fleet_uses(tx, V0_9):
            places.note(tx, topology, project_id, joins, news, version)
        return news

    def _move_version(self, tx: Transaction, joins: Iterable[Join]) -> int:
        return max([log.next_sequence(tx, self._origin), *(join.moved_at + 1 for join in joins)])

    def _put_moves_in_table(self, tx: Transaction, project_id: str, plan: Plan) -> Plan:
        """Those that 0.8.0 left in it, or a recovery has found."""
        stored = {join.site: join for join in self._joins(tx, project_id)}
        joins, version = dict(stored), self._move_version(tx, stored.values())
        places.note(tx, self._homes.topology, project_id, joins, moves.in_plan(plan), version)
        for join in (join for site, join in joins.items() if join != stored.get(site)):
            tx.put(join)
        return replace(plan, moved={}, deleted=())

    def _require_home(self, reader: Reader, project_id: str) -> None:
        tenure.require_counted(self._homes, reader, project_id)
        require_restored(reader)
        DEPOSITS.require(reader)
        PLANS.require(reader)

    def _plan(self, reader: Reader, project_id: str) -> Plan:
        self._require_home(reader, project_id)
        return plan_in(reader, self._homes.group, project_id)

    def _joins(self, reader: Reader, project_id: str) -> list[Join]:
        find, joins = self._homes.topology.find, reader.query(Join).where(project_id=project_id)
        return [join for join in joins if not ((site := find(join.site)) and site.retired)]

    def _store(
        self,
        tx: Transaction,
        project_id: str,
        plan: Plan,
        renames: bool = False,
        is_readable: bool = False,
        is_quiet: bool = False,
    ) -> tuple[Plan, int]:
        """Gives it with its new version, and about how many bytes other sites must be sent.

        Every site that has a copy fetches it, unless it `is_quiet`. Each also states its share,
        unless it `is_readable`.
        """
        if (plan.moved or plan.deleted) and fleet_uses(tx, V0_9):
            plan, is_readable = self._put_moves_in_table(tx, project_id, plan), False
        old, size = names_in(tx, project_id), 0
        names = self._names_of(tx, project_id, plan, renames)
        names = replace(
            names, has_parts=old.has_parts or (is_large(names) and fleet_uses(tx, V0_9))
        )
        for part in list(changed_parts(tx, names)):
            size += len(log.append(tx, self._origin, NamesPart, log.key_of(part), part) or b"")
        version, since = (
            log.next_sequence(tx, self._origin),
            min(plan.closing.values(), default=None),
        )
        plan = replace(plan, version=version, is_cut_evenly=fleet_uses(tx, V0_9))
        size += storage.save(tx, StoredPlan(project_id=project_id, plan=plan, closes_since=since))
        names = replace(names, quiet=(version, old.edited_at) if is_quiet else (0, 0))
        is_readable = (is_readable or is_quiet) and fleet_uses(tx, V0_9)
        names = replace(names, readable=(version, old.due_at) if is_readable else (0, 0))
        logged = log.append(tx, self._origin, NetworkNames, (project_id,), without_parts(names))
        return plan, size + len(logged or b"")

    def _names_of(
        self, reader: Reader, project_id: str, plan: Plan, renames: bool = False
    ) -> NetworkNames:
        digest, old = digest_of(plan), find_names(reader, project_id)
        joins = {join.site: join for join in self._joins(reader, project_id)}
        earlier = (each for each in digests_in(old) if each != digest)
        moved_at = [move.version for move in plan.moved.values()]
        if not (old and old.last_move) and (any_news := places.any_news(reader, project_id)):
            moved_at.append(any_news.version)
        names = NetworkNames(
            sequence=plan.version,
            project_id=project_id,
            id_prefix=ids.prefix_of(project_id),
            groups={group.id: group.name for group in plan.all(Group)},
            networks={network.id: network.hints for network in plan.all(Network)},
            has_routers=any(plan.all(Router)),
            limits=plan.limits,
            digest=digest,
            earlier_digests=tuple(earlier)[:DIGESTS_KEPT],
            marks=remains.marks_of(plan, Grants(plan, joins).roomy()),
            has_ports=any(join.has_ports for join in joins.values()),
            port_sites=moves.sites_in(self._homes.topology, plan),
            has_parts=bool(old and old.has_parts),
            quiet=old.quiet if old else (0, 0),
            readable=old.readable if old else (0, 0),
            last_move=max([old.last_move if old else 0, *moved_at]),
        )
        if renames or (old and old.has_renamed):
            network_names = {network.id: network.name for network in plan.all(Network)}
            names = replace(names, has_renamed=True, network_names=network_names)
        return names

    async def _tidy(self) -> None:
        """Mend what a restore or a move has parted, and reopen what a dead deletion has closed."""
        homes, due = self._homes, dict[str, int]()
        if homes.local.restored_at or homes.topology.slots.moves:
            while log.is_restoring(homes.local) or PLANS.is_pending(homes.local):
                await asyncio.sleep(RETRY_S)
            for kind in (StoredPlan, NetworkNames, FoundPlan):
                rows = resumable(homes.local.query(kind))
                found = (row.project_id for row in rows)  # type: ignore[attr-defined]
                due |= dict.fromkeys(await homes.runtime.long_work.collect("", found), 0)
        while True:
            due = {p: due[p] for p in due if project_region(homes.topology, p) == homes.group}
            for project_id, through in list(due.items()):
                with homes.runtime.isolated("mend a project's plan"):
                    await homes.write_now(partial(self._mend, project_id, through))
                    del due[project_id]
            if not due and (loss := homes.local.get(PlanLoss, homes.group)):
                try:
                    await homes.write_now(partial(_forget, loss))
                except SkerryError:
                    await asyncio.sleep(RETRY_S)
                    continue
            self._has_news.clear()
            closing = homes.local.query(StoredPlan).where(closes_since__gte=0)
            due |= {stored.project_id: stored.plan.version for stored in closing}
            await (asyncio.sleep(REOPEN_AFTER_S) if due else self._has_news.wait())

    def _mend(self, project_id: str, reopens_through: int, tx: Transaction) -> None:
        self._require_home(tx, project_id)
        joins, version = self._joins(tx, project_id), log.next_sequence(tx, self._origin)
        if placed := with_ports_placed(self._homes, tx, project_id, joins, version):
            self._store(tx, project_id, placed)
        plan, names = self._plan(tx, project_id), tx.get(NetworkNames, project_id)
        closing = {key: at for key, at in plan.closing.items() if at > reopens_through}
        due = self._names_of(tx, project_id, plan)
        is_named = names and replace(names, revision=0) == without_parts(due)
        is_named = is_named and not any(changed_parts(tx, due))
        stored = tx.row(StoredPlan, project_id)
        is_stored = stored and digest_of(storage.load(tx, project_id).plan) == digest_of(plan)
        if (stored or names) and (closing != plan.closing or not (is_named and is_stored)):
            self._store(tx, project_id, replace(plan, closing=closing))
        if found := tx.get(FoundPlan, project_id):
            tx.delete(found)


def _spare(held: int, free: int) -> int:
    return min(max(FIRST_GRANT, held), int(free * SPARE_SHARE))


def _covering(join: Join, used: Counts) -> Join:
    """A site's restore can bring back deleted ports whose allowance it has returned."""
    for kind, returned in join.returned.items():
        if (more := min(used.get(kind, 0) - allowance_of(join, kind), returned)) > 0:
            join = replace(join, granted=with_more(join.granted, kind, more))
    return join


def _forget(loss: PlanLoss, tx: Transaction) -> None:
    tx.delete(loss)
