"""A server as Nova shows it, at each microversion.

Every status call and every row of a listing passes through `ServerView.detail`, so it builds
structs rather than dicts, and what many rows share is encoded once (see
journal/design/rendering.md).
"""

import hashlib
from datetime import UTC, datetime
from functools import lru_cache
from typing import Any
from urllib.parse import quote

import msgspec
from msgspec import UNSET, Raw, Struct, UnsetType, field

from skerry.api.compute.calls import ROOT
from skerry.api.compute.fields import show_exact_time, show_time
from skerry.listing.query import TO_HASH
from skerry.models.servers import Server, ServerFlavor, hostname_of

MAX_SHARED_PARTS = 512
MAX_HOST_IDS = 1024
# Stands for a base URL. JSON escapes this character, so no tenant's text can pass for it.
ANY_ENDPOINT = "\x01"

_SERVERS, _FLAVORS, _IMAGES = f"{ROOT}/servers/", f"{ROOT}/flavors/", "/image/v2/images/"
_LINK_TAIL = '"}]'
_NO_IMAGE = Raw(b'""')
_NO_ITEMS = Raw(b"[]")
_NO_MEMBERS = Raw(b"{}")
_WITH_PROGRESS = frozenset(("ACTIVE", "BUILD", "REBUILD", "RESIZE", "VERIFY_RESIZE"))
_moment = datetime.fromtimestamp


class Link(Struct, gc=False):
    rel: str
    href: str


class Address(Struct, gc=False):
    addr: str
    version: int = 4
    type: str | UnsetType = field(default="fixed", name="OS-EXT-IPS:type")
    mac: str | UnsetType | None = field(default=UNSET, name="OS-EXT-IPS-MAC:mac_addr")


class _Flavor(Struct, gc=False):
    original_name: str
    vcpus: int
    ram: int
    disk: int
    ephemeral: int
    swap: int
    extra_specs: dict[str, str]


class Brief(Struct, gc=False):
    id: str
    name: str
    links: Raw


class Detail(Struct, gc=False):
    id: str
    # Second, where `server_rows` looks for it.
    status: str
    name: str
    tenant_id: str
    user_id: str
    links: Raw
    flavor: Raw | _Flavor
    image: Raw
    addresses: dict[str, tuple[Address, ...]] | Raw
    metadata: dict[str, str]
    created: datetime
    updated: datetime
    host_id: str | Raw = field(name="hostId")
    access_ipv4: str = field(name="accessIPv4")
    access_ipv6: str = field(name="accessIPv6")
    disk_config: str = field(name="OS-DCF:diskConfig")
    progress: int | UnsetType = 0
    fault: dict[str, Any] | UnsetType = UNSET
    zone: str | UnsetType = field(default=UNSET, name="OS-EXT-AZ:availability_zone")
    vm_state: str | UnsetType = field(default=UNSET, name="OS-EXT-STS:vm_state")
    task_state: str | UnsetType | None = field(default=UNSET, name="OS-EXT-STS:task_state")
    power_state: int | UnsetType = field(default=UNSET, name="OS-EXT-STS:power_state")
    launched_at: str | UnsetType | None = field(default=UNSET, name="OS-SRV-USG:launched_at")
    terminated_at: str | UnsetType | None = field(default=UNSET, name="OS-SRV-USG:terminated_at")
    volumes: Raw | UnsetType = field(default=UNSET, name="os-extended-volumes:volumes_attached")
    key_name: str | UnsetType | None = UNSET
    config_drive: str | UnsetType = UNSET
    security_groups: Raw | UnsetType = UNSET
    locked: bool | UnsetType = UNSET
    description: str | UnsetType | None = UNSET
    tags: tuple[str, ...] | UnsetType = UNSET
    trusted_image_certificates: UnsetType | None = UNSET
    server_groups: tuple[str, ...] | UnsetType = UNSET
    locked_reason: str | UnsetType | None = UNSET
    host: str | UnsetType | None = field(default=UNSET, name="OS-EXT-SRV-ATTR:host")
    node: str | UnsetType | None = field(default=UNSET, name="OS-EXT-SRV-ATTR:hypervisor_hostname")
    instance_name: str | UnsetType = field(default=UNSET, name="OS-EXT-SRV-ATTR:instance_name")
    hostname: str | UnsetType = field(default=UNSET, name="OS-EXT-SRV-ATTR:hostname")
    reservation_id: str | UnsetType = field(default=UNSET, name="OS-EXT-SRV-ATTR:reservation_id")
    launch_index: int | UnsetType = field(default=UNSET, name="OS-EXT-SRV-ATTR:launch_index")
    kernel_id: str | UnsetType = field(default=UNSET, name="OS-EXT-SRV-ATTR:kernel_id")
    ramdisk_id: str | UnsetType = field(default=UNSET, name="OS-EXT-SRV-ATTR:ramdisk_id")
    root_device: str | UnsetType = field(default=UNSET, name="OS-EXT-SRV-ATTR:root_device_name")
    host_status: str | UnsetType = UNSET
    admin_user_data: str | UnsetType | None = field(default=UNSET, name="OS-EXT-SRV-ATTR:user_data")
    user_data: str | UnsetType | None = UNSET
    age_ms: int | UnsetType = field(default=UNSET, name="skerry:age_ms")


class ServerView:
    """Renders servers for one caller, microversion and endpoint."""

    __slots__ = ("_base_url", "_host_id", "_is_admin", "_link_head", "_version")

    def __init__(
        self, base_url: str, version: int, is_admin: bool, is_for_wan: bool = False
    ) -> None:
        self._base_url, self._version, self._is_admin = base_url, version, is_admin
        self._host_id = _unhashed_host_id if is_for_wan else host_id
        self._link_head = f'[{{"rel":"self","href":"{in_json(base_url)}{_SERVERS}'

    def links(self, server_id: str) -> tuple[Link, ...]:
        return (Link("self", self._base_url + _SERVERS + server_id),)

    def brief(self, server: Server) -> Brief:
        return Brief(server.id, server.name, Raw(self._link_head + server.id + _LINK_TAIL))

    def detail(self, server: Server) -> Detail:
        row = self._essentials(server)
        row.zone = server.site
        row.vm_state = server.vm_state
        row.task_state = server.shown_task if server.move else server.task
        row.power_state = server.power_state
        launched = server.launched_at
        row.launched_at = None if launched is None else show_exact_time(launched)
        is_gone = server.status == "DELETED"
        row.terminated_at = show_exact_time(server.updated_at) if is_gone else None
        row.volumes = self._volumes(server) if server.volumes else _NO_ITEMS
        row.key_name = server.key_name
        row.config_drive = "True" if server.config_drive else ""
        is_plain = not (server.ports or server.own_groups)
        names = server.group_names if is_plain else tuple(server.all_groups.values())
        row.security_groups = named_groups(names)
        if server.silent_host and server.silent_host == server.host and not is_gone:
            row.power_state = 0
            if self._version >= 16 and not self._is_admin:
                row.host_status = "UNKNOWN"
        if self._is_admin:
            self._add_placement(row, server)
        return row

    def _volumes(self, server: Server) -> Raw:
        rows: list[dict[str, object]] = [{"id": each.volume_id} for each in server.volumes]
        for row, each in zip(rows, server.volumes, strict=True) if self._version >= 3 else ():
            row["delete_on_termination"] = each.ends_with_server
        return Raw(msgspec.json.encode(rows))

    def single(self, server: Server) -> Detail:
        """The reply to a show, which has a little more than a listing's row."""
        return self._with_group(self.detail(server), server)

    def after_change(self, server: Server) -> Detail:
        """The reply to an update or a rebuild, which Nova kept short until 2.75."""
        if self._version >= 75:
            return self.single(server)
        row = self._with_group(self._essentials(server), server)
        row.addresses = bare_addresses(server)
        return row

    def _essentials(self, server: Server) -> Detail:
        version, flavor, address = self._version, server.flavor, server.address
        row = Detail(
            server.id,
            server.status,
            server.name,
            server.project_id,
            server.user_id,
            Raw(self._link_head + server.id + _LINK_TAIL),
            _embedded_flavor(flavor)
            if version >= 47
            else _pointer(self._base_url, _FLAVORS, flavor.id),
            _pointer(self._base_url, _IMAGES, server.image_id) if server.image_id else _NO_IMAGE,
            {server.site: (Address(address, 4, "fixed", server.mac),)} if address else _NO_MEMBERS,
            server.metadata,
            _moment(server.created_at // 1000, UTC),
            _moment(server.updated_at // 1000, UTC),
            self._host_id(server.project_id, server.host) if server.host else "",
            server.access_ipv4,
            server.access_ipv6,
            server.disk_config,
        )
        if server.ports:
            row.addresses = _addresses(server)
        if server.status not in _WITH_PROGRESS:
            row.progress = UNSET
            if (fault := server.fault) and server.status == "ERROR":
                at = show_time(fault.at)
                row.fault = {"code": fault.code, "message": fault.message, "created": at}
        if version >= 9:
            row.locked = server.locked_by is not None
        if version >= 19:
            row.description = server.description
        if version >= 26:
            row.tags = server.tags
        if version >= 63:
            row.trusted_image_certificates = None
        if version >= 73:
            row.locked_reason = server.locked_reason
        return row

    def _with_group(self, row: Detail, server: Server) -> Detail:
        if self._version >= 71:
            row.server_groups = (server.group.id,) if server.group and not server.in_set else ()
        return row

    def _add_placement(self, row: Detail, server: Server) -> None:
        row.host = row.node = server.host
        row.instance_name = server.id
        if self._version >= 3:
            row.hostname = hostname_of(server.id, server.first_name or server.name)
            row.reservation_id = server.reservation_id
            row.launch_index = server.launch_index
            # A guest boots from its disk, with no separate kernel.
            row.kernel_id = row.ramdisk_id = ""
            row.root_device = "/dev/vda"
            # User data is too bulky for a listing's row, so only a reply of one server adds it.
            row.admin_user_data = UNSET if server.has_user_data else None


shared_view = lru_cache(MAX_SHARED_PARTS)(ServerView)


def _addresses(server: Server) -> dict[str, tuple[Address, ...]]:
    """By their networks' names."""
    found: dict[str, tuple[Address, ...]] = {}
    if server.address:
        found[server.site] = (Address(server.address, 4, "fixed", server.mac),)
    for port in server.ports:
        name = port.names.get(port.network_id, server.site)
        found[name] = (*found.get(name, ()), Address(port.address, 4, "fixed", port.mac))
        if port.floating:
            found[name] += (Address(port.floating.address, 4, "floating", port.mac),)
    return found


def bare_addresses(server: Server) -> dict[str, tuple[Address, ...]]:
    return {
        name: tuple(Address(each.addr, type=UNSET) for each in found)
        for name, found in _addresses(server).items()
    }


@lru_cache(MAX_HOST_IDS)
def host_id(project_id: str, host: str) -> str:
    """Tells a tenant which of its servers share a host, but not which host that is."""
    return hashlib.sha224((project_id + host).encode()).hexdigest()


@lru_cache(MAX_HOST_IDS)
def _unhashed_host_id(project_id: str, host: str) -> Raw:
    """A hash does not compress, and was a third of a page. The endpoint takes it."""
    return Raw(b'"%b%b%b"' % (TO_HASH, (project_id + host).encode(), TO_HASH))


@lru_cache(MAX_SHARED_PARTS)
def _pointer(base_url: str, collection: str, item_id: str) -> Raw:
    href = f'"{in_json(base_url)}{collection}{quote(item_id)}"'
    links = [{"rel": "bookmark", "href": Raw(href)}]
    return Raw(msgspec.json.encode({"id": item_id, "links": links}))


@lru_cache(MAX_SHARED_PARTS)
def in_json(base_url: str) -> str:
    """As it stands between quotes. ANY_ENDPOINT is left for the endpoint to replace."""
    return base_url if base_url == ANY_ENDPOINT else msgspec.json.encode(base_url)[1:-1].decode()


def _embedded_flavor(flavor: ServerFlavor) -> _Flavor:
    return _Flavor(
        flavor.name,
        flavor.vcpus,
        flavor.ram_mb,
        flavor.disk_gb,
        flavor.ephemeral_gb,
        flavor.swap_mb,
        flavor.extra_specs,
    )


@lru_cache(MAX_SHARED_PARTS)
def named_groups(names: tuple[str, ...]) -> Raw:
    return Raw(msgspec.json.encode([{"name": name} for name in names]))
