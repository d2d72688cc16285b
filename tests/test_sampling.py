"""How often a real process looks whose work is running."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

from skerry.runtime import charges
from skerry.runtime.charges import QUIET_SAMPLE_EVERY_S, SAMPLE_EVERY_S, Ticket, ticket


def test_a_quiet_process_looks_seldom_until_it_gets_busy(monkeypatch):
    signal, clocks, payers = Mock(), SimpleNamespace(cpu_s=0.0, now=0.0), []
    signal.getitimer = lambda _: signal.setitimer.call_args.args[1:]
    time = SimpleNamespace(thread_time=lambda: clocks.cpu_s, monotonic=lambda: clocks.now)
    monkeypatch.setattr(charges, "signal", signal)
    monkeypatch.setattr(charges, "time", time)

    async def gaps_at(*shares):
        charges.start_sampling(SimpleNamespace(charge=lambda payer, _: payers.append(payer)))
        ticket.set(Ticket("project", False, 0.0))
        gaps = [SAMPLE_EVERY_S]
        for share in shares:
            clocks.cpu_s, clocks.now = clocks.cpu_s + gaps[-1], clocks.now + gaps[-1] / share
            signal.signal.call_args.args[1]()
            gaps.append(signal.setitimer.call_args.args[2])
        await asyncio.sleep(0)
        return gaps[1:]

    assert (
        asyncio.run(gaps_at(0.05, 0.05, 1, 1)) == [QUIET_SAMPLE_EVERY_S] * 2 + [SAMPLE_EVERY_S] * 2
    )
    assert [payer is not None for payer in payers] == [True, False, False, True]
