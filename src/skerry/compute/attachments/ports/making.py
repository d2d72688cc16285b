"""Working out a new port: whether its network can have it here, and its addresses."""

import socket
from collections.abc import Iterator, Sequence
from ipaddress import IPv4Address
from itertools import chain, islice, starmap

from skerry.compute.attachments.addresses import claim_mac_block
from skerry.compute.attachments.addresses.network import check_free, find_free, network_of
from skerry.compute.attachments.interface import SiteFacts
from skerry.mapper import Transaction, replace
from skerry.models.filters import mac_of, tenant_mac
from skerry.models.plans import Network, Plan, Spans
from skerry.models.ports import NicOrder, Port, PortRow
from skerry.models.servers import new_id
from skerry.networks import edits, ids, remains, shares, subnets
from skerry.networks.blocks import holding
from skerry.networks.blocks.seeking import none_free
from skerry.networks.protocol import Lack, Readiness
from skerry.runtime.errors import Invalid, Refused

RANDOM_DRAWS = 16


def draft_ports(
    tx: Transaction, site: SiteFacts, project_id: str, plan: Plan, nic: NicOrder, count: int = 1
) -> list[Port]:
    """That many, or as many as there are addresses for. It writes nothing."""
    if nic.network_id == ids.site_network_id(site.number):
        port = Port(id="", network_id=nic.network_id, mac="")
        if nic.subnet_id not in ("", subnet_id := ids.site_subnet_id(site.number)):
            raise _not_on_network(nic)
        found = site_addresses(tx, site, nic.address, count)
        drafts = [replace(port, subnet_id=subnet_id, address=address) for address in found]
    else:
        drafts = list(islice(_on_own_network(tx, project_id, plan, nic, count), count))
    return [replace(draft, id=new_id(site.number, tx.now_ms, tx.random)) for draft in drafts]


def site_addresses(tx: Transaction, site: SiteFacts, wanted: str = "", count: int = 1) -> list[str]:
    cidr = network_of(site.settings, site.number).cidr
    return [check_free(tx, cidr, wanted)] if wanted else find_free(tx, cidr, count)


def finished(tx: Transaction, project_id: str, draft: Port) -> Port:
    """With its project's block of MAC addresses, which also numbers the project's tunnels."""
    step = claim_mac_block(tx, project_id)
    return replace(draft, mac=draft.mac or mac_of(draft.address, project_id, step), mac_step=step)


def plan_for(tx: Transaction, project_id: str, nics: Sequence[NicOrder], version: int) -> Plan:
    """For those NICs it is as good as `version`, which is the one that their endpoint knows.

    A port keeps what it is made with, so it must not miss an edit. But other edits hold nothing up,
    as a cut site may never get them. A site that has yet to join asks for its first addresses too.
    """
    if not shares.is_confirmed(tx, shares.share_of(tx, project_id), for_ports=True):
        own = shares.names_in(tx, project_id).networks
        for nic in (
            nic for nic in nics if nic.network_id in own and not (nic.subnet_id or nic.address)
        ):
            raise _lacking(project_id, Lack(nic.network_id))
    plan = shares.confirmed_copy(tx, project_id, for_ports=True)
    if plan.version < version and (network_ids := _own_networks(tx, project_id, nics)):
        names = shares.names_in(tx, project_id)
        if names.sequence < version or not remains.gives_same_ports(plan, names, network_ids):
            raise shares.unready(Readiness(project_id))
    return plan


def _own_networks(tx: Transaction, project_id: str, nics: Sequence[NicOrder]) -> list[str]:
    named = ((tx.get(PortRow, nic.port_id) or nic).network_id for nic in nics)
    return [each for each in named if each.startswith(ids.prefix_of(project_id))]


def too_few(site: SiteFacts, project_id: str, lack: Lack) -> Refused:
    is_the_sites = lack.network_id == ids.site_network_id(site.number)
    return none_free(lack) if is_the_sites else _lacking(project_id, lack)


def require_open(project_id: str, plan: Plan, *item_ids: str) -> None:
    """A deletion may yet fail, so the request is tried again until the region has decided."""
    for item_id in item_ids:
        if item_id in plan.closing:
            message = f"{item_id.partition(' ')[0]} is being deleted. Nothing was done."
            raise shares.unready(Readiness(project_id), message)


def _lacking(project_id: str, lack: Lack) -> Refused:
    message = "Other requests took the addresses that this site was granted. Nothing was done."
    return shares.unready(Readiness(project_id, for_ports=True, needs_room_for=lack), message)


def _on_own_network(
    tx: Transaction, project_id: str, plan: Plan, nic: NicOrder, count: int
) -> Iterator[Port]:
    def unless_stale(refusal: Invalid) -> Exception:
        return shares.unready(Readiness(project_id), refusal.message, Invalid, tries=1)

    if (network := plan.find(Network, nic.network_id)) is None:
        raise unless_stale(Invalid(f"There is no network {nic.network_id}."))
    require_open(project_id, plan, network.id)
    port = Port(id="", network_id=network.id, mac="", names={network.id: network.name})
    port = replace(port, has_security=network.has_security)
    choices = [each for each in plan.subnets_of(network.id) if nic.subnet_id in ("", each.id)]
    if nic.address:
        wanted = int(subnets.parse_address(nic.address))
        choices = [each for each in choices if wanted in subnets.hosts_of(each.cidr)]
    if not choices and (nic.subnet_id or nic.address):
        raise unless_stale(_not_on_network(nic))
    share, lack = shares.share_of(tx, project_id), Lack(network.id, nic.subnet_id, nic.address)
    if not choices and network.id not in share.blocks:
        raise _lacking(project_id, lack)
    if not choices:
        yield replace(port, mac=tenant_mac(0, tx.random.getrandbits(32)))
    for subnet in choices:
        require_open(project_id, plan, need := edits.gateway_use(subnet))
        if nic.address and (nic.address == subnet.gateway or _is_taken(tx, network.id, wanted)):
            raise none_free(lack)
        held = holding.held_for(share, plan, replace(lack, subnet_id=subnet.id))
        if nic.address and not held:
            raise _lacking(project_id, lack)
        for number in _free_numbers(tx, network.id, held, count):
            address, mac = socket.inet_ntoa(number.to_bytes(4)), tenant_mac(network.number, number)
            yield replace(port, subnet_id=subnet.id, address=address, mac=mac, needs=(need,))


def _not_on_network(nic: NicOrder) -> Invalid:
    wanted = " in ".join(filter(None, (nic.address, nic.subnet_id and f"subnet {nic.subnet_id}")))
    return Invalid(f"Network {nic.network_id} cannot give a port {wanted}. Nothing was done.")


def _free_numbers(tx: Transaction, network_id: str, held: Spans, count: int) -> Iterator[int]:
    """At random, so that a freed address is rarely reused soon, until that finds too few."""
    runs, given = list(starmap(range, held)), set[int]()
    chosen = tx.random.choices(runs, list(map(len, runs)), k=RANDOM_DRAWS + count) if runs else []
    drawn = (n for n in map(tx.random.choice, chosen) if not _is_taken(tx, network_id, n))
    gaps = chain.from_iterable(starmap(range, holding.idle_runs(tx, network_id, held)))
    for number in chain(drawn, gaps):
        if number not in given:
            given.add(number)
            yield number


def _is_taken(tx: Transaction, network_id: str, number: int) -> bool:
    return bool(tx.query(PortRow).where(network_id=network_id, number=number).count())


def port_at(tx: Transaction, network_id: str, address: str) -> PortRow | None:
    return tx.query(PortRow).where(network_id=network_id, number=int(IPv4Address(address))).first()
