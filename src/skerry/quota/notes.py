"""The messages of the quota protocol. Any of them may be lost, repeated or overtaken.

Those that move or count rights carry totals, and leave only after a commit. The rest are advice:
they leave at once, and a wrong one can cost time but no right.
"""

from enum import IntEnum

import msgspec

from skerry.models.quota import NOTHING, Appointment, Era
from skerry.models.size import Size

# Leaves room to add, within MessagePack's 64 bits.
_LARGEST = Size(2**60, 2**60, 2**60)


class _Note(msgspec.Struct, array_like=True, gc=False, tag=True):
    pass


class Ask(_Note):
    """Pay `site`. Whoever cannot pay all of `need` passes the rest on to the centre."""

    site: str
    incarnation: int
    amount: Size
    need: Size = NOTHING
    ticket: int = 0
    """The newest launch that was waiting at the site."""
    order: int = 0
    """Set if the centre has booked this payment."""
    hops: int = 0
    unused: bool = False
    is_hedged: bool = False
    """The site has asked the centre too."""
    is_stuck: bool = False
    """An earlier ask came to nothing, so only a census can settle this one."""
    is_forced: bool = False
    """Pay even from what is kept for launches that are still short themselves."""
    is_hunch: bool = False
    """The site has no server and no waiting launch, only a warning."""


class Pay(_Note):
    total: Size
    payer_incarnation: int
    payee_incarnation: int
    order: int = 0
    booked: Size = NOTHING
    is_repeat: bool = False
    """The centre is looking for these rights."""


class Report(_Note):
    """A site's position, for the centre."""

    site: str
    incarnation: int
    spare: Size
    """Its idle rights, less what it keeps for its reserve and its launches. It may be negative."""
    used: Size
    """With the launches that are about to run, or a site that was just paid would seem empty."""
    demand: float
    draws: list[Size]
    orders: list[int]
    """The booked payments, to it or from it, that are new in these figures."""
    served: Size = NOTHING
    """What a depot's customers use."""
    notes: int = 0
    """How many they have sent it since its last report."""
    stocked: Size = NOTHING
    """What it has told them to keep idle."""


class Want(msgspec.Struct, array_like=True, gc=False):
    """A waiting launch, of between `least` and `most` times `unit`."""

    ticket: int
    unit: Size
    least: int
    most: int


class Position(_Note):
    """Where a customer stands, for its depot. It replaces the last one."""

    incarnation: int
    received: Size
    """From the depot in this era, which so knows what is still on its way."""
    spare: Size
    """Its idle rights, less what it keeps for its reserve. They are too few for any of `wants`."""
    used: Size
    demand: float
    stock: Size | None
    has_news: bool
    """A launch or a delete led to it."""
    draws: list[Size] = []
    wants: list[Want] = []
    surplus: Size = NOTHING
    """What it would like besides."""
    is_stuck: bool = False
    """It has asked before, and must be answered."""


class Stock(_Note):
    """A depot's advice: keep so much idle, and pay me the rest now.

    A customer pays only on this word, so one that is cut off keeps what its deletes free.
    """

    size: Size
    incarnation: int
    pool: Size
    declines: bool = False
    """The depot cannot speak for the site's launches."""


class Greeting(_Note, tag="Hints"):
    """The centre asks where a site stands."""

    unused: list[tuple[str, Size]] = []
    wants_report: bool = True


class Reach(IntEnum):
    SITE = 0
    REGION = 1
    """The depot first reads its customers."""
    READING = 2
    """It comes from a depot, which wants only a `Reading`."""


class Count(_Note):
    """A census: state your use, and pay the centre up to `recall`."""

    census: int
    incarnation: int
    recall: Size
    repeats: bool = False
    """Rights are missing, so send every total again, in case its note was lost."""
    reach: Reach = Reach.SITE


class Reading(_Note):
    census: int
    used: Size


class Counted(_Note):
    census: int
    used: Size
    idle: Size
    wants: list[Size]
    """What its waiting launches need, oldest first."""
    ticket: int = 0
    """The newest of them. A census that begins after this note has come can speak for it."""
    readings: dict[str, Size] = {}
    """A depot gives its customers' use by name, so that none can be counted twice."""
    unread: list[str] = []
    """Those that did not answer it."""


class Standing(_Note):
    """The ledger's word to the centre. It answers a census, unless that is 0."""

    census: int
    limit: Size
    free: Size
    reserves: dict[str, Size]
    sites: list[str]
    uncounted: tuple[str, ...] = ()
    """Some of the sites that its recount is waiting for."""
    order: int = 0
    """The booked payment that it has just made, if any. Later ones are not yet out of `free`."""


class Verdict(_Note):
    """What a census found, for the launches up to `ticket`, which all arrived before it began."""

    ticket: int
    limit: Size | None
    """None if the ledger did not answer."""
    elsewhere: Size
    """At least this much was used or reserved at other sites."""
    reserves: list[str]
    silent: list[str]
    is_hopeless: bool = False
    """Every other site has been asked, and the silent ones are known to be out of reach."""
    is_pursued: bool = False
    """Another round will speak for the site, so it need not ask again."""
    kept: dict[str, Size] = {}
    """What `elsewhere` includes for each of `reserves`. A depot needs it to judge for others."""
    is_whole: bool = False
    """A depot has passed it on, so `elsewhere` includes this site's own use and reserve."""


class Notice(_Note):
    """The ledger's copy of a site's account."""

    stamp: int
    incarnation: int
    minted: Size
    burnt: Size
    reserve: Size
    counted_era: int
    """The latest era whose recount has ended."""
    is_counted: bool
    """Whether the ledger has the site's count for the present era, or needs none."""
    has_counted_site: bool
    """Whether the present era's recount has ended, with this site's count in it."""
    order: int = 0
    booked: Size = NOTHING
    spared: Size = NOTHING
    """What a site need not burn, for the rest of this era."""


class Statement(_Note):
    """A site's totals, for the ledger."""

    incarnation: int
    minted: Size
    burnt: Size
    count: Size | None
    """Its trades before this era, with its inherited use. None while that use is unknown."""
    payees: list[tuple[str, int]]
    """Whom it paid, and in which incarnation, in earlier eras since the last ended recount."""
    has_declared: bool
    """It is waiting to hear that the inherited use in its count was included."""
    needs_recount: bool
    """It has inherited more since it counted."""
    traded: Size | None = None
    """Like `count`, with this era's trades. It tells the ledger what a reserve lacks."""
    awaits_recount: bool = False
    """It burns what it is paid until it hears that the restored ledger has counted."""


class Recount(_Note):
    """Rights seem to be missing, or pairs have piled up."""


class Appoint(_Note):
    """Make this site the centre, in place of the one on the envelope."""

    site: str
    is_pooled: bool | None = None
    """If given, the centre stays, and the project begins or ceases to pool its spare rights."""


Note = (
    Ask
    | Pay
    | Report
    | Greeting
    | Count
    | Counted
    | Standing
    | Verdict
    | Notice
    | Statement
    | Recount
    | Appoint
    | Position
    | Stock
    | Reading
)
ASKING = (Ask, Count, Greeting, Position, Stock)
BINDING = (Pay, Counted, Reading, Standing, Verdict, Notice, Statement)


class Envelope(msgspec.Struct, array_like=True, gc=False):
    """Notes about one project, with the era and the centre that their sender knows."""

    project_id: str
    era: Era
    centre: Appointment
    notes: list[Note]
    restored_at: int = 0
    """As the sender's record of the project has it."""
    lag_ms: int = 0
    """How far behind the sender is. Those that depend on it ask less often, and wait longer."""


def gives_rights(note: Note) -> bool:
    return type(note) is Pay or (type(note) is Statement and bool(note.burnt))


def are_totals(*sizes: Size) -> bool:
    return all(_LARGEST.covers(size) and size.covers(NOTHING) for size in sizes)
