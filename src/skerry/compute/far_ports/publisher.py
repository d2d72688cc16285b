"""Shows other sites this site's ports. They are worked out from rows that launches write anyway."""

import asyncio
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress
from functools import lru_cache, partial
from ipaddress import IPv4Address
from typing import Any, NamedTuple

import msgspec

from skerry.compute.far_ports import protocol, ties
from skerry.compute.far_ports.protocol import Digests, Hint, Interest, Pages, digest_of, summary_of
from skerry.compute.filters.machine import tunnel_end
from skerry.compute.filters.project import tunnel_block, vni_of
from skerry.compute.site.settings import require_all_known
from skerry.mapper import Homes, Reader, RecordChange
from skerry.mapper.keys import pack
from skerry.models.far_ports import FarPage, FarPort, FarSite, TunnelKey, key_of
from skerry.models.filters import FarNic, Nic, collapsed
from skerry.models.plans import Network, Plan, PlanCopy, Share
from skerry.models.ports import PortRow
from skerry.models.servers import Server
from skerry.net.topology import Group, Identity
from skerry.networks import shares
from skerry.networks.blocks.holding import covers
from skerry.networks.peers import holders_in
from skerry.runtime.batches import until_full

# Hosts' rows change at every launch, so a new tunnel address is found only by looking again.
KEPT_S = 30.0
# Sites that copy all of a project's ports get no hints if it has more peers than this.
FEW_PEERS = 8
# The rest are found by the next full reading.
MAX_HINTED = 256


class _View(NamedTuple):
    """A project's pages of some of its networks and hosts."""

    pages: list[FarPage]
    digests: Digests
    summary: bytes


class _Edition:
    def __init__(self, made_at: float, pages: list[FarPage]) -> None:
        self.made_at, self.pages = made_at, pages
        self.hosts = {page.host for page in pages}
        # Those that copy every host's ask for the same.
        self.view = lru_cache(maxsize=4)(partial(_view_of, pages))


class Publisher:
    def __init__(self, homes: Homes) -> None:
        self._homes = homes
        # For a site that reads ports, and with which this one has no tie.
        self.on_stranger: Callable[[Identity, Hint], None] = lambda *_: None
        self._editions: dict[str, _Edition] = {}
        # Each published server's project by its stored key, so that no other server is decoded.
        self._owners: dict[bytes, str] = {}
        self._changed, self._has_news = set[str](), asyncio.Event()
        self._is_watching = False
        homes.rpc.serve(protocol.READ, self._read, protocol.sites)
        homes.watch(FarSite, self._note_peers)
        homes.while_leading(self._hint)

    def has_ports(self, project_id: str, host: str) -> bool:
        return host in self._edition(project_id).hosts

    def pages_of(self, project_id: str, host: str, network_id: str) -> list[FarPage]:
        """Of the networks that that one reaches."""
        plan = shares.enforced_copy(self._homes.local, project_id) or Plan()
        reached = tuple(sorted(plan.reached_from([network_id])))
        return self._edition(project_id).view(reached, (host,)).pages

    def host_with(self, project_id: str, network_id: str, address: str) -> str | None:
        local = self._homes.local
        rows = local.query(PortRow).where(network_id=network_id, number=int(IPv4Address(address)))
        row = rows.first()
        server = row and row.project_id == project_id and local.get(Server, row.server_id)
        host = server.host if server else None
        return host if host and self.has_ports(project_id, host) else None

    async def _read(self, peer: Identity, asked: dict[str, Interest]) -> Pages:
        require_all_known(reader := await self._homes.sync(), self._homes.site)
        pages, changed, untied = Pages({}, [], {}), [], []
        now_ms = int(self._homes.runtime.clock.wall() * 1000)
        for project_id, interest in asked.items():
            far = reader.get(FarSite, project_id, peer.site)
            is_peer = far or peer.site in holders_in(reader, project_id)
            if not (far or (is_peer and interest.hosts == ())):
                untied.append(project_id)
            if is_peer and shares.enforced_copy(reader, project_id):
                edition, known = self._edition(project_id), interest.known
                view = edition.view(interest.network_ids, interest.hosts)
                is_known = known in (view.summary, view.digests)
                pages.digests[project_id] = None if is_known else view.digests
                if isinstance(known, dict):
                    changed += [page for page in view.pages if known.get(page.name) != page.digest]
                if far:
                    pages.ties[project_id] = ties.as_told(
                        far.ties, edition.hosts.__contains__, now_ms
                    )
        if untied:
            self.on_stranger(peer, Hint(peer.site, untied))
        pages.changed.extend(until_full(changed, lambda page: len(page.ports)))
        return pages

    async def _hint(self) -> None:
        """To each site whose tied hosts' ports have changed."""
        homes, told = self._homes, dict[str, dict[str, bytes]]()
        self._changed = {each.project_id for each in homes.local.query(FarSite)}
        while True:
            self._has_news.clear()
            changed, self._changed, due = self._changed, set(), defaultdict(list)
            for project_id in sorted(changed):
                before, rows = told.pop(project_id, {}), homes.local.query(FarSite)
                for far in (peers := rows.where(project_id=project_id).all()):
                    if far.ties and not (ties.is_whole(far) and len(peers) > FEW_PEERS):
                        shown = self._edition(project_id).view(None, ties.own_hosts(far)).summary
                        told.setdefault(project_id, {})[far.site] = shown
                        if shown != before.get(far.site):
                            due[far.site].append(project_id)
                await asyncio.sleep(0)
            for site, project_ids in sorted(due.items()):
                hint = Hint(homes.site, project_ids[:MAX_HINTED])
                homes.rpc.post(site, protocol.CHANGED, hint, is_urgent=False)
            await asyncio.sleep(protocol.LEAST_GAP_S)
            if not self._changed:
                await self._has_news.wait()

    def _edition(self, project_id: str) -> _Edition:
        homes, now = self._homes, self._homes.runtime.clock.monotonic()
        if not self._is_watching:
            self._is_watching = True
            homes.watch(Server, self._note_servers)
            homes.watch(TunnelKey, lambda _: self._note_all())
            homes.topology.watch(self._note_groups)
            for kind in (PortRow, Share, PlanCopy):
                homes.watch(kind, self._note_rows)
        if (plan := shares.enforced_copy(homes.local, project_id)) is None:
            return _Edition(now, [])
        if (kept := self._editions.get(project_id)) is None or now - kept.made_at > KEPT_S:
            rows = [
                r for r in homes.local.query(PortRow).where(project_id=project_id) if r.server_id
            ]
            prefix = Server.schema.primary.prefix
            self._owners |= {prefix + pack((row.server_id,)): project_id for row in rows}
            pages = _pages_of(homes.local, homes.topology.group(homes.site), project_id, plan, rows)
            kept = self._editions[project_id] = _Edition(now, pages)
        return kept

    def _note_servers(self, changes: list[RecordChange[Server]] | None) -> None:
        for change in changes or ():
            if project_id := self._owners.pop(change.stored.key, None):
                self._note(project_id)

    def _note_rows(self, changes: list[RecordChange[Any]] | None) -> None:
        if changes is None:
            self._editions.clear()
            self._owners.clear()
        for row in filter(None, (change.after or change.before for change in changes or ())):
            self._note(row.project_id)

    def _note_peers(self, changes: list[RecordChange[FarSite]] | None) -> None:
        for far in filter(None, (change.after or change.before for change in changes or ())):
            self._tell(far.project_id)

    def _note_groups(self, groups: list[Group]) -> None:
        if any(group.name == self._homes.site for group in groups):
            self._note_all()

    def _note_all(self) -> None:
        for project_id in list(self._editions):
            self._note(project_id)

    def _note(self, project_id: str) -> None:
        if self._editions.pop(project_id, None):
            self._tell(project_id)

    def _tell(self, project_id: str) -> None:
        if self._homes.is_leader:
            self._changed.add(project_id)
            self._has_news.set()


def _view_of(
    pages: list[FarPage], network_ids: tuple[str, ...] | None, hosts: tuple[str, ...] | None
) -> _View:
    """None stands for all."""
    shown = [page for page in pages if hosts is None or page.host in hosts]
    shown = [page for page in shown if network_ids is None or page.network_id in network_ids]
    digests = {page.name: page.digest for page in shown}
    return _View(shown, digests, summary_of(digests))


def _pages_of(
    reader: Reader, site: Group, project_id: str, plan: Plan, rows: list[PortRow]
) -> list[FarPage]:
    if (block := tunnel_block(reader, project_id, (row.port for row in rows))) is None:
        return []
    share, listed = shares.share_of(reader, project_id), defaultdict(list)
    for row in rows:
        port, server = row.port, reader.get(Server, row.server_id)
        network, end = (
            plan.find(Network, row.network_id),
            server and tunnel_end(reader, site, server.host),
        )
        if network and server and end and covers(share, port):
            with suppress(ValueError):  # Its host has an address that no tunnel can end at.
                key = key_of(reader, server.host or "")
                way = FarNic(Nic(port.address, port.mac), end, vni_of(block, network), key)
                far = _far_port(way, port.groups, port.pairs)
                listed[f"{network.id} {server.host}"].append(far)
    encoded = {name: msgspec.msgpack.encode(ports) for name, ports in listed.items()}
    return [
        FarPage(
            project_id=project_id, site=site.name, name=name, digest=digest_of(ports), ports=ports
        )
        for name, ports in encoded.items()
    ]


@lru_cache(maxsize=4096)
def _far_port(way: FarNic, groups: tuple[str, ...], pairs: tuple[str, ...]) -> FarPort:
    return FarPort(way, groups, (f"{way.nic.address}/32", *collapsed(pairs)))
