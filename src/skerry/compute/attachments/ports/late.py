"""A launch that lacks only an address is accepted, and its host is told to build it afterwards.

So a site's first launch on a network does not wait for the project's region. It is done only while
the address is all but sure to come (journal/design/late-addresses.md).
"""

from contextlib import suppress
from functools import partial

import msgspec

from skerry.compute import attachments, claims
from skerry.compute.attachments.interface import SiteFacts
from skerry.compute.attachments.ports import changes, making, rows
from skerry.compute.orders import LaunchOrder
from skerry.compute.site.settings import reconciled_settings, require_all_known
from skerry.compute.steps.boot import CREATING
from skerry.compute.steps.stage import guest_of, in_error
from skerry.directory import project_region
from skerry.identity import Tokens
from skerry.mapper import Homes, RecordChange, Transaction, replace
from skerry.models.formats import V0_9, fleet_uses
from skerry.models.hosts import Host
from skerry.models.ports import LateNic
from skerry.models.servers import Server
from skerry.networks import protocol, remains, shares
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
        nic, project_id, rpc = order.nics[0], readiness["project_id"], self._homes.rpc
        names, share = shares.names_in(tx, project_id), shares.share_of(tx, project_id)
        if nic.address or share.spent or not remains.is_roomy(names, nic.network_id):
            return False
        needs_outlet = host.real_guests and names.has_routers
        if needs_outlet and len(making.site_addresses(tx, site, count=ROOMY)) < ROOMY:
            return False
        region = project_region(self._homes.topology, project_id)
        is_cut = rpc.is_majority(region, rpc.is_down) or rpc.is_out_of_reach(region)
        return not is_cut and fleet_uses(tx, V0_9)

    def add(self, tx: Transaction, server: Server, order: LaunchOrder, token: str) -> None:
        assert order.known is not None
        late = LateNic(
            server_id=server.id,
            project_id=server.project_id,
            nic=order.nics[0],
            version=order.known.version,
            token=self._tokens.seal(token),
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
        readiness = Readiness(late.project_id, True, Lack(late.nic.network_id))
        while homes.is_leader and homes.local.row(LateNic, late.server_id):
            try:
                await self._try(late, readiness)
            except SkerryError as error:
                if needed := error.details.get("readiness"):
                    readiness = msgspec.convert(needed, Readiness)
                may_pass = isinstance(error, Unavailable | Overloaded | OutcomeUnknown)
                if not may_pass or now() > ends_at:
                    with suppress(SkerryError):
                        await homes.write_now(partial(self._finish, late, error.message))
                await backoff.pause()
        self._busy.remove(late.server_id)

    async def _try(self, late: LateNic, readiness: Readiness) -> None:
        homes = self._homes
        if (token := self._tokens.recall(late.token)) is None:
            raise Refused("Its site's nodes have had new keys since the launch.")
        asked = token, readiness, TIMEOUT_S
        lack = await homes.rpc.call_group(homes.site, protocol.PREPARE, asked, TIMEOUT_S)
        if lack and homes.local.row(Server, late.server_id):
            raise Unavailable(lack)
        await homes.write_now(partial(self._finish, late, ""))

    def _finish(self, late: LateNic, failure: str, tx: Transaction) -> None:
        """A restore may bring back the row of a server that a host has built since."""
        site = SiteFacts(self._site_number, reconciled_settings(tx, self._homes.site))
        if late.revision < tx.restored_at:
            require_all_known(tx, self._homes.site)
        server = tx.get(Server, late.server_id)
        is_due = tx.row(LateNic, late.server_id) and server and server.task == CREATING.task
        tx.delete(late)
        if not (is_due and server and server.host):
            return
        if (claim := claims.claim_on(tx, server.host, server.id)).guest:
            return
        if claims.host_named(tx, server.host).fenced:
            failure = "Its host was fenced meanwhile."
        if failure:
            claims.release(tx, claim)
            server = replace(attachments.release(tx, server), host=None)
            server = in_error(tx, server, f"It could not be given an address. {failure}")
        else:
            server = changes.attach(tx, site, server, late.nic, late.version)
            claims.instruct(tx, claim, guest_of(server, CREATING.operation, "running"))
        rows.save_server(tx, server)
