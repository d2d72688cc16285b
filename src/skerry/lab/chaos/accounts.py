"""A run's projects, whose limits are set through the recorder so that the checker knows them."""

import asyncio

from skerry.lab.bench.accounts import Access, open_project
from skerry.lab.bench.fleet import PATIENCE_S, Fleet, for_each
from skerry.lab.bench.traces import Amount
from skerry.lab.chaos.recorder import Account, Recorder
from skerry.runtime.errors import Unavailable

# A limit that is finite and never reached.
PLENTY = 400_000
RETRY_S = 0.5
RESERVES_AT_ONCE = 8


async def open_account(
    fleet: Fleet,
    access: Access,
    recorder: Recorder,
    number: int,
    instances: int,
    cores: int,
    ram_mb: int = 0,
) -> Account:
    site = number % len(fleet.sites)
    project_id, token = await open_project(fleet, access, site, number)
    account = Account(number, project_id, token, instances, cores, ram_mb)
    await apply_limits(recorder, account, site)
    return account


async def set_reserves(
    fleet: Fleet, access: Access, account: Account, reserves: dict[int, Amount]
) -> None:
    async def reserve(site: int) -> None:
        path = f"/fleet/v1/quotas/{account.project_id}/reserves/{fleet.sites[site]['name']}"
        body = {"reserve": dict(zip(("instances", "cores", "ram"), reserves[site], strict=True))}
        await fleet.insist(site, "PUT", path, access.admin_token, body, [200])

    await for_each(reserves, reserve, RESERVES_AT_ONCE)


async def apply_limits(recorder: Recorder, account: Account, site: int) -> None:
    limits, deadline = (account.instances_limit, account.cores_limit), recorder.now() + PATIENCE_S
    while not (answer := await recorder.set_limits(account, site, *limits)).is_done:
        if recorder.now() > deadline:
            raise Unavailable(f"Cannot set a quota: {answer.status} {answer.message}")
        await asyncio.sleep(RETRY_S)
