"""Tells each host with a bridge its filters, and tells it again when those change.

Filters are worked out from servers, claims and plans, so no launch writes anything for them. A
replica keeps its list of ports only once such a host has asked.
"""

import asyncio
import hashlib
import math
from collections import defaultdict
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cache, partial
from ipaddress import IPv4Address
from typing import Any

import msgspec

from skerry.compute.agents.protocol import HOLD_S
from skerry.compute.agents.sessions import is_agent_of, require_hosts
from skerry.compute.attachments import addresses
from skerry.compute.attachments.addresses.network import network_of
from skerry.compute.claims import is_unheard
from skerry.compute.filters import outlets
from skerry.compute.filters.beats import Beats
from skerry.compute.filters.machine import MachineFilters, Part, all_of, tunnel_end
from skerry.compute.filters.project import ProjectFilters, Wiring, wiring_of
from skerry.compute.restores import kept_outlets
from skerry.compute.site.settings import settings_of
from skerry.directory.standing import awaited_for
from skerry.mapper import Homes, Reader, RecordChange
from skerry.models.far_ports import FarPage, FarSite
from skerry.models.filters import DEFAULT_GROUP, Filters, Mac
from skerry.models.formats import V0_9, fleet_uses
from skerry.models.hosts import Claim, Host
from skerry.models.plans import NetworkNames, Plan, PlanCopy, SeenPlan, Share
from skerry.models.ports import Outlet
from skerry.models.servers import Server
from skerry.net.rpc import Method
from skerry.net.topology import Group, Identity
from skerry.networks import remains, shares
from skerry.networks.peers import holders_in
from skerry.networks.protocol import JOIN
from skerry.runtime.errors import SkerryError

CHORE_WITHIN_S = 0.5
ENDS_LAST_S = 2.0
# For a host: how much longer than the hold it waits for an answer, and its pause between polls.
CALL_TIMEOUT_S, LEAST_GAP_S = 3.0, 0.1


class FilterPoll(msgspec.Struct, frozen=True):
    hosts: frozenset[str]
    # Of the news that they have.
    digest: bytes
    # The address that each of their routers sends from, by that one's MAC address.
    outlets: dict[Mac, str] = {}
    # Whether they say whom their guests send to. If not, as in 0.8.0, they get every far port.
    asks_for_ways: bool = False

    def __post_init__(self) -> None:
        for address in self.outlets.values():
            IPv4Address(address)


class FilterNews(msgspec.Struct, frozen=True):
    filters: Filters
    # Guests that have no port that is theirs to use, such as a copy that an evacuation left.
    barred: frozenset[str]
    digest: bytes = b""


# At any replica. It waits for news, and gives None if there is none in time.
FILTERS = Method[FilterPoll, FilterNews | None]("agent.filters", FilterPoll, FilterNews | None)


# At a site's leader, from its own nodes: a host needs every far port of those projects.
WANT_ALL = Method[list[str], None]("compute.want_all_far_ports", list[str], None)
WANT_ALL_EVERY_S = 10.0


class _Draft(msgspec.Struct):
    news: FilterNews
    projects: set[str]
    # None if its outlets are as they should be, or the site does not know enough to tell.
    wanted_outlets: list[str] | None
    # If not, the host may keep routers of which the news says nothing.
    is_whole: bool
    machine: MachineFilters
    # By project: the servers that the news has, and the digest of their part of it.
    servers: dict[str, list[str]]
    digests: dict[str, bytes]


@dataclass(eq=False)
class _Held:
    """A poll that waits."""

    # The hosts and the projects that it depends on.
    interests: set[str]
    has_news: asyncio.Event = field(default_factory=asyncio.Event)
    # Those whose ports have changed, which is no news to most hosts. None for any other change.
    projects: set[str] | None = field(default_factory=set)


class FilterFeed:
    def __init__(self, homes: Homes) -> None:
        self._homes, self._beats = homes, Beats(homes)
        # Each project's servers that have ports, as of `_revision`.
        self._servers: defaultdict[str, dict[str, Wiring]] = defaultdict(dict)
        # Each with what it was worked out from beside those.
        self._projects: dict[str, tuple[object, ProjectFilters]] = {}
        self._revision: int | None = None
        self._held: list[_Held] = []
        # By machine and project.
        self._parts: dict[tuple[str, ...], dict[str, Part]] = {}
        self._ends, self._ends_at = dict[str, str](), -math.inf
        # By project.
        self._wanted_all_at: dict[str, float] = {}
        homes.rpc.serve(FILTERS, self._poll, is_agent_of(homes.site))
        outlets.serve_outlets(homes)

    async def _poll(self, peer: Identity, poll: FilterPoll) -> FilterNews | None:
        require_hosts(peer, poll.hosts)
        homes, now = self._homes, self._homes.runtime.clock.monotonic
        await homes.sync()
        if self._revision is None:
            homes.watch(Server, lambda _: self._catch_up())
            for kind in (Claim, Outlet, PlanCopy, SeenPlan):
                homes.watch(kind, self._note_rows)
            homes.watch(NetworkNames, self._note_names)
            for far_kind in (FarSite, FarPage):
                homes.watch(far_kind, self._note_far)
            homes.watch(Share, self._note_blocks)
            homes.topology.watch(self._note_groups)
        deadline, hosts = now() + HOLD_S, sorted(poll.hosts) or [""]
        while True:
            self._catch_up()
            draft = self._draft(homes.local, hosts)
            self._held.append(held := _Held({*hosts, *draft.projects}))
            try:
                if not draft.is_whole:
                    await self._keep_outlets(hosts[0], poll.outlets)
                await self._do_chores(hosts[0], draft)
                if not poll.asks_for_ways:
                    await self._want_all(draft.projects)
                if draft.news.digest != poll.digest:
                    return draft.news
                async with asyncio.timeout(max(0, deadline - now())):
                    while await held.has_news.wait() and self._still_holds(draft, hosts, held):
                        held.has_news.clear()
            except TimeoutError:
                return None
            finally:
                self._held.remove(held)

    def _still_holds(self, draft: _Draft, hosts: list[str], held: _Held) -> bool:
        """It looks only at the projects whose ports have changed."""
        self._catch_up()
        parts = self._parts[tuple(hosts)]
        if held.projects is None or not held.projects <= draft.servers.keys() & parts.keys():
            return False
        while held.projects:
            project = self._project(self._homes.local, key := held.projects.pop())
            wirings = [project.servers.get(server_id) for server_id in draft.servers[key]]
            if not all(each and project.knows(each) for each in wirings):
                return False
            parts[key] = draft.machine.part(project, list(filter(None, wirings)), parts[key])
            if parts[key].digest != draft.digests[key]:
                return False
        return True

    def _tunnel_ends(self, site: Group) -> dict[str, str]:
        """Hosts' rows change at every launch, so a new address is found only by looking again."""
        local, now = self._homes.local, self._homes.runtime.clock.monotonic()
        if now - self._ends_at > ENDS_LAST_S:
            found = ((host.name, tunnel_end(local, site, host.name)) for host in local.query(Host))
            self._ends, self._ends_at = {name: end for name, end in found if end}, now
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

    async def _do_chores(self, host: str, draft: _Draft) -> None:
        """A plain launch joins no project, though its default group may be in that one's plan."""
        homes, local = self._homes, self._homes.local
        with suppress(SkerryError):
            for project_id in sorted(draft.projects):
                has_plan = shares.names_in(local, project_id).sequence
                if has_plan and not shares.share_of(local, project_id).joined_at:
                    await homes.rpc.call_group(homes.site, JOIN, project_id, CHORE_WITHIN_S)
            if draft.wanted_outlets is not None:
                wanted = host, draft.wanted_outlets
                await homes.write(homes.site, outlets.SET, wanted, CHORE_WITHIN_S)

    def _draft(self, reader: Reader, hosts: list[str]) -> _Draft:
        """A host keeps the ports that it has of a guest that is neither given any nor barred."""
        site = self._homes.topology.group(self._homes.site)
        network = network_of(settings_of(reader, site.name), site.number)
        ends, topology = self._tunnel_ends(site), self._homes.topology
        machine = MachineFilters(reader, topology, hosts, network, ends)
        is_whole = not any(reader.row(Host, host) and is_unheard(reader, host) for host in hosts)
        barred, projects, servers = [], set(), defaultdict[str, list[str]](list)
        project_of = cache(partial(self._project, reader))
        claims = [claim for host in hosts for claim in reader.query(Claim).where(host=host)]
        for claim, guest in ((claim, claim.guest) for claim in claims if claim.guest):
            projects.add(guest.project_id)
            wiring = self._servers.get(guest.project_id, {}).get(claim.server_id)
            has_address = addresses.is_held_for(reader, guest.address or "", claim.server_id)
            if claim.tombstone or ((guest.address or claim.unknown) and not has_address):
                barred.append(claim.server_id)
            elif claim.unknown:
                continue
            elif _is_from_backup(reader, claim):
                is_whole = False
            elif wiring is None:
                barred.append(claim.server_id)
            elif project_of(guest.project_id).knows(wiring):
                servers[guest.project_id].append(claim.server_id)
            else:
                is_whole = False
        earlier = self._parts.get(tuple(hosts), {})
        parts = self._parts[tuple(hosts)] = {
            key: machine.part(
                project_of(key), [self._servers[key][i] for i in ids], earlier.get(key)
            )
            for key, ids in servers.items()
        }
        digests = {key: part.digest for key, part in parts.items()}
        digest = hashlib.sha256(msgspec.msgpack.encode((digests, barred))).digest()
        news, wanted = FilterNews(all_of(parts.values()), frozenset(barred), digest), None
        if (
            is_whole
            and (outlets := machine.wanted_outlets(parts.values())) != machine.outlets.keys()
        ):
            wanted = sorted(outlets)
        return _Draft(news, projects, wanted, is_whole, machine, servers, digests)

    def _project(self, reader: Reader, project_id: str) -> ProjectFilters:
        plan, names = shares.copy_of(reader, project_id), shares.names_in(reader, project_id)
        if plan and plan.version < names.edited_at:
            plan = shares.stored_plan(reader, project_id)
        unknown = set[str]()
        if (plan or Plan()).version < names.edited_at:
            unknown = names.groups.keys() - (plan or Plan()).items.keys()
        # A restored site may have forgotten that the project has edited its default group.
        if plan is None and awaited_for(reader, self._homes.topology, project_id):
            unknown.add(DEFAULT_GROUP)
        is_live = self._beats.are_recent()
        basis = plan and plan.version, names.edited_at, unknown, is_live
        kept = self._projects.get(project_id)
        if kept is None or kept[0] != basis:
            servers = self._servers[project_id]
            plan = plan and remains.without_deleted_rules(plan, names)
            kept = basis, ProjectFilters(reader, project_id, servers, plan, unknown, is_live)
            self._projects[project_id] = kept
        return kept[1]

    def _catch_up(self) -> None:
        homes = self._homes
        changes = None if self._revision is None else homes.changes(Server, self._revision)
        self._revision = homes.local.revision
        if changes is None:
            self._servers.clear()
            self._projects.clear()
            for server in homes.local.query(Server):
                self._note(server, wiring_of(server))
            self._wake(None)
        for change in changes or ():
            if after := change.after:
                self._note(after, wiring_of(after))
            elif before := change.before:
                self._note(before, None)

    def _note(self, server: Server, wiring: Wiring | None) -> None:
        servers = self._servers[server.project_id]
        if servers.pop(server.id, None) != wiring:
            self._projects.pop(server.project_id, None)
            self._wake(server.project_id, are_ports=True)
        if wiring is not None:
            servers[server.id] = wiring
        elif not servers:
            del self._servers[server.project_id]

    def _note_rows(self, changes: list[RecordChange[Any]] | None) -> None:
        """Each one's key begins with a host or a project."""
        for change in changes or ():
            if row := change.after or change.before:
                self._wake(row.schema.primary.values(row)[0])

    def _note_far(self, changes: list[RecordChange[Any]] | None) -> None:
        for row in filter(None, (change.after or change.before for change in changes or ())):
            self._projects.pop(row.project_id, None)
            self._wake(row.project_id, are_ports=True)

    def _note_blocks(self, changes: list[RecordChange[Share]] | None) -> None:
        for change in changes or ():
            before, after = change.before, change.after
            if after and after.blocks != (before.blocks if before else {}):
                self._note_far([change])

    def _note_groups(self, groups: list[Group]) -> None:
        if any(group.name == self._homes.site for group in groups):
            self._ends_at = -math.inf
            self._wake(None)

    def _note_names(self, changes: list[RecordChange[NetworkNames]] | None) -> None:
        for change in changes or ():
            before, after = change.before, change.after
            if not (before and after and before.edited_at == after.edited_at):
                self._note_rows([change])

    def _wake(self, host_or_project: str | None, are_ports: bool = False) -> None:
        for held in self._held:
            if host_or_project is None or host_or_project in held.interests:
                if are_ports and host_or_project and held.projects is not None:
                    held.projects.add(host_or_project)
                else:
                    held.projects = None
                held.has_news.set()


def _is_from_backup(reader: Reader, claim: Claim) -> bool:
    """Then its host may know of a later change of groups, and keeps the port that it has."""
    return claim.revision <= reader.restored_at and is_unheard(reader, claim.host)
