"""What a tenant does with its VMs: careful where a real client is, and racing where it can."""

import asyncio
from collections import Counter
from collections.abc import Coroutine
from itertools import count
from random import Random
from typing import Any

from skerry.lab.bench.accounts import OTHER_IMAGE_ID
from skerry.lab.bench.calls import POLL_OVERLAP_S
from skerry.lab.bench.driver import POLL_SHARE
from skerry.lab.bench.workload import FLAVOR_CORES, Workload, draw_cores
from skerry.lab.chaos.history import NO_SITE, Action, Launch, Read
from skerry.lab.chaos.recorder import LARGEST_PAGE, Account, Order, Recorder, Vm

FIRST_POLL_S = 0.05
LONGEST_POLL_S = 2.0
KEYED_ATTEMPTS = 4
RACING_REPEAT_SHARE = 0.3
RACING_ACTION_SHARE = 0.3
# A change with an unknown outcome may land at any later time, which doubles the checker's search.
MAX_UNKNOWN_CHANGES = 3
LOOK_AGAIN_S = 10.0
_NEXT: dict[str, tuple[Action, ...]] = {
    "ACTIVE": ("stop", "reboot", "rebuild", "resize", "resize", "resize", "rename", "mark"),
    "SHUTOFF": ("start", "start", "rebuild", "resize", "rename", "mark"),
    "VERIFY_RESIZE": ("confirm", "revert"),
}
_ANY: tuple[Action, ...] = ("stop", "start", "confirm", "revert", "rename", "rename", "mark")


class Habits:
    def __init__(self, recorder: Recorder, workload: Workload, part: int, random: Random) -> None:
        self.is_ending = False
        self._recorder, self._workload = recorder, workload
        self._part, self._random = part, random
        self._numbers = count()
        self._keys_used = Counter[tuple[int, int]]()
        # Each tenant's poller that is not busy: its name, and the time that it asks for next.
        self._pollers: dict[Account, tuple[str, float] | None] = {}

    def unique(self, prefix: str) -> str:
        """Closed by a letter, so that none is the beginning of another."""
        return f"{prefix}-{self._part}-{next(self._numbers)}x"

    def is_another_parts(self, label: str) -> bool:
        """Each slice of a tenant looks after the VMs that it launched."""
        return label.startswith("vm-") and not label.startswith(f"vm-{self._part}-")

    def key_for(self, tenant: int, site: int) -> str:
        """New at that site. A tenant uses the same keys at every site that it names."""
        if site == NO_SITE:
            return self.unique("key")
        self._keys_used[tenant, site] += 1
        return f"key-{self._part}-{self._keys_used[tenant, site]}"

    def entry(self, home: int) -> int:
        if home == NO_SITE:
            return self._random.randrange(self._workload.site_count)
        return self._workload.entry_for(home, self._random)

    async def rest(self, seconds: float) -> None:
        """Cut short by the end of the load."""
        until = self._recorder.now() + seconds
        while not self.is_ending and (left := until - self._recorder.now()) > 0:
            await asyncio.sleep(min(left, LONGEST_POLL_S))

    async def launch(
        self, account: Account, order: Order, entry: int, tries_key: bool = True
    ) -> list[Vm]:
        """The VMs that it is known to have made. Any others are found at the end.

        A keyed launch is repeated until it has an outcome, and with `tries_key` also needlessly.
        """
        if order.key:
            attempts = await self._repeat(account, order, entry, tries_key)
        else:
            attempts = [await self._recorder.launch(account, order, entry)]
        ids = [attempt.server for attempt in attempts if attempt.server]
        if not ids and any(attempt.is_unknown for attempt in attempts):
            await self.rest(LOOK_AGAIN_S)
        elif not ids or order.max_count == 1:
            return [self.adopt(account, id, order.site) for id in ids[:1]]
        home = order.site
        if ids and home == NO_SITE:
            # Only its home is sure to list a whole batch at once.
            await self._recorder.show(first := self.adopt(account, ids[0], home), entry)
            home = first.site
        read = await self._recorder.page(
            account, self.entry(home), LARGEST_PAGE, home=home, label=order.label
        )
        ids += [self._recorder.rows[number].id for number in read.rows]
        return [self.adopt(account, id, home) for id in dict.fromkeys(ids)]

    def adopt(self, account: Account, id: str, site: int) -> Vm:
        return account.vms.setdefault(id, Vm(account, id, site))

    async def live(self, vm: Vm, life_s: float, is_restless: bool) -> None:
        until = self._recorder.now() + life_s
        await self.wait_until_idle(vm)
        while is_restless and self._recorder.now() < until and await self.fidget(vm):
            await self.rest(self._random.uniform(0, 0.4))
        await self.rest(until - self._recorder.now())
        if not self.is_ending:
            last_word = [self.fidget(vm)] if is_restless else []
            await asyncio.gather(*last_word, self.delete(vm))

    async def wait_until_idle(self, vm: Vm) -> None:
        pause_s = FIRST_POLL_S
        while not self.is_ending and vm.id in vm.account.vms:
            await asyncio.sleep(pause_s)
            read = await self._recorder.show(vm, self.entry(vm.site))
            if read.rows and vm.seen and not vm.seen.task:
                return
            pause_s = min(LONGEST_POLL_S, 2 * pause_s)

    async def fidget(self, vm: Vm) -> bool:
        """One action, or three at once through different sites. False if it has to stop."""
        if self.is_ending or vm.unknown_changes >= MAX_UNKNOWN_CHANGES:
            return False
        actions = _NEXT.get(vm.seen.status, _ANY) if vm.seen and not vm.seen.task else _ANY
        calls: list[Coroutine[Any, Any, object]] = [
            self._act(vm, self._random.choice(actions), self.entry(vm.site))
        ]
        if self._random.random() < RACING_ACTION_SHARE:
            calls += [self._act(vm, self._random.choice(actions), self.entry(NO_SITE))]
            calls += [self._act(vm, self._random.choice(actions), self.entry(vm.site))]
            calls += [self._recorder.show(vm, self.entry(vm.site))]
        await asyncio.gather(*calls)
        return (await self._recorder.show(vm, self.entry(vm.site))).status != 404

    async def resize(self, vm: Vm) -> None:
        if vm.unknown_changes < MAX_UNKNOWN_CHANGES and await self._act(
            vm, "resize", self.entry(vm.site)
        ):
            await self.wait_until_idle(vm)
            await self._act(vm, self._random.choice(_NEXT["VERIFY_RESIZE"]), self.entry(vm.site))

    async def delete(self, vm: Vm, until: float | None = None) -> None:
        """Follows it to its 404, until that time or else the end of the load."""
        is_accepted, pause_s = False, 2 * FIRST_POLL_S
        while vm.id in vm.account.vms:
            if self.is_ending if until is None else self._recorder.now() > until:
                return
            if not is_accepted:
                change = await self._recorder.change(vm, "delete", self.entry(vm.site))
                is_accepted = change.status in (204, 404)
            await asyncio.sleep(pause_s)
            await self._recorder.show(vm, self.entry(vm.site))
            pause_s = min(LONGEST_POLL_S, 2 * pause_s)

    async def browse(self, account: Account, home: int, limit: int) -> None:
        """Mostly the first page of everything; also one site, all sites, page two or a poll."""
        draw, entry = self._random.random(), self.entry(home)
        if draw < 0.03:
            await self._recorder.page(account, entry, limit, home=home)
        elif draw < 0.06:
            await self._recorder.page(account, entry, limit, complete=True)
        elif draw < 0.09:
            if (first := await self._recorder.page(account, entry, 3)).has_more:
                await self._recorder.page(account, self.entry(NO_SITE), 3, after=self.last(first))
        elif draw < 0.09 + POLL_SHARE:
            await self._poll(account, entry, limit)
        else:
            await self._recorder.page(account, entry, limit)

    def last(self, read: Read) -> str:
        return self._recorder.rows[read.rows[-1]].id

    async def _poll(self, account: Account, entry: int, limit: int) -> None:
        """One at a time, each from a little before the last that was answered in full."""
        sent = self._recorder.now()
        poller = self._pollers.get(account, (self.unique("poller"), sent - POLL_OVERLAP_S))
        if poller is None:
            return
        self._pollers[account] = None
        last = await self._recorder.poll(account, entry, limit, *poller)
        self._pollers[account] = (poller[0], sent - POLL_OVERLAP_S) if last.is_done else poller
        if last.status == 400:
            del self._pollers[account]

    async def _repeat(
        self, account: Account, order: Order, entry: int, tries_key: bool
    ) -> list[Launch]:
        def again(repeated: Order) -> Coroutine[Any, Any, Launch]:
            through = entry if order.site == NO_SITE else self.entry(NO_SITE)
            return self._recorder.launch(account, repeated, through)

        racing = [again(order)] if tries_key and self._random.random() < RACING_REPEAT_SHARE else []
        attempts = await asyncio.gather(self._recorder.launch(account, order, entry), *racing)
        while len(attempts) < KEYED_ATTEMPTS and attempts[-1].status not in (202, 403, 409):
            await self.rest(1.0)
            attempts.append(await again(order))
        if tries_key and any(attempt.is_done for attempt in attempts):
            is_same = self._random.random() < 0.7
            attempts.append(
                await again(order if is_same else order._replace(label=self.unique("vm")))
            )
        return attempts

    async def _act(self, vm: Vm, action: Action, entry: int) -> bool:
        text, cores = "", 0
        if action == "resize" and vm.account.ram_limit_mb:
            action = "mark"  # The checker takes such a VM's RAM from its launch.
        if action in ("rename", "mark"):
            text = self.unique(action)
        elif action == "rebuild":
            text = self._random.choice(("", OTHER_IMAGE_ID))
        elif action == "resize":
            cores = draw_cores(self._random)
            if vm.seen and cores == vm.seen.cores:
                cores = FLAVOR_CORES[abs(FLAVOR_CORES.index(cores) - 1)]
        return (await self._recorder.change(vm, action, entry, text=text, cores=cores)).is_done
