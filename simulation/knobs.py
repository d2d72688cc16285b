"""Shrinks the product's limits, so that a run of seconds meets what production meets in days."""

import importlib
import random
from collections.abc import Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager
from types import ModuleType
from unittest.mock import patch

from skerry.mapper import replace
from skerry.recovery.deposits.trustee import _doubted

SMALL_VALUES: dict[str, tuple[float, ...]] = {
    "store.compaction.MIN_LOG_FILE_BYTES": (600, 3000),
    "store.compaction.FLOOD_GROWTH": (1,),
    "store.compaction.KEPT_ENTRIES": (0, 2, 8),
    "store.compaction.TRIM_EVERY_S": (0.05, 0.5),
    "store.snapshot.CHUNK_BYTES": (300, 4000),
    "store.log.MAX_BATCH_BYTES": (1, 500),
    "store.leadership.MAX_LAZY_ENTRIES": (2,),
    "store.leadership.MAX_UNACKNOWLEDGED_BYTES": (1000,),
    "store.feeds.MIN_KEPT_CHANGES": (0, 4),
    "store.outcomes.GENERATION_S": (0.3, 2.0),
    "store.files.MIN_ZEROS_AHEAD_BYTES": (64,),
    "archive.stream.PIECE_BYTES": (2000,),
    "archive.stream.MIN_LOG_BYTES": (5000,),
    "archive.stream.LOG_TO_STATE": (0.2,),
    "listing.polling.arrivals.MAX_MARKS": (8,),
    "listing.copies.index.MAX_GRAVE_BYTES": (3000,),
    "listing.streams.transfers.PART_BYTES": (600,),
    "listing.streams.publisher.MAX_PUSH_BYTES": (1500,),
    "listing.endpoint.reuse.BUSY_PAGES_PER_S": (0,),
    "listing.copies.shelf.MAX_BLOCK_ROWS": (4,),
    "directory.log.MAX_BATCH_ENTRIES": (2,),
    "runtime.batches.BATCH_BYTES": (1, 1500),
    "net.mesh.MAX_PEERS": (0,),
    "directory.trimming.ROUND_S": (0.5, 3.0),
    "recovery.deposits.trustee.PAGE_BYTES": (3000,),
    "recovery.deposits.service.REVIEW_EVERY_S": (0.5, 3.0),
    "store.forwarding.UNPACED_BURST": (0, 1),
    "store.forwarding.PACE_S": (0.02,),
    "net.datagrams.MAX_DATAGRAM_BYTES": (0, 250),
    "directory.beat.ONE_ROW": (1,),
    "directory.beat.QUESTIONS_KEPT": (2,),
}
SHARE_WITH_LOST_DEPOSITS = 0.3


def _place(path: str) -> tuple[ModuleType, str]:
    module, _, name = f"skerry.{path}".rpartition(".")
    return importlib.import_module(module), name


_SHIPPED_BYTES = {path: getattr(*_place(path)) for path in SMALL_VALUES if path.endswith("_BYTES")}


def is_shrunk(path: str) -> bool:
    return getattr(*_place(path)) in SMALL_VALUES[path]


@contextmanager
def shipped_sizes() -> Iterator[None]:
    """For a run with the largest records, whose point is to meet the real limits on bytes."""
    with ExitStack() as patches:
        for path, value in _SHIPPED_BYTES.items():
            patches.enter_context(patch.object(*_place(path), value))
        yield


def deposits_lost(were_restored: bool = False) -> AbstractContextManager[object]:
    """A region that goes back finds no copy that counts: its trustees lost power or went back."""
    module, name = _place("recovery.deposits.taking_back.if_sealed")
    if_sealed = getattr(module, name)
    return patch.object(
        module,
        name,
        lambda *shown: replace(_doubted(if_sealed(*shown)), was_restored=were_restored),
    )


@contextmanager
def shrunk_limits(chance: random.Random, but: tuple[str, ...]) -> Iterator[None]:
    """A quarter of all seeds keep every limit as it is shipped."""
    share = chance.choice((0.0, 0.5, 0.8, 1.0))
    with ExitStack() as patches:
        for path, values in SMALL_VALUES.items():
            if chance.random() < share and path not in but:
                patches.enter_context(patch.object(*_place(path), chance.choice(values)))
        if chance.random() < SHARE_WITH_LOST_DEPOSITS:
            patches.enter_context(deposits_lost(were_restored=chance.random() < 0.5))
        yield
