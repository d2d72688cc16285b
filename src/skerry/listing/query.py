"""What a listing asks for, and what it answers."""

from collections.abc import Callable, Mapping, Sequence
from typing import Generic, Literal, NamedTuple, TypeVar

import msgspec

from skerry.models.servers import Server

# No result is older than this, except for the sites that it names as unavailable.
BOUND_MS = 5000
MAX_PAGE_ROWS = 1000

SortKey = Literal["created_at", "updated_at", "name", "id", "site", "host", "status"]


class ListQuery(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """Every filter that is set must hold. Filters see an unavailable site's last known values."""

    # None lists every project, which only an admin may.
    project_id: str | None
    site: str | None = None
    # RE2 patterns, searched for anywhere in the value.
    name: str | None = None
    ip: str | None = None
    statuses: tuple[str, ...] = ()
    flavor_id: str | None = None
    image_id: str | None = None
    host: str | None = None
    user_id: str | None = None
    reservation_id: str | None = None
    key_name: str | None = None
    server_group_id: str | None = None
    locked: bool | None = None
    tags: tuple[str, ...] = ()
    tags_any: tuple[str, ...] = ()
    not_tags: tuple[str, ...] = ()
    not_tags_any: tuple[str, ...] = ()
    changes_since_ms: int | None = None
    changes_before_ms: int | None = None
    # With either of those two, list deleted servers too.
    with_deleted: bool = False
    sort: SortKey = "created_at"
    descending: bool = True
    limit: int = MAX_PAGE_ROWS
    # An earlier page's `next_marker`, or the id of its last server.
    marker: str | None = None
    # Raise Unavailable rather than answer without a site.
    complete: bool = False

    @property
    def is_by_change(self) -> bool:
        return self.changes_since_ms is not None or self.changes_before_ms is not None


class Rendered(msgspec.Struct, array_like=True, gc=False):
    """A server as the API shows it. Only the API reads `text`."""

    id: str
    text: bytes


class Showing(NamedTuple):
    """What the caller will do with a page."""

    # It can use rows that an index has rendered in this style.
    style: str = ""
    # Otherwise a row's age is only an upper bound that all available sites share.
    wants_row_ages: bool = False
    # By name, for a busy endpoint to render its own rows once.
    styles: Mapping[str, Callable[[Server], bytes]] = {}


class Listed(msgspec.Struct, gc=False):
    """A server as it was at most `age_ms` ago. The API shows an unavailable one as UNKNOWN."""

    server: Server
    age_ms: int
    is_unavailable: bool


class Freshness(msgspec.Struct, frozen=True):
    """Every change acknowledged more than `age_ms` ago is reflected, except at the sites named."""

    age_ms: int = 0
    bound_ms: int = BOUND_MS
    unavailable_sites: tuple[str, ...] = ()


def exact_age(_server_id: str) -> tuple[int, bool]:
    return 0, False


Item = TypeVar("Item", covariant=True, bound=Server | Rendered)


class Page(msgspec.Struct, Generic[Item], frozen=True):
    servers: Sequence[Item]
    freshness: Freshness
    # Set on every full page, as in Nova, so the page after it may be empty.
    next_marker: str | None
    # From the id of a server on the page to its age, and whether its site is unavailable.
    age_of: Callable[[str], tuple[int, bool]] = exact_age
    # Some site's rows were not current even when contact ended, so any server may be there.
    is_blind: bool = False


class SiteSummary(msgspec.Struct, frozen=True, array_like=True):
    """One site as the index sees it. `age_ms` is None if it has never heard of the site."""

    site: str
    age_ms: int | None
    servers: int
