"""Revokes tokens, and tries each at once at that endpoint, and later at every node of its site."""

import asyncio
from random import Random

from skerry.lab.bench.accounts import Access
from skerry.lab.bench.fleet import SERVERS, Fleet
from skerry.lab.chaos.habits import Habits
from skerry.lab.chaos.history import Tally
from skerry.lab.chaos.recorder import TOKENS, Account, Recorder, login_order

# Without `freshness`, a cut site could refuse it although it takes the token.
PAGE = f"{SERVERS}?limit=1&freshness=true"
EVERY_S = 0.5
# At once, so that they take several connections and reach the node's several workers.
TRIES = 6
# A change to the directory shows at every node by then, even at one that was away.
SPREAD_S = 5.0
# Below the most that one user may have.
MOST_REVOKED = 900


async def revoke_tokens(
    fleet: Fleet, access: Access, account: Account, recorder: Recorder, habits: Habits
) -> None:
    random, login = Random(), login_order(access, account)

    async def revoke_one() -> None:
        site = random.randrange(len(fleet.sites))
        endpoint = random.choice(fleet.endpoints[site])
        if (issued := await endpoint.call("POST", f"{TOKENS}?nocatalog", "", login)).status != 201:
            return
        token = issued.headers[b"x-subject-token"].decode()

        async def use() -> list[int]:
            calls = [endpoint.call("GET", PAGE, token) for _ in range(TRIES)]
            return [answer.status for answer in await asyncio.gather(*calls)]

        where = f"at {fleet.sites[site]['name']}, {recorder.now():.3f} s"
        refused = (await use()).count(401)
        recorder.events.add(Tally("tokens", f"refusals of a new token {where}", 0, refused))
        subject = f"X-Subject-Token: {token}\r\n"
        if (await endpoint.call("DELETE", TOKENS, token, None, subject)).status == 204:
            served = (await use()).count(200)
            recorder.events.add(Tally("tokens", f"uses of a revoked token {where}", 0, served))
            await habits.rest(SPREAD_S)
            if not habits.is_ending:
                calls = [e.call("GET", PAGE, token) for e in fleet.endpoints[site]]
                served = [answer.status for answer in await asyncio.gather(*calls)].count(200)
                what = f"nodes that still take a token that was revoked {where}"
                recorder.events.add(Tally("tokens", what, 0, served))

    async with asyncio.TaskGroup() as revocations:
        for _ in range(MOST_REVOKED):
            if habits.is_ending:
                break
            revocations.create_task(revoke_one())
            await habits.rest(EVERY_S)
