"""A guard in a network namespace of its own, with frames written straight into its taps.

The namespace has no way out. The tap `wire` on its site's bridge stands for the rest of the site.
"""

import asyncio
import fcntl
import itertools
import os
import select
import socket
import struct
import subprocess
import sys
import time

from skerry.agent.guard.names import WIREGUARD_GROUP
from skerry.agent.guard.protocol import Order, enforce, tap_of
from skerry.models.filters import ICMP, TCP, UDP, Nic
from tests.lab.waiting import eventually

EVERYONE = "ff:ff:ff:ff:ff:ff"
HOST = Nic("10.0.0.250", "02:00:00:00:00:fa")
GROUP, RIGHTS = 4242, "-all,+net_admin,+net_raw,+sys_admin"
IPV4, ARP, IPV6, VLAN = 0x0800, 0x0806, 0x86DD, 0x8100
_TUNSETIFF, _BARE_TAP = 0x400454CA, 0x1002
_OPEN_TUN = """
import os, socket
socket.send_fds(socket.socket(fileno=0), [b"!"], [os.open("/dev/net/tun", os.O_RDWR)])
"""
_tags = itertools.count()


def _mac(text):
    return bytes.fromhex(text.replace(":", ""))


def _summed(data, offset, prefix=b""):
    total = sum(struct.unpack(f"!{len(prefix + data) // 2}H", prefix + data)) % 0xFFFF
    return data[:offset] + (0xFFFF - total).to_bytes(2) + data[offset + 2 :]


def _tag():
    return b"tag %012d" % next(_tags)


def frame(sender, mac, kind, body):
    return _mac(mac) + _mac(sender.mac) + kind.to_bytes(2) + body


def packet(sender, receiver, protocol=UDP, port=80, source_port=None):
    """It opens a connection, and ends in a tag by which it is known."""
    ends = socket.inet_aton(sender.address) + socket.inet_aton(receiver.address)
    ports = struct.pack("!HH", source_port or 20_000 + next(_tags), port)
    if protocol == TCP:
        body = ports + struct.pack("!IIBBHHH", 1, 0, 5 << 4, 2, 1000, 0, 0) + _tag()
        body = _summed(body, 16, ends + struct.pack("!HH", TCP, len(body)))
    elif protocol == ICMP:
        body = _summed(b"\x08\0\0\0" + ports + _tag(), 2)
    else:
        body = ports + struct.pack("!HH", 24, 0) + _tag()
    return _in_ip(sender, receiver, protocol, body)


def in_udp(sender, receiver, port, body, may_split=True):
    header = struct.pack("!HHHH", 20_000 + next(_tags), port, 8 + len(body), 0)
    return _in_ip(sender, receiver, UDP, header + body, 0 if may_split else 0x4000)


def complaint(sender, receiver, about):
    """An ICMP error, which quotes that frame's packet."""
    return _in_ip(sender, receiver, ICMP, _summed(b"\3\4" + bytes(6) + about[14:], 2))


def too_large(sender, receiver):
    """For a tenant's network. It may not be fragmented."""
    body = struct.pack("!HHHH", 20_000 + next(_tags), 80, 1480, 0) + _tag().rjust(1472)
    return _in_ip(sender, receiver, UDP, body, 0x4000)


def fragments(sender, receiver, port):
    """Of one UDP packet. The last ends in its tag."""
    body = struct.pack("!HHHH", 20_000 + next(_tags), port, 2024, 0) + bytes(2000) + _tag()
    number, has_more = next(_tags) << 16, 0x2000
    first = _in_ip(sender, receiver, UDP, body[:1400], number | has_more)
    return first, _in_ip(sender, receiver, UDP, body[1400:], number | 1400 // 8)


def _in_ip(sender, receiver, protocol, body, piece=0):
    ends = socket.inet_aton(sender.address) + socket.inet_aton(receiver.address)
    header = struct.pack("!BBHIBBH", 0x45, 0, 20 + len(body), piece, 64, protocol, 0) + ends
    return frame(sender, receiver.mac, IPV4, _summed(header, 10) + body)


def arp(sender, wanted, claimed=None):
    claimed = claimed or sender
    body = struct.pack("!HHBBH", 1, IPV4, 6, 4, 1) + _mac(claimed.mac)
    body += socket.inet_aton(claimed.address) + bytes(6) + socket.inet_aton(wanted.address)
    return frame(sender, EVERYONE, ARP, body + _tag())


def _awaited(filters):
    return {key for key, port in filters.ports.items() if {*port.groups} <= filters.groups.keys()}


class Wire:
    def __init__(self, directory):
        self.socket, self.guard, self._taps = directory / "socket", None, {}
        self._holder = subprocess.Popen(
            ["unshare", "--net", "sh", "-c", "echo; exec cat"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        assert self._holder.stdout.readline()
        self.pid = self._holder.pid
        self._inside = ["nsenter", "--net", "--target", str(self.pid)]
        self.shell(f"""
            ip link add site0 address {HOST.mac} up type bridge
            ip address add {HOST.address}/24 dev site0
            ip tuntap add wire mode tap; ip link set wire up master site0""")
        self.start_guard()

    def close(self):
        self.kill_guard()
        self.shell(f"ip link delete group {WIREGUARD_GROUP} || true")
        for tap in self._taps.values():
            os.close(tap)
        self._holder.communicate()

    def shell(self, script):
        return subprocess.check_output([*self._inside, "sh", "-ec", script], text=True)

    def start_guard(self):
        self.socket.unlink(missing_ok=True)
        # With no more rights than the manual's unit gives it.
        rights = "setpriv", f"--bounding-set={RIGHTS}", f"--regid={GROUP}", "--clear-groups"
        command = sys.executable, "-m", "skerry", "guard", "run", "--socket", self.socket
        self.guard = subprocess.Popen([*self._inside, *rights, *command])
        eventually(self.socket.exists)

    def kill_guard(self):
        self.guard.kill()
        self.guard.wait()

    def ask(self, order):
        return asyncio.run(enforce(self.socket, order))

    def order(self, filters, kept=(), bridge="site0", age_s=0):
        """As an agent does, it asks again until the ports are ready."""
        order = Order(bridge, filters, frozenset(kept), age_s=age_s)
        deadline = time.monotonic() + 60
        while not (outcome := self.ask(order)).error and _awaited(filters) - outcome.ports.keys():
            assert time.monotonic() < deadline
        if fresh := {"wire", *outcome.ports} - self._taps.keys():
            self._taps |= {name: self._attach(name) for name in fresh}
            eventually(lambda: "disabled" not in self.shell("bridge link"))
        return outcome

    def _attach(self, name):
        ours, theirs = socket.socketpair()
        with ours, theirs:
            subprocess.run([*self._inside, sys.executable, "-c", _OPEN_TUN], stdin=theirs)
            (tap,) = socket.recv_fds(ours, 1, 1)[1]
        link = name if name == "wire" else tap_of(name)
        fcntl.ioctl(tap, _TUNSETIFF, struct.pack("16sH22x", link.encode(), _BARE_TAP))
        return tap

    def frames_at(self, name, within_s=0.1):
        """All that arrive at that tap until it has been quiet for so long."""
        found = []
        while select.select([self._taps[name]], [], [], within_s)[0]:
            found.append(os.read(self._taps[name], 9000))
        return found

    def write(self, name, sent):
        os.write(self._taps[name], sent)

    def send(self, name, sent, looked_for=None):
        """The taps at which it arrives, or else anything that holds `looked_for`."""
        self.write(name, sent)
        names, reached = {tap: name for name, tap in self._taps.items()}, set()
        deadline = time.monotonic() + 0.05
        while ready := select.select(names, [], [], max(0, deadline - time.monotonic()))[0]:
            reached |= {names[t] for t in ready if (looked_for or sent[-16:]) in os.read(t, 9000)}
        return reached
