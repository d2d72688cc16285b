"""How each host stands with its site's leader now: whether it is heard, and how its boots go.

`Host.up` is up to 20 s late, as only a lasting change is worth a write. What is here lives in the
leader's memory and only steers placement (journal/design/sick-hosts.md).
"""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass

from skerry.mapper import Transaction
from skerry.models.hosts import FAILING_AT, Host

# An agent asks for news again as soon as it is answered, which is at least every two seconds.
ASKS_AGAIN_S = 2.5
# To begin a session, or to find a new leader, it may first have to let a call time out.
RETURNS_S = 8.0
# A host with this many boots under way gets more only if the others have as many.
MOST_BOOTS = 8
# A failing host rests before it is given one boot as a trial.
FIRST_REST_S, LONGEST_REST_S = 15.0, 600.0

# The failures that count against a host, and its boots beyond its cap. Less is better.
Handicap = tuple[int, int]
NO_HANDICAP = (0, 0)


@dataclass
class Contact:
    """With one agent, which may have several hosts."""

    # The agent is silent if it has not spoken by then.
    due_by: float
    is_attached: bool = False


class Standing:
    def __init__(self, now: Callable[[], float] = float) -> None:
        self._now = now
        self._contacts: dict[str, Contact] = {}
        self._not_yet_heard = Contact(math.inf, is_attached=True)
        # For each failing host, when its rest ends and how long that is.
        self._rests: dict[str, tuple[float, float]] = {}
        # By host, the servers whose guests it has been told to make or fetch.
        self.booting: dict[str, set[str]] = defaultdict(set)

    def begin_term(self) -> None:
        self._not_yet_heard = Contact(self._now() + RETURNS_S)

    def end_term(self) -> None:
        self._contacts.clear()
        self._rests.clear()
        self.booting.clear()
        self._not_yet_heard = Contact(math.inf)

    def greet(self, hosts: Iterable[str]) -> Contact:
        contact = Contact(self._now() + RETURNS_S)
        self._contacts |= dict.fromkeys(hosts, contact)
        return contact

    def is_silent(self, name: str) -> bool:
        due_by = self._contacts.get(name, self._not_yet_heard).due_by
        return due_by != math.inf and due_by <= self._now()

    def is_lost(self, name: str) -> bool:
        """Silent while others are heard. If none is, the fault is probably not the hosts'."""
        return self.is_silent(name) and not all(map(self.is_silent, self._contacts))

    def handicap(self, host: Host, planned: int = 0, may_try: bool = True) -> Handicap:
        """For one more boot. A host that failed its last one may be tried with one at a time."""
        boots = len(self.booting.get(host.name, ())) + planned
        if failures := host.failed_boots:
            if boots or not may_try or self.is_resting(host):
                return failures, boots
            return NO_HANDICAP
        if not self._contacts.get(host.name, self._not_yet_heard).is_attached:
            return 0, boots + 1
        return NO_HANDICAP if boots < MOST_BOOTS else (0, boots + 1 - MOST_BOOTS)

    def note_boot(self, tx: Transaction, host: Host, error: str | None) -> None:
        if error is not None:
            self._rest(host)
            tx.put(host, failed_boots=host.failed_boots + 1, boot_error=error)
        elif host.failed_boots:
            tx.put(host, failed_boots=0, boot_error=None)

    def is_resting(self, host: Host) -> bool:
        """Or on trial."""
        if not host.is_failing:
            return False
        if self.booting.get(host.name):
            return True
        return host.name in self._rests and self._now() < self._rests[host.name][0]

    def _rest(self, host: Host) -> None:
        """Only a trial doubles it. While every host fails, many boots can fail in a moment."""
        ends_at, rest_s = self._rests.get(host.name, (math.inf, FIRST_REST_S))
        if host.failed_boots < FAILING_AT:
            rest_s = FIRST_REST_S
        elif self._now() >= ends_at:
            rest_s = min(2 * rest_s, LONGEST_REST_S)
        self._rests[host.name] = self._now() + rest_s, rest_s
