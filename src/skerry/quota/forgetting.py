"""A site drops a deleted project's totals only once no copy of its ledger can come back.

A restore may undo the deletion. That ledger's old totals would then pass for new rights.
"""

from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from itertools import islice

from skerry.directory import project_region
from skerry.directory.home import require_restored
from skerry.mapper import Homes, Procedure, Transaction
from skerry.models.directory import Project
from skerry.models.quota import Ledger, Rights
from skerry.recovery import Deposits, tenure
from skerry.runtime.backoff import Backoff
from skerry.runtime.errors import SkerryError

PROJECTS_AT_ONCE = 300
FIRST_RETRY_S, LAST_RETRY_S = 0.2, 10.0

# Those of the projects that have neither a record nor a ledger.
_ENDED = Procedure[list[str], list[str]]("quota.ended_projects", list[str], list[str])


def serve_ended_projects(homes: Homes, deposits: Deposits) -> None:
    """For region nodes."""
    deposits.serve_write(_ENDED, partial(_ended, homes), lambda peer: peer.role == "site")


def _ended(homes: Homes, tx: Transaction, project_ids: list[str]) -> list[str]:
    require_restored(tx)
    asked = filter(partial(tenure.holds, homes, tx), project_ids[:PROJECTS_AT_ONCE])
    return [each for each in asked if not (tx.row(Project, each) or tx.row(Ledger, each))]


class Forgetting:
    """For site nodes."""

    def __init__(self, homes: Homes, wake: Callable[[str], None]) -> None:
        self._homes, self._wake = homes, wake
        self._unasked = defaultdict[str, dict[str, None]](dict)
        self._ended: set[str] = set()

    def may_forget(self, project_id: str) -> bool:
        """If not, the project is woken once it may."""
        homes = self._homes
        if project_id in self._ended:
            self._ended.remove(project_id)
            return True
        if (region := project_region(homes.topology, project_id)) not in self._unasked:
            homes.runtime.keep("ask about deleted projects", self._ask, region)
        self._unasked[region][project_id] = None
        return False

    async def _ask(self, region: str) -> None:
        homes, unasked = self._homes, self._unasked[region]
        backoff = Backoff(homes.runtime.random, FIRST_RETRY_S, LAST_RETRY_S)
        while homes.is_leader and (asked := list(islice(unasked, PROJECTS_AT_ONCE))):
            ended = set[str]()
            with suppress(SkerryError):
                ended = set(await homes.write(region, _ENDED, asked))
            for project_id in asked:
                is_back = homes.local.row(Project, project_id)
                if project_id in ended or is_back or not homes.local.row(Rights, project_id):
                    del unasked[project_id]
                    self._wake(project_id)
            self._ended |= ended
            if ended:
                backoff.reset()
            await backoff.pause()
            self._ended -= ended
        del self._unasked[region]
