"""When a site leaves a project that it has joined, so that its silence holds up no deletion."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from skerry.mapper import Homes, Reader, Record, Transaction, encode_record, replace
from skerry.mapper.large_tables import resumable
from skerry.models.directory import Project
from skerry.models.plans import ChangedItem, NetworkNames, Plan, Share, Use
from skerry.models.ports import FloatingRow, LateNic, PortRow, Trail
from skerry.models.servers import Server
from skerry.models.volumes import Volume
from skerry.networks import shares
from skerry.runtime import errands
from skerry.runtime.errors import SkerryError

# A site leaves a project that has had nothing there at two sweeps in a row.
SWEEP_EVERY_S = 3600.0


def must_stay(names: NetworkNames, site: str) -> bool:
    return site in names.port_sites or any(site in hints for hints in names.networks.values())


def is_meant(reader: Reader, names: NetworkNames, site: str) -> bool:
    """Whether the project has a network or a reserve there, and so must be ready for a cut."""
    project = reader.get(Project, names.project_id)
    reserves = dict(project.reserves) if project and names.sequence else {}
    return site in reserves or must_stay(names, site)


class Departures:
    def __init__(self, homes: Homes, require_all_known: Callable[[Reader], None]) -> None:
        self._homes, self._require_all_known = homes, require_all_known
        homes.while_leading(self._sweep)
        homes.while_leading(self._take_over_first_ports)

    def await_first_port(self, before: Share) -> None:
        """Lists must ask a site before it stores a first port, and that port may yet be refused."""
        self._homes.runtime.keep("await a first port", self._undo_if_unused, before)

    async def _take_over_first_ports(self) -> None:
        """The last leader may have been waiting to see if they come."""
        runtime, local = self._homes.runtime, self._homes.local
        awaiting = (s if _awaits_first_port(s) else None for s in resumable(local.query(Share)))
        for share in await runtime.long_work.collect("", awaiting):
            was_joined = share.joined_at < share.ports_at
            self.await_first_port(share if was_joined else replace(share, joined_at=0))

    async def _undo_if_unused(self, before: Share) -> None:
        project_id = before.project_id

        def undo(tx: Transaction) -> None:
            self._require_all_known(tx)
            share, names = shares.share_of(tx, project_id), shares.names_in(tx, project_id)
            is_used = share.used or _has_any(tx, project_id, PortRow, FloatingRow, LateNic)
            if share.ports_at and not (is_used or must_stay(names, self._homes.site)):
                tx.put(share, ports_at=0, turn=tx.revision, returned=share.granted, blocks={})
                if not (before.joined_at or share.freed):
                    self._leave(project_id, tx)

        while self._homes.is_leader:
            await asyncio.sleep(errands.TIMEOUT_S)
            with suppress(SkerryError):
                return await self._homes.write_now(undo)

    async def _sweep(self) -> None:
        homes, idle = self._homes, dict[str, bytes]()
        while True:
            await asyncio.sleep(SWEEP_EVERY_S)
            was_idle, idle = idle, {s.project_id: _mark(s) for s in homes.local.query(Share)}
            for project_id in idle:
                # Nothing else tells it that a port which has left it has been deleted.
                if _has_any(homes.local, project_id, Trail):
                    with suppress(SkerryError):
                        await homes.write_now(partial(_speak_again, project_id))
            servers = resumable(homes.local.query(Server)) if idle else ()
            for busy in await homes.runtime.long_work.collect("", (s.project_id for s in servers)):
                idle.pop(busy, None)
            for project_id, _ in sorted(idle.items() & was_idle.items()):
                with suppress(SkerryError):
                    await homes.write_now(partial(self._leave, project_id))

    def _leave(self, project_id: str, tx: Transaction) -> None:
        self._require_all_known(tx)
        site, share = self._homes.site, shares.share_of(tx, project_id)
        is_used = _has_any(tx, project_id, Use, PortRow, FloatingRow, ChangedItem, LateNic, Volume)
        names, copy = shares.names_in(tx, project_id), shares.copy_of(tx, project_id) or Plan()
        knows_more = copy.version > names.sequence or shares.deleted_at(tx, share)
        if share.joined_at and not (is_used or knows_more or is_meant(tx, names, site)):
            tx.put(
                share, joined_at=0, ports_at=0, turn=tx.revision, returned=share.granted, blocks={}
            )


def _speak_again(project_id: str, tx: Transaction) -> None:
    if share := tx.get(Share, project_id):
        tx.put(share, turn=tx.revision)


def _awaits_first_port(share: Share) -> bool:
    return bool(share.ports_at and share.awaits_port and not (share.used or share.freed))


def _mark(share: Share) -> bytes:
    """It changes with anything that the site does for the project."""
    return encode_record(replace(share, revision=0, turn=0, confirmed=0, moved_at=0))


def _has_any(reader: Reader, project_id: str, *kinds: type[Record]) -> bool:
    return any(reader.query(kind).where(project_id=project_id).first() for kind in kinds)
