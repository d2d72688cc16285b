"""Where a site's history stood when it was polled.

A change is stamped by its leader's wall clock, which may have been slow just then and been mended
since. Its revision does not depend on a clock: whatever follows a poll's mark happened after it.
"""

from skerry.listing import rows
from skerry.listing.index import SiteCopy
from skerry.mapper import Reader, Transaction
from skerry.models.deletions import Deletion, PollMark
from skerry.models.servers import Server

KEPT_S = 24 * 3600
# A poller's own mark is among the first after its time, and others may be from a slow endpoint.
MARKS_READ = 10


def record(tx: Transaction, sent_at_ms: int) -> None:
    second = sent_at_ms // 1000
    if tx.get(PollMark, second) is None:
        for old in tx.query(PollMark).where(second__lt=tx.now_ms // 1000 - KEPT_S).limit(2).all():
            tx.delete(old)
        tx.put(PollMark(second=second))


def earliest_stamp(reader: Reader, copy: SiteCopy, project_id: str | None, since_ms: int) -> int:
    """That time, or the earlier stamp of a change that is known to have happened after it."""
    marks = reader.query(PollMark).where(second__gt=since_ms // 1000).limit(MARKS_READ).all()
    if not marks:
        return since_ms
    revision = min(mark.revision for mark in marks)
    stamps = [
        rows.unpack(row).updated_at
        for row in copy.since(revision).rows
        if project_id is None or rows.project_of(row) == project_id.encode()
    ]
    for deletion in reader.query(Deletion).order_by("-number"):
        if deletion.revision <= revision:
            break
        if project_id in (None, deletion.project_id):
            stamps.append(Server.schema.decode(deletion.server).updated_at)
    return min([since_ms, *stamps])
