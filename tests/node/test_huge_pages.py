import asyncio
from itertools import accumulate
from types import SimpleNamespace

import pytest

from skerry.node import tuning

BUSY, QUIET = 0.05, 0.01


@pytest.mark.parametrize(
    ("shares", "sizes_mb", "available", "moves_at"),
    [
        ([QUIET] * 4, [80] * 4, 0.9, []),
        ([BUSY, QUIET, BUSY, QUIET], [80] * 4, 0.9, []),
        ([BUSY] * 4, [80] * 4, 0.1, []),
        ([BUSY] * 5, [80, 80, 81, 90, 90], 0.9, [1, 3]),
    ],
)
def test_a_heap_moves_only_if_busy_and_grown_with_memory_to_spare(
    monkeypatch, shares, sizes_mb, available, moves_at
):
    looks, moves = [], []
    used_s = accumulate((share * tuning.LOOK_EVERY_S for share in shares), initial=0)

    async def sleep(_):
        if len(looks) == len(shares):
            raise EOFError
        looks.append(len(looks))

    async def offload(work):
        work()
        moves.append(looks[-1])

    monkeypatch.setattr(tuning, "time", SimpleNamespace(thread_time=used_s.__next__))
    assert tuning._resident_bytes() > 1 << 20 and 0 < tuning._available_share() < 1
    monkeypatch.setattr(tuning, "_resident_bytes", lambda: sizes_mb[looks[-1]] << 20)
    monkeypatch.setattr(tuning, "_available_share", lambda: available)
    runtime = SimpleNamespace(beat=SimpleNamespace(sleep=sleep), offload=offload)
    with pytest.raises(EOFError):
        asyncio.run(tuning.keep_on_huge_pages(runtime))
    assert moves == moves_at
