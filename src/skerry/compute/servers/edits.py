"""The parts of a server that only its record holds."""

from msgspec import UNSET

from skerry.compute.claims import is_declared_off
from skerry.compute.limits import check_labels
from skerry.compute.orders import Edit
from skerry.mapper import Reader, replace
from skerry.models.filters import DEFAULT_GROUP
from skerry.models.hosts import Host
from skerry.models.labels import require_removable
from skerry.models.servers import Server
from skerry.runtime.errors import Conflict, NotFound

_REPLACEABLE = (
    "name",
    "description",
    "access_ipv4",
    "access_ipv6",
    "disk_config",
    "metadata",
    "tags",
)


def touches_metadata(edit: Edit) -> bool:
    return bool(edit.metadata is not UNSET or edit.merge_metadata or edit.remove_metadata)


def require_enforcing_host(reader: Reader, server: Server) -> None:
    """A change to a server's ports must not show what its host would not do.

    One that is only silent may still pass packets. One that is off passes none, and when it boots
    it has no routers, and starts no guest until it has the site's filters.
    """
    host = reader.get(Host, server.host) if server.host and server.has_nic else None
    if host is None or not host.real_guests:
        return
    if host.filter_trouble if host.up else not is_declared_off(reader, host):
        raise Conflict(
            f"The host of instance {server.id} cannot change its filters now. Nothing was done."
        )


def edited(server: Server, edit: Edit) -> Server:
    others = [name for name in server.group_names if name != DEFAULT_GROUP]
    server = replace(server, left_default_group=DEFAULT_GROUP not in server.group_names)
    given = {name: value for name in _REPLACEABLE if (value := getattr(edit, name)) is not UNSET}
    if edit.name not in (UNSET, server.name):
        given["first_name"] = server.first_name or server.name
    if edit.add_tag in server.tags:
        raise Conflict(f"Server {server.id} already has that tag.", has_tag=True)
    require_removable((*given.get("metadata", ()), *edit.merge_metadata), server.metadata)
    server = replace(server, **given, other_groups=tuple(others))
    metadata = server.metadata | edit.merge_metadata
    if edit.remove_metadata is not None and metadata.pop(edit.remove_metadata, None) is None:
        raise NotFound(f"Server {server.id} has no metadata item {edit.remove_metadata!r}.")
    tags = dict.fromkeys(server.tags if edit.add_tag is None else (*server.tags, edit.add_tag))
    if edit.remove_tag is not None:
        if edit.remove_tag not in tags:
            raise NotFound(f"Server {server.id} has no tag {edit.remove_tag!r}.")
        del tags[edit.remove_tag]
    check_labels(metadata, tuple(tags))
    return replace(server, metadata=metadata, tags=tuple(tags))
