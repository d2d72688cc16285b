"""What a site remembers of deleted servers, for clients that poll for changes."""

from skerry.mapper import Record, model


@model("deletion", home="site", key=("number",))
class Deletion(Record, kw_only=True, frozen=True):
    """Numbered from 0, in the order in which they happened."""

    number: int
    # Never before that of an earlier one, even if the clock went back.
    at_ms: int
    project_id: str
    # Its last record, left encoded, as a poll passes over most of these.
    server: bytes


@model("noticed_loss", home="site", key=("cause", "number"))
class NoticedLoss(Record, kw_only=True, frozen=True):
    """A time no earlier than a restore or a site's retirement, which leave no record of changes."""

    cause: str
    # The restore's revision, or how many sites had been retired.
    number: int
    at_ms: int


@model("poll_mark", home="site", key=("second",))
class PollMark(Record, kw_only=True, frozen=True):
    """Written for the first poll that was sent in that second, by its endpoint's wall clock."""

    second: int
