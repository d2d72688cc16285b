"""A tenant whose launches name no site and fit few sites, so that the fleet has to search."""

from random import Random

from skerry.lab.bench.fleet import Fleet, for_each
from skerry.lab.bench.workload import FLAVOR_CORES
from skerry.lab.chaos.habits import Habits
from skerry.lab.chaos.history import NO_SITE
from skerry.lab.chaos.recorder import LARGEST_BATCH, Account, Order, Vm

CORES = max(FLAVOR_CORES)
LANES = 8


class Seeker:
    def __init__(self, fleet: Fleet, habits: Habits, account: Account, random: Random) -> None:
        self._habits, self._account, self._random = habits, account, random
        self._slots = [
            sum(host["vcpus"] // CORES for host in site["hosts"]) for site in fleet.sites
        ]

    async def launch_a_large_batch(self) -> list[Vm]:
        """Under load, of a size that some sites have room for, or one, or none."""
        return await self._launch(self._random.randint(1, max(self._slots) // 2 + 1))

    async def spoil_all_but_one_site(self) -> None:
        """In an empty fleet. It leaves every site nearly empty, and only the largest wholly so."""
        most = max(self._slots)
        spared = self._random.choice([n for n, slots in enumerate(self._slots) if slots == most])

        async def spoil(site: int) -> None:
            order = Order(self._habits.unique("vm"), CORES, site)
            await self._habits.launch(self._account, order, site)

        await for_each([n for n in range(len(self._slots)) if n != spared], spoil, LANES)

    async def launch_a_whole_site(self) -> list[Vm]:
        return await self._launch(max(self._slots))

    async def _launch(self, count: int) -> list[Vm]:
        label, count = self._habits.unique("vm"), max(1, min(count, LARGEST_BATCH))
        order = Order(label, CORES, NO_SITE, self._random.choice(("", label)), count, count)
        return await self._habits.launch(self._account, order, self._habits.entry(NO_SITE))
