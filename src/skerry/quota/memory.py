"""What a site's leader remembers of one project. All of it may be lost."""

import math
from dataclasses import dataclass, field

from skerry.models.quota import Rights
from skerry.quota.centre import Centre
from skerry.quota.habits import Habits
from skerry.quota.pace import Pace
from skerry.quota.pools.customer import Customer
from skerry.quota.pools.depot import Depot
from skerry.quota.step import Site, only_advice
from skerry.quota.waiting import Line


@dataclass(slots=True)
class Memory:
    habits: Habits = field(default_factory=Habits)
    pace: Pace = field(default_factory=Pace)
    line: Line | None = None
    centre: Centre | None = None
    state_at: float = math.inf
    """When the ledger is next owed a statement."""
    customer: Customer | None = None
    depot: Depot | None = None

    def depots(self, site: Site, rights: Rights, now: float) -> list[str]:
        """The nearest, if the project is pooled."""
        if not rights.centre.is_pooled:
            return []
        self.customer = self.customer or Customer()
        return self.customer.depots(site, rights.project_id, now)

    def supplier(self, site: Site, rights: Rights, now: float) -> str | None:
        """Its depot, if it is a customer. The centre is none, as it gathers rights for others."""
        depots = self.depots(site, rights, now)
        return depots[0] if depots and site.name not in (depots[0], rights.centre.site) else None

    def watch(self, site: Site, rights: Rights, now: float) -> float:
        """When the centre is next owed a report, or the depot a position."""
        habits = self.habits
        with only_advice(site.runtime):
            if rights.centre.is_pooled and self.supplier(site, rights, now) and self.customer:
                patience_s = self.customer.patience_s(habits, rights) + self.pace.lag_s(now)
            else:
                patience_s = habits.patience_s(rights, site.policy)
            is_due = patience_s < math.inf and self.line is None
            habits.report_at = min(habits.report_at, now + patience_s) if is_due else math.inf
        return habits.report_at
