"""Finding out which far addresses a host's guests send to, so that its site can fetch the ways.

The firewall logs a frame for an address that another site may have, unless the host has its way.
It does so before any group's rules, which cannot yet know whether that address is a member's.
Ways that are in use are named now and then too, so that they last.

A guest would repeat its ARP request only after a second, so it is answered once the way has come.
"""

import json
import math
import socket
import struct
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from ipaddress import IPv4Address
from itertools import islice

import msgspec

from skerry.agent.guard import links, names
from skerry.agent.guard.announcements import answer_arp
from skerry.agent.guard.protocol import tap_of
from skerry.models.filters import MAX_WANTS, Filters, Nic, Segment
from skerry.networks.blocks import spans

# For the guests of one domain. Each address counts once in that time.
MISSES_A_SECOND, AGAIN_AFTER_MS = 200, 700
NAME_USED_EVERY_S = 20
# By then the far host has the way back too. A request that is older has been repeated.
ANSWER_AFTER_S, REQUEST_LASTS_S = 0.05, 2.0
_LOG_GROUP, _NETLINK_NETFILTER = 0x534B, 12
# From linux/netfilter/nfnetlink_log.h.
_PACKET, _CONFIGURE, _REQUEST_AND_ACK = 4 << 8, 4 << 8 | 1, 5
_COMMAND, _MODE, _BIND, _COPY_PACKET = 1, 2, 1, 2
_HEADER, _PAYLOAD, _PREFIX, _ARP = 1, 9, 10, b"\x08\x06"
_ARP_REQUEST = b"\0\1"


def bridge_parts(filters: Filters) -> Iterator[str]:
    """Sets and chains for the firewall's bridge table."""
    used = {port.network for port in filters.ports.values()}
    domains = defaultdict[int, dict[int, Segment]](dict)
    for vni, segment in filters.networks.items():
        domains[segment.domain][vni] = segment
    chains = {}
    for domain, segments in domains.items():
        if not (runs := spans.joined(run for each in segments.values() for run in each.elsewhere)):
            continue
        ranges = ", ".join(f"{IPv4Address(start)}-{IPv4Address(stop - 1)}" for start, stop in runs)
        ranges = f"flags interval; elements = {{ {ranges} }}"
        yield f"set elsewhere_{domain} {{ type ipv4_addr; {ranges} }}"
        known = ", ".join(_with_one_meaning(list(segments.values())))
        yield f"set ways_{domain} {{ type ipv4_addr; {f'elements = {{ {known} }}' * bool(known)} }}"
        recent = f"flags dynamic,timeout; timeout {AGAIN_AFTER_MS}ms; size {MAX_WANTS}"
        yield f"set asked_{domain} {{ type ipv4_addr; {recent}; }}"
        for vni in (vni for vni in segments if vni in used):
            chains[vni], rules = f"miss_{vni}", []
            for end in ("arp daddr ip", "ip daddr"):
                is_new = (
                    f"{end} @elsewhere_{domain} {end} != @ways_{domain} {end} != @asked_{domain}"
                )
                limit = f"limit rate {MISSES_A_SECOND}/second burst {MISSES_A_SECOND} packets"
                log = f'log prefix "{vni}" group {_LOG_GROUP} queue-threshold 1'
                rules.append(f"{is_new} {limit} add @asked_{domain} {{ {end} }} {log}")
            yield "\n".join([f"chain {chains[vni]} {{", *rules, "}"])
    cases = ", ".join(
        f'"{tap_of(key)}": jump {chains[port.network]}'
        for key, port in filters.ports.items()
        if port.network in chains and (port.groups or port.is_open)
    )
    switch = f"iifname vmap {{ {cases} }}" * bool(cases)
    yield f"chain misses {{\ntype filter hook prerouting priority -290;\n{switch}\n}}"


def _with_one_meaning(segments: list[Segment]) -> list[str]:
    """Subnets that are not routed may overlap, and the way to one's port is none to the other's."""
    found = []
    for segment in segments:
        others = [each.elsewhere for each in segments if each is not segment]
        for address in (way.nic.address for way in segment.far):
            if not any(spans.has(runs, int(IPv4Address(address))) for runs in others):
                found.append(address)
    return sorted(set(found))


class Wants:
    def __init__(self) -> None:
        self.log = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, _NETLINK_NETFILTER)
        self._configure(_COMMAND, struct.pack("B", _BIND))
        self._configure(_MODE, struct.pack("!IBx", 32, _COPY_PACKET))
        self.log.setblocking(False)
        # Each network and address that the agent has yet to be told.
        self._due: dict[tuple[int, str], None] = {}
        self._agent: socket.socket | None = None
        self._named_at = time.monotonic()
        # ARP requests by network, address and asker: when each came, and when its way did.
        self._requests: dict[tuple[int, str, Nic], tuple[float, float]] = {}

    def close(self) -> None:
        self.log.close()

    def answer_to(self, agent: socket.socket) -> None:
        """It is answered once there is something to say."""
        if self._agent:
            self._agent.close()
        self._agent = agent

    def pass_on(self, filters: Filters, has_news: bool) -> None:
        with suppress(OSError):  # What has overflowed comes again.
            while has_news and len(self._due) < 8 * MAX_WANTS:
                for vni, address, asker in _logged(self.log.recv(1 << 16)):
                    self._due[vni, address] = None
                    if asker and len(self._requests) < MAX_WANTS:
                        self._requests[vni, address, asker] = time.monotonic(), math.inf
            if has_news:
                self._due.clear()  # Nobody listens, and the log must be emptied.
        if time.monotonic() > self._named_at + NAME_USED_EVERY_S:
            self._named_at = time.monotonic()
            with suppress(links.ToolFailure):
                self._due |= dict.fromkeys(_in_use(filters))
        if self._agent and self._due:
            some = list(islice(self._due, MAX_WANTS))
            with suppress(OSError), self._agent as agent:
                agent.sendall(msgspec.msgpack.encode(some))
                self._due = dict.fromkeys(islice(self._due, MAX_WANTS, None))
            self._agent = None

    def answer_requests(self, filters: Filters) -> float:
        """For filters that are in force. Gives the seconds until it is next due."""
        now, requests, self._requests = time.monotonic(), self._requests, {}
        asked = {vni for vni, _, _ in requests} & filters.networks.keys()
        ways = {(vni, w.nic.address): w.nic for vni in asked for w in filters.networks[vni].far}
        ports = filters.ports.items() if ways else ()
        taps = {(port.network, port.nic.mac): key for key, port in ports}
        for (vni, address, asker), (asked_at, due_at) in requests.items():
            nic, key = ways.get((vni, address)), taps.get((vni, asker.mac))
            if nic and key and now >= due_at:
                with suppress(OSError):
                    answer_arp(tap_of(key), asker, nic)
            elif now < asked_at + REQUEST_LASTS_S:
                due_at = min(due_at, now + ANSWER_AFTER_S) if nic and key else math.inf
                self._requests[vni, address, asker] = asked_at, due_at
        return min((due_at - now for _, due_at in self._requests.values()), default=math.inf)

    def _configure(self, kind: int, value: bytes) -> None:
        attribute = (struct.pack("=HH", 4 + len(value), kind) + value).ljust(12, b"\0")
        body = struct.pack("!BBH", 0, 0, _LOG_GROUP) + attribute[: (7 + len(value)) & ~3]
        header = struct.pack("=IHHII", 16 + len(body), _CONFIGURE, _REQUEST_AND_ACK, 0, 0)
        self.log.send(header + body)
        if error := -struct.unpack_from("=i", self.log.recv(4096), 16)[0]:
            raise OSError(error, "Cannot read the firewall's log. Load nfnetlink_log")


def _logged(messages: bytes) -> Iterator[tuple[int, str, Nic | None]]:
    """Each frame's network and address, and its sender if it is an ARP request."""
    while messages:
        size, kind = struct.unpack_from("=IH", messages)
        body, messages, found = messages[20:size], messages[(size + 3) & ~3 :], {}
        while kind == _PACKET and body:
            size, name = struct.unpack_from("=HH", body)
            found[name], body = body[4:size], body[(size + 3) & ~3 :]
        is_arp, sent = found.get(_HEADER, b"").startswith(_ARP), found.get(_PAYLOAD, b"")
        vni, address = found.get(_PREFIX, b"").rstrip(b"\0"), sent[24:28] if is_arp else sent[16:20]
        if vni.isdigit() and len(address) == 4:
            asks = is_arp and sent[6:8] == _ARP_REQUEST
            asker = Nic(socket.inet_ntoa(sent[14:18]), sent[8:14].hex(":")) if asks else None
            yield int(vni), socket.inet_ntoa(address), asker


def _in_use(filters: Filters) -> Iterator[tuple[int, str]]:
    """One address at each far host that frames have lately gone to."""
    if not any(segment.far for segment in filters.networks.values()):
        return
    entries = json.loads(links.run("bridge", "-json", "-statistics", "fdb", "show"))
    # To set a way counts as using it, so only a later use is one.
    lately = (
        e for e in entries if "dst" in e and e["used"] < min(e["updated"], 2 * NAME_USED_EVERY_S)
    )
    used = {(each["ifname"], each["mac"]) for each in lately}
    for vni, segment in filters.networks.items():
        ways = (way for way in segment.far if (names.far_tunnel_of(vni), way.nic.mac) in used)
        yield from ((vni, address) for address in {w.end: w.nic.address for w in ways}.values())
