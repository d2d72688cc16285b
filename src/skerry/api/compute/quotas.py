"""Quota sets, the default class and limits. Only instances, cores and RAM can be set."""

from typing import Any

from skerry.api.compute.ages import SILENT_REGIONS, age_headers, sites_housing
from skerry.api.compute.calls import Call, ComputeRoutes
from skerry.api.compute.fields import Fields, Numeral, Text, flag, number, query, unsupported
from skerry.api.compute.quota_use import KnownUse, known_use, last_known_limits, use_response
from skerry.api.messages import Response, json_response
from skerry.api.routing import Access
from skerry.compute.limits import MAX_METADATA_ITEMS
from skerry.directory import project_region
from skerry.directory.quota_class import NAME, DefaultLimit
from skerry.directory.rules import MAX_KEY_PAIRS_PER_USER, MAX_SERVER_GROUPS_PER_PROJECT
from skerry.mapper.ages import Freshness
from skerry.models.directory import MAX_PROPERTIES
from skerry.models.labels import AGE_PARAMETERS
from skerry.models.quota import DEFAULT_LIMIT
from skerry.models.size import Size
from skerry.monitoring.quota_survey import survey
from skerry.quota.region import LimitChange
from skerry.quota.usage import Limits, shown
from skerry.runtime.errors import Invalid, Unavailable

UNLIMITED = -1
# OpenTofu sends 0 for each of these that a plan does not give.
_NEUTRONS = ("floating_ips", "security_groups", "security_group_rules")
_SETTABLE = {"instances": "instances", "cores": "cores", "ram": "ram_mb"}


class _Update(Fields):
    quota_set: dict[Text, Numeral | bool]


class _ClassUpdate(Fields):
    quota_class_set: dict[Text, Numeral | bool]


class _Whose(Fields):
    tenant_id: Text | None = None
    project_id: Text | None = None
    # Nothing is ever reserved, so counting reservations or not gives the same answer.
    reserved: Text | None = None
    freshness: Text | None = None
    complete: Text | None = None


def add_routes(routes: ComputeRoutes) -> None:
    path = "/os-quota-sets/{project}"
    # Each user may use all of the project's limits, so they are also the answer for a user.
    routes.add("GET", path, show, Access.READER, takes=("user_id",))
    routes.add("GET", path + "/detail", show_usage, Access.READER, takes=AGE_PARAMETERS)
    routes.add("GET", path + "/defaults", show_defaults, Access.READER)
    routes.add("PUT", path, update, Access.ADMIN)
    routes.add("DELETE", path, reset, Access.ADMIN)
    routes.add("GET", "/os-quota-class-sets/{name}", show_class, Access.ADMIN)
    routes.add("PUT", "/os-quota-class-sets/{name}", update_class, Access.ADMIN)
    routes.add("GET", "/limits", show_limits, Access.READER, takes=None)


async def show(call: Call) -> Response:
    project_id = call.request.params["project"]
    try:
        limits = await call.services.quota.limits(call.request.caller, project_id)
    except Unavailable:
        if (known := last_known_limits(call.services, project_id)) is None:
            raise
        limits, region = known, project_region(call.services.homes.topology, project_id)
        named = tuple(sites_housing(call.services, region))
        call.request.reply_headers |= age_headers(Freshness(1, unavailable_sites=named))
        call.request.reply_headers[SILENT_REGIONS] = region
    return _reply(_quota_set(call, limits.in_force) | {"id": project_id}, limits)


async def show_defaults(call: Call) -> Response:
    copied = call.services.identity.accounts.default_limit.copied
    limit = DEFAULT_LIMIT if copied is None else copied
    quota_set = _quota_set(call, shown(limit)) | {"id": call.request.params["project"]}
    return json_response({"quota_set": quota_set})


async def show_class(call: Call) -> Response:
    limit = _amounts(shown(await _default_class(call).get()))
    return json_response({"quota_class_set": limit | _fixed_in_class(call) | {"id": NAME}})


async def update_class(call: Call) -> Response:
    request, default, fixed = call.request, _default_class(call), _fixed_in_class(call)
    changes = _changes(request.json(_ClassUpdate).quota_class_set, fixed)
    change = LimitChange(request.caller.token, "", **changes, takes_default=False)
    limit = await default.change(request.caller, change.applied_to)
    return json_response({"quota_class_set": _amounts(shown(limit)) | fixed})


async def show_usage(call: Call) -> Response:
    project_id = call.request.params["project"]
    found, used = await _usage(call, project_id)
    limits = found.usage.limits
    rows = {
        name: {"limit": limit, "in_use": used.get(name, 0), "reserved": 0}
        for name, limit in _quota_set(call, limits.in_force).items()
    }
    reply = use_response(
        call.services, call.request, {"quota_set": rows | {"id": project_id}}, found
    )
    reply.headers |= _pending(limits)
    return reply


async def update(call: Call) -> Response:
    sent = call.request.json(_Update).quota_set
    is_forced = flag(str(sent.pop("force", True)), "force")
    changes = _changes(sent, _fixed_limits(call))
    if changes and not is_forced:
        await _check_use_fits(call, changes)
    request = call.request
    limits = await call.services.quota.set_limits(
        request.caller, request.params["project"], **changes
    )
    return _reply(_quota_set(call, limits.in_force), limits)


async def reset(call: Call) -> Response:
    await call.services.quota.reset_limits(call.request.caller, call.request.params["project"])
    return Response(202)


async def show_limits(call: Call) -> Response:
    whose = query(call.request, _Whose)
    project_id = whose.tenant_id or whose.project_id or call.request.caller.project_id
    found, used = await _usage(call, project_id)
    quota_set = _quota_set(call, found.usage.limits.in_force)
    absolute = {
        label: quota_set[name] for label, name in _LIMIT_LABELS.items() if name in quota_set
    } | {label: used.get(name, 0) for label, name in _USE_LABELS.items() if name in quota_set}
    if call.version < 39:
        absolute["maxImageMeta"] = MAX_PROPERTIES
    reply = use_response(
        call.services, call.request, {"limits": {"rate": [], "absolute": absolute}}, found
    )
    reply.headers |= _pending(found.usage.limits)
    return reply


_LIMIT_LABELS = {
    "maxTotalInstances": "instances",
    "maxTotalCores": "cores",
    "maxTotalRAMSize": "ram",
    "maxServerMeta": "metadata_items",
    "maxTotalKeypairs": "key_pairs",
    "maxServerGroups": "server_groups",
    "maxServerGroupMembers": "server_group_members",
    "maxPersonality": "injected_files",
    "maxPersonalitySize": "injected_file_content_bytes",
    "maxTotalFloatingIps": "floating_ips",
    "maxSecurityGroups": "security_groups",
    "maxSecurityGroupRules": "security_group_rules",
}
_USE_LABELS = {
    "totalInstancesUsed": "instances",
    "totalCoresUsed": "cores",
    "totalRAMUsed": "ram",
    "totalServerGroupsUsed": "server_groups",
    "totalFloatingIpsUsed": "floating_ips",
    "totalSecurityGroupsUsed": "security_groups",
}


def _default_class(call: Call) -> DefaultLimit:
    if call.request.params["name"] != NAME:
        raise unsupported(f"quota classes other than {NAME!r}")
    return call.services.identity.accounts.default_limit


def _changes(sent: dict[str, Numeral | bool], fixed: dict[str, int]) -> dict[str, int]:
    changes = {}
    for name, value in sent.items():
        limit = number(str(value), name, least=UNLIMITED)
        if name in _SETTABLE:
            changes[_SETTABLE[name]] = limit
        elif limit != fixed.get(name) and not (limit == 0 and name in fixed.keys() & _NEUTRONS):
            raise Invalid(
                f"Only {', '.join(_SETTABLE)} can be set, not {name}. Nothing was changed."
            )
    return changes


async def _check_use_fits(call: Call, changes: dict[str, int]) -> None:
    """As in Nova, a launch may slip in between this check and the change."""
    inquirer = call.services.quota.inquirer(call.request.caller, call.request.params["project"])
    usage = await survey(inquirer, await inquirer.ledger(is_shown=False))
    for name, unit in _SETTABLE.items():
        limit = changes.get(unit, UNLIMITED)
        if limit == UNLIMITED:
            continue
        if limit < (used := getattr(usage.used, unit)):
            raise Invalid(
                f"Quota limit {limit} for {name} must be at least the {used} already used. "
                "Nothing was changed. Send force: true to set it anyway."
            )
        if usage.unavailable and not 0 <= getattr(usage.limits.enforced, unit) <= limit:
            raise Unavailable(
                f"The project's use cannot be counted without {', '.join(usage.unavailable)}. "
                f"Nothing was changed. Send force: true to lower {name} anyway."
            )


async def _usage(call: Call, project_id: str) -> tuple[KnownUse, dict[str, int]]:
    found = await known_use(call.services, call.request, project_id, is_thorough=False)
    if found.doubt:
        raise Unavailable(found.doubt)
    groups = call.services.directory.server_groups.of_project(call.request.caller, project_id)
    own_groups = sum(group.project_id == project_id for group in groups)
    return found, _amounts(found.used) | {"server_groups": own_groups}


def _reply(quota_set: dict[str, Any], limits: Limits) -> Response:
    return json_response({"quota_set": quota_set}, 200, _pending(limits))


def _pending(limits: Limits) -> dict[str, str]:
    """A body has the limits in force. A lower one that some site has yet to accept is apart."""
    if not limits.is_pending:
        return {}
    pending = _amounts(limits.requested).items()
    return {"Skerry-Pending-Limits": ", ".join(f"{name}={limit}" for name, limit in pending)}


def _amounts(size: Size) -> dict[str, int]:
    return {name: getattr(size, unit) for name, unit in _SETTABLE.items()}


def _quota_set(call: Call, limit: Size) -> dict[str, Any]:
    return _amounts(limit) | _fixed_limits(call)


def _fixed_in_class(call: Call) -> dict[str, int]:
    """Nova's classes changed later than its quota sets did."""
    limits = _fixed_limits(call, networks_before=50)
    if call.version < 50:
        del limits["server_groups"], limits["server_group_members"]
    return limits


def _fixed_limits(call: Call, networks_before: int = 36) -> dict[str, int]:
    limits = {
        "metadata_items": MAX_METADATA_ITEMS,
        "key_pairs": MAX_KEY_PAIRS_PER_USER,
        "server_groups": MAX_SERVER_GROUPS_PER_PROJECT,
        "server_group_members": UNLIMITED,
    }
    if call.version < networks_before:
        # As beside Neutron, which has the true limits.
        limits |= {"fixed_ips": UNLIMITED}
        limits |= dict.fromkeys(_NEUTRONS, UNLIMITED)
    if call.version < 57:
        files = ("injected_files", "injected_file_content_bytes", "injected_file_path_bytes")
        limits |= dict.fromkeys(files, 0)
    return limits
