"""What a region held when an operator vouched for its disks."""

from skerry.mapper import Record, model


@model("vouch_check", home="region", key=("origin",))
class VouchCheck(Record, kw_only=True, frozen=True):
    """Of the latest vouch. A group that has seen more than this proves that it was mistaken."""

    origin: int
    term: int
    restored_at: int
    sequence: int
    """The end of its directory's log."""
    written: int
    """The revision of its last transaction."""
    is_open: bool
