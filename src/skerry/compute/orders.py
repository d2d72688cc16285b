"""What callers ask of the compute service, and what they get back."""

from collections.abc import Iterator
from typing import Literal
from uuid import UUID

import msgspec
from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from skerry.models.hosts import Host, Hypervisor
from skerry.models.layouts import Layout
from skerry.models.ports import KnownNames, NicOrder
from skerry.models.servers import Server, Shape
from skerry.models.volumes import DiskOrder


class LaunchOrder(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    name: str
    flavor_id: str
    image_id: str
    site: str | None = None
    # For admins only, and only together with `site`.
    host: str | None = None
    min_count: int = 1
    max_count: int = 1
    wants_address: bool = True
    fixed_address: str | None = None
    group_id: str | None = None
    key_name: str | None = None
    user_data: str | None = None
    admin_password: str | None = None
    description: str | None = None
    metadata: dict[str, str] = {}
    tags: tuple[str, ...] = ()
    security_groups: tuple[str, ...] = ()
    access_ipv4: str = ""
    access_ipv6: str = ""
    disk_config: str = "MANUAL"
    config_drive: bool = False
    idempotency_key: str | None = None
    # Its NICs, unless it has only the usual one on its site's network.
    nics: tuple[NicOrder, ...] = ()
    # Its endpoint sets this if it names such NICs, or security groups of its project's own.
    known: KnownNames | None = None
    # It goes to the site with room that is nearest to this one, and within that round trip of it.
    near: str | None = None
    within_ms: float | None = None
    # If one of these is its root, it has no `image_id`.
    disks: tuple[DiskOrder, ...] = ()
    # The project whose volumes and quota those are.
    disks_of: str = ""


class Launched(msgspec.Struct, frozen=True, array_like=True):
    server_ids: tuple[str, ...]
    reservation_id: str
    # For another site's listings, so the home's own nodes may get none. After a repeated
    # idempotency key, only one batch of those that still exist.
    servers: tuple[Server, ...]
    waited_for_rights: bool = False
    # The rest of a batch that would not fit twice in a log entry, without the labels that it
    # shares with the first server.
    unlabelled: tuple[Server, ...] = ()

    def compact(self) -> "Launched":
        first, *rest = self.servers
        bare = tuple(replace(s, metadata={}, tags=(), security_groups=()) for s in rest)
        return replace(self, servers=(first,), unlabelled=bare)

    def rows(self) -> Iterator[Server]:
        yield from self.servers
        for server in self.unlabelled:
            first = self.servers[0]
            labelled = replace(server, metadata=first.metadata, tags=first.tags)
            yield replace(labelled, security_groups=first.security_groups)


class Edit(msgspec.Struct, frozen=True, kw_only=True, tag=True):
    """Changes that need no agent. `metadata` and `tags` replace the whole collection."""

    name: str | UnsetType = UNSET
    description: str | UnsetType | None = UNSET
    access_ipv4: str | UnsetType = UNSET
    access_ipv6: str | UnsetType = UNSET
    disk_config: str | UnsetType = UNSET
    metadata: dict[str, str] | UnsetType = UNSET
    merge_metadata: dict[str, str] = {}
    remove_metadata: str | None = None
    tags: tuple[str, ...] | UnsetType = UNSET
    add_tag: str | None = None
    remove_tag: str | None = None


class SetPower(msgspec.Struct, frozen=True, tag=True):
    verb: Literal["start", "stop", "reboot", "hard_reboot", "pause", "unpause", "suspend", "resume"]


class Rebuild(msgspec.Struct, frozen=True, tag=True):
    image_id: str
    edit: Edit = Edit()
    key_name: str | UnsetType | None = UNSET
    user_data: str | UnsetType | None = UNSET
    admin_password: str | None = None


class Resize(msgspec.Struct, frozen=True, tag=True):
    flavor_id: str
    disk_config: str | None = None


class ConfirmResize(msgspec.Struct, frozen=True, tag=True):
    pass


class RevertResize(msgspec.Struct, frozen=True, tag=True):
    pass


class Migrate(msgspec.Struct, frozen=True, tag=True):
    host: str | None = None


class MigrateLive(msgspec.Struct, frozen=True, tag=True):
    host: str | None = None


class Evacuate(msgspec.Struct, frozen=True, tag=True):
    host: str | None = None


class Snapshot(msgspec.Struct, frozen=True, tag=True):
    image_id: str


class Lock(msgspec.Struct, frozen=True, tag=True):
    reason: str | None = None


class Unlock(msgspec.Struct, frozen=True, tag=True):
    pass


class ResetState(msgspec.Struct, frozen=True, tag=True):
    status: Literal["ACTIVE", "ERROR"]


class Delete(msgspec.Struct, frozen=True, tag=True):
    pass


Action = (
    Edit
    | SetPower
    | Rebuild
    | Resize
    | ConfirmResize
    | RevertResize
    | Migrate
    | MigrateLive
    | Evacuate
    | Snapshot
    | Lock
    | Unlock
    | ResetState
    | Delete
)


class HostSpec(msgspec.Struct, frozen=True, omit_defaults=True):
    name: str
    vcpus: int
    ram_mb: int
    disk_gb: int
    # These two are set by the host's driver.
    real_guests: bool = False
    hypervisor: Hypervisor | None = None
    # Of its machine. By default, the one from which its agent reaches the site.
    ip: str | None = None
    # Set by the driver. None from an agent of 0.6.0.
    layout: Layout | None = None
    # Its BMC must give the same. By default, the one that libvirt reads from the firmware.
    system_uuid: UUID | None = None
    # Set by the driver: the public key of its guard, once that has answered.
    tunnel_key: bytes = b""

    @property
    def shape(self) -> Shape:
        return Shape(self.vcpus, self.ram_mb, self.disk_gb)


class HostChange(msgspec.Struct, frozen=True, kw_only=True):
    disabled: bool | None = None
    disabled_reason: str | None = None
    # True is the operator's word that the host is off and runs no guest.
    fenced: bool | None = None
    # With a fence: the host may be evacuated even while its agent answers.
    gives_up_disks: bool = False


class HostDetail(msgspec.Struct, frozen=True):
    host: Host
    # (id, name) of each server with a claim there.
    servers: tuple[tuple[str, str], ...]


class Emptied(msgspec.Struct, frozen=True):
    """How a drain or an evacuation began: servers on their way, and why each other one stays."""

    moving: tuple[str, ...]
    staying: dict[str, str]
    # Those that stay only because a step is under way.
    busy: tuple[str, ...] = ()


class Outcome(msgspec.Struct, frozen=True):
    """Of the servers that were sent away: what each one still waits for, or why it failed."""

    waiting: dict[str, str]
    failed: dict[str, str]


class AggregateChange(msgspec.Struct, frozen=True, kw_only=True):
    name: str | None = None
    add_host: str | None = None
    remove_host: str | None = None
    # A value of None removes its key.
    metadata: dict[str, str | None] = {}


class SettingsChange(
    msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True
):
    cpu_ratio: float | None = None
    ram_ratio: float | None = None
    disk_ratio: float | None = None
    confirm_resize_after_s: int | None = None
    network: str | None = None
    name_servers: tuple[str, ...] | None = None


class Finding(msgspec.Struct, frozen=True):
    """Something that a cross-check found wrong; `subject` is a host, server, project or address."""

    kind: str
    subject: str
    message: str
