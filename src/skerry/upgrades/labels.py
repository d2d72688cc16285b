"""Renames each tag or key that leads out of its path, which releases up to 0.7.0 took.

A tool that tidied one away would delete another resource (`models/labels.py`).
"""

import logging
from collections.abc import Callable, Iterable, Iterator
from functools import partial

from skerry.compute.attachments.ports import rows
from skerry.compute.site.settings import require_all_known, require_current
from skerry.directory import log as directory_log
from skerry.directory.home import require_restored
from skerry.mapper import Homes, Reader, Record, Transaction, model, replace
from skerry.mapper.large_tables import resumable
from skerry.models.directory import Flavor, Image
from skerry.models.formats import V0_9, group_uses
from skerry.models.labels import leads_out, renamed, with_safe_keys
from skerry.models.plans import StoredPlan
from skerry.models.ports import Floating, FloatingRow, PortRow
from skerry.models.servers import Server
from skerry.networks import storage
from skerry.networks.home import PlanHome
from skerry.recovery import tenure
from skerry.runtime.repeating import repeat

# Fewer rows are read again by each leader, which costs less than a write.
WORTH_A_NOTE = 1000

log = logging.getLogger(__name__)

Mend = Callable[[Transaction], None]
# A row's id, its labels, and what renames them.
Found = tuple[str, Iterable[str], Mend]


@model("labels_renamed", home="site", key=("number",))
class _Renamed(Record, kw_only=True, frozen=True):
    number: int = 0


def rename_at_site(homes: Homes) -> None:
    _while_leading(homes, _at_site)


def rename_at_region(homes: Homes, plans: PlanHome) -> None:
    _while_leading(homes, partial(_at_region, homes, plans))


def _while_leading(homes: Homes, find: Callable[[Reader], Iterator[Found]]) -> None:
    async def rename() -> None:
        if homes.local.row(_Renamed, 0):
            return
        odd = ((key, [*filter(leads_out, held)], mend) for key, held, mend in find(homes.local))
        found = await homes.runtime.long_work.collect(_Renamed.schema.name, odd)
        for key, labels, mend in found:
            if labels:
                await homes.write_now(mend)
                log.warning("these labels of %s now have underscores for slashes: %r", key, labels)
        if len(found) >= WORTH_A_NOTE and group_uses(homes.local, V0_9):
            await homes.write_now(lambda tx: tx.put(_Renamed()))

    homes.while_leading(partial(repeat, homes.runtime, "rename odd labels", rename))


def _safe(tags: tuple[str, ...]) -> tuple[str, ...]:
    return tuple(renamed(tags).values())


def _at_site(reader: Reader) -> Iterator[Found]:
    for server in resumable(reader.query(Server)):
        yield server.id, server.metadata, partial(_mend_server, server.id)
    for row in resumable(reader.query(PortRow)):
        bound = row.port.floating.tags if row.port.floating else ()
        yield row.id, (*row.port.tags, *bound), partial(_mend_port, row.id)
    for held in resumable(reader.query(FloatingRow)):
        yield held.id, held.floating.tags, partial(_mend_floating, held.id)


def _mend_server(server_id: str, tx: Transaction) -> None:
    if server := tx.get(Server, server_id):
        require_current(tx, server)  # Or this would outrank an edit that a restore has to redo.
        rows.save_server(tx, replace(server, metadata=with_safe_keys(server.metadata)))


def _mend_port(port_id: str, tx: Transaction) -> None:
    if row := tx.get(PortRow, port_id):
        require_all_known(tx, tx.peer.site)
        floating = row.port.floating and _safe_floating(tx, row.port.floating)
        port = replace(row.port, tags=_safe(row.port.tags), floating=floating)
        rows.change_port(tx, row, rows.stamped(tx, port))


def _mend_floating(floating_id: str, tx: Transaction) -> None:
    if row := tx.get(FloatingRow, floating_id):
        require_all_known(tx, tx.peer.site)
        rows.put_floating(tx, replace(row, floating=_safe_floating(tx, row.floating)))


def _safe_floating(tx: Transaction, old: Floating) -> Floating:
    return replace(old, tags=_safe(old.tags), changed_at=tx.revision)


def _at_region(homes: Homes, plans: PlanHome, reader: Reader) -> Iterator[Found]:
    """It has copies of other regions' flavors and images too."""
    require_restored(reader)
    is_ours = partial(tenure.holds, homes, reader)
    for flavor in resumable(reader.query(Flavor)):
        if is_ours(flavor.id):
            yield flavor.id, flavor.extra_specs, partial(_mend_entry, homes, Flavor, flavor.id)
    for image in resumable(reader.query(Image)):
        if is_ours(image.id):
            labels = *image.tags, *image.properties
            yield image.id, labels, partial(_mend_entry, homes, Image, image.id)
    for stored in resumable(reader.query(StoredPlan)):
        if is_ours(owner := stored.project_id):
            tags = (
                tag for item in storage.load(reader, owner).plan.items.values() for tag in item.tags
            )
            yield owner, tags, partial(_mend_plan, plans, owner)


def _mend_entry(homes: Homes, kind: type[Flavor | Image], key: str, tx: Transaction) -> None:
    tenure.require_home(homes, tx, key)
    if isinstance(old := tx.get(kind, key), Image):
        new = replace(old, tags=_safe(old.tags), properties=with_safe_keys(old.properties))
        directory_log.append(tx, homes.topology.group(homes.group).number, kind, (key,), new)
    elif isinstance(old, Flavor):
        safe = replace(old, extra_specs=with_safe_keys(old.extra_specs))
        directory_log.append(tx, homes.topology.group(homes.group).number, kind, (key,), safe)


def _mend_plan(plans: PlanHome, project_id: str, tx: Transaction) -> None:
    plan = plans._plan(tx, project_id)
    items = {key: replace(item, tags=_safe(item.tags)) for key, item in plan.items.items()}
    plans._store(tx, project_id, replace(plan, items=items))
