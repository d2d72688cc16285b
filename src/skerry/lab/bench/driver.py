"""One process's share of the load: some of the tenants, from their creation to their removal."""

import asyncio
import gc
from collections import Counter, deque
from collections.abc import Callable, Coroutine, Iterator
from contextlib import closing
from itertools import accumulate, groupby
from random import Random
from typing import Any

from skerry.lab.bench.accounts import Access, open_project, set_quota
from skerry.lab.bench.alarm import Alarm
from skerry.lab.bench.books import NEVER, Books, Vm
from skerry.lab.bench.calls import FOLLOW_FOR_S, LARGE_PAGE, PAGE, Calls, now
from skerry.lab.bench.figures import Figures
from skerry.lab.bench.fleet import SERVERS, Fleet, for_each, for_each_over
from skerry.lab.bench.headlines import keep_apart
from skerry.lab.bench.running import Running
from skerry.lab.bench.traces import LONE, Amount, Life
from skerry.lab.bench.workload import Launch, Tenant, Workload, pick
from skerry.runtime.errors import Unavailable

# For each launch. Following a VM to ACTIVE and to its end makes two more status calls.
STATUS_CALLS, LISTINGS = 7.0, 1.0
LARGE_PAGE_SHARE, POLL_SHARE = 0.01, 0.05
FILL_ATTEMPTS = 12
AWAIT_TENANT_S = 0.2
# Making a tenant takes about two seconds of round trips.
MOST_TENANTS_A_LANE = 50
# A burst's connections are opened this long before it. One process's handshakes would otherwise
# queue behind each other for 30 ms, and be timed as the fleet's.
CONNECT_AHEAD_S = 1.0
# Launches at one site within a span this long are a burst.
BURST_S = 0.05
LATENESS = "lateness of the load itself"
_NO_LAUNCH = Launch(NEVER, 0, 0, 0, 0, 0), 0


class Driver:
    def __init__(
        self,
        fleet: Fleet,
        workload: Workload,
        tenants: list[Tenant],
        access: Access,
        seed: str,
        workloads: int,
        sends_keys: Callable[[int], bool],
        missing_sites: int,
    ) -> None:
        """`workloads` is how many run side by side. They share the calls in flight."""
        self._sends_keys = sends_keys
        self._fleet, self._workload, self._tenants, self._access = fleet, workload, tenants, access
        self._random = Random(seed)
        self._launches = workload.launches(tenants, Random(f"launches {seed}"))
        self._books: dict[int, Books] = {}
        # The VMs of the fill that are deleted during the load, and when.
        self._passing: list[tuple[Books, Vm, float]] = []
        self._running = Running(self._note_error)
        self._share = sum(tenant.share for tenant in tenants)
        self._lanes = max(8, round(self._share * min(2000, 12 * workload.site_count) / workloads))
        self.advance: Callable[[], None] = lambda: None
        self.calls = Calls(fleet, workload, self._random, missing_sites)

    async def create_tenants(self, least_s: float = 0.0) -> None:
        await self._create_all(self._tenants, least_s, self.advance)

    async def fill(self, least_s: float = 0.0) -> None:
        base = [(b.tenant.number, vm) for b in self._books.values() for vm in b.tenant.prefill()]
        self._random.shuffle(base)
        await self._launch_all(base, least_s)

    async def create_and_fill(self, least_s: float) -> None:
        """Each tenant's VMs are spread over the time that is left once it has been made."""
        first, *rest = tenants = self._tenants
        placed = (
            (self._random.uniform(order / len(tenants), 1), tenant.number, vm)
            for order, tenant in enumerate(tenants)
            for vm in tenant.prefill()
        )
        base = [(number, vm) for _, number, vm in sorted(placed, key=lambda each: each[0])]
        await self._create_all([first], 0.0)
        await asyncio.gather(self._create_all(rest, least_s), self._launch_all(base, least_s))

    async def _create_all(
        self, tenants: list[Tenant], least_s: float, advance: Callable[[], None] = lambda: None
    ) -> None:
        async def create(tenant: Tenant) -> None:
            where = self._fleet, self._access, tenant.sites[0]
            project_id, token = await open_project(*where, f"{self._workload.kind}-{tenant.number}")
            await set_quota(*where, project_id, *tenant.limits)
            sends_keys = self._sends_keys(tenant.number)
            self._books[tenant.number] = Books(tenant, project_id, token, sends_keys)
            advance()

        lanes = max(self._lanes, len(tenants) // MOST_TENANTS_A_LANE)
        await for_each_over(least_s, tenants, create, lanes)

    async def _launch_all(self, base: list[tuple[int, Life]], least_s: float) -> None:
        """Each is given with its tenant's number."""

        async def launch(wanted: tuple[int, Life]) -> None:
            tenant, (_, dies_s, site, cores, ram_mb, _) = wanted
            while not (books := self._books.get(tenant)):
                await asyncio.sleep(AWAIT_TENANT_S)
            size, fields = Amount(1, cores, ram_mb), self._more_fields(books)
            for _ in range(FILL_ATTEMPTS):
                if vm := await self.calls.launch(books, site, size, site, now(), LONE, fields):
                    books.base.append(vm)
                    if dies_s < NEVER:
                        self._passing.append((books, vm, dies_s))
                    return self.advance()
                if not books.has_room_for(size):
                    return self.advance()  # A launch that got no answer may have taken its place.
            name = self._fleet.sites[site]["name"]
            raise Unavailable(
                f"Cannot fill {name}. If it holds the VMs of a run that was interrupted or kept, "
                f"use a new lab. The last failure: {self.calls.last_failure}"
            )

        await for_each_over(least_s, base, launch, self._lanes)
        await self._fleet.connect()
        gc.collect()
        gc.freeze()

    async def run(
        self, start: float, warmup_s: float, seconds: float, reads: bool, followed_share: float
    ) -> None:
        """Send each call when it is due, whether or not earlier ones were answered."""
        calls = self.calls
        calls.timed_from, calls.timed_until = start + warmup_s, start + warmup_s + seconds
        for books, vm, dies_s in self._passing:
            self._running.start(self._end(books, vm, start + dies_s, followed_share > 0))
        for books in self._books.values():
            books.polled_at = start
        launches = self._connecting_ahead(self._launches)
        launch, entry = next(launches, _NO_LAUNCH)
        others = self._other_calls(start) if reads else iter([(NEVER, self._status)])
        other_due, other = next(others)
        with closing(Alarm()) as alarm:
            while (due := min(start + launch.at_s, other_due)) < calls.sent_until:
                if due > now():
                    await alarm.at(due)
                if calls.timed_from <= due < calls.timed_until:
                    calls.figures.add(LATENESS, (now() - due) * 1000)
                if due == other_due:
                    self._running.start(other(due))
                    other_due, other = next(others)
                else:
                    follow = self._random.random() < followed_share
                    self._running.start(self._live(launch, entry, due, follow))
                    launch, entry = next(launches, _NO_LAUNCH)
        if self._running.tasks:
            await asyncio.wait(self._running.tasks, timeout=3 * FOLLOW_FOR_S)

    async def audit(self) -> None:
        """Every acknowledged VM is there, and nothing else is."""

        async def compare(books: Books) -> None:
            path, site = f"{SERVERS}?limit=1000", books.tenant.sites[0]
            rows = await self._fleet.rows(site, path, books.token)
            listed = {row["id"] for row in rows if row["name"].startswith(books.tenant.prefix)}
            kept = {vm.id for vm in books.live.values() if vm.delete_sent_at == NEVER}
            for lost in kept - listed:
                self.calls.figures.wrong(f"{lost} was acknowledged but is not listed at the end")
            if len(extra := listed - books.live.keys()) > books.unknown_launches:
                self.calls.figures.wrong(f"{min(extra)} is listed, but was refused or deleted")
            books.listed = listed
            await self.calls.audit_resizes(books)
            self.advance()

        await for_each(self._books.values(), compare, self._lanes // 4)

    async def figures(self) -> Figures:
        keep_apart(self.calls.figures, self._workload.kind)
        return self.calls.figures

    async def clean_up(self) -> None:
        async def delete(found: tuple[Books, str]) -> None:
            books, vm_id = found
            site = vm.site if (vm := books.live.get(vm_id)) else 0
            path = f"{SERVERS}/{vm_id}"
            await self._fleet.insist(site, "DELETE", path, books.token, None, [204, 404])
            self.advance()

        everything = [(books, vm_id) for books in self._books.values() for vm_id in books.listed]
        await for_each(everything, delete, self._lanes)

    def _more_fields(self, books: Books) -> dict[str, Any]:
        """For the launch of a long-lived VM."""
        return {}

    def _connecting_ahead(self, launches: Iterator[Launch]) -> Iterator[tuple[Launch, int]]:
        """Each with the site at which it enters."""
        coming: deque[tuple[Launch, int]] = deque()
        for _, group in groupby(launches, lambda launch: launch.at_s // BURST_S):
            together = [(launch, self._workload.entry_of(launch, self._random)) for launch in group]
            for site, count in Counter(entry for _, entry in together).items():
                if count > 1:
                    self._running.start(self._fleet.open_ahead(site, count))
            coming += together
            while coming[0][0].at_s < together[0][0].at_s - CONNECT_AHEAD_S:
                yield coming.popleft()
        yield from coming

    def _other_calls(
        self, due: float
    ) -> Iterator[tuple[float, Callable[[float], Coroutine[Any, Any, None]]]]:
        self._everyone = list(self._books.values())
        self._steps = list(accumulate(books.tenant.share for books in self._everyone))
        kinds = (self._status, self._listing, self._resize)
        steps = list(accumulate((STATUS_CALLS, LISTINGS, self._workload.resizes_a_launch)))
        rate = self._share * self._workload.launches_per_s * steps[-1]
        while True:
            due += self._random.expovariate(rate)
            yield due, pick(kinds, steps, self._random)

    def _note_error(self, error: BaseException) -> None:
        self.calls.figures.wrong(f"an answer could not be read: {error!r}")

    async def _live(self, launch: Launch, entry: int, due: float, follow: bool) -> None:
        books, size = self._books[launch.tenant], Amount(1, launch.cores, launch.ram_mb)
        vm = await self.calls.launch(books, launch.site, size, entry, due, launch.burst)
        if vm:
            await self._follow(books, vm, due, launch.life_s, follow)

    async def _follow(self, books: Books, vm: Vm, due: float, life_s: float, polls: bool) -> None:
        books.recent.append(vm)
        if polls:
            await self.calls.see_active(books, vm, due)
        await self._end(books, vm, due + life_s, polls)

    async def _end(self, books: Books, vm: Vm, due: float, follow: bool) -> None:
        if due < self.calls.sent_until:
            await asyncio.sleep(due - now())
            await self.calls.delete(books, vm, self._entry(vm.site), now(), follow)

    async def _status(self, due: float) -> None:
        books = self._any_tenant()
        vms = books.recent if books.recent and self._random.random() < 0.5 else books.base
        if vms:
            vm: Vm = self._random.choice(vms)
            await self.calls.status(books, vm, self._entry(vm.site), due)

    async def _listing(self, due: float) -> None:
        books = self._any_tenant()
        entry = self._entry(self._workload.site_for(books.tenant, self._random))
        if (draw := self._random.random()) < POLL_SHARE:
            return await self.calls.poll(books, entry, due)
        limit = LARGE_PAGE if draw < POLL_SHARE + LARGE_PAGE_SHARE else PAGE
        await self.calls.listing(books, entry, limit, due)

    async def _resize(self, due: float) -> None:
        books = self._any_tenant()
        if books.base and (vm := self._random.choice(books.base)).other_cores is None:
            await self.calls.resize(books, vm, self._entry(vm.site), due)

    def _any_tenant(self) -> Books:
        return pick(self._everyone, self._steps, self._random)

    def _entry(self, home: int) -> int:
        return self._workload.entry_for(home, self._random)
