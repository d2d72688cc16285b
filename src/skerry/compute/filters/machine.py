"""Putting together what one machine is told."""

import hashlib
from collections.abc import Iterable
from typing import NamedTuple

import msgspec

from skerry.compute.attachments.addresses.network import Network as SiteNetwork
from skerry.compute.filters.outlets import outlets_on
from skerry.compute.filters.project import ProjectFilters, Wiring
from skerry.mapper import Reader
from skerry.models import filters
from skerry.models.filters import OTHER_SITES, SHARED_DOMAIN, Filters, Outside, Segment, router_mac
from skerry.models.formats import V0_9, fleet_uses
from skerry.models.hosts import Host
from skerry.models.plans import Router
from skerry.models.ports import SHARED_OUTLET, Port
from skerry.net.topology import Group, Topology
from skerry.networks import shares
from skerry.networks.peers import map_of


def tunnel_end(reader: Reader, site: Group, name: str | None) -> str | None:
    """No host, at any site, trades tenants' packets with one that has none."""
    host = None if name in site.revoked_hosts else reader.get(Host, name or "")
    end = host and ((host.hypervisor and host.hypervisor.tunnel_address) or host.ip)
    return end if end and ":" not in end else None


class Part(NamedTuple):
    """What one project's guests on a machine need."""

    # All that it was worked out from.
    basis: tuple[object, ...]
    filters: Filters
    digest: bytes
    # By their routers' ids.
    wanted_outlets: set[str]


class MachineFilters:
    def __init__(
        self,
        reader: Reader,
        topology: Topology,
        hosts: list[str],
        site_network: SiteNetwork,
        ends: dict[str, str],
    ) -> None:
        """Its first host stands for it. `ends` are those of the site's hosts' tunnels."""
        self._reader, self._hosts, self._site_network = reader, hosts, site_network
        self._topology, self._ends = topology, ends
        self.outlets = outlets_on(reader, hosts[0])

    def part(self, project: ProjectFilters, wirings: list[Wiring], earlier: Part | None) -> Part:
        unread = self._unread(project)
        basis = project.shared, wirings, unread, self.outlets, self._site_network, self._ends
        if earlier and earlier.basis == basis:
            return earlier
        found, digest, wanted = Filters(), hashlib.sha256(), set[str]()
        ports = {key: port for wiring in wirings for key, port in wiring.ports.items()}
        found.ports.update({key: project.port(port) for key, port in ports.items()})
        keys = {key for port in ports.values() for key in port.groups}
        # A large group is not encoded again.
        for name, (group, its_digest) in project.groups(keys).items():
            found.groups[name] = group
            digest.update(name.encode() + its_digest)
        # Of a moving server's two hosts, only one may answer for its floating address.
        homed = [p for w in wirings if {*w.hosts[:1]} & {*self._hosts} for p in w.ports.values()]
        for network in dict.fromkeys(filter(None, map(project.network_of, ports.values()))):
            if (domain := project.domain(network)) in found.networks:
                continue
            joined = project.plan.networks_with(network.id)
            peers = self._peers({host for each in joined for host in project.hosts_on[each.id]})
            for each in joined:
                ways = project.far_nics(each, self._hosts)
                far = ways, project.far_sites(ways), unread, project.elsewhere(each)
                found.networks[project.vni(each)] = Segment(domain, each.mtu, peers, *far)
            if (router := project.plan.router_of(network.id)) and router.is_up:
                found.routers.update(self._routers(project, router, domain, homed))
                wanted.update([router.id] * (router.has_gateway and router.has_snat))
        digest.update(msgspec.msgpack.encode((found.ports, found.networks, found.routers)))
        return Part(basis, found, digest.digest(), wanted)

    def wanted_outlets(self, reader: Reader, parts: Iterable[Part]) -> set[str]:
        host = reader.get(Host, self._hosts[0])
        shared = {SHARED_OUTLET} if host and host.real_guests else set[str]()
        return shared.union(*(part.wanted_outlets for part in parts))

    def _routers(
        self, project: ProjectFilters, router: Router, domain: int, homed: list[Port]
    ) -> dict[int, filters.Router]:
        """Its copy, and the router of the shared outlet if it needs that."""
        host, legs = self._hosts[0], project.legs(router, self._hosts)
        outside, is_sharing = self._outside(router, homed), self._shares_outlet(router)
        found = {domain: filters.Router(router_mac(router.id, host), legs, outside, is_sharing)}
        if is_sharing:
            outside = Outside(*self._site_network, {}, self.outlets[SHARED_OUTLET])
            found[SHARED_DOMAIN] = filters.Router(router_mac(SHARED_OUTLET, host), (), outside)
        return found

    def _unread(self, project: ProjectFilters) -> tuple[str, ...]:
        """No host keeps a way to a peer that has been shut out."""
        if not (reader := self._reader).restored_at:
            return ()
        sites = filter(None, map(self._topology.find, project.unread_sites))
        unread = [site.name for site in sites if not site.is_shut_out]
        knows_peers = shares.is_confirmed(reader, shares.share_of(reader, project.project_id))
        if fleet_uses(reader, V0_9):
            knows_peers = map_of(reader, project.project_id) is not None
        if not knows_peers and unread == project.unread_sites:
            unread.append(OTHER_SITES)
        return tuple(unread)

    def _peers(self, names: set[str]) -> tuple[str, ...]:
        ends = {self._ends.get(name) for name in names - set(self._hosts)}
        return tuple(sorted(filter(None, ends)))

    def _shares_outlet(self, router: Router) -> bool:
        lacks_one = router.has_gateway and router.has_snat and router.id not in self.outlets
        return lacks_one and SHARED_OUTLET in self.outlets

    def _outside(self, router: Router, homed: list[Port]) -> Outside | None:
        if not router.has_gateway:
            return None
        floating = {
            port.floating.address: port.address
            for port in homed
            if port.floating and router.id in port.floating.needs
        }
        outlet = self.outlets.get(router.id) if router.has_snat else None
        return Outside(*self._site_network, floating, outlet) if floating or outlet else None
