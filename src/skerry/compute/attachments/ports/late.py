"""A launch that lacks only an address or a far port is accepted, and its host is told afterwards.

So it waits for no region. It is done only while the NIC is all but sure to come
(journal/design/late-addresses.md, moved-ports.md).
"""

import asyncio
from contextlib import suppress
from functools import partial

import msgspec

from skerry.compute import attachments, claims
from skerry.compute.attachments.interface import SiteFacts
from skerry.compute.attachments.ports import changes, making, orders, promises, rows
from skerry.compute.orders import LaunchOrder
from skerry.compute.site.settings import reconciled_settings, require_all_known
from skerry.compute.steps.boot import CREATING
from skerry.compute.steps.stage import guest_of, in_error
from skerry.directory import project_region
from skerry.identity import Tokens
from skerry.mapper import Homes, RecordChange, Transaction, replace
from skerry.models.formats import V0_9, fleet_uses
from skerry.models.hosts import Host
from skerry.models.ports import LateNic, PortRow
from skerry.models.servers import Server
from skerry.networks import edits, protocol, remains, shares
from skerry.networks.asking import STEP_S, may_reach
from skerry.networks.blocks.grants import ROOMY
from skerry.networks.protocol import Lack, Readiness
from skerry.runtime.backoff import Backoff
from skerry.runtime.errands import TIMEOUT_S
from skerry.runtime.errors import OutcomeUnknown, Overloaded, Refused, SkerryError, Unavailable

GIVE_UP_AFTER_S = 300.0


class LateNics:
    def __init__(self, homes: Homes, tokens: Tokens) -> None:
        self._homes, self._tokens, self._busy = homes, tokens, set[str]()
        self._site_number = homes.topology.group(homes.site).number
        if not homes.is_worker:
            homes.watch(LateNic, self._note)
            homes.while_leading(self._take_over)

    def may_wait(
        self, tx: Transaction, site: SiteFacts, order: LaunchOrder, host: Host, refusal: Unavailable
    ) -> bool:
        readiness = refusal.details.get("readiness", {})
        if not (isinstance(readiness.get("needs_room_for"), dict) and len(order.nics) == 1):
            return False
        nic, project_id = order.nics[0], readiness["project_id"]
        names, share = shares.names_in(tx, project_id), shares.share_of(tx, project_id)
        if nic.address or share.spent or not remains.is_roomy(names, nic.network_id):
            return False
        needs_outlet = host.real_guests and names.has_routers
        if needs_outlet and len(making.site_addresses(tx, site, count=ROOMY)) < ROOMY:
            return False
        return self._may_reach_region(project_id) and fleet_uses(tx, V0_9)

    def _may_reach_region(self, project_id: str) -> bool:
        return may_reach(self._homes.rpc, project_region(self._homes.topology, project_id))

    def add(self, tx: Transaction, server: Server, order: LaunchOrder, token: str) -> None:
        assert order.known is not None
        promised, site = order.known.promised, self._homes.site
        if set(promised.values()) - {site} and not self._may_reach_region(server.project_id):
            raise Unavailable(
                f"{site} cannot reach the project's region, so no port can move there. "
                "Nothing was created."
            )
        for port_id in promised:
            promises.make(tx, port_id, server.request_id, server.id)
            shares.join(tx, server.project_id, for_ports=True)
        late = LateNic(
            server_id=server.id,
            project_id=server.project_id,
            nics={
                n: nic
                for n, nic in enumerate(order.nics)
                if nic.port_id in promised or not promised
            },
            version=order.known.version,
            token=self._tokens.seal(token),
            request_id=server.request_id,
            promised=promised,
        )
        tx.add(late)

    def _note(self, changes: list[RecordChange[LateNic]] | None) -> None:
        for change in changes if changes and self._homes.is_leader else ():
            self._begin(change.after)

    async def _take_over(self) -> None:
        for late in self._homes.local.query(LateNic).all():
            self._begin(late)

    def _begin(self, late: LateNic | None) -> None:
        if late and late.server_id not in self._busy:
            self._busy.add(late.server_id)
            self._homes.runtime.keep("give a server its address", self._see_to, late)

    async def _see_to(self, late: LateNic) -> None:
        homes, now = self._homes, self._homes.runtime.clock.monotonic
        ends_at, backoff = now() + GIVE_UP_AFTER_S, Backoff(homes.runtime.random, 0.05, 2.0)
        lack = None if late.promised else Lack(late.nics[0].network_id)
        readiness, places = Readiness(late.project_id, True, lack), dict(late.promised)
        while homes.is_leader and homes.local.row(LateNic, late.server_id):
            try:
                await self._try(late, readiness, places)
            except SkerryError as error:
                if lack and (needed := error.details.get("readiness")):
                    readiness = msgspec.convert(needed, Readiness)
                may_pass = isinstance(error, Unavailable | Overloaded | OutcomeUnknown)
                if not may_pass or now() > ends_at:
                    with suppress(SkerryError):
                        await homes.write_now(partial(self._finish, late, error.message))
                await backoff.pause()
        self._busy.remove(late.server_id)

    async def _try(self, late: LateNic, readiness: Readiness, places: dict[str, str]) -> None:
        homes = self._homes
        if (token := self._tokens.recall(late.token)) is None:
            raise Refused("Its site's nodes have had new keys since the launch.")
        away = [port_id for port_id in places if not homes.local.row(PortRow, port_id)]
        pulls = (self._pull(token, late, port_id, places) for port_id in away)
        failures = list(filter(None, await asyncio.gather(*pulls, return_exceptions=True)))
        asked = token, readiness, TIMEOUT_S
        # Also after a failure, as the port may have left a silent site.
        if not places or not all(homes.local.row(PortRow, port_id) for port_id in away):
            lack = await homes.rpc.call_group(homes.site, protocol.PREPARE, asked, TIMEOUT_S)
            if lack and homes.local.row(Server, late.server_id):
                raise Unavailable(lack)
        if away := [port_id for port_id in away if not homes.local.row(PortRow, port_id)]:
            stays = Unavailable(f"Port {away[0]} could not leave {places[away[0]]}.")
            raise failures[0] if failures else stays
        await homes.write_now(partial(self._finish, late, ""))

    async def _pull(self, token: str, late: LateNic, port_id: str, places: dict[str, str]) -> None:
        """It returns once both sites have heard the region's decision."""
        homes, site = self._homes, places[port_id]
        if site != homes.site:
            with suppress(Unavailable):  # It is frozen already, or has left.
                order = orders.MovePort(port_id, homes.site, late.request_id)
                await homes.write(site, orders.CHANGE, (token, order), STEP_S)
        found = await homes.read(site, orders.PORTS, orders.Scan(token, ids=(port_id,)), STEP_S)
        if not (found.ports or found.trails or site == homes.site):
            raise edits.not_found("port", port_id)
        for trail in found.trails:
            places[port_id] = trail.site
            if trail.site == homes.site:
                heard = late.project_id, trail.version
                await homes.rpc.call_group(homes.site, protocol.HEAR_MOVES, heard, STEP_S)

    def _finish(self, late: LateNic, failure: str, tx: Transaction) -> None:
        """A restore may bring back the row of a server that a host has built since."""
        site = SiteFacts(self._site_number, reconciled_settings(tx, self._homes.site))
        if late.revision < tx.restored_at:
            require_all_known(tx, self._homes.site)
        server = tx.get(Server, late.server_id)
        is_due = tx.row(LateNic, late.server_id) and server and server.task == CREATING.task
        tx.delete(late)
        for port_id in late.promised:
            promises.end(tx, port_id, late.request_id)
        if not (is_due and server and server.host):
            return
        if (claim := claims.claim_on(tx, server.host, server.id)).guest:
            return
        if claims.host_named(tx, server.host).fenced:
            failure = "Its host was fenced meanwhile."
        if failure:
            claims.release(tx, claim)
            server = replace(attachments.release(tx, server), host=None)
            server = in_error(tx, server, f"It could not be given its port or address. {failure}")
        else:
            for place, nic in sorted(late.nics.items()):
                server = changes.attach(tx, site, server, nic, late.version, is_late=True)
                *others, new = server.ports
                server = replace(server, ports=(*others[:place], new, *others[place:]))
            claims.instruct(tx, claim, guest_of(server, CREATING.operation, "running"))
        rows.save_server(tx, server)
