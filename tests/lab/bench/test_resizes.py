"""When the load counts an accepted resize as a wrong answer."""

import asyncio
from itertools import chain, count, repeat
from random import Random
from types import SimpleNamespace

import msgspec
import pytest

from skerry.lab.bench import calls
from skerry.lab.bench.books import Books, Vm
from skerry.lab.bench.client import Answer
from skerry.lab.bench.workload import Tenant

REFUSED = Answer(429, {}, b"")


def shown(status, cores):
    row = {"id": "vm", "status": status, "tenant_id": "p", "flavor": {"vcpus": cores}}
    row["OS-EXT-AZ:availability_zone"] = "site"
    return Answer(200, {}, msgspec.json.encode({"server": row}))


@pytest.mark.parametrize(
    ("during_load", "afterwards", "fault"),
    [
        (REFUSED, shown("VERIFY_RESIZE", 2), ""),
        (REFUSED, shown("RESIZE", 1), "after the load it is RESIZE with 1"),
        (REFUSED, shown("ACTIVE", 1), "after the load it is ACTIVE with 1"),
        (REFUSED, shown("VERIFY_RESIZE", 4), "after the load it is VERIFY_RESIZE with 4"),
        (REFUSED, Answer(404, {}, b""), "is 404"),
        (shown("RESIZE", 1), shown("VERIFY_RESIZE", 2), "stayed ['RESIZE']"),
    ],
)
def test_a_resize_is_judged_by_reads_that_were_answered(
    monkeypatch, capsys, during_load, afterwards, fault
):
    judge(monkeypatch, capsys, repeat(during_load), afterwards, fault)


@pytest.mark.parametrize("blind", [REFUSED, shown("UNKNOWN", 1)])
def test_only_the_last_read_can_put_off_the_verdict(monkeypatch, capsys, blind):
    ticks = count()
    monkeypatch.setattr(calls, "now", lambda: next(ticks) / 200)
    stuck, ended = shown("RESIZE", 1), shown("VERIFY_RESIZE", 2)
    judge(monkeypatch, capsys, chain([blind], repeat(stuck)), ended, "accepted, but stayed")
    judge(monkeypatch, capsys, chain([stuck], repeat(blind)), ended, "")


def judge(monkeypatch, capsys, reads, afterwards, fault):
    async def call(site, method, *_):
        return next(reads) if method == "GET" else Answer(202, {}, b"")

    async def insist(*_):
        return afterwards

    monkeypatch.setattr(calls, "FOLLOW_FOR_S", 0.1)
    monkeypatch.setattr(calls, "draw_cores", lambda _: 2)
    fleet = SimpleNamespace(call=call, insist=insist, sites=[{"name": "site"}])
    load = calls.Calls(fleet, SimpleNamespace(entry_for=lambda *_: 0), Random(0), 0)
    books = Books(Tenant(0, 1, 1, False, [0], [1], [], 10, 10), "p", "token")
    asyncio.run(load.resize(books, Vm("vm", 0, 1, 0, 0), 0, 0))
    asyncio.run(load.audit_resizes(books))
    assert load.figures.counts["wrong"] == bool(fault)
    assert fault in capsys.readouterr().err
