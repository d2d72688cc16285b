"""The plans that an endpoint holds, and how it gets a newer one from the project's region."""

import asyncio
from contextlib import suppress
from dataclasses import dataclass, field

from skerry.directory import project_region
from skerry.mapper import Homes
from skerry.models.plans import Plan
from skerry.net.channel import PATIENCE_S
from skerry.networks import protocol, shares
from skerry.networks.asking import STEP_S
from skerry.networks.pieces import Pieces
from skerry.runtime.errors import OutcomeUnknown, SkerryError, Unavailable

MAX_KEPT_PLANS = 64


@dataclass
class _Kept:
    plan: Plan | None = None
    # Of a fetch that has not ended, or has failed. The next goes on from there.
    pieces: Pieces | None = None
    fetch: asyncio.Task[SkerryError | None] | None = None
    # When fetches began that have yet to succeed, and when the last of them failed.
    wanted_since: float | None = None
    failed_at: float = 0.0
    token: str | None = field(default=None, repr=False)

    def keep(self, plan: Plan) -> None:
        if self.plan is None or self.plan.version <= plan.version:
            self.plan = plan


class HeldPlans:
    def __init__(self, homes: Homes) -> None:
        self._homes, self._now = homes, homes.runtime.clock.monotonic
        # By project, least recently used first.
        self._kept: dict[str, _Kept] = {}

    def stored(self, project_id: str) -> Plan | None:
        """The copy that the site keeps current while it can."""
        return shares.stored_plan(self._homes.local, project_id)

    def newest(self, project_id: str) -> Plan | None:
        kept = self._kept.get(project_id)
        held = kept.plan if kept else None, self.stored(project_id)
        return max(filter(None, held), key=lambda plan: plan.version, default=None)

    def keep(self, project_id: str, plan: Plan) -> None:
        self._entry(project_id).keep(plan)

    async def fetch(
        self,
        token: str | None,
        project_id: str,
        version: int,
        within_s: float,
        is_needed: bool = True,
    ) -> Plan:
        """At least that version, or else what the region had after this call began.

        Requests share a fetch. Unless the plan `is_needed`, they share its time too, so that only
        the first few wait for a region that is silent. With no token, the site asks for itself.
        """
        kept, began_at = self._entry(project_id), self._now()
        if kept.wanted_since is None or not (kept.fetch or began_at < kept.failed_at + STEP_S):
            kept.wanted_since = began_at
        ends_at = (began_at if is_needed else kept.wanted_since) + within_s
        earlier, failure = kept.fetch, None
        with suppress(TimeoutError):
            while not isinstance(failure, Unavailable | OutcomeUnknown):
                if kept.fetch is None:
                    kept.token, work = token, self._fetch(token, project_id, kept)
                    kept.fetch = self._homes.runtime.spawn(work, "fetch a plan")
                fetch, is_own = kept.fetch, kept.token == token
                failure = await asyncio.wait_for(asyncio.shield(fetch), ends_at - self._now())
                if not failure and kept.plan and (kept.plan.version >= version or fetch != earlier):
                    return kept.plan
                if failure and is_own and not isinstance(failure, Unavailable | OutcomeUnknown):
                    raise failure
        cause = failure or "Its region did not answer in time."
        raise Unavailable(f"Cannot read the project's networks: {cause}")

    async def _fetch(self, token: str | None, project_id: str, kept: _Kept) -> SkerryError | None:
        call, plan = self._homes.rpc.call_group, None
        pieces = kept.pieces = kept.pieces or Pieces(self.newest(project_id))
        try:
            region = project_region(self._homes.topology, project_id)
            while plan is None:
                if token:
                    asked = token, project_id, pieces.names
                    sent = await call(region, protocol.PIECES, asked, 2 * STEP_S, PATIENCE_S)
                else:
                    own = project_id, pieces.names
                    sent = await call(region, protocol.COPY, own, 2 * STEP_S, PATIENCE_S)
                plan = pieces.take(*sent)
        except SkerryError as error:
            kept.failed_at = self._now()
            return error
        finally:
            kept.fetch = None
        kept.keep(plan)
        kept.pieces = kept.wanted_since = None
        return None

    def _entry(self, project_id: str) -> _Kept:
        kept = self._kept[project_id] = self._kept.pop(project_id, _Kept())
        if len(self._kept) > MAX_KEPT_PLANS:
            del self._kept[next(iter(self._kept))]
        return kept
