"""One process's share of the load: the bench's tenants, and a few that look for trouble."""

import asyncio
import gc
import math
from collections.abc import Callable
from ctypes import c_bool
from functools import cached_property
from itertools import accumulate
from random import Random

from skerry.lab.bench.accounts import Access
from skerry.lab.bench.driver import LARGE_PAGE_SHARE, LATENESS, LISTINGS, STATUS_CALLS
from skerry.lab.bench.figures import Figures
from skerry.lab.bench.fleet import Fleet, for_each
from skerry.lab.bench.running import Running
from skerry.lab.bench.traces import Amount, Life
from skerry.lab.bench.workload import (
    RAM_MB_PER_CORE,
    STATED,
    Keys,
    Launch,
    Tenant,
    Workload,
    draw_cores,
    pick,
    sends_keys,
)
from skerry.lab.chaos.accounts import PLENTY, open_account, set_reserves
from skerry.lab.chaos.ending import Ending, Subject
from skerry.lab.chaos.habits import Habits
from skerry.lab.chaos.history import NEVER, NO_SITE, History, Tally
from skerry.lab.chaos.network_load import NetworkLoad
from skerry.lab.chaos.recorder import (
    LARGEST_BATCH,
    LARGEST_PAGE,
    Account,
    Order,
    Recorder,
    Vm,
)
from skerry.lab.chaos.seeker import Seeker

SKIPPED = "skipped"
MAX_TASKS = 50_000
RECENT_VMS = 50
# The share of launches that has a key, that names no site, that makes several VMs, and whose VM
# is acted on throughout its life.
USUAL_ODDITY, RIVALS_ODDITY = 0.04, 0.35
# Rivals launch at every site against a quota that holds about a third of what they want.
RIVAL_LIMITS, RIVAL_LOW_LIMITS = (10, 24), (4, 8)
RIVAL_LAUNCHES_PER_S = 4.0
RIVAL_LIFE_S = 4.0
LIMIT_CHANGE_EVERY_S = 5.0
CROWD_EVERY_S = 12.0
CROWD_STAYS_S = 4.0
LAST_SEARCHES = 4
# One more rival has this reserve at every site, and the usual rival's limits on top.
# It mostly stays within them, except at two sites, which want more than all the rest of its limit.
RESERVE = Amount(6, 24, 24 * RAM_MB_PER_CORE)
RESERVED_LAUNCHES_PER_SITE_S = 0.4
GREEDY_SITES = 2
# The stated load's tenants have the lowest numbers, and the family's the next.
FIRST_FAMILY_TENANT, FIRST_OWN_TENANT = 500_000, 1_000_000
RESERVING_TENANT = FIRST_OWN_TENANT - 2
NETWORK_TENANT = FIRST_OWN_TENANT - 3
_NO_LAUNCH = Launch(NEVER, 0, 0, 0, 0, 0)


class Driver:
    """Its public methods are the steps of a run, and are called in their order here."""

    def __init__(
        self,
        fleet: Fleet,
        workload: Workload,
        tenants: list[Tenant],
        access: Access,
        history: History,
        part: int,
        seed: int,
        must_stop: c_bool,
        lowers_limits: bool,
        reserves: dict[int, Amount],
        keys: Keys,
        has_rivals: bool,
    ) -> None:
        """It has a tenant with those reserves, if there are any."""
        self._has_rivals = has_rivals
        self._keyed = {t.number for t in tenants if sends_keys(keys, t.number, seed)}
        self._reserves, self._is_stated = reserves, workload.kind == STATED
        self._low_limits = RIVAL_LOW_LIMITS if lowers_limits else RIVAL_LIMITS
        self.advance: Callable[[], None] = lambda: None
        self._fleet, self._workload, self._tenants, self._access = fleet, workload, tenants, access
        self._history, self._part, self._must_stop = history, part, must_stop
        self._own_seed = own_seed = (
            f"{seed} {tenants[0].number}" + tenants[0].prefix * tenants[0].is_slice
        )
        self._random = Random(own_seed)
        self._launches = workload.launches(tenants, Random(f"launches {own_seed}"))
        self._share = sum(tenant.share for tenant in tenants)
        self._steps = list(accumulate(tenant.share for tenant in tenants))
        self._lanes = max(8, round(self._share * min(1000, 12 * workload.site_count)))
        self._accounts: dict[int, Account] = {}
        self._base: dict[int, list[Vm]] = {tenant.number: [] for tenant in tenants}
        self._recent: dict[int, list[Vm]] = {tenant.number: [] for tenant in tenants}
        # The VMs of the fill that are deleted during the load, and when.
        self._passing: list[tuple[Vm, float]] = []
        self._networks: NetworkLoad | None = None
        self._errors: list[BaseException] = []
        self._running = Running(self._errors.append)

    @cached_property
    def _recorder(self) -> Recorder:
        """Made on first use, which is in the process that writes the files."""
        return Recorder(self._fleet, self._access, self._history, self._part)

    @cached_property
    def _habits(self) -> Habits:
        return Habits(self._recorder, self._workload, self._part, self._random)

    @cached_property
    def _ending(self) -> Ending:
        return Ending(self._fleet, self._access, self._recorder, self._habits, self._lanes)

    @cached_property
    def _seeker(self) -> Seeker:
        return Seeker(self._fleet, self._habits, self._crowd, self._random)

    async def create_tenants(self) -> dict[str, int]:
        """The tenant's number for each project."""

        async def create(number: int, *limits: int) -> Account:
            return await open_account(self._fleet, self._access, self._recorder, number, *limits)

        async def create_for(tenant: Tenant) -> None:
            first, units = (0, 2) if self._is_stated else (FIRST_FAMILY_TENANT, 3)
            limits = tenant.limits[:units]
            self._accounts[tenant.number] = await create(first + tenant.number, *limits)

        await for_each(self._tenants, create_for, self._lanes)
        own = FIRST_OWN_TENANT + 3 * self._part
        for number, limits in enumerate((RIVAL_LIMITS, RIVAL_LIMITS, (PLENTY, PLENTY)), own):
            self._accounts[number] = await create(number, *limits)
        self._steady, self._squeezed, self._crowd = (self._accounts[own + n] for n in range(3))
        if self._reserves:
            sums = map(sum, zip(RIVAL_LIMITS, *self._reserves.values(), strict=False))
            account = self._accounts[RESERVING_TENANT] = await create(RESERVING_TENANT, *sums)
            await set_reserves(self._fleet, self._access, account, self._reserves)
        if self._part == 0:
            account = self._accounts[NETWORK_TENANT] = await create(NETWORK_TENANT, *RIVAL_LIMITS)
            # With draws of its own, so that the rest of a seed's load stays as it is.
            self._networks = NetworkLoad(self._fleet, self._habits, account, Random(self._own_seed))
            await self._networks.prepare(self._access.admin_token)
        return {account.project_id: account.number for account in self._accounts.values()}

    async def fill(self) -> None:
        async def launch(wanted: tuple[int, Life]) -> None:
            tenant, (_, dies_s, site, cores, ram_mb, _) = wanted
            order = self._order(tenant, cores, ram_mb, site)
            for vm in await self._habits.launch(self._accounts[tenant], order, site, False):
                self._base[tenant].append(vm)
                if dies_s < math.inf:
                    self._passing.append((vm, dies_s))

        base = [(tenant.number, vm) for tenant in self._tenants for vm in tenant.prefill()]
        self._random.shuffle(base)
        await for_each(base, launch, self._lanes)
        gc.collect()
        gc.freeze()

    async def run(self) -> Figures:
        """Open loop, until told to stop. Returns its lateness, and how many calls it skipped."""
        now, figures = self._recorder.now, Figures()
        sites = range(len(self._fleet.sites))
        for rival in (self._steady, self._squeezed) if self._has_rivals else ():
            self._running.start(self._rival(rival, sites, RIVAL_LAUNCHES_PER_S))
        if self._reserves:
            rival, rate = (
                self._accounts[RESERVING_TENANT],
                RESERVED_LAUNCHES_PER_SITE_S * len(sites),
            )
            self._running.start(self._rival(rival, sites, rate))
            self._running.start(self._rival(rival, sites[:GREEDY_SITES], 2 * RIVAL_LAUNCHES_PER_S))
        self._running.start(self._end_passing())
        if self._has_rivals:
            self._running.start(self._squeeze(self._squeezed))
            self._running.start(self._crowd_sites(self._crowd))
            self._running.start(self._seek_room())
        if self._networks:
            self._running.start(self._networks.run())
        kinds = (self._status, self._listing, self._resize)
        steps = list(accumulate((STATUS_CALLS, LISTINGS, self._workload.resizes_a_launch)))
        rate = self._share * self._workload.launches_per_s * steps[-1]
        began = other_due = now()
        launch = next(self._launches, _NO_LAUNCH)
        while not self._must_stop.value:
            due = min(began + launch.at_s, other_due)
            if due > now():
                await asyncio.sleep(min(0.1, max(0.001, due - now())))
                continue
            figures.add(LATENESS, (now() - due) * 1000)
            if due == other_due:
                other_due += self._random.expovariate(rate)
                work = pick(kinds, steps, self._random)(self._any_tenant())
            else:
                order = self._order(launch.tenant, launch.cores, launch.ram_mb, launch.site)
                entry = self._workload.entry_of(launch, self._random)
                work = self._live(launch.tenant, order, entry, launch.life_s, USUAL_ODDITY)
                launch = next(self._launches, _NO_LAUNCH)
            if len(self._running.tasks) < MAX_TASKS:
                self._running.start(work)
            else:
                figures.counts[SKIPPED] += 1
                work.close()
                await asyncio.sleep(0)
        self._habits.is_ending = True
        while self._running.tasks:
            await asyncio.wait(self._running.tasks)
        what = f"answers that could not be read {self._errors[:1]}"
        self._recorder.events.add(Tally("answers", what, 0, len(self._errors)))
        return figures

    async def audit(self) -> None:
        await self._ending.audit(list(self._accounts.values()))
        if self._networks:
            self._recorder.events.add(await self._networks.audit())

    async def delete_all(self) -> None:
        await self._ending.delete_all(list(self._accounts.values()))

    async def count_leaks(self) -> None:
        await self._ending.count_leaks(list(self._accounts.values()))

    async def refill_quotas(self) -> None:
        """The rivals', and as many of the smallest others as surely fit side by side."""
        await self._ending.restore_limits(self._squeezed)
        room = sum(self._fleet.site_cores()) * self._share / 3
        chosen = [self._steady, self._squeezed]
        for tenant in sorted(self._tenants, key=lambda t: (not t.is_tight, t.cores_limit)):
            if tenant.cores_limit <= room and self._is_stated and not tenant.is_slice:
                room -= tenant.cores_limit
                chosen.append(self._accounts[tenant.number])
        await self._ending.refill_quotas(chosen)

    async def refill_hosts(self, parts: int) -> None:
        sites = range(self._part, len(self._fleet.sites), parts)
        await self._ending.refill_hosts(self._crowd, sites)

    async def seek_the_last_empty_site(self) -> None:
        if self._part == 0:
            await self._seeker.spoil_all_but_one_site()
            for _ in range(LAST_SEARCHES):
                await self._ending.delete(await self._seeker.launch_a_whole_site())
            await self._ending.empty([self._crowd])

    async def find_late_vms(self) -> list[Subject]:
        return await self._ending.find_late_vms(list(self._accounts.values()))

    async def end_round(self, voided: list[Subject]) -> None:
        self._ending.end_round(voided)

    async def close(self) -> None:
        self._ending.end_round()
        self._recorder.close()

    def _any_tenant(self) -> Tenant:
        return pick(self._tenants, self._steps, self._random)

    def _order(self, tenant: int, cores: int, ram_mb: int, site: int) -> Order:
        label = self._habits.unique("vm")
        key = label if tenant in self._keyed else ""
        return Order(label, cores, site, key, ram_mb=0 if self._is_stated else ram_mb)

    async def _end_passing(self) -> None:
        began = self._recorder.now()
        for vm, dies_s in sorted(self._passing, key=lambda passing: passing[1]):
            await self._habits.rest(began + dies_s - self._recorder.now())
            self._running.start(self._habits.delete(vm))

    async def _live(
        self, tenant: int, order: Order, entry: int, life_s: float, oddity: float
    ) -> None:
        habits, draw = self._habits, self._random.random
        account = self._accounts[tenant]
        if draw() < oddity / 2:
            order = order._replace(site=NO_SITE)
        if tries_key := draw() < oddity:
            order = order._replace(key=habits.key_for(tenant, order.site))
        if draw() < oddity / 4:
            order = order._replace(min_count=2, max_count=self._random.randint(2, 4))
        for vm in await habits.launch(account, order, entry, tries_key):
            if (recent := self._recent.get(tenant)) is not None:
                recent[:] = [*recent[-RECENT_VMS:], vm]
            is_restless = draw() < (oddity / 2 if oddity == USUAL_ODDITY else 2 * oddity)
            self._running.start(habits.live(vm, life_s, is_restless))

    async def _status(self, tenant: Tenant) -> None:
        recent = self._recent[tenant.number]
        if vms := recent if recent and self._random.random() < 0.5 else self._base[tenant.number]:
            vm = self._random.choice(vms)
            await self._recorder.show(vm, self._habits.entry(vm.site))

    async def _listing(self, tenant: Tenant) -> None:
        limit = LARGEST_PAGE if self._random.random() < LARGE_PAGE_SHARE else 100
        home = self._workload.site_for(tenant, self._random)
        await self._habits.browse(self._accounts[tenant.number], home, limit)

    async def _resize(self, tenant: Tenant) -> None:
        if base := self._base[tenant.number]:
            await self._habits.resize(self._random.choice(base))

    async def _rival(self, account: Account, sites: range, launches_per_s: float) -> None:
        while not self._habits.is_ending:
            site, life_s = self._random.choice(sites), self._random.expovariate(1 / RIVAL_LIFE_S)
            order = Order(self._habits.unique("vm"), draw_cores(self._random), site)
            entry = self._habits.entry(site)
            self._running.start(self._live(account.number, order, entry, life_s, RIVALS_ODDITY))
            self._running.start(self._habits.browse(account, self._habits.entry(NO_SITE), 100))
            await self._habits.rest(self._random.expovariate(launches_per_s))

    async def _squeeze(self, account: Account) -> None:
        """Each lowering is a recall from every site that holds rights."""
        while not self._habits.is_ending:
            for limits in (self._low_limits, RIVAL_LIMITS):
                await self._recorder.set_limits(account, self._habits.entry(NO_SITE), *limits)
                await self._habits.rest(self._random.uniform(0, 2 * LIMIT_CHANGE_EVERY_S))

    async def _seek_room(self) -> None:
        while not self._habits.is_ending:
            for vm in await self._seeker.launch_a_large_batch():
                self._running.start(self._habits.live(vm, 1.0, False))
            await self._habits.rest(self._random.uniform(0, 2 * CROWD_EVERY_S))

    async def _crowd_sites(self, account: Account) -> None:
        """Takes all the room at one site after another, so that others race for the last slots."""
        habits = self._habits
        while not habits.is_ending:
            site = habits.entry(NO_SITE)
            for cores in (16, 4):
                order = Order(habits.unique("vm"), cores, site, max_count=LARGEST_BATCH)
                for vm in await habits.launch(account, order, site):
                    self._running.start(
                        habits.live(vm, self._random.uniform(1, CROWD_STAYS_S), False)
                    )
            await habits.rest(self._random.uniform(0, 2 * CROWD_EVERY_S))
