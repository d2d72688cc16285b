"""What a site remembers of deleted servers, for clients that poll for changes."""

from skerry.mapper import Record, model
from skerry.models.fencing import Bmc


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


@model("recalled_edit", home="site", key=("server_id",))
class RecalledEdit(Record, kw_only=True, frozen=True):
    """Another host has told a restored site of this edit, before the server itself came back."""

    server_id: str
    # Its record as that left it, encoded.
    server: bytes


@model("gone_port", home="site", key=("id",))
class GonePort(Record, kw_only=True, frozen=True):
    """A port or floating address that the site no longer has.

    It is kept until hosts have saved that, and while a restored site has a host to hear.
    """

    id: str


@model("admin_change", home="site", key=("topic", "name"))
class AdminChange(Record, kw_only=True, frozen=True):
    """An operator's latest change to one thing. It outlasts a host or an aggregate."""

    # "disabled", "fenced", "bmc" or "removed" for a host, or else "aggregate" or "setting".
    topic: str
    name: str
    # The revision that first made it.
    changed_at: int
    is_set: bool = False
    reason: str | None = None
    value: float = 0.0
    bmc: Bmc | None = None


@model("survivors", home="site", key=("host",))
class Survivors(Record, kw_only=True, frozen=True):
    """The servers that the site still had after it removed that host. A restored site stores it."""

    host: str
    removed_at: int
    # Of their ids, joined.
    digests: bytes


@model("notes_saved", home="site", key=("site",))
class NotesSaved(Record, kw_only=True, frozen=True):
    """Hosts have saved the note of every change up to that revision."""

    site: str
    up_to: int
