"""Shows other sites this site's ports. They are worked out from rows that launches write anyway."""

import asyncio
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress
from functools import lru_cache, partial
from typing import Any, NamedTuple

import msgspec

from skerry.compute.far_ports import protocol
from skerry.compute.far_ports.protocol import Digests, Hint, Interest, Pages, digest_of, summary_of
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
from skerry.net.topology import Group, Identity
from skerry.networks import shares
from skerry.networks.blocks.holding import covers
from skerry.runtime.batches import until_full

# Hosts' rows change at every launch, so a new tunnel address is found only by looking again.
KEPT_S = 30.0
# A page goes whole to every peer when one of its ports changes.
ADDRESSES_A_PAGE = 32
# Each hint causes a reading. Projects with more peers than this share a budget of hints, so a
# site's work does not grow with the fleet, and they hold up no smaller project's news.
FEW_PEERS, WIDE_HINTS_A_SECOND = 8, 16
# The rest are found by the next full reading.
MAX_HINTED = 256


class _View(NamedTuple):
    """A project's pages of some of its networks."""

    pages: list[FarPage]
    digests: Digests
    summary: bytes


class _Edition:
    def __init__(self, made_at: float, pages: list[FarPage]) -> None:
        self.made_at, self.pages = made_at, pages
        # Most peers ask about the same networks.
        self.view = lru_cache(maxsize=4)(partial(_view_of, pages))


class _Told(NamedTuple):
    peers: frozenset[str]
    digests: tuple[bytes, ...]

    def unaware_after(self, before: "_Told") -> frozenset[str]:
        is_same = self.digests == before.digests
        return self.peers ^ before.peers if is_same else self.peers | before.peers


_NOTHING_TOLD = _Told(frozenset(), ())


class Publisher:
    def __init__(self, homes: Homes, take_hint: Callable[[Identity, Hint], None]) -> None:
        self._homes, self._take_hint = homes, take_hint
        self._editions: dict[str, _Edition] = {}
        # Each published server's project by its stored key, so that no other server is decoded.
        self._owners: dict[bytes, str] = {}
        self._changed, self._has_news = set[str](), asyncio.Event()
        self._is_watching = False
        homes.rpc.serve(protocol.READ, self._read, protocol.sites)
        homes.watch(FarSite, self._note_peers)
        homes.while_leading(self._hint)

    async def _read(self, peer: Identity, asked: dict[str, Interest]) -> Pages:
        require_all_known(reader := await self._homes.sync(), self._homes.site)
        digests, changed, unshared = dict[str, Digests | None](), [], []
        for project_id, interest in asked.items():
            if not reader.row(FarSite, project_id, peer.site):
                unshared.append(project_id)
            elif shares.copy_of(reader, project_id):
                view, known = self._edition(project_id).view(interest.network_ids), interest.known
                digests[project_id] = (
                    None if known in (view.summary, view.digests) else view.digests
                )
                if isinstance(known, dict):
                    changed += [page for page in view.pages if known.get(page.name) != page.digest]
        if unshared:
            self._take_hint(peer, Hint(peer.site, unshared))
        return Pages(digests, list(until_full(changed, lambda page: len(page.ports))))

    async def _hint(self) -> None:
        homes, now = self._homes, self._homes.runtime.clock.monotonic
        told, wide_at = dict[str, _Told](), now()
        self._changed = {each.project_id for each in homes.local.query(FarSite)}
        while True:
            self._has_news.clear()
            changed, self._changed = self._changed, set()
            due, wide, has_budget = defaultdict(list), set[str](), now() >= wide_at
            for project_id in sorted(changed):
                rows = homes.local.query(FarSite).where(project_id=project_id)
                if (is_wide := rows.count() > FEW_PEERS) and not has_budget:
                    self._changed.add(project_id)
                    continue
                before, latest = told.pop(project_id, _NOTHING_TOLD), _NOTHING_TOLD
                if peers := frozenset(each.site for each in rows):
                    digests = tuple(page.digest for page in self._edition(project_id).pages)
                    latest = told[project_id] = _Told(peers, digests)
                    await asyncio.sleep(0)
                unaware = latest.unaware_after(before)
                wide.update(unaware if is_wide else ())
                for site in unaware:
                    due[site].append(project_id)
            for site, project_ids in sorted(due.items()):
                hint = Hint(homes.site, project_ids[:MAX_HINTED])
                homes.rpc.post(site, protocol.CHANGED, hint, is_urgent=False)
            if wide:
                wide_at = now() + len(wide) / WIDE_HINTS_A_SECOND
            await asyncio.sleep(protocol.LEAST_GAP_S)
            if not self._changed:
                await self._has_news.wait()

    def _edition(self, project_id: str) -> _Edition:
        homes, now = self._homes, self._homes.runtime.clock.monotonic()
        if not self._is_watching:
            self._is_watching = True
            homes.watch(Server, self._note_servers)
            homes.topology.watch(self._note_groups)
            for kind in (PortRow, Share):
                homes.watch(kind, self._note_rows)
        if (plan := shares.copy_of(homes.local, project_id)) is None:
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
            for project_id in list(self._editions):
                self._note(project_id)

    def _note(self, project_id: str) -> None:
        self._editions.pop(project_id, None)
        self._tell(project_id)

    def _tell(self, project_id: str) -> None:
        if self._homes.is_leader:
            self._changed.add(project_id)
            self._has_news.set()


def _view_of(pages: list[FarPage], network_ids: tuple[str, ...]) -> _View:
    shown = [page for page in pages if page.network_id in network_ids]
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
        if network and end and covers(share, port):
            with suppress(ValueError):  # Its host has an address that no tunnel can end at.
                way = FarNic(Nic(port.address, port.mac), end, vni_of(block, network))
                far = _far_port(way, port.groups, port.pairs)
                listed[f"{network.id} {(row.number or 0) // ADDRESSES_A_PAGE}"].append(far)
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
