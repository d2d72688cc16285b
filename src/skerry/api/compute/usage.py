"""Nova's os-simple-tenant-usage.

Clients add up the totals of all pages, or read only the first. So the first page has the whole
totals, and the others have none.
"""

from typing import Any

from skerry.api.compute.ages import aged_response, wants_ages, wants_every_site
from skerry.api.compute.calls import Call, ComputeRoutes
from skerry.api.compute.fields import Text, parse_time_ms, query, show_exact_time, switch
from skerry.api.compute.paging import Paged
from skerry.api.messages import Response
from skerry.api.network.selection import next_link
from skerry.api.routing import Access
from skerry.compute.site.admin_calls import known_site
from skerry.compute.usage.at_site import MAX_SERVERS, Line, Question
from skerry.compute.usage.report import Gathering, Report
from skerry.compute.usage.sums import HOUR_MS
from skerry.mapper import Homes
from skerry.mapper.ages import read_since, some_of
from skerry.models.servers import site_number_of
from skerry.net.topology import Group
from skerry.runtime.errors import Invalid, NotFound, Unavailable

PATH = "/os-simple-tenant-usage"
_TOTALS = "total_hours", "total_vcpus_usage", "total_memory_mb_usage", "total_local_gb_usage"
_LAST_MS = parse_time_ms("9999-01-01", "")


class _Period(Paged):
    start: Text | None = None
    end: Text | None = None
    detailed: Text | None = None
    availability_zone: Text | None = None
    freshness: Text | None = None
    complete: Text | None = None


def add_routes(routes: ComputeRoutes) -> None:
    routes.add("GET", PATH, list_usage, Access.ADMIN, takes=None)
    routes.add("GET", PATH + "/{project_id}", show_usage, Access.READER, takes=None)


async def list_usage(call: Call) -> Response:
    if call.request.path.endswith("/"):
        raise NotFound("The path names no project.")
    return await _answer(call, None)


async def show_usage(call: Call) -> Response:
    call.request.caller.require("reader", project_id := call.request.params["project_id"])
    return await _answer(call, project_id[:255])


async def _answer(call: Call, project_id: str | None) -> Response:
    request, homes = call.request, call.services.homes
    wanted, clock = query(request, _Period), homes.runtime.clock
    now_ms, began_at = int(clock.wall() * 1000), clock.monotonic()
    start_ms, end_ms = (
        now_ms if text is None else min(max(parse_time_ms(text, name), 0), _LAST_MS)
        for name, text in (("start", wanted.start), ("end", wanted.end))
    )
    if start_ms >= end_ms:
        raise Invalid("Invalid start time. The start must come before the end.")
    if wanted.marker is not None and site_number_of(wanted.marker) is None:
        raise Invalid(f"The marker {wanted.marker} is not the id of a server.")
    has_lines = switch(wanted.detailed, "detailed") or project_id is not None
    servers = min(wanted.limit or MAX_SERVERS, MAX_SERVERS) * has_lines
    question = Question(
        request.caller.token, project_id, start_ms, end_ms, servers, wanted.marker or ""
    )
    inquirer = None
    if project_id and wanted.availability_zone is None:
        inquirer = call.services.quota.inquirer(request.caller, project_id)
    sites = _sites_asked(homes, wanted.availability_zone)
    report = await Gathering(homes, question, inquirer).report(sites)
    _require_exact(call, report)
    summed = report.summed if has_lines else []
    if summed and wants_every_site(request):
        raise Unavailable(
            f"The report would lack the lines of {some_of(summed)}, as a retired site leaves only "
            "its totals. Leave out complete=true to get whole totals and the other sites' lines."
        )

    period = {"start": start_ms, "stop": max(start_ms, min(end_ms, now_ms))}
    shown = {name: show_exact_time(at_ms) for name, at_ms in period.items()}
    usages: dict[str, dict[str, Any]] = {}

    def usage_of(project_id: str) -> dict[str, Any]:
        """It goes last, as clients take the last project's last server for the marker."""
        usage = usages.pop(project_id, None)
        if usage is None:
            usage = {"tenant_id": project_id, **shown, **dict.fromkeys(_TOTALS, 0.0)}
            usage |= {"server_usages": []} if has_lines else {}
        usages[project_id] = usage
        return usage

    for each, hours in sorted(report.hours.items()) if wanted.marker is None else ():
        if any(hours):
            usage_of(each).update(zip(_TOTALS, hours, strict=True))
    for line in report.lines:
        usage_of(line.span.project_id)["server_usages"].append(_server_usage(line))
    name = "tenant_usages" if project_id is None else "tenant_usage"
    body: dict[str, Any] = {
        name: list(usages.values()) if project_id is None else usages.get(project_id, {})
    }
    if report.has_more and call.version >= 40:
        body[f"{name}_links"] = next_link(request, report.lines[-1].span.server_id)
    body |= {"sites_without_lines": summed} if summed else {}
    lacking = tuple(sorted({*report.silent, *(site for site, _, _ in report.gaps)}))
    gaps = {"usage_gaps": [_shown_gap(*gap) for gap in report.gaps]} if report.gaps else {}
    return aged_response(call.services, request, body | gaps, read_since(began_at, lacking))


def _sites_asked(homes: Homes, zone: str | None) -> list[Group]:
    topology = homes.topology
    sites = [g for g in topology.groups() if g.kind == "site" and topology.may_have_served(g)]
    if zone is None:
        return sites
    return [site for site in sites if site.name == zone] or [
        topology.group(known_site(homes, zone))
    ]


def _shown_gap(site: str, start_ms: int, end_ms: int) -> dict[str, str]:
    return {"site": site, "start": show_exact_time(start_ms), "end": show_exact_time(end_ms)}


def _require_exact(call: Call, report: Report) -> None:
    request, missed = call.request, set(report.missed)
    if report.split:
        start, end = (show_exact_time(at_ms).partition(".")[0] for at_ms in report.split)
        raise Invalid(
            f"The usage from {start} to {end} is kept only as one sum, so a report cannot start or "
            "end between those times. Give one of them instead."
        )
    if report.gaps and (wants_every_site(request) or not wants_ages(request)):
        site, start, end = _shown_gap(*report.gaps[0]).values()
        raise Unavailable(
            f"The report may lack usage at {site} from {start} to {end}. That site has lost its "
            "records of this time, in a restore or by being retired. Ask for another "
            "period or availability_zone, or send freshness=true to get what is known."
        )
    if wants_every_site(request):
        missed = set(report.silent)
    elif wants_ages(request):
        return
    if missed:
        raise Unavailable(
            f"The report would lack the usage at {some_of(sorted(missed))}, which cannot answer "
            "now. Try again later, name an availability_zone, or send freshness=true to get the "
            "other sites' usage."
        )


def _server_usage(line: Line) -> dict[str, Any]:
    span = line.span
    return {
        "instance_id": span.server_id,
        "tenant_id": span.project_id,
        "name": span.name,
        "flavor": span.flavor,
        "vcpus": span.shape.vcpus,
        "memory_mb": span.shape.ram_mb,
        "local_gb": span.shape.disk_gb,
        "started_at": show_exact_time(span.started_at),
        "ended_at": None if line.state else show_exact_time(span.ended_at),
        "hours": line.used_ms / HOUR_MS,
        "state": line.state or ("terminated" if span.was_deleted else "resized"),
        "uptime": (span.ended_at - span.started_at) // 1000,
    }
