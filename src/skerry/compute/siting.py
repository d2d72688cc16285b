"""Taking a launch that names no site to one with room: this one, or else one that a search finds.

It moves on only after a definite refusal, never after an unknown outcome. With an idempotency
key, repeats of the request must also agree with each other. So attempts are numbered, the entry
site commits where attempt n goes before it is sent, and attempt n + 1 exists only once attempt n's
site has committed that it will never land. Attempt 0 is always local, and cannot land once the
key has a route.
"""

from contextlib import suppress

import msgspec

from skerry.compute import canvass
from skerry.compute.launch import DECLINED_BEFORE, LAUNCH, Launch
from skerry.compute.orders import Launched
from skerry.compute.search import Search
from skerry.mapper import Homes, Procedure, Transaction, replace
from skerry.models.servers import LaunchKey, LaunchRoute
from skerry.runtime.errands import time_left
from skerry.runtime.errors import NoCapacity, Overloaded, Refused, SkerryError, Unavailable

# An attempt with less time than this would only end as unknown.
MIN_ATTEMPT_S = 1.0
WITHDRAW_TIMEOUT_S = 1.5


class Advance(msgspec.Struct, frozen=True):
    project_id: str
    key: str
    declined_attempt: int
    next_site: str | None


ADVANCE: Procedure[Advance, LaunchRoute | None] = Procedure(
    "compute.advance_route", Advance, LaunchRoute | None
)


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


class Withdrawal(msgspec.Struct, frozen=True):
    project_id: str
    key: str
    attempt: int


# Whether that attempt of the caller's site has not landed. If so, it now never will.
WITHDRAW: Procedure[Withdrawal, bool] = Procedure("compute.withdraw_attempt", Withdrawal, bool)


def _withdraw(tx: Transaction, ask: Withdrawal) -> bool:
    unseen = LaunchKey(project_id=ask.project_id, key=ask.key, fingerprint=b"")
    seen, entry = tx.get(LaunchKey, ask.project_id, ask.key) or unseen, tx.peer.site
    if not seen.server_ids:
        latest = max(ask.attempt, seen.declined.get(entry, -1))
        tx.put(seen, declined=seen.declined | {entry: latest})
    return not seen.server_ids


class Siting:
    def __init__(self, homes: Homes) -> None:
        self._homes = homes
        self._clock = homes.runtime.clock
        self._sites, self._regions = canvass.of_sites(homes), canvass.of_regions(homes)
        canvass.serve_room(homes)
        homes.serve_write(ADVANCE, _advance, homes.rpc.own_group)
        homes.serve_write(WITHDRAW, _withdraw, lambda peer: peer.role == "site")

    async def launch(self, launch: Launch, project_id: str) -> Launched:
        if (key := launch.order.idempotency_key) is not None:
            return await self._launch_keyed(launch, project_id, key)
        try:
            return await self.launch_at(self._homes.site, launch)
        except NoCapacity as refusal:
            search = self.search(launch, project_id)
            search.rule_out(self._homes.site, refusal)
        while site := await search.site_with_room(MIN_ATTEMPT_S):
            try:
                return await self.launch_at(site, launch)
            except (NoCapacity, Unavailable, Overloaded) as refusal:
                search.rule_out(site, refusal)
        raise search.refusal()

    async def launch_at(self, site: str, launch: Launch) -> Launched:
        outcome = await self._homes.write(site, LAUNCH, launch, self.time_for_attempt())
        assert isinstance(outcome, Launched)
        return outcome

    async def route_to(self, site: str, project_id: str, key: str) -> None:
        """Record where a keyed launch follows its affinity group, for its repeats to find."""
        route = LaunchRoute(project_id=project_id, key=key, sent_to="", attempt=0)
        while route.sent_to != site:
            route = await self._after(route, site) or route

    def search(self, launch: Launch, project_id: str) -> Search:
        return Search(self._homes, self._sites, self._regions, _question(launch, project_id))

    def time_for_attempt(self) -> float:
        left_s = time_left(self._clock)
        if left_s < MIN_ATTEMPT_S:
            raise Unavailable("No site with room answered in time. Nothing was created.")
        return left_s

    async def _launch_keyed(self, launch: Launch, project_id: str, key: str) -> Launched:
        """A refusal that is not committed ends it, since a repeat of the attempt may yet land."""
        here, search = self._homes.site, None
        route = LaunchRoute(project_id=project_id, key=key, sent_to=here, attempt=0)
        while True:
            numbered = replace(launch, attempt=route.attempt)
            try:
                outcome = await self._homes.write(
                    route.sent_to, LAUNCH, numbered, self.time_for_attempt()
                )
            except Refused as refusal:
                if route.sent_to != here and not isinstance(refusal, Overloaded):
                    await self._bring_home(route)
                raise
            if isinstance(outcome, Launched):
                return outcome
            search = search or self.search(launch, project_id)
            if outcome != DECLINED_BEFORE:
                search.rule_out(route.sent_to, NoCapacity(outcome))
            elif later := await self._after(route, None):
                route = later
                continue
            chosen = await search.site_with_room(2 * MIN_ATTEMPT_S)
            # With no site to go to, the route comes home, so that no far site can hold the key up.
            later = await self._after(route, chosen or here)
            assert later is not None
            if chosen is None and later.sent_to == here:
                raise search.refusal()
            route = later

    async def _bring_home(self, route: LaunchRoute) -> None:
        """So that a site where nothing landed cannot hold the key up. It may not answer."""
        ask = Withdrawal(route.project_id, route.key, route.attempt)
        with suppress(SkerryError):
            timeout_s = min(WITHDRAW_TIMEOUT_S, self.time_for_attempt())
            if await self._homes.write(route.sent_to, WITHDRAW, ask, timeout_s):
                await self._after(route, self._homes.site)

    async def _after(self, declined: LaunchRoute, site: str | None) -> LaunchRoute | None:
        ask = Advance(declined.project_id, declined.key, declined.attempt, site)
        try:
            return await self._homes.write(self._homes.site, ADVANCE, ask, self.time_for_attempt())
        except SkerryError as error:
            # Whether or not the route was written, no launch was sent along it.
            raise Unavailable(f"Cannot choose a site: {error} Nothing was created.") from None


def _question(launch: Launch, project_id: str) -> canvass.Question:
    return canvass.Question(
        project_id, launch.flavor, launch.group, launch.order.min_count, launch.runs_on
    )
