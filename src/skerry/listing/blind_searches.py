"""Names that a project searched for while this endpoint could see no other site.

Ansible, like many scripts, creates a server when its search by name finds none, and it ignores the
header that says that the search was partial. The search has to work at a cut site, for the site's
own servers. So it is the create that is refused, unless it says where the server belongs.
"""

from collections import OrderedDict

from skerry.runtime import Clock
from skerry.runtime.errors import Unavailable

MAX_SEARCHES = 16_384
KEEP_S = 600.0


class BlindSearches:
    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        # When each project last searched for each name, oldest first.
        self._searched_at: OrderedDict[tuple[str, str], float] = OrderedDict()

    def note(self, project_id: str, name: str, *, was_blind: bool) -> None:
        self._searched_at.pop((project_id, name), None)
        if was_blind:
            self._searched_at[project_id, name] = self._clock.monotonic()
            if len(self._searched_at) > MAX_SEARCHES:
                self._searched_at.popitem(last=False)

    def refuse_twin(self, project_id: str, name: str) -> None:
        searched_at = self._searched_at.get((project_id, name))
        if searched_at is not None and self._clock.monotonic() - searched_at < KEEP_S:
            raise Unavailable(
                "The last search for this name saw no other site, so one of them may have such a "
                "server already. Nothing was created. Name an availability zone, or search again "
                "when the other sites can be reached."
            )
