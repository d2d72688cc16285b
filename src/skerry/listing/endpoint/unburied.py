"""A worker's deletions by project, until one of that project's polls needs them as graves."""

from collections import defaultdict, deque
from collections.abc import Iterable

from skerry.listing import deletions, rows
from skerry.listing.copies.site_copy import SiteCopy
from skerry.listing.deletions import Grave
from skerry.models.deletions import Deletion
from skerry.native import Memo

# Times as many as the site itself keeps, which at its busiest is fewer than a poll looks back.
KEPT_FACTOR = 2


class Unburied:
    def __init__(self, copy: SiteCopy, shared: Memo) -> None:
        self._copy, self._shared = copy, shared
        # Both have the oldest first. The first also has those that were taken since.
        self._all: deque[Deletion] = deque()
        self._of: defaultdict[str, deque[Deletion]] = defaultdict(deque)

    def add(self, newer: Iterable[Deletion]) -> None:
        for deletion in newer:
            self._all.append(deletion)
            self._of[deletion.project_id].append(deletion)
        while len(self._all) > KEPT_FACTOR * deletions.MAX_KEPT:
            oldest = self._all.popleft()
            if (own := self._of.get(oldest.project_id)) and own[0] is oldest:
                self._copy.lose(oldest.project_id.encode(), own.popleft().revision)
                if not own:
                    del self._of[oldest.project_id]

    def take(self, project_id: str) -> list[Grave]:
        return list(map(self._grave_of, self._of.pop(project_id, ())))

    def clear(self) -> None:
        self._all.clear()
        self._of.clear()

    def _grave_of(self, deletion: Deletion) -> Grave:
        key = b"grave %d %b" % (deletion.revision, deletion.server)
        if row := self._shared.get(key):
            return Grave(row[: rows.ID_BYTES], deletion.revision, deletion.at_ms, row)
        self._shared.put(key, (grave := deletions.grave_of(deletion)).row)
        return grave
