"""Polls beside index nodes of 0.6.0, which tell and ask most nodes of the first three regions."""

import zlib
from collections.abc import Callable
from typing import NamedTuple

from skerry.listing.neighbours import ask_each
from skerry.listing.polling.arrivals import Revisions
from skerry.listing.polling.consensus import MAX_AHEAD_S, MAX_BEHIND_S, Consensus, Span
from skerry.listing.rounds import SILENT_S
from skerry.listing.routes import index_nodes
from skerry.net.rpc import Method, Rpc
from skerry.net.topology import Identity

WAIT_S = SILENT_S / 2


class Statement(NamedTuple):
    witnesses: int
    stamps: list[float]
    held_s: float
    left_out: Revisions
    times: list[int]


class Testimony(NamedTuple):
    wall: float
    # For each time: how long ago that was, and what was left out since, if that is known.
    findings: dict[int, tuple[float, Revisions | None]]


WITNESS = Method[Statement, Testimony]("listing.witness", Statement, Testimony)


def serve_as_witness(rpc: Rpc, on_omission: Callable[[], None]) -> None:
    """As one that knows nothing, so the old node lists everything unless most others know."""

    async def serve(_peer: Identity, statement: Statement) -> Testimony:
        if statement.left_out and statement.times:
            on_omission()
        wall = rpc.runtime.clock.wall()
        return Testimony(wall, {time: (wall - time, None) for time in statement.times})

    rpc.serve(WITNESS, serve, index_nodes(rpc.topology))


async def tell_witnesses(rpc: Rpc, left_out: Revisions, stamp: float) -> bool:
    """Whether most have noted it."""
    walls, count = await _call(rpc, [stamp], left_out)
    return 2 * sum(-MAX_BEHIND_S <= stamp - wall <= MAX_AHEAD_S for wall in walls) > count


async def ask_witnesses_the_time(rpc: Rpc, time: Consensus) -> None:
    """Old sites do not tell theirs."""
    walls, count = await _call(rpc, [], {})
    time.agree_among([Span(wall, wall + WAIT_S) for wall in walls], count)


async def _call(rpc: Rpc, stamps: list[float], left_out: Revisions) -> tuple[list[float], int]:
    """The wall clocks of those that answer, and how many there are."""
    founders = [region for region in rpc.topology.regions() if region.founding][:3]
    names = [m.name for r in founders for m in r.members if m.token_keys and not m.awaits_promotion]
    names = names[: (len(names) - 1) | 1]
    statement = Statement(zlib.crc32(" ".join(names).encode()), stamps, 0, left_out, [])
    return [each.wall for each in await ask_each(rpc, names, WITNESS, statement, WAIT_S)], len(
        names
    )
