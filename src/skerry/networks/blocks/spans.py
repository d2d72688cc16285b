"""Sets of IPv4 addresses, as sorted runs of numbers that do not touch."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterable
from operator import itemgetter

from skerry.models.plans import Spans


def joined(runs: Iterable[tuple[int, int]]) -> Spans:
    found: list[tuple[int, int]] = []
    for start, stop in sorted(runs):
        if found and start <= found[-1][1]:
            found[-1] = found[-1][0], max(stop, found[-1][1])
        elif start < stop:
            found.append((start, stop))
    return tuple(found)


def of(numbers: Iterable[int]) -> Spans:
    return joined((number, number + 1) for number in numbers)


def without(spans: Spans, holes: Spans) -> Spans:
    left, at = [], 0
    for start, stop in spans:
        while at < len(holes) and holes[at][0] < stop:
            left.append((start, holes[at][0]))
            start = max(start, holes[at][1])
            if start > stop:
                break
            at += 1
        left.append((start, stop))
    return joined(left)


def common(one: Spans, other: Spans) -> Spans:
    """Quick if `other` is narrow, however many runs `one` has. So is `union`."""
    one = one[_near(one, other)]
    return without(one, without(one, other))


def union(one: Spans, other: Spans) -> Spans:
    near = _near(one, other)
    return one[: near.start] + joined(one[near] + other) + one[near.stop :]


def _near(spans: Spans, other: Spans) -> slice:
    """The runs that touch any address from the other's first to its last."""
    if not other:
        return slice(0, 0)
    first = bisect_left(spans, other[0][0], key=itemgetter(1))
    return slice(first, bisect_right(spans, other[-1][1], key=itemgetter(0)))


def size(spans: Spans) -> int:
    return sum(stop - start for start, stop in spans)


def has(spans: Spans, number: int) -> bool:
    return any(start <= number < stop for start, stop in spans)


def some(spans: Spans, count: int) -> Spans:
    """That many, or all, in as few runs as can be."""
    taken = []
    for start, stop in sorted(spans, key=lambda run: run[0] - run[1]):
        taken.append((start, min(stop, start + count)))
        count -= stop - start
    return joined(taken)
