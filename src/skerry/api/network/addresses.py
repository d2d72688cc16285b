"""The filters on a port's addresses, and the patterns by which an index finds its server."""

import re
from collections.abc import Iterable
from typing import NamedTuple

from skerry.mapper.conditions import MAX_PATTERN_CHARS
from skerry.runtime.errors import Invalid

_PART_OF_AN_ADDRESS = re.compile(r"[0-9.]*")
_MAC = re.compile(r"(?:[0-9a-f]{2}:){4}([0-9a-f]{2}):([0-9a-f]{2})")


class FixedIps(NamedTuple):
    """A port must match one value of each key that is named."""

    ip_address: list[str]
    ip_address_substr: list[str]
    subnet_id: list[str]

    @classmethod
    def parse(cls, terms: list[str]) -> "FixedIps":
        wanted = cls([], [], [])
        for key, equals, value in (term.partition("=") for term in terms):
            if not equals or key not in cls._fields:
                raise Invalid(
                    f"Write fixed_ips as KEY=VALUE, with one of {', '.join(cls._fields)}."
                )
            getattr(wanted, key).append(value)
        return wanted

    def allows_address(self, address: str) -> bool:
        parts = self.ip_address_substr
        is_named = not self.ip_address or address in self.ip_address
        return is_named and (not parts or any(part in address for part in parts))

    def allows_subnet(self, subnet_id: str) -> bool:
        return not self.subnet_id or subnet_id in self.subnet_id

    @property
    def allows_none(self) -> bool:
        """As when it names only IPv6 addresses."""
        return any(texts and not _possible(texts) for texts in self[:2])

    @property
    def pattern(self) -> str | None:
        """It matches every address that is allowed, so that an index need not send the others."""
        if not (wholes := _possible(self.ip_address)):
            return _any_of(map(re.escape, _possible(self.ip_address_substr)))
        exact = _any_of(f"^{re.escape(text)}$" for text in wholes)
        # Of many, only their last numbers fit.
        lasts = "|".join(dict.fromkeys(text.rpartition(".")[2] for text in wholes))
        return exact or _any_of([rf"\.({lasts})$"])


def is_mac(text: str) -> bool:
    return bool(_MAC.fullmatch(text))


def pattern_of_macs(macs: list[str]) -> str | None:
    """A MAC address ends in the same two bytes as its server's address."""
    found = filter(None, map(_MAC.fullmatch, macs))
    return _any_of(rf"\.{int(mac[1], 16)}\.{int(mac[2], 16)}$" for mac in found)


def _any_of(patterns: Iterable[str]) -> str | None:
    pattern = "|".join(dict.fromkeys(patterns))
    return pattern if 0 < len(pattern) <= MAX_PATTERN_CHARS else None


def _possible(texts: list[str]) -> list[str]:
    return list(filter(_PART_OF_AN_ADDRESS.fullmatch, texts))
