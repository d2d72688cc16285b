"""Cutting work into batches by its bytes.

Records differ a thousandfold in size, so no count keeps a batch within a frame or a log entry. A
batch that does not fit fails again whenever it is tried, and holds up all the work behind it.
"""

from collections.abc import Callable, Iterable, Iterator
from typing import TypeVar

T = TypeVar("T")

# This and the largest single item must fit in a transaction (8 MiB) and in a frame (16 MiB).
BATCH_BYTES = 2 << 20


def until_full(
    items: Iterable[T], size_of: Callable[[T], int], most_bytes: int | None = None
) -> Iterator[T]:
    """The first items, up to and with the one that fills the batch. So there is always progress.

    An item is measured once the caller is done with it, and none is drawn that is not yielded.
    """
    room = BATCH_BYTES if most_bytes is None else most_bytes
    for item in items:
        yield item
        room -= size_of(item)
        if room <= 0:
            return
