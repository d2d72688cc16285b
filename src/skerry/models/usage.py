"""What projects have used at a site. Times are the site's wall-clock milliseconds."""

from msgspec import Struct

from skerry.mapper import Reader, Record, model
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


@model("usage_lapse", home="site", key=("restored_at",))
class Lapse(Record, kw_only=True, frozen=True):
    """What one restore, or one loss of writes, made the site forget."""

    restored_at: int
    # The latest revision that the site got back.
    after: int
    # From the backup's last change to a server, until the restore.
    since_ms: int
    until_ms: int
    # Some of its use may be lost for good.
    is_short: bool = False
    # Nothing reads these two.
    is_open: bool = True
    ports_after: int | None = None
    # The site got back all that its hosts' archives had.
    is_archived: bool = False


@model("site_user", home="region", key=("site", "project_id"))
class SiteUser(Record, kw_only=True, frozen=True):
    """A project that has had a server at a site of this region.

    The empty project says that the site had named all of them by that row's revision.
    """

    site: str
    project_id: str


class PeriodSum(Struct, frozen=True, array_like=True, gc=False):
    """The figures of a `UsageSum`."""

    starts_at: int
    ends_at: int
    first_at: int
    last_at: int
    change: tuple[str, ...]
    moment: tuple[str, ...]


@model("told_sums", home="region", key=("site", "project_id"))
class ToldSums(Record, kw_only=True, frozen=True):
    """Every start and end of a project's use at a site of this region, as that site last told."""

    site: str
    project_id: str
    digest: bytes
    sums: tuple[PeriodSum, ...]


@model("told_usage", home="region", key=("site",))
class ToldUsage(Record, kw_only=True, frozen=True):
    site: str
    # The revision at which its latest round began.
    round: int = 0
    # Its `ToldSums` lack nothing from before this, but in these periods.
    through_ms: int = 0
    gaps: tuple[tuple[int, int], ...] = ()
    has_hosts: bool = True


def has_lost_nothing_since(reader: Reader, epoch: int) -> bool:
    later = reader.query(Lapse).where(restored_at__gt=epoch)
    return all(lapse.is_archived and not lapse.is_short for lapse in later)
