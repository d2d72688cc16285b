"""What replicas store and send. Fields are positional: add new ones last, with a default."""

from enum import IntEnum
from typing import Annotated

import msgspec

Count = Annotated[int, msgspec.Meta(ge=0)]
# The term and then the index of a log's last entry. The greater is the more up to date.
Position = tuple[int, int]
# How many times each replica is known to have recovered. Never changed in place.
Incarnations = dict[str, int]
# Two more keys, which name no replica: the term that the latest vouch leapt to, and the same for
# the latest that accepted a loss. They spread and are stored with the rest.
VOUCHED, LOSS_ACCEPTED = "vouched", "loss accepted"
# And the revision to leap to, after the latest loss that somebody outside the group has shown.
LOSS_SHOWN = "loss shown"
# And a count that rises whenever a replica finds most of the group recovering.
BLACKOUTS = "blackouts"
# And the format below which no replica takes part. See `formats.py`.
FORMAT_IN_USE = "format"
# Left out in place of a replica, this voids every ticket that those witnesses stand for, for good.
EVERYBODY = "every replica"
# A fetch is repeated every heartbeat, so a thin or lossy link must carry this in less than one.
SMALL_COPY_BYTES = 32 << 10
_FAR = "/@"


def far_name(hub: str, node: str) -> str:
    """Of the replica that a node of its parent keeps for a hub. No member can have such a name."""
    return hub + _FAR + node


def node_of(name: str) -> str:
    """The node that keeps a far replica. Empty for any other."""
    return name.partition(_FAR)[2]


class Stage(IntEnum):
    NAMED = 0
    # Only now is their word evidence.
    ACTIVE = 1
    ENDING = 2


class Witnessing(msgspec.Struct, array_like=True, frozen=True):
    """One set of witnesses, and the replicas that they stand for. See `store/witnesses`."""

    # The entry that named them.
    since: Position = (0, 0)
    # Each is a host's name and the token of its file.
    seats: tuple[str, ...] = ()
    stage: Stage = Stage.NAMED
    # Nothing commits without these. Each has a ticket, which is higher each time that it rejoins.
    awaited: dict[str, int] = {}
    # Those of them whose tickets are known to have committed.
    in_sync: tuple[str, ...] = ()
    # Seals what they are told. No host may learn it.
    key: bytes = b""
    # How many must store a note. A recovery hears so many that two of those are among them. With
    # 0, either takes a majority, which is all that a replica of 0.7.0 knows.
    stored_by: Count = 0

    @property
    def must_store(self) -> int:
        return self.stored_by or len(self.seats) // 2 + 1

    @property
    def must_show(self) -> int:
        spared = max(self.stored_by - 2, 0)
        return len(self.seats) - spared if self.stored_by else self.must_store


class Statement(msgspec.Struct, array_like=True, frozen=True):
    """What a replica asks a witness to store, and all that the witness then holds."""

    since: Position = (0, 0)
    seats: tuple[str, ...] = ()
    term: Count = 0
    incarnations: Incarnations = {}
    # Each replica's latest ticket that is void.
    left_out: dict[str, int] = {}
    # One for each number from `term` on, to show that a replica stated it.
    seals: dict[str, bytes] = {}


class Config(msgspec.Struct, array_like=True, frozen=True):
    voters: tuple[str, ...] = ()
    learners: tuple[str, ...] = ()
    # None until a leader has written it, and wherever 0.6.0 has stored the entry.
    witnessing: Witnessing | None = None
    # The dead voter and the spare, if the latest change of members was the leader's own.
    replaced: tuple[str, str] | None = None
    # In a hub of one: the learner that every commit waits for. See `lone.py`.
    keeper: str = ""
    # Each time that it resumed without a node of its parent: where its log ended, and the term that
    # followed. A copy that ends between the two has what the hub lost.
    gaps: tuple[tuple[Position, Count], ...] = ()
    # In a hub of one or two: how many parents it had left when its far replica was last in place.
    turn: Count = 0

    @property
    def quorum(self) -> int:
        return len(self.voters) // 2 + 1


class Entry(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """A transaction's effect, or the members: changed, or said again by a new leader."""

    term: Count
    data: bytes = b""
    config: Config | None = None


class Base(msgspec.Struct, array_like=True, frozen=True):
    """The entry that a snapshot ends with, and the members at that point."""

    index: Count = 0
    term: Count = 0
    config: Config = Config()


class HardState(msgspec.Struct, array_like=True):
    term: Count = 0
    voted_for: str | None = None
    incarnations: Incarnations = {}
    # Random, and renewed by each recovery; 0 during one.
    epoch: int = 0
    # This disk is known to have lost something, and the replica has not recovered since.
    damaged: bool = False
    # Who was seen to lead `term`. It goes to disk with that leader's entries.
    leader: str | None = None
    # It recovered while another did, or heard of a vouch, and no leader has acted on that yet.
    follows_blackout: bool = False
    # The mark of a clean stop: it did nothing more in this incarnation. The next one withdraws it.
    stopped_in: int | None = None
    # Random, and in the boot mark from a clean stop to the next recovery's end. While they agree,
    # the machine has not rebooted and this disk has forgotten nothing. Otherwise it is 0.
    stop_note: int = 0
    # Where a hub of one resumed without a node of its parent, until the log has that as a gap.
    unchecked: Position | None = None


class Write(msgspec.Struct, array_like=True, frozen=True):
    """One atomic write: `entries` replace whatever follows `after`.

    With a `base` it starts a new log file, on top of the snapshot that ends there.
    """

    state: HardState
    after: Count
    entries: list[Entry]
    commit: Count
    base: Base | None = None


class _Message(msgspec.Struct, array_like=True, frozen=True, gc=False):
    term: Count
    incarnations: Incarnations


class Append(_Message, frozen=True, tag=1):
    after: Count
    after_term: Count
    entries: list[Entry]
    commit: Count
    round: Count
    wants_ack: bool
    # The leader holds nothing before `after`, so a follower that lacks it needs a snapshot.
    is_oldest: bool
    # Answers the follower's reads up to this ticket: `commit` is their read index.
    read_ticket: Count


class Ack(_Message, frozen=True, tag=2):
    # If accepted, the last index that is both the leader's and synced; if not, where to resume.
    index: Count
    accepted: bool
    recovering: bool
    disk_trouble: bool
    # The round of the rejected message, so that one gap rewinds the leader once.
    round: Count = 0
    # Its process has been short of CPU lately, so it would lead no better than a slow leader.
    is_late: bool = False
    # Only 0.8.0 reads it, here and in a reply to a survey.
    heeds_witnesses: bool = False
    # The latest that its release knows.
    format: Count = 0


class ReadRequest(_Message, frozen=True, tag=3):
    ticket: Count


class VoteRequest(_Message, frozen=True, tag=4):
    """A pre-vote asks about the term after `term`, and binds nobody."""

    last: Position
    is_pre_vote: bool
    heeds_witnesses: bool = False


class Vote(_Message, frozen=True, tag=5):
    is_pre_vote: bool


class TakeOver(_Message, frozen=True, tag=6):
    pass


class Survey(_Message, frozen=True, tag=7):
    nonce: int
    # It recovers only from a clean stop, with no reboot since. Likewise in the reply.
    is_whole: bool = False


class SurveyReply(_Message, frozen=True, tag=8):
    nonce: int
    last: Position
    config: Config
    recovering: bool
    damaged: bool
    heeds_witnesses: bool = False
    is_whole: bool = False

    @property
    def may_have_forgotten(self) -> bool:
        return self.recovering and not self.is_whole


class Fetch(_Message, frozen=True, tag=9):
    nonce: int
    after: Count
    most_bytes: Count = SMALL_COPY_BYTES


class Copy(_Message, frozen=True, tag=10):
    nonce: int
    after: Count
    after_term: Count
    entries: list[Entry]
    commit: Count
    last: Position


class Probe(_Message, frozen=True, tag=11):
    number: Count


class Echo(_Message, frozen=True, tag=12):
    number: Count


class ReadIndex(_Message, frozen=True, tag=13):
    """Answers a follower's reads when it has already been sent every committed entry."""

    ticket: Count
    index: Count


class RollCall(_Message, frozen=True, tag=14):
    pass


class Present(_Message, frozen=True, tag=15):
    """Answers a roll call with the voters that have echoed this follower since the one before."""

    reached: list[str]


class Detour(_Message, frozen=True, tag=16):
    """From a leader that does not hear this voter: use the one that has brought this."""

    carrier: str


class Offer(_Message, frozen=True, tag=17):
    """To carry votes and the requests for them, which then go both ways."""


# Probes and echoes go only directly, so they show which links work.
MAY_DETOUR = frozenset((Append, Ack, ReadRequest, ReadIndex, Detour))
_Steady = Append | Ack | Probe | Echo | ReadRequest | ReadIndex
_Electoral = VoteRequest | Vote | TakeOver | RollCall | Present | Detour | Offer
Message = _Steady | _Electoral | Survey | SurveyReply | Fetch | Copy
