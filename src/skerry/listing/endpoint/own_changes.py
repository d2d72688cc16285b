"""What makes an index's rows of this site linearizable: the few changes that the index lacks.

An index's copy of a site is the site's state at one revision. That state and this replica's feed
from there on are the site's state now, so most pages need no search of the site's own rows.
"""

from skerry.listing import deletions
from skerry.listing.endpoint.forwarded import Note
from skerry.listing.endpoint.merge import Copy
from skerry.listing.query import ListQuery
from skerry.mapper import Homes
from skerry.models.servers import Server

# Further behind than this, a search of the mirror is cheaper than reading the feed for each page.
MAX_REVISIONS = 500
REST_S = 10.0
# By then an index has usually heard from the site since this process began.
FIRST_REST_S = 2.0


class OwnChanges:
    def __init__(self, homes: Homes, site_number: int) -> None:
        self._homes, self._clock, self._site = homes, homes.runtime.clock, site_number
        self._started_at = self._clock.monotonic()
        self._resting_until = self._started_at + FIRST_REST_S

    def is_worth_trying(self) -> bool:
        """A failure costs the index a second request, which one that lags can least afford."""
        return self._clock.monotonic() > self._resting_until

    def missing_from(self, indexed: Copy, query: ListQuery) -> list[Note] | None:
        """The project's changes that are applied here and not in that copy. None if unknown."""
        now, local = self._clock.monotonic(), self._homes.local
        revision, changes = min(indexed.ages.revisions.get(self._site, 0), local.revision), None
        # A copy from before this process began may be of another history, with the same revisions.
        is_this_history = indexed.age_ms(self._site, now) < (now - self._started_at) * 1000
        if is_this_history and local.revision - revision <= MAX_REVISIONS:
            changes = self._homes.changes(Server, revision)
        if changes is None:
            self._resting_until = now + REST_S
            return None
        needle, project_id = query.project, query.project_id or ""
        latest = {
            change.stored.key: change
            for change in changes
            if needle in (change.stored.after or change.stored.before or b"")
        }
        notes = []
        for change in latest.values():
            after = change.after
            if (server := after or change.before) and server.project_id == project_id:
                notes.append(Note(server.id, self._site, project_id, after, change.revision, now))
        if query.with_deleted and not all(note.server for note in notes):
            recorded = deletions.recorded_after(local, revision)
            for server in (deletions.server_of(d) for d in recorded if d.project_id == project_id):
                notes.append(Note(server.id, self._site, project_id, server, server.revision, now))
        return notes
