"""A project's plan: its security groups, networks, subnets and routers, as one document.

Its home is the project's region. Sites that serve the project keep a copy, and the directory tells
every site the names in it, and when it has changed.
"""

from collections.abc import Iterable, Iterator
from typing import Annotated, Literal, TypeVar

from msgspec import Meta, Struct

from skerry.mapper import Record, model
from skerry.models.directory import DirectoryRecord, Name, Text
from skerry.models.filters import Direction
from skerry.models.ports import Port, Trail

# VXLAN takes 50 of an ordinary link's 1,500 bytes.
# A packet of the second crosses a WAN of 1,500 whole, inside VXLAN and WireGuard.
MAX_MTU, DEFAULT_MTU = 1450, 1390
MAX_NETWORKS = 255
MAX_HINTS = 16
MAX_TAGS = 50
MARK_BYTES = 8
DEFAULT_LIMITS = {
    "network": 100,
    "subnet": 100,
    "router": 100,
    "security_group": 100,
    "security_group_rule": 1000,
    "port": 4000,
    "floatingip": 500,
}
# Cinder's, which sites are granted as they are ports.
VOLUME_LIMITS = {"volumes": 500, "gigabytes": 10_000}
ALL_LIMITS = DEFAULT_LIMITS | VOLUME_LIMITS
# Those that sites make, each within the allowance that the region has granted it.
Allowed = Literal["port", "floatingip", "volumes", "gigabytes"]
ALLOWED_KINDS: tuple[Allowed, ...] = ("port", "floatingip", "volumes", "gigabytes")

Counts = dict[Allowed, Annotated[int, Meta(ge=0)]]
Limits = dict[str, Annotated[int, Meta(ge=-1, lt=2**31)]]
# Runs of IPv4 addresses, each from its first number up to but without its second.
Spans = tuple[tuple[int, int], ...]
# A site's addresses by their network. It has ports only on a network that is here.
Blocks = dict[str, Spans]
PackedId = Annotated[bytes, Meta(min_length=16, max_length=16)]
Tags = Annotated[tuple[Name, ...], Meta(max_length=MAX_TAGS)]


class Item(Struct, frozen=True, kw_only=True, omit_defaults=True, tag_field="kind"):
    id: Name
    name: Text = ""
    description: Text = ""
    tags: Tags = ()
    created_at: int = 0
    updated_at: int = 0

    @classmethod
    def kind(cls) -> str:
        """Neutron's word for it."""
        return str(cls.__struct_config__.tag)

    @classmethod
    def noun(cls) -> str:
        return cls.kind().replace("_", " ")


class Group(Item, frozen=True, kw_only=True, tag="security_group"):
    """The default group has the id `default`, and is in a plan only once it has been edited."""


class GroupRule(Item, frozen=True, kw_only=True, tag="security_group_rule"):
    group_id: Name
    direction: Direction
    ethertype: Literal["IPv4", "IPv6"] = "IPv4"
    # A name or a number, as the client wrote it.
    protocol: Text | None = None
    # For ICMP, its type and its code.
    first_port: int | None = None
    last_port: int | None = None
    prefix: Text | None = None
    remote_group_id: Name | None = None


class Network(Item, frozen=True, kw_only=True, tag="network"):
    # No other network of its project has it. It is part of its VXLAN id and its MAC addresses.
    number: int = 0
    # The sites that are ready for it before its first use. It works at every other too.
    hints: Annotated[tuple[Text, ...], Meta(max_length=MAX_HINTS)] = ()
    mtu: int = MAX_MTU
    is_up: bool = True
    # What its new ports begin with.
    has_security: bool = True


class Subnet(Item, frozen=True, kw_only=True, tag="subnet"):
    network_id: Name
    cidr: Text
    gateway: Text | None
    # Each with its first and last address.
    pools: Annotated[tuple[tuple[Text, Text], ...], Meta(max_length=20)]
    name_servers: Annotated[tuple[Text, ...], Meta(max_length=5)] = ()
    # Each with its destination and next hop.
    routes: Annotated[tuple[tuple[Text, Text], ...], Meta(max_length=20)] = ()
    has_dhcp: bool = True


class Router(Item, frozen=True, kw_only=True, tag="router"):
    is_up: bool = True
    has_gateway: bool = False
    has_snat: bool = True


class Interface(Item, frozen=True, kw_only=True, tag="router_interface"):
    """A router's port on a subnet, at that subnet's gateway."""

    router_id: Name
    subnet_id: Name


AnyItem = Group | GroupRule | Network | Subnet | Router | Interface
ItemT = TypeVar("ItemT", bound=Item)


class MovedPort(Struct, frozen=True, array_like=True):
    """A port as it was when it last moved, from which a restored site gets it again."""

    port: Port
    site: str
    # It is above that of any earlier move or plan of its project.
    version: int = 0

    def trail(self, project_id: str) -> Trail:
        return Trail(
            id=self.port.id,
            project_id=project_id,
            network_id=self.port.network_id,
            site=self.site,
            version=self.version,
        )


# By port. None is one that has been deleted.
Moves = dict[str, MovedPort | None]


class Plan(Struct, frozen=True, omit_defaults=True):
    # The sequence of its NetworkNames, so it rises across a restore too.
    version: int = 0
    # By id, oldest first.
    items: dict[str, AnyItem] = {}
    # Those that differ from ALL_LIMITS.
    limits: Limits = {}
    # What is about to be removed, and so takes no new use, with the version that first said so.
    closing: dict[str, int] = {}
    # Until the upgrade from 0.8.0 has ended: the ports that have left the sites that made them.
    moved: dict[str, MovedPort] = {}
    # The ids of those that have since been deleted, the latest last.
    deleted: tuple[PackedId, ...] = ()
    # Every node cuts it alike (`networks/pieces.py`). False if 0.8.0 may have to read it.
    is_cut_evenly: bool = False

    def all(self, kind: type[ItemT]) -> Iterator[ItemT]:
        return (item for item in self.items.values() if isinstance(item, kind))

    def find(self, kind: type[ItemT], item_id: str) -> ItemT | None:
        item = self.items.get(item_id)
        return item if isinstance(item, kind) else None

    def subnets_of(self, network_id: str) -> list[Subnet]:
        return [subnet for subnet in self.all(Subnet) if subnet.network_id == network_id]

    def interface_on(self, subnet_id: str) -> Interface | None:
        return next((each for each in self.all(Interface) if each.subnet_id == subnet_id), None)

    def subnets_behind(self, router_id: str) -> list[Subnet]:
        ids = {each.subnet_id for each in self.all(Interface) if each.router_id == router_id}
        return [subnet for subnet in self.all(Subnet) if subnet.id in ids]

    def router_of(self, network_id: str) -> Router | None:
        ids = {subnet.id for subnet in self.subnets_of(network_id)}
        interface = next((each for each in self.all(Interface) if each.subnet_id in ids), None)
        return self.find(Router, interface.router_id) if interface else None

    def networks_with(self, network_id: str) -> list[Network]:
        """That network, and those that its router joins to it."""
        router = self.router_of(network_id)
        behind = self.subnets_behind(router.id) if router else []
        ids = {network_id, *(subnet.network_id for subnet in behind)}
        return [network for network in self.all(Network) if network.id in ids]

    def reached_from(self, network_ids: Iterable[str]) -> set[str]:
        """Those networks, and the others of their routers."""
        own, on = self.items.keys() & network_ids, {s.id: s.network_id for s in self.all(Subnet)}
        routers = {on[each.subnet_id]: each.router_id for each in self.all(Interface)}
        joined = {routers[key] for key in own if key in routers}
        return own | {key for key, router_id in routers.items() if router_id in joined}

    def limit(self, kind: str) -> int:
        """-1 is no limit."""
        return self.limits.get(kind, ALL_LIMITS[kind])


@model("network_names", home="any", key=("project_id",), indexes=[("id_prefix",)], is_cached=True)
class NetworkNames(DirectoryRecord, kw_only=True, frozen=True):
    """Enough of a plan to check a launch. It is logged again whenever the plan changes."""

    project_id: Name
    # With which the ids in that plan begin.
    id_prefix: str
    # Each one's name by its id.
    groups: dict[str, str] = {}  # noqa: RUF012 (msgspec copies it)
    # Each one's hints by its id.
    networks: dict[str, tuple[str, ...]] = {}  # noqa: RUF012 (msgspec copies it)
    has_routers: bool = False
    limits: Limits = {}  # noqa: RUF012 (msgspec copies it)
    # Whether a site has ever been ready to store ports or floating addresses of the project.
    has_ports: bool = False
    digest: bytes = b""
    # Of the plans before it, the latest first. A site's copy may lag.
    earlier_digests: tuple[bytes, ...] = ()
    # They say what is still in the plan, should a restore find only an older one.
    marks: bytes = b""
    # The sites that have a port of the plan's `moved`, or made one. They stay joined.
    port_sites: tuple[str, ...] = ()
    # The version of some move. It is 0 if no port has ever moved.
    last_move: int = 0
    # If so, its stored groups, networks and marks are empty: use `networks/names.py`.
    has_parts: bool = False
    # Whether a group or a network has ever been renamed. Only then are the networks' names here.
    has_renamed: bool = False
    network_names: dict[str, str] = {}  # noqa: RUF012 (msgspec copies it)
    # If nothing that sites need has changed since some version: this sequence, and that version.
    # A restore logs the record again under another sequence, which every site then needs.
    quiet: tuple[int, int] = (0, 0)
    # The same, if all that they need can be read, and none need speak to the region.
    readable: tuple[int, int] = (0, 0)

    @property
    def edited_at(self) -> int:
        """The oldest version that has the present groups, networks and limits."""
        return self.quiet[1] if self.quiet[0] == self.sequence else self.sequence

    @property
    def due_at(self) -> int:
        """A site that has not stated its share since this version must do so."""
        return self.readable[1] if self.readable[0] == self.sequence else self.edited_at


@model("network_names_part", home="any", key=("project_id", "number"))
class NamesPart(DirectoryRecord, kw_only=True, frozen=True):
    """Some of the groups, networks and marks of a large plan's NetworkNames."""

    project_id: Name
    number: Name
    groups: dict[str, str] = {}  # noqa: RUF012 (msgspec copies it)
    networks: dict[str, tuple[str, ...]] = {}  # noqa: RUF012 (msgspec copies it)
    marks: bytes = b""
    network_names: dict[str, str] = {}  # noqa: RUF012 (msgspec copies it)


@model("network_plan", home="region", key=("project_id",), indexes=[("closes_since",)])
class StoredPlan(Record, kw_only=True, frozen=True):
    project_id: str
    plan: Plan = Plan()
    # The least of `plan.closing`, so that a deletion that nobody finished can be found.
    closes_since: int | None = None
    # Once deposits are lost: the moves that sites have told so far. Nothing is served meanwhile.
    found: Plan | None = None
    # The names of its pieces. With any, `plan` is only its head: use `networks/storage.py`.
    pieces: bytes = b""


@model("network_plan_piece", home="region", key=("project_id", "name"))
class PlanPiece(Record, kw_only=True, frozen=True):
    project_id: str
    name: bytes
    packed: bytes


@model("plan_loss", home="region", key=("region",))
class PlanLoss(Record, kw_only=True, frozen=True):
    """The region went back and found too few deposits, so any stored plan may be outdated."""

    region: str


@model("found_plan", home="region", key=("project_id",))
class FoundPlan(Record, kw_only=True, frozen=True):
    """What 0.7.0 salvaged from a deposit. It has yet to be compared with the directory."""

    project_id: str
    plan: Plan


@model("network_join", home="region", key=("project_id", "site"))
class Join(Record, kw_only=True, frozen=True):
    """What a site last said of its part in a project, and what it has been granted."""

    project_id: str
    site: str
    # The site's revision when it said so.
    turn: int = 0
    # Whether it must be asked before anything is removed from the plan.
    is_joined: bool = False
    has_ports: bool = False
    # Both only rise, so a message that is lost or repeated does no harm.
    granted: Counts = {}  # noqa: RUF012 (msgspec copies it)
    returned: Counts = {}  # noqa: RUF012 (msgspec copies it)
    blocks: Blocks = {}  # noqa: RUF012 (msgspec copies it)
    # It rises whenever those change.
    blocks_version: int = 0
    # Once deposits are lost: the addresses that it keeps only if no other site has a better claim.
    doubted: Blocks = {}  # noqa: RUF012 (msgspec copies it)
    # And the ports that it says have come to it.
    arrived: tuple[MovedPort, ...] = ()
    # Of two sites that doubt one address, the one with the higher rank had it later.
    rank: tuple[int, bool, str] = (0, False, "")
    # The version of its latest PortNews. In a site's word, of the latest that it has heard.
    moved_at: int = 0
    # By site: the part of `returned` that is for that site, as volumes have gone there.
    passed_on: dict[str, Counts] = {}  # noqa: RUF012 (msgspec copies it)


@model(
    "port_news",
    home="region",
    key=("project_id", "port_id", "site"),
    indexes=[("project_id", "site", "version"), ("project_id", "deleted_at"), ("port_id",)],
)
class PortNews(Record, kw_only=True, frozen=True):
    """Where a moved port is, for one of the sites that have had it."""

    project_id: str
    port_id: str
    site: str
    version: int
    move: MovedPort | None
    # The version, if it has no move.
    deleted_at: int | None = None


@model("plan_copy", home="site", key=("project_id",), is_cached=True)
class PlanCopy(Record, kw_only=True, frozen=True):
    """One from before the site's latest restore counts for nothing."""

    project_id: str
    plan: Plan
    # If the site has only read it: the version that came with its last exchange.
    read_after: int = 0

    @property
    def stated_at(self) -> int:
        """The site has heard of all moves, grants and overdrafts from before this version."""
        return self.read_after or self.plan.version


@model("seen_plan", home="site", key=("project_id",), is_cached=True)
class SeenPlan(Record, kw_only=True, frozen=True):
    """At a site whose PlanCopy is missing or older. No port or server is made from it."""

    project_id: str
    plan: Plan


@model("network_share", home="site", key=("project_id",), is_cached=True)
class Share(Record, kw_only=True, frozen=True):
    """A site's side of its Join."""

    project_id: str
    # The revisions at which it chose to join, and to store ports. They are 0 if it has left.
    joined_at: int = 0
    ports_at: int = 0
    # When either of those last changed, and the latest turn that the region is known to have.
    turn: int = 0
    confirmed: int = 0
    granted: Counts = {}  # noqa: RUF012 (msgspec copies it)
    returned: Counts = {}  # noqa: RUF012 (msgspec copies it)
    used: Counts = {}  # noqa: RUF012 (msgspec copies it)
    # Sites hold more of these than a lowered limit, so what is freed here may not be used again.
    overdrawn: tuple[Allowed, ...] = ()
    # It only grows, so two equal readings show that nothing was deleted between them.
    freed: Counts = {}  # noqa: RUF012 (msgspec copies it)
    # As the region had them at this version, without what the site has given back since.
    blocks: Blocks = {}  # noqa: RUF012 (msgspec copies it)
    blocks_version: int = 0
    # The subnets of which the region last had no addresses to spare.
    spent: tuple[str, ...] = ()
    # By network: when a search last found fewer addresses than a launch could have used.
    sought_at: dict[str, int] = {}  # noqa: RUF012 (msgspec copies it)
    # Frozen ports, which the region may have moved already, each with the site that it is for.
    leaving: dict[str, str] = {}  # noqa: RUF012 (msgspec copies it)
    # It has heard of moves up to this version. A site that leaves keeps that, and its trails.
    moved_at: int = 0
    # Moved ports that it has deleted, each with the version that brought it, until it has said so.
    gone: dict[str, int] = {}  # noqa: RUF012 (msgspec copies it)
    # For volumes on their way to other sites. It is neither used nor idle, until it is passed on.
    promised: Counts = {}  # noqa: RUF012 (msgspec copies it)
    passed_on: dict[str, Counts] = {}  # noqa: RUF012 (msgspec copies it)
    # It has had no port since it chose to store them.
    awaits_port: bool = False


@model("plan_use", home="site", key=("project_id", "item_id", "holder_id"))
class Use(Record, kw_only=True, frozen=True):
    """A server or a port needs that item, which therefore cannot be removed."""

    project_id: str
    item_id: str
    holder_id: str


@model("changed_item", home="site", key=("project_id", "item_id"))
class ChangedItem(Record, kw_only=True, frozen=True):
    """It may have been renamed or removed, and its holders after this one have yet to show that."""

    project_id: str
    item_id: str
    after: str = ""
