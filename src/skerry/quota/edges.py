"""The arithmetic of one edge, which is the same at both of its ends.

A holder's balance is never above its lender's: each end learns late only of the total that the
other raises. So rights in flight are counted by the lender, and can be spent by nobody.
"""

from skerry.models.quota import NOTHING, Edge
from skerry.models.size import Size

# No stamp reaches this, so an edge that has heard it takes no more notes.
_CLOSED = 2**63 - 1


def beyond(size: Size, other: Size) -> Size:
    """How far each unit of `size` exceeds `other`."""
    return (size - other).at_least(NOTHING)


def merged(mine: Edge, theirs: Edge) -> Edge | None:
    """My end after a note from the other, or None if a later note has overtaken that one.

    Taking the larger of both totals is what repairs an end that was restored from a backup.
    """
    if theirs.stamp < mine.heard:
        return None
    return Edge(
        mine.granted.at_least(theirs.granted),
        mine.returned.at_least(theirs.returned),
        mine.stamp,
        theirs.stamp,
        max(mine.echoed, theirs.heard),
    )


def stamped(edge: Edge, revision: int) -> Edge:
    stamp = max(edge.stamp + 1, revision)
    return Edge(edge.granted, edge.returned, stamp, edge.heard, edge.echoed)


def granting(edge: Edge, amount: Size) -> Edge:
    return Edge(edge.granted + amount, edge.returned, edge.stamp, edge.heard, edge.echoed)


def returning(edge: Edge, amount: Size) -> Edge:
    return Edge(edge.granted, edge.returned + amount, edge.stamp, edge.heard, edge.echoed)


def closed(edge: Edge) -> Edge:
    """The edge to a retired site: nothing is held over it, now or later."""
    return Edge(edge.granted, edge.granted, edge.stamp, _CLOSED, _CLOSED)


def is_sure(edge: Edge, restored_at: int) -> bool:
    """Whether a holder may rely on its totals.

    After a restore it has forgotten returns. It is sure again once the lender has heard its new
    stamps, since the lender has then told it of every return that it will ever accept.
    """
    return edge.echoed >= restored_at
