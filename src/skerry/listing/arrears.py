"""How far an index node knows itself to be behind its peers, and for how long.

A site that nobody hears from is no fault of the index: its last known rows are the best that there
are. But if a peer has newer ones, a client may have seen servers there that are missing here, and
clients read absence as deletion.
"""

import math
from dataclasses import dataclass
from enum import IntEnum

from skerry.listing.index import Index, Update
from skerry.listing.query import BOUND_MS

# After a heal every node is behind for a moment, and asking another would be no better.
BEHIND_AFTER_S = 3.0
OUTDATED_AFTER_S = 10.0
# A peer that has not repeated its offer for this long is out of reach.
OFFER_KEPT_S = 15.0


class Lateness(IntEnum):
    NONE = 0
    # Another node should be asked first.
    BEHIND = 1
    # This node must not list.
    OUTDATED = 2


@dataclass(slots=True)
class _Debt:
    began_at: float
    offered_at: float
    as_of: float


class Arrears:
    def __init__(self, index: Index) -> None:
        self._index = index
        self._debts: dict[int, _Debt] = {}

    def note(self, offer: Update, now: float) -> None:
        """A peer has a state of a site that this node could not apply."""
        copy = self._index.copies.get(offer.site)
        # A restored site has gone back, so the rows that are held here leave out nothing listed.
        if copy and offer.revision < copy.revision:
            return
        debt = self._debts.get(offer.site)
        if debt and self._owed_s(offer.site, debt, now):
            debt.offered_at, debt.as_of = now, max(debt.as_of, offer.as_of)
        else:
            self._debts[offer.site] = _Debt(now, now, offer.as_of)

    def owes(self, site: int, now: float) -> bool:
        return site in self._debts and self._owed_s(site, self._debts[site], now) > 0

    def lateness(self, now: float) -> Lateness:
        worst = Lateness.NONE
        for site, debt in list(self._debts.items()):
            owed_s, lasted_s = self._owed_s(site, debt, now), now - debt.began_at
            if not owed_s:
                del self._debts[site]
            elif min(owed_s, lasted_s) > OUTDATED_AFTER_S:
                return Lateness.OUTDATED
            elif lasted_s > BEHIND_AFTER_S:
                worst = Lateness.BEHIND
        return worst

    def _owed_s(self, site: int, debt: _Debt, now: float) -> float:
        """How much older the copy is than the peer's, or 0 if that is within the bound."""
        copy = self._index.copies.get(site)
        owed_s = debt.as_of - copy.as_of if copy else math.inf
        return owed_s if owed_s > BOUND_MS / 1000 and now - debt.offered_at < OFFER_KEPT_S else 0
