"""What a node and its workers tell each other. They share a machine, a program and a clock.

Nothing here is stored or leaves the machine, and a worker of another version is turned away.
"""

from msgspec import Raw, Struct

from skerry.api.messages import Request, Response
from skerry.listing.endpoint.forwarded import Note
from skerry.monitoring.audit.shelves import Series
from skerry.monitoring.metrics import Counted
from skerry.net.channel import Payer
from skerry.net.topology import Group, Identity
from skerry.runtime.errands import Asker
from skerry.runtime.errors import PackedError
from skerry.store.lending import Piece

SentRequest = tuple[str, str, str, dict[str, str], bytes, str, str]


def as_sent(r: Request) -> SentRequest:
    return r.method, r.path, r.query, r.headers, r.body, r.base_url, r.id


class _Message(Struct, array_like=True, tag=True, gc=False):
    pass


class Noted(_Message):
    note: Note


# From a worker.


class Follow(_Message):
    """Asks for the next piece of the replica. With a timeout, once a quorum has confirmed it."""

    number: int
    # How far its copy is, as for `Place.skip_to`.
    place: tuple[int, int]
    confirm_within_s: float | None


class Question(_Message):
    """Something that the node does for a worker, within the errand that it is part of."""

    number: int
    ends_at: float
    deadline: float
    request_id: str
    payer: Payer | None


class Write(Question):
    group: str
    name: str
    argument: bytes
    asker: Asker | None = None


class Read(Question):
    group: str
    name: str
    argument: bytes


class Call(Question):
    member: str
    # Its name, `may_shed` and `has_older_way`.
    method: tuple[str, bool, bool]
    request: Raw


class CallGroup(Question):
    group: str
    method: tuple[str, bool, bool]
    request: Raw
    hedge_after_s: float | None
    members: list[str] | None
    has_effects: bool


class Handle(_Message):
    """A client's request that only the node itself can answer."""

    number: int
    began_at: float
    request: SentRequest


class Audited(_Message):
    series: Series
    # As JSON, which allows numbers of any size.
    entry: bytes


class Report(_Message):
    counted: Counted
    # The connections that it has answered since its last report, and its waits for its copy.
    connections: int
    waits: int
    is_leaving: bool
    # The number of the latest roll call that it has heard.
    roll_call: int


# From the node.


class Welcome(_Message):
    identity: Identity
    groups: list[Group]


class Condition(Struct, array_like=True, gc=False):
    leader: str | None
    is_stuck: bool
    is_served: bool
    # Whether the node may answer from its copy of the directory.
    has_standing: bool
    is_short_handed: bool
    has_stalled: bool = False
    is_in_doubt: bool = False
    # Its copy alone. A node that may take no write has no standing, but its transfers go on.
    is_level: bool = False


class Lent(_Message):
    number: int
    piece: Piece | None
    failure: PackedError | None
    condition: Condition


class Post(Struct, array_like=True, gc=False):
    """On the board, for every worker."""

    piece: Piece
    condition: Condition
    told: int
    # The latest round that has begun, the latest that a quorum confirmed, and when that one began.
    begun: int
    confirmed: int
    confirmed_from: float


class Told(_Message):
    """It follows each message that goes to every worker, and counts them."""

    count: int


class Answer(_Message):
    number: int
    value: bytes
    failure: PackedError | None = None
    # Of a write, as in `Spent`.
    parked_s: float = 0.0
    commit_s: float = 0.0


class Handled(_Message):
    number: int
    response: Response
    # By the monotonic clock that a node and its workers share.
    made_at: float


class Mapped(_Message):
    group: Group


class AuditIn(_Message):
    """The node's directory for its audit trail, which the worker then writes to itself."""

    directory: str


class RollCall(_Message):
    number: int


class Shed(_Message):
    """End this many connections, each after its next answer, so that they come back elsewhere."""

    connections: int


class Crew(_Message):
    """This worker's desk, and those of all that now refer lists to each other."""

    desk: int
    desks: list[int]


class Leave(_Message):
    is_hurried: bool


ToNode = Noted | Follow | Write | Read | Call | CallGroup | Handle | Audited | Report
ToWorker = (
    Noted
    | Welcome
    | Lent
    | Answer
    | Handled
    | Mapped
    | Told
    | AuditIn
    | RollCall
    | Shed
    | Crew
    | Leave
)
