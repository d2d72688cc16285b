"""A write to a disk that hangs does not return, so the event loop must make none."""

import asyncio
import threading
import traceback
from functools import partial

from skerry.monitoring.audit import scribe
from skerry.monitoring.audit.shelves import FileShelf
from skerry.runtime.process import real_runtime


def test_a_request_does_not_itself_write_the_audit_file(make_fleet, tmp_path, monkeypatch):
    """The simulator has no threads, so it asks whether the API's own code is on the stack."""
    fleet, callers, append = make_fleet(sites=1), [], FileShelf.append

    def watched(*arguments):
        callers.extend(frame.filename for frame in traceback.extract_stack())
        return append(*arguments)

    node = fleet.followers("site-001")[0]
    node.program.monitoring.trail.keep_in(tmp_path)
    monkeypatch.setattr(FileShelf, "append", watched)
    fleet.tenant.at(node).launch().expect(202)
    fleet.world.run_for(2)
    assert callers
    assert [name for name in callers if "/skerry/api/" in name] == []


def test_replies_go_on_while_a_real_thread_hangs_and_the_entries_follow_in_order(monkeypatch):
    monkeypatch.setattr(scribe, "PATIENCE_S", 0.01)
    monkeypatch.setattr(scribe, "MOST_WAITING", 3)
    woken, written, lost = threading.Event(), [], []

    def write(number):
        woken.wait(60)
        written.append(number)

    async def main():
        writer, waits = scribe.Scribe(real_runtime(), lambda _, count: lost.append(count)), 0
        for number in range(6):
            writer.add(partial(write, number), 1)
            if reply := writer.written_or_late():
                await reply
                waits += 1
        meanwhile = list(written)
        woken.set()
        await writer.drain()
        return waits, meanwhile, written, lost

    assert asyncio.run(main()) == (2, [], [0, 1, 2, 3], [1, 1])
