"""What an agent and its site's leader say to each other. The agent always speaks first.

A session is HELLO, one ATTACH for each host, then EXCHANGE for as long as it lasts. Within a
session each instruction is delivered at most once and in order; any error ends the session.
"""

from ipaddress import IPv4Address
from typing import Annotated

import msgspec

from skerry.archive.pieces import EMPTY, Label, Piece
from skerry.compute.orders import HostSpec
from skerry.models.filters import Mac
from skerry.models.hosts import Guest, HostImages, Ratios
from skerry.models.images import ImageFile
from skerry.models.ports import NicSetup
from skerry.models.servers import Power
from skerry.models.volumes import VolumeOrder, VolumeReport
from skerry.net.rpc import Method

MAX_REPORTS = 256
MAX_ERROR_LENGTH = 500
MAX_CONSOLE_BYTES = 100 << 10
# How long the leader holds an exchange that has no news. It is also the agent's heartbeat.
HOLD_S = 2.0


class Greeting(HostSpec, frozen=True, omit_defaults=True):
    """An agent of 0.6.0 gives none of these."""

    # The identity of the agent's data directory, and a number that only its process has.
    directory: str = ""
    run: int = 0
    # The revision of the first session in which that process attached, if it has.
    since: int = 0
    # It answers a SerialAsk, which an older agent does not.
    has_serial: bool = False
    # The latest format that it knows. An agent of 0.7.0 gives none, and shows by `has_serial`.
    format: int = 0
    # It will offer to keep the site's archive. An agent of 0.8.0 cannot.
    keeps_archive: bool = False
    # It knows that the site has gone back, and is offering that archive.
    is_offering: bool = False
    # The `run` of the other agent for which its last hello was refused.
    rival: int = 0


class Welcome(msgspec.Struct, frozen=True):
    leader: str
    session: int
    # Attaching yields the instructions up to this revision, and exchanges those after it.
    revision: int
    ratios: Ratios
    # An agent of 0.6.0 needs this, or it takes its leader for an older one.
    is_after_0_5_0: bool = True
    # There is no session, as another agent answers for a directory with the same identity.
    is_copy: bool = False
    # The hosts that the site has yet to hear since it went back.
    unheard: tuple[str, ...] = ()
    # It serves `ARCHIVE`, which a leader of 0.8.0 does not.
    has_archives: bool = False
    # Those of its hosts that have orders for `VOLUME_ORDERS` to give.
    with_volumes: tuple[str, ...] = ()


class Inventory(msgspec.Struct, frozen=True):
    """A host's guests, as they were at some moment after the welcome."""

    session: int
    host: str
    guests: list[Guest]
    # The latest revision that an earlier session showed the host, as far as it remembers.
    seen: int = 0
    # Servers with a step under way, whose guests may yet appear or grow.
    unfinished: tuple[str, ...] = ()
    # Servers that the hypervisor knows, although the data directory has nothing of them.
    unrecorded: tuple[str, ...] = ()
    # The address that each of its routers sends from, by that one's MAC address.
    outlets: dict[Mac, str] = {}
    # Where the archive in its data directory ends.
    archived: Label = EMPTY

    @property
    def dated_at(self) -> int:
        return max(self.seen, self.archived.written)

    def __post_init__(self) -> None:
        for address in self.outlets.values():
            IPv4Address(address)


class Report(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """How an instruction ended. After an error, `power` is that of the unchanged guest."""

    host: str
    server_id: str
    generation: int
    power: Power
    error: Annotated[str, msgspec.Meta(max_length=MAX_ERROR_LENGTH)] | None = None
    # The image that the guest's disk was made from, if that is not the instruction's.
    other_image_id: Annotated[str, msgspec.Meta(max_length=255)] | None = None
    # After an error: the instruction took effect in part, as a rebuild does once its disk is made.
    has_taken_effect: bool = False
    # After an error: its cause is the guest's image, flavor or disk, and not this host.
    is_guests_fault: bool = False


class Exchange(msgspec.Struct, frozen=True, array_like=True):
    session: int
    reports: Annotated[list[Report], msgspec.Meta(max_length=MAX_REPORTS)]
    # Wait for instructions after this revision; None only delivers the reports.
    after: int | None
    # For `Host.stepped_at`.
    stepped_at: int = 0
    # Only 0.8.0 reads this. It says that the agent keeps none of the notes that it is sent.
    has_unsaved: bool = True
    # With `after`: the last piece that its archive has, unless it can store none.
    archived: Label | None = None


class SerialAsk(msgspec.Struct, frozen=True):
    """Asks an agent to join a guest's serial port to that line at its leader."""

    line: bytes
    host: str
    server_id: str
    # It is only to say whether it could.
    is_trial: bool


class News(msgspec.Struct, frozen=True, array_like=True):
    revision: int
    instructions: list[tuple[str, Guest]]
    ratios: Ratios
    # The last transaction's revision. Elections take revisions too, and again after a loss.
    written: int = 0
    # Only a leader of 0.8.0 sends any, and nothing reads them.
    keepsakes: tuple[msgspec.Raw, ...] = ()
    serial_asks: tuple[SerialAsk, ...] = ()
    # The agent carries out none of the instructions unless it has stored this.
    piece: Piece | None = None
    volumes: tuple[VolumeOrder, ...] = ()


class Setup(msgspec.Struct, frozen=True):
    """What a hypervisor puts into a guest that it creates or rebuilds."""

    # In base64, as the client sent it.
    user_data: str | None
    public_key: str | None
    admin_password: str | None


class Neighbour(msgspec.Struct, frozen=True):
    host: str
    address: str


class ImageSource(msgspec.Struct, frozen=True):
    # Empty if only a neighbour can give it.
    location: str
    # It names a file on the host.
    sha256: Annotated[str, msgspec.Meta(pattern="^[0-9a-f]{64}$")]
    disk_format: str
    # The site's hosts that hold it.
    neighbours: tuple[Neighbour, ...] = ()
    # In place of a location, if the site's nodes can give it.
    file: ImageFile | None = None


class Blueprint(msgspec.Struct, frozen=True, kw_only=True):
    """What only a real guest needs to be known of its server."""

    name: str
    site: str
    network: str
    gateway: str
    # None if it was not asked for, is deleted, or has no location.
    image: ImageSource | None = None
    metadata: dict[str, str] = {}
    key_name: str | None = None
    launch_index: int = 0
    first_name: str | None = None
    # An agent of 0.6.0 reads this, and refuses the guest.
    has_more_disks: bool = False
    ephemeral_gb: int = 0
    swap_mb: int = 0
    # The two ends of its move, while its disk is to cross. The first is None if it cannot send.
    comes_from: Neighbour | None = None
    goes_to: str | None = None
    # The generation with which its guest stopped for that move. A leader of 0.6.0 gives none.
    left_with: int = 0
    # How the name of its snapshot's file must begin. Empty unless an image waits for one.
    snapshot_stem: str = ""
    # Its NICs beside that of `Guest.address`.
    ports: tuple[NicSetup, ...] = ()
    # Of `network`.
    name_servers: tuple[str, ...] = ()


class Stock(msgspec.Struct, frozen=True):
    hosts: list[HostImages]
    # The servers that wait for an image, each with the generation of its instruction.
    waiting: dict[str, int]


class StageOrder(msgspec.Struct, frozen=True):
    image: ImageSource
    asked_at: int
    # False while another host fetches it across the WAN.
    may_fetch: bool


class ConsoleAsk(msgspec.Struct, frozen=True):
    ticket: int
    host: str
    server_id: str


class ConsolePoll(msgspec.Struct, frozen=True):
    hosts: frozenset[str]
    # The answer to the last poll's reply.
    ticket: int = 0
    log: Annotated[bytes, msgspec.Meta(max_length=MAX_CONSOLE_BYTES)] = b""


HELLO = Method[list[Greeting], Welcome]("agent.hello", list[Greeting], Welcome)
ATTACH = Method[Inventory, list[Guest]]("agent.attach", Inventory, list[Guest])
# Takes a host and a server's id, at any replica. User data is too bulky to ride on the feed.
SETUP = Method[tuple[str, str], Setup | None]("agent.setup", tuple[str, str], Setup | None)
# Takes the session and `Exchange.archived`. It stands in for exchanges while hosts attach, which
# may have to wait for this very archive.
ARCHIVE = Method[tuple[int, Label | None], Piece | None](
    "agent.archive", tuple[int, Label | None], Piece | None
)
EXCHANGE = Method[Exchange, News]("agent.exchange", Exchange, News)
# Takes a host, a server's id and whether the image is wanted, at any replica.
BLUEPRINT = Method[tuple[str, str, bool], Blueprint](
    "agent.blueprint", tuple[str, str, bool], Blueprint
)
# Takes the session and a host that has attached. News has the orders after `Welcome.revision`.
VOLUME_ORDERS = Method[tuple[int, str], list[VolumeOrder]](
    "agent.volume_orders", tuple[int, str], list[VolumeOrder]
)
# Takes the session. It returns once they are committed.
VOLUME_REPORTS = Method[tuple[int, list[VolumeReport]], None](
    "agent.volume_reports", tuple[int, list[VolumeReport]], None
)
# Takes a new volume's front and its id, at any replica. None if its image has no data.
VOLUME_IMAGE = Method[tuple[str, str], ImageSource | None](
    "agent.volume_image", tuple[str, str], ImageSource | None
)
STOCK = Method[Stock, list[StageOrder]]("agent.stock", Stock, list[StageOrder])
CONSOLE_POLL = Method[ConsolePoll, ConsoleAsk | None](
    "agent.console_poll", ConsolePoll, ConsoleAsk | None
)
