"""The ports and floating addresses that a site stores.

A plain launch stores no port: its address is in its server, and its port is worked out from that.
"""

from msgspec import Struct

from skerry.mapper import Record, model


class NicOrder(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """Either a port that exists, or a new one on a network."""

    port_id: str = ""
    network_id: str = ""
    subnet_id: str = ""
    address: str = ""


class KnownNames(Struct, frozen=True, array_like=True, omit_defaults=True):
    """What a launch's endpoint has found in the directory."""

    project_id: str
    # Of that project's plan.
    version: int
    # The name of each of its own security groups that the launch names, by its id.
    groups: dict[str, str]
    # The site of each port that is kept for the launch, and is to be fetched afterwards.
    promised: dict[str, str] = {}


class NicSetup(Struct, frozen=True):
    """What a guest is told of one of its NICs."""

    mac: str
    address: str
    network: str
    gateway: str | None
    mtu: int | None = None
    name_servers: tuple[str, ...] = ()
    # Each with its destination and next hop.
    routes: tuple[tuple[str, str], ...] = ()


class Floating(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """An address of the site's own network, which a router translates to a port's."""

    id: str
    address: str
    description: str = ""
    tags: tuple[str, ...] = ()
    # While it is bound: the router and the interface through which its port is reached.
    needs: tuple[str, ...] = ()
    updated_at: int = 0
    changed_at: int = 0


class Port(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """Its server's record has a copy, through which listings show it and a restore recovers it."""

    id: str
    network_id: str
    mac: str
    # Both are empty if its network had no subnet.
    subnet_id: str = ""
    address: str = ""
    # Which block of MAC addresses its project has at its site. See `mac_block`.
    mac_step: int = 0
    name: str = ""
    description: str = ""
    tags: tuple[str, ...] = ()
    # A project's own groups go by their ids, and those that all projects have by their names.
    groups: tuple[str, ...] = ()
    # The names of its network and groups by their ids, for those that are in its project's plan.
    names: dict[str, str] = {}
    # What else it keeps from being removed from that plan.
    needs: tuple[str, ...] = ()
    # Further addresses and networks that it may send from.
    pairs: tuple[str, ...] = ()
    has_security: bool = True
    is_up: bool = True
    # It was made by itself, so it outlasts its server, and counts against the quota of ports.
    is_lasting: bool = False
    floating: Floating | None = None
    updated_at: int = 0
    # The revision of its last change, by which a restore knows which of two accounts is later.
    changed_at: int = 0
    # Its maker named its site.
    is_pinned: bool = False
    # A keyed launch has searched for room with it, so a repeat may have landed at any site.
    has_been_sought: bool = False

    @property
    def is_on_site_network(self) -> bool:
        return self.network_id not in self.names

    @property
    def can_follow(self) -> bool:
        """Whether it may move to its next server's site."""
        return self.is_lasting and not (self.is_pinned or self.is_on_site_network)


@model(
    "port",
    home="site",
    key=("id",),
    indexes=[("project_id",)],
    unique=[("network_id", "number")],
)
class PortRow(Record, kw_only=True, frozen=True):
    id: str
    project_id: str
    network_id: str
    # Its address, which no other port of its network can then have.
    number: int | None
    port: Port
    server_id: str = ""


@model("late_nic", home="site", key=("server_id",), indexes=[("project_id",)])
class LateNic(Record, kw_only=True, frozen=True):
    """Its server has room and quota. Its host is told nothing until it has these NICs."""

    server_id: str
    project_id: str
    # By their places among the launch's.
    nics: dict[int, NicOrder]
    # Of the project's plan, as the launch's endpoint knew it.
    version: int
    # The launch's, sealed to the site's nodes. The region grants addresses only for a member.
    token: dict[bytes, bytes]
    request_id: str
    # As in `KnownNames`. With none, its one NIC awaits an address.
    promised: dict[str, str]


@model("port_promise", home="site", key=("id",))
class Promise(Record, kw_only=True, frozen=True):
    """The port is kept for that launch."""

    id: str
    request_id: str
    at_ms: int
    # If this site has accepted it, and may have yet to get the port. It then lasts as its LateNic.
    server_id: str = ""


@model("port_trail", home="site", key=("id",), indexes=[("project_id",)])
class Trail(Record, kw_only=True, frozen=True):
    """Where a moved port is, as its project's region last told this site."""

    id: str
    project_id: str
    network_id: str
    site: str
    # That site has the port once it has heard of moves up to this version.
    version: int
    is_here: bool = False
    # As it was when it moved, in case its region forgets. No answer to a search has it.
    port: Port | None = None


@model("floating_address", home="site", key=("id",), indexes=[("project_id",)])
class FloatingRow(Record, kw_only=True, frozen=True):
    id: str
    project_id: str
    floating: Floating
    port_id: str = ""


# In place of a router's id: the one that a host keeps for all routers that can get none.
SHARED_OUTLET = "shared"


@model("outlet", home="site", key=("host", "router_id"), unique=[("id",)])
class Outlet(Record, kw_only=True, frozen=True):
    """The address from which a router on a real host sends for ports with no floating one."""

    host: str
    router_id: str
    id: str
    address: str


@model(
    "told_port",
    home="region",
    key=("site", "kind", "id"),
    indexes=[("site", "kind", "project_id")],
)
class ToldRow(Record, kw_only=True, frozen=True):
    """A port, floating address or trail, as its site last told its own region."""

    site: str
    # Its model's name.
    kind: str
    id: str
    project_id: str
    row: bytes


@model("told_ports", home="region", key=("site",))
class Telling(Record, kw_only=True, frozen=True):
    """How far a site's leader has told its rows. A late or repeated word does not count."""

    site: str
    round: int = 0
    number: int = 0
    # The region's revision when it last had all of the site's rows, or 0.
    whole_at: int = 0
