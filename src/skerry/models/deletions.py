"""What a site remembers of deleted servers, for clients that poll for changes."""

from skerry.mapper import Record, model


@model("deletion", home="site", key=("number",))
class Deletion(Record, kw_only=True, frozen=True):
    """Numbered from 0, in the order in which they happened."""

    number: int
    at_ms: int
    project_id: str
    # Its last record, left encoded, as a poll passes over most of these.
    server: bytes


@model("noticed_restore", home="site", key=("restored_at",))
class NoticedRestore(Record, kw_only=True, frozen=True):
    """A time that is no earlier than a restore, which undid changes without a trace."""

    restored_at: int
    at_ms: int
