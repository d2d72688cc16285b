"""Shows other sites this site's ports. They are worked out from rows that launches write anyway."""

import asyncio
import hashlib
from collections import defaultdict
from contextlib import suppress
from typing import Any, NamedTuple

import msgspec

from skerry.compute.far_ports import protocol
from skerry.compute.far_ports.protocol import Interest, Pages
from skerry.compute.filters.machine import tunnel_end
from skerry.compute.filters.project import tunnel_block, vni_of
from skerry.compute.site.settings import require_all_known
from skerry.mapper import Homes, Reader, RecordChange
from skerry.mapper.keys import pack
from skerry.models.far_ports import FarPage, FarPort, FarSite
from skerry.models.filters import FarNic, Nic, collapsed
from skerry.models.plans import Network, Plan, Share
from skerry.models.ports import PortRow
from skerry.models.servers import Server
from skerry.net.topology import Identity
from skerry.networks import shares
from skerry.networks.blocks.holding import covers
from skerry.runtime.batches import until_full

# Hosts' rows change at every launch, so a new tunnel address is found only by looking again.
KEPT_S = 30.0


class _Edition(NamedTuple):
    made_at: float
    pages: list[FarPage]


class Publisher:
    def __init__(self, homes: Homes) -> None:
        self._homes = homes
        self._editions: dict[str, _Edition] = {}
        # Each published server's project by its stored key, so that no other server is decoded.
        self._owners: dict[bytes, str] = {}
        self._changed, self._has_news = set[str](), asyncio.Event()
        self._is_watching = False
        homes.rpc.serve(protocol.READ, self._read, protocol.sites)
        homes.watch(FarSite, self._note_rows)
        homes.while_leading(self._hint)

    async def _read(self, peer: Identity, asked: dict[str, Interest]) -> Pages:
        require_all_known(reader := await self._homes.sync(), self._homes.site)
        digests, changed = {}, []
        for project_id, interest in asked.items():
            if reader.row(FarSite, project_id, peer.site) and shares.copy_of(reader, project_id):
                pages = [p for p in self._pages(project_id) if p.network_id in interest.network_ids]
                digests[project_id] = {page.name: page.digest for page in pages}
                changed += [page for page in pages if interest.known.get(page.name) != page.digest]
        return Pages(digests, list(until_full(changed, lambda page: len(page.ports))))

    async def _hint(self) -> None:
        homes, told = self._homes, dict[str, object]()
        self._changed = {each.project_id for each in homes.local.query(FarSite)}
        while True:
            self._has_news.clear()
            changed, self._changed, due = self._changed, set(), set[str]()
            for project_id in sorted(changed):
                peers = [e.site for e in homes.local.query(FarSite).where(project_id=project_id)]
                before = told.pop(project_id, None)
                if peers:
                    told[project_id] = peers, [page.digest for page in self._pages(project_id)]
                    due.update(peers if told[project_id] != before else ())
                    await asyncio.sleep(0)
            for site in sorted(due):
                homes.rpc.post(site, protocol.CHANGED, homes.site, is_urgent=False)
            await asyncio.sleep(protocol.LEAST_GAP_S)
            await self._has_news.wait()

    def _pages(self, project_id: str) -> list[FarPage]:
        homes, now = self._homes, self._homes.runtime.clock.monotonic()
        if not self._is_watching:
            self._is_watching = True
            homes.watch(Server, self._note_servers)
            for kind in (PortRow, Share):
                homes.watch(kind, self._note_rows)
        if (plan := shares.copy_of(homes.local, project_id)) is None:
            return []
        if (kept := self._editions.get(project_id)) is None or now - kept.made_at > KEPT_S:
            rows = [
                r for r in homes.local.query(PortRow).where(project_id=project_id) if r.server_id
            ]
            prefix = Server.schema.primary.prefix
            self._owners |= {prefix + pack((row.server_id,)): project_id for row in rows}
            pages = _pages_of(homes.local, homes.site, project_id, plan, rows)
            kept = self._editions[project_id] = _Edition(now, pages)
        return kept.pages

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

    def _note(self, project_id: str) -> None:
        self._editions.pop(project_id, None)
        if self._homes.is_leader:
            self._changed.add(project_id)
            self._has_news.set()


def _pages_of(
    reader: Reader, site: str, project_id: str, plan: Plan, rows: list[PortRow]
) -> list[FarPage]:
    if (block := tunnel_block(reader, project_id, (row.port for row in rows))) is None:
        return []
    share, listed = shares.share_of(reader, project_id), defaultdict(list)
    for row in rows:
        port, server = row.port, reader.get(Server, row.server_id)
        network, end = (
            plan.find(Network, row.network_id),
            server and tunnel_end(reader, server.host),
        )
        if network and end and covers(share, port):
            with suppress(ValueError):  # Its host has an address that no tunnel can end at.
                way = FarNic(Nic(port.address, port.mac), end, vni_of(block, network))
                far = FarPort(way, port.groups, (f"{port.address}/32", *collapsed(port.pairs)))
                listed[f"{network.id} {port.address.rpartition('.')[0]}"].append(far)
    encoded = {name: msgspec.msgpack.encode(ports) for name, ports in listed.items()}
    return [
        FarPage(project_id=project_id, site=site, name=name, digest=_digest(ports), ports=ports)
        for name, ports in encoded.items()
    ]


def _digest(ports: bytes) -> bytes:
    return hashlib.sha256(ports).digest()[:16]
