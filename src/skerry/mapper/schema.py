"""Models: their fields, key, indexes and relations, and their stored form.

A row is a MessagePack array in field order. A later version may only append fields with defaults;
a version that does not know them carries them through a rewrite.
"""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from operator import attrgetter
from typing import Any, ClassVar, Literal, TypeVar

import msgspec

from skerry.mapper.keys import KeyPart, pack
from skerry.native import Table

Home = Literal["site", "region", "any"]


class Record(msgspec.Struct, frozen=True, array_like=True, gc=False, kw_only=True):
    """`revision` is the store revision that last wrote the record."""

    schema: ClassVar["Schema"]
    _table: ClassVar[Table]
    revision: int = 0


R = TypeVar("R", bound=Record)

_encoder = msgspec.msgpack.Encoder()
encode_record: Callable[[Record], bytes] = _encoder.encode
_decode_fields = msgspec.msgpack.Decoder(list[msgspec.Raw]).decode


def decode_record(kind: type[R], row: bytes) -> R:
    record: R = kind.schema.decode(row)
    return record


def carried_over(row: bytes, old_row: bytes) -> bytes:
    """The row, with any later fields of the old one that its writer did not know."""
    fields = _decode_fields(row)
    return msgspec.msgpack.encode(fields + _decode_fields(old_row)[len(fields) :])


def with_revision(row: bytes, revision: int) -> bytes:
    return msgspec.msgpack.encode([revision, *_decode_fields(row)[1:]])


@dataclass(frozen=True)
class Index:
    """An order of a model's rows. `fields` ends with whatever it takes to make entries unique."""

    name: str
    prefix: bytes
    fields: tuple[str, ...]
    unique: bool
    values: Callable[[Record], tuple[Any, ...]]

    def entry(self, values: tuple[KeyPart | None, ...]) -> bytes | None:
        """A row with None in an indexed field has no entry."""
        return None if None in values else self.prefix + pack(values)  # type: ignore[arg-type]


@dataclass(frozen=True)
class Schema:
    name: str
    home: Home
    fields: tuple[str, ...]
    optional: frozenset[str]
    primary: Index
    indexes: tuple[Index, ...]
    relations: Mapping[str, type[Record]]
    decode: Callable[[bytes], Any]
    key_of: Callable[[Record], bytes]
    # The index that answers each shape of query that has been asked.
    plans: dict[object, Index | None] = field(default_factory=dict, compare=False)


def model(
    name: str,
    *,
    home: Home,
    key: Sequence[str],
    indexes: Sequence[Sequence[str]] = (),
    unique: Sequence[Sequence[str]] = (),
    relations: Mapping[str, type[Record]] | None = None,
    is_cached: bool = False,
) -> Callable[[type[R]], type[R]]:
    """Declare a stored model. `relations` maps a field to the model whose key it holds.

    `home` is the kind of group that may write it; "any" suits a record that is copied. With
    `is_cached`, a leader does not decode again the records that it has lately used.
    """

    def declare(kind: type[R]) -> type[R]:
        fields = kind.__struct_fields__
        if fields[0] != "revision":
            raise TypeError(f"Declare {kind.__name__} with kw_only=True, to fix its field order.")
        used = {*key, *(relations or {}), *(f for index in (*indexes, *unique) for f in index)}
        if missing := used - set(fields):
            raise TypeError(f"{kind.__name__} has no field {', '.join(sorted(missing))}.")
        secondary = [
            _index(f"{name}.{'.'.join(index)}", [*index, *(f for f in key if f not in index)])
            for index in indexes
        ] + [_index(f"{name}.{'.'.join(index)}", index, unique=True) for index in unique]
        primary = _index(name, key)
        kind._table = table = Table(
            primary.prefix,
            tuple(key),
            tuple(dict.fromkeys(f for index in (*indexes, *unique) for f in index)),
            ("site", "region") if home == "any" else (home,),
            len(fields),
            msgspec.msgpack.Decoder(kind).decode,
            _encoder.encode_into,
            kind.__copy__,  # type: ignore[attr-defined]
            is_cached,
        )
        kind.schema = Schema(
            name,
            home,
            fields,
            frozenset(f.name for f in msgspec.structs.fields(kind) if _admits_none(f.type)),
            primary,
            tuple(secondary),
            relations or {},
            table.decode,
            table.key_of,
        )
        return kind

    return declare


def _index(name: str, fields: Sequence[str], unique: bool = False) -> Index:
    get = attrgetter(*fields)
    values = get if len(fields) > 1 else lambda record: (get(record),)
    return Index(name, name.encode() + b"\x00", tuple(fields), unique, values)


def _admits_none(annotation: Any) -> bool:
    return type(None) in getattr(annotation, "__args__", ())
