"""What the directory's homes can be asked, by name and type."""

import msgspec

from skerry.directory.log import Cursor, Key, LogBatch
from skerry.mapper import Procedure
from skerry.models.directory import LogPosition
from skerry.net.rpc import Method
from skerry.net.topology import Identity


class Address(msgspec.Struct, frozen=True, array_like=True):
    kind: str
    key: Key


class Stored(msgspec.Struct, frozen=True, array_like=True):
    body: bytes | None
    version: int


class Holder(msgspec.Struct, frozen=True, array_like=True):
    """A claim on a name, as of one version of its owner."""

    owner_id: str
    basis: int


class Change(msgspec.Struct, frozen=True, array_like=True):
    """Replace or delete one record. Without a token, the peer's certificate must allow it."""

    token: str | None
    address: Address
    body: bytes | None
    basis: int | None
    """The version that the change was made from; None if the record must not exist."""
    lapsed: Holder | None = None
    """A claim on the record's new name that was found to be void."""
    sets: object = None
    """Unused. It keeps its place for 0.8.0."""
    name_home: str | None = None
    """Where the editor has claimed that name, if anywhere."""


class Claim(msgspec.Struct, frozen=True, array_like=True):
    token: str | None
    kind: str
    name: str
    holder: Holder
    lapsed: Holder | None = None


class Casualty(msgspec.Struct, frozen=True, array_like=True):
    """A record to drop from a copy, unless it is newer than `floor` by then."""

    address: Address
    floor: int


FETCH = Procedure[Address, Stored]("directory.fetch", Address, Stored)
CHANGE = Procedure[Change, bytes | None]("directory.change", Change, bytes | None)
CLAIM = Procedure[Claim, None]("directory.claim", Claim, None)
CHALLENGE = Procedure[Claim, None]("directory.challenge", Claim, None)
CLAIMANT = Procedure[Address, str | None]("directory.claimant", Address, str | None)
READ_LOG = Procedure[list[Cursor], list[LogBatch]](
    "directory.read_log", list[Cursor], list[LogBatch]
)
APPLY = Procedure[list[LogBatch], None]("directory.apply", list[LogBatch], None)
# The same for a lost region's log, which its heir collects as a restored region does its own.
ADOPT = Procedure[list[LogBatch], None]("directory.adopt", list[LogBatch], None)
DROP = Procedure[list[Casualty], None]("directory.drop", list[Casualty], None)
POSITION = Procedure[int, LogPosition]("directory.position", int, LogPosition)
# It returns once the group's copy has all that the named region had logged, with its end.
COPY_NOW = Method[str, int]("directory.copy_now", str, int)


def may_read(peer: Identity) -> bool:
    """Host agents have no business with the directory, which holds password hashes."""
    return peer.role != "agent"
