"""A write to a disk that hangs does not return, so the event loop must make none."""

import traceback

import pytest

from skerry.monitoring.audit.shelves import FileShelf


@pytest.mark.xfail(strict=True, reason="journal/bugs/hung-disk-freezes-its-node.md")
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
