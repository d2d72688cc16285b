"""Up to 0.8.0 a site stored what its hosts' notes had told it, and what it still owed them."""

from skerry.mapper import Homes
from skerry.runtime.batches import until_full
from skerry.runtime.release import FORMAT
from skerry.store.interface import Writes

DROPPED = (
    "admin_change",
    "ended_use",
    "gone_port",
    "notes_saved",
    "recalled_delete",
    "recalled_edit",
    "survivors",
)


def drop(homes: Homes, writes: Writes) -> None:
    """Not while a replica of 0.8.0 could lead again."""
    for table in DROPPED if homes.replica.format >= FORMAT else ():
        rows = writes.scan(f"{table}\0".encode(), f"{table}\1".encode())
        for key, _ in list(until_full(rows, lambda row: len(row[0]), 1 << 16)):
            writes.delete(key)
