"""What an endpoint asks of the site that stores a port or a floating address."""

from typing import Annotated, Any, TypeVar

import zstandard
from msgspec import UNSET, DecodeError, Meta, Struct, UnsetType, msgpack

from skerry.compute.limits import MAX_NICS
from skerry.mapper import Procedure
from skerry.models.directory import Name, Text
from skerry.models.plans import Counts, Tags
from skerry.models.ports import FloatingRow, NicOrder, Port, PortRow, Trail
from skerry.models.servers import Server
from skerry.net.rpc import Method

Asked = TypeVar("Asked")

MAX_PAIRS = 10
# Of the rows in one Found. Both ends must agree on it.
UNPACKED_BYTES = 2 << 20


class Labels(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """In each of these records, what is unset stays as it is."""

    description: Text | UnsetType = UNSET
    tags: Tags | UnsetType = UNSET
    # As for `edits.retagged`.
    old_tags: Tags | UnsetType = UNSET
    added_tag: Text = ""
    removed_tag: Text = ""


class PortFields(Labels, frozen=True, kw_only=True):
    name: Text | UnsetType = UNSET
    groups: tuple[Name, ...] | UnsetType = UNSET
    pairs: Annotated[tuple[Text, ...], Meta(max_length=MAX_PAIRS)] | UnsetType = UNSET
    has_security: bool | UnsetType = UNSET
    is_up: bool | UnsetType = UNSET


class FloatingFields(Labels, frozen=True, kw_only=True):
    # Empty for none.
    port_id: Text | UnsetType = UNSET
    # If it is given, that port must have it.
    fixed_address: Text = ""


class MakePort(Struct, frozen=True, tag=True):
    project_id: str
    nic: NicOrder
    fields: PortFields
    # Of the project's plan, as the endpoint knows it.
    version: int
    is_pinned: bool = False


class MovePort(Struct, frozen=True, tag=True):
    port_id: str
    site: Name
    # Of the launch that it was promised to, if any.
    request_id: str = ""


class PromisePorts(Struct, frozen=True, tag=True):
    port_ids: Annotated[tuple[str, ...], Meta(max_length=MAX_NICS)]
    request_id: Name
    # None if the launch searches for one.
    site: Name | None
    has_key: bool = False


class EndPromises(Struct, frozen=True, tag=True):
    port_ids: Annotated[tuple[str, ...], Meta(max_length=MAX_NICS)]
    request_id: Name


class MakeFloating(Struct, frozen=True, tag=True):
    project_id: str
    address: Text
    fields: FloatingFields


class EditPort(Struct, frozen=True, tag=True):
    port_id: str
    # None deletes it.
    fields: PortFields | None


class EditFloating(Struct, frozen=True, tag=True):
    floating_id: str
    # None deletes it.
    fields: FloatingFields | None


class Attach(Struct, frozen=True, tag=True):
    server_id: str
    nic: NicOrder
    # As in `MakePort`.
    version: int = 0


class Detach(Struct, frozen=True, tag=True):
    server_id: str
    port_id: str


class Regroup(Struct, frozen=True, tag=True):
    """Put all of a server's ports into a security group, or take them out of it."""

    server_id: str
    key: Name
    is_leaving: bool


class SetFirstGroups(Struct, frozen=True, tag=True):
    """For the port that a plain launch gave the server."""

    server_id: str
    groups: tuple[Name, ...]


PortOrder = (
    MakePort
    | MovePort
    | PromisePorts
    | EndPromises
    | MakeFloating
    | EditPort
    | EditFloating
    | Attach
    | Detach
    | Regroup
    | SetFirstGroups
)


class PortDetails(Struct, frozen=True, array_like=True):
    """What a floating address shows of its port, in Neutron's words."""

    name: str
    network_id: str
    mac_address: str
    admin_state_up: bool
    status: str
    device_id: str
    device_owner: str

    @classmethod
    def of(cls, port: Port, server: Server | None) -> "PortDetails":
        status = "ACTIVE" if server and server.power == "running" and port.is_up else "DOWN"
        device = (server.id, f"compute:{server.site}") if server else ("", "")
        return cls(port.name, port.network_id, port.mac, port.is_up, status, *device)


class Bound(Struct, frozen=True, array_like=True):
    """A floating address, with its port's address and server if it has a port."""

    row: FloatingRow
    fixed_address: str
    server_id: str
    details: PortDetails | None = None


class Done(Struct, frozen=True, omit_defaults=True):
    port: PortRow | None = None
    floating: Bound | None = None
    # Those that changed, for the endpoint's listings.
    servers: tuple[Server, ...] = ()


class Scan(Struct, frozen=True, omit_defaults=True):
    token: str
    # None for every project.
    project_id: str | None = None
    # If there are any, only these are read.
    ids: Annotated[tuple[str, ...], Meta(max_length=200)] = ()
    # A row is sent only if it holds one text of each of these lists. That spares most of the rows
    # that the endpoint's exact filters would drop.
    needles: Annotated[tuple[tuple[str, ...], ...], Meta(max_length=32)] = ()
    after: str | None = None
    is_descending: bool = False
    limit: Annotated[int, Meta(ge=1, le=1001)] = 1000
    # The ports whose floating addresses are sought.
    port_ids: Annotated[tuple[str, ...], Meta(max_length=200)] = ()
    # By project: the version of a move that has brought a port to the asked site.
    versions: dict[str, int] = {}
    # It is answered only once none of these ports is frozen.
    awaited: Annotated[tuple[str, ...], Meta(max_length=1001)] = ()
    # If there are any, the asker wants only these networks' ports.
    network_ids: tuple[str, ...] = ()
    # The asker only counts the ports, and needs no names, descriptions or tags.
    is_bare: bool = False


class Found(Struct, frozen=True):
    # Each with whether its server's guest runs.
    ports: list[tuple[PortRow, bool]] = []
    floating: list[Bound] = []
    # The last id that was read, if more rows follow it.
    reached: str | None = None
    # The other sites to which such ports have moved.
    trails: list[Trail] = []
    # By project: up to which the site has heard of moves, if one project's ports were asked for.
    versions: dict[str, int] = {}
    # Those of the ports that may have left, and have been changed or deleted elsewhere since.
    frozen: tuple[str, ...] = ()
    # If set, it stands for all the rest: another Found, compressed.
    packed: bytes = b""

    def pack(self) -> "Found":
        return Found(packed=zstandard.compress(msgpack.encode(self), 1))


class _Search(Procedure[Asked, Found]):
    """Its callers get their answers unpacked."""

    def __init__(self, name: str, asked: Any) -> None:
        super().__init__(name, asked, Found)
        self._decode, self.decode_reply = self.decode_reply, self._unpack

    def _unpack(self, reply: bytes) -> Found:
        if not (packed := (found := self._decode(reply)).packed):
            return found
        try:
            if not 0 <= zstandard.frame_content_size(packed) <= 2 * UNPACKED_BYTES:
                raise DecodeError("The page is too large.")
            return self._decode(zstandard.decompress(packed))
        except zstandard.ZstdError as error:
            raise DecodeError(str(error)) from None


# Each takes a token.
CHANGE = Procedure[tuple[str, PortOrder], Done]("compute.change_port", tuple[str, PortOrder], Done)
COUNTS = Procedure[tuple[str, str], Counts]("compute.count_ports", tuple[str, str], Counts)
PORTS = _Search[Scan]("compute.ports", Scan)
FLOATING = _Search[Scan]("compute.floating_addresses", Scan)
# The same at the named site's own region, as that site last told it.
TOLD_PORTS = _Search[tuple[str, Scan]]("compute.told_ports", tuple[str, Scan])
TOLD_FLOATING = _Search[tuple[str, Scan]]("compute.told_floating_addresses", tuple[str, Scan])
# At a site's leader. It returns once that region has all its rows, or that has taken long.
AWAIT_TOLD = Method[None, None]("compute.await_told_ports", None, None)
