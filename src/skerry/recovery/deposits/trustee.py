"""A site's side: it stores a region's rows, and gives them back."""

from collections.abc import Callable, Iterable, Iterator
from functools import partial
from typing import TypeVar

from msgspec import Struct

from skerry.mapper import Homes, Procedure, Reader, Transaction, replace
from skerry.models.moves import Fence
from skerry.models.recovery import Deposit, DepositedRow
from skerry.net.rpc import regions
from skerry.net.topology import group_of
from skerry.recovery.deposits.quorums import Sites
from skerry.runtime.batches import until_full
from skerry.runtime.errors import Conflict

# A lossy link between continents carries about this much in a second.
PAGE_BYTES = 64 << 10
ROWS_CLEARED_AT_ONCE = 1000
TIMEOUT_S = 3.0

T = TypeVar("T")
Row = tuple[bytes, bytes]


class Batch(Struct, frozen=True, array_like=True):
    stamp: int
    generation: int
    rows: list[tuple[bytes, bytes | None]]
    through: int = 0
    """If set, that generation is now the region's state at this revision."""
    trustees: Sites = ()
    seal: bytes = b""


class Place(Struct, frozen=True, array_like=True):
    generation: int
    through: int
    after: bytes
    # A fenced one, if not the caller's own.
    region: str = ""


# Takes the region's epoch, and shuts out all earlier leaders. One that is fenced gets no stamp.
OPEN = Procedure[int, Deposit]("deposits.open", int, Deposit)
# Also says whether rows of other generations are left, which each call clears some of.
STORE = Procedure[Batch, tuple[Deposit, bool]]("deposits.store", Batch, tuple[Deposit, bool])
LOOK = Procedure[None, Deposit]("deposits.look", None, Deposit)
READ = Procedure[Place, list[Row]]("deposits.read", Place, list[Row])


def serve_as_trustee(homes: Homes) -> None:
    homes.serve_write(OPEN, _open, regions)
    homes.serve_write(STORE, _store, regions)
    homes.serve_read(LOOK, lambda reader, _: replace(_held(reader), seal=b""), regions)
    homes.serve_read(READ, _read, regions)
    homes.before_leading(partial(_doubt_after_blackout, homes))


def _doubt_after_blackout(homes: Homes, tx: Transaction) -> None:
    """Its disks may have gone back together with the region's."""
    for held in tx.query(Deposit).all() if homes.replica.follows_blackout else ():
        if held.stamp:
            tx.put(_doubted(held_for(tx, held.region)))


def _doubted(held: Deposit) -> Deposit:
    """It may lack what it once confirmed. But it is still a state of the region, maybe the last."""
    return replace(held, trustees=(), stamp=0, sealed_for=held.trustees or held.sealed_for)


def _held(reader: Reader) -> Deposit:
    if reader.row(Fence, region := group_of(reader.peer.name)):
        raise Conflict(f"{region} was declared lost, and another region has its projects.")
    return held_for(reader, region)


def held_for(reader: Reader, region: str) -> Deposit:
    held = reader.get(Deposit, region) or Deposit(region=region)
    return (
        held if held.revision > reader.restored_at else replace(_doubted(held), was_restored=True)
    )


def deposited(reader: Reader, region: str) -> Reader:
    """That region's tables as this site has them, without their indexes. A seal covers no part."""
    return Reader(_Copy(reader, held_for(reader, region)), reader.peer)


class _Copy:
    def __init__(self, reader: Reader, head: Deposit) -> None:
        self._rows = reader.query(DepositedRow).where(
            region=head.region, generation=head.generation
        )
        self.revision, self.restored_at = head.through, head.epoch

    def get(self, key: bytes, /) -> bytes | None:
        row = self._rows.where(key=key).first()
        return row.body if row else None

    def scan(self, start: bytes, end: bytes, reverse: bool = False) -> Iterator[Row]:
        rows = self._rows.where(key__gte=start, key__lt=end).order_by("-" * reverse + "key")
        return ((row.key, row.body) for row in rows)


def _open(tx: Transaction, epoch: int) -> Deposit:
    if epoch < (held := _held(tx)).fence:
        return replace(held, stamp=0)
    return tx.put(replace(held, fence=epoch, stamp=tx.random.getrandbits(62) + 1))


def _store(tx: Transaction, batch: Batch) -> tuple[Deposit, bool]:
    held = _held(tx)
    if not held.stamp or batch.stamp != held.stamp:
        raise Conflict("Another leader has opened this deposit, or its site may have gone back.")
    for key, body in batch.rows:
        row = DepositedRow(region=held.region, generation=batch.generation, key=key, body=b"")
        if body is None:
            tx.delete(row)
        else:
            tx.put(replace(row, body=body))
    if batch.through:
        held = replace(held, generation=batch.generation, epoch=held.fence, through=batch.through)
        held = replace(
            held, trustees=batch.trustees, seal=batch.seal, sealed_for=(), was_restored=False
        )
    rows = tx.query(DepositedRow).where(region=held.region).limit(ROWS_CLEARED_AT_ONCE)
    unused = rows.where(generation__lt=held.generation).all()
    unused = unused or rows.where(generation__gt=batch.generation).all()
    for row in unused:
        tx.delete(row)
    return replace(tx.put(held), seal=b""), len(unused) == ROWS_CLEARED_AT_ONCE


def _read(reader: Reader, place: Place) -> list[Row]:
    held = held_for(reader, place.region) if reader.row(Fence, place.region) else _held(reader)
    if (held.generation, held.through) != (place.generation, place.through):
        raise Conflict("The deposit has changed while it was being read.")
    rows = reader.query(DepositedRow).where(
        region=held.region, generation=held.generation, key__gt=place.after
    )
    return first_page(((row.key, row.body) for row in rows), size_of)


def first_page(items: Iterable[T], measure: Callable[[T], int], pages: int = 1) -> list[T]:
    return list(until_full(items, measure, pages * PAGE_BYTES))


def size_of(row: tuple[bytes, bytes | None]) -> int:
    return len(row[0]) + len(row[1] or b"")
