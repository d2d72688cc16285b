"""A region's leader keeps one trustee's copy level with its own tables."""

import asyncio
from collections.abc import Callable, Sequence
from itertools import groupby
from operator import attrgetter

import msgspec

from skerry.mapper import Homes, Record
from skerry.mapper.homes import StoredChange
from skerry.models.recovery import Deposit
from skerry.recovery.deposits import trustee
from skerry.recovery.deposits.quorums import Sites
from skerry.recovery.deposits.seals import Digest, seal, sealed_digest
from skerry.recovery.deposits.trustee import (
    OPEN,
    STORE,
    TIMEOUT_S,
    Batch,
    first_page,
    size_of,
)
from skerry.runtime.backoff import Backoff
from skerry.runtime.errors import SkerryError, Unavailable

FIRST_RETRY_S, LAST_RETRY_S = 0.05, 1.0
MOST_PAGES, PROMPT_S = 4, 0.5
"""A link that answers so soon is sent more at once. That holds a trustee's loop for some 10 ms."""
NO_REVISION = -1
_REVISION = attrgetter("revision")


class Sender:
    def __init__(
        self,
        homes: Homes,
        kinds: Sequence[type[Record]],
        site: str,
        trustees: Sites,
        on_news: Callable[[], None],
        may_count: Callable[[], bool],
    ) -> None:
        self._homes, self._kinds, self._site, self._on_news = homes, kinds, site, on_news
        self._trustees, self._may_count, self._has_ended = trustees, may_count, False
        self._held = Deposit(region=homes.group)
        # What the next seal builds on. None of it rests on the trustee's word.
        self._digest, self._epoch, self._counts = Digest(), 0, False
        self._sealed_as, self._pages = b"", 1
        self._woken, self._must_write = asyncio.Event(), False
        self._backoff = Backoff(homes.runtime.random, FIRST_RETRY_S, LAST_RETRY_S)
        # The sealed copy there has every change up to this revision, and so will any later one.
        self.stored = 0
        # It has heard that the set has ended.
        self.has_left = False
        self.failures = 0
        # Somebody has waited in vain for it, and it has not answered since.
        self.is_late = False
        # A revision of this region that the trustee has seen, and that this history never had.
        self.lost_revision = 0

    def wake(self) -> None:
        self._woken.set()

    def may_yet_store(self, revision: int) -> bool:
        return self.stored < revision and not (self.failures or self.is_late)

    def end(self) -> None:
        self._has_ended = True
        self.wake()

    @property
    def _named(self) -> Sites:
        return self._trustees if self._may_count() and not self._has_ended else ()

    def compare(self, found: Deposit) -> None:
        """A site that may have gone back doubts its copy, which must be sealed again."""
        if found.stamp != self._held.stamp:
            self._must_write = True
        if self._must_write or self._is_seal_old():
            self.wake()

    def _is_seal_old(self) -> bool:
        """An earlier certificate's authority may be about to end."""
        return self._sealed_as != self._homes.rpc.network.credential

    async def run(self) -> None:
        while True:
            try:
                await self._follow(*await self._open())
            except SkerryError:
                self.failures += 1
                self._on_news()
                await self._backoff.pause()

    async def _open(self) -> tuple[int, int]:
        """A generation there, and the revision from which the changes make it exact."""
        homes, epoch = self._homes, self._homes.local.restored_at
        self._held = held = await homes.write(self._site, OPEN, epoch, TIMEOUT_S)
        # Or a deposed leader could replace the copy with an older one.
        await homes.write_now(lambda _: None)
        revision = homes.local.revision
        if not held.stamp or held.through > revision:
            self.lost_revision = max(held.fence, held.through)
            raise Unavailable(f"{self._site} has seen a later state of {homes.group}.")
        digest = sealed_digest(homes.rpc.network, homes.group, held)
        self._epoch = epoch
        self._counts = bool(digest) and held.trustees == self._trustees and self._may_count()
        if digest and held.epoch == epoch and self._changes(held.through) is not None:
            self._digest = digest
            return held.generation, held.through
        self._digest, view = Digest(), homes.replica.view.frozen()
        for kind in self._kinds:
            start = kind.schema.primary.prefix
            end = start[:-1] + b"\1"
            while page := first_page(view.scan(start, end), size_of, self._pages):
                self._digest = self._digest.after(page)
                await self._write(Batch(held.stamp, held.revision, [*page]))
                start = page[-1][0] + b"\0"
        if self._changes(revision) is None:
            # It must be filled again. Until then, let it show as much as it has now.
            await self._write(self._sealed_batch(held.revision, [], revision))
        return held.revision, revision

    async def _follow(self, generation: int, since: int) -> None:
        """Returns if the changes that it needs are no longer kept."""
        while (changes := self._changes(since)) is not None:
            self._woken.clear()
            held, some = self._held, _first_transactions(changes, self._pages)
            is_level = len(some) == len(changes)
            since = self._homes.local.revision if is_level else some[-1].revision
            is_told = (held.generation, held.trustees) == (generation, self._named)
            if some or self._must_write or not is_told or self._is_seal_old():
                self._counts = bool(self._named) if is_level else self._counts
                await self._write(self._sealed_batch(generation, some, since))
            else:
                self._note(level_at=since)
                await self._woken.wait()

    def _sealed_batch(self, generation: int, changes: list[StoredChange], through: int) -> Batch:
        rows = list({change.key: change.after for change in changes}.items())
        replaced = {change.key: change.before for change in reversed(changes)}
        network, named = self._homes.rpc.network, self._trustees if self._counts else ()
        self._digest = digest = self._digest.after(rows, replaced.items())
        self._sealed_as = network.credential
        head = Deposit(region=self._homes.group, trustees=named, epoch=self._epoch, through=through)
        return Batch(
            self._held.stamp, generation, rows, through, named, seal(network, head, digest)
        )

    def _changes(self, since: int) -> list[StoredChange] | None:
        feeds = [self._homes.stored_changes(kind, since) for kind in self._kinds]
        changes = (change for feed in feeds for change in feed or ())
        return None if None in feeds else sorted(changes, key=_REVISION)

    async def _write(self, batch: Batch) -> None:
        # A full page has three times as long, or on a thin link it could be sent again for ever.
        timeout_s = TIMEOUT_S * (
            1 + 2 * min(len(msgspec.msgpack.encode(batch)) / trustee.PAGE_BYTES, 1)
        )
        now, pages, self._pages = self._homes.runtime.clock.monotonic, self._pages, 1
        prompt_until = now() + PROMPT_S
        self._held, self._must_write = await self._homes.write(self._site, STORE, batch, timeout_s)
        if now() < prompt_until and sum(map(size_of, batch.rows)) >= pages * trustee.PAGE_BYTES / 2:
            self._pages = min(2 * pages, MOST_PAGES)
        self._note()

    def _note(self, level_at: int = 0) -> None:
        self.stored = max(self.stored, self._held.through, level_at)
        self.has_left = self._has_ended and self._held.trustees != self._trustees
        self.failures, self.is_late = 0, False
        self._backoff.reset()
        self._on_news()


def _first_transactions(changes: list[StoredChange], pages: int) -> list[StoredChange]:
    """Whole ones, so that a copy is always a state that the region was in."""
    transactions = (list(group) for _, group in groupby(changes, _REVISION))
    seen = set[bytes]()

    def new_bytes(transaction: list[StoredChange]) -> int:
        """Only a row's last version is sent."""
        size = sum(size_of((c.key, c.after)) for c in transaction if c.key not in seen)
        seen.update(change.key for change in transaction)
        return size

    some = first_page(transactions, new_bytes, pages)
    return [change for transaction in some for change in transaction]


async def clear_copy(homes: Homes, site: str) -> None:
    """At a site that is no longer a trustee."""
    held = await homes.write(site, OPEN, homes.local.restored_at, TIMEOUT_S)
    empty, has_rows = Batch(held.stamp, held.revision, [], through=NO_REVISION, trustees=()), True
    while has_rows:
        _, has_rows = await homes.write(site, STORE, empty, TIMEOUT_S)
