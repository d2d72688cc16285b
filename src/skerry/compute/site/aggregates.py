"""Named sets of one site's hosts. Flavors ask for them by their metadata."""

from contextlib import suppress

from skerry.compute.limits import MAX_METADATA_ITEMS
from skerry.compute.orders import AggregateChange
from skerry.compute.site import hosts, outlines
from skerry.compute.site.admin_calls import (
    AdminCalls,
    AdminGate,
    Signed,
    admin_procedure,
    read_at_regions,
)
from skerry.compute.site.host_admin import HostAdmin
from skerry.compute.site.settings import require_all_known
from skerry.directory import Caller
from skerry.directory.copy import Copy
from skerry.mapper import Homes, Procedure, Reader, Transaction, encode_record, replace
from skerry.models.archives import ArchiveHold
from skerry.models.hosts import NUMBERS_PER_SITE, Aggregate
from skerry.net.topology import Group
from skerry.runtime.errors import Conflict, Invalid, NotFound

MAX_AGGREGATES = 256
# Of all a site's. They are listed in one reply, and a host leaves them in one transaction.
MAX_BYTES = 6 << 20

CREATE: Procedure[Signed[str], Aggregate] = admin_procedure("aggregates.create", str, Aggregate)
GET: Procedure[Signed[int], Aggregate] = admin_procedure("aggregates.get", int, Aggregate)
LIST: Procedure[Signed[None], list[Aggregate]] = admin_procedure(
    "aggregates.list", None, list[Aggregate]
)
CHANGE: Procedure[Signed[tuple[int, AggregateChange]], Aggregate] = admin_procedure(
    "aggregates.change", tuple[int, AggregateChange], Aggregate
)
DELETE: Procedure[Signed[int], None] = admin_procedure("aggregates.delete", int, None)


def serve_aggregates(gate: AdminGate, site: Group) -> None:
    gate.write(CREATE, lambda tx, name: _create(tx, site, name))
    gate.read(GET, _existing)
    gate.read(LIST, _every)
    gate.write(CHANGE, lambda tx, body: _change(tx, *body))
    gate.write(DELETE, _delete)


class Aggregates:
    def __init__(self, homes: Homes, copy: Copy | None = None) -> None:
        self._homes, self._calls = homes, AdminCalls(homes, copy)
        self._hosts = HostAdmin(homes, copy)

    async def create(self, caller: Caller | None, name: str, site: str) -> Aggregate:
        return await self._calls.write(caller, site, CREATE, name)

    async def everywhere(
        self, caller: Caller | None
    ) -> tuple[list[Aggregate], list[str], list[str]]:
        """Then the sites that are silent, and those of them whose region cannot stand in."""
        found, silent = await self._calls.read_everywhere(caller, LIST)
        known, lacking = await read_at_regions(self._homes, caller, outlines.AGGREGATES, silent)
        return sorted(found + known, key=lambda aggregate: aggregate.id), silent, lacking

    async def get(self, caller: Caller | None, number: int) -> Aggregate:
        return await self._calls.read(caller, await self._home(number), GET, number)

    async def change(
        self, caller: Caller | None, number: int, change: AggregateChange
    ) -> Aggregate:
        return await self._calls.write(caller, await self._home(number), CHANGE, (number, change))

    async def add_host(self, caller: Caller | None, number: int, wanted: str) -> Aggregate:
        """The aggregate's site knows only its own hosts, so its "not found" is not the answer."""
        with suppress(NotFound):
            return await self.change(caller, number, AggregateChange(add_host=wanted))
        site = (await self.get(caller, number)).site
        host = (await self._hosts.named(caller, wanted)).host
        if host.site != site:
            raise Conflict(
                f"Host {host.name} is at {host.site}, and aggregate {number} holds only hosts of "
                f"{site}. Nothing was done. Use an aggregate that was created with the "
                f"availability_zone {host.site}."
            )
        return await self.change(caller, number, AggregateChange(add_host=host.name))

    async def delete(self, caller: Caller | None, number: int) -> None:
        await self._calls.write(caller, await self._home(number), DELETE, number)

    async def _home(self, number: int) -> str:
        topology, site_number = self._homes.topology, number // NUMBERS_PER_SITE
        if site_number and topology.site_by_number(site_number) is None:
            await self._calls.learn_of_new_sites()
        site = topology.site_by_number(site_number)
        if site is None or site.retired:
            raise _not_found(number)
        return site.name


def _not_found(number: int) -> NotFound:
    return NotFound(f"Aggregate {number} could not be found.")


def _require_replayed(reader: Reader) -> None:
    if (hold := reader.last(ArchiveHold)) and hold.has_gone_back:
        require_all_known(reader, hold.site)


def _every(reader: Reader, _: None) -> list[Aggregate]:
    _require_replayed(reader)
    return reader.query(Aggregate).all()


def _existing(reader: Reader, number: int) -> Aggregate:
    _require_replayed(reader)
    aggregate = reader.get(Aggregate, number)
    if aggregate is None:
        raise _not_found(number)
    return aggregate


def _create(tx: Transaction, site: Group, name: str) -> Aggregate:
    if tx.query(Aggregate).count() >= MAX_AGGREGATES:
        raise Invalid(f"A site has at most {MAX_AGGREGATES} aggregates.")
    number = hosts.new_number(tx, site)
    return tx.add(Aggregate(id=number, name=name, site=site.name, created_at=tx.now_ms))


def _change(tx: Transaction, number: int, change: AggregateChange) -> Aggregate:
    before = _existing(tx, number)
    members = list(before.hosts)
    if change.add_host is not None:
        if change.add_host in members:
            raise Conflict(f"Aggregate {number} already has host {change.add_host}.")
        members.append(hosts.existing(tx, change.add_host).name)
    if (wanted := change.remove_host) is not None:
        leaving = [name for name in members if wanted in (name, hosts.existing(tx, name).id)]
        if not leaving:
            raise NotFound(f"Aggregate {number} has no host {wanted}.")
        members.remove(wanted if wanted in members else leaving[0])
    merged = {**before.metadata, **change.metadata}
    metadata = {key: value for key, value in merged.items() if value is not None}
    if len(metadata) > MAX_METADATA_ITEMS:
        raise Invalid(f"An aggregate has at most {MAX_METADATA_ITEMS} metadata items.")
    after = replace(before, name=change.name or before.name, hosts=tuple(members))
    after = tx.put(replace(after, metadata=metadata, updated_at=tx.now_ms))
    aggregates = tx.query(Aggregate).all()
    has_grown = len(after.hosts) > len(before.hosts) or any(change.metadata.values())
    if has_grown and sum(len(encode_record(each)) for each in aggregates) > MAX_BYTES:
        raise Invalid(f"A site's aggregates hold at most {MAX_BYTES >> 20} MiB. Nothing was done.")
    return after


def _delete(tx: Transaction, number: int) -> None:
    aggregate = _existing(tx, number)
    if aggregate.hosts:
        raise Invalid(f"Aggregate {number} is not empty. Remove its hosts first.")
    tx.delete(aggregate)
