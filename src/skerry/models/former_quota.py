"""Quota as versions up to 0.3.0 stored it. `upgrades/quota.py` converts it."""

import msgspec

from skerry.mapper import Reader, Record, model
from skerry.models.quota import DEFAULT_LIMIT, NOTHING
from skerry.models.size import Size
from skerry.runtime.errors import Unavailable


class FormerEdge(msgspec.Struct, frozen=True, array_like=True):
    granted: Size = NOTHING
    returned: Size = NOTHING
    stamp: int = 0
    heard: int = 0
    echoed: int = 0

    def balance(self, restored_at: int) -> Size:
        return self.granted - self.returned if self.echoed >= restored_at else NOTHING


class FormerBand(msgspec.Struct, frozen=True, array_like=True):
    alarm: Size = NOTHING
    low: Size = NOTHING
    target: Size = NOTHING


class FormerSource(msgspec.Struct, frozen=True, array_like=True):
    edge: FormerEdge = FormerEdge()
    band: FormerBand = FormerBand()
    is_draining: bool = False
    pinned: Size = NOTHING


@model("quota_rights", home="site", key=("project_id",))
class FormerRights(Record, kw_only=True, frozen=True):
    project_id: str
    used: Size = NOTHING
    sources: dict[str, FormerSource] = {}  # noqa: RUF012
    told_idle: Size = NOTHING
    told_demand: float = 0.0
    launches: float = 0.0
    launched_at_ms: int = 0
    released_at_ms: int = 0


@model("quota_pool", home="site", key=("project_id",))
class FormerPool(Record, kw_only=True, frozen=True):
    project_id: str
    source: FormerSource = FormerSource()
    out: Size = NOTHING
    dealt: Size = NOTHING
    told_idle: Size = NOTHING
    counted_at: int = 0


@model("quota_ledger", home="region", key=("project_id",), indexes=[("pending",)])
class FormerLedger(Record, kw_only=True, frozen=True):
    project_id: str
    limit: Size = DEFAULT_LIMIT
    enforced: Size = DEFAULT_LIMIT
    pending: bool | None = None
    blocked_by: tuple[str, ...] = ()
    epoch: int = 0
    out: Size = NOTHING
    counted_at: int = 0
    is_draining: bool = False
    share: Size = NOTHING


@model("quota_loan", home="any", key=("project_id", "holder"))
class FormerLoan(Record, kw_only=True, frozen=True):
    project_id: str
    holder: str
    edge: FormerEdge = FormerEdge()
    idle: Size = NOTHING
    demand: float = 0.0
    band: FormerBand = FormerBand()
    is_draining: bool = False


@model("quota_upgraded", home="any", key=("format",))
class QuotaUpgraded(Record, kw_only=True, frozen=True):
    """Data that 0.4.0 stored has this row, which nothing reads."""

    format: int = 2


def require_converted(reader: Reader) -> None:
    """For a read, which a replica may answer while its first leader is still converting."""
    if reader.query(FormerRights).first() or reader.query(FormerLedger).first():
        raise Unavailable("The stored quota is being converted. Try again in a moment.")
