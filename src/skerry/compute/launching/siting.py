"""Taking a launch with no site to one with room: its first choice, or what a search finds.

It moves on only after a definite refusal, never after an unknown outcome. With an idempotency
key, the refusal must also hold for every copy of the request (`attempts.py`).
"""

from collections.abc import Awaitable, Callable, Sequence
from functools import partial

from skerry.compute.idempotency.attempts import Attempts, Declined, serve_routes
from skerry.compute.idempotency.key_claims import KeyClaims
from skerry.compute.launch import DECLINED_BEFORE, LAUNCH, Launch
from skerry.compute.launching import canvass
from skerry.compute.launching.delays import long_wait
from skerry.compute.launching.nearness import (
    SiteRoom,
    first_choices,
    project_sites,
    room_near,
    sites_near,
)
from skerry.compute.launching.search import OrderedSearch, Search, SitesWithRoom, not_taken
from skerry.compute.orders import Launched, LaunchOrder
from skerry.compute.server_groups.affinity import Overtaken
from skerry.mapper import Homes
from skerry.runtime.errands import time_left
from skerry.runtime.errors import NoCapacity, Overloaded, OverQuota, Refused, Unavailable

# An attempt with less time than this would only end as unknown.
MIN_ATTEMPT_S = 1.0
# Refusals that speak only of the site that gave them.
_OF_ONE_SITE = NoCapacity, OverQuota, Unavailable, Overloaded


class _Unkeyed:
    """Stands in for `Attempts`. With no key there are no copies, so every refusal is definite."""

    under_way = None

    def __init__(self, send: Callable[[str], Awaitable[Launched]]) -> None:
        self._send = send

    async def try_at(self, site: str, _may_go_to: Callable[[str], bool]) -> Launched | Declined:
        try:
            return await self._send(site)
        except Refused as refusal:
            return Declined(site, refusal)

    async def close(self) -> Launched | None:
        return None


class Siting:
    def __init__(self, homes: Homes, claims: KeyClaims, sites_with_room: SitesWithRoom) -> None:
        self._homes, self._claims, self._sites_with_room = homes, claims, sites_with_room
        self._clock = homes.runtime.clock
        self._sites, self._regions = canvass.of_sites(homes), canvass.of_regions(homes)
        canvass.serve_room(homes)
        serve_routes(homes)

    async def launch(self, launch: Launch, project_id: str, hinted: Sequence[str]) -> Launched:
        """`hinted` are the sites to try first, in that order."""
        order, here = launch.order, self._homes.site
        tries: Attempts | _Unkeyed
        if order.idempotency_key is None:
            tries, spare_s = _Unkeyed(lambda site: self.launch_at(site, launch)), MIN_ATTEMPT_S
        else:
            tries, spare_s = await self._attempts(launch, project_id), 2 * MIN_ATTEMPT_S
        own = project_sites(self._homes, project_id)
        may_go_to = partial(self._may_go_to, order, own)
        # The first choice is tried without asking whether it has room.
        choices = hinted if order.near else first_choices(own, hinted)
        first = next(filter(may_go_to, (*choices, *[here] * (order.near in (None, here)))), None)
        site, search = tries.under_way or first, None
        while True:
            outcome = await tries.try_at(site, may_go_to) if site else None
            if isinstance(outcome, Launched):
                return outcome
            if outcome and _is_final(outcome.refusal, outcome.site == first == here):
                raise outcome.refusal
            search = search or self.search(launch, project_id, hinted)
            if outcome:
                search.rule_out(*outcome)
            if not (site := await search.site_with_room(spare_s)):
                if landed := await tries.close():
                    return landed
                if not (site := tries.under_way):
                    raise search.refusal()

    async def launch_at(self, site: str, launch: Launch) -> Launched:
        outcome = await self._homes.write(site, LAUNCH, launch, self.time_for_attempt())
        assert isinstance(outcome, Launched)
        return outcome

    async def launch_keyed_at(self, site: str, launch: Launch, project_id: str) -> Launched:
        """For one that names no site, and follows its affinity group there."""
        attempts, has_sent = await self._attempts(launch, project_id), False
        while True:
            if attempts.site == site:
                outcome = await attempts.send()
                if isinstance(outcome, Launched):
                    return outcome
                if isinstance(outcome, Refused):
                    is_far = isinstance(outcome, Unavailable) and site != self._homes.site
                    raise not_taken(site, outcome) if is_far else outcome
                if outcome != DECLINED_BEFORE:
                    await attempts.give_up()
                    raise NoCapacity(outcome)
                has_sent = True
            elif has_sent:
                raise Overtaken  # Two copies that follow different pins would withdraw each other.
            elif not await attempts.withdraw():
                if first := await attempts.recall(attempts.site):
                    return first
                continue
            await attempts.advance(site)

    def search(self, launch: Launch, project_id: str, hinted: Sequence[str]) -> Search:
        asking = self._homes, self._sites, self._regions, _question(launch, project_id)
        order, own = launch.order, project_sites(self._homes, project_id)
        if order.near or hinted or own:
            choices = hinted if order.near else first_choices(own, hinted)
            return OrderedSearch(*asking, order, choices, own)
        return Search(*asking, self._sites_with_room)

    async def survey(
        self, origin: str, names: list[str], question: canvass.Question | None
    ) -> list[SiteRoom]:
        return await room_near(self._homes, self._sites, self._regions, origin, names, question)

    def is_in_range(self, order: LaunchOrder, site: str) -> bool:
        topology = self._homes.topology
        return order.near is None or site in sites_near(topology, order.near, order.within_ms)

    def first_choice(self, project_id: str, hinted: Sequence[str]) -> str:
        choices = first_choices(project_sites(self._homes, project_id), hinted)
        return choices[0] if choices else self._homes.site

    def _may_go_to(self, order: LaunchOrder, own: list[str], site: str) -> bool:
        return (not own or site in own) and self.is_in_range(order, site)

    def time_for_attempt(self) -> float:
        left_s = time_left(self._clock)
        if left_s < MIN_ATTEMPT_S:
            raise Unavailable(f"The request ran out of time.{long_wait()} Nothing was created.")
        return left_s

    async def _attempts(self, launch: Launch, project_id: str) -> Attempts:
        attempts = Attempts(self._homes, self._claims, launch, project_id, self.time_for_attempt)
        await attempts.begin()
        return attempts


def _is_final(refusal: Refused, is_from_home: bool) -> bool:
    """A launch whose first choice is its entry site leaves that site only for want of room."""
    if "readiness" in refusal.details:
        return True  # Its endpoint prepares that site, and begins again.
    return not isinstance(refusal, NoCapacity if is_from_home else _OF_ONE_SITE)


def _question(launch: Launch, project_id: str) -> canvass.Question:
    asked = project_id, launch.flavor, launch.group, launch.order.min_count, launch.runs_on
    has_key = launch.order.idempotency_key is not None
    return canvass.Question(*asked, has_stored_image=launch.has_stored_image, has_key=has_key)
