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
