"""POST /servers: from Nova's request to a launch order."""

from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from typing import Annotated, Any, Literal

from msgspec import UNSET, Meta, UnsetType, field

from skerry.api.compute import launch_networks
from skerry.api.compute.calls import Call, ComputeRoutes
from skerry.api.compute.fields import (
    MAX_TEXT_CHARS,
    DiskConfig,
    Fields,
    Flag,
    Key,
    Metadata,
    Milliseconds,
    Name,
    Numeral,
    Tag,
    Text,
    convert,
    flag,
    given,
    ip_address,
    number,
    reference,
)
from skerry.api.compute.hypervisors import host_named
from skerry.api.compute.server_view import named_groups
from skerry.api.compute.servers import view_for
from skerry.api.compute.volumes import Disk, with_volumes
from skerry.api.messages import Response, json_response
from skerry.api.network import sites, whereabouts
from skerry.api.routing import Access
from skerry.compute.orders import Launched, LaunchOrder
from skerry.mapper import replace
from skerry.models.filters import DEFAULT_GROUP, FIXED_GROUPS
from skerry.models.formats import V0_9, fleet_uses
from skerry.models.servers import reservation_of
from skerry.models.volumes import DEVICES
from skerry.runtime.errors import (
    Conflict,
    Forbidden,
    Invalid,
    NoCapacity,
    NotFound,
    OverQuota,
    Unavailable,
)
from skerry.runtime.timing import Spent, spent

MAX_LIST_ITEMS = 16
_Few = Meta(max_length=MAX_LIST_ITEMS)


def refuse_files_and_signatures(files: list[Any] | None, certificates: list[Any] | None) -> None:
    """Clients send these empty when they are not wanted, so they cannot be unknown fields."""
    if files:
        raise Invalid("Skerry injects no files (personality). Use user_data.")
    if certificates:
        raise Invalid("Skerry checks no image signatures (trusted_image_certificates).")


_DISK_DETAILS = Disk.__struct_fields__[Disk.__struct_fields__.index("volume_size") :]


class _SecurityGroup(Fields):
    name: Key


_Hints = dict[Key, Any]


class _KnownHints(Fields):
    group: Key | None = None
    near: Key | None = None
    within_ms: Milliseconds | None = None


class _NewServer(Fields, kw_only=True):
    name: Name
    flavor: Numeral = field(name="flavorRef")
    image: Text = field(default="", name="imageRef")
    availability_zone: Key | None = None
    host: Key | UnsetType = UNSET
    hypervisor_hostname: Key | UnsetType = UNSET
    networks: Literal["auto", "none"] | Annotated[list[launch_networks.NetworkChoice], _Few] = (
        "auto"
    )
    min_count: Numeral = 1
    max_count: Numeral | None = None
    return_reservation_id: Flag = False
    key_name: Key | None = None
    user_data: str | None = None
    description: Text | UnsetType | None = UNSET
    metadata: Metadata = field(default_factory=dict)
    tags: tuple[Tag, ...] | UnsetType = UNSET
    security_groups: Annotated[tuple[_SecurityGroup, ...], _Few] = ()
    block_device_mapping_v2: Annotated[tuple[Disk, ...], Meta(max_length=1 + len(DEVICES))] = ()
    block_device_mapping: list[Any] | None = None
    access_ipv4: Text = field(default="", name="accessIPv4")
    access_ipv6: Text = field(default="", name="accessIPv6")
    disk_config: DiskConfig = field(default="MANUAL", name="OS-DCF:diskConfig")
    config_drive: Flag = False
    admin_password: Text | None = field(default=None, name="adminPass")
    personality: list[Any] | None = None
    trusted_image_certificates: list[Any] | None = None


class _Create(Fields):
    server: _NewServer
    hints: _Hints | None = field(default=None, name="os:scheduler_hints")
    hints_alias: _Hints | None = field(default=None, name="OS-SCH-HNT:scheduler_hints")


def add_routes(routes: ComputeRoutes) -> None:
    routes.add("POST", "/servers", create, Access.MEMBER)


async def create(call: Call) -> Response:
    request = call.request
    body = request.json(_Create)
    by_reservation = flag(body.server.return_reservation_id, "return_reservation_id")
    order = _order(call, body.server, body.hints or body.hints_alias)
    now, times = call.services.homes.runtime.clock.monotonic, Spent()
    began_at, previous = now(), spent.set(times)
    try:
        launched = await _launch(call, order, body.server)
    finally:
        spent.reset(previous)
        request.reply_headers["Server-Timing"] = _timing(now() - began_at, times)
    request.made = launched.server_ids
    if launched.waited_for_rights:
        request.reply_headers["Skerry-Waited-For-Rights"] = "1"
    if by_reservation:
        return json_response({"reservation_id": launched.reservation_id}, 202)
    server_id = launched.server_ids[0]
    links = view_for(call).links(server_id)
    server = {
        "id": server_id,
        "links": links,
        "OS-DCF:diskConfig": order.disk_config,
        "security_groups": named_groups(order.security_groups or (DEFAULT_GROUP,)),
    }
    return json_response({"server": server}, 202, {"Location": links[0].href})


async def _launch(call: Call, order: LaunchOrder, sent: _NewServer) -> Launched:
    """A repeat gets its first answer, though a group or host that it names has gone since."""
    compute, caller, site = call.services.compute, call.request.caller, order.site
    if order.host and not order.site:
        caller.require("admin")
        try:
            site = (await host_named(call, order.host)).site
        except NotFound as error:
            every = [each.name for each in call.services.homes.topology.served_sites()]
            if first := await compute.first_answer_among(caller, order, every):
                return first
            raise Invalid(error.message) from None
    given, disks = [group.name for group in sent.security_groups], sent.block_device_mapping_v2
    if disks and (disks := tuple(disk for disk in disks if disk.is_volume)):
        if isinstance(ready := await with_volumes(call, order, disks, site), Launched):
            return ready
        order, site = ready, site or ready.site
    if not order.nics and FIXED_GROUPS.keys() >= set(given):
        return await (_send_resolved if disks else _send)(call, order, site)
    attempt = partial(_send_with_networks, call, order, site, given)
    if not site and launch_networks.is_only_drawn_by_ports(call, order):
        attempt = partial(_send_with_ports, call, order, given)
    own = reservation_of(call.request.id)
    return await whereabouts.chasing(
        call.services, call.request, attempt, lambda launched: launched.reservation_id == own
    )


async def _send_with_ports(call: Call, order: LaunchOrder, given: list[str]) -> Launched:
    """It tries its first port's site, which needs no region, and then searches for room.

    So a repeat may have landed as either kind of launch, if its port says so.
    """
    services, request = call.services, call.request
    ports, may_have_searched = [nic.port_id for nic in order.nics if nic.port_id], False

    async def first_answer(*sites: str | None) -> Launched | None:
        for site in sites:
            with suppress(Conflict):  # There, the key is another request's.
                as_sent = replace(order, site=site)
                if first := await services.compute.first_answer(request.caller, as_sent):
                    return first
        return None

    with suppress(NotFound, Unavailable):  # The launch then meets that too.
        if order.idempotency_key:
            _, row, _ = await whereabouts.find(services, request, ports[0])
            may_have_searched = row.port.has_been_sought
    if may_have_searched and (first := await first_answer(None)):
        return first
    try:
        try:
            return await _send_with_networks(call, order, None, given)
        except (NoCapacity, OverQuota) as refusal:
            is_of_one_site = isinstance(refusal, NoCapacity) or refusal.details.get("reserves")
            places = is_of_one_site and await whereabouts.if_all_can_leave(services, request, ports)
            if not places:
                raise
        return await _search_with_ports(call, order, given, places)
    except (Invalid, Conflict):
        with suppress(Unavailable):  # Or a cut would turn every mistaken launch into a 503.
            if first := await first_answer(launch_networks.site_for_repeats(call, order), None):
                return first
        raise


async def _search_with_ports(
    call: Call, order: LaunchOrder, given: list[str], ports: dict[str, str]
) -> Launched:
    """As any launch with no site does. The site that takes it fetches its ports."""
    services, request = call.services, call.request
    if not fleet_uses(services.homes.local, V0_9):
        raise Unavailable(
            "The site of its port cannot take the launch, and no other can be sought until the "
            "fleet's upgrade has ended. Nothing was created. Name a zone, or try again later."
        )
    order = await launch_networks.for_a_search(call, order, given, ports)
    attempt = partial(services.compute.launch, request.caller, order, request.id)
    return await services.networks.when_ready(request.caller, "", attempt)


async def _send_with_networks(
    call: Call, order: LaunchOrder, site: str | None, given: list[str]
) -> Launched:
    compute, caller = call.services.compute, call.request.caller
    if order.idempotency_key and not site:
        order = replace(order, site=(site := launch_networks.site_for_repeats(call, order)))
    follows_host = bool(order.host and not order.site)
    try:
        there = await launch_networks.resolved(call, replace(order, site=site), given)
    except (Invalid, Conflict, Unavailable) as refusal:
        if isinstance(refusal, Invalid) and order.nics and order.idempotency_key and not site:
            first = await _first_answer_of_unsited(call, order)
        else:
            first = await compute.first_answer(caller, replace(order, site=site))
        if follows_host and not first:
            first = await compute.first_answer_on_host(caller, order)
        if first:
            return first
        raise
    return await _send_resolved(call, replace(there, site=None) if follows_host else there, site)


async def _send_resolved(call: Call, order: LaunchOrder, site: str | None) -> Launched:
    caller, there = call.request.caller, order.site or site
    attempt: Callable[[], Awaitable[Launched]] = partial(_send, call, order, site)
    if there is None and (hinted := launch_networks.hinted_sites(call, order)):
        attempt = partial(_send_hinted, call, order, hinted)
    launched = await call.services.networks.when_ready(caller, there or "", attempt)
    if order.nics or order.disks:
        await sites.learn_of_ports(call.services, caller.project_id)
    return launched


async def _first_answer_of_unsited(call: Call, order: LaunchOrder) -> Launched | None:
    """0.7.0 took a hint for the zone, and claimed no key. The hint goes with its network, but a
    site stays joined to a project while that has a server there."""
    compute, caller, reused = call.services.compute, call.request.caller, None
    try:
        if first := await compute.first_answer(caller, order):
            return first
    except Conflict as error:
        reused = error
    with suppress(Unavailable):  # Or a silent site would turn every mistaken launch into a 503.
        joins = await call.services.networks.joins(caller, caller.project_id)
        joined = [join.site for join in joins if join.has_ports]
        if first := await compute.first_answer_among(caller, order, joined):
            return first
    if reused:
        raise reused
    return None


def _send(call: Call, order: LaunchOrder, site: str | None) -> Awaitable[Launched]:
    compute, request = call.services.compute, call.request
    if site and not order.site:
        return compute.launch_on_host(request.caller, order, site, request.id)
    return compute.launch(request.caller, order, request.id)


async def _send_hinted(call: Call, order: LaunchOrder, hinted: list[str]) -> Launched:
    """0.7.0 took a keyed launch's first hinted site for its zone, and claimed no key."""
    compute, caller, request_id = call.services.compute, call.request.caller, call.request.id
    as_before = replace(order, site=hinted[0])
    try:
        return await compute.launch(caller, order, request_id, hinted=hinted)
    except (Invalid, Forbidden, Conflict):
        # That site is tried first, and no attempt leaves it while it has the key. So a launch that
        # 0.7.0 made gets no twin, but is refused as another request.
        if first := await compute.first_answer(caller, as_before):
            return first
        raise


def _timing(took_s: float, times: Spent) -> str:
    """Forwarding is all that the homes did not measure: choosing a site, and the way there."""
    forward_s = max(0.0, took_s - times.parked_s - times.commit_s)
    return (
        f"forward;dur={forward_s * 1000:.1f}, rights;dur={times.parked_s * 1000:.1f}, "
        f"commit;dur={times.commit_s * 1000:.1f}"
    )


def _order(call: Call, sent: _NewServer, hints: _Hints | None) -> LaunchOrder:
    call.check_fields(sent, description=19, tags=52, host=74, hypervisor_hostname=74)
    refuse_files_and_signatures(sent.personality, sent.trusted_image_certificates)
    min_count = number(sent.min_count, "min_count", least=1)
    max_count = min_count if sent.max_count is None else sent.max_count
    site, host = _placement(sent)
    groups = [group.name for group in sent.security_groups]
    order = LaunchOrder(
        name=sent.name,
        flavor_id=reference(sent.flavor),
        image_id=_image(sent),
        site=site,
        host=host,
        min_count=min_count,
        max_count=number(max_count, "max_count", least=min_count),
        wants_address=sent.networks != "none",
        key_name=sent.key_name,
        user_data=sent.user_data or None,
        admin_password=sent.admin_password or None,
        description=given(sent.description, None),
        metadata=sent.metadata,
        tags=tuple(dict.fromkeys(sent.tags)) if sent.tags else (),
        security_groups=launch_networks.group_names(call, groups) if groups else (),
        access_ipv4=ip_address(sent.access_ipv4, 4),
        access_ipv6=ip_address(sent.access_ipv6, 6),
        disk_config=sent.disk_config,
        config_drive=flag(sent.config_drive, "config_drive"),
        idempotency_key=_idempotency_key(call),
    )
    if hints:
        order = _with_hints(order, hints)
    if isinstance(sent.networks, list) and sent.networks:
        return launch_networks.with_networks(call, order, sent.networks)
    return order


def _placement(sent: _NewServer) -> tuple[str | None, str | None]:
    """The site and host. An admin may write the zone as ZONE:HOST or ZONE::HOST."""
    site, *hosts = (sent.availability_zone or "").split(":")
    named = {name for name in (*hosts, sent.host, sent.hypervisor_hostname) if name}
    if len(named) > 1:
        raise Invalid("The request names more than one host.")
    return site or None, named.pop() if named else None


def _image(sent: _NewServer) -> str:
    """The stock client repeats the image as a mapping onto local disk. A root volume has none."""
    images = {reference(sent.image)} if sent.image else set()
    if sent.block_device_mapping:
        raise Invalid("Skerry does not take block_device_mapping. Use block_device_mapping_v2.")
    for disk in sent.block_device_mapping_v2:
        if not disk.is_volume:
            _check_is_root_image(disk)
            images.add(disk.uuid or "")
        elif disk.is_root:
            return ""
    if len(images) != 1:
        raise Invalid("A server needs exactly one image. Name it in imageRef.")
    return images.pop()


def _check_is_root_image(disk: Disk) -> None:
    if disk.destination_type != "local":
        raise Invalid("A disk's destination_type is local or volume.")
    if (disk.source_type, str(disk.boot_index)) != ("image", "0"):
        raise Invalid("A launch cannot add a swap or ephemeral disk. Its flavor sets its disks.")
    for name in _DISK_DETAILS:
        if getattr(disk, name) is not None:
            raise Invalid(f"Skerry does not support choosing the root disk's {name}.")


def _with_hints(order: LaunchOrder, hints: _Hints) -> LaunchOrder:
    for name in hints:
        if name not in _KnownHints.__struct_fields__:
            raise Invalid(
                f"Skerry does not support the scheduler hint {name!r}. It takes only 'near', "
                "'within_ms' and 'group': a server group's policy keeps servers together or apart."
            )
    known = convert(hints, _KnownHints, "scheduler hint")
    if known.within_ms is not None and known.near is None:
        raise Invalid("The hint within_ms needs the hint near, which names a site.")
    return replace(order, group_id=known.group, near=known.near, within_ms=known.within_ms)


def _idempotency_key(call: Call) -> str | None:
    key = call.request.headers.get("idempotency-key")
    if key is not None and not (0 < len(key) <= MAX_TEXT_CHARS and key.isascii()):
        raise Invalid(f"An Idempotency-Key has 1 to {MAX_TEXT_CHARS} ASCII characters.")
    return key
