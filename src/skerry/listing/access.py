"""Who may ask for a listing, and for what. The endpoint checks, and so does whoever it asks."""

from operator import attrgetter

from msgspec.structs import replace

from skerry.directory import Caller
from skerry.listing.copies.filters import Filters
from skerry.listing.query import MAX_PAGE_ROWS, ListQuery
from skerry.net.channel import encode
from skerry.runtime.errors import Invalid

MAX_QUERY_BYTES = 32 << 10

_NO_FILTER = ListQuery.indexed_by, "updated_at__gte"
_filters_in = attrgetter(*(n for n in ListQuery.condition_names() if n not in _NO_FILTER))
_EVERYTHING = ListQuery(project_id=None)
_NONE_SET, _NO_FILTERS = _filters_in(_EVERYTHING), Filters(_EVERYTHING)


def require_reader(caller: Caller, project_id: str | None) -> None:
    if project_id is None:
        caller.require("admin")
    else:
        caller.require("reader", project_id)


def check_query(query: ListQuery) -> Filters:
    """The time of a poll is left to `polls.News`."""
    try:
        size = len(encode(query))
    except (UnicodeEncodeError, OverflowError):
        raise Invalid("A filter holds invalid Unicode, or a number that is too large.") from None
    if size > MAX_QUERY_BYTES:
        raise Invalid(f"The filters take {size} bytes, and the limit is {MAX_QUERY_BYTES}.")
    if query.project_id == "":
        raise Invalid("A listing needs a project. Use a token that is scoped to one.")
    if not 1 <= query.limit <= MAX_PAGE_ROWS:
        raise Invalid(f"A page holds from 1 to {MAX_PAGE_ROWS} servers, not {query.limit}.")
    if not (query.is_by_id or query.has_known_order()):
        raise Invalid(f"Servers sort by any of {', '.join(query.sort_keys)}, each at most once.")
    if _filters_in(query) == _NONE_SET:
        return _NO_FILTERS
    return Filters(replace(query, updated_at__gte=None))
