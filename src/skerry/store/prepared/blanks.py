"""A rehearsal's revision and time, which only the leader can know."""

from typing import Any, NoReturn


class NeedsLeader(Exception):
    """Ends a rehearsal that has come to something which a script cannot say."""


class Blank(int):
    """Its value is a mark by which its places are found. It is later than whatever it is compared
    with, and `least` is what the true number must reach for all those answers to hold."""

    least = 0

    def _reaches(self, bound: int) -> bool:
        self.least = max(self.least, bound)
        return True

    def __ge__(self, other: int) -> bool:
        return other is self or self._reaches(+other)

    def __gt__(self, other: int) -> bool:
        return other is not self and self._reaches(other + 1)

    def __lt__(self, other: int) -> bool:
        return not self >= other

    def __le__(self, other: int) -> bool:
        return not self > other

    def __eq__(self, other: object) -> bool:
        return isinstance(other, int) and not self > other

    def __ne__(self, other: object) -> bool:
        return not self == other

    def _refuse(self, *_: Any) -> NoReturn:
        raise NeedsLeader("a number that is made from a blank could not be filled in")

    __add__ = __sub__ = __mul__ = __truediv__ = __floordiv__ = __mod__ = __divmod__ = _refuse
    __radd__ = __rsub__ = __rmul__ = __rtruediv__ = __rfloordiv__ = __rmod__ = _refuse
    __and__ = __or__ = __xor__ = __rand__ = __ror__ = __rxor__ = __lshift__ = __rshift__ = _refuse
    __pos__ = __neg__ = __int__ = __float__ = __hash__ = __str__ = __format__ = _refuse


class BlankTime(Blank):
    """Unlike a revision, it is encoded in as many bytes as its true value."""


def encode_blank(value: object) -> int:
    """An `enc_hook` for a whole row or result."""
    if not isinstance(value, Blank):
        raise TypeError(f"Encoding objects of type {type(value).__name__} is unsupported")
    return int.__int__(value)


def encode_nested_blank(value: object) -> int:
    """One for bytes that may be put inside a row, where their length cannot change."""
    if type(value) is Blank:
        raise NeedsLeader("a revision inside a field")
    return encode_blank(value)
