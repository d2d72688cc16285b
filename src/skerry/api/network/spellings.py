"""What the text of a filter means. It takes every spelling that a body takes for that field."""

from collections.abc import Callable
from datetime import UTC, datetime
from functools import lru_cache, partial
from ipaddress import ip_network

import msgspec

from skerry.models.filters import Direction
from skerry.networks import rules
from skerry.runtime.errors import Invalid

_SWITCHES = (
    *("admin_state_up", "enable_dhcp", "port_security_enabled"),
    *("router:external", "shared", "stateful"),
)
_NUMBERS = ("ip_version", "mtu", "port_range_min", "port_range_max")


def _time(text: str) -> datetime:
    time = datetime.fromisoformat(text)
    return time if time.tzinfo else time.replace(tzinfo=UTC)


_PARSERS: dict[str, Callable[[str], object]] = {
    **dict.fromkeys(_SWITCHES, partial(msgspec.convert, type=bool, strict=False)),
    **dict.fromkeys(_NUMBERS, partial(msgspec.convert, type=int, strict=False)),
    **dict.fromkeys(("cidr", "remote_ip_prefix"), partial(ip_network, strict=False)),
    **dict.fromkeys(("created_at", "updated_at"), _time),
    "direction": partial(msgspec.convert, type=Direction),
    "ethertype": lambda text: ("ipv4", "ipv6").index(text.lower()),
    "protocol": rules.number_of,
    "status": str.upper,
}


def meaning_of(field: str, value: object) -> object:
    """Equal for a filter's text and a row's value if they match. It refuses text that is bad."""
    return _parsed(field, str(value)) if field in _PARSERS else str(value)


@lru_cache(maxsize=4096)
def _parsed(field: str, text: str) -> object:
    """Stock clients spell a null as None, and a body's empty prefix is one too."""
    if text == "None" or (field, text) == ("remote_ip_prefix", ""):
        return None
    try:
        return _PARSERS[field](text)
    except (ValueError, msgspec.ValidationError):
        raise Invalid(f"{text[:60]!r} is no value of {field}.") from None
