"""The only two ways in which a group comes to exist: `init`, and a restore from a backup.

Neither sets the boot mark. Founders start by recovering, so one that is initialised again by
mistake is only a replica with an old disk, and copies the group's log before it counts.
"""

from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from skerry.net.topology import group_of
from skerry.runtime import Runtime
from skerry.runtime.disk import BootMemory, Disk
from skerry.runtime.errors import Conflict, Invalid
from skerry.runtime.release import FORMAT
from skerry.store.files import ReplicaFiles
from skerry.store.messages import FORMAT_IN_USE, Base, Config, Entry, HardState, Write
from skerry.store.snapshot import Snapshot, SnapshotHead, read_snapshot
from skerry.store.tables import RESTORED_AT, REVISION_LEAD, WENT_BACK_FROM

# A restored group must be ahead of every revision and term that its former self handed out, also
# after an earlier restore of the same backup. No group commits a million entries a second.
REVISIONS_PER_SECOND = 1 << 20
# For when the clock is plainly behind.
RESTORE_JUMP = 1 << 32


async def init_replica(
    disk: Disk, boot_memory: BootMemory, group_name: str, voters: Sequence[str], runtime: Runtime
) -> None:
    """Every founder runs this, with the same voters. The group starts when all of them are up."""
    config = _config(group_name, voters)
    files = await _empty_files(disk, boot_memory, group_name, runtime)
    await files.append(Write(_first_state(1), 0, [Entry(1, b"", config)], 1))
    boot_memory.write(b"")


def restored_revision(backup: bytes, wall_s: float, known: Iterable[int] = ()) -> int:
    """Where a restored group begins. `known` has terms and revisions of its former self."""
    head = read_snapshot(backup).head
    return leap(wall_s, max(head.base.index, head.term, *known))


def leap(wall_s: float, highest: int) -> int:
    """A number past every term and revision of a group, even those that no survivor has seen."""
    by_clock = int(wall_s * REVISIONS_PER_SECOND)
    return by_clock if by_clock > highest else highest + RESTORE_JUMP + by_clock % RESTORE_JUMP


async def restore_replica(
    disk: Disk,
    boot_memory: BootMemory,
    group_name: str,
    voters: Sequence[str],
    runtime: Runtime,
    backup: bytes,
    revision: int,
) -> None:
    """Every member runs this in place of `init_replica`, all with the same `restored_revision`.

    One that runs it late is then only a replica with an old disk. With a revision of its own, its
    bare backup could outrank what the others had committed meanwhile.
    """
    config = _config(group_name, voters)
    head, values = read_snapshot(backup)
    if head.group != group_name:
        raise Invalid(f"This is a backup of {head.group}, not of {group_name}.")
    files = await _empty_files(disk, boot_memory, group_name, runtime)
    base = Base(revision, revision, config)
    floor_ms = max(head.stamp_floor_ms, int(runtime.clock.wall()) * 1000)
    begin_again(values, head, revision)
    head = replace(head, base=base, term=revision, stamp_floor_ms=floor_ms, keys=len(values))
    head = replace(head, unwritten=0)
    await files.prepare(Snapshot(head, values).pieces(files.new_salt()))
    await files.append(Write(_first_state(revision), revision, [], revision, base))
    boot_memory.write(b"")


def begin_again(values: dict[bytes, bytes], head: SnapshotHead, revision: int) -> None:
    """Turns a backup's state into that of its restored group."""
    reached = head.base.index + int(values.pop(REVISION_LEAD, 0))
    values.setdefault(WENT_BACK_FROM, b"%d %d" % (int(values.get(RESTORED_AT, 0)), reached))
    values[RESTORED_AT] = b"%d" % revision


def _first_state(term: int) -> HardState:
    """A backup may hold records of this format, which an older replica would spoil."""
    return HardState(term=term, incarnations={FORMAT_IN_USE: FORMAT})


def _config(group_name: str, voters: Sequence[str]) -> Config:
    names = tuple(sorted(set(voters)))
    if not names or len(names) != len(voters) or any(group_of(n) != group_name for n in names):
        raise Invalid(f"The voters must be distinct members of {group_name}, not {list(voters)}.")
    return Config(names)


async def _empty_files(
    disk: Disk, boot_memory: BootMemory, group_name: str, runtime: Runtime
) -> ReplicaFiles:
    files = ReplicaFiles(runtime, disk, boot_memory, group_name)
    if not await files.is_empty():
        raise Conflict("The data directory already holds a replica. Nothing was changed.")
    return files
