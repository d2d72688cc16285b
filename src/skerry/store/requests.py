"""What a caller sends a group, and a follower its leader. Fields are positional."""

from typing import Annotated

import msgspec

from skerry.net.rpc import Method
from skerry.net.topology import Identity
from skerry.runtime.errands import Asker
from skerry.store.outcomes import Outcome, TimedOutcome

REQUEST_ID_BYTES = 16
MAX_TIMEOUT_S = 120.0

Timeout = Annotated[float, msgspec.Meta(le=MAX_TIMEOUT_S)]
RequestId = Annotated[bytes, msgspec.Meta(min_length=REQUEST_ID_BYTES, max_length=REQUEST_ID_BYTES)]


class ReadRequest(msgspec.Struct, array_like=True, gc=False):
    name: str
    argument: bytes
    timeout_s: Timeout


class WriteRequest(ReadRequest, gc=False):
    id: RequestId
    stamp_ms: int
    # The API request behind it, for the home's audit trail and log.
    origin: Annotated[str, msgspec.Meta(max_length=64)] = ""
    asker: Asker | None = None


READ: Method[ReadRequest, Outcome] = Method("store.read", ReadRequest, Outcome, may_shed=True)
WRITE: Method[WriteRequest, Outcome] = Method(
    "store.write", WriteRequest, TimedOutcome, may_shed=True
)
FORWARD: Method[tuple[Identity, WriteRequest], Outcome] = Method(
    "store.forward", tuple[Identity, WriteRequest], TimedOutcome, may_shed=True, may_detour=True
)
