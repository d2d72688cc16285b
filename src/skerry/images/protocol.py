"""What a site's nodes are asked about image files. Every call is safe to repeat."""

from typing import Annotated

from msgspec import Meta, Struct

from skerry.images.shelf import BLOCK_BYTES
from skerry.models.images import MAX_IMAGE_BYTES, FileName, ImageFile
from skerry.net.rpc import Allow, Method
from skerry.net.topology import Identity

# So many machines of its first site have synced a file before its image is active.
LEAST_COPIES = 2
PIECE_BLOCKS = 16
PIECE_BYTES = PIECE_BLOCKS * BLOCK_BYTES
# A longer wait would count as a long poll, and its link's death be noticed late.
CALL_TIMEOUT_S = 10.0
# A call that waits for a copy says after so long that it is not ready yet.
POLL_S = 2.0
MOST_ASKED_ABOUT = 200

Block = Annotated[int, Meta(ge=0, lt=MAX_IMAGE_BYTES // BLOCK_BYTES)]


class Piece(Struct, frozen=True, array_like=True):
    """Only a file's last piece may end inside a block."""

    name: FileName
    first: Block
    data: Annotated[bytes, Meta(min_length=1, max_length=PIECE_BYTES)]


class Range(Struct, frozen=True, array_like=True):
    file: ImageFile
    first: Block
    count: Annotated[int, Meta(ge=1, le=PIECE_BLOCKS)] = 1
    # Why the caller's site may read it (`readers.py`). To another site, only the token's pass.
    token: str = ""


class Spare(Struct, frozen=True, array_like=True):
    """The other site that has synced an upload's file."""

    # Empty if the image may become active without one. None if it may not, for that cause.
    site: str | None
    cause: str = ""


# An upload goes to every node of its site. A seal adds the file's virtual size.
WRITE = Method[Piece, None]("images.write", Piece, None)
SEAL = Method[ImageFile, ImageFile]("images.seal", ImageFile, ImageFile)
# Takes the stem of an upload's names. Gives whether any is still arriving, and those it has sealed.
PROGRESS = Method[str, tuple[bool, list[ImageFile]]](
    "images.progress", str, tuple[bool, list[ImageFile]]
)
# From the node's own disk, which may give fewer blocks.
READ_OWN = Method[Range, bytes]("images.read_own", Range, bytes, is_bulk=True)
HAS_BLOCK = Method[Range, bool]("images.has_block", Range, bool)
IS_WHOLE = Method[FileName, bool]("images.is_whole", FileName, bool)
# Takes a size. Gives the node's name if it has that much room.
OFFER_ROOM = Method[int, str | None]("images.offer_room", int, str | None)
# Has a node copy the file of an upload at the caller's site. False while that goes on.
HOLD = Method[ImageFile, bool]("images.hold", ImageFile, bool)
# To the leader of the upload's site. None while the search or the copy goes on.
FIND_SPARE = Method[ImageFile, Spare | None]("images.find_spare", ImageFile, Spare | None)
# To the same. Takes a file's name and a site, and gives whether that is being asked to copy it.
IS_SPARE = Method[tuple[FileName, str], bool]("images.is_spare", tuple[FileName, str], bool)
# From wherever the fleet has it, for the node's own site. It gives at least one block.
READ = Method[Range, bytes]("images.read", Range, bytes)
# From a region. Takes images' ids, each with the sequence of its record. Gives whether the site
# needs each one of which it has that very record.
_Sequences = Annotated[dict[str, int], Meta(max_length=MOST_ASKED_ABOUT)]
IN_USE = Method[dict[str, int], dict[str, bool]]("images.in_use", _Sequences, dict[str, bool])


def site_nodes(peer: Identity) -> bool:
    return peer.role == "site"


def within(site: str) -> Allow:
    """Its nodes and agents. An agent knows a file's name only if its site has told it."""
    return lambda peer: peer.role in ("site", "agent") and peer.site == site
