"""The messages between sites and index nodes."""

import math
from collections.abc import Callable
from functools import lru_cache
from hashlib import sha224
from itertools import repeat
from operator import attrgetter, itemgetter
from typing import NamedTuple

import msgspec
import zstandard
from msgspec.structs import replace

from skerry.listing import rows
from skerry.listing.copies.shelf import EVERY_PROJECT
from skerry.listing.copies.site_copy import Quiet, Update
from skerry.listing.polling.consensus import Span
from skerry.listing.query import TO_HASH, ListQuery, Rendered, SiteSummary
from skerry.models.servers import Server, Shape
from skerry.models.size import Size
from skerry.net.channel import MALFORMED, encode
from skerry.net.rpc import Method
from skerry.net.topology import IndexPart
from skerry.runtime.errors import Invalid

MAX_EXPANDED_BYTES = 8 << 20
COMPRESSION_LEVEL = 1
MAX_KEPT_HASHES = 4096
# After compression. It takes the worst link about a second, and holds 1,000 ordinary servers.
MAX_SENT_PAGE_BYTES = 80 << 10
# An index counts a poll's time back from the request's arrival, which is allowed to take this long.
POLL_TRIP_S = 0.5


class Subscribe(msgspec.Struct, array_like=True):
    run: int
    # Sites of which the subscriber has no fresh copy.
    lacking: list[int]
    # To a site: how long after this arrives it should push, to be in step with its collector.
    push_in_s: float | None = None
    # Nothing reads these four, but they hold their places for 0.8.0.
    told: tuple[int, float] | None = None
    is_current: bool = True
    has_witnesses: bool = True
    follows: int = 0
    part: IndexPart = None
    # It runs 0.9.0 or later, and follows an index node.
    takes_quiet: bool = False


class Retirements(msgspec.Struct, array_like=True, kw_only=True):
    """How many seconds ago an index node learned of each site's retirement.

    Nothing reads the other two fields, but they hold their places for 0.8.0.
    """

    outages: tuple[()] = ()
    retired_s: dict[int, float]
    has_witnesses: bool = True


class Subscribed(msgspec.Struct, array_like=True):
    # Names one run of the publisher's process, and so one monotonic clock.
    run: int
    clock: float
    # A watermark for each lacking site that the publisher holds.
    offers: list[Update]
    # Named as in 0.8.0, when it held more.
    omissions: Retirements | None = None
    # From a site's busy leader: another replica should push instead.
    is_busy: bool = False
    # Nothing reads it, but it holds its place for 0.8.0.
    marks: dict[str, int] | None = None
    # The wall clock of each site that the publisher is, or collects.
    walls: dict[int, Span] = {}
    # From an index node that is ready: the lacking sites of which no index can have later rows.
    sure_of: list[int] | None = None


class Calm(NamedTuple):
    """An index node has asked for no votes lately, so its polls name no site for now."""

    # Of the index nodes in its map.
    digest: int
    for_s: float
    clock: float


class Push(msgspec.Struct, array_like=True):
    run: int
    updates: bytes
    # Nothing reads these two, but they hold their places for 0.8.0.
    marks: dict[str, int] | None = None
    marks_as_of: dict[int, float | None] = {}
    quiet: list[Quiet] = []
    calm: Calm | None = None


class Pull(msgspec.Struct, array_like=True):
    """Asks for a site's changes after a revision, or with None for all its rows."""

    site: int
    since: int | None
    # After the first part: the transfer's number, and how many rows and graves have arrived.
    transfer: int = 0
    offset: int = 0
    # For one project, or else for all but those that are late at the asker.
    project: bytes = EVERY_PROJECT
    apart: tuple[bytes, ...] = ()
    # Nothing reads these two, but they hold their places for 0.8.0.
    stretch: int = 1
    is_current: bool = True
    part: IndexPart = None
    # To an index node: more sites, each with its `since`, to send along as far as there is room.
    others: dict[int, int | None] = {}


class Part(msgspec.Struct, array_like=True):
    run: int
    transfer: int
    update: bytes
    is_last: bool
    # With the first part: where each of the others begins.
    offsets: list[int] = []
    # Whole updates of some of the pull's other sites.
    others: bytes = b""


class PageRequest(msgspec.Struct, array_like=True):
    token: str
    query: ListQuery
    after: bytes | None
    count: int
    # The asker has this site's rows itself.
    without_site: int
    # Sites whose revision and age it needs, whether or not they are on the page.
    about_sites: list[int]
    # An index that knows this style may answer with rendered rows.
    style: str = ""
    wants_row_ages: bool = True
    # From an asker that keeps answers: the digest of the rows that it has, or b"" for none.
    held_digest: bytes | None = None
    # Of a poll: at most this long before the request's arrival was the time that it asks for.
    since_s: float | None = None
    # Of a poll: the endpoint's wall clock.
    stamp: float | None = None
    # Of a split index. A listing of every project asks each part for its share.
    part: IndexPart = None


class LookUp(msgspec.Struct, array_like=True):
    token: str
    server_id: str
    with_deleted: bool = False


class Ages(msgspec.Struct, array_like=True):
    """Milliseconds before the request arrived; negative if a watermark came later than it."""

    # Bit n is set if the index holds site n.
    held: bytes
    by_site: dict[int, int]
    # No held site that is missing from `by_site` is older than this.
    others: int
    revisions: dict[int, int]


NO_AGES = Ages(b"", {}, 0, {})


class Answer(msgspec.Struct, array_like=True):
    index: str
    # Another index may well know more than this one.
    is_behind: bool
    ages: Ages
    servers: bytes
    is_all: bool
    # It has long known that a peer has far newer rows, so it lists none.
    is_outdated: bool = False
    # `servers` holds a list of Rendered.
    is_rendered: bool = False
    # Of the rows, if the request had one. If the two are the same, `servers` is empty.
    digest: bytes | None = None
    # Of a poll: its floors at the site that is left out, or why this node cannot answer it whole.
    floors: tuple[int, int] | None = None
    refusal: str | None = None
    # Of a poll: the retirements that this node has taken into account.
    retired_sites: tuple[int, ...] = ()
    # Of a poll: the only sites that it may name.
    left_out: tuple[int, ...] | None = None
    # Of a poll: how long this node had the request, and how far back from its arrival it looked.
    held_s: float = 0.0
    span_s: float = -math.inf
    # Of a page: this node's wall clock when the request arrived.
    wall: float = math.inf
    # For so long, other index nodes may have been getting later rows of the sites that it names.
    unsure_for_s: float = 0.0
    # Only an index of 0.8.0 gives any, and nothing reads them.
    unheard_sites: tuple[int, ...] = ()


class SitePage(msgspec.Struct, array_like=True):
    servers: bytes
    is_all: bool
    # The answering node's wall clock.
    wall: float = math.inf


class Provide(msgspec.Struct, array_like=True):
    # By the project's key, the digest of the rows that a site keeps. None if they are outdated.
    held: dict[int, int | None]
    # Until then it can afford to learn that rows are outdated, but not to be sent new ones.
    rows_in_s: float
    # Projects that have a reserve at the site. Their rows are kept even if they have none there.
    reserved: tuple[str, ...] = ()
    # Its last request failed, so it needs to hear that nothing has changed, too.
    is_renewal: bool = False
    part: IndexPart = None


class Provision(msgspec.Struct, array_like=True):
    """All of a project's rows at other sites."""

    project_id: str
    digest: int
    servers: bytes


class Provided(msgspec.Struct, array_like=True):
    """Whatever is held and is not mentioned here agrees with the index."""

    ages: Ages
    provisions: list[Provision]
    outdated: list[int]
    # These projects have left the site, or grown too large.
    dropped: list[int]


class AddUp(msgspec.Struct, array_like=True):
    # As in Provide.
    reserved: tuple[str, ...]
    part: IndexPart


class Totals(msgspec.Struct, array_like=True):
    ages: Ages
    # By the key of a project that uses the asking site, what its servers elsewhere take.
    used: dict[int, Size]


SUBSCRIBE: Method[Subscribe, Subscribed] = Method("listing.subscribe", Subscribe, Subscribed)
# To a site's replica that another has replaced. If it is lost, the subscription soon lapses.
UNSUBSCRIBE: Method[None, None] = Method("listing.unsubscribe", None, None)
PUSH: Method[Push, None] = Method("listing.push", Push, None)
# Its reply shows that the subscriber has worked through every earlier push.
CONFIRM: Method[None, None] = Method("listing.confirm", None, None)
PULL: Method[Pull, Part] = Method("listing.pull", Pull, Part, is_bulk=True)
PAGE: Method[PageRequest, Answer] = Method(
    "listing.page", PageRequest, Answer, may_shed=True, is_page=True
)
# A page by time of change.
POLL: Method[PageRequest, Answer] = Method(
    "listing.changes", PageRequest, Answer, may_shed=True, is_page=True
)
SITE_PAGE: Method[PageRequest, SitePage] = Method(
    "listing.site_page", PageRequest, SitePage, is_page=True
)
LOOK_UP: Method[LookUp, Answer] = Method("listing.look_up", LookUp, Answer, may_shed=True)
# It takes a token and a project. For each site it has one Rendered: some server's id, and a Size.
USE = Method[tuple[str, str], Answer]("listing.use", tuple[str, str], Answer, may_shed=True)
PROVIDE: Method[Provide, Provided] = Method("listing.provide", Provide, Provided)
ADD_UP: Method[AddUp, Totals] = Method("listing.add_up", AddUp, Totals, may_shed=True)
# Bit n is set for each site in touch whose emptiest host had room for that.
ROOMY = Method[Shape, bytes]("listing.roomy", Shape, bytes, may_shed=True, has_older_way=True)
SUMMARIES: Method[str, list[SiteSummary]] = Method("listing.summaries", str, list[SiteSummary])

_decode_updates = msgspec.msgpack.Decoder(list[Update]).decode
_decode_texts, _text_of = msgspec.msgpack.Decoder(list[bytes]).decode, attrgetter("text")
_row_of = attrgetter("row")
_id_in = itemgetter(slice(len('{"id":"'), len('{"id":"') + 36))


class Codec:
    """Compression. A lost packet costs a quarter of a second, so fewer packets shorten the tail."""

    def __init__(self) -> None:
        self.compress = zstandard.ZstdCompressor(COMPRESSION_LEVEL).compress
        self._decompress = zstandard.ZstdDecompressor().decompress

    def expand(self, compressed: bytes) -> bytes:
        try:
            if not 0 <= zstandard.frame_content_size(compressed) <= MAX_EXPANDED_BYTES:
                raise Invalid(f"A listing message expands past {MAX_EXPANDED_BYTES} bytes.")
            return self._decompress(compressed)
        except zstandard.ZstdError as error:
            raise Invalid(f"Cannot expand a listing message: {error}") from None

    def pack_servers(self, found: list[rows.Row]) -> bytes:
        return self.compress(rows.join_bodies(found))

    def unpack_servers(self, packed: bytes) -> list[Server]:
        return rows.split_bodies(self.expand(packed))

    def pack_rendered(self, rendered: list[Rendered]) -> bytes:
        return self.compress(encode(list(map(_text_of, rendered))))

    def unpack_rendered(self, packed: bytes) -> list[Rendered]:
        """In loops of C, as every page of a quiet site comes through here."""
        if not (texts := _decode_texts(self.expand(packed))):
            return []
        heads, _, rests = zip(*map(bytes.partition, texts, repeat(TO_HASH)), strict=True)
        plain, _, tails = zip(*map(bytes.partition, rests, repeat(TO_HASH)), strict=True)
        whole = map(b"".join, zip(heads, map(_hashed, plain), tails, strict=True))
        return list(map(Rendered, map(bytes.decode, map(_id_in, heads)), whole))

    def pack_updates(self, updates: list[Update]) -> bytes:
        """A row's frame is a third of its compressed size, as it has a hash and a second id."""
        return self.compress(
            encode([_with_rows(replace(update), rows.body_of, True) for update in updates])
        )

    def unpack_updates(self, packed: bytes) -> list[Update]:
        try:
            updates = _decode_updates(self.expand(packed))
            return [_with_rows(u, rows.framed, False) if u.is_bare else u for u in updates]
        except (*MALFORMED, ValueError, OverflowError) as error:
            raise Invalid(f"Cannot read a listing update: {error}") from None


def expanded_bytes(packed: bytes) -> int:
    """As its header claims. `Codec.expand` refuses one that is malformed or too large."""
    try:
        return zstandard.frame_content_size(packed) if packed else 0
    except zstandard.ZstdError:
        return 0


def first_that_fit(
    found: list[rows.Row], pack: Callable[[list[rows.Row]], bytes]
) -> tuple[list[rows.Row], bytes]:
    """As much of a page as may be sent at once, and at least one row."""
    while len(packed := pack(found)) > MAX_SENT_PAGE_BYTES and len(found) > 1:
        found = found[: max(int(0.9 * len(found) * MAX_SENT_PAGE_BYTES / len(packed)), 1)]
    return found, packed


@lru_cache(MAX_KEPT_HASHES)
def _hashed(text: bytes) -> bytes:
    return text and sha224(text).hexdigest().encode()


def _with_rows(update: Update, convert: Callable[[bytes], bytes], is_bare: bool) -> Update:
    """It changes the update itself, which is its caller's own."""
    if update.rows or update.graves:
        update.rows, update.is_bare = tuple(map(convert, update.rows)), is_bare
        if any(map(_row_of, update.graves)):
            graves = (replace(g, row=convert(g.row)) if g.row else g for g in update.graves)
            update.graves = tuple(graves)
    return update
