"""Frames that a guard sends itself."""

import socket
import struct

from skerry.agent.guard.links import PASSED
from skerry.models.filters import Nic

EVERYONE = b"\xff" * 6
_ARP_REQUEST = struct.pack("!HHHBBH", 0x0806, 1, 0x0800, 6, 4, 1)
_ARP_REPLY = _ARP_REQUEST[:-1] + b"\2"


def announce(link: str, nic: Nic) -> None:
    """Tell switches and neighbours that those addresses are now behind that link."""
    mac, address = packed_mac(nic.mac), socket.inet_aton(nic.address)
    send(link, EVERYONE + mac + _ARP_REQUEST + mac + address + bytes(6) + address)


def answer_arp(tap: str, asker: Nic, nic: Nic) -> None:
    """In that NIC's name."""
    own, other = (packed_mac(each.mac) + socket.inet_aton(each.address) for each in (nic, asker))
    send(tap, other[:6] + own[:6] + _ARP_REPLY + own + other)


def send(link: str, frame: bytes) -> None:
    with socket.socket(socket.AF_PACKET, socket.SOCK_RAW | socket.SOCK_NONBLOCK) as sender:
        sender.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, PASSED)
        sender.sendto(frame, (link, 0))


def packed_mac(mac: str) -> bytes:
    return bytes.fromhex(mac.replace(":", ""))
