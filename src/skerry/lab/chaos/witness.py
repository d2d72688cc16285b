"""A client that knows where the faults are, and so can ask the most awkward questions."""

import asyncio
from itertools import count
from random import Random

from skerry.lab.bench.accounts import Access
from skerry.lab.bench.fleet import Fleet, for_each
from skerry.lab.chaos.accounts import PLENTY, open_account
from skerry.lab.chaos.driver import FIRST_OWN_TENANT
from skerry.lab.chaos.ending import Ending, Subject
from skerry.lab.chaos.habits import MAX_UNKNOWN_CHANGES, Habits
from skerry.lab.chaos.history import NO_SITE, Tally
from skerry.lab.chaos.recorder import LARGEST_PAGE, Account, Order, Recorder, Vm
from skerry.lab.chaos.revoker import revoke_tokens
from skerry.lab.chaos.uploader import Uploader

CENSUS_EVERY_S = 0.5
DELETE_WITHIN_S = 5.0
LANES = 32


class Witness:
    """Keeps a VM at each site. Its calls are recorded and checked like any tenant's."""

    def __init__(self, fleet: Fleet, access: Access, recorder: Recorder, habits: Habits) -> None:
        self._fleet, self._access, self._recorder, self._habits = fleet, access, recorder, habits
        self._vms: dict[int, Vm] = {}
        self._marks = count()
        self.now = recorder.now
        self.ending = Ending(fleet, access, recorder, habits, LANES)

    async def arrive(self) -> Account:
        self._account = await open_account(
            self._fleet, self._access, self._recorder, FIRST_OWN_TENANT - 1, PLENTY, PLENTY
        )
        self.uploader = Uploader(self._fleet, self._account, self._recorder, self._habits)
        await for_each(range(len(self._fleet.sites)), self.settle_in, LANES)
        return self._account

    async def settle_in(self, site: int) -> None:
        """Makes sure, if the site has room, of a VM whose history the checker can still search."""
        if site not in self._vms or self._vms[site].unknown_changes >= MAX_UNKNOWN_CHANGES:
            self._vms.pop(site, None)
            order = Order(self._habits.unique("vm"), 1, site)
            for vm in await self._habits.launch(self._account, order, site):
                self._vms[site] = vm

    async def write(self, site: int, nodes: list[int], entry: int | None = None) -> float | None:
        """Through each of those nodes at once. When the first was acknowledged, if any was.

        The nodes are the site's own, or those of `entry`.
        """
        entry = site if entry is None else entry
        if (vm := self._vms.get(site)) is None:
            return None
        changes = await asyncio.gather(
            *(
                self._recorder.change(
                    vm, "mark", entry, text=f"mark-{next(self._marks)}", node=node
                )
                for node in nodes
            )
        )
        return min((change.answered for change in changes if change.is_done), default=None)

    async def read(self, site: int, nodes: list[int]) -> None:
        if vm := self._vms.get(site):
            await asyncio.gather(*(self._recorder.show(vm, site, node) for node in nodes))

    async def visit(self, site: int) -> None:
        """What a user who stands at the site does."""
        await self._recorder.log_in(self._account, site)
        await self._recorder.page(self._account, site, 100)
        await self._recorder.page(self._account, site, 100, home=site)

    async def replace_vm(self, site: int) -> None:
        """A cut-off site keeps the rights that a delete frees, so this launch needs nobody else."""
        if (vm := self._vms.pop(site, None)) is None:
            return
        await self._habits.delete(vm, self.now() + DELETE_WITHIN_S)
        if vm.id not in self._account.vms:
            order = Order(self._habits.unique("vm"), 1, site)
            launch = await self._recorder.launch(self._account, order, site)
            what = f"refusals of a launch within the rights that a cut site holds ({launch})"
            self._recorder.events.add(Tally("service", what, 0, int(launch.status in (403, 503))))
            if launch.is_done:
                self._vms[site] = self._habits.adopt(self._account, launch.server, site)

    async def take_censuses(self, random: Random) -> None:
        while not self._habits.is_ending:
            site = self._habits.entry(NO_SITE)
            hosts = self._fleet.sites[site]["hosts"]
            fits_a_page = sum(host["vcpus"] for host in hosts) <= 2 * LARGEST_PAGE
            host = "" if fits_a_page else random.choice(hosts)["name"]
            await self._recorder.census(self._account, site, host)
            await self._habits.rest(CENSUS_EVERY_S)

    async def revoke_tokens(self) -> None:
        await revoke_tokens(self._fleet, self._access, self._account, self._recorder, self._habits)

    async def leave(self) -> None:
        await self.uploader.read_all_and_delete()
        await self.ending.audit([self._account])
        await self.ending.empty([self._account])

    async def find_late_vms(self) -> list[Subject]:
        return await self.ending.find_late_vms([self._account])
