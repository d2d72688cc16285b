"""The storms of the `quota` and `fleet` scenarios, over projects that the least load pools."""

from collections import Counter
from dataclasses import replace
from functools import partial
from typing import ClassVar
from unittest.mock import patch

from simulation.fleet import Layout
from simulation.scenarios import quota
from simulation.scenarios.fleet import FleetScenario
from simulation.world import World
from skerry.quota.policy import Policy
from skerry.quota.pools import choice, depot

AS_SHIPPED = quota.AS_SHIPPED


class _WithCustomers(FleetScenario):
    def _layout(self) -> Layout:
        sites, regions = self.chance.choice(((4, 1), (6, 2)))
        return replace(super()._layout(), sites=sites, regions=regions, replicas=3)


class _Restores(_WithCustomers, quota.QuotaScenario):
    pass


class _Crashes(_WithCustomers):
    STYLES: ClassVar = {"violent": 3, "wan": 1}


def run(world: World) -> Counter[str]:
    chance, heard = world.random_for("pools"), Counter[str]()
    policy = partial(Policy, pool_at_load=chance.choice((1, 5)), callers_a_depot=0)
    hear = depot.Depot.hear

    def count(self, name, position, now):
        heard.update({"positions at depots": 1, "launches asked of depots": len(position.wants)})
        return hear(self, name, position, now)

    with (
        patch("skerry.quota.site.Policy", policy),
        patch.multiple(choice, LEAST_DEPOTS=1, LEAST_STAY_S=chance.choice((3.0, 60.0))),
        patch.object(depot.Depot, "hear", count),
    ):
        return chance.choice((_Restores, _Crashes))(world).run() + heard
