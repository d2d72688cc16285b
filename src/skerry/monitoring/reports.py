"""What a node and a group say of themselves when asked. Nothing here is sent unasked."""

import asyncio
from collections import Counter
from contextlib import suppress

from msgspec import Struct

from skerry.compute.site.settings import doubted_hosts, unheard_hosts
from skerry.mapper import Homes
from skerry.models.hosts import Host
from skerry.models.servers import Shape
from skerry.monitoring.access import Onlookers
from skerry.net.rpc import Method, nodes_and_operators
from skerry.net.topology import Identity
from skerry.recovery import Wait, awaited
from skerry.runtime.errors import OutcomeUnknown, SkerryError, Unavailable
from skerry.runtime.release import FORMAT
from skerry.store.interface import Status

# A region's members are at different sites, and may need a new connection and a resent packet.
MEMBER_TIMEOUT_S = {"site": 0.5, "region": 1.5}


class NodeReport(Struct, frozen=True, omit_defaults=True):
    status: Status
    certificate_seconds_left: float | None = None
    feed_silence_s: float = 0.0
    is_rebuilding_index: bool = False
    cpu_trouble: str | None = None
    # The sites whose pages it has lately refused, as its link to them was full.
    full_links: tuple[str, ...] = ()
    failed_jobs: tuple[str, ...] = ()
    # How many of the images that its site keeps it cannot copy.
    stuck_images: int = 0
    # At a site's leader: for how long it has had too few archives.
    short_of_archives_s: float = 0.0


class Room(Struct, frozen=True):
    hosts: int
    hosts_down: int
    guests: int
    capacity: Shape
    used: Shape
    hosts_fenced: int = 0
    # How many hosts take new guests, and the room left on those. None if the node did not say.
    hosts_open: int | None = None
    free: Shape | None = None
    hosts_failing: int = 0
    # Of those with a BMC: fenced by their site, silent but not fenced, and failing their check.
    hosts_switched_off: int = 0
    hosts_not_fenced: int = 0
    bmcs_unfit: int = 0

    @classmethod
    def of(cls, hosts: list[Host]) -> "Room":
        open_hosts = [host for host in hosts if host.takes_guests]
        bmcs = Counter((host.bmc_state, host.fenced) for host in hosts)
        return cls(
            hosts=len(hosts),
            hosts_down=sum(not host.up and not host.fenced for host in hosts),
            guests=sum(host.guests for host in hosts),
            capacity=sum((host.capacity for host in hosts), Shape()),
            used=sum((host.used for host in hosts), Shape()),
            hosts_fenced=sum(host.fenced for host in hosts),
            hosts_open=len(open_hosts),
            free=sum((host.free for host in open_hosts), Shape()),
            hosts_failing=sum(host.is_failing for host in hosts),
            hosts_switched_off=bmcs["off", True] + bmcs["on_again", True],
            hosts_not_fenced=bmcs["held", False] + bmcs["failed", False],
            bmcs_unfit=bmcs["unfit", False],
        )


class GroupReport(Struct, frozen=True, omit_defaults=True):
    """One member's view, which needs no majority: a group is most wanted when it has none."""

    # For each member, its report or why it gave none.
    members: dict[str, NodeReport | str]
    room: Room | None = None
    hosts: tuple[Host, ...] = ()
    # Whom it waits for, if it has gone back in time or may have.
    awaited: tuple[Wait, ...] = ()

    @property
    def heard(self) -> dict[str, NodeReport]:
        return {name: node for name, node in self.members.items() if isinstance(node, NodeReport)}

    @property
    def has_leader(self) -> bool:
        """A member that follows a leader counts, as the leader itself may be slow to report."""
        return any(node.status.can_serve for node in self.heard.values())


class Ask(Struct, frozen=True):
    token: str | None
    with_hosts: bool = False


NODE_REPORT = Method[None, NodeReport]("monitoring.node", None, NodeReport)
GROUP_REPORT = Method[Ask, GroupReport]("monitoring.group", Ask, GroupReport)


async def ask_group(homes: Homes, group: str, ask: Ask, timeout_s: float) -> GroupReport:
    call, hedge_s = homes.rpc.call_group, timeout_s / 4
    try:
        report = await call(group, GROUP_REPORT, ask, timeout_s, hedge_s)
    except (OutcomeUnknown, Unavailable) as error:
        cause = error.message.partition(": ")[2]
        raise Unavailable(f"No node of {group} answers.", cause=cause) from None
    others = [name for name in report.members if name not in report.heard]
    if others and not report.has_leader and homes.topology.group(group).kind == "region":
        # The one that answered may stand at a cut site, while the rest of its region is well.
        with suppress(SkerryError):
            second = await call(group, GROUP_REPORT, ask, timeout_s, hedge_s, others)
            report = max(report, second, key=lambda r: (r.has_leader, len(r.heard)))
    if _tells_formats(report):
        return report
    # A node of an older release may be refused by the others, and so cannot speak for them.
    asked = (call(group, GROUP_REPORT, ask, timeout_s, None, [name]) for name in report.members)
    reports = await asyncio.gather(*asked, return_exceptions=True)
    return next((r for r in reports if isinstance(r, GroupReport) and _tells_formats(r)), report)


def _tells_formats(report: GroupReport) -> bool:
    return any(node.status.own_format >= FORMAT for node in report.heard.values())


class Reporter:
    def __init__(self, homes: Homes, onlookers: Onlookers) -> None:
        self._homes, self._rpc, self._onlookers = homes, homes.rpc, onlookers
        homes.rpc.serve(NODE_REPORT, self._node_report, homes.rpc.own_group)
        homes.rpc.serve(GROUP_REPORT, self._group_report, nodes_and_operators)

    async def _node_report(self, _peer: Identity, _: None) -> NodeReport:
        gauges = (runtime := self._homes.runtime).gauges
        certificate = gauges.get("certificate_seconds_left")
        index_is_ready = gauges.get("listing_index_ready")
        return NodeReport(
            self._homes.replica.status(),
            certificate() if certificate else None,
            gauges["directory_feed_silence_seconds"](),
            index_is_ready is not None and not index_is_ready(),
            runtime.strain.trouble(runtime.clock.monotonic()),
            tuple(self._rpc.sites_behind_full_links()),
            failed_jobs=runtime.failed_jobs.messages(),
            stuck_images=int(gauges.get("image_files_stuck", int)()),
            short_of_archives_s=gauges.get("archives_short_seconds", float)(),
        )

    async def _group_report(self, peer: Identity, ask: Ask) -> GroupReport:
        await self._onlookers.require_admin(peer, ask.token)
        group = self._homes.topology.group(self._homes.group)

        async def hear(member: str) -> tuple[str, NodeReport | str]:
            try:
                timeout_s = MEMBER_TIMEOUT_S[group.kind]
                return member, await self._rpc.call(member, NODE_REPORT, None, timeout_s)
            except SkerryError as error:
                return member, error.message.replace(f"{member} ", "It ", 1)

        members = dict(await asyncio.gather(*(hear(member.name) for member in group.members)))
        local = self._homes.local
        waits = awaited(local)
        if group.kind == "region":
            return GroupReport(members, awaited=tuple(waits))
        # A restore reboots the nodes too, but that is not why the site waits for those hosts.
        unheard = set(unheard_hosts(local))
        if doubted := [name for name in doubted_hosts(local, group.name) if name not in unheard]:
            waits.append(Wait("last writes before a power cut", tuple(doubted)))
        hosts = local.query(Host).all()
        listed = tuple(hosts) if ask.with_hosts else ()
        return GroupReport(members, Room.of(hosts), listed, tuple(waits))
