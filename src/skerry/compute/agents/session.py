"""What a site's leader keeps in memory about one agent."""

import asyncio
import math
from dataclasses import dataclass, field

import msgspec

from skerry.compute.agents.protocol import News, SerialAsk
from skerry.compute.site.standing import Contact
from skerry.models.hosts import Claim, Guest
from skerry.models.volumes import VolumeOrder
from skerry.runtime import batches
from skerry.runtime.errors import Conflict

# More than any instruction takes that has no options.
PLAIN_GUEST_BYTES = 2048


@dataclass
class Session:
    number: int
    agent: str
    revision: int
    hosts: frozenset[str]
    unattached: set[str]
    contact: Contact
    # As its agent's greeting had them.
    directory: str = ""
    run: int = 0
    since: int = 0
    stepped_at: int = 0
    # How often its agent has asked for news.
    polls: int = 0
    # Hosts whose comparison with their claims is committed.
    reconciled: set[str] = field(default_factory=set)
    # Since the leader's last tick.
    is_heard: bool = True
    heard_at: float = -math.inf
    # Servers whose guests must be compared again once their moves have ended.
    put_off: list[str] = field(default_factory=list)
    # The latest instruction for each guest, by host and server, until a reply has room for it.
    unsent: dict[tuple[str, str], Guest] = field(default_factory=dict)
    # Its hosts' claims that have changed since the revision that the agent last said it has.
    changed: dict[tuple[str, str], Claim] = field(default_factory=dict)
    # And every order for a volume, as a guest's instruction must not pass an earlier one.
    volume_orders: list[VolumeOrder] = field(default_factory=list)
    # Its exchanges that wait for news, each with the revision that the agent has.
    held: dict[asyncio.Future[News], int] = field(default_factory=dict)
    has_serial: bool = False
    # For its next news.
    serial_asks: tuple[SerialAsk, ...] = ()
    # Its agent greeted as one that keeps an archive, and has yet to say what that holds.
    owes_offer: bool = False
    # A host of its has shown no write that the site has lost, so its archive may be replaced.
    is_believed: bool = False

    def instructions(self, after: int, up_to: float) -> list[tuple[str, Guest]]:
        changed, unsent = self.changed, self.unsent
        for key, claim in list(changed.items()):
            if claim.instructed_at <= after:
                del changed[key]
            elif claim.instructed_at <= up_to and claim.guest and claim.is_for_agent:
                unsent[key] = claim.guest
        return self.send(list(unsent)) if unsent else []

    def send(self, keys: list[tuple[str, str]]) -> list[tuple[str, Guest]]:
        """As many of those unsent instructions as suit one reply."""
        taken, room = [], batches.BATCH_BYTES
        for key in keys:
            taken.append(item := (key[0], guest := self.unsent.pop(key)))
            room -= len(msgspec.msgpack.encode(item)) if guest.options else PLAIN_GUEST_BYTES
            if room <= 0:
                break
        return taken


def has_ended() -> Conflict:
    return Conflict("That session has ended. Say hello again.")
