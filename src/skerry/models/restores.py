"""What a group that has gone back in time was told by the operator, and whom it waits for."""

from msgspec import Struct

from skerry.mapper import Record, model
from skerry.mapper.ages import some_of


@model("briefed", home="any", key=("restored_at",))
class Briefed(Record, kw_only=True, frozen=True):
    """The group has stored what the operator sent with this restore or accepted loss."""

    restored_at: int


@model("taking_back", home="region", key=("restored_at",))
class TakingBack(Record, kw_only=True, frozen=True):
    """A region's search of the fleet for the changes that one restore made it forget."""

    restored_at: int
    given_up: tuple[str, ...] = ()
    trusted: tuple[str, ...] = ()
    """These two are the operator's word, and only grow."""
    silent: tuple[str, ...] = ()
    """Groups that have not answered. Those left at the end were done without."""
    doubted: tuple[str, ...] = ()
    """Sites that claim later changes than any group whose word is taken, the furthest first."""

    @property
    def obstacle(self) -> str:
        if self.doubted:
            return (
                f"Only {some_of(self.doubted)} can show its latest changes, and no region's node "
                "stands there. Give --trust SITE to take them, or --give-up SITE to undo them."
            )
        if self.silent:
            return (
                f"It has no answer from {some_of(self.silent)}, which may hold later changes. "
                "Wait for that, or give --give-up GROUP to undo whatever no other group holds."
            )
        return "It is taking back its later changes."


class Gap(Struct, frozen=True):
    """The sequences after `reached`, up to `floor`: the changes that a restore may have lost."""

    reached: int
    floor: int
    sites: tuple[str, ...]
    """Those that were silent, and so may hold some."""


@model("stragglers", home="region", key=("restored_at",))
class Stragglers(Record, kw_only=True, frozen=True):
    """The sites that a restored region went on without, and has yet to settle with."""

    restored_at: int
    gap: Gap
    sites: tuple[str, ...]
    reached: int
    """It rises as their changes are taken."""
    doubted: tuple[str, ...] = ()
    taking: str = ""


@model("touched", home="region", key=("restored_at", "kind", "key"))
class Touched(Record, kw_only=True, frozen=True):
    """The parts of one directory record that have changed since a restore with stragglers."""

    restored_at: int
    kind: str
    key: bytes
    parts: tuple[str, ...]


@model("heard_restore", home="site", key=("origin",))
class HeardRestore(Record, kw_only=True, frozen=True):
    """The end of a region's latest restore, as its log told this site."""

    origin: int
    sequence: int


@model("set_aside", home="site", key=("origin",))
class SetAside(Record, kw_only=True, frozen=True):
    """What a straggler held of one region's directory, just before it heard of the restore."""

    origin: int
    floor: int
    through: int = 0
    """Its latest sequence; 0 until all of its entries are set aside."""
    settled: int = 0
    survivors: tuple[int, ...] = ()
    """The tag of every record that it held, as it keeps no deletions."""


@model("set_aside_entry", home="site", key=("origin", "sequence"))
class SetAsideEntry(Record, kw_only=True, frozen=True):
    origin: int
    sequence: int
    kind: str
    body: bytes
