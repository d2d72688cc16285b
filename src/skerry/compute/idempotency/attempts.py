"""One request's attempts at a keyed launch that names no site.

Its copies must agree with each other. So attempts are numbered, the entry site commits where
attempt n goes before it is sent, and attempt n + 1 exists only once attempt n's site has committed
that it will never land. Attempt 0 is always local, and cannot land once the key has a route. Copies
that enter at other sites are kept apart by `key_claims.py`.
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple

import msgspec

from skerry.compute.idempotency.key_claims import KeyClaims
from skerry.compute.launch import DECLINED_BEFORE, LAUNCH, Launch, Recall, recall_at
from skerry.compute.launching.search import not_taken
from skerry.compute.orders import Launched
from skerry.mapper import Homes, Procedure, Transaction, replace
from skerry.models.servers import KeyClaim, LaunchRoute
from skerry.runtime.errors import NoCapacity, Overloaded, Refused, SkerryError, Unavailable

# Another site's attempt has this long to land before it is withdrawn.
RIVAL_PATIENCE_S = 1.0


class Declined(NamedTuple):
    """No copy of the attempt that this site refused can land, so the launch may go elsewhere."""

    site: str
    refusal: Refused


class Advance(msgspec.Struct, frozen=True):
    project_id: str
    key: str
    declined_attempt: int
    next_site: str | None


ADVANCE: Procedure[Advance, LaunchRoute | None] = Procedure(
    "compute.advance_route", Advance, LaunchRoute | None
)


def serve_routes(homes: Homes) -> None:
    homes.serve_write(ADVANCE, _advance, homes.rpc.own_group)


def _advance(tx: Transaction, ask: Advance) -> LaunchRoute | None:
    """The attempt that follows a declined one. A repeat that got here first has chosen it."""
    route = tx.get(LaunchRoute, ask.project_id, ask.key)
    if route is not None and route.attempt > ask.declined_attempt:
        return tx.put(route)  # Its life starts again, so it outlasts the attempt that it sends.
    if ask.next_site is None:
        return None
    attempt = ask.declined_attempt + 1
    return tx.put(
        LaunchRoute(project_id=ask.project_id, key=ask.key, sent_to=ask.next_site, attempt=attempt)
    )


class Attempts:
    def __init__(
        self,
        homes: Homes,
        claims: KeyClaims,
        launch: Launch,
        project_id: str,
        time_left: Callable[[], float],
    ) -> None:
        self._homes, self._claims, self._launch, self._time_left = homes, claims, launch, time_left
        key = launch.order.idempotency_key or ""
        self._route = LaunchRoute(project_id=project_id, key=key, sent_to=homes.site, attempt=0)
        self._epoch = homes.local.restored_at
        # Whether the present attempt is known never to land.
        self._has_ended = False

    @property
    def site(self) -> str:
        """Where the present attempt goes."""
        return self._route.sent_to

    @property
    def under_way(self) -> str | None:
        """Another site to which a copy has sent the present attempt."""
        return None if self.site == self._homes.site else self.site

    async def begin(self) -> None:
        if self._homes.local.row(LaunchRoute, self._route.project_id, self._route.key):
            await self.advance(None)

    async def try_at(self, wanted: str, may_go_to: Callable[[str], bool]) -> Launched | Declined:
        """Or wherever a copy has begun the next attempt, as all copies must follow that one."""
        while True:
            if self._has_ended:
                await self.advance(wanted)
            # Attempts begin and end here, which does not mean that any copy has chosen this site.
            site = self.site
            is_chosen = site == wanted or (site != self._homes.site and may_go_to(site))
            outcome = await (self.send() if is_chosen else self._pass_over())
            if not isinstance(outcome, str):
                return outcome if isinstance(outcome, Launched) else Declined(site, outcome)
            self._has_ended = True
            if outcome != DECLINED_BEFORE:
                return Declined(site, NoCapacity(outcome))

    async def close(self) -> Launched | None:
        """When no site is left. The first answer, if a copy is what took the last room."""
        if self._has_ended:
            await self.give_up()
        route = self._route
        claim = await self._claims.find(route.project_id, route.key, self._launch.fingerprint)
        return await self.recall(claim.sent_to) if claim else None

    async def send(self) -> Launched | str | Refused:
        """Text if its site has committed that this attempt never lands.

        Another refusal is returned once the attempt is withdrawn and given up. If that fails it is
        raised, and ends the request, since a copy of the attempt may yet land.
        """
        if (outcome := await self._make_way()) is not None:
            return outcome
        launch = replace(self._launch, attempt=self._route.attempt)
        site = self.site
        try:
            return await self._homes.write(site, LAUNCH, launch, self._time_left())
        except Refused as refusal:
            # An entry site that is overloaded is given no more work.
            if not (isinstance(refusal, Overloaded) and site == self._homes.site):
                with suppress(SkerryError):
                    if await self.withdraw():
                        await self.give_up()
                        return refusal
                    if first := await self.recall(site):
                        return first
            if isinstance(refusal, Unavailable) and site != self._homes.site:
                raise not_taken(site, refusal) from None
            raise

    async def _pass_over(self) -> Launched | str:
        """In place of `send`, for a site that the launch is not to go to unless it has landed."""
        while not await self.withdraw():
            if first := await self.recall(self.site):
                return first
        return DECLINED_BEFORE

    async def withdraw(self) -> bool:
        """Whether the present attempt never lands."""
        return await self._claims.withdraw(self._claim())

    async def recall(self, site: str) -> Launched | None:
        launch = self._launch
        ask = Recall(launch.token, launch.order, launch.fingerprint)
        return await recall_at(self._homes, site, ask, self._time_left())

    async def advance(self, site: str | None) -> bool:
        """After an attempt that never lands. With no site, only to one that a copy has begun."""
        homes, route = self._homes, self._route
        ask = Advance(route.project_id, route.key, route.attempt, site)
        left_s = self._time_left()
        try:
            later = await homes.write(homes.site, ADVANCE, ask, left_s)
        except Overloaded:
            raise
        except SkerryError as error:
            # Whether or not the route was written, no launch was sent along it.
            raise Unavailable(f"Cannot choose a site: {error} Nothing was created.") from None
        self._route = later or route
        return later is not None

    async def give_up(self) -> None:
        """After an attempt that never lands, so that its site cannot hold the key up."""
        ended = self._claim()
        await self.advance(self._homes.site)
        with suppress(SkerryError):
            await self._claims.release(ended)

    def _claim(self) -> KeyClaim:
        route = self._route
        if self._homes.local.restored_at != self._epoch:
            raise Unavailable(f"{self._homes.site} has just lost writes. Nothing was created.")
        return KeyClaim(
            project_id=route.project_id,
            key=route.key,
            fingerprint=self._launch.fingerprint,
            entry=self._homes.site,
            sent_to=route.sent_to,
            attempt=route.attempt,
            epoch=self._epoch,
        )

    async def _make_way(self) -> Launched | str | None:
        """None once no other attempt in the fleet can land."""
        waited_for, ended = None, 0
        while rival := await self._claims.claim(self._claim(), ended):
            if rival.entry == self._homes.site and await self._is_overtaken():
                return DECLINED_BEFORE
            if first := await self.recall(rival.sent_to):
                # So that a repeat through this site finds it without the region.
                if rival.sent_to != self.site and await self.withdraw():
                    await self.advance(rival.sent_to)
                return first
            if replace(rival, revision=0) != waited_for:
                waited_for = replace(rival, revision=0)
                await asyncio.sleep(RIVAL_PATIENCE_S)
            elif await self._claims.withdraw(rival):
                ended = rival.revision
        return None

    async def _is_overtaken(self) -> bool:
        route = self._route
        latest = (await self._homes.sync()).get(LaunchRoute, route.project_id, route.key)
        return latest is not None and latest.attempt > route.attempt
