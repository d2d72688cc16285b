"""A host says whom its guests send to, and its site's leader ties it to those ports' hosts.

One round trip to the other site does it. The question carries the sender's ports and the answer the
receiver's, so that both hosts have the way, and know who is a member of which group.
"""

from collections import defaultdict
from contextlib import suppress
from functools import partial
from ipaddress import IPv4Address, IPv4Network
from itertools import product

from skerry.compute.agents.sessions import is_agent_of, require_hosts
from skerry.compute.far_ports import protocol, ties
from skerry.compute.far_ports.protocol import Offer, Wants
from skerry.compute.far_ports.publisher import Publisher
from skerry.compute.filters.protocol import WANT_ALL
from skerry.compute.site.settings import require_all_known
from skerry.mapper import Homes, Reader, Transaction, replace
from skerry.models.far_ports import EVERY_HOST, FarPage, FarSite, Tie, check_ports, ports_in
from skerry.models.formats import V0_9, fleet_uses
from skerry.models.hosts import MacBlock
from skerry.models.plans import Network, Plan
from skerry.net.channel import MALFORMED, PATIENCE_S
from skerry.net.topology import Identity
from skerry.networks import peers, shares
from skerry.networks.asking import STEP_S, pass_to_leader
from skerry.networks.peers import BlockMaps
from skerry.runtime.errors import Elsewhere, Forbidden, SkerryError

# For one project. A guest that scans its subnet holds up only its own project's first packets.
MAX_SOUGHT = 256


class Tying:
    def __init__(self, homes: Homes, maps: BlockMaps, publisher: Publisher) -> None:
        self._homes, self._maps, self._publisher = homes, maps, publisher
        # By project: each host, network and address.
        self._sought = defaultdict[str, set[tuple[str, str, str]]](set)
        homes.rpc.serve(protocol.WANT, self._want, is_agent_of(homes.site))
        homes.rpc.serve(WANT_ALL, self._want_all, homes.rpc.own_group)
        homes.rpc.serve(protocol.TIE, self._take_offer, protocol.sites)

    async def _want(self, peer: Identity, wants: Wants) -> None:
        require_hosts(peer, wants.hosts)
        self._require_leader()
        local = self._homes.local
        for vni, address in wants.addresses if fleet_uses(local, V0_9) else ():
            block = local.get(MacBlock, vni >> 8)
            plan = block and shares.enforced_copy(local, block.project_id)
            if not (block and plan):
                continue
            keys = _networks_with(plan, vni & 0xFF, address)
            for host, key in product(sorted(wants.hosts), keys):
                sought = self._sought[block.project_id]
                if len(sought) < MAX_SOUGHT and (host, key, address) not in sought:
                    sought.add((host, key, address))
                    asked = block.project_id, host, key, address
                    self._homes.runtime.spawn(self._seek(*asked), "seek a far port")

    async def _want_all(self, _: Identity, project_ids: list[str]) -> None:
        """The other sites take such a tie over as they read this one."""
        self._require_leader()

        def tie(project_id: str, tx: Transaction) -> None:
            for site in peers.holders_in(tx, project_id):
                far = tx.get(FarSite, project_id, site)
                if not ties.is_recent(far, EVERY_HOST, EVERY_HOST, tx.now_ms):
                    _store(project_id, site, EVERY_HOST, EVERY_HOST, [], tx)

        for project_id in project_ids:
            await self._homes.write_now(partial(tie, project_id))

    async def _seek(self, project_id: str, host: str, network_id: str, address: str) -> None:
        """If it fails, the guest's next packet asks again."""
        homes = self._homes
        holder = partial(peers.holder_of, homes.local, project_id, network_id)
        ask = partial(self._ask, project_id, host, network_id, address)
        try:
            if self._is_tied(project_id, host, network_id, address):
                return
            if not ((site := holder(number := int(IPv4Address(address)))) and await ask(site)):
                await self._maps.hurry(project_id)
                if (later := holder(number)) and later != site:
                    await ask(later)
        finally:
            self._sought[project_id].remove((host, network_id, address))
            if not self._sought[project_id]:
                del self._sought[project_id]

    def _is_tied(self, project_id: str, host: str, network_id: str, address: str) -> bool:
        local, now_ms = self._homes.local, int(self._homes.runtime.clock.wall() * 1000)
        for far in local.query(FarSite).where(project_id=project_id):
            for tie in (tie for tie in far.ties if far.is_heard and tie.own == host):
                page = local.get(FarPage, project_id, far.site, f"{network_id} {tie.far}")
                if page and page.revision > local.restored_at and _has(page, address):
                    return ties.is_recent(far, host, tie.far, now_ms)
        return False

    async def _ask(
        self, project_id: str, host: str, network_id: str, address: str, site: str
    ) -> bool:
        homes = self._homes
        with suppress(SkerryError, *MALFORMED):
            require_all_known(homes.local, homes.site)
            own = self._publisher.pages_of(project_id, host, network_id)
            if not (own and _is_admitted(homes, site)):
                return False
            asked = Offer(project_id, host, own), network_id, address
            if offer := await homes.rpc.call_group(site, protocol.TIE, asked, STEP_S, PATIENCE_S):
                await self._accept(project_id, site, host, offer)
                return True
        return False

    async def _take_offer(self, peer: Identity, asked: tuple[Offer, str, str]) -> Offer | None:
        homes, (offer, network_id, address) = self._homes, asked
        is_passed_on = homes.rpc.own_group(peer)
        project_id, site = offer.project_id, offer.site if is_passed_on else peer.site
        if homes.leader and not (homes.is_leader or is_passed_on):
            passed = replace(offer, site=site), network_id, address
            return await pass_to_leader(homes.rpc, homes.leader, protocol.TIE, passed, STEP_S)
        self._require_leader()
        require_all_known(await homes.sync(STEP_S), homes.site)
        if (host := self._publisher.host_with(project_id, network_id, address)) is None:
            return None
        if not _may_reach(homes.local, project_id, site, network_id):
            await self._maps.hurry(project_id)
            if not _may_reach(homes.local, project_id, site, network_id):
                raise Forbidden(f"{homes.site} has not heard that {site} shares that network.")
        await self._accept(project_id, site, host, offer)
        return Offer(project_id, host, self._publisher.pages_of(project_id, host, network_id))

    async def _accept(self, project_id: str, site: str, host: str, offer: Offer) -> None:
        pages = [p for p in offer.pages if (p.project_id, p.site) == (project_id, site)]
        for page in pages:
            check_ports(page.ports, b"")
        pages = [page for page in pages if page.host == offer.host != EVERY_HOST]
        if pages:
            await self._homes.write_now(partial(_store, project_id, site, host, offer.host, pages))

    def _require_leader(self) -> None:
        if not self._homes.is_leader:
            raise Elsewhere("This node does not lead its site.", self._homes.leader)


def _networks_with(plan: Plan, number: int, address: str) -> list[str]:
    """What that address may mean to a guest on the network with that number.

    A subnet that is not routed may overlap one that is, and the guest may be on neither.
    """
    if (own := next((each for each in plan.all(Network) if each.number == number), None)) is None:
        return []
    router = plan.router_of(own.id)
    subnets = *plan.subnets_of(own.id), *(plan.subnets_behind(router.id) if router else ())
    return sorted({s.network_id for s in subnets if IPv4Address(address) in IPv4Network(s.cidr)})


def _has(page: FarPage, address: str) -> bool:
    return any(port.way.nic.address == address for port in ports_in(page.ports))


def _is_admitted(homes: Homes, site: str) -> bool:
    group = homes.topology.find(site)
    return group is not None and not group.is_shut_out


def _may_reach(reader: Reader, project_id: str, site: str, network_id: str) -> bool:
    plan, held = shares.enforced_copy(reader, project_id), peers.holders_in(reader, project_id)
    return plan is not None and network_id in plan.reached_from(held.get(site, ()))


def _store(
    project_id: str, site: str, own: str, other: str, pages: list[FarPage], tx: Transaction
) -> None:
    """A new peer has just been heard. Whether an old one is, only a reading of it all can say."""
    if site in peers.holders_in(tx, project_id):
        new = FarSite(project_id=project_id, site=site, is_heard=bool(pages), ties=())
        far = tx.get(FarSite, project_id, site) or new
        tx.put(far, ties=ties.renewed(far.ties, Tie(own, other, tx.now_ms)))
        for page in pages:
            tx.put(page)
