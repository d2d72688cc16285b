"""The order in which servers leave a host, and the room that each leaves for those after it."""

from collections import defaultdict
from itertools import islice

from msgspec.structs import astuple

from skerry.compute import claims
from skerry.compute.attachments.pins.wishes import wish_of
from skerry.compute.launching.placement import AGGREGATE_SCOPE, Need, Scheduler
from skerry.compute.server_groups.groups import Members
from skerry.compute.steps import boot, move
from skerry.mapper import Transaction
from skerry.models.hosts import Host
from skerry.models.servers import GroupRule, Server, Shape

# A server that this many hosts can take is in no hurry.
PLENTY = 16


class Departures:
    """Those that the fewest hosts can take go first, and then the largest, while the other hosts
    still have their biggest gaps. An affinity group counts as one server."""

    def __init__(self, tx: Transaction, scheduler: Scheduler, servers: list[Server]) -> None:
        self._tx, self._scheduler = tx, scheduler
        self._hosts = [host for host in tx.query(Host) if host.takes_guests]
        self._enough = max(PLENTY, len(servers))  # The others cannot fill so many.
        self._found: dict[object, list[str]] = {}
        units = defaultdict[str, list[Server]](list)
        for server in servers:
            units[_unit_of(server)].append(server)
        self._takers = {name: self._takers_of(members) for name, members in units.items()}
        free = sum((host.free for host in self._hosts), Shape())
        ranks = {
            name: (min(len(self._takers[name]), PLENTY), -_size_of(members, free), name)
            for name, members in units.items()
        }
        self.in_order = sorted(servers, key=lambda server: ranks[_unit_of(server)])
        self._picky = [(n, _unit_of(s)) for n, s in enumerate(self.in_order) if _is_picky(s)]

    def needed_after(self, position: int) -> set[str]:
        """The hosts on which later servers depend for more than plain room."""
        later = (self._takers[unit] for n, unit in self._picky if n > position)
        return set[str]().union(*(names for names in later if len(names) < self._enough))

    def _takers_of(self, members: list[Server]) -> list[str]:
        tx, needs, rule = self._tx, list(map(self._need_of, members)), _apart_by(members[0])
        most = self._enough if any(map(_is_picky, members)) else PLENTY
        alike = most, *((n.flavor.shape, *n.flavor.extra_specs.items(), n.runs_on) for n in needs)
        if alike not in self._found:
            found = islice(self._scheduler.takers(tx, self._hosts, needs), most)
            self._found[alike] = [host.name for host in found]
        if rule is None:
            return self._found[alike]
        if rule not in self._found:
            others = Members(tx, rule, None)
            self._found[rule] = [n for n in others.hosts() if others.on(n) >= rule.max_per_host]
        closed = set(self._found[rule])
        return [name for name in self._found[alike] if name not in closed]

    def _need_of(self, server: Server) -> Need:
        """With nothing that is its own, so that servers alike share one search."""
        if server.host is None:
            need = boot.need_of(self._tx, server)
        else:
            need = move.need_of(server, claims.host_named(self._tx, server.host), server.flavor)
        return Need(need.flavor, runs_on=need.runs_on)


def _unit_of(server: Server) -> str:
    return server.group.id if server.group and server.group.policy == "affinity" else server.id


def _apart_by(server: Server) -> GroupRule | None:
    return server.group if server.group and server.group.policy == "anti-affinity" else None


def _is_picky(server: Server) -> bool:
    is_steered = any(key.startswith(AGGREGATE_SCOPE) for key in server.flavor.extra_specs)
    return bool(is_steered or wish_of(server.flavor) or _apart_by(server))


def _size_of(members: list[Server], free: Shape) -> float:
    """The largest share that they take of any resource that the site has left."""
    shape = sum((member.flavor.shape for member in members), Shape())
    pairs = zip(astuple(shape), astuple(free), strict=True)
    return float(max(each / max(room, 1) for each, room in pairs))
