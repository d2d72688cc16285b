"""Recent changes to the tables that somebody follows.

A feed holds every change with a revision above its `floor`. A reader from further back, or from
a revision that this replica has not reached, is told to take a snapshot.
"""

from bisect import bisect_left, bisect_right
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from operator import attrgetter

from skerry.native import record_changes
from skerry.store.interface import Change

# Old changes are kept up to the first two bounds, and recent ones up to the others.
MIN_KEPT_CHANGES, MIN_KEPT_BYTES = 2048, 8 << 20
MAX_KEPT_CHANGES, MAX_KEPT_BYTES = 100_000, 128 << 20
_REVISION, _KEY, _CHANGES = attrgetter("revision"), attrgetter("key"), attrgetter("changes")

Notify = Callable[[list[Change] | None], None]


@dataclass(slots=True)
class _Feed:
    floor: int
    changes: list[Change] = field(default_factory=list)
    watchers: list[Notify] = field(default_factory=list)
    notified: int = 0
    # The keys that `changes` deletes.
    deleted: set[bytes] = field(default_factory=set)
    # A running total of their bytes: before the first, and after each.
    totals: list[int] = field(default_factory=lambda: [0])

    def start_within(self, count: int, size: int) -> int:
        """Where the latest changes begin that are at most so many, and so large in all."""
        return max(bisect_left(self.totals, self.totals[-1] - size), len(self.changes) - count)

    def start_after(self, revision: int) -> int:
        return bisect_right(self.changes, revision, key=_REVISION)


class Feeds:
    def __init__(self) -> None:
        self._feeds: dict[bytes, _Feed] = {}
        self._followed: dict[bytes, tuple[list[Change], set[bytes], list[int], int]] = {}
        # Watchers hear in the order in which their feeds began. These are places in that order.
        self._in_order: list[_Feed] = []
        self._touched: set[int] = set()
        # Takes a revision, its writes, and the values before them.
        self.record = partial(record_changes, self._touched, self._followed, Change)

    def watch(self, prefix: bytes, notify: Notify, applied: int) -> None:
        self._feed(prefix, applied).watchers.append(notify)

    def since(self, prefix: bytes, revision: int, applied: int) -> list[Change] | None:
        feed = self._feed(prefix, applied)
        if feed.floor <= revision <= applied:
            return feed.changes[feed.start_after(revision) :]
        return None

    def was_deleted(self, prefix: bytes, key: bytes, applied: int) -> bool:
        return key in (self._feeds.get(prefix) or self._feed(prefix, applied)).deleted

    def notify(self) -> None:
        places = sorted(self._touched)
        self._touched.clear()
        for feed in map(self._in_order.__getitem__, places):
            if feed.notified < len(feed.changes):
                news, feed.notified = feed.changes[feed.notified :], len(feed.changes)
                for notify in feed.watchers:
                    notify(news)

    def restart(self, revision: int) -> None:
        """A snapshot has replaced the state, and the changes that led to it are unknown."""
        feeds = list(self._feeds.values())
        for feed in feeds:
            feed.floor, feed.notified = revision, 0
            feed.changes.clear()
            feed.deleted.clear()
            del feed.totals[1:]
        for feed in feeds:
            for notify in feed.watchers:
                notify(None)

    def trim(self, keep_after: int) -> None:
        for feed in filter(_CHANGES, self._in_order):
            is_short = len(feed.changes) <= MIN_KEPT_CHANGES
            if is_short and feed.totals[-1] - feed.totals[0] <= MIN_KEPT_BYTES:
                continue
            old = min(
                feed.start_after(keep_after), feed.start_within(MIN_KEPT_CHANGES, MIN_KEPT_BYTES)
            )
            excess = feed.start_within(MAX_KEPT_CHANGES, MAX_KEPT_BYTES)
            dropped = min(max(old, excess), feed.notified)
            if dropped > 0:
                feed.floor = feed.changes[dropped - 1].revision
                feed.notified -= dropped
                if feed.deleted:
                    feed.deleted.difference_update(map(_KEY, feed.changes[:dropped]))
                del feed.changes[:dropped], feed.totals[:dropped]

    def _feed(self, prefix: bytes, applied: int) -> _Feed:
        if prefix not in self._feeds:
            self._feeds[prefix] = feed = _Feed(applied)
            self._followed[prefix] = feed.changes, feed.deleted, feed.totals, len(self._in_order)
            self._in_order.append(feed)
        return self._feeds[prefix]
