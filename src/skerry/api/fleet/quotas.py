"""/fleet/v1: where a project's quota is, its reserves, and what a site could launch if cut."""

import asyncio
from typing import Any

from msgspec import Struct
from msgspec.structs import asdict, astuple

from skerry.api.compute.ages import with_age
from skerry.api.compute.fields import Count, Key
from skerry.api.compute.quota_use import known_use, use_response
from skerry.api.fleet.resources import ROOT
from skerry.api.messages import Request, Response, json_response
from skerry.api.routing import Access, Routes
from skerry.api.services import Services
from skerry.models.size import Size, spelt_out
from skerry.monitoring.headroom import headroom_at
from skerry.monitoring.reserves import UNITS, Reserve, Reserves, atlas_of
from skerry.runtime.errors import Invalid, NotFound, Overloaded

# A change sets off work at a region and a site that no request's ticket pays for.
BETWEEN_CHANGES_S, CHANGES_AT_ONCE, MAX_WAIT_S = 0.5, 3, 2.0


class _Amounts(Struct, forbid_unknown_fields=True):
    """A launch needs all three, so a reserve without one would be of no use."""

    instances: int
    cores: int
    ram: int
    room: dict[Key, Count] = {}


class _Put(Struct, forbid_unknown_fields=True):
    reserve: _Amounts


class QuotaRoutes:
    def __init__(self, services: Services) -> None:
        self._services, self._homes = services, services.homes
        self._atlas = atlas_of(services.homes)
        # By project and site, until when that reserve's changes have used up its time.
        self._due_at: dict[tuple[str, str], float] = {}

    def add_to(self, routes: Routes) -> None:
        quota = f"{ROOT}/quotas/{{project_id}}"
        routes.add("GET", quota, self._quota, Access.READER)
        routes.add("GET", quota + "/reserves", self._list, Access.READER)
        routes.add("GET", quota + "/reserves/{site}", self._show, Access.READER)
        routes.add("PUT", quota + "/reserves/{site}", self._set, Access.ADMIN)
        routes.add("DELETE", quota + "/reserves/{site}", self._delete, Access.ADMIN)
        routes.add("GET", f"{ROOT}/groups/{{site}}/if-cut", self._if_cut, Access.ADMIN)

    async def _quota(self, request: Request) -> Response:
        project_id = request.params["project_id"]
        found = await known_use(self._services, request, project_id, is_thorough=True)
        usage = found.usage
        body: dict[str, Any] = {
            "limit": asdict(usage.limits.requested),
            "used": None if found.doubt else asdict(found.used),
            "holdings": [
                with_age(spelt_out(h), found.freshness.dated_at)
                for h in usage.holdings
                if h.held or h.reserve or h.age_ms != 0
            ],
        }
        if found.fault:
            body["fault"] = found.fault
        else:
            body |= {
                "enforced": asdict(usage.limits.enforced),
                "blocked_by": usage.limits.blocked_by,
                "unassigned": asdict(usage.unassigned),
                "unaccounted": asdict(usage.unaccounted),
            }
        return use_response(self._services, request, body, found)

    async def _list(self, request: Request) -> Response:
        return json_response({"reserves": list(map(_reserve, await self._of(request).all()))})

    async def _show(self, request: Request) -> Response:
        reserve = await self._of(request).get(request.params["site"])
        return json_response({"reserve": _reserve(reserve)})

    async def _set(self, request: Request) -> Response:
        sent = request.json(_Put).reserve
        size = Size(sent.instances, sent.cores, sent.ram)
        if not size:
            raise Invalid("A reserve cannot be empty. To remove one, use DELETE.")
        await self._take_turn(request)
        reserve = await self._of(request).set(request.params["site"], size, sent.room)
        return json_response({"reserve": _reserve(reserve)})

    async def _delete(self, request: Request) -> Response:
        await self._take_turn(request)
        await self._of(request).delete(request.params["site"])
        return Response(204)

    async def _take_turn(self, request: Request) -> None:
        now, params = self._homes.runtime.clock.monotonic(), request.params
        self._due_at = {reserve: at for reserve, at in self._due_at.items() if at > now}
        at = self._due_at.get(reserve := (params["project_id"], params["site"]), now)
        wait_s = at - now - (CHANGES_AT_ONCE - 1) * BETWEEN_CHANGES_S
        if wait_s > MAX_WAIT_S:
            raise Overloaded("This reserve is changed too often. Nothing was done. Slow down.")
        self._due_at[reserve] = at + BETWEEN_CHANGES_S
        await asyncio.sleep(max(wait_s, 0))

    async def _if_cut(self, request: Request) -> Response:
        if not self._atlas.is_site(site := request.params["site"]):
            raise NotFound(f"There is no site {site[:100]!r}.")
        rows = await headroom_at(self._homes, request.caller.token, site)
        return json_response({"projects": list(map(spelt_out, rows))})

    def _of(self, request: Request) -> Reserves:
        request.caller.require("reader", project_id := request.params["project_id"])
        return Reserves(self._homes, self._atlas, request.caller.token, project_id)


def _reserve(reserve: Reserve) -> dict[str, Any]:
    used = None if reserve.used is None else _amounts(reserve.used)
    shown = _amounts(reserve.size) | {
        "site": reserve.site,
        "used": used,
        "is_held": reserve.is_held,
    }
    return shown | {"room": reserve.room} if reserve.room else shown


def _amounts(size: Size) -> dict[str, Any]:
    return dict(zip(UNITS, astuple(size), strict=True))
