"""Polls beside index nodes of 0.6.0, which tell and ask most nodes of the first three regions."""

import zlib
from collections.abc import Callable
from typing import NamedTuple

from skerry.listing.neighbours import ask_each
from skerry.listing.polling.arrivals import Revisions
from skerry.listing.polling.consensus import Consensus
from skerry.listing.rounds import SILENT_S
from skerry.listing.routes import index_nodes
from skerry.net.rpc import Method, Rpc
from skerry.net.topology import Identity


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


async def tell_witnesses(rpc: Rpc, left_out: Revisions, time: Consensus) -> bool:
    """Whether most have noted it."""
    founders = [region for region in rpc.topology.regions() if region.founding][:3]
    names = [m.name for r in founders for m in r.members if m.token_keys and not m.awaits_promotion]
    names, span = names[: (len(names) - 1) | 1], time.now()
    assert span is not None
    statement = Statement(zlib.crc32(" ".join(names).encode()), [span.latest], 0, left_out, [])
    heard = await ask_each(rpc, names, WITNESS, statement, SILENT_S / 2)
    return 2 * sum(-12 <= span.latest - each.wall <= 2 for each in heard) > len(names)
