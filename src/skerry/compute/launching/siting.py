"""Taking a launch that names no site to one with room: this one, or else one that a search finds.

It moves on only after a definite refusal, never after an unknown outcome. With an idempotency
key, the refusal must also hold for every copy of the request (`attempts.py`).
"""

from skerry.compute.idempotency.attempts import Attempts, serve_routes
from skerry.compute.idempotency.key_claims import KeyClaims
from skerry.compute.launch import DECLINED_BEFORE, LAUNCH, Launch
from skerry.compute.launching import canvass
from skerry.compute.launching.delays import long_wait
from skerry.compute.launching.nearness import SiteRoom, room_near, sites_near
from skerry.compute.launching.search import NearestSearch, Search
from skerry.compute.orders import Launched, LaunchOrder
from skerry.compute.server_groups.affinity import Overtaken
from skerry.mapper import Homes
from skerry.runtime.errands import time_left
from skerry.runtime.errors import NoCapacity, Overloaded, OverQuota, Unavailable

# An attempt with less time than this would only end as unknown.
MIN_ATTEMPT_S = 1.0


class Siting:
    def __init__(self, homes: Homes, claims: KeyClaims) -> None:
        self._homes, self._claims = homes, claims
        self._clock = homes.runtime.clock
        self._sites, self._regions = canvass.of_sites(homes), canvass.of_regions(homes)
        canvass.serve_room(homes)
        serve_routes(homes)

    async def launch(self, launch: Launch, project_id: str) -> Launched:
        if launch.order.idempotency_key is not None:
            return await self._launch_keyed(launch, project_id)
        here, lack = self._homes.site, None
        if launch.order.near in (None, here):
            try:
                return await self.launch_at(here, launch)
            except NoCapacity as refusal:
                lack = refusal
        search = self.search(launch, project_id)
        if lack:
            search.rule_out(here, lack)
        while site := await search.site_with_room(MIN_ATTEMPT_S):
            try:
                return await self.launch_at(site, launch)
            except (NoCapacity, OverQuota, Unavailable, Overloaded) as refusal:
                if "readiness" in refusal.details:
                    raise  # Its endpoint prepares that site, and tries again.
                search.rule_out(site, refusal)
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

    def search(self, launch: Launch, project_id: str) -> Search:
        asking = self._homes, self._sites, self._regions, _question(launch, project_id)
        return NearestSearch(*asking, launch.order) if launch.order.near else Search(*asking)

    async def survey(
        self, origin: str, names: list[str], question: canvass.Question | None
    ) -> list[SiteRoom]:
        return await room_near(self._homes, self._sites, self._regions, origin, names, question)

    def is_in_range(self, order: LaunchOrder, site: str) -> bool:
        topology = self._homes.topology
        return order.near is None or site in sites_near(topology, order.near, order.within_ms)

    def time_for_attempt(self) -> float:
        left_s = time_left(self._clock)
        if left_s < MIN_ATTEMPT_S:
            raise Unavailable(f"The request ran out of time.{long_wait()} Nothing was created.")
        return left_s

    async def _attempts(self, launch: Launch, project_id: str) -> Attempts:
        attempts = Attempts(self._homes, self._claims, launch, project_id, self.time_for_attempt)
        await attempts.begin()
        return attempts

    async def _launch_keyed(self, launch: Launch, project_id: str) -> Launched:
        here, attempts = self._homes.site, await self._attempts(launch, project_id)
        # Attempts begin and end here, so one that wants to be near another site passes those over.
        skips_here = is_for_elsewhere = launch.order.near not in (None, here)
        search, chosen = None, None
        while True:
            site = attempts.site
            is_unwanted = is_for_elsewhere and site == here != chosen
            is_unwanted |= not self.is_in_range(launch.order, site)
            try:
                outcome = await (attempts.pass_over() if is_unwanted else attempts.send())
            except OverQuota as refusal:
                # It goes on to a reserve's site only if that attempt has been withdrawn.
                if site in (here, attempts.site) or not refusal.details.get("reserves"):
                    raise
                search = search or self.search(launch, project_id)
                search.rule_out(site, refusal)
                continue
            if isinstance(outcome, Launched):
                return outcome
            search = search or self.search(launch, project_id)
            if outcome != DECLINED_BEFORE:
                search.rule_out(attempts.site, NoCapacity(outcome))
                skips_here |= attempts.site == here
            elif await attempts.advance(None if skips_here else here):
                continue
            if chosen := await search.site_with_room(2 * MIN_ATTEMPT_S):
                await attempts.advance(chosen)
            else:
                await attempts.give_up()
                if attempts.site == here:
                    raise search.refusal()


def _question(launch: Launch, project_id: str) -> canvass.Question:
    return canvass.Question(
        project_id, launch.flavor, launch.group, launch.order.min_count, launch.runs_on
    )
