"""What the two ends of a console's line say to the leader that joins them.

Bytes are numbered in each direction, so a call that is repeated neither loses nor doubles any.
"""

from typing import Annotated

import msgspec

from skerry.compute.servers.actions import About
from skerry.net.rpc import Method

# The leader holds this much for each direction of a line.
PIECE_BYTES = 4096
MAX_REASON_LENGTH = 500

Piece = Annotated[bytes, msgspec.Meta(max_length=PIECE_BYTES)]
Reason = Annotated[str, msgspec.Meta(min_length=1, max_length=MAX_REASON_LENGTH)]


class Opened(msgspec.Struct, frozen=True):
    leader: str
    line: bytes
    project_id: str


# An endpoint's calls. The first returns a secret, and the second spends it.
ISSUE = Method[About, str]("serial.issue", About, str, may_shed=True)
OPEN = Method[str, Opened]("serial.open", str, Opened)
# An agent's word that the guest's port is ready. It takes the line.
ANSWER = Method[bytes, None]("serial.answer", bytes, None)
# Takes the line, the number of the first byte, and the bytes. Returns the number of the next byte
# that the leader wants. With no bytes, it only shows that its end is alive.
SEND = Method[tuple[bytes, int, bytes], int]("serial.send", tuple[bytes, int, Piece], int)
# Takes the line, and the number of the first byte that its end lacks.
RECEIVE = Method[tuple[bytes, int], bytes]("serial.receive", tuple[bytes, int], Piece, is_page=True)
HANG_UP = Method[tuple[bytes, str], None]("serial.hang_up", tuple[bytes, Reason], None)
