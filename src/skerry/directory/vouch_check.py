"""A region that was vouched for asks the fleet whether its disks have gone back all the same.

Every group knows how far the region's log had come, and a site also when its ledgers last spoke.
Its own sites know its last milestone. If one has seen more than the region holds, the region begins
as after a restore. Until it has asked, it decides nothing. It cannot wait for every group, as a
vouch follows a machine's death.
"""

import asyncio
from contextlib import suppress
from functools import partial

import msgspec

from skerry.directory import log, milestones
from skerry.directory.nearby import LOOK_TIMEOUT_S
from skerry.directory.placement import project_region
from skerry.directory.vouched import is_in_doubt
from skerry.mapper import Homes, Procedure, Reader, Transaction, replace
from skerry.models.directory import Republication
from skerry.models.quota import Rights
from skerry.models.vouches import VouchCheck
from skerry.net.topology import Topology, group_of
from skerry.runtime.errors import OTHER_VERSION, SkerryError

PATIENCE_S = 5.0
"""For the silent, once any group has answered. It outlasts an election."""
RETRY_S = 0.5


class Seen(msgspec.Struct, frozen=True):
    sequence: int = 0
    revision: int = 0


_SEEN = Procedure[None, Seen]("directory.seen", None, Seen)


def serve_vouch_checks(homes: Homes) -> None:
    homes.serve_read(_SEEN, partial(_seen, homes.topology), lambda peer: peer.role == "region")
    milestones.keep_milestones(homes)
    if homes.rpc.identity.role == "region":
        _Checker(homes)


def _seen(topology: Topology, reader: Reader, _: None) -> Seen:
    region = topology.group(group_of(reader.peer.name))
    held = log.position(reader, region.number)
    rights = reader.query(Rights)
    stamps = (r.heard for r in rights if project_region(topology, r.project_id) == region.name)
    revision = max((milestones.heard_from(reader, region.name), *stamps))
    return Seen(max(held.sequence, held.previewed), revision)


class _Checker:
    def __init__(self, homes: Homes) -> None:
        self._homes, self._origin = homes, homes.topology.group(homes.group).number
        homes.before_leading(self._open)
        homes.while_leading(self._run)

    def _open(self, tx: Transaction) -> None:
        replica, last = self._homes.replica, tx.get(VouchCheck, self._origin)
        if (term := replica.vouched_term) and (last is None or last.term != term):
            # One that is still taking its changes back expects the others to be ahead.
            is_searching = bool(tx.restored_at) and not tx.row(Republication, tx.restored_at)
            check = VouchCheck(
                origin=self._origin,
                term=term,
                restored_at=tx.restored_at,
                sequence=log.position(tx, self._origin).sequence,
                written=replica.last_written,
                is_open=not is_searching,
            )
            tx.put(check)

    async def _run(self) -> None:
        homes, clock = self._homes, self._homes.runtime.clock
        patient_until, seen = clock.monotonic() + PATIENCE_S, dict[str, Seen]()

        async def ask(group: str) -> None:
            try:
                seen[group] = await homes.read(group, _SEEN, None, LOOK_TIMEOUT_S)
            except SkerryError as error:
                if OTHER_VERSION in error.message:
                    seen[group] = Seen()

        while is_in_doubt(homes.local) and (check := homes.local.get(VouchCheck, self._origin)):
            await asyncio.gather(*(ask(name) for name in self._others() if name not in seen))
            if witness := next((name for name in seen if _is_lost(seen[name], check)), None):
                return homes.replica.admit_loss(f"{witness} has seen more than the vouched disks")
            if seen.keys() >= {*self._others()} or (seen and clock.monotonic() >= patient_until):
                with suppress(SkerryError):
                    return await homes.write_now(partial(_close, check))
            await asyncio.sleep(RETRY_S)

    def _others(self) -> list[str]:
        topology = self._homes.topology
        regions = [region for region in topology.regions() if region.is_enrolled]
        return [g.name for g in regions + topology.served_sites() if g.name != self._homes.group]


def _is_lost(seen: Seen, check: VouchCheck) -> bool:
    return seen.revision > check.written or seen.sequence > check.sequence


def _close(check: VouchCheck, tx: Transaction) -> None:
    tx.put(replace(check, is_open=False))
