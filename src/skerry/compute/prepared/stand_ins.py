"""What a rehearsal is given in place of the services that only the leader has.

Each notes what it was asked, for the leader to do. Whatever it lacks ends the rehearsal, so a
transaction that comes to need something new runs at the leader until it is added here.
"""

from typing import Any, NoReturn

import msgspec

from skerry.compute.launching.placement import Need, Scheduler
from skerry.compute.site.standing import Handicap
from skerry.directory import Caller
from skerry.identity import Tokens
from skerry.mapper import Homes, Reader, Transaction
from skerry.mapper.rehearsing import NeedsLeader
from skerry.models.deletions import Deletion
from skerry.models.hosts import Host
from skerry.models.servers import Shape
from skerry.models.size import Size
from skerry.runtime.errors import Refused


class Rest(msgspec.Struct, array_like=True, gc=False):
    """What is left for the leader to check and to do, once it has replayed the script."""

    tokens: tuple[str, ...] = ()
    chosen_hosts: tuple[str, ...] = ()
    spent: tuple[tuple[str, Size], ...] = ()
    released: tuple[tuple[str, Size], ...] = ()
    deletions: tuple[Deletion, ...] = ()


class StandIn:
    """For `Tokens`, `SiteQuota` and the record of deletions."""

    def __init__(self, tokens: Tokens) -> None:
        self._tokens, self.rest = tokens, Rest()

    def check(self, token: str) -> Caller:
        self.rest.tokens += (token,)
        return self._tokens.check(token)

    def spend(self, _: Transaction, project_id: str, size: Size) -> None:
        self.rest.spent += ((project_id, size),)

    def release(self, _: Transaction, project_id: str, size: Size) -> None:
        self.rest.released += ((project_id, size),)

    def append_deletion(self, _: Transaction, deletion: Deletion) -> None:
        self.rest.deletions += (deletion,)

    def __getattr__(self, name: str) -> NoReturn:
        raise NeedsLeader(name)


class Proposer(Scheduler):
    """It proposes a host for a plain launch. Only the leader knows whether that host is heard."""

    def __init__(self, homes: Homes, stand_in: StandIn) -> None:
        super().__init__(homes.site)
        self._homes, self._stand_in = homes, stand_in

    def choose(self, reader: Reader, need: Need) -> Host:
        host = super().choose(reader, need)
        if host.failed_boots:
            raise NeedsLeader("a host's trial")
        self._stand_in.rest.chosen_hosts += (host.name,)
        return host

    def _new_round(self, reader: Reader, need: Need, shape: Shape) -> list[tuple[Handicap, str]]:
        """A round is only a hint, so its reads are not checked, and nothing else may rest on them.

        That goes for its refusal too, which a transaction could catch and store.
        """
        try:
            return super()._new_round(self._homes.local, need, shape)
        except Refused:
            raise NeedsLeader("no room, as far as this copy knows") from None

    def plan(self, *_: Any, **__: Any) -> NoReturn:
        raise NeedsLeader("groups, named hosts, pins, moves and launches of several")
