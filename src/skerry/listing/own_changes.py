"""What makes an index's rows of this site linearizable: the few changes that the index lacks.

An index's copy of a site is the site's state at one revision. That state and this replica's feed
from there on are the site's state now, so most pages need no search of the site's own rows.
"""

from skerry.listing.forwarded import Note
from skerry.listing.merge import CurrentAges
from skerry.mapper import Homes
from skerry.models.servers import Server

# Further behind than this, a search of the mirror is cheaper than reading the feed for each page.
MAX_REVISIONS = 500
REST_S = 10.0
# By then an index has usually heard from the site since this process began.
FIRST_REST_S = 2.0
# Long enough for an election on machines that are short of CPU. A replica that has been without a
# leader for longer refuses at once.
SYNC_TIMEOUT_S = 4.0
# A reader shares no read that is older, however long ago its own request came.
SHARE_READ_FOR_S = 0.06


async def sync(homes: Homes, since: float) -> float:
    """Returns a time before which all that was acknowledged is now applied here.

    A recent read that somebody else began after `since` serves as well as a new one.
    """
    now, shared = homes.runtime.clock.monotonic(), homes.replica.synced_from
    if shared > max(since, now - SHARE_READ_FOR_S):
        return shared
    await homes.sync(SYNC_TIMEOUT_S)
    return now


class OwnChanges:
    def __init__(self, homes: Homes, site_number: int) -> None:
        self._homes, self._clock, self._site = homes, homes.runtime.clock, site_number
        self._started_at = self._clock.monotonic()
        self._resting_until = self._started_at + FIRST_REST_S

    def is_worth_trying(self) -> bool:
        """A failure costs the index a second request, which one that lags can least afford."""
        return self._clock.monotonic() > self._resting_until

    def since(self, current_ages: CurrentAges, project_id: str) -> list[Note] | None:
        """The project's changes that are applied here and not at that index. None if unknown."""
        now, applied = self._clock.monotonic(), self._homes.local.revision
        revision, changes = current_ages.revisions.get(self._site, 0), None
        # A copy from before this process began may be of another history, with the same revisions.
        is_this_history = current_ages.site_age_ms(self._site) < (now - self._started_at) * 1000
        if is_this_history and applied - revision <= MAX_REVISIONS:
            changes = self._homes.changes(Server, min(revision, applied))
        if changes is None:
            self._resting_until = now + REST_S
            return None
        needle = project_id.encode()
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
        return notes
