"""What the operator's directory remembers of each group's backups and restores."""

from pathlib import Path
from typing import TypeVar

import msgspec

from skerry.node.private_files import make_private_directory, write_private
from skerry.operator.install.register import Register
from skerry.runtime.errors import Invalid


class Leap(msgspec.Struct, frozen=True):
    """Where the latest restore or vouch began. The next must pass it, whatever the clock says."""

    revision: int = 0


class Unfinished(msgspec.Struct, frozen=True):
    """A restore, from when any replica may have taken its backup until every step is done."""

    revision: int = 0
    sha256: bytes = b""
    # The node that it goes on without, if any.
    spared: str = ""
    # The nodes that it may have stopped, even before then. No later attempt can spare those.
    held: tuple[str, ...] = ()


class Fullest(msgspec.Struct, frozen=True):
    """The backup that holds most, by the term and index of its last entry."""

    position: tuple[int, int] = (0, 0)
    path: str = ""


Note = TypeVar("Note", Leap, Unfinished, Fullest)


def read(register: Register, group: str, kind: type[Note]) -> Note:
    path = _path(register, group, kind)
    try:
        return msgspec.json.decode(path.read_bytes(), type=kind)
    except FileNotFoundError:
        return kind()
    except msgspec.DecodeError as error:
        raise Invalid(f"Cannot read {path}: {error}. Put back a copy, or remove it.") from None


def write(register: Register, group: str, note: Note) -> None:
    path = _path(register, group, type(note))
    make_private_directory(path.parent)
    write_private(path, msgspec.json.encode(note))


def _path(register: Register, group: str, kind: type[Note]) -> Path:
    return register.path / "logbook" / f"{group}.{kind.__name__.lower()}.json"
