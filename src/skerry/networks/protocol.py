"""What endpoints, sites and a project's region say to each other about its plan."""

from typing import Annotated

from msgspec import Meta, Struct

from skerry.directory.log import Cursor, LogBatch
from skerry.mapper import Procedure
from skerry.models.plans import Allowed, Blocks, Counts, Join, MovedPort, Moves, Plan
from skerry.models.ports import Trail
from skerry.net.rpc import Method
from skerry.networks.edits import Edit
from skerry.networks.pieces import Parcel

MAX_BLOCK_WANTS = 64
# In one reading.
MAX_MAPS, MAX_PROJECTS = 64, 200


class Clearance(Struct, frozen=True):
    """These sites use nothing that an edit withdraws. Each had at least this version."""

    version: int = 0
    # The region's latest restore, which could have hidden that something was reopened.
    epoch: int = 0
    sites: frozenset[str] = frozenset()


class Change(Struct, frozen=True):
    token: str
    project_id: str
    edit: Edit
    clearance: Clearance = Clearance()
    # The names of the pieces that its sender has. A node of 0.7.0 gives none, and gets the whole.
    held: bytes | None = None
    # By which a Confirm names it.
    number: int = 0


class Confirm(Struct, frozen=True):
    project_id: str
    number: int
    cursors: Annotated[list[Cursor], Meta(max_length=1)]


class Confirmed(Struct, frozen=True):
    """The trustees have the project's plan up to that version."""

    version: int
    # As from `await_confirmation`.
    undone_to: int
    batches: list[LogBatch]


class Changed(Struct, frozen=True, tag=True):
    # With a parcel, only its head.
    plan: Plan
    parcel: Parcel | None = None
    # The client is to get its answer no sooner, which paces a project without refusing it.
    wait_s: float = 0.0
    # The groups and networks that it has renamed, and the sites whose servers may show those.
    renamed: tuple[str, ...] = ()
    shown_at: tuple[str, ...] = ()


class Awaited(Struct, frozen=True, tag=True):
    """The edit is not made. It can be sent again with `clearance`, once that is true."""

    clearance: Clearance
    item_ids: tuple[str, ...]


class Want(Struct, frozen=True):
    """The allowance that a site asks for, which takes a member's token."""

    token: str
    kind: Allowed
    least: int
    most: int
    site: str


class Recall(Struct, frozen=True):
    """It asks a site to return its idle allowance to the region."""

    token: str
    project_id: str
    kind: Allowed
    # The region grants this in the same step, or nearer sites could always take it first.
    heir: Want | None = None
    # The region's record of the site. If the site's own agrees, it need not ask for that.
    known: Join | None = None


class Holding(Struct, frozen=True):
    """How many a site uses, and how many it has ever deleted."""

    used: int
    freed: int


class Lack(Struct, frozen=True, omit_defaults=True):
    """The free addresses that a request needs its site to have."""

    network_id: str
    subnet_id: str = ""
    address: str = ""
    least: int = 1
    most: int = 1


class BlockWant(Struct, frozen=True):
    """The addresses that a site asks for, which takes a member's token."""

    token: str
    lack: Lack
    count: Annotated[int, Meta(gt=0)]
    site: str
    # Of that site's blocks. Once they have changed, it gets only an address that it names.
    version: int


class BlockRecall(Struct, frozen=True):
    """It asks a site to give idle addresses back, which the region grants on in the same step."""

    project_id: str
    # Of the asked site's blocks, as the region has them.
    version: int
    heir: BlockWant


class Full(Struct, frozen=True):
    """A site uses all that it has. Two equal readings show that it did so in between too."""

    version: int
    newest_port_id: str


class Statement(Struct, frozen=True):
    """A site's Join as it would have it, except for `granted`."""

    join: Join
    want: Want | None = None
    # It is sent the plan unless it has this version.
    version: int | None = None
    used: Counts = {}
    block_wants: Annotated[tuple[BlockWant, ...], Meta(max_length=MAX_BLOCK_WANTS)] = ()
    # The subnets of which it would like more addresses before it needs them.
    low: tuple[str, ...] = ()
    leaving: tuple[MovedPort, ...] = ()
    # Moved ports that it has deleted, each with the version that brought it.
    deleted: dict[str, int] = {}
    # As in a Change.
    held: bytes | None = None
    # Earlier answers to this statement have brought the moves up to this version.
    moves_after: int = 0


class Standing(Struct, frozen=True):
    join: Join
    plan: Plan | None
    overdrawn: tuple[Allowed, ...]
    # If it was granted less than it needs: the other sites that have an allowance.
    rivals: tuple[Join, ...]
    # Until the upgrade from 0.8.0 has ended: the other sites whose ports its own can reach.
    peers: tuple[str, ...]
    # Those of `low` of which it got none.
    spent: tuple[str, ...]
    # For each of its own wants that was not met: the versions of holders' blocks, largest first.
    holders: tuple[tuple[Lack, dict[str, int]], ...]
    # Whether each of `leaving` has now moved, or else stays for good.
    has_decided: bool
    # With one, `plan` is only the head.
    parcel: Parcel | None = None
    # Of its ports, up to that version. None while plans still have them.
    moves: Moves | None = None
    moved_at: int = 0


class Readiness(Struct, frozen=True, omit_defaults=True):
    """What a site must do before it can decide a request. Its refusal carries one."""

    project_id: str
    for_ports: bool = False
    needs_room_for: Allowed | Lack | None = None
    amount: Annotated[int, Meta(ge=1)] = 1


class Inquiry(Struct, frozen=True):
    token: str
    project_id: str
    version: int
    item_ids: Annotated[tuple[str, ...], Meta(max_length=2000)]


# At the region.
CHANGE = Procedure[Change, Changed | Awaited]("networks.change", Change, Changed | Awaited)
CONFIRM = Method[Confirm, Confirmed | None]("networks.confirm", Confirm, Confirmed | None)
REOPEN = Procedure[Inquiry, None]("networks.reopen", Inquiry, None)
STATE = Procedure[Statement, Standing]("networks.state", Statement, Standing)
# It takes a token, a project and a port, and gives no trail for one that has been deleted. An admin
# may name no project. It writes nothing, but its answer waits for the trustees.
PLACE = Procedure[tuple[str, str, str], dict[str, Trail | None]](
    "networks.place", tuple[str, str, str], dict[str, Trail | None]
)
# Those of these projects whose ports have left or reached the asking site.
Projects = Annotated[list[str], Meta(max_length=MAX_PROJECTS)]
MOVED_AT = Procedure[Projects, list[str]]("networks.moved_at", Projects, list[str])
# These take a token and a project. The first also takes the names of the pieces that are held.
PIECES = Method[tuple[str, str, bytes], tuple[Plan, Parcel]](
    "networks.pieces", tuple[str, str, bytes], tuple[Plan, Parcel]
)
JOINS = Procedure[tuple[str, str], list[Join]]("networks.joins", tuple[str, str], list[Join])
# The same as PIECES, for a site that keeps a copy. It takes no token.
COPY = Method[tuple[str, bytes], tuple[Plan, Parcel]](
    "networks.copy", tuple[str, bytes], tuple[Plan, Parcel]
)
# The same, from a site that has that version, while the region is silent.
LEND = Method[tuple[str, int, bytes], tuple[Plan, Parcel]](
    "networks.lend", tuple[str, int, bytes], tuple[Plan, Parcel]
)
# By project: it takes the digest of the asker's map of blocks, and gives None if that is right.
# A project that the region cannot speak for, or that has no room in the answer, is left out.
Maps = dict[str, dict[str, Blocks] | None]
MAPS = Procedure[dict[str, bytes], Maps]("networks.maps", dict[str, bytes], Maps)
# For sites of 0.8.0: those of the named sites whose ports the asking site's can reach.
SitesByProject = dict[str, list[str]]
PEERS = Procedure[SitesByProject, SitesByProject]("networks.peers", SitesByProject, SitesByProject)

# At a site's leader. Each takes a token. The first also takes the seconds that its request has
# left, and says whom it could not reach, if anybody.
PREPARE = Method[tuple[str, Readiness, float], str | None](
    "networks.prepare", tuple[str, Readiness, float], str | None
)
# It gives the id of a server or port that uses one of the items.
FIND_HOLDER = Method[Inquiry, str | None]("networks.find_holder", Inquiry, str | None)
# It returns once the site's servers and ports show those items' names, or that has taken long.
RELABEL = Method[Inquiry, None]("networks.relabel", Inquiry, None)
RECALL = Method[Recall, Holding]("networks.recall", Recall, Holding)
# It gives None if the site had any that are idle.
RECALL_BLOCKS = Method[BlockRecall, Full | None]("networks.recall_blocks", BlockRecall, Full | None)
# At a site's leader, from its own nodes: join this project.
JOIN = Method[str, None]("networks.join", str, None)
# The same: it returns once the hosts' archives have this revision.
ARCHIVED = Method[int, None]("networks.archived", int, None)
# At a site's leader, from any site: hear of the project's moves up to this version.
HEAR_MOVES = Method[tuple[str, int], None]("networks.hear_moves", tuple[str, int], None)
# At a site's node, from its API workers: whether it may be able to reach this group.
REACHES = Method[str, bool]("networks.reaches", str, bool)
