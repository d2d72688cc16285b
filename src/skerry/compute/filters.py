"""Tells each host with a bridge what to let through, and tells it again when that changes.

Filters are worked out from servers and claims, so no transaction writes anything for them. A
replica keeps its list of members only once such a host has asked.
"""

import asyncio
import hashlib
from collections import defaultdict
from typing import NamedTuple

import msgspec

from skerry.compute.attachments import addresses
from skerry.compute.claims import is_unheard
from skerry.compute.protocol import HOLD_S
from skerry.compute.sessions import is_agent_of, require_hosts
from skerry.mapper import Homes, Reader, RecordChange, replace
from skerry.models.filters import FIXED_GROUPS, Filters, Nic, Port, Rule, SecurityGroup
from skerry.models.hosts import Claim
from skerry.models.servers import Server
from skerry.net.rpc import Method
from skerry.net.topology import Identity


class FilterPoll(msgspec.Struct, frozen=True):
    hosts: frozenset[str]
    # Of the news that they have.
    digest: bytes


class FilterNews(msgspec.Struct, frozen=True):
    filters: Filters
    # Guests whose addresses are not theirs to use, such as a copy that an evacuation left.
    barred: frozenset[str]
    digest: bytes = b""


# At any replica. It waits for news, and gives None if there is none in time.
FILTERS = Method[FilterPoll, FilterNews | None]("agent.filters", FilterPoll, FilterNews | None)


class _Groups(NamedTuple):
    groups: dict[str, SecurityGroup]
    digest: bytes


class FilterFeed:
    def __init__(self, homes: Homes) -> None:
        self._homes = homes
        # Each project's ports by their servers' ids, as of `_revision`.
        self._ports: defaultdict[str, dict[str, Port]] = defaultdict(dict)
        # Kept until those change, as all of a site's hosts may ask for one project's.
        self._groups: dict[str, _Groups] = {}
        self._revision: int | None = None
        # The polls that wait, each with the hosts and the projects that it depends on.
        self._held: dict[asyncio.Future[None], set[str]] = {}
        homes.rpc.serve(FILTERS, self._poll, is_agent_of(homes.site))

    async def _poll(self, peer: Identity, poll: FilterPoll) -> FilterNews | None:
        require_hosts(peer, poll.hosts)
        reader, now = await self._homes.sync(), self._homes.runtime.clock.monotonic
        if self._revision is None:
            self._homes.watch(Server, lambda _: self._catch_up())
            self._homes.watch(Claim, self._note_claims)
        deadline = now() + HOLD_S
        while True:
            self._catch_up()
            claims = [c for h in sorted(poll.hosts) for c in reader.query(Claim).where(host=h)]
            if (news := self._news(reader, claims)).digest != poll.digest:
                return news
            change = asyncio.get_running_loop().create_future()
            self._held[change] = {*poll.hosts, *(c.guest.project_id for c in claims if c.guest)}
            try:
                if not (await asyncio.wait([change], timeout=max(0, deadline - now())))[0]:
                    return None
            finally:
                del self._held[change]
            reader = self._homes.local

    def _news(self, reader: Reader, claims: list[Claim]) -> FilterNews:
        ports, barred, projects = {}, [], set()
        for claim, guest in ((claim, claim.guest) for claim in claims if claim.guest):
            port = self._ports.get(guest.project_id, {}).get(claim.server_id)
            if claim.tombstone or not addresses.is_held_for(
                reader, guest.address or "", claim.server_id
            ):
                barred.append(claim.server_id)
            elif port and not (claim.unknown or _is_from_backup(reader, claim)):
                ports[claim.server_id] = port
            projects.add(guest.project_id)
        groups: dict[str, SecurityGroup] = {}
        digest = hashlib.sha256(msgspec.msgpack.encode((ports, barred)))
        for project_id in sorted(projects):
            found = self._groups.get(project_id) or self._groups_of(project_id)
            groups |= found.groups
            digest.update(found.digest)
        return FilterNews(Filters(ports, groups), frozenset(barred), digest.digest())

    def _groups_of(self, project_id: str) -> _Groups:
        ports = [port for _, port in sorted(self._ports.get(project_id, {}).items())]
        groups = {}
        for name, fixed in FIXED_GROUPS.items():
            key = _key(project_id, name)
            rules = tuple(_within(project_id, rule) for rule in fixed.rules)
            members = (port.nic for port in ports if key in port.groups)
            groups[key] = SecurityGroup(rules, tuple(members) if name in _REMOTE_GROUPS else ())
        found = _Groups(groups, hashlib.sha256(msgspec.msgpack.encode(groups)).digest())
        if ports:
            self._groups[project_id] = found
        return found

    def _catch_up(self) -> None:
        homes = self._homes
        changes = None if self._revision is None else homes.changes(Server, self._revision)
        self._revision = homes.local.revision
        if changes is None:
            self._ports.clear()
            self._groups.clear()
            for server in homes.local.query(Server):
                self._note(server, _port_of(server))
            self._wake(None)
        for change in changes or ():
            if after := change.after:
                self._note(after, _port_of(after))
            elif before := change.before:
                self._note(before, None)

    def _note(self, server: Server, port: Port | None) -> None:
        ports = self._ports[server.project_id]
        if ports.pop(server.id, None) != port:
            self._groups.pop(server.project_id, None)
            self._wake(server.project_id)
        if port is not None:
            ports[server.id] = port
        elif not ports:
            del self._ports[server.project_id]

    def _note_claims(self, changes: list[RecordChange[Claim]] | None) -> None:
        for change in changes or ():
            if claim := change.after or change.before:
                self._wake(claim.host)

    def _wake(self, host_or_project: str | None) -> None:
        for change, interests in self._held.items():
            if not change.done() and (host_or_project is None or host_or_project in interests):
                change.set_result(None)


_REMOTE_GROUPS = {rule.remote_group for group in FIXED_GROUPS.values() for rule in group.rules}


def _is_from_backup(reader: Reader, claim: Claim) -> bool:
    """Then its host may know of a later change of groups, and keeps the port that it has."""
    return claim.revision <= reader.restored_at and is_unheard(reader, claim.host)


def _key(project_id: str, name: str) -> str:
    return f"{project_id}/{name}"


def _within(project_id: str, rule: Rule) -> Rule:
    return replace(rule, remote_group=rule.remote_group and _key(project_id, rule.remote_group))


def _port_of(server: Server) -> Port | None:
    if server.address is None or server.mac is None:
        return None
    groups = tuple(_key(server.project_id, name) for name in server.group_names)
    return Port(Nic(server.address, server.mac), groups)
