"""A region drops a deleted group's pin only once its site has no member left.

A restore can bring the group back, and its next member must then join those that still run.
"""

import asyncio
from collections import defaultdict
from functools import partial

from skerry.compute.server_groups.pin_recovery import PROVEN
from skerry.directory.log import is_restoring
from skerry.mapper import Homes, Reader, RecordChange, Transaction
from skerry.mapper.large_tables import resumable
from skerry.models.directory import ServerGroup
from skerry.models.servers import AffinityPin
from skerry.recovery import tenure
from skerry.recovery.deposits.quorums import is_retired

SWEEP_AFTER_S = 60.0


def sweep_pins(homes: Homes) -> None:
    """For region nodes. It looks only after a pin has been set, so an idle region asks nobody."""
    has_pinned = asyncio.Event()

    def note(changes: list[RecordChange[AffinityPin]] | None) -> None:
        if any(change.stored.after is not None for change in changes or ()):
            has_pinned.set()

    def is_orphan(reader: Reader, pin: AffinityPin) -> bool:
        # Pins come back from the trustees sooner than their groups come back from the sites.
        may_exist = reader.row(ServerGroup, pin.group_id) or is_restoring(reader)
        return not may_exist and tenure.holds(homes, reader, pin.group_id)

    def drop(pin: AffinityPin, tx: Transaction) -> None:
        if is_orphan(tx, pin) and tx.get(AffinityPin, pin.group_id) == pin:
            tx.delete(pin)

    async def unused(site: str, pins: list[AffinityPin]) -> list[AffinityPin]:
        if is_retired(homes.topology, site):
            return pins
        proven, is_sure = await homes.read(site, PROVEN, None)
        used = {pin.group_id for pin in proven}
        return [pin for pin in pins if is_sure and pin.group_id not in used]

    async def run() -> None:
        while await has_pinned.wait():
            await asyncio.sleep(SWEEP_AFTER_S)
            has_pinned.clear()
            local, by_site = homes.local, defaultdict[str, list[AffinityPin]](list)
            steps = (
                p if is_orphan(local, p) else None for p in resumable(local.query(AffinityPin))
            )
            for pin in await homes.runtime.long_work.collect("affinity pins", steps):
                by_site[pin.site].append(pin)
            for site, pins in by_site.items():
                with homes.runtime.isolated("sweep affinity pins"):
                    for pin in await unused(site, pins):
                        with homes.runtime.isolated("sweep affinity pins"):
                            await homes.write_now(partial(drop, pin))

    homes.watch(AffinityPin, note)
    homes.while_leading(run)
