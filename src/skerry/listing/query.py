"""What the index answers of a query for servers, and in which forms."""

from collections.abc import Callable, Mapping
from typing import ClassVar, NamedTuple

import msgspec
from msgspec import field

from skerry.mapper.ages import BOUND_MS as BOUND_MS
from skerry.mapper.ages import Age
from skerry.mapper.ages import Freshness as Freshness
from skerry.mapper.selection import MAX_PAGE_ROWS as MAX_PAGE_ROWS
from skerry.mapper.selection import Selection
from skerry.models.servers import Server

# In an index's rendering, the text between two of these stands for its SHA-224. JSON escapes it.
TO_HASH = b"\x02"


class ListQuery(Selection, frozen=True, kw_only=True, omit_defaults=True):
    """Conditions see an unavailable site's last known values. `name=` is the name on the wire."""

    kind: ClassVar = Server
    indexed_by: ClassVar = "project_id"
    sort_keys: ClassVar = (
        *("created_at", "updated_at", "name", "id", "site", "host", "vm_state"),
        "status",
    )
    # An index finds these fields' values without reading the other rows.
    looked_up: ClassVar = ("group_id", "port_status")

    # None lists every project, which only an admin may.
    project_id: str | None
    site: str | None = None
    host: str | None = None
    user_id: str | None = None
    image_id: str | None = None
    key_name: str | None = None
    reservation_id: str | None = None
    locked: bool | None = None
    flavor__id: str | None = field(default=None, name="flavor_id")
    group_id: str | None = field(default=None, name="server_group_id")
    name__matches: str | None = field(default=None, name="name")
    addresses__any_matches: str | None = field(default=None, name="ip")
    status__in: tuple[str, ...] = field(default=(), name="statuses")
    tags__has_all: tuple[str, ...] = field(default=(), name="tags")
    tags__has_any: tuple[str, ...] = field(default=(), name="tags_any")
    tags__lacks_any: tuple[str, ...] = field(default=(), name="not_tags")
    tags__lacks_all: tuple[str, ...] = field(default=(), name="not_tags_any")
    updated_at__gte: int | None = field(default=None, name="changes_since_ms")
    updated_at__lte: int | None = field(default=None, name="changes_before_ms")
    group_id__in: tuple[str, ...] = ()
    port_status__in: tuple[str, ...] = ()
    name__contains: str | None = None

    @property
    def project(self) -> bytes:
        """As an index knows it."""
        return (self.project_id or "").encode()

    @property
    def is_search(self) -> bool:
        return bool(self.name__matches or self.name__contains or self.addresses__any_matches)

    @property
    def is_by_change(self) -> bool:
        return self.updated_at__gte is not None or self.updated_at__lte is not None


class Rendered(msgspec.Struct, array_like=True, gc=False):
    """A server as the API shows it: one line of JSON that begins with its id."""

    id: str
    text: bytes


class Showing(NamedTuple):
    """What the caller will do with a page."""

    # It can use rows that an index has rendered in this style.
    style: str = ""
    # It reads ages and the names of silent sites, so it can be given a page that may lack rows.
    # Otherwise a row's age is only an upper bound that all available sites share.
    wants_row_ages: bool = False
    # By name, for a busy endpoint to render its own rows once.
    styles: Mapping[str, Callable[[Server], bytes]] = {}


AS_STORED = Showing()


class Listed(msgspec.Struct, gc=False):
    """A server as it was at most `age` ago. The API shows an unavailable one as UNKNOWN."""

    server: Server
    age: Age
    is_unavailable: bool


class SiteSummary(msgspec.Struct, frozen=True, array_like=True):
    """One site as the index sees it. `age_ms` is None if it has never heard of the site."""

    site: str
    age_ms: int | None
    servers: int
    # The status of each host that is not up, by its name. None if that is not known.
    hosts: dict[str, str] | None = None
