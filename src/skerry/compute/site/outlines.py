"""Each site's network and aggregates, as its region last heard of them.

A list of subnets then need not ask every site, and a cut site's aggregates do not read as absent.
"""

import asyncio
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import suppress
from functools import partial
from typing import TypeVar

import msgspec

from skerry.compute.attachments.addresses.network import Network, network_of
from skerry.compute.restores.own_network import recover_own_network, serve_own_networks
from skerry.compute.restores.region_witness import serve_site_revisions
from skerry.compute.site.admin_calls import AdminGate, Signed, admin_procedure
from skerry.compute.site.rosters import keep_roster_told, on_new_region, serve_rosters
from skerry.compute.site.settings import settings_of
from skerry.identity import Tokens
from skerry.mapper import Homes, Procedure, Reader, Transaction, encode_record, replace
from skerry.models.hosts import Aggregate, KnownAggregate, KnownNetwork, SiteSettings
from skerry.models.networks import WantedNetwork
from skerry.models.restores import HeardRestore
from skerry.net.rpc import nodes_and_operators
from skerry.net.topology import group_of
from skerry.recovery import Resource, recover
from skerry.runtime.backoff import Backoff
from skerry.runtime.batches import until_full
from skerry.runtime.errors import (
    OutcomeUnknown,
    SkerryError,
    Unavailable,
)

T = TypeVar("T")

TIMEOUT_S = 2.0
HEARD_WITHIN_S = 4.0
FIRST_RETRY_S, LAST_RETRY_S = 0.2, 10.0
# In case the region lost it in some way that it does not know of.
REPEAT_S = 600.0
_OUTLINES = Resource("networks and aggregates")


class Outline(msgspec.Struct, frozen=True):
    network: Network
    # Of every aggregate, by its id.
    revisions: dict[int, int]
    # Some that the region lacks.
    aggregates: list[Aggregate]
    # The network that the site is about to take.
    wanted: str | None = None
    network_at: int = 0
    name_servers: tuple[str, ...] = ()


# Returns the revisions that the region then holds.
TELL: Procedure[Outline, dict[int, int]] = Procedure("outlines.tell", Outline, dict[int, int])
# A restored region asks for it, with the revision of its restore.
TELL_AGAIN: Procedure[int, None] = Procedure("outlines.tell_again", int, None)
# Each site's network, its gateway, and then any name servers.
Described = tuple[str, ...]
NETWORKS: Procedure[None, dict[str, Described]] = Procedure(
    "outlines.networks", None, dict[str, Described]
)
# Each site's network, and any that it wants. It lacks the sites that are unheard since a restore.
HELD: Procedure[None, dict[str, list[str]]] = Procedure("outlines.held", None, dict[str, list[str]])
# Takes a site and a name. It needs no token, as one that a cut site gave is good only there.
HAS_AGGREGATE: Procedure[tuple[str, str], bool] = Procedure(
    "outlines.has_aggregate", tuple[str, str], bool
)
# Whether the site's leader knows its region to list that id under that name. It writes nothing, but
# only a write is sure to reach the leader.
IS_HEARD: Procedure[tuple[int, str], bool] = Procedure("outlines.is_heard", tuple[int, str], bool)
AGGREGATES: Procedure[Signed[list[str]], list[Aggregate]] = admin_procedure(
    "outlines.aggregates", list[str], list[Aggregate]
)


def serve_outlines(homes: Homes, tokens: Tokens) -> None:
    """For region nodes."""
    homes.serve_write(TELL, _store, lambda peer: peer.role == "site")
    homes.serve_read(NETWORKS, _networks, nodes_and_operators)
    homes.serve_read(HELD, _held, nodes_and_operators)
    homes.serve_read(HAS_AGGREGATE, _has_aggregate, lambda peer: peer.role == "site")
    gate = AdminGate(homes, tokens)
    gate.read(AGGREGATES, partial(_aggregates_if_heard, homes))
    serve_rosters(homes, gate)
    recover(homes, _OUTLINES, partial(_own_sites, homes), partial(_ask_again, homes))
    serve_site_revisions(homes)
    serve_own_networks(homes)


def _own_sites(homes: Homes, _: Reader) -> list[str]:
    return [site.name for site in homes.topology.enrolled_sites() if site.region == homes.group]


async def _ask_again(homes: Homes, site: str) -> AsyncIterator[list[None]]:
    """The site then sends its share by itself, in turn with its changes."""
    await homes.write(site, TELL_AGAIN, homes.local.restored_at, TIMEOUT_S)
    yield []


def _note_restore(tx: Transaction, restored_at: int) -> None:
    tx.put(HeardRestore(region=group_of(tx.peer.name), restored_at=restored_at))


def _store(tx: Transaction, outline: Outline) -> dict[int, int]:
    site, known = tx.peer.site, tx.get(KnownNetwork, tx.peer.site)
    cidr, gateway = outline.network
    told = KnownNetwork(
        site=site, cidr=cidr, gateway=gateway, wanted=outline.wanted, changed_at=outline.network_at
    )
    told = replace(told, name_servers=outline.name_servers)
    if known and known.changed_at > told.changed_at:
        told = replace(known, revision=0)  # The site was restored, and has yet to ask for this.
    if known is None or known.revision <= tx.restored_at or replace(known, revision=0) != told:
        tx.put(told)
    held = {}
    for row in tx.query(KnownAggregate).where(site=site).all():
        if row.id in outline.revisions:
            held[row.id] = row.aggregate.revision
        else:
            tx.delete(row)
    for aggregate in outline.aggregates:
        tx.put(KnownAggregate(site=site, id=aggregate.id, aggregate=aggregate))
        held[aggregate.id] = aggregate.revision
    return held


def _networks(reader: Reader, _: None) -> dict[str, Described]:
    return {r.site: (r.cidr, r.gateway, *r.name_servers) for r in reader.query(KnownNetwork)}


def _held(reader: Reader, _: None) -> dict[str, list[str]]:
    heard = (row for row in reader.query(KnownNetwork) if row.revision > reader.restored_at)
    return {row.site: list(filter(None, (row.cidr, row.wanted))) for row in heard}


def _aggregates(reader: Reader, sites: list[str]) -> list[Aggregate]:
    known = reader.query(KnownAggregate)
    return [row.aggregate for site in sites for row in known.where(site=site)]


def _aggregates_if_heard(homes: Homes, reader: Reader, sites: list[str]) -> list[Aggregate]:
    """A site that joined this region while it was cut off has told it nothing."""
    for site in sites if homes.topology.slots.moves else ():
        if not reader.row(KnownNetwork, site):
            raise Unavailable(f"{homes.group} has never heard from {site}.")
    return _aggregates(reader, sites)


def _has_aggregate(reader: Reader, named: tuple[str, str]) -> bool:
    site, name = named
    return any(each.name == name for each in _aggregates(reader, [site]))


class Outliner:
    """For site nodes. The leader keeps its region's copy current."""

    def __init__(self, homes: Homes) -> None:
        self._homes, self._changed = homes, asyncio.Event()
        self._is_in_doubt = False
        self._heard: set[tuple[int, str]] = set()
        homes.while_leading(self._run)
        keep_roster_told(homes)
        recover_own_network(homes)
        homes.serve_write(
            IS_HEARD, lambda _, named: named in self._heard, lambda peer: peer.role == "site"
        )
        homes.serve_write(TELL_AGAIN, _note_restore, lambda peer: peer.role == "region")
        if not homes.is_worker:
            homes.watch(Aggregate, lambda _: self._changed.set())
            homes.watch(SiteSettings, lambda _: self._changed.set())
            homes.watch(WantedNetwork, lambda _: self._changed.set())
            homes.watch(HeardRestore, lambda _: self._hear_of_restore())
            on_new_region(homes, self._hear_of_restore)

    def _hear_of_restore(self) -> None:
        self._is_in_doubt = True
        self._changed.set()

    async def _run(self) -> None:
        homes = self._homes
        backoff = Backoff(homes.runtime.random, FIRST_RETRY_S, LAST_RETRY_S)
        told, held = None, dict[int, int]()
        self._heard = set()
        while True:
            self._changed.clear()
            if self._is_in_doubt:
                told, self._is_in_doubt = None, False
            site, aggregates = homes.topology.group(homes.site), homes.local.query(Aggregate).all()
            settings = settings_of(homes.local, site.name)
            network = network_of(settings, site.number)
            change = homes.local.get(WantedNetwork, site.name)
            wanted = change.cidr if change else None
            revisions = {aggregate.id: aggregate.revision for aggregate in aggregates}
            self._heard = {
                (each.id, each.name)
                for each in aggregates
                if held.get(each.id) == each.revision or (each.id, each.name) in self._heard
            }
            if (told, held) == ((network, wanted, settings.name_servers), revisions):
                try:
                    async with asyncio.timeout(REPEAT_S):
                        await self._changed.wait()
                except TimeoutError:
                    told = None
                continue
            lacking = (each for each in aggregates if held.get(each.id) != each.revision)
            some = list(until_full(lacking, lambda each: len(encode_record(each))))
            outline = Outline(
                network, revisions, some, wanted, settings.network_at, settings.name_servers
            )
            try:
                held = await homes.write(site.region, TELL, outline)
            except SkerryError:
                told = None
                await backoff.pause()
            else:
                told = network, wanted, settings.name_servers
                backoff.reset()


async def known_networks(homes: Homes) -> dict[str, Described]:
    return await _as_heard(homes, NETWORKS, lambda default: default)


async def held_networks(homes: Homes) -> dict[str, list[str]]:
    """Each other site's network, and any that it is about to take."""
    return await _as_heard(homes, HELD, lambda default: [default.cidr])


async def is_held(homes: Homes, site: str, cidr: str) -> bool:
    """Whether its region soon says that the site has or wants that network."""
    region = homes.topology.group(site).region
    with suppress(TimeoutError):
        async with asyncio.timeout(HEARD_WITHIN_S):
            while True:
                with suppress(SkerryError):
                    if cidr in (await homes.read(region, HELD, None, TIMEOUT_S)).get(site, ()):
                        return True
                await asyncio.sleep(FIRST_RETRY_S / 2)
    return False


async def _as_heard(
    homes: Homes, procedure: Procedure[None, dict[str, T]], of_unbuilt: Callable[[Network], T]
) -> dict[str, T]:
    """It lacks the sites that have served, and whose region is silent or has not heard of them."""
    topology, found = homes.topology, dict[str, T]()

    async def ask(region: str) -> None:
        with suppress(SkerryError):
            told = await homes.read(region, procedure, None, TIMEOUT_S)
            found.update((s.name, told[s.name]) for s in sites[region] if s.name in told)

    sites = defaultdict(list)
    for site in topology.sites():
        if not topology.may_have_served(site):
            found[site.name] = of_unbuilt(network_of(SiteSettings(site=site.name), site.number))
        elif site.name != homes.site:
            sites[site.region].append(site)
    await asyncio.gather(*map(ask, sites))
    return found


async def is_heard(homes: Homes, aggregate: Aggregate) -> bool:
    """Whether its region is known to list its name."""
    with suppress(SkerryError):
        named = aggregate.id, aggregate.name
        return await homes.write(aggregate.site, IS_HEARD, named, TIMEOUT_S)
    return False


async def named(homes: Homes, site: str, change: Callable[[], Awaitable[Aggregate]]) -> Aggregate:
    """Makes a change that names an aggregate. Once that is confirmed, other sites list it."""
    region = homes.topology.group(site).region
    try:
        await homes.read(region, HAS_AGGREGATE, (site, ""), TIMEOUT_S)
    except Unavailable as error:
        raise Unavailable(
            f"An aggregate of {site} is named only if its region can be told, and {error}"
        ) from None
    aggregate = await change()
    try:
        async with asyncio.timeout(HEARD_WITHIN_S):
            while True:
                with suppress(SkerryError):
                    if await homes.read(region, HAS_AGGREGATE, (site, aggregate.name), TIMEOUT_S):
                        break
                await asyncio.sleep(FIRST_RETRY_S)
            # This site must know that too, or in a cut it would refuse to confirm the name again.
            while site == homes.site and not await is_heard(homes, aggregate):
                await asyncio.sleep(FIRST_RETRY_S / 10)
    except TimeoutError:
        raise OutcomeUnknown(
            f"{site} has the aggregate, but other sites may not list it until {region} hears of it."
        ) from None
    return aggregate
