"""Choosing a site for a launch that names none: this one, then a few near ones with room.

It moves on only after a definite "no room", never after an unknown outcome. With an idempotency
key, repeats of the request must also agree with each other. So attempts are numbered, the entry
site commits where attempt n goes before it is sent, and attempt n + 1 exists only once that site
has committed that attempt n will never land. Attempt 0 is always local.
"""

import asyncio

import msgspec

from skerry.compute.launch import LAUNCH, Launch
from skerry.compute.orders import Launched, SiteSummary
from skerry.compute.summaries import SUMMARY
from skerry.mapper import Homes, Procedure, Transaction, replace
from skerry.mapper.homes import TIMEOUT_S
from skerry.models.servers import LaunchRoute, Shape
from skerry.runtime.errors import NoCapacity, SkerryError, Unavailable

MAX_SITES_TRIED = 4
# The nearest sites are asked for their room first; a sample of the rest only if all are full.
NEAR_SITES = 6
FAR_SITES = 12
SUMMARY_LIFE_S = 2.0
SUMMARY_TIMEOUT_S = 1.5
# After this, any answer with room will do, so that a cut neighbour delays nobody for long.
SUMMARY_PATIENCE_S = 0.25
# An attempt with less time than this would only end as unknown.
MIN_ATTEMPT_S = 1.0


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
        return route
    if ask.next_site is None:
        return None
    attempt = ask.declined_attempt + 1
    return tx.put(
        LaunchRoute(project_id=ask.project_id, key=ask.key, site=ask.next_site, attempt=attempt)
    )


def _fits(summary: SiteSummary, shape: Shape) -> bool:
    return any(free.covers(shape) for free in summary.roomiest)


class Siting:
    def __init__(self, homes: Homes) -> None:
        self._homes = homes
        self._clock = homes.runtime.clock
        self._summaries: dict[str, tuple[float, asyncio.Task[SiteSummary | None]]] = {}
        homes.serve_write(ADVANCE, _advance, homes.rpc.own_group)

    async def launch(self, launch: Launch, project_id: str, deadline: float) -> Launched:
        homes, key = self._homes, launch.order.idempotency_key
        site, attempt = homes.site, 0
        tried: list[str] = []
        while True:
            numbered = launch if key is None else replace(launch, attempt=attempt)
            try:
                outcome = await homes.write(site, LAUNCH, numbered, self.time_left(deadline))
            except NoCapacity as refusal:
                outcome = refusal.message
            except Unavailable as refusal:
                # This attempt was not sent, but a repeat of a keyed one may have been.
                if key is not None or not tried:
                    raise
                outcome = refusal.message
            if isinstance(outcome, Launched):
                return outcome
            tried.append(site)
            # A repeat may have been declined here from memory, and there may be room by now.
            skip = tried if key is None else tried[1:]
            has_tries = len(tried) < MAX_SITES_TRIED
            chosen = await self.site_with_room(launch.flavor.shape, skip) if has_tries else None
            if key is not None:
                route = await self._follow(Advance(project_id, key, attempt, chosen), deadline)
                chosen, attempt = (route.site, route.attempt) if route else (None, attempt)
            if chosen is None:
                raise NoCapacity(
                    f"{outcome} No other site nearby offered room; name one to try it."
                )
            site = chosen

    async def site_with_room(self, shape: Shape, skip: list[str]) -> str | None:
        """One site, drawn by its free room. The figures may be seconds old."""
        topology, random = self._homes.topology, self._homes.runtime.random
        ranked = [group.name for group in topology.nearest(self._homes.site, topology.sites())]
        near, far = ranked[: NEAR_SITES + 1], ranked[NEAR_SITES + 1 :]
        for names in (near, random.sample(far, min(len(far), FAR_SITES))):
            asked = [self._summary(name) for name in names if name not in skip]
            for patience_s in (SUMMARY_PATIENCE_S, None) if asked else ():
                await asyncio.wait(asked, timeout=patience_s)
                found = [task.result() for task in asked if task.done()]
                if fit := [summary for summary in found if summary and _fits(summary, shape)]:
                    room = [max(1, (s.capacity - s.used).vcpus) for s in fit]
                    return random.choices(fit, room)[0].site
        return None

    async def has_room_here(self, shape: Shape) -> bool:
        summary = await self._ask(self._homes.site)
        return summary is not None and _fits(summary, shape)

    async def _follow(self, ask: Advance, deadline: float) -> LaunchRoute | None:
        try:
            return await self._homes.write(self._homes.site, ADVANCE, ask, self.time_left(deadline))
        except SkerryError as error:
            # Whether or not the route was written, no launch was sent along it.
            raise Unavailable(f"Cannot choose a site: {error} Nothing was created.") from None

    def time_left(self, deadline: float) -> float:
        left_s = deadline - self._clock.monotonic()
        if left_s < MIN_ATTEMPT_S:
            raise Unavailable("No site with room answered in time. Nothing was created.")
        return min(left_s, TIMEOUT_S)

    def _summary(self, site: str) -> asyncio.Task[SiteSummary | None]:
        now = self._clock.monotonic()
        asked_at, task = self._summaries.get(site, (now, None))
        if task is None or now - asked_at > SUMMARY_LIFE_S or site == self._homes.site:
            task = self._homes.runtime.spawn(self._ask(site), "site summary")
            self._summaries[site] = now, task
        return task

    async def _ask(self, site: str) -> SiteSummary | None:
        try:
            return await self._homes.read(site, SUMMARY, None, SUMMARY_TIMEOUT_S)
        except SkerryError:
            return None
