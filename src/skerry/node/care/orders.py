"""What an operator can have a node or an agent do to itself. Every order is safe to repeat."""

from msgspec import Struct

from skerry.compute.orders import HostSpec
from skerry.directory.taking_back import Word
from skerry.net.rpc import Method
from skerry.net.topology import Group


class _Order(Struct, frozen=True, tag=True):
    pass


class Inspect(_Order, frozen=True):
    pass


class Learn(_Order, frozen=True):
    """Part of the fleet map, for a machine that the directory cannot reach or has misled."""

    groups: list[Group]


class Trust(_Order, frozen=True):
    authorities: bytes


class MakeKeys(_Order, frozen=True):
    """Make the next keys, if there are none. The report has their public halves."""


class UseCertificates(_Order, frozen=True):
    tls: bytes
    api: bytes | None


class MakeTokenKey(_Order, frozen=True):
    pass


class UseTokenKey(_Order, frozen=True):
    public_key: bytes


class Restart(_Order, frozen=True):
    """Only the process with that `life` obeys, so a repeat does not restart its successor."""

    life: int


class Brief(_Order, frozen=True):
    """For the group's first leader, should a restore or an accepted loss begin at `revision`."""

    revision: int
    # A site's enrolled hosts, and the word for a region.
    hosts: list[HostSpec]
    word: Word


class Upload(_Order, frozen=True):
    offset: int
    data: bytes
    # Of the whole backup.
    size: int = 0


class CheckUpload(_Order, frozen=True):
    """Say whether a restart from the uploaded backup would work."""

    sha256: bytes


class Hold(_Order, frozen=True):
    """Take no part in the group, also after a restart, until the `Restore` that matches."""

    # Where the restored group will begin. No two attempts have the same.
    revision: int
    voters: list[str]
    sha256: bytes


class Restore(_Order, frozen=True):
    """Restart from the backup that is held. Send it only once every member holds."""

    revision: int


class Abandon(_Order, frozen=True):
    """Drop the upload, and the backup that is held for `revision`, and go on as before.

    Send a revision only if no member can have restored, in this attempt or an unfinished one.
    """

    revision: int | None = None


Order = (
    Inspect
    | Learn
    | Trust
    | MakeKeys
    | UseCertificates
    | MakeTokenKey
    | UseTokenKey
    | Restart
    | Brief
    | Upload
    | CheckUpload
    | Hold
    | Restore
    | Abandon
)


class Report(Struct, frozen=True, kw_only=True):
    """A machine's state after an order. Keys are public ones, and times are Unix seconds."""

    version: str
    life: int
    generation: int
    # When the API's clients will refuse its HTTPS certificate. NO_END if they never will.
    expires_at: float
    issuer: str
    trusts: list[str]
    # The sum of its groups' versions, which tells whether it has every change to the map.
    map_version: int
    next_tls_key: bytes | None = None
    # Only if the fleet's own authority issued its HTTPS certificate.
    next_api_key: bytes | None = None
    token_key: bytes | None = None
    token_key_age_s: float = 0.0
    next_token_key: bytes | None = None
    now: float = 0.0
    # Whether the fleet gave one of its certificates an end date, as releases up to 0.3.0 did.
    is_dated: bool = False
    # Its certificate's. A machine of 0.6.0 does not say.
    tls_key: bytes | None = None


CARE = Method[Order, Report]("care.order", Order, Report)
