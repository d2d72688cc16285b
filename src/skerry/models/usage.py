"""What projects have used at a site. Times are the site's wall-clock milliseconds."""

from skerry.mapper import Record, model
from skerry.models.servers import Shape


@model("used_span", home="site", key=("project_id", "ended_at", "server_id", "started_at"))
class UsedSpan(Record, kw_only=True, frozen=True):
    """The time for which a server had one flavor, until it was resized or deleted."""

    project_id: str
    ended_at: int
    server_id: str
    started_at: int
    name: str
    flavor: str
    # As in Nova, its disk is without swap.
    shape: Shape
    was_deleted: bool


@model("usage_sum", home="site", key=("project_id", "starts_at", "ends_at"))
class UsageSum(Record, kw_only=True, frozen=True):
    """The starts and ends of dropped spans that fall in one hour, day, month or year.

    Each total is of servers, vCPUs, memory and disk. It is text, as it can pass 64 bits.
    """

    project_id: str
    starts_at: int
    ends_at: int
    # The times of the first and last of them.
    first_at: int
    last_at: int
    # The sizes that started, less those that ended.
    change: tuple[str, ...]
    # The same, with each size multiplied by its time.
    moment: tuple[str, ...]


@model("site_user", home="region", key=("site", "project_id"))
class SiteUser(Record, kw_only=True, frozen=True):
    """A project that has had a server at a site of this region.

    The empty project says that the site had named all of them by that row's revision.
    """

    site: str
    project_id: str
