"""Tells each host with a bridge its filters, and tells it again when those change.

Filters are worked out from servers, claims and plans, so no launch writes anything for them. A
replica keeps its list of ports only once such a host has asked.
"""

import asyncio
import math
import zlib
from collections import defaultdict
from contextlib import suppress
from typing import Any

from skerry.compute.agents.protocol import HOLD_S
from skerry.compute.agents.sessions import is_agent_of, require_hosts
from skerry.compute.attachments.addresses.network import network_of
from skerry.compute.filters import outlets
from skerry.compute.filters.beats import Beats
from skerry.compute.filters.drafts import Draft, bearing_of
from skerry.compute.filters.machine import MachineFilters, tunnel_end
from skerry.compute.filters.project import ProjectFilters, Wiring, wiring_of
from skerry.compute.filters.protocol import FILTERS, WANT_ALL, FilterNews, FilterPoll
from skerry.compute.restores import kept_outlets
from skerry.compute.site.settings import settings_of
from skerry.directory.standing import awaited_for
from skerry.mapper import Homes, Reader, RecordChange, replace
from skerry.models.far_ports import FarPage, FarSite
from skerry.models.filters import DEFAULT_GROUP
from skerry.models.formats import V0_9, fleet_uses
from skerry.models.hosts import Claim, Host
from skerry.models.plans import NetworkNames, Plan, PlanCopy, SeenPlan, Share
from skerry.models.ports import Outlet
from skerry.models.servers import Server
from skerry.models.usage import Lapse
from skerry.net.topology import Group, Identity
from skerry.networks import remains, shares
from skerry.networks.peers import holders_in
from skerry.networks.protocol import ARCHIVED, JOIN
from skerry.runtime.errors import SkerryError

CHORE_WITHIN_S, ARCHIVED_WITHIN_S = 0.5, 1.5
ENDS_LAST_S = 2.0
WANT_ALL_EVERY_S = 10.0
# The replica that a host heard last cannot take it back in time, so need only be this current.
CURRENT_FOR_S = 1.0
# A machine's filters are then worked out afresh, or dropped if it has stopped asking.
DRAFTS_LAST_S = 30.0


class FilterFeed:
    def __init__(self, homes: Homes) -> None:
        self._homes, self._beats = homes, Beats(homes)
        self._now = homes.runtime.clock.monotonic
        # Each project's servers that have ports, as of `_revision`.
        self._servers: defaultdict[str, dict[str, Wiring]] = defaultdict(dict)
        self._revision: int | None = None
        self._projects: dict[str, ProjectFilters] = {}
        # Those of them that must be worked out again.
        self._outdated = set[str]()
        self._basis: object = None
        self._drafts: dict[frozenset[str], Draft] = {}
        self._ends, self._ends_at = dict[str, str](), -math.inf
        # The revision of the latest change to a plan, and the latest that the archives have.
        self._plans_at = self._archived_at = 0
        # The latest restore after which a host has turned out to have a later plan than the site.
        self._outrun_at = 0
        # By project.
        self._wanted_all_at: dict[str, float] = {}
        homes.rpc.serve(FILTERS, self._poll, is_agent_of(homes.site))
        outlets.serve_outlets(homes)

    async def _poll(self, peer: Identity, poll: FilterPoll) -> FilterNews | None:
        require_hosts(peer, poll.hosts)
        homes, began_at = self._homes, self._now()
        draft = self._drafts.setdefault(poll.hosts, Draft(sorted(poll.hosts) or [""]))
        draft.asked_at = began_at
        is_current = began_at < homes.replica.synced_from + CURRENT_FOR_S
        if not (poll.tag and poll.tag == draft.tag and is_current):
            await homes.sync()
        if self._revision is None:
            self._watch()
        deadline = self._now() + HOLD_S
        while True:
            if is_ahead := _has_lost(homes.local, poll.plans_at):
                self._outrun_at = homes.local.restored_at
            await self._do_chores(poll, draft, self._update(draft))
            if draft.digest != poll.digest:
                news = draft.answer(poll, 1 + homes.runtime.random.getrandbits(62))
                # It goes on saying so until the region has been heard, as it may ask another node.
                is_ahead = is_ahead and any(self._project(k).is_unsure for k in draft.claims)
                news = replace(news, plans_at=poll.plans_at if is_ahead else self._plans_at)
                await self._await_archives()
                return news
            try:
                async with asyncio.timeout(max(0, deadline - self._now())):
                    await draft.has_news.wait()
            except TimeoutError:
                return None

    async def _await_archives(self) -> None:
        """So that no restore gives a host an older plan. But a deleted rule must not last long."""
        homes, revision = self._homes, self._plans_at
        if revision > self._archived_at:
            with suppress(SkerryError):
                await homes.rpc.call_group(homes.site, ARCHIVED, revision, ARCHIVED_WITHIN_S)
            self._archived_at = max(self._archived_at, revision)

    def _watch(self) -> None:
        homes, self._plans_at = self._homes, self._homes.local.revision
        homes.watch(Server, lambda _: self._catch_up())
        homes.watch(Claim, self._note_claims)
        homes.watch(Outlet, self._note_outlets)
        for kind in (PlanCopy, SeenPlan):
            homes.watch(kind, self._note_plans)
        for far_kind in (FarSite, FarPage):
            homes.watch(far_kind, self._note_rows)
        homes.watch(NetworkNames, self._note_names)
        homes.watch(Share, self._note_blocks)
        homes.topology.watch(self._note_groups)

    def _update(self, draft: Draft) -> set[str]:
        self._catch_up()
        homes, local, now = self._homes, self._homes.local, self._now()
        site = homes.topology.group(homes.site)
        network, ends = (
            network_of(settings_of(local, site.name), site.number),
            self._tunnel_ends(site),
        )
        # Machines take turns at beginning again.
        turn = int(now / DRAFTS_LAST_S + zlib.crc32(draft.hosts[0].encode()) / 2**32)
        if (basis := (self._beats.are_recent(), local.restored_at, self._outrun_at)) != self._basis:
            self._basis = basis
            self._projects.clear()
        if draft.basis != (own := (basis, network, ends, turn)):
            draft.begin_again(
                own, MachineFilters(local, homes.topology, draft.hosts, network, ends)
            )
            self._drafts = {
                k: d for k, d in self._drafts.items() if now < d.asked_at + DRAFTS_LAST_S
            }
        return draft.update(local, self._project)

    def _tunnel_ends(self, site: Group) -> dict[str, str]:
        """Hosts' rows change at every launch, so a new address is found only by looking again."""
        local, now = self._homes.local, self._homes.runtime.clock.monotonic()
        if now - self._ends_at > ENDS_LAST_S:
            found = ((host.name, tunnel_end(local, site, host.name)) for host in local.query(Host))
            ends, self._ends_at = {name: end for name, end in found if end}, now
            self._ends = self._ends if ends == self._ends else ends
        return self._ends

    async def _keep_outlets(self, host: str, kept: dict[str, str]) -> None:
        if lost := kept_outlets.forgotten(self._homes.local, host, kept):
            with suppress(SkerryError):
                await self._homes.write(
                    self._homes.site, outlets.KEEP, (host, lost), CHORE_WITHIN_S
                )

    async def _want_all(self, project_ids: set[str]) -> None:
        homes, now = self._homes, self._homes.runtime.clock.monotonic()
        since = now - WANT_ALL_EVERY_S
        self._wanted_all_at = {key: at for key, at in self._wanted_all_at.items() if at > since}
        due = [
            key for key in project_ids - self._wanted_all_at.keys() if holders_in(homes.local, key)
        ]
        if due and fleet_uses(homes.local, V0_9):
            self._wanted_all_at |= dict.fromkeys(due, now)
            with suppress(SkerryError):
                await homes.rpc.call_group(homes.site, WANT_ALL, sorted(due), CHORE_WITHIN_S)

    async def _do_chores(self, poll: FilterPoll, draft: Draft, project_ids: set[str]) -> None:
        """A plain launch joins no project, though its default group may be in that one's plan."""
        homes, local, host = self._homes, self._homes.local, draft.hosts[0]
        if not draft.is_whole:
            await self._keep_outlets(host, poll.outlets)
        if not poll.asks_for_ways:
            await self._want_all(set(draft.claims))
        with suppress(SkerryError):
            for project_id in sorted(project_ids):
                if self._lacks_join(project_id):
                    await homes.rpc.call_group(homes.site, JOIN, project_id, CHORE_WITHIN_S)
            if draft.is_whole and (machine := draft.machine):
                wanted = machine.wanted_outlets(local, draft.parts.values())
                if wanted != machine.outlets.keys():
                    await homes.write(
                        homes.site, outlets.SET, (host, sorted(wanted)), CHORE_WITHIN_S
                    )

    def _lacks_join(self, project_id: str) -> bool:
        local = self._homes.local
        has_plan = local.row(NetworkNames, project_id) is not None
        return has_plan and not shares.share_of(local, project_id).joined_at

    def _project(self, project_id: str) -> ProjectFilters:
        kept, reader = self._projects.get(project_id), self._homes.local
        if kept and not (kept.is_unsure or project_id in self._outdated):
            return kept
        plan, names = shares.enforced_copy(reader, project_id), shares.names_in(reader, project_id)
        if self._outrun_at == reader.restored_at:
            plan = shares.copy_of(reader, project_id)
        if plan and (seen := reader.get(SeenPlan, project_id)) and seen.plan.version > plan.version:
            plan = seen.plan
        unknown = set[str]()
        if (plan or Plan()).version < names.edited_at:
            unknown = names.groups.keys() - (plan or Plan()).items.keys()
        # A restored site may have forgotten that the project has edited its default group.
        if plan is None and awaited_for(reader, self._homes.topology, project_id):
            unknown.add(DEFAULT_GROUP)
        plan, servers = (
            plan and remains.without_deleted_rules(plan, names),
            self._servers[project_id],
        )
        found = ProjectFilters(reader, project_id, servers, plan, unknown, self._beats.are_recent())
        is_restored = reader.restored_at > 0 and shares.copy_of(reader, project_id) is None
        found.is_unsure |= is_restored or self._lacks_join(project_id)
        if kept:
            found.follow(kept)
        self._projects[project_id] = found
        self._outdated.discard(project_id)
        return found

    def _catch_up(self) -> None:
        homes = self._homes
        changes = None if self._revision is None else homes.changes(Server, self._revision)
        self._revision = homes.local.revision
        if changes is None:
            self._servers.clear()
            self._projects.clear()
            for server in homes.local.query(Server):
                self._note(server, wiring_of(server))
            self._note_all()
        changed = defaultdict[str, list[str]](list)
        for change in changes or ():
            row = (after := change.after) or change.before
            if row and self._note(row, wiring_of(after) if after else None):
                changed[row.project_id].append(row.id)
        for project_id, server_ids in changed.items():
            self._note_servers(project_id, server_ids)

    def _note(self, server: Server, wiring: Wiring | None) -> bool:
        """Whether that is news."""
        servers = self._servers[server.project_id]
        is_news = servers.pop(server.id, None) != wiring
        if wiring is not None:
            servers[server.id] = wiring
        elif not servers:
            del self._servers[server.project_id]
            self._projects.pop(server.project_id, None)
            self._outdated.discard(server.project_id)
        return is_news

    def _note_servers(self, project_id: str, server_ids: list[str]) -> None:
        """Their own machines hear of them, and others only if what all share has changed."""
        kept = self._projects.get(project_id)
        if not kept or kept.is_unsure or project_id in self._outdated:
            return self._note_project(project_id)
        self._outdated.add(project_id)
        if self._project(project_id).shared is not kept.shared:
            server_ids = [""]
        for draft in self._drafts.values():
            for server_id in server_ids:
                draft.note(project_id, server_id)

    def _note_claims(self, changes: list[RecordChange[Claim]] | None) -> None:
        if changes is None:
            self._note_all()
        for change in changes or ():
            before, after = change.before, change.after
            if self._homes.local.restored_at or bearing_of(before) != bearing_of(after):
                claim = after or before
                for draft in self._drafts.values():
                    if claim and claim.host in draft.hosts:
                        draft.note_claim(before, after)

    def _note_outlets(self, changes: list[RecordChange[Outlet]] | None) -> None:
        for outlet in filter(None, (change.after or change.before for change in changes or ())):
            for draft in self._drafts.values():
                if outlet.host in draft.hosts:
                    draft.note_all()

    def _note_rows(self, changes: list[RecordChange[Any]] | None) -> None:
        for row in filter(None, (change.after or change.before for change in changes or ())):
            self._note_project(row.project_id)

    def _note_plans(self, changes: list[RecordChange[Any]] | None) -> None:
        revision = changes[-1].revision if changes else self._homes.local.revision
        self._plans_at = max(self._plans_at, revision)
        self._note_rows(changes)

    def _note_blocks(self, changes: list[RecordChange[Share]] | None) -> None:
        for change in changes or ():
            before, after = change.before, change.after
            if not (
                before and after and (before.blocks, before.turn) == (after.blocks, after.turn)
            ):
                self._note_rows([change])

    def _note_groups(self, groups: list[Group]) -> None:
        if any(group.name == self._homes.site for group in groups):
            self._ends_at = -math.inf
            self._note_all()

    def _note_names(self, changes: list[RecordChange[NetworkNames]] | None) -> None:
        for change in changes or ():
            before, after = change.before, change.after
            if not (before and after and before.edited_at == after.edited_at):
                if after and self._homes.local.row(PlanCopy, after.project_id):
                    self._plans_at = max(self._plans_at, change.revision)
                self._note_rows([change])

    def _note_project(self, project_id: str) -> None:
        if project_id in self._projects:
            self._outdated.add(project_id)
        for draft in self._drafts.values():
            draft.note(project_id)

    def _note_all(self) -> None:
        for draft in self._drafts.values():
            draft.note_all()


def _has_lost(reader: Reader, revision: int) -> bool:
    if not 0 < revision <= reader.restored_at:
        return False
    later = reader.query(Lapse).where(restored_at__gte=revision)
    return any(lapse.after < revision for lapse in later)
