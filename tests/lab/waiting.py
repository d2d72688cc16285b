import time
from collections.abc import Callable
from typing import TypeVar

from skerry.runtime.errors import Unavailable

T = TypeVar("T")
PATIENCE_S = 90


def eventually(condition: Callable[[], T]) -> T:
    """The first true result. Unavailable counts as "not yet"."""
    deadline, seen = time.monotonic() + PATIENCE_S, None
    while time.monotonic() < deadline:
        try:
            if seen := condition():
                return seen
        except Unavailable as error:
            seen = error
        time.sleep(0.05)
    raise AssertionError(f"still {seen!r} after {PATIENCE_S} s")
