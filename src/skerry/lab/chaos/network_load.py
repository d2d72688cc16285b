"""Runs the tenant of `network_tenant.py` against a lab.

It launches no servers, as the checks of hosts must know of every one.
"""

import asyncio
from contextlib import suppress
from random import Random

from skerry.lab.bench.fleet import Fleet
from skerry.lab.chaos.habits import Habits
from skerry.lab.chaos.history import Tally
from skerry.lab.chaos.network_tenant import ANSWERS, LIMITS, NETWORK, NetworkTenant, Wrong
from skerry.lab.chaos.recorder import Account
from skerry.mapper.ages import BOUND_MS

LANES = 4
MEAN_GAP_S = 0.4


class NetworkLoad:
    def __init__(self, fleet: Fleet, habits: Habits, account: Account, random: Random) -> None:
        self._fleet, self._habits, self._account, self._random = fleet, habits, account, random

    async def prepare(self, admin_token: str) -> None:
        path = f"{NETWORK}/quotas/{self._account.project_id}"
        await self._fleet.insist(0, "PUT", path, admin_token, {"quota": LIMITS}, [200])
        path = f"{NETWORK}/networks?shared=true"
        rows = (await self._fleet.insist(0, "GET", path, admin_token, None, [200])).json()
        ids = {row["name"]: row["id"] for row in rows["networks"]}
        self._site_networks = {site["name"]: ids[site["name"]] for site in self._fleet.sites}

    async def run(self) -> None:
        self._tenant = tenant = NetworkTenant(self._random, self._site_networks, None)

        async def lane() -> None:
            while not self._habits.is_ending:
                call, site = tenant.next_call(), self._random.randrange(len(self._fleet.sites))
                answer = await self._fleet.call(site, *call[:2], self._account.token, call.body)
                tenant.note(
                    call, answer.status, answer.status in ANSWERS and answer.body and answer.json()
                )
                await self._habits.rest(self._random.expovariate(1 / MEAN_GAP_S))

        await asyncio.gather(*(lane() for _ in range(LANES)))
        self._ended_at = asyncio.get_running_loop().time()

    async def audit(self) -> Tally:
        await asyncio.sleep(self._ended_at + BOUND_MS / 1000 - asyncio.get_running_loop().time())
        steps, token = self._tenant.audit(), self._account.token
        try:
            with suppress(StopIteration):
                call = next(steps)
                while True:
                    answer = await self._fleet.insist(0, *call[:2], token, call.body, ANSWERS)
                    call = steps.send((answer.status, answer.body and answer.json()))
        except Wrong as wrong:
            return Tally(wrong.args[0], f"faults of networks ({wrong.args[1]})", 0, 1)
        return Tally("leaks", "faults of networks", 0, 0)
