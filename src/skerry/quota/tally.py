"""The evidence for a refusal: what one census, and those after it, have read of a project's use.

A refusal needs only a lower bound on use, so a site that is silent or unknown cannot make it false.
Every figure is read after the launch arrived: the site said so before the census began, and each
holder answers after a commit. So a site may count for the most that it has used in any of them.
Room that goes to other launches then refuses this one, whatever is freed meanwhile.
"""

from dataclasses import dataclass, field

from skerry.models.quota import NOTHING
from skerry.models.size import Size
from skerry.quota.notes import Verdict


@dataclass(slots=True)
class Tally:
    tickets: dict[str, int]
    """At each site, the newest launch that it speaks for."""
    limit: Size | None = None
    """None until the ledger has answered."""
    reserves: dict[str, Size] = field(default_factory=dict)
    used: dict[str, Size] = field(default_factory=dict)
    total: Size = NOTHING
    """Of `used`."""

    def count(self, site: str, used: Size) -> bool:
        """True if that is more than it had."""
        before = self.used.get(site, NOTHING)
        if more := used.beyond(before):
            self.used[site], self.total = before + more, self.total + more
        return bool(more)

    def room(self, site: str) -> Size | None:
        """For that site's launches."""
        if self.limit is None:
            return None
        return self.limit - sum(self._kept_from(site).values(), self.total)

    def verdict(self, site: str, silent: list[str]) -> Verdict:
        kept = self._kept_from(site)
        elsewhere = sum(kept.values(), self.total - self.used.get(site, NOTHING))
        return Verdict(
            self.tickets.get(site, 0), self.limit, elsewhere, list(kept), silent, kept=kept
        )

    def _kept_from(self, site: str) -> dict[str, Size]:
        """The unused parts of other sites' reserves."""
        unused = {n: size.beyond(self.used.get(n, NOTHING)) for n, size in self.reserves.items()}
        return {name: size for name, size in unused.items() if size and name != site}
