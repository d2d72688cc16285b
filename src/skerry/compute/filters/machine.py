"""Putting together what one machine is told."""

import hashlib
from collections import defaultdict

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


class MachineFilters:
    def __init__(
        self,
        reader: Reader,
        topology: Topology,
        site: Group,
        hosts: list[str],
        site_network: SiteNetwork,
    ) -> None:
        """Its first host stands for it."""
        self._reader, self._hosts, self._site_network = reader, hosts, site_network
        self._topology, self._site, self._filters = topology, site, Filters()
        self._wirings: defaultdict[ProjectFilters, list[Wiring]] = defaultdict(list)
        self.outlets = outlets_on(reader, hosts[0])
        # By their routers' ids. It is whole once `finish` has run.
        host = reader.get(Host, hosts[0])
        self.wanted_outlets = {SHARED_OUTLET} if host and host.real_guests else set[str]()

    def add(self, project: ProjectFilters, wiring: Wiring) -> None:
        self._wirings[project].append(wiring)
        self._filters.ports.update({key: project.port(p) for key, p in wiring.ports.items()})

    def finish(self, barred: list[str]) -> tuple[Filters, bytes]:
        """With a digest of them and of the barred, for which a large group is not encoded again."""
        found, digest = self._filters, hashlib.sha256()
        for project, wirings in self._wirings.items():
            ports = [port for wiring in wirings for port in wiring.ports.values()]
            keys = {key for port in ports for key in port.groups}
            for name, (group, its_digest) in project.groups(keys).items():
                found.groups[name] = group
                digest.update(name.encode() + its_digest)
            # Of a moving server's two hosts, only one may answer for its floating address.
            homed = [
                p
                for w in wirings
                for p in w.ports.values()
                if w.hosts[:1] and w.hosts[0] in self._hosts
            ]
            for network in dict.fromkeys(filter(None, map(project.network_of, ports))):
                domain = project.domain(network)
                if domain in found.networks:
                    continue
                joined = project.plan.networks_with(network.id)
                peers = self._peers({host for each in joined for host in project.hosts_on(each)})
                for each in joined:
                    ways = project.far_nics(each, self._hosts)
                    far = (
                        ways,
                        project.far_sites(ways),
                        self._unread(project),
                        project.elsewhere(each),
                    )
                    found.networks[project.vni(each)] = Segment(domain, each.mtu, peers, *far)
                if (router := project.plan.router_of(network.id)) and router.is_up:
                    mac, legs = (
                        router_mac(router.id, self._hosts[0]),
                        project.legs(router, self._hosts),
                    )
                    outside, is_sharing = self._outside(router, homed), self._shares_outlet(router)
                    found.routers[domain] = filters.Router(mac, legs, outside, is_sharing)
        if any(router.shares_outlet for router in found.routers.values()):
            outside = Outside(*self._site_network, {}, self.outlets[SHARED_OUTLET])
            mac = router_mac(SHARED_OUTLET, self._hosts[0])
            found.routers[SHARED_DOMAIN] = filters.Router(mac, (), outside)
        digest.update(msgspec.msgpack.encode((found.ports, found.networks, found.routers, barred)))
        return found, digest.digest()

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
        ends = {tunnel_end(self._reader, self._site, name) for name in names - set(self._hosts)}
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
        outlet = None
        if router.has_snat:
            self.wanted_outlets.add(router.id)
            outlet = self.outlets.get(router.id)
        return Outside(*self._site_network, floating, outlet) if floating or outlet else None
