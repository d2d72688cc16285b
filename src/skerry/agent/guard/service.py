"""Takes an agent's filters, and keeps them in force whether or not that agent is there."""

import logging
import math
import selectors
import socket
import struct
import time
from collections.abc import Callable
from contextlib import closing, suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from skerry.agent.guard import connections, links, loading
from skerry.agent.guard.announcements import announce
from skerry.agent.guard.dhcp import Dhcp
from skerry.agent.guard.links import ToolFailure
from skerry.agent.guard.names import BRIDGE, uplink_of
from skerry.agent.guard.plumbing import FAILURES, Plumbing, domain_of
from skerry.agent.guard.protocol import (
    FAR_MEMBERS_LAST_S,
    MAX_ORDER_BYTES,
    Order,
    Outcome,
    tap_of,
    wants_socket,
)
from skerry.agent.guard.ruleset import MAX_PORTS, ZONE, ruleset, zones_for
from skerry.agent.guard.wants import Wants
from skerry.agent.guard.wireguard import WireGuard, with_one_key_each
from skerry.models.filters import (
    OTHER_SITES,
    SHARED_DOMAIN,
    Filters,
    SecurityGroup,
    Segment,
    server_of,
)
from skerry.runtime.socket_paths import short_path

LOOK_EVERY_S = 0.2
ORDER_WITHIN_S = 2.0
# On links, before it answers or looks for the next order.
WORK_FOR_S = 0.3
_NETLINK_NETFILTER, _OF_LINKS = 12, 1
# A netlink header for NFT_MSG_GETGEN, and an empty netfilter one.
_GET_GENERATION = struct.pack("=IHHII4x", 20, 10 << 8 | 16, 1, 0, 0)

log = logging.getLogger(__name__)


class Guard:
    def __init__(self, saved: Path) -> None:
        self._saved = saved
        # With all of its filters. None before the first.
        self._order: Order | None = None
        self._zones: dict[int, int] = {}
        self._wireguard = WireGuard(saved.with_name("key"))
        self._plumbing, self.dhcp = Plumbing(self._wireguard), Dhcp()
        # None once they have lapsed.
        self._far_members_end_at: float | None = None
        # The ports whose guests have been announced since they last started.
        self._announced: set[str] = set()
        # The firewall's generation just after it took `_loaded`. None if it has yet to.
        self._generation: int | None = None
        self._loaded: loading.Parts = {}
        self._loaded_filters: Filters | None = None
        self._error: str | None = None
        # The file may be cut short. No port is open then, until the agent's next order.
        with suppress(FileNotFoundError, msgspec.DecodeError):
            self._order = msgspec.msgpack.decode(saved.read_bytes(), type=Order)
        if self._order and BRIDGE not in _indexes():
            # The host has rebooted, and its routers' addresses may be on another by now.
            self._order = replace(self._order, filters=replace(self.filters, routers={}))

    @property
    def filters(self) -> Filters:
        return (self._order.filters if self._order else None) or Filters()

    @property
    def is_busy(self) -> bool:
        return bool(self._plumbing.unfinished)

    def take(self, sent: bytes) -> Outcome:
        try:
            if len(sent) > MAX_ORDER_BYTES:
                raise ValueError(f"It has more than {MAX_ORDER_BYTES} bytes")
            order = msgspec.msgpack.decode(sent, type=Order)
            filters = with_one_key_each(_after(self.filters, order), self.filters)
            if max(len(filters.ports), len(filters.networks)) > MAX_PORTS:
                raise ValueError(f"It has more than {MAX_PORTS} ports or networks")
        except (ValueError, RecursionError, msgspec.DecodeError) as error:
            return Outcome(f"Its guard refuses the order: {error}")
        if order.filters is not None:
            left_s = FAR_MEMBERS_LAST_S - order.age_s
            self._far_members_end_at = time.monotonic() + left_s if left_s > 0 else None
        order = replace(order, filters=filters, kept=frozenset(), age_s=0.0)
        before = self.filters
        if is_new := order != self._order:
            self._order = order
            self._save(order)
        self._apply(order, is_new)
        self._follow_arrivals(before)
        ready = {
            key: port.nic.mac
            for key, port in filters.ports.items()
            if {*port.groups} <= filters.groups.keys()
            and domain_of(filters, port) not in self._plumbing.unfinished
        }
        routers = filters.routers.values()
        outlets = {r.mac: r.outside.outlet for r in routers if r.outside and r.outside.outlet}
        return Outcome(self._error, {} if self._error else ready, outlets, self._wireguard.key)

    def look(self) -> None:
        """Anybody's change to the firewall may have touched its tables."""
        if has_lapsed := time.monotonic() > (self._far_members_end_at or math.inf):
            self._far_members_end_at = None
        is_lost = self._wireguard.is_lost
        if self._order and (has_lapsed or is_lost or self._generation != _generation()):
            self._apply(self._order, is_lost)
        elif self.is_busy:
            self._work()
        self._wireguard.hurry()

    def _follow_arrivals(self, before: Filters) -> None:
        """A guest that comes with its connections may have been here before."""
        ports = self.filters.ports
        were, are = (
            {k for k, p in each.items() if p.is_arriving} for each in (before.ports, ports)
        )
        for port in (ports[key] for key in are - were):
            connections.forget(port.nic.address, self._zones.get(port.network or 0, ZONE))
        if (were - are) & ports.keys():
            self.announce_arrivals()

    def announce_arrivals(self) -> None:
        """A guest that has moved here may send nothing, and be sought on its old host."""
        with suppress(ToolFailure):
            ports = {key: port for key, port in self.filters.ports.items() if not port.is_arriving}
            found = links.listed()
            up = {k for k in ports if "LOWER_UP" in found.get(tap_of(k), {}).get("flags", ())}
            for key, port in ((key, ports[key]) for key in sorted(up - self._announced)):
                with suppress(OSError, ToolFailure):
                    links.learn(port.nic.mac, tap_of(key))
                    announce(uplink_of(port.network), port.nic)
            self._announced = up

    def _save(self, order: Order) -> None:
        """In place, so that even on a full disk no restart brings the older filters back."""
        try:
            self._saved.write_bytes(msgspec.msgpack.encode(order))
        except OSError as error:
            log.warning("cannot save the filters: %s", error)

    def _load(self, filters: Filters) -> None:
        if self._far_members_end_at is None:
            filters = replace(filters, groups=_without_far_members(filters.groups))
        is_untouched = (before := _generation()) == self._generation
        if not is_untouched or filters != self._loaded_filters:
            self._generation, self._zones = None, zones_for(filters, self._zones)
            parts = ruleset(filters, self._zones)
            self._generation = before + loading.load(parts, self._loaded if is_untouched else {})
            self._loaded, self._loaded_filters = parts, filters

    def _apply(self, order: Order, is_new: bool = False) -> None:
        """The rules come first, and wait for no link."""
        try:
            self._load(self.filters)
            if is_new or not self.is_busy:
                self._plumbing.begin(order, self.filters)
        except FAILURES as failure:
            self._plumbing.give_up(failure)
        self._work()

    def _work(self) -> None:
        self._plumbing.work(WORK_FOR_S)
        error = None
        try:
            self.dhcp.match(self.filters, _indexes())
            if self._plumbing.failure:
                raise self._plumbing.failure
            if not links.BRIDGE_HOOKS.exists():
                raise ToolFailure("Its kernel has not loaded br_netfilter")
        except ToolFailure as failure:
            error = str(failure)
        except FAILURES as failure:
            error = f"Its guard cannot set up a tenant network: {failure}"
        if error != self._error:
            log.warning("%s", error or "the filters are in force again")
        self._error = error


def _after(old: Filters, order: Order) -> Filters:
    """A group that the site does not know, as after a restore, keeps its rules too."""
    if (new := order.filters) is None:
        return old
    silent = order.kept - set(map(server_of, new.ports))
    kept = {key: port for key, port in old.ports.items() if server_of(key) in silent}
    ports, known = kept | new.ports, old.groups | new.groups
    names = {name for port in ports.values() for name in port.groups if name in known}
    rules = [rule for name in names for rule in known[name].rules]
    names |= {rule.remote_group for rule in rules if rule.remote_group}
    groups = _without_far_members({n: group for n, group in old.groups.items() if n in names})
    domains = {old.networks[port.network].domain for port in kept.values() if port.network}
    networks = {vni: segment for vni, segment in old.networks.items() if segment.domain in domains}
    routers = {domain: router for domain, router in old.routers.items() if domain in domains}
    if any(router.shares_outlet for router in routers.values()) and SHARED_DOMAIN in old.routers:
        routers[SHARED_DOMAIN] = old.routers[SHARED_DOMAIN]
    networks |= new.networks
    # A restored site may have given a network's id to another project, but then no port stays.
    staying = (
        p for key, p in old.ports.items() if key in ports and ports[key].network == p.network
    )
    same = {domain_of(old, port) for port in staying}
    own = {(port.network, port.nic.mac) for port in ports.values()}
    for vni, segment in new.networks.items():
        if segment.unread and (before := old.networks.get(vni)) and before.domain in same:
            away = tuple(way for way in before.far if (vni, way.nic.mac) not in own)
            networks[vni] = _with_unread_ways(segment, replace(before, far=away))
    return Filters(ports, groups | new.groups, networks, routers | new.routers)


def _with_unread_ways(new: Segment, old: Segment) -> Segment:
    unread, told = set(new.unread), {way.nic.mac for way in new.far}
    if OTHER_SITES in unread:
        unread |= {*old.sites.values()} - {*new.sites.values()}
    sites = {end: site for end, site in old.sites.items() if site in unread}
    kept = (way for way in old.far if way.end in sites and way.nic.mac not in told)
    return replace(new, far=(*new.far, *kept), sites=sites | new.sites)


def _without_far_members(groups: dict[str, SecurityGroup]) -> dict[str, SecurityGroup]:
    return {name: replace(group, far_senders=()) for name, group in groups.items()}


def _indexes() -> dict[str, int]:
    return {name: index for index, name in socket.if_nameindex()}


def _generation() -> int:
    """Every transaction on the firewall adds one."""
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, _NETLINK_NETFILTER) as kernel:
        kernel.send(_GET_GENERATION)
        return int.from_bytes(kernel.recv(4096)[24:28])


def _readable(sockets: list[socket.socket], within_s: float) -> set[socket.socket]:
    with selectors.PollSelector() as selector:
        for each in sockets:
            selector.register(each, selectors.EVENT_READ, each)
        return {key.data for key, _ in selector.select(within_s)}


def _listening(path: Path) -> socket.socket:
    (draft := path.with_suffix(".new")).unlink(missing_ok=True)
    listener = socket.socket(socket.AF_UNIX)
    with short_path(draft) as short:
        listener.bind(short)
    draft.chmod(0o660)
    listener.listen()
    draft.replace(path)
    return listener


def serve(path: Path, on_ready: Callable[[], None]) -> None:
    """Only the socket's owner and its group may give orders. They are saved beside it."""
    guard = Guard(path.with_name("filters"))
    with (
        closing(Wants()) as wants,
        _listening(wants_socket(path)) as for_wants,
        _listening(path) as listener,
        socket.socket(socket.AF_NETLINK, socket.SOCK_RAW | socket.SOCK_NONBLOCK) as link_news,
    ):
        link_news.bind((0, _OF_LINKS))
        guard.look()
        on_ready()
        while True:
            within_s = 0 if guard.is_busy else wants.answer_requests(guard.filters)
            own = [listener, link_news, for_wants, wants.log]
            ready = _readable([*own, *guard.dhcp.listeners], min(within_s, LOOK_EVERY_S))
            for asked in ready.difference(own):
                guard.dhcp.answer(asked)
            if for_wants in ready:
                with suppress(OSError):
                    wants.answer_to(for_wants.accept()[0])
            wants.pass_on(guard.filters, wants.log in ready)
            if link_news in ready:
                with suppress(OSError):
                    while link_news.recv(1):
                        pass
                guard.announce_arrivals()
            if listener in ready:
                with suppress(OSError), listener.accept()[0] as agent:
                    agent.settimeout(ORDER_WITHIN_S)
                    with agent.makefile("rb") as stream:
                        outcome = guard.take(stream.read(MAX_ORDER_BYTES + 1))
                    agent.sendall(msgspec.msgpack.encode(outcome))
            guard.look()
