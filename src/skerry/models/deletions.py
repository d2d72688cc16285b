"""What a site remembers of deleted servers, for clients that poll for changes."""

from skerry.mapper import Record, model


@model("deletion", home="site", key=("number",))
class Deletion(Record, kw_only=True, frozen=True):
    """Numbered from 0, in the order in which they happened."""

    number: int
    at_ms: int
    project_id: str
    # Its last record, left encoded, as most readers pass over it.
    server: bytes
