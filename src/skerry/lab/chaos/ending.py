"""Once the faults are over: find every VM, delete them all, and fill quotas and hosts again.

A launch of unknown outcome may land at any later time, and would then look like a leak. So a last
listing looks for any that landed during the round. Such a VM voids only the counts that it can
change: its own project's, and its site's. It is deleted, and the round is run and judged again.
"""

import asyncio
import time
from collections import Counter
from collections.abc import Container, Iterable

from skerry.lab.bench.accounts import DISK_GB_PER_CORE, Access
from skerry.lab.bench.books import CLOCK_SKEW_S
from skerry.lab.bench.fleet import PATIENCE_S, SERVERS, Fleet, for_each
from skerry.lab.bench.workload import FLAVOR_CORES, RAM_MB_PER_CORE
from skerry.lab.chaos.accounts import RETRY_S, apply_limits
from skerry.lab.chaos.habits import Habits
from skerry.lab.chaos.history import NO_SITE, Launch, Row, Tally
from skerry.lab.chaos.recorder import (
    LARGEST_BATCH,
    LARGEST_PAGE,
    Account,
    Order,
    Recorder,
    Vm,
)

MAX_REFILLED_QUOTAS = 100
# Deletes spend most of their time between polls.
DELETES_A_LANE = 8


Subject = str | int


class Ending:
    def __init__(
        self, fleet: Fleet, access: Access, recorder: Recorder, habits: Habits, lanes: int
    ) -> None:
        self._fleet, self._access, self._lanes = fleet, access, lanes
        self._recorder, self._habits = recorder, habits
        # Each count, with the project's id or the site's number that it is about.
        self._round: list[tuple[Subject, Tally]] = []
        # The wall time as of which each tenant was last listed in full.
        self._listed_at: dict[Account, float] = {}

    async def audit(self, accounts: list[Account]) -> None:
        """Lists every tenant in full, until none of its VMs has a task in progress."""
        deadline = self._recorder.now() + PATIENCE_S / 2

        async def audit(account: Account) -> None:
            while busy := [row for row in await self._find_all(account) if row.task]:
                if self._recorder.now() > deadline:
                    break
                await asyncio.sleep(RETRY_S)
            self._note_progress(f"VMs still in a task {busy[:1]}", 0, len(busy))

        await for_each(accounts, audit, self._lanes)

    async def find_late_vms(self, accounts: list[Account]) -> list[Subject]:
        """The project and site of each VM made after its tenant was last listed.

        An older one was hidden.
        """
        since, late = self._recorder.now(), list[Subject]()

        async def look(account: Account) -> None:
            known, listed_at = set(account.vms), self._listed_at.get(account, 0.0)
            await self._find_all(account, since)
            found = sorted(account.vms.keys() - known)
            hidden = [id for id in found if _created_at(id) < listed_at - CLOCK_SKEW_S]
            what = f"VMs that a complete listing left out, or that came back {hidden[:1]}"
            self._recorder.events.add(Tally("leaks", what, 0, len(hidden)))
            for id in set(found) - set(hidden):
                late.extend((account.project_id, account.vms[id].site))

        await for_each(accounts, look, self._lanes)
        return late

    def end_round(self, voided: Container[Subject] = ()) -> None:
        for subject, tally in self._round:
            if subject not in voided:
                self._recorder.events.add(tally)
        self._round.clear()

    async def empty(self, accounts: list[Account]) -> None:
        await self.delete_all(accounts)
        await self.count_leaks(accounts)

    async def delete_all(self, accounts: list[Account]) -> None:
        await self.delete([vm for account in accounts for vm in account.vms.values()])

    async def delete(self, vms: list[Vm]) -> None:
        patience_s = PATIENCE_S / 2

        async def delete(vm: Vm) -> None:
            nonlocal patience_s
            await self._habits.delete(vm, self._recorder.now() + patience_s)
            if vm.id in vm.account.vms:
                patience_s = RETRY_S  # The run has failed, and only needs to end.

        await for_each(vms, delete, self._lanes * DELETES_A_LANE)

    async def count_leaks(self, accounts: list[Account]) -> None:
        async def count(account: Account) -> None:
            left = list(account.vms)
            self._note_progress(f"VMs that cannot be deleted {left[:1]}", 0, len(left))
            path = f"/compute/v2.1/os-quota-sets/{account.project_id}/detail"
            site = self._habits.entry(NO_SITE)
            answer = await self._fleet.insist(site, "GET", path, account.token, None, [200])
            for kind in ("instances", "cores", "ram"):
                used = answer.json()["quota_set"][kind]["in_use"]
                what = f"{kind} in use by emptied {account.project_id}"
                self._count(account.project_id, Tally("leaks", what, 0, used))

        await for_each(accounts, count, self._lanes)

    async def restore_limits(self, account: Account) -> None:
        await apply_limits(self._recorder, account, 0)

    async def refill_quotas(self, accounts: list[Account]) -> None:
        """Every instance and core of each quota, from one site while it has room, and no more."""

        async def refill(account: Account) -> None:
            first, sites = self._habits.entry(NO_SITE), len(self._fleet.sites)
            sizes = sizes_that_fill(account.instances_limit, account.cores_limit)
            wanted, found = sum(cores * count for cores, count in sizes.items()), 0
            for cores, left in sorted(sizes.items(), reverse=True):
                for site in range(first, first + sites):
                    while left and (made := await self._take(account, site % sites, cores, left)):
                        left, found = left - made, found + made * cores
            project = account.project_id
            what = f"cores that fit the quota of {project}"
            self._count(project, Tally("leaks", what, wanted, found))
            extra = await self._take(account, first, 1, 1)
            self._count(project, Tally("quota", f"VMs past the full quota of {project}", 0, extra))

        accounts = accounts[:MAX_REFILLED_QUOTAS]
        await for_each(accounts, refill, self._lanes)
        await self.empty(accounts)

    async def refill_hosts(self, account: Account, sites: Iterable[int]) -> None:
        async def refill(site: int) -> None:
            wanted, found = await self._free_cores(site), 0
            for cores in (max(FLAVOR_CORES), 1):
                while made := await self._take(account, site, cores, LARGEST_BATCH):
                    found += made * cores
            await self._recorder.census(account, site)
            what = f"cores that fit {self._fleet.sites[site]['name']}"
            self._count(site, Tally("leaks", what, wanted, found))

        await for_each(sites, refill, self._lanes)
        await self.empty([account])

    async def _find_all(self, account: Account, since: float = 0.0) -> list[Row]:
        """As of that time or later."""
        rows: list[Row] = []
        after, deadline = "", self._recorder.now() + PATIENCE_S / 2
        while self._recorder.now() < deadline:
            entry = self._habits.entry(NO_SITE)
            read = await self._recorder.page(account, entry, LARGEST_PAGE, after=after)
            true_at = read.sent - read.age_ms / 1000
            if read.status != 200 or read.unavailable or true_at < since:
                await asyncio.sleep(RETRY_S)
                continue
            if not after:
                self._listed_at[account] = time.time() - self._recorder.now() + true_at
            rows += [self._recorder.rows[number] for number in read.rows]
            if not read.has_more:
                break
            after = self._habits.last(read)
        else:
            self._note_progress(f"complete listings of {account.project_id}", 1, 0)
        for row in rows:
            if not self._habits.is_another_parts(row.label):
                self._habits.adopt(account, row.id, row.site)
        return rows

    async def _take(self, account: Account, site: int, cores: int, most: int) -> int:
        """Launches up to that many, and says how many. A key makes it safe to insist."""
        label, deadline = self._habits.unique("vm"), self._recorder.now() + PATIENCE_S / 4
        order = Order(label, cores, site, key=label, max_count=min(most, LARGEST_BATCH))
        launch: Launch = await self._recorder.launch(account, order, site)
        while launch.status not in (202, 403, 409) and self._recorder.now() < deadline:
            await asyncio.sleep(RETRY_S)
            launch = await self._recorder.launch(account, order, site)
        while launch.is_done:
            read = await self._recorder.page(
                account, site, LARGEST_PAGE, home=site, label=label, complete=True
            )
            if read.is_done or self._recorder.now() > deadline:
                ids = {launch.server, *(self._recorder.rows[number].id for number in read.rows)}
                return len([self._habits.adopt(account, id, site) for id in ids])
            await asyncio.sleep(RETRY_S)
        return 0

    async def _free_cores(self, site: int) -> int:
        """What the hosts hold, less the VMs that were in the lab before the run."""
        name = self._fleet.sites[site]["name"]
        path = f"{SERVERS}/detail?all_tenants=1&limit={LARGEST_PAGE}&availability_zone={name}"
        free = {
            host["name"]: Counter(vcpus=host["vcpus"], ram=host["ram_mb"], disk=host["disk_gb"])
            for host in self._fleet.sites[site]["hosts"]
        }
        for row in await self._fleet.rows(site, path, self._access.admin_token):
            if room := free.get(row["OS-EXT-SRV-ATTR:host"]):
                room.subtract({kind: row["flavor"][kind] for kind in room})
        return sum(
            min(room["vcpus"], room["ram"] // RAM_MB_PER_CORE, room["disk"] // DISK_GB_PER_CORE)
            for room in free.values()
        )

    def _count(self, subject: Subject, tally: Tally) -> None:
        self._round.append((subject, tally))

    def _note_progress(self, what: str, wanted: int, found: int) -> None:
        """No late launch explains a lack of progress, so that always stands."""
        self._recorder.events.add(Tally("progress", what, wanted, found))


def _created_at(server_id: str) -> float:
    """An id is a version 7 UUID, which begins with the milliseconds of its creation."""
    return int(server_id.replace("-", "")[:12], 16) / 1000


def sizes_that_fill(instances: int, cores: int) -> Counter[int]:
    """How many VMs of each size use up the instances, and the cores as far as flavors allow."""
    left = min(instances, cores)
    spare, sizes = cores - left, Counter[int]()
    for size in sorted(FLAVOR_CORES, reverse=True):
        sizes[size] = left if size == 1 else min(left, spare // (size - 1))
        left, spare = left - sizes[size], spare - sizes[size] * (size - 1)
    return +sizes
