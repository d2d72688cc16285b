"""How far a group that has gone back in time has come in learning what it forgot."""

from skerry.mapper import Record, model


@model("recovery", home="any", key=("resource",))
class Recovery(Record, kw_only=True, frozen=True):
    """Of one resource, in its latest epoch. It is over once nobody is awaited."""

    resource: str
    epoch: int
    """The revision at which the group began again."""
    awaited: tuple[str, ...] = ()
    heard: tuple[str, ...] = ()
    """Kept only until it is over, so that a new leader does not ask them again."""


@model("trustees", home="region", key=("region",))
class Trustees(Record, kw_only=True, frozen=True):
    """The sites that store what this region gives out, before it counts."""

    region: str
    sites: tuple[str, ...]
    """None once too few of their copies counted, until it has chosen again."""


@model("deposit", home="site", key=("region",))
class Deposit(Record, kw_only=True, frozen=True):
    """This site's copy of what a region has given out."""

    region: str
    trustees: tuple[str, ...] = ()
    """The set for which this copy counts. It counts for none unless it is whole."""
    generation: int = 0
    """That of its rows. The next is filled beside them, and replaces them at once."""
    epoch: int = 0
    through: int = 0
    """Its rows are exactly the region's, in that epoch and at that revision."""
    fence: int = 0
    """The region's latest epoch. Nothing from an earlier one is stored."""
    stamp: int = 0
    """Only the leader that was last given this may change the copy."""
    seal: bytes = b""
    """The region's signature of `trustees`, `epoch`, `through` and the rows."""
    sealed_for: tuple[str, ...] = ()
    """The `trustees` in the seal, once this site may have gone back. It then counts for none."""
    was_restored: bool = False
    """Until its next seal: this site has gone back, and has not only lost its power."""


@model("deposited_row", home="site", key=("region", "generation", "key"))
class DepositedRow(Record, kw_only=True, frozen=True):
    """As the region stores it."""

    region: str
    generation: int
    key: bytes
    body: bytes
