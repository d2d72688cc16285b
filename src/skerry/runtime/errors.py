"""Errors that keep "refused" and "unknown" apart, and cross the network intact."""

import os
import re
import socket
import ssl
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import msgspec

# Every release refuses an unknown procedure in these words.
OTHER_VERSION = "it runs another version of Skerry"
_NO_EFFECT = re.compile(
    r"(?:[.:;]|,? so|,? and)? ?\b[Nn]othing was (?:done|changed|created|stored|revoked|restarted)"
)


class SkerryError(Exception):
    def __init__(self, message: str, **details: Any) -> None:
        super().__init__(message)
        self.message = message
        self.details = details


class OutcomeUnknown(SkerryError):
    """The request may have taken effect, or may still."""

    def __init__(self, message: str, **details: Any) -> None:
        """It may quote the refusal of one step, whose promise is not true of the whole request."""
        super().__init__(_NO_EFFECT.sub("", message), **details)


class Refused(SkerryError):
    """Nothing was done, and nothing will be."""


class Invalid(Refused):
    pass


class Unauthenticated(Refused):
    pass


class Forbidden(Refused):
    pass


class OverQuota(Refused):
    pass


class NotFound(Refused):
    pass


class Conflict(Refused):
    pass


class NoCapacity(Refused):
    pass


class TooLarge(Refused):
    pass


class Overloaded(Refused):
    pass


class Unavailable(Refused):
    """Whoever decides cannot be reached."""


class Elsewhere(Unavailable):
    """This member cannot serve the request now; another, `hint` if known, may."""

    def __init__(self, message: str, hint: str | None = None, **details: Any) -> None:
        super().__init__(message, hint=hint, **details)
        self.hint = hint


_KNOWN: list[type[SkerryError]] = [OutcomeUnknown, Refused, Elsewhere, *Refused.__subclasses__()]
_KINDS = {kind.__name__: kind for kind in _KNOWN}


class PackedError(msgspec.Struct, array_like=True, frozen=True):
    """An error as it is sent or stored. A subclass travels as its nearest kind from this file."""

    kind: str
    message: str
    details: dict[str, Any]

    @classmethod
    def of(cls, error: SkerryError) -> "PackedError":
        kinds = (k.__name__ for k in type(error).__mro__ if _KINDS.get(k.__name__) is k)
        return cls(next(kinds, "OutcomeUnknown"), error.message, error.details)

    def unpack(self) -> SkerryError:
        details = {name: value for name, value in self.details.items() if name != "message"}
        return _KINDS.get(self.kind, OutcomeUnknown)(self.message, **details)


@contextmanager
def unless_older() -> Iterator[None]:
    """What follows the block is for a peer whose release lacks the call that it makes."""
    try:
        yield
    except SkerryError as error:
        if OTHER_VERSION not in error.message:
            raise


def cause_of(error: OSError) -> str:
    """In words for an operator, without Python's numbers and source lines."""
    if isinstance(error, ssl.SSLError):
        reason = getattr(error, "reason", None) or "the connection ended"
        return f"TLS failed: {reason.replace('_', ' ').lower()}"
    if error.errno and not isinstance(error, socket.gaierror):
        return os.strerror(error.errno)
    return error.strerror or str(error) or "no answer"
