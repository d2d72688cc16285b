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


@model("recalled_delete", home="site", key=("server_id",))
class RecalledDelete(Record, kw_only=True, frozen=True):
    """A host has told a restored site of this delete. A guest that is found later is no server.

    It also stands for a port or floating address, which no older account may then bring back.
    """

    server_id: str
