"""What a host asks of its site's filters, and how it keeps the answers."""

from collections.abc import Iterable
from ipaddress import IPv4Address

import msgspec

from skerry.compute.agents.protocol import HOLD_S
from skerry.models.filters import Filters, Mac
from skerry.net.rpc import Method, Rpc

# For a host: how much longer than the hold it waits for an answer, and its pause between polls.
CALL_TIMEOUT_S, LEAST_GAP_S = 3.0, 0.1


class FilterPoll(msgspec.Struct, frozen=True):
    hosts: frozenset[str]
    # Of the news that they have.
    digest: bytes
    # The address that each of their routers sends from, by that one's MAC address.
    outlets: dict[Mac, str] = {}
    # Whether they say whom their guests send to. If not, as in 0.8.0, they get every far port.
    asks_for_ways: bool = False
    # Of that news. An agent of 0.8.0 gives None, and gets `filters` in place of `parts`.
    tag: int | None = None
    plans_at: int = 0

    def __post_init__(self) -> None:
        for address in self.outlets.values():
            IPv4Address(address)


class FilterNews(msgspec.Struct, frozen=True):
    filters: Filters
    # Guests that have no port that is theirs to use, such as a copy that an evacuation left.
    barred: frozenset[str]
    digest: bytes = b""
    # By project. None stands for the part that the poll's news had.
    parts: dict[str, Filters | None] | None = None
    # The replica knows its last answer to these hosts by it.
    tag: int = 0
    # The site's revision up to which it shows changes of plans. A restore may not get so far.
    plans_at: int = 0


# At any replica. It waits for news, and gives None if there is none in time.
FILTERS = Method[FilterPoll, FilterNews | None]("agent.filters", FilterPoll, FilterNews | None)
# At a site's leader, from its own nodes: a host needs every far port of those projects.
WANT_ALL = Method[list[str], None]("compute.want_all_far_ports", list[str], None)


def all_of(parts: Iterable[Filters]) -> Filters:
    found = Filters()
    for part in parts:
        found.ports.update(part.ports)
        found.groups.update(part.groups)
        found.networks.update(part.networks)
        found.routers.update(part.routers)
    return found


class HeldFilters:
    """A machine's side."""

    def __init__(self) -> None:
        # With its filters whole. None until the site has answered.
        self.news: FilterNews | None = None
        self._parts: dict[str, Filters] = {}

    async def renew(
        self, rpc: Rpc, hosts: frozenset[str], outlets: dict[str, str], asks_for_ways: bool = True
    ) -> None:
        """It returns once they have changed, or the site has said for a while that they hold."""
        held = self.news or FilterNews(Filters(), frozenset())
        poll = FilterPoll(hosts, held.digest, outlets, asks_for_ways, held.tag, held.plans_at)
        if news := await rpc.call_group(rpc.site, FILTERS, poll, HOLD_S + CALL_TIMEOUT_S):
            self._parts = {k: part or self._parts[k] for k, part in (news.parts or {}).items()}
            filters = all_of((news.filters, *self._parts.values()))
            self.news = msgspec.structs.replace(news, filters=filters, parts=None)
