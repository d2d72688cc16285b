"""The nodes whose votes let a poll leave a site out. See `omissions.py` for the rules.

A voter holds no rows. It remembers for which sites it has voted and when, and says how far back
that memory is whole.
"""

import math
import zlib
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from itertools import chain, zip_longest
from typing import NamedTuple

from skerry.listing.polling.arrivals import Revisions
from skerry.listing.routes import index_nodes
from skerry.net.rpc import Method, Rpc
from skerry.net.topology import Group, Identity, Topology

# Nine regions' nodes. It is odd, and a restart of one node in each group leaves most of them.
VOTERS = 27
# Votes that are this close are remembered as one, and older ones are joined past that many.
SPELL_S = 1.0
MAX_SPELLS = 32


class Electorate(NamedTuple):
    """The voters by one version of the fleet map."""

    names: tuple[str, ...]
    digest: int
    is_of_regions: bool = False

    @classmethod
    def of(cls, topology: Topology) -> "Electorate":
        """The first regions with an index. In a small fleet, sites outvote the loss of those."""
        regions = (region for region in topology.index_regions() if region.has_started)
        names = list(chain.from_iterable(map(_able, regions)))
        if not (is_of_regions := len(names) >= VOTERS):
            sites = [site for site in topology.served_sites() if not site.parent]
            spread = sites[:: max(len(sites) // (VOTERS - len(names)), 1)]
            names += filter(None, chain.from_iterable(zip_longest(*map(_able, spread))))
        names = names[: (min(len(names), VOTERS) - 1) | 1]
        return cls(tuple(names), zlib.crc32(" ".join(names).encode()), is_of_regions)

    @property
    def most(self) -> int:
        return len(self.names) // 2 + 1


def _able(group: Group) -> list[str]:
    """Each group begins with another, as their first nodes may restart together."""
    names = [m.name for m in group.members if m.token_keys and not m.awaits_promotion]
    first = group.number % max(len(names), 1)
    return names[first:] + names[:first]


class Canvass(NamedTuple):
    # Of the electorates that the asker consults. The last is by its present map.
    digests: list[int]
    # The sites that its polls may have to leave out, with its revision of each.
    lacking: Revisions
    # It wants the votes of so many seconds before this arrives.
    span_s: float
    # Some index node may still run 0.8.0, whose polls ask for no votes.
    is_mixed: bool
    # Of the electorates that it has consulted to their end, and will not look back into.
    ended: Sequence[int] = ()


class Ballot(NamedTuple):
    digest: int
    # Those of the lacking sites for which it does not vote.
    denied: list[int]
    # Each with how many seconds ago it last voted so. None is missing from the last `whole_s`.
    spells: list[tuple[float, Revisions]]
    whole_s: float
    # From an index node: for how long it knows what polls have left out, and how far ahead.
    known_s: tuple[float, float] | None = None


VOTE = Method[Canvass, Ballot]("listing.vote", Canvass, Ballot)


@dataclass(slots=True)
class _Spell:
    began_at: float
    ended_at: float
    votes: Revisions


def lowest(one: Revisions, other: Revisions) -> Revisions:
    if not one or one is other or other.items() <= one.items():
        return one or other
    return one | {site: at for site, at in other.items() if at < one.get(site, math.inf)}


def without(votes: Revisions, sites: list[int]) -> Revisions:
    return {site: votes[site] for site in votes.keys() - sites} if sites else votes


class Voter:
    """Every node has one, as the fleet map may come to name it."""

    def __init__(self, rpc: Rpc, is_upgraded: Callable[[], bool]) -> None:
        self._topology, self._now = rpc.topology, rpc.runtime.clock.monotonic
        self._check_upgrade, self._is_upgraded = is_upgraded, is_upgraded()
        # An index node votes against the sites of which it knows better.
        self.denies: Callable[[Revisions], list[int]] | None = None
        self._last_asked: dict[str, tuple[float, Revisions]] = {}
        self.known_s: Callable[[], tuple[float, float] | None] = lambda: None
        self._spells: list[_Spell] = []
        self._whole_from = self._now() if self._is_upgraded else math.inf
        self._map_changed_at, self._is_map_new = self._now(), True
        self._electorate = Electorate((), 0)
        # By when each earlier electorate had ended, here and at the askers.
        self._ended_at: dict[int, float] = {}
        rpc.topology.watch(self._note_map_change)
        rpc.serve(VOTE, self._serve_vote, index_nodes(rpc.topology))

    def is_upgraded(self) -> bool:
        """Whether no node of the fleet can run 0.8.0 any more."""
        self._is_upgraded = self._is_upgraded or self._check_upgrade()
        return self._is_upgraded

    def _note_map_change(self, _changed: list[Group]) -> None:
        self._map_changed_at, self._is_map_new = self._now(), True

    @property
    def electorate(self) -> Electorate:
        if self._is_map_new:
            old, self._electorate = self._electorate, Electorate.of(self._topology)
            self._is_map_new = False
            if old != self._electorate:
                self._ended_at[old.digest] = self._map_changed_at
        return self._electorate

    async def _serve_vote(self, index: Identity, asked: Canvass) -> Ballot:
        now, digest, lacking = self._now(), self.electorate.digest, asked.lacking
        if asked.is_mixed and not self.is_upgraded():
            self._whole_from = math.inf
        else:
            self._whole_from = min(self._whole_from, now)
        denied = self.denies(lacking) if self.denies else self._unseconded(index.name, lacking)
        denied = denied if asked.digests[-1:] == [digest] else list(lacking)
        self._cast(without(lacking, denied), now)
        self._ended_at |= dict.fromkeys(asked.digests[:-1], now)
        # Another electorate may have allowed polls then, and the asker would not hear of those.
        known = *asked.digests, *asked.ended
        others = (at for ended, at in self._ended_at.items() if ended not in known)
        whole_s = min(now - max([self._whole_from, *others]), asked.span_s)
        spells = [(now - s.ended_at, s.votes) for s in self._spells if s.ended_at >= now - whole_s]
        return Ballot(digest, denied, spells, whole_s, self.known_s())

    def _unseconded(self, asker: str, lacking: Revisions) -> list[int]:
        """In a large fleet, a node with no index votes for what a second index node lacks too."""
        self._last_asked[asker], lately = (self._now(), lacking), self._now() - 2 * SPELL_S
        sites = set(lacking) if self._electorate.is_of_regions else set()
        for name, (at, theirs) in self._last_asked.items():
            if sites and name != asker and at > lately:
                sites -= theirs.keys()
        return sorted(sites)

    def _cast(self, votes: Revisions, now: float) -> None:
        spells = self._spells
        if not votes:
            return
        if spells and now < spells[-1].began_at + SPELL_S:
            spells[-1].ended_at, spells[-1].votes = now, lowest(spells[-1].votes, votes)
        else:
            spells.append(_Spell(now, now, votes))
        # A poll that looks back to the earlier one meets the later too.
        if len(spells) > 1 and spells[-2].votes.items() <= spells[-1].votes.items():
            del spells[-2]
        if len(spells) > MAX_SPELLS:
            oldest = spells.pop(0)
            spells[0].votes = lowest(spells[0].votes, oldest.votes)
