"""What a site keeps for a cut: its projects' servers at other sites, as an index last gave them."""

import msgspec

from skerry.mapper import Record, model
from skerry.models.size import Size


class Moment(msgspec.Struct, frozen=True, array_like=True):
    """A reading of the monotonic clock of one run of a process."""

    run: int
    reading: float


class Dating(msgspec.Struct, frozen=True, array_like=True):
    """The encoded age of each site in an index's answer, and when that answer was asked for."""

    ages: bytes
    asked_at: Moment


@model("index_contact", home="site", key=("site",))
class IndexContact(Record, kw_only=True, frozen=True):
    # Its name, followed by the part's number once the index is split.
    site: str
    # Of the latest answer, with which every current project agreed.
    dating: Dating
    # When an index at another site was last heard. None while the leader follows an index.
    lost_at: Moment | None = None
    # The site has been in touch with an index that the leader could not follow.
    is_doubted: bool = False


@model("kept_project", home="site", key=("project_id",))
class KeptProject(Record, kw_only=True, frozen=True):
    project_id: str
    digest: int
    # Once its rows are outdated: of the last answer with which they agreed.
    outdated: Dating | None = None


@model("kept_rows", home="site", key=("project_id",))
class KeptRows(Record, kw_only=True, frozen=True):
    """Apart from its KeptProject, which is read and rewritten far more often."""

    project_id: str
    # By each server's id.
    names: dict[str, str]
    packed: bytes


@model("kept_totals", home="site", key=("site",))
class KeptTotals(Record, kw_only=True, frozen=True):
    """What its projects' servers at all other sites take of their quota."""

    # As in its IndexContact.
    site: str
    dating: Dating
    # By each project's key.
    used: dict[int, Size]
