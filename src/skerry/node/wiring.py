"""Builds a node's services on whatever clock, network and disk it is given."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from skerry.api import compute as compute_api
from skerry.api import console, fleet, image, volume
from skerry.api import identity as identity_api
from skerry.api import network as network_api
from skerry.api.compute.server_rows import INDEX_STYLES
from skerry.api.dated_reads import DatedReads
from skerry.api.gateway import Gateway
from skerry.api.routing import Routes
from skerry.api.services import Services
from skerry.compute.attachments.ports.serving import serve_ports
from skerry.compute.attachments.ports.told import serve_told_ports
from skerry.compute.fencing.neighbours import serve_knocks
from skerry.compute.idempotency.key_claims import serve_key_claims, serve_withdrawals
from skerry.compute.idempotency.key_life import KeyLife
from skerry.compute.launching.canvass import serve_region_room
from skerry.compute.server_groups.affinity import serve_pins
from skerry.compute.service import Compute
from skerry.compute.sets.tidying import Tidier
from skerry.compute.sets.user_data import serve_user_data
from skerry.compute.site.outlines import serve_outlines
from skerry.compute.site.settings import SERVERS, awaited_host, unheard_host
from skerry.compute.usage.told import serve_told_usage
from skerry.directory import Directory
from skerry.directory.moves.heir import serve_moves
from skerry.directory.taking_back import serve_taking_back
from skerry.directory.upgrade import keep_format
from skerry.hubs import Hosting, replica_for
from skerry.identity import Identities, Tokens
from skerry.images.readers import serve_admissions
from skerry.images.service import ImageData
from skerry.images.settling import serve_settling
from skerry.images.shelf import Shelf
from skerry.images.stock import serve_catalog
from skerry.listing import RegionListing, SiteListing, TenantFile
from skerry.listing.indexing.second_opinions import serve_second_opinions
from skerry.listing.polling.voters import Voter
from skerry.mapper import Homes, Transaction
from skerry.models.formats import V0_9, fleet_uses
from skerry.monitoring.service import Monitoring
from skerry.net.link import Network
from skerry.net.rpc import Rpc
from skerry.net.topology import Topology
from skerry.networks.home import PlanHome
from skerry.networks.service import Networks
from skerry.node.care.revoked import stop_when_revoked
from skerry.quota import RegionQuota, SiteQuota
from skerry.recovery import Deposits, serve_as_trustee
from skerry.runtime import Runtime
from skerry.runtime.disk import BootMemory, Disk
from skerry.runtime.errors import Invalid
from skerry.store import open_store
from skerry.store.interface import Store
from skerry.upgrades import convert_stored_data
from skerry.upgrades.labels import rename_at_region


@dataclass(frozen=True)
class Node:
    store: Store
    homes: Homes
    tokens: Tokens
    directory: Directory
    identity: Identities
    monitoring: Monitoring


@dataclass(frozen=True)
class SiteNode(Node):
    quota: SiteQuota
    listing: SiteListing
    compute: Compute
    api: Gateway
    shelf: Shelf
    hosting: Hosting


@dataclass(frozen=True)
class RegionNode(Node):
    quota: RegionQuota
    listing: RegionListing | None


async def start_node(
    runtime: Runtime,
    network: Network,
    disk: Disk,
    boot_memory: BootMemory,
    topology: Topology,
    signing_key: Ed25519PrivateKey,
    listen: str | None = None,
    password_cost: int = 14,
    withdrawn: str | None = None,
    before_leading: Callable[[Homes, Transaction], None] | None = None,
    on_revoked: Callable[[], None] = lambda: None,
    shelf: Shelf | None = None,
    awaits_all: bool = True,
    audit_directory: Path | None = None,
) -> SiteNode | RegionNode:
    """Start the member that the network's certificate names, listening on its `lan` address.

    `withdrawn` is the reason, if any, why its replica must take no part in its group. With no
    `shelf`, a site's node keeps images on `disk`. With no `audit_directory`, the audit trail
    stays in memory.
    """
    member = topology.member(network.identity.name)
    if member is None:
        raise Invalid(f"{network.identity.name} is not a member in the fleet map.")
    rpc = Rpc(runtime, network, topology)
    store = await open_store(runtime, rpc, disk, boot_memory, awaits_all, replica_for(rpc))
    homes = Homes(rpc, store)
    if withdrawn:
        homes.replica.withdraw(withdrawn)
    stop_when_revoked(homes, network, on_revoked)
    if before_leading:
        homes.before_leading(partial(before_leading, homes))
    keep_format(homes)
    convert_stored_data(homes)
    tokens = Tokens(homes, signing_key)
    directory = Directory(homes, tokens.copy, tokens.check)
    identity = Identities(homes, tokens, directory.editor, password_cost)
    serve_taking_back(homes)
    serve_catalog(homes)
    monitoring = Monitoring(homes, tokens, audit_directory)
    shared = (store, homes, tokens, directory, identity, monitoring)
    node: SiteNode | RegionNode
    voter = Voter(rpc, lambda: fleet_uses(homes.local, V0_9))
    if network.identity.role == "region":
        index = None
        if member.keeps_index:
            index = RegionListing(homes, tokens, voter, disk, INDEX_STYLES)
        else:
            TenantFile(rpc, disk)
        serve_second_opinions(rpc)
        deposits = Deposits(homes)
        serve_moves(homes, tokens.copy, deposits)
        serve_pins(homes, tokens, deposits)
        serve_region_room(homes)
        serve_knocks(homes)
        serve_key_claims(homes, deposits)
        rename_at_region(homes, PlanHome(homes, tokens, deposits))
        serve_user_data(homes, tokens, deposits)
        Tidier(homes)
        KeyLife(homes)
        serve_outlines(homes, tokens)
        serve_settling(homes)
        serve_admissions(homes, tokens)
        serve_told_usage(homes, tokens)
        serve_told_ports(homes, tokens)
        node = RegionNode(*shared, RegionQuota(homes, tokens, deposits), index)
    else:
        serve_as_trustee(homes)
        hosting = Hosting(rpc, disk, boot_memory)
        shelf = shelf or Shelf(disk)
        site = _site_services(homes, tokens, directory, identity, monitoring, disk, shelf)
        api = _gateway(site)
        node = SiteNode(*shared, site.quota, site.listing, site.compute, api, shelf, hosting)
    await rpc.listen(listen or member.lan)
    return node


def start_worker_services(homes: Homes) -> tuple[Services, Gateway]:
    """A site node's services once more, in one of its API workers."""
    tokens = Tokens(homes, None)
    directory = Directory(homes, tokens.copy, tokens.check)
    identity = Identities(homes, tokens, directory.editor)
    services = _site_services(homes, tokens, directory, identity, Monitoring(homes, tokens))
    return services, _gateway(services)


def _site_services(
    homes: Homes,
    tokens: Tokens,
    directory: Directory,
    identity: Identities,
    monitoring: Monitoring,
    disk: Disk | None = None,
    shelf: Shelf | None = None,
) -> Services:
    quota = SiteQuota(
        homes,
        tokens,
        knows_its_use=lambda: not unheard_host(homes.local, homes.site),
        is_in_doubt=lambda tx: awaited_host(tx, homes.site) is not None,
    )
    listing = SiteListing(homes, tokens, disk, SERVERS.is_pending)
    identity.sign_in.earliest_now = listing.fleet_time.earliest
    compute = Compute(homes, tokens, directory, quota, listing)
    image_data = ImageData(homes, tokens, directory, shelf)
    serve_withdrawals(homes)
    serve_ports(homes, tokens, compute.sessions.gate)
    networks = Networks(homes, tokens)
    return Services(
        homes,
        tokens,
        directory,
        identity,
        quota,
        listing,
        compute,
        monitoring,
        image_data,
        networks,
    )


def _gateway(services: Services) -> Gateway:
    routes = Routes(DatedReads(services))
    for package in (identity_api, image, compute_api, network_api, volume, fleet, console):
        package.add_routes(routes, services)
    return Gateway(services.homes, services.tokens, routes, services.monitoring)
