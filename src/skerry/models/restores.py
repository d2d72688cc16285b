"""What a group that has gone back in time was told by the operator, and whom it waits for."""

from skerry.mapper import Record, model
from skerry.mapper.ages import some_of


@model("briefed", home="any", key=("restored_at",))
class Briefed(Record, kw_only=True, frozen=True):
    """The group has stored what the operator sent with this restore or accepted loss."""

    restored_at: int
    # No operator was there, so a site has only its region's last word of its hosts.
    is_from_region: bool = False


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
    stranded: tuple[str, ...] = ()
    """Nothing reads this. It keeps its place, as 0.8.0 stored it."""
    has_log: bool = False
    """Its trustees have given back a copy that is sure to have every confirmed change."""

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


@model("heard_restore", home="site", key=("region",))
class HeardRestore(Record, kw_only=True, frozen=True):
    """The latest restore of this site's region, as that region told it."""

    region: str
    restored_at: int
