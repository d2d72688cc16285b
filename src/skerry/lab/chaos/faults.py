"""The faults, and their seeded schedule.

Faults of a site's nodes, of its workers, and across the WAN are dealt from separate decks at once,
so they overlap. No group ever has a majority of its disks damaged, which nothing could survive.
"""

import asyncio
import math
from collections import defaultdict
from collections.abc import Callable, Collection
from random import Random
from typing import Literal

from skerry.lab.chaos.history import Episode, Run
from skerry.lab.chaos.levers import Levers
from skerry.lab.chaos.witness import Witness
from skerry.store.witnesses.steward import FEWEST_SEATS

SITES_A_LOCAL_DECK = 30
CUT_SHARE = 0.05
# Short enough to end before anything notices, and long enough to outlast every timeout.
SHORT_S, LONG_S = (0.2, 6.0), (6.0, 16.0)
# A call has reached the next site by then, and has not yet been sent to a second node there.
CROSSING_S = 0.3
LOCAL_REST_S = (5.0, 8.0)
# Longer than the checker allows a heal, so that some calls have no excuse to fail.
WIDE_REST_S = (11.0, 16.0)


class Faults:
    """One deck's faults. Each takes a site, and returns what has to be healthy afterwards."""

    def __init__(self, run: Run, levers: Levers, witness: Witness, random: Random) -> None:
        self._run, self._levers, self._witness, self.random = run, levers, witness, random
        self.resumed_s: float | None = None
        self.deposed_by = ""

    async def kill_leader(self, site: int) -> list[str]:
        leader, _ = await self._roles(site)
        await self._depose(site, leader, "kill")
        await self._wait(SHORT_S)
        await self._levers.start([leader], rebooted=self._coin())
        return self._nodes(site)

    async def pause_leader(self, site: int) -> list[str]:
        """It wakes to reads that arrived after its successor had acknowledged a write."""
        leader, _ = await self._roles(site)
        await self._depose(site, leader, "pause")
        await self._wait(self.random.choice((SHORT_S, LONG_S)))
        queued = asyncio.create_task(self._witness.read(site, self._numbers(site, [leader]) * 4))
        await asyncio.sleep(0.05)
        await self._levers.resume([leader])
        await queued
        return self._nodes(site)

    async def kill_minority(self, site: int) -> list[str]:
        nodes = self._minority(self._nodes(site))
        await self._levers.kill(nodes)
        await self._wait(LONG_S)
        await self._levers.start(nodes, rebooted=self._coin())
        return self._nodes(site)

    async def pause_minority(self, site: int) -> list[str]:
        nodes = self._minority(self._nodes(site))
        await self._levers.pause(nodes)
        await self._wait(SHORT_S)
        await self._levers.resume(nodes)
        return self._nodes(site)

    async def slow_node(self, site: int) -> list[str]:
        leader, followers = await self._roles(site)
        await self._levers.slow(leader if self._coin() else followers[0], LONG_S[1])
        return self._nodes(site)

    async def old_disk(self, site: int) -> list[str]:
        return await self._spoil_disk(self._nodes(site), is_old=True)

    async def empty_disk(self, site: int) -> list[str]:
        return await self._spoil_disk(self._nodes(site), is_old=False)

    async def forgetful_majority(self, site: int) -> list[str]:
        """Only a majority that missed or forgot the last writes is up. It must not serve."""
        leader, followers = await self._roles(site)
        half = len(followers) // 2
        behind, (forgetful, *others) = followers[:half], followers[half:]
        with self._levers.shelf() as shelf:
            if self._coin():
                await self._levers.copy_disk(forgetful, shelf)
            await self._levers.kill(behind)
            await self._witness.write(site, self._numbers(site, [leader]))
            await self._wait(SHORT_S)
            await self._levers.kill([leader, forgetful, *others])
            await self._levers.swap_disk(forgetful, shelf)
        await self._levers.start(behind)
        await self._levers.start([forgetful], rebooted=self._coin())
        await asyncio.sleep(2)
        await self._witness.read(site, self._numbers(site, [*behind, forgetful]))
        await self._levers.start([leader, *others])
        self._levers.count_as_out_until_now(forgetful)
        return self._nodes(site)

    async def reboot_with_one_dead(self, site: int) -> list[str]:
        """A clean reboot, or a power cut and an old disk. The rest must resume by themselves.

        With no witnesses they need the dead, which then return right after them.
        """
        has_witnesses = len(self._run.sites[site].hosts) >= FEWEST_SEATS
        levers, dead = self._levers, self._minority(self._nodes(site))
        survivors = [node for node in self._nodes(site) if node not in dead]
        rebooted = [victim := self.random.choice(survivors)]
        with levers.shelf() as shelf:
            await levers.copy_disk(victim, shelf)
            await levers.kill(dead)
            await self._wait(LONG_S)
            if has_witnesses:
                await levers.wait_until_in_sync(survivors)
            await self._witness.write(site, self._numbers(site, [victim]))
            if self._coin():
                await levers.shut_down(victim)
            else:
                everything = await levers.everything_at(self._run.sites[site].name)
                await levers.kill(rebooted := [name for name in everything if name not in dead])
                await levers.swap_disk(victim, shelf)
        await levers.start(rebooted, rebooted=True)
        if not has_witnesses:
            await levers.start(dead, rebooted=True)
        await levers.wait_until_healthy(survivors)
        await self._witness.read(site, self._numbers(site, survivors))
        if has_witnesses:
            await self._wait(LONG_S)
            await levers.start(dead, rebooted=True)
        return [*self._nodes(site), *rebooted]

    async def late_agent(self, site: int) -> list[str]:
        return await self._silence([f"{self._run.sites[site].name}/agent"])

    async def dead_host(self, site: int) -> list[str]:
        """Like `broken_host`, it does nothing in a lab that has no lone hosts."""
        lone = self._levers.lone_agents(self._run.sites[site].name)
        return await self._silence([self.random.choice(lone)]) if lone else self._nodes(site)

    async def broken_host(self, site: int) -> list[str]:
        if not (lone := self._levers.lone_agents(self._run.sites[site].name)):
            return self._nodes(site)
        async with self._levers.failing_boots(agent := self.random.choice(lone)):
            await self._wait(LONG_S)
        return [agent]

    async def _silence(self, agent: list[str]) -> list[str]:
        levers = self._levers
        stop, go = (levers.kill, levers.start) if self._coin() else (levers.pause, levers.resume)
        await stop(agent)
        for _ in range(self.random.randint(1, 3)):
            await self._wait(LONG_S)
        await go(agent)
        return agent

    async def kill_workers(self, site: int) -> list[str]:
        """The workers that a crowd brings stay for a while, and so meet the next faults too."""
        nodes = self._nodes(site)
        await self._levers.crowd(nodes)
        for how in ("kill", "pause"):
            await self._wait(SHORT_S)
            await self._levers.strike_worker(self.random.choice(nodes), how)
        return await (self.kill_leader if self._coin() else self.pause_leader)(site)

    async def cut(self, site: int) -> list[str]:
        count = math.ceil(CUT_SHARE * len(self._run.sites))
        others = self.random.sample(self._run.sites, count - 1)
        async with self._levers.cut(list({s.name for s in [self._run.sites[site], *others]})):
            await self._stay(site)
            await self._witness.replace_vm(site)
        return self._nodes(site)

    async def strand_calls(self, site: int) -> list[str]:
        """Calls from another site get 504 in a frozen node or a cut, and go on after newer ones."""
        witness, levers, sites = self._witness, self._levers, self._run.sites
        entry = self.random.choice([n for n in range(len(sites)) if n != site] or [site])
        through = list(range(len(self._nodes(entry))))
        _, followers = await self._roles(site)
        frozen = followers[: len(self._nodes(site)) // 2]
        awake = [node for node in self._nodes(site) if node not in frozen]
        await witness.write(site, through, entry)
        await levers.pause(frozen)
        in_frozen_node = asyncio.create_task(witness.write(site, through, entry))
        await asyncio.sleep(CROSSING_S)
        async with levers.cut([sites[site].name]):
            await witness.write(site, through, entry)
            await in_frozen_node
            await witness.write(site, self._numbers(site, awake[:1]))
            await levers.resume(frozen)
        await self._wait(LONG_S)
        await witness.read(site, self._numbers(site, awake))
        return self._nodes(site)

    async def cut_and_kill_leader(self, site: int) -> list[str]:
        async with self._levers.cut([self._run.sites[site].name]):
            await self._wait(SHORT_S)
            await self.kill_leader(site)
            await self._stay(site)
            await self._witness.replace_vm(site)
        return self._nodes(site)

    async def cut_and_restart(self, site: int) -> list[str]:
        async with self._levers.cut([self._run.sites[site].name]):
            await self._wait(SHORT_S)
            everything = await self.power_cut(site)
            await self._wait(LONG_S)
            await self._stay(site)
            await self._witness.replace_vm(site)
        return everything

    async def power_cut(self, site: int) -> list[str]:
        everything = await self._levers.everything_at(self._run.sites[site].name)
        await self._levers.kill(everything)
        await self._wait(SHORT_S)
        await self._levers.start(everything, rebooted=True)
        return everything

    async def lose_region(self, site: int) -> list[str]:
        return await self._lose(self._any_region(), site)

    async def lose_indexes(self, site: int) -> list[str]:
        """One region's, or all of them."""
        nodes, region = self._levers.index_nodes(), self._any_region()
        return await self._lose(nodes if self._coin() else [n for n in nodes if n in region], site)

    async def slow_index(self, _site: int) -> list[str]:
        await self._levers.slow(node := self.random.choice(self._levers.index_nodes()), LONG_S[1])
        return [node]

    async def pause_region_leader(self, site: int) -> list[str]:
        region = self.random.choice(list(self._run.regions))
        leader = [await self._levers.leader(region)]
        await self._levers.pause(leader)
        await self._stay(site)
        await self._levers.resume(leader)
        return self._run.regions[region]

    async def spoil_region_disk(self, _site: int) -> list[str]:
        return await self._spoil_disk(self._any_region(), is_old=self._coin())

    async def _depose(self, site: int, leader: str, how: Literal["kill", "pause"]) -> None:
        survivors = self._numbers(site, [node for node in self._nodes(site) if node != leader])
        async with self._levers.strike(leader, how) as began:
            if (resumed := await self._witness.write(site, survivors[:2])) is not None:
                self.resumed_s, self.deposed_by = resumed - began, how

    async def _spoil_disk(self, group: list[str], is_old: bool) -> list[str]:
        node = self.random.choice(group)
        with self._levers.shelf() as shelf:
            if is_old:
                await self._levers.copy_disk(node, shelf)
                await self._wait(LONG_S)
            await self._levers.kill([node])
            await self._levers.swap_disk(node, shelf)
        await self._wait(SHORT_S)
        await self._levers.start([node], rebooted=self._coin())
        return group

    async def _lose(self, nodes: list[str], site: int) -> list[str]:
        await self._levers.kill(nodes)
        await self._stay(site)
        await self._levers.start(nodes, rebooted=self._coin())
        return nodes

    async def _stay(self, site: int) -> None:
        await self._wait(LONG_S)
        await self._witness.visit(site)

    async def _roles(self, site: int) -> tuple[str, list[str]]:
        leader = await self._levers.leader(self._run.sites[site].name)
        followers = [node for node in self._nodes(site) if node != leader]
        return leader, self.random.sample(followers, len(followers))

    async def _wait(self, between_s: tuple[float, float]) -> None:
        await asyncio.sleep(self.random.uniform(*between_s))

    def _nodes(self, site: int) -> list[str]:
        return self._run.sites[site].nodes

    def _numbers(self, site: int, nodes: list[str]) -> list[int]:
        return [self._nodes(site).index(node) for node in nodes]

    def _any_region(self) -> list[str]:
        return self.random.choice(list(self._run.regions.values()))

    def _minority(self, nodes: list[str]) -> list[str]:
        return self.random.sample(nodes, len(nodes) // 2)

    def _coin(self) -> bool:
        return self.random.random() < 0.5


LOCAL = (
    "kill_leader",
    "kill_leader",
    "pause_leader",
    "kill_minority",
    "pause_minority",
    "slow_node",
    "old_disk",
    "empty_disk",
    "forgetful_majority",
    "reboot_with_one_dead",
    "late_agent",
    "dead_host",
    "broken_host",
)
WORKERS = ("kill_workers",)
WIDE = (
    "cut",
    "strand_calls",
    "cut_and_kill_leader",
    "cut_and_restart",
    "power_cut",
    "lose_region",
    "lose_indexes",
    "slow_index",
    "pause_region_leader",
    "spoil_region_disk",
)
KINDS = tuple(dict.fromkeys(LOCAL + WORKERS + WIDE))


async def inflict(
    run: Run,
    levers: Levers,
    witness: Witness,
    kinds: Collection[str],
    seconds: float,
    sites_a_deck: int,
    say: Callable[[str], None],
) -> None:
    """Begins faults for that long, and returns when the last has ended."""
    until = witness.now() + seconds
    busy: defaultdict[int, asyncio.Lock] = defaultdict(asyncio.Lock)

    async def deal(name: str, whole: tuple[str, ...], rest_s: tuple[float, float]) -> None:
        deck = [kind for kind in whole if kind in kinds]
        random = Random(f"{run.seed} {name}")
        await asyncio.sleep(random.uniform(1, 4))
        while deck:
            for kind in random.sample(deck, len(deck)):
                site = random.randrange(len(run.sites))
                faults = Faults(run, levers, witness, Random(random.random()))
                async with busy[site]:
                    if witness.now() > until:
                        return
                    await levers.require_no_crash()
                    await witness.settle_in(site)
                    target, began = run.sites[site].name, witness.now()
                    say(f"{began:6.1f} s  {kind.replace('_', ' ')}, seen from {target}")
                    touched = await getattr(faults, kind)(site)
                    run.episodes.append(
                        Episode(
                            kind, target, began, witness.now(), faults.resumed_s, faults.deposed_by
                        )
                    )
                    await levers.wait_until_healthy(touched)
                await asyncio.sleep(min(random.uniform(*rest_s), until - witness.now()))

    async with asyncio.TaskGroup() as decks:
        decks.create_task(deal("wide", WIDE, WIDE_REST_S))
        decks.create_task(deal("workers", WORKERS, WIDE_REST_S))
        for number in range(math.ceil(len(run.sites) / sites_a_deck)):
            decks.create_task(deal(f"local {number}", LOCAL, LOCAL_REST_S))
    await levers.wait_until_healthy([])
