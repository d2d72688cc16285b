"""What steps draw on at their site: quota, and room on hosts."""

from contextlib import suppress

from skerry.compute import claims
from skerry.compute.attachments import volumes
from skerry.compute.attachments.ports import ways_out
from skerry.compute.launching.placement import Need, Scheduler
from skerry.compute.restores.strays import Strays
from skerry.mapper import Transaction
from skerry.models.hosts import Host
from skerry.models.servers import Server, ServerFlavor, Shape
from skerry.quota import SiteQuota
from skerry.runtime.errors import Conflict, NoCapacity, Unavailable
from skerry.runtime.release import V0_9

# A server whose own image, flavor or disk is at fault gets this many tries. A broken host takes
# only a small part of one, so that a server which fails everywhere does not visit a whole site.
MAX_TRIES, MAX_HOSTS_TRIED = 3, 12


class Books:
    def __init__(self, quota: SiteQuota, scheduler: Scheduler) -> None:
        self.quota, self.scheduler, self.strays = quota, scheduler, Strays(quota)

    def host_for(self, tx: Transaction, server: Server, need: Need) -> Host:
        """While the site's network is full, it prefers one where the server has a way out."""
        if server.volumes:
            volumes.require_can_follow(tx, server)
            old = tuple(host.name for host in tx.query(Host) if host.format < V0_9)
            need = need._replace(avoid=need.avoid + old)
        host = self.scheduler.choose(tx, need)
        try:
            ways_out.offer_on(tx, server, host.name, server.ports)
        except NoCapacity as refusal:
            avoid = need.avoid + ways_out.hosts_without(tx, refusal)
            with suppress(NoCapacity):
                return self.scheduler.choose(tx, need._replace(avoid=avoid))
        except Unavailable:
            # A restored site may give out no address until this server's host is emptied and
            # removed. No outlet is claimed here, and the new host asks until it has one.
            pass
        return host

    def next_host(self, tx: Transaction, server: Server, need: Need) -> Host | None:
        """After a host has failed it."""
        if server.host_was_named or server.tries_spent >= MAX_HOSTS_TRIED:
            return None
        try:
            return self.host_for(tx, server, need)
        except NoCapacity:
            return None

    def require_means(self, tx: Transaction, server: Server, flavor: ServerFlavor) -> None:
        """Before an instruction with that flavor, which may boot a guest or make one larger.

        After a restore, neither the server's charge nor its claim proves that it still has them.
        """
        if server.host is None:
            return self.quota.require_covered(tx, server.project_id)
        held = Shape() if server.power == "absent" else server.found_shape or server.flavor.shape
        claim, host = (
            claims.claim_on(tx, server.host, server.id),
            claims.host_named(tx, server.host),
        )
        grows = not held.covers(flavor.shape)
        is_own_shrink = flavor != server.flavor and claim.instructed_at >= tx.restored_at
        if claims.is_unheard(tx, host.name) or (grows and not is_own_shrink):
            self.quota.require_covered(tx, server.project_id, grows and server.power != "absent")
        has_room = (host.free + claim.reserved).at_least(held).covers(flavor.shape)
        if grows and not (has_room or host.fenced):
            raise Conflict(
                f"Other guests have the room that instance {server.id} would grow into. Nothing "
                "was done. Delete it, or ask an admin to make room on its host."
            )
