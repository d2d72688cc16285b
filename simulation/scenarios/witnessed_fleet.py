"""The fleet's storms, at sites that have enough hosts for witnesses.

There is no `wan` storm. It requires every answer, and may take a node together with the one agent
that stands for all of a site's hosts, which holds that site up.
"""

from collections import Counter
from dataclasses import replace
from typing import ClassVar

from simulation.fleet import Layout
from simulation.scenarios.fleet import FleetScenario
from simulation.world import World
from skerry.store.witnesses.steward import FEWEST_SEATS


class WitnessedFleetScenario(FleetScenario):
    STYLES: ClassVar = {"violent": 6, "slow": 1}

    def _layout(self) -> Layout:
        usual = super()._layout()
        vcpus = usual.host_vcpus * usual.hosts // FEWEST_SEATS
        return replace(usual, hosts=FEWEST_SEATS, host_vcpus=vcpus)


def run(world: World) -> Counter[str]:
    return WitnessedFleetScenario(world).run()
