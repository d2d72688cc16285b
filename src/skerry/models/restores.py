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
    has_every_name: bool = False
    """Whether it has since heard which names the records of given-up regions have."""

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
    """Those that were silent, and so may hold some. Each goes once it is settled with."""
    taken: int
    """Every change up to this sequence has been taken back."""
    doubted: tuple[str, ...] = ()
    outdated: tuple[str, ...] = ()
    """Those that cannot say what they hold until they are upgraded."""

    def covers(self, sequence: int) -> bool:
        return self.reached < sequence <= self.floor

    def awaits(self, site: str, sequence: int) -> bool:
        return self.covers(sequence) and site in self.sites


@model("directory_gaps", home="any", key=("origin",))
class Gaps(Record, kw_only=True, frozen=True):
    """Those of one region's log. They all stay until none of them names a site."""

    origin: int
    sequence: int
    """The place of their last change in that log."""
    gaps: tuple[Gap, ...]


@model("heard_restore", home="site", key=("region",))
class HeardRestore(Record, kw_only=True, frozen=True):
    """The latest restore of this site's region, as that region told it."""

    region: str
    restored_at: int


@model("set_aside", home="site", key=("origin", "through"))
class SetAside(Record, kw_only=True, frozen=True):
    """What a straggler held of one region's directory, just before it heard of a restore."""

    origin: int
    through: int
    """Its latest sequence."""
    is_whole: bool = False
    settled: int = 0
    gaps: tuple[Gap, ...] = ()
    """Those of earlier restores."""
    survivors: tuple[int, ...] = ()
    """The tag of every record that it held, as it keeps no deletions."""


@model("set_aside_entry", home="site", key=("origin", "through", "sequence"))
class SetAsideEntry(Record, kw_only=True, frozen=True):
    origin: int
    through: int
    sequence: int
    kind: str
    body: bytes
