"""The kinds of value that Nova's requests carry, and the limits on them."""

import ipaddress
from datetime import UTC, datetime, timedelta
from functools import lru_cache
from typing import Annotated, Any, Literal, TypeVar
from urllib.parse import unquote

import msgspec
from msgspec import UNSET, Meta, UnsetType

from skerry.api.errors import HttpRefusal
from skerry.api.messages import Request, explained
from skerry.runtime.errors import Invalid

T = TypeVar("T")

MAX_TEXT_CHARS = 255
MAX_TAG_CHARS = 60
MAX_INTEGER = 2**31 - 1

Text = Annotated[str, Meta(max_length=MAX_TEXT_CHARS)]
Key = Annotated[str, Meta(min_length=1, max_length=MAX_TEXT_CHARS)]
Name = Annotated[
    str, Meta(min_length=1, max_length=MAX_TEXT_CHARS, pattern=r"\A[^\x00-\x1f\x7f-\x9f]*\Z")
]
Tag = Annotated[str, Meta(min_length=1, max_length=MAX_TAG_CHARS, pattern=r"\A[^,/]*\Z")]
Metadata = dict[Key, Text]
DiskConfig = Literal["AUTO", "MANUAL"]
Count = Annotated[int, Meta(ge=0, le=MAX_INTEGER)]
Milliseconds = Annotated[float, Meta(ge=0, le=MAX_INTEGER)]
# Nova takes numbers and booleans in quotes too; `number` and `flag` read them.
Numeral = int | Text
Flag = bool | Text

_EPOCH = datetime(1970, 1, 1)
_MILLISECOND, _MINUTE = timedelta(milliseconds=1), timedelta(minutes=1)
_FLAGS = dict.fromkeys(("1", "t", "true", "on", "y", "yes"), True) | dict.fromkeys(
    ("0", "f", "false", "off", "n", "no"), False
)


class Fields(msgspec.Struct, kw_only=True, forbid_unknown_fields=True):
    """Part of a request. A field that Skerry does not know is refused, never dropped."""


def convert(value: Any, shape: type[T], what: str) -> T:
    try:
        return msgspec.convert(value, shape, strict=False)
    except msgspec.ValidationError as error:
        raise Invalid(f"Invalid or unsupported {what}: {explained(error)}") from None


def query(request: Request, shape: type[T]) -> T:
    return convert(request.args, shape, "query parameter")


class _AllMetadata(Fields):
    metadata: Metadata


class _OneItem(Fields):
    meta: Metadata


def metadata_in(request: Request) -> Metadata:
    return request.json(_AllMetadata).metadata


def item_in(request: Request) -> Metadata:
    if list(item := request.json(_OneItem).meta) != [request.params["key"]]:
        raise Invalid("The body must hold exactly the one item that the path names.")
    return item


def unsupported(feature: str) -> HttpRefusal:
    return HttpRefusal(501, f"Skerry does not support {feature}. Nothing was done.")


def given(value: T | UnsetType, default: T) -> T:
    return default if value is UNSET else value


def number(value: Numeral, name: str, least: int = 0) -> int:
    if isinstance(value, str):
        value = convert(value, int, name)
    if not least <= value <= MAX_INTEGER:
        raise Invalid(f"{name} must be from {least} to {MAX_INTEGER}.")
    return value


def flag(value: Flag, name: str) -> bool:
    if isinstance(value, bool):
        return value
    try:
        return _FLAGS[value.strip().lower()]
    except KeyError:
        raise Invalid(f"{name} must be true or false, not {value!r}.") from None


def switch(value: str | None, name: str) -> bool:
    """A query parameter that is on when it is named with no value."""
    return value is not None and (value == "" or flag(value, name))


def ip_address(text: str, version: int) -> str:
    """The canonical spelling of an address. Empty text, which clears one, stays empty."""
    if not text:
        return ""
    try:
        return str(ipaddress.IPv4Address(text) if version == 4 else ipaddress.IPv6Address(text))
    except ValueError:
        raise Invalid(f"{text!r} is not an IPv{version} address.") from None


def reference(ref: Numeral) -> str:
    """The id in a flavorRef or imageRef, which may be a whole URL."""
    url, _, last = str(ref).rpartition("/")
    return unquote(last) if url else last


def parse_time_ms(text: str, name: str) -> int:
    try:
        moment = datetime.fromisoformat(text)
    except ValueError:
        raise Invalid(f"{name} must be an ISO 8601 time, such as 2027-01-31T12:00:00Z.") from None
    offset = moment.utcoffset() or timedelta()
    return (moment.replace(tzinfo=None) - _EPOCH - offset) // _MILLISECOND


def time_window_ms(
    since: str | UnsetType | None, before: str | UnsetType, shown_to_ms: int = 1
) -> tuple[int | None, int | None]:
    """The first and last millisecond that `changes-since` and `changes-before` admit.

    Both bounds are inclusive. Where times are shown cut to `shown_to_ms`, the upper bound covers
    that whole step, so that a record is always found by the time that it shows.
    """
    first = parse_time_ms(since, "changes-since") if isinstance(since, str) else None
    if before is UNSET:
        return first, None
    last = parse_time_ms(before, "changes-before")
    if first is not None and first > last:
        raise Invalid("changes-since must not be later than changes-before.")
    return first, last - last % shown_to_ms + shown_to_ms - 1


def show_time(ms: int) -> datetime:
    """Encodes as Nova's `created`: whole seconds, with a final Z."""
    return datetime.fromtimestamp(ms // 1000, UTC)


def show_exact_time(ms: int) -> str:
    """Nova's other spelling: microseconds, in UTC but with no zone."""
    minute, within_ms = divmod(ms, 60_000)
    digits = f"{100_000 + within_ms}"
    return f"{_show_minute(minute)}:{digits[1:3]}.{digits[3:]}000"


@lru_cache
def _show_minute(minute: int) -> str:
    """Most rows that are rendered have just changed."""
    return (_EPOCH + minute * _MINUTE).isoformat("T", "minutes")
