"""Whether a release's records and messages may be used yet.

An older node drops the fields that it does not know, so none may be relied on while one could lead.
Neither answer ever goes back from True. For a host's agent, compare `Host.format`.
"""

from skerry.mapper import Reader, Record, model
from skerry.models.directory import Tick
from skerry.runtime.release import V0_7 as V0_7
from skerry.runtime.release import V0_8 as V0_8
from skerry.runtime.release import V0_9 as V0_9


@model("group_format", home="any", key=("number",))
class GroupFormat(Record, kw_only=True, frozen=True):
    """Most of this group's replicas have stored that they shut out any of an older format."""

    number: int


def group_uses(reader: Reader, number: int) -> bool:
    """For records that stay in one site or region. `number` is V0_8 or later."""
    return reader.row(GroupFormat, number) is not None


def fleet_uses(reader: Reader, number: int) -> bool:
    """For the directory's records, and for whatever one group sends to another."""
    return any(tick.format >= number for tick in reader.query(Tick))
