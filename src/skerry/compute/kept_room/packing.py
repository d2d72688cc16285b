"""Fitting places of several flavors into hosts where spreading them leaves some out.

That is bin packing, so the search is bounded, and may miss a very tight fit.
"""

from collections.abc import Container, Iterator, Sequence
from heapq import nsmallest
from itertools import islice

from skerry.compute.launching.room import how_many_fit
from skerry.models.kept_room import Place
from skerry.models.servers import Shape

# Ways to fill a host that one search tries in all, and the least that each host gets of them.
MOST_TRIED, LEAST_A_HOST = 2048, 16

Counts = tuple[int, ...]


def packed(
    free: dict[str, Shape], shapes: list[Shape], suiting: Sequence[Container[str]], counts: Counts
) -> list[Place] | None:
    """A host for every one of them. The last three are by kind, as in `Place`."""
    slots = [
        {name: n for name in free if name in names and (n := how_many_fit(free[name], shape)) > 0}
        for shape, names in zip(shapes, suiting, strict=True)
    ]
    room = [sum(each.values()) for each in slots]
    if any(count > most for count, most in zip(counts, room, strict=True)):
        return None
    names = [name for name in free if any(name in each for each in slots)]
    width = int(max(LEAST_A_HOST, MOST_TRIED / max(len(names), 1)) ** 0.5)

    def strain(left: Counts) -> tuple[bool, float]:
        shares = [n / most if most else 2 * n for n, most in zip(left, room, strict=True)]
        return max(shares) > 1, sum(shares)

    # By what is still to be placed, how the hosts so far were filled.
    ways: dict[Counts, list[tuple[str, Counts]]] = {counts: []}
    for name in names:
        room = [most - each.get(name, 0) for most, each in zip(room, slots, strict=True)]
        further = {}
        for left, filled in ways.items():
            kinds = [kind for kind, count in enumerate(left) if count and name in slots[kind]]
            kinds.sort(key=lambda kind: room[kind] - left[kind])
            for taken in islice(_fillings(free[name], shapes, left, kinds), width):
                rest = tuple(n - gone for n, gone in zip(left, taken, strict=True))
                further[rest] = [*filled, (name, taken)]
        if done := further.get((0,) * len(counts)):
            each_kind = ((host, *each) for host, taken in done for each in enumerate(taken))
            return [Place(kind, host=host) for host, kind, n in each_kind for _ in range(n)]
        ways = {left: further[left] for left in nsmallest(width, further, key=strain)}
    return None


def _fillings(free: Shape, shapes: list[Shape], left: Counts, kinds: list[int]) -> Iterator[Counts]:
    """With the most of the first of those kinds first."""
    if not kinds:
        yield (0,) * len(left)
        return
    kind, *others = kinds
    most = min(left[kind], how_many_fit(free, shapes[kind]))
    for count in range(most, -1, -1) if others else (most,):
        rest = free - sum([shapes[kind]] * count, Shape())
        for taken in _fillings(rest, shapes, left, others):
            yield *taken[:kind], count, *taken[kind + 1 :]
