"""The links that a site's nodes have to other sites, which they share.

Each node tells the others of its site whom it is connected to, and passes on their calls under its
own certificate. So a pair of sites needs one link and not nine. What a node has heard may be out
of date, which costs the call another round and never a wrong answer.
"""

import asyncio
from collections.abc import Container
from functools import lru_cache
from typing import Annotated

import msgspec

from skerry.net.channel import Method
from skerry.net.dialer import Dialer
from skerry.net.topology import Identity, Topology, group_of
from skerry.runtime.errors import Elsewhere

ANNOUNCE_AFTER_S = 0.1
MAX_ANNOUNCED = 4096

Announcement = Annotated[list[str], msgspec.Meta(max_length=MAX_ANNOUNCED)]
LINKS: Method[list[str], None] = Method("links", Announcement, None)


@lru_cache(maxsize=64)
def unread(name: str) -> Method[msgspec.Raw, msgspec.Raw]:
    """The method of that name, for a node that only passes its request and reply on."""
    return Method(name, msgspec.Raw, msgspec.Raw)


class SiteLinks:
    def __init__(self, name: str, topology: Topology, dialer: Dialer) -> None:
        self._name, self._site, self._topology, self._dialer = (
            name,
            group_of(name),
            topology,
            dialer,
        )
        self._own: dict[str, None] = {}
        self._of_neighbours: dict[str, frozenset[str]] = {}
        self._to_tell: dict[str, None] = {}
        dialer.on_opened.append(self._note_change)
        dialer.on_lost.append(self._note_change)

    def __len__(self) -> int:
        return len(self._own)

    def hear(self, neighbour: Identity, members: list[str]) -> None:
        self._of_neighbours[neighbour.name] = frozenset(members)

    def require(self, member: str, neighbour: str) -> None:
        """A call is passed on only over a link of this node's own, so it cannot go in circles."""
        if member not in self._own:
            self._tell([neighbour])
            raise Elsewhere(f"{self._name} has no link to {member}. Try again.")

    def holder_of(self, member: str, avoid: Container[str] = ()) -> str | None:
        """Another node of this site that is answering, and has a link to that member."""
        for neighbour, members in self._of_neighbours.items():
            if member in members and neighbour not in avoid and self._dialer.is_sound(neighbour):
                return neighbour
        return None

    def _note_change(self, member: str) -> None:
        group, is_open = self._topology.find(group_of(member)), member in self._dialer.open
        if group is None or group.kind != "site":
            return
        if group.name != self._site:
            if is_open:
                self._own[member] = None
            else:
                self._own.pop(member, None)
            self._tell([m.name for m in self._topology.group(self._site).members])
        elif not is_open:
            self._of_neighbours.pop(member, None)
        elif self._own:
            self._tell([member])

    def _tell(self, neighbours: list[str]) -> None:
        if not self._to_tell:
            asyncio.get_running_loop().call_later(ANNOUNCE_AFTER_S, self._announce)
        self._to_tell.update(dict.fromkeys(neighbours))

    def _announce(self) -> None:
        neighbours, self._to_tell = self._to_tell, {}
        for neighbour in neighbours:
            if neighbour != self._name:
                self._dialer.message(neighbour, LINKS.name, list(self._own)[:MAX_ANNOUNCED])
