"""From an archive's files to the state that its group had at its last piece."""

from collections.abc import Iterable, Iterator

from skerry.archive.files import pieces_in
from skerry.archive.pieces import EMPTY, Label, Opener
from skerry.store.frames import Damaged
from skerry.store.machine import decode_effect
from skerry.store.messages import Base, Config
from skerry.store.snapshot import Snapshot, SnapshotHead


def replay(opener: Opener, files: Iterable[bytes]) -> tuple[Label, Snapshot]:
    """Raises Damaged unless they are whole. The label is then one that the group really sealed."""
    return next(filter(None, replay_in_steps(opener, files)))


def replay_in_steps(
    opener: Opener, files: Iterable[bytes]
) -> Iterator[tuple[Label, Snapshot] | None]:
    """None after each piece, and then the result."""
    values: dict[bytes, bytes] = {}
    last, voters, is_whole, stamp_floor_ms = EMPTY, tuple[str, ...](), False, 0
    for piece in (piece for file in files for piece in pieces_in(file)):
        label, content = piece.label, opener.open(piece)
        if not (label.begins_sweep if last is EMPTY else label.follows == last.id):
            raise Damaged("A piece of it is missing.")
        for effect in map(decode_effect, filter(None, content.effects)):
            stamp_floor_ms = max(stamp_floor_ms, effect.stamp_ms)
            for key, value in effect.writes.items():
                if value is None:
                    values.pop(key, None)
                else:
                    values[key] = value
        values.update(content.pairs)
        last, voters, is_whole = label, content.voters, is_whole or label.ends_sweep
        yield None
    if not is_whole:
        raise Damaged("It is cut short.")
    base = Base(last.index, last.term, Config(voters))
    head = SnapshotHead(opener.group, base, last.term, stamp_floor_ms, len(values))
    yield last, Snapshot(head, values)
