"""A plan is stored and sent in pieces, so that an edit costs only the few that it has changed.

Where a piece ends depends on its own entries, and it is named by its content. So any two versions
of a plan share nearly all their pieces, whatever restores or cuts lie between them, and whoever
holds some can ask for the rest a parcel at a time. Nothing here does any I/O
(journal/design/plans-in-pieces.md).
"""

import hashlib
from collections.abc import Callable, Iterable, Iterator
from zlib import crc32

import msgspec
import zstandard
from msgspec.structs import replace

from skerry.models.plans import AnyItem, MovedPort, PackedId, Plan
from skerry.runtime.batches import until_full

NAME_BYTES = 12
USUAL_ENTRIES, LARGEST_PIECE_BYTES = 16, 16 << 10
# Half a second of the slowest link.
PARCEL_BYTES = 32 << 10


class _Piece(msgspec.Struct):
    items: list[AnyItem] = []
    moved: list[MovedPort] = []
    deleted: list[PackedId] = []


_encode, _decode = msgspec.msgpack.encode, msgspec.msgpack.Decoder(_Piece).decode


class Parcel(msgspec.Struct, frozen=True, array_like=True):
    # Of all the plan's pieces, in their order.
    names: bytes
    # Some that the asker lacked, packed.
    packed: list[bytes]


class Pieces:
    """Those of one plan, and any that have come since."""

    def __init__(self, plan: Plan | None = None) -> None:
        self._bodies = {_name_of(body): body for body in _cut(plan or Plan())}

    @property
    def names(self) -> bytes:
        return b"".join(self._bodies)

    def packed(self, name: bytes) -> bytes:
        return zstandard.compress(self._bodies[name], 1)

    def parcel_for(self, held: bytes, most_bytes: int | None = PARCEL_BYTES) -> Parcel:
        lacked = map(self.packed, self._lacked_by(held))
        return Parcel(
            self.names, list(until_full(lacked, len, most_bytes) if most_bytes else lacked)
        )

    def fit_a_parcel(self, held: bytes) -> bool:
        return len(self.parcel_for(held).packed) == len(self._lacked_by(held))

    def _lacked_by(self, held: bytes) -> list[bytes]:
        known = set(each_name(held))
        return [name for name in self._bodies if name not in known]

    def take(self, head: Plan, parcel: Parcel | None) -> Plan | None:
        """None until it has every piece. A region of 0.7.0 sends no parcel, but the whole."""
        if parcel is None:
            return head
        known = self._bodies | {_name_of(b): b for b in map(zstandard.decompress, parcel.packed)}
        self._bodies = {name: known[name] for name in each_name(parcel.names) if name in known}
        return _joined(head, self._bodies.values()) if self.names == parcel.names else None


def head_of(plan: Plan) -> Plan:
    """What is in none of its pieces."""
    return replace(plan, items={}, moved={}, deleted=())


def unpacked(head: Plan, names: bytes, packed: Callable[[bytes], bytes]) -> Plan:
    return _joined(head, (zstandard.decompress(packed(name)) for name in each_name(names)))


def each_name(names: bytes) -> list[bytes]:
    return [names[at : at + NAME_BYTES] for at in range(0, len(names), NAME_BYTES)]


def _cut(plan: Plan) -> Iterator[bytes]:
    # A project's ids are drawn to share its slot, which is their CRC-32, so that one cuts badly.
    spread = _spread if plan.is_cut_evenly else crc32
    yield from _cut_field("items", plan.items.items(), spread)
    yield from _cut_field("moved", plan.moved.items(), spread)
    yield from _cut_field("deleted", ((each.hex(), each) for each in plan.deleted), spread)


def _spread(key: bytes) -> int:
    return hashlib.sha256(key).digest()[0]


def _cut_field(
    field: str, entries: Iterable[tuple[str, object]], spread: Callable[[bytes], int]
) -> Iterator[bytes]:
    piece, size = list[msgspec.Raw](), 0
    for key, entry in entries:
        piece.append(msgspec.Raw(encoded := _encode(entry)))
        size += len(encoded)
        if spread(key.encode()) % USUAL_ENTRIES == 0 or size > LARGEST_PIECE_BYTES:
            yield _encode({field: piece})
            piece, size = [], 0
    if piece:
        yield _encode({field: piece})


def _joined(head: Plan, bodies: Iterable[bytes]) -> Plan:
    pieces = list(map(_decode, bodies))
    return replace(
        head,
        items={item.id: item for piece in pieces for item in piece.items},
        moved={move.port.id: move for piece in pieces for move in piece.moved},
        deleted=tuple(port_id for piece in pieces for port_id in piece.deleted),
    )


def _name_of(body: bytes) -> bytes:
    return hashlib.sha256(body).digest()[:NAME_BYTES]
