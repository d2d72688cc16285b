"""What a group stores about its own archives."""

from skerry.mapper import Reader, Record, model


@model("archive_runs", home="site", key=("site",))
class ArchiveRuns(Record, kw_only=True, frozen=True):
    """The latest runs of its stream (`archive/pieces.py`), oldest first.

    Disks that have gone back use terms and indexes again, but never a run's random number.
    """

    site: str
    runs: tuple[int, ...]
    # By the clock, when it last went on after a power cut. It outranks all that was lost then.
    went_on_at: int = 0
    # The revision at which it last learnt of a loss too late to replay what was lost.
    forked_at: int = 0


@model("archive_hold", home="site", key=("site",))
class ArchiveHold(Record, kw_only=True, frozen=True):
    """The hosts' archives may be ahead of the site, so it streams to none and takes no change."""

    site: str
    # As `Label.rank`, of the last change that the site is sure to have.
    rank: tuple[int, int]
    # Otherwise it has only had a power cut, and may go on without hearing every host.
    has_gone_back: bool = False
    has_forked: bool = False
    awaited: tuple[str, ...] = ()
    # Why the newest archive cannot be used, and the host that has it.
    trouble: str = ""
    holder: str = ""


@model("named_host", home="site", key=("name",))
class NamedHost(Record, kw_only=True, frozen=True):
    """The operator says that this host belongs to the restored site, whatever an archive says."""

    name: str


@model("archive_due", home="site", key=("site",))
class ArchiveDue(Record, kw_only=True, frozen=True):
    """Written with a client's change that gives no order, so that it is archived as promptly."""

    site: str


def runs_of(reader: Reader, site: str) -> ArchiveRuns:
    return reader.get(ArchiveRuns, site) or ArchiveRuns(site=site, runs=())
