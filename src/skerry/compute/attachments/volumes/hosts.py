"""The leader's dealings with volumes' hosts: it takes their reports, and replaces lost copies."""

import asyncio
from collections import Counter
from collections.abc import Callable
from functools import partial
from typing import TypeVar

from skerry.compute import claims
from skerry.compute.agents import images
from skerry.compute.agents.protocol import VOLUME_IMAGE, VOLUME_ORDERS, VOLUME_REPORTS, ImageSource
from skerry.compute.agents.sessions import ARCHIVED_WITHIN_S, Sessions, is_agent_of, require_hosts
from skerry.compute.attachments.volumes import copies, rows
from skerry.compute.site.settings import require_all_known
from skerry.compute.site.standing import Standing
from skerry.identity import Tokens
from skerry.mapper import Homes, Reader, Transaction, replace
from skerry.mapper.large_tables import resumable
from skerry.models.directory import Image
from skerry.models.hosts import Host
from skerry.models.servers import Server
from skerry.models.usage import has_lost_nothing_since
from skerry.models.volumes import Volume, VolumeClaim, VolumeOrder, VolumeReport
from skerry.net.topology import Identity
from skerry.runtime.errors import Conflict, Forbidden
from skerry.runtime.repeating import repeat

T = TypeVar("T")

ROUND_S = 2.0
# A host whose copy has failed is not asked to make it again for so long.
SHUNNED_MS = 15_000
AT_ONCE = 32
# A host sends or takes so many new copies at a time, which leaves its guests some of its disk.
COPYING_AT_ONCE = 4
_LOST = "Its last copy is missing or broken."
_FORGOTTEN = "A host has a later copy of it than its site remembers. Ask an admin."


class VolumeHosts:
    def __init__(
        self, homes: Homes, tokens: Tokens, sessions: Sessions, standing: Standing
    ) -> None:
        self._homes, self._tokens = homes, tokens
        self._sessions, self._standing = sessions, standing
        self._has_news = asyncio.Event()
        # The hosts that were out of service when the last look found nothing to do.
        self._unfit: set[str] | None = None
        homes.rpc.serve(VOLUME_ORDERS, self._orders, is_agent_of(homes.site))
        homes.rpc.serve(VOLUME_REPORTS, self._take_reports, is_agent_of(homes.site))
        homes.rpc.serve(VOLUME_IMAGE, self._image, is_agent_of(homes.site))
        homes.watch(Volume, lambda _: self._has_news.set())
        homes.while_leading(
            partial(repeat, homes.runtime, "mend volumes", self._mend, every_s=ROUND_S)
        )

    async def _orders(self, peer: Identity, asked: tuple[int, str]) -> list[VolumeOrder]:
        self._require_own(peer, asked[0], {asked[1]})
        homes, name = self._homes, asked[1]
        held = homes.local.query(VolumeClaim).where(host=name)
        at = copies.address_of(homes.local, name)
        moved = [claim.volume_id for claim in held if claim.order.addresses.get(name, at) != at]
        await self._in_batches(_order_again, moved)
        told = [claim.order for claim in held]
        latest = max((order.generation for order in told), default=0)
        await self._sessions.gate.wait(latest, ARCHIVED_WITHIN_S)
        return told

    async def _in_batches(
        self, step: Callable[[list[T], Transaction], None], items: list[T]
    ) -> None:
        for first in range(0, len(items), AT_ONCE):
            await self._homes.write_now(partial(step, items[first : first + AT_ONCE]))

    async def _take_reports(self, peer: Identity, asked: tuple[int, list[VolumeReport]]) -> None:
        def take(reports: list[VolumeReport], tx: Transaction) -> None:
            self._require_own(peer, asked[0], {report.host for report in reports})
            for report in reports:
                take_report(tx, report)

        await self._in_batches(take, asked[1])

    def _require_own(self, peer: Identity, session: int, names: set[str]) -> None:
        if not names <= self._sessions.session(peer, session).hosts:
            raise Forbidden(f"{peer.name} may speak only for its own hosts.")

    async def _image(self, peer: Identity, asked: tuple[str, str]) -> ImageSource | None:
        require_hosts(peer, frozenset(asked[:1]))
        volume = (await self._homes.sync()).get(Volume, asked[1])
        if not (volume and volume.front == asked[0] and volume.image_id):
            raise Conflict(f"{asked[0]} has no image to write to that volume.")
        source = images.source_of(await self._tokens.copy.find(Image, volume.image_id))
        return source and replace(
            source, neighbours=images.holders(self._homes.local, source.sha256)
        )

    async def _mend(self) -> None:
        homes, local = self._homes, self._homes.local
        while local.last(Volume) is None:
            self._has_news.clear()
            await self._has_news.wait()
        unfit = {h.name for h in local.query(Host) if h.disabled or h.fenced or not h.up}

        def needs_care(volume: Volume) -> bool:
            is_short = volume.joining or volume.fenced or 0 < len(volume.current) < volume.copies
            return bool(is_short) or not unfit.isdisjoint((*volume.current, volume.front))

        if self._has_news.is_set() or unfit != self._unfit:
            self._has_news.clear()
            self._unfit = None
            every = (v if needs_care(v) else None for v in resumable(local.query(Volume)))
            due = await homes.runtime.long_work.collect("", every)
            self._unfit = None if due else unfit
            busy = Counter(name for v in due if v.joining for name in (v.front, v.joining))
            ids = [volume.id for volume in sorted(due, key=lambda volume: len(volume.current))]
            await self._in_batches(partial(self._mend_each, busy), ids)

    def _mend_each(self, busy: Counter[str], ids: list[str], tx: Transaction) -> None:
        require_all_known(tx, self._homes.site)
        room = copies.Room(tx)
        for volume in (tx.get(Volume, each) for each in ids):
            if volume and not volume.is_in_doubt:
                copies.save(tx, self._with_joiner(tx, room, busy, _without_the_lost(tx, volume)))

    def _with_joiner(
        self, tx: Transaction, room: copies.Room, busy: Counter[str], volume: Volume
    ) -> Volume:
        if volume.joining or volume.is_new or volume.fault:
            return volume
        is_ready = copies.working(tx, [volume.front]) and copies.working(tx, volume.current)
        is_short = len(_staying(tx, volume.current)) < volume.copies
        if not (is_ready and is_short and busy[volume.front] < COPYING_AT_ONCE):
            return volume
        held, ranked = copies.claims_of(tx, volume.id), []
        for name, free_gb in room.free.items():
            claim = held.get(name)
            has_gb = claim.reserved_gb if claim else 0
            is_shunned = claim and 0 <= tx.now_ms - claim.failed_ms < SHUNNED_MS
            is_fit = not (is_shunned or name in volume.current or self._standing.is_lost(name))
            if is_fit and busy[name] < COPYING_AT_ONCE and free_gb + has_gb >= volume.size_gb:
                ranked.append((name == volume.front, has_gb, free_gb, name))
        if not ranked:
            return volume
        _, has_gb, _, name = max(ranked)
        room.free[name] -= volume.size_gb - has_gb
        busy.update((volume.front, name))
        return replace(volume, joining=name)


def _order_again(ids: list[str], tx: Transaction) -> None:
    for volume in filter(None, (tx.get(Volume, each) for each in ids)):
        copies.save(tx, volume)


def take_report(tx: Transaction, report: VolumeReport) -> None:
    claim = tx.get(VolumeClaim, report.host, report.volume_id)
    if claim is None or claim.order.generation != report.generation:
        return
    if claim.order.erases and not (report.later_turn or report.error):
        copies.release(tx, claim)
    if (volume := tx.get(Volume, report.volume_id)) is None or volume.is_in_doubt:
        return
    if report.later_turn:
        volume = replace(volume, fault=_FORGOTTEN, is_in_doubt=True)
    elif report.failed or report.is_torn:
        volume = _after_failure(tx, volume, report)
    elif report.host == volume.front:
        volume = _after_error(tx, volume, report.error) if report.error else _obeyed(tx, volume)
        if report.has_joined and volume.joining:
            volume = _joined(tx, volume)
    copies.save(tx, volume)


def _after_failure(tx: Transaction, volume: Volume, report: VolumeReport) -> Volume:
    """Only the front can speak of another host's copy."""
    named = report.failed if report.host == volume.front else {report.host} & {*report.failed}
    failed = [name for name in volume.holders if name in named]
    if not has_lost_nothing_since(tx, volume.revision):
        # One that is unheard since a restore with no archive may be the only one that is current.
        failed = [name for name in failed if not claims.is_unheard(tx, name)]
    for name, claim in copies.claims_of(tx, volume.id).items():
        if name in failed:
            tx.put(claim, failed_ms=tx.now_ms)
    if volume.current == (report.host,) and report.host in failed:
        return replace(volume, fault=_LOST, joining=None)
    volume = copies.without(volume, failed)
    return replace(copies.torn(tx, volume), turn=tx.revision) if report.is_torn else volume


def _after_error(tx: Transaction, volume: Volume, error: str) -> Volume:
    """A server that is being built keeps its volume, and its boot fails."""
    server = tx.get(Server, volume.server_id or "")
    if volume.is_new:
        volume = replace(volume, fault=error)
    if volume.task == "attaching" and server and server.launched_at:
        return replace(volume, task="detaching")
    if volume.task == "detaching" and volume.is_new:
        return rows.detached(tx, volume)
    return replace(volume, task=None) if volume.task in ("detaching", "extending") else volume


def _obeyed(tx: Transaction, volume: Volume) -> Volume:
    """The front has reached every current copy under this turn, so they have all obeyed."""
    was_new = volume.is_new
    volume = replace(volume, is_new=False, fault=None)
    if volume.task == "detaching":
        return rows.detached(tx, volume)
    return volume if was_new and volume.task == "attaching" else replace(volume, task=None)


def _joined(reader: Reader, volume: Volume) -> Volume:
    staying = _staying(reader, volume.holders)
    current = sorted(volume.holders, key=lambda name: name not in staying)[: volume.copies]
    return replace(volume, current=tuple(current), joining=None)


def _staying(reader: Reader, names: tuple[str, ...]) -> list[str]:
    hosts = (claims.host_named(reader, name) for name in names)
    return [host.name for host in hosts if not (host.disabled or host.fenced)]


def _without_the_lost(tx: Transaction, volume: Volume) -> Volume:
    """Even a fenced host's copy stays current, as the other's host may have died with it."""
    if volume.task == "detaching" and copies.is_off(tx, volume.front):
        volume = rows.detached(tx, volume)
    is_stuck = volume.joining and len(copies.working(tx, [volume.front, volume.joining])) < 2
    return replace(volume, joining=None) if is_stuck else volume
