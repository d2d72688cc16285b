"""Whether another index node may know better than this one, which then should be asked instead.

A site that nobody hears from is no fault of the index: its last known rows are the best that there
are. But if a peer has newer ones, a client may have seen servers there that are missing here, and
clients read absence as deletion. So a node compares each old copy with its peers', and doubts it
until most of them have answered and none has offered a newer one.

While a node was frozen, cut off or stopped, a site may have gone on and then fallen silent. Its old
copy is then not the last that was listed. So it doubts such a copy until a peer that has no such
doubt has nothing later, or no peer has.

A site that this node has not heard may have been listing from the peers that it cannot hear either.
So that site is told to doubt this node's old copies, until those peers have had time to answer.

A faulty uplink may carry a peer's offers but none of its rows. Its site then counts as cut off once
a third node is no better off, and that peer sends other sites' endpoints to the rest.
"""

import math
from dataclasses import dataclass, field
from enum import IntEnum, auto
from typing import NamedTuple

from skerry.listing.copies.index import Index, Key
from skerry.listing.copies.shelf import EVERY_PROJECT
from skerry.listing.copies.site_copy import Mark
from skerry.listing.endpoint.merge import UNKNOWN_AGE_S
from skerry.listing.polling.polls import DOUBT_S
from skerry.listing.rounds import BOUND_S, DOUBTED_S, LEASE_S, ROUND_S, SILENT_S
from skerry.net.topology import Topology
from skerry.runtime import Clock

# A copy is compared from this age.
LAGGING_S = 2.0
NEARLY_DOUBTED_S = DOUBTED_S - 2 * ROUND_S
# For peers that are silent, and for rows that are known to be missing.
PATIENCE_S = 2 * BOUND_S
# For silent peers after a cut. Listings must be fresh in 10 s, and noticing a heal takes time.
AFTER_A_CUT_S = 7.0
# For the next part of a pull. A poll that has waited this long still has time for a notice.
STALLED_S = 2 * SILENT_S
# At a heal every peer offers every site. Only the newest few offers count.
MAX_OFFERS = 3


class State(IntEnum):
    """Each has the effects of those before it."""

    LEVEL = auto()
    # Too few peers have answered about an old copy. Endpoints prefer another node.
    UNCOMPARED = auto()
    # A peer has offered newer rows of an old copy. It answers no poll.
    BEHIND = auto()
    # It was cut off, and has not caught up. It gives every site as past the bound.
    AWAY = auto()
    # It has long known of far newer rows. It lists nothing.
    OUTDATED = auto()


class _Offer(NamedTuple):
    at: float
    as_of: float


@dataclass(slots=True)
class _Offers:
    first_at: float
    # When a peer that made one last sent any rows. It stands still from the first stall on.
    fed_at: float
    by_peer: dict[str, _Offer] = field(default_factory=dict)


class Reached(NamedTuple):
    """How far a peer had got with the sites that this node lacked."""

    asked_at: float
    revisions: dict[int, int]
    sure_of: set[int]


class Lateness:
    def __init__(self, index: Index, clock: Clock, topology: Topology) -> None:
        self._index, self._now, self._topology = index, clock.monotonic, topology
        self.live_sites: dict[int, str] = {}
        # The others hold no server yet, and nobody waits for them.
        self.served_sites: set[int] = set()
        self._unheld: tuple[int, dict[int, str], list[int]] = 0, self.live_sites, []
        # For each peer, when the last comparison that it answered was sent.
        self.compared_at: dict[str, float] = {}
        # For each site, when the peers last showed that there is no later copy.
        self.confirmed_at: dict[int, float] = {}
        # When a node with no index, at a third site, last failed to pull what is offered here.
        self.failed_others_at: dict[Key, float] = {}
        self.reached: dict[str, Reached] = {}
        self._started_at = self._now()
        self._heard_at = -math.inf
        # When the last silence of each length ended.
        self._back_at = dict.fromkeys((SILENT_S, BOUND_S), -math.inf)
        self._offers: dict[Key, _Offers] = {}
        # The site that it was furthest behind with, and until when no other need be looked at.
        self._worst_offer: tuple[Key, float] = (0, EVERY_PROJECT), -math.inf
        # By a site's name, when it was last past the bound here.
        self._apart_at: dict[str, float] = {}
        # When each peer last subscribed, and whether it lacked this node's own site.
        self._lacks_here: dict[str, tuple[float, bool]] = {}

    def site_of(self, name: str) -> str:
        member = self._topology.member(name)
        return member.site if member else ""

    def lacking(self, age_s: float = BOUND_S) -> list[int]:
        """The sites of which it has no copy, and then those with an older one, oldest first."""
        return list(self._dates_of_lacking(age_s))

    def _dates_of_lacking(self, age_s: float) -> dict[int, float]:
        old = self._index.older_than(self._now() - age_s)
        if unheld := self.served_sites.intersection(self.unheld()):
            old = dict.fromkeys(sorted(unheld), -math.inf) | old
        if self.served_sites.issuperset(old):
            return old
        return {site: at for site, at in old.items() if site in self.served_sites}

    def unheld(self) -> list[int]:
        """The sites that this node has no copy of, even if they have yet to serve."""
        index, (held, of_sites, _) = self._index, self._unheld
        if held != index.held or of_sites is not self.live_sites:
            sites = sorted(self.live_sites.keys() - index.copies.keys())
            self._unheld = index.held, self.live_sites, sites
        return self._unheld[2]

    def lagging_since(self, time: float, but_also: str) -> list[int]:
        """Those that have begun to lag since then, and that peer's site if it lags at all."""
        site, lacking = self.site_of(but_also), self._dates_of_lacking(LAGGING_S).items()
        return [n for n, at in lacking if at + LAGGING_S >= time or self.live_sites[n] == site]

    def awaited_from_peers(self) -> list[int]:
        """The unheld sites that a peer may hold, soon after this node's start."""
        if self._now() > self._started_at + DOUBT_S:
            return []

        def may_hold(peer: str, site: int) -> bool:
            has_offered = peer in self.reached and self.reached[peer].revisions.get(site, 0) > 0
            is_there = self.site_of(peer) == self.live_sites[site]
            return not is_there and (has_offered or self.compared_at[peer] == -math.inf)

        unheld = filter(self.served_sites.__contains__, self.unheld())
        return [site for site in unheld if any(may_hold(peer, site) for peer in self.compared_at)]

    def is_in_minority(self, age_s: float = NEARLY_DOUBTED_S) -> bool:
        """Whether most sites are about to be doubted."""
        return 2 * len(self.lacking(age_s)) > len(self.served_sites)

    def is_cut_off(self, age_s: float = NEARLY_DOUBTED_S) -> bool:
        """If its peers have answered since, it is those sites that are out."""
        return self.is_in_minority(age_s) and not self._is_compared(age_s)

    def _is_compared(self, age_s: float) -> bool:
        """Whether enough peers have answered about every copy of that age."""
        peers = len(self.compared_at)
        return self._peers_compared(age_s) >= min(peers, max(peers // 2, 1))

    def _peers_compared(self, age_s: float) -> int:
        if (since := self.must_compare_since(age_s)) > -math.inf:
            since = max(since, self._now() - LEASE_S)
        return sum(at >= since for at in self.compared_at.values())

    def hear_another_site(self, is_listing: bool) -> None:
        if is_listing:
            self._back_at = {for_s: self.cut_off_at(for_s) for for_s in self._back_at}
        self._heard_at = self._now()

    def cut_off_at(self, for_s: float = BOUND_S) -> float:
        """When this node had last been cut off or frozen for that long, which may be now."""
        return self._now() if self._now() - self._heard_at > for_s else self._back_at[for_s]

    def is_just_back(self) -> bool:
        """Its links come back one by one, so the sites that it still lacks may be sound."""
        return self._now() < self._back_at[BOUND_S] + SILENT_S

    def doubted(self) -> list[int]:
        """The sites that have been silent since before this node was last away."""
        back_at = max(self._started_at, self._back_at[BOUND_S])
        # Rows from a disk that are not known to be the last say so by their age.
        oldest = self._now() - UNKNOWN_AGE_S
        old = self._dates_of_lacking(max(DOUBTED_S, self._now() - back_at - ROUND_S))
        return [
            site
            for site, as_of in old.items()
            if oldest < as_of < back_at > self.confirmed_at.get(site, -math.inf)
        ]

    def sure_of(self, sites: list[int]) -> list[int]:
        """Those of which no index can have listed later rows than this node has."""
        if not sites or self.out_of_touch_s():
            return []
        as_of, oldest = self._index.as_of, self._now() - UNKNOWN_AGE_S
        return [site for site in {*sites} - {*self.doubted()} if as_of(site) > oldest]

    def settle_doubts(self, hears_most: bool) -> None:
        """An index that stands at a cut site has shown its later rows to no other site."""
        back_at = max(self._started_at, self._back_at[BOUND_S])
        self._apart_at |= dict.fromkeys(
            map(self.live_sites.__getitem__, self.lacking()), self._now()
        )
        for site in self.doubted():
            revision, name = self._index.copies[site].revision, self.live_sites[site]
            level = {
                peer: site in each.sure_of
                for peer, each in self.reached.items()
                if each.asked_at >= back_at and each.revisions.get(site, math.inf) <= revision
            }
            are_all = all(peer in level or self.site_of(peer) == name for peer in self.compared_at)
            if (are_all and (level or hears_most)) or any(level.values()):
                self.confirmed_at[site] = self._now()

    def unsure_for_s(self, asking_site: str) -> float:
        """For how long other index nodes may have been getting later rows than its old ones."""
        return math.inf if self._doubts_others(asking_site) else self.out_of_touch_s()

    def out_of_touch_s(self) -> float:
        in_touch_at = max([self._heard_at, *self.confirmed_at.values()])
        return max(self._now() - in_touch_at - BOUND_S, 0)

    def was_apart(self, site: str) -> bool:
        """Only such a site can be given a worse `state` than one that has no name."""
        return self._now() < self._apart_at.get(site, -math.inf) + AFTER_A_CUT_S

    def _doubts_others(self, asking_site: str) -> bool:
        doubted = self.doubted()
        if self.was_apart(asking_site):
            silent = self.lacking(DOUBTED_S)
            doubted += silent if self._lacks_a_peer() else filter(self.is_owed, silent)
        return any(self.live_sites[site] != asking_site for site in doubted)

    def _lacks_a_peer(self) -> bool:
        return self._peers_compared(DOUBTED_S) < len(self.compared_at)

    def is_on_the_smaller_side(self) -> bool:
        """Of a split, whose other side an endpoint may also reach."""
        silent = len(self._dates_of_lacking(DOUBTED_S))
        return silent > 1 and 2 * silent >= len(self.served_sites) and self._lacks_a_peer()

    def note_subscriber(self, peer: str, lacks_own_site: bool) -> None:
        self._lacks_here[peer] = self._now(), lacks_own_site

    def is_shut_in(self) -> bool:
        """Whether its own site's rows reach no peer, so that all of them list without those."""
        lacks = [lacks for at, lacks in self._lacks_here.values() if at > self._now() - LEASE_S]
        return len(lacks) >= (1 if len(self.compared_at) == 1 else 2) and all(lacks)

    def note_offer(self, key: Key, offer: Mark, peer: str) -> None:
        """A peer has a state that this node could not apply."""
        held, now = self._index.version(*key), self._now()
        # A restored site has gone back, so the rows that are held here leave out nothing listed.
        if held is None or offer.revision >= held.revision:
            if not (leads := self._leads(key)):
                self._offers[key] = _Offers(now, now)
            by_peer = self._offers[key].by_peer
            as_of = max(offer.as_of, by_peer[peer].as_of) if peer in leads else offer.as_of
            by_peer[peer] = _Offer(now, as_of)
            if len(by_peer) > MAX_OFFERS:
                others = (name for name in by_peer if name != peer)
                del by_peer[min(others, key=lambda name: leads.get(name, 0))]

    def is_coming(self, site: int) -> bool:
        """Whether rows are arriving from a peer whose copy does not lag.

        Other peers need not be asked about it, as they will be once a copy that new has lagged.
        """
        if (offers := self._offers.get((site, EVERY_PROJECT))) is None:
            return False
        now, newest = self._now(), max(offer.as_of for offer in offers.by_peer.values())
        return now < offers.fed_at + SILENT_S and now < newest + LAGGING_S

    def note_part(self, peer: str) -> None:
        for offers in self._offers.values():
            if peer in offers.by_peer and self._now() <= offers.fed_at + STALLED_S:
                offers.fed_at = self._now()

    def must_compare_since(self, age_s: float = LAGGING_S) -> float:
        """A comparison that was sent after this time covered every copy of that age."""
        if not (old := self._dates_of_lacking(age_s)):
            return -math.inf
        lagged_at = next(reversed(old.values())) + LAGGING_S
        return max(lagged_at, self._started_at, self._back_at[BOUND_S])

    def state(self, project: bytes | None, asking_site: str) -> State:
        """Of the rows of one project, or with None of those of any."""
        if (by_offers := self._state_by_offers(project)) is State.OUTDATED:
            return by_offers
        if self._is_away(asking_site):
            return State.AWAY
        if by_offers is State.BEHIND:
            return by_offers
        is_sure = self._is_compared(DOUBTED_S) and not self._doubts_others(asking_site)
        return State.LEVEL if is_sure else State.UNCOMPARED

    def _state_by_offers(self, project: bytes | None) -> State:
        """A node that is catching up has thousands, so for a moment it looks only at the worst."""
        if not self._offers:
            return State.LEVEL
        now, index, (worst, until) = self._now(), self._index, self._worst_offer
        if now >= until or (state := self._state_by(worst)) is State.LEVEL:
            old = (*index.older_than(now - DOUBTED_S), *self.unheld())
            keys = filter(self._offers.__contains__, ((site, EVERY_PROJECT) for site in old))
            worst = max(keys, key=self._state_by, default=worst)
            self._worst_offer, state = (worst, now + ROUND_S), self._state_by(worst)
        late = ((n, p) for n, c in index.partial.items() for p in c.late if project in (None, p))
        return max([state, *map(self._state_by, late)])

    def _state_by(self, key: Key) -> State:
        if key not in self._offers or (age_s := self._age_s(key)) <= DOUBTED_S:
            return State.LEVEL
        owed_s = self._owed_s(key)
        if min(age_s, self._now() - self._offers[key].first_at) > PATIENCE_S < owed_s:
            return State.OUTDATED
        return State.BEHIND if owed_s else State.LEVEL

    def _is_away(self, asking_site: str) -> bool:
        """From when it hears no other site, until it has caught up with its peers.

        Just after a cut it has some sites afresh and lacks what was launched at the others, and
        its answer would pass for that of a node which had heard all along. An asker has its own
        site's rows, so lacking those misleads nobody.
        """
        cut_off_at = self.cut_off_at()
        is_uncompared = any(at < cut_off_at for at in self.compared_at.values())
        awaits_peers = is_uncompared and self._now() < cut_off_at + AFTER_A_CUT_S

        def was_missed(site: int) -> bool:
            offers = self._offers.get((site, EVERY_PROJECT))
            return bool(offers and offers.first_at < cut_off_at + PATIENCE_S and self.is_owed(site))

        return bool(awaits_peers or self._offers) and any(
            self.live_sites[site] != asking_site and (awaits_peers or was_missed(site))
            for site in self.lacking(PATIENCE_S)
        )

    def owed(self, project: bytes | None) -> list[Key]:
        return list(filter(self._owed_s, self._offered(project)))

    def is_any_owed(self, project: bytes | None) -> bool:
        return any(map(self._owed_s, self._offered(project)))

    def _offered(self, project: bytes | None) -> list[Key]:
        return [k for k in self._offers if project is None or k[1] in (EVERY_PROJECT, project)]

    def is_owed(self, site: int) -> bool:
        return bool(self._owed_s((site, EVERY_PROJECT)))

    def forget_met_offers(self) -> None:
        self._offers = {key: self._offers[key] for key in self._offers if self._leads(key)}

    def _age_s(self, key: Key) -> float:
        held = self._index.version(*key)
        return self._now() - held.as_of if held else 0 if key[1] else math.inf

    def _owed_s(self, key: Key) -> float:
        """How much older the copy is than a peer's, or 0 if that peer is as good as cut off."""
        if peer := self.stalled_peer(key):
            lately = self._now() - LEASE_S
            heard = {self.site_of(name) for name, at in self.compared_at.items() if at > lately}
            if heard - {self.site_of(peer)} or self.failed_others_at.get(key, lately) > lately:
                return 0
        return max(self._leads(key).values(), default=0)

    def stalled_peer(self, key: Key) -> str | None:
        """The only one that offers those rows, if neither it nor its site gets any through."""
        leads = self._leads(key)
        if len(leads) != 1 or self._now() <= self._offers[key].fed_at + STALLED_S:
            return None
        (peer,), silent = leads, map(self.live_sites.get, self.lacking(LAGGING_S))
        return peer if self.site_of(peer) in silent else None

    def stalled(self) -> dict[Key, str]:
        return {key: peer for key in self._offers if (peer := self.stalled_peer(key))}

    def _leads(self, key: Key) -> dict[str, float]:
        """How much newer each peer's copy is, unless that is little or the peer is gone."""
        if key not in self._offers or key[0] not in self.live_sites:
            return {}
        now = self._now()
        held_as_of = now - self._age_s(key)
        return {
            peer: offer.as_of - held_as_of
            for peer, offer in self._offers[key].by_peer.items()
            if now - offer.at <= LEASE_S and offer.as_of - held_as_of > ROUND_S
        }
