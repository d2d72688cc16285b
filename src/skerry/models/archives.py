"""What a group stores about its own archives."""

from skerry.mapper import Record, model


@model("archive_runs", home="site", key=("site",))
class ArchiveRuns(Record, kw_only=True, frozen=True):
    """The latest runs of its stream (`archive/pieces.py`), oldest first.

    Disks that have gone back use terms and indexes again, but never a run's random number.
    """

    site: str
    runs: tuple[int, ...]
