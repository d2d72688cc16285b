"""Keeps pages from filling a link, so that feeds, quota and the directory never wait behind many.

Only a window of their bytes is on its way at once. The other end gives receipts, and the window
is what the link carries in a round trip and a little more. Further pages wait here, where every
other frame passes them, and projects take turns. A page that waits too long is replaced by a
refusal. That is soon once the queue has stood for a while (see journal/design/thin-links.md).
"""

import asyncio
import math
from collections import deque
from collections.abc import Callable
from contextvars import Context
from typing import NamedTuple

from skerry.net.slow_members import AVOID_FOR_S

# An answer that fits one packet costs no more than its refusal would.
UNCOUNTED_BYTES = 1400
LEAST_BYTES, FIRST_BYTES, MOST_BYTES = 8 << 10, 128 << 10, 1 << 20
RECEIPT_EVERY_BYTES = 32 << 10
MAX_UNANSWERED = 256
# How long pages may hold up the frames behind them. A lost packet does as much.
DELAY_S = 0.25
# A burst may wait this long, which still leaves its pages within the listings' bound.
MAX_WAIT_S = 2.0
SHORT_WAIT_S = 0.1
STANDING_S = 2.0
# Longer than callers avoid a member that refused them, so that their return is no new burst.
STAYS_FULL_S = 2 * AVOID_FOR_S


class _Page(NamedTuple):
    frame: bytes
    since: float
    refuse: Callable[[], object]


class _Asked(NamedTuple):
    sent_bytes: int
    in_flight_bytes: int
    at: float


class PageWindow:
    def __init__(
        self,
        now: Callable[[], float],
        send: Callable[[bytes], None],
        ask_for_receipt: Callable[[int], None],
        round_trip_s: float,
    ) -> None:
        self._now, self._send, self._ask_for_receipt = now, send, ask_for_receipt
        self._least_trip_s, self._window_bytes = round_trip_s, float(FIRST_BYTES)
        # Totals over the link's life.
        self._sent_bytes = self._asked_bytes = self._received_bytes = 0
        self._asked: deque[_Asked] = deque(maxlen=MAX_UNANSWERED)
        self._waiting: dict[str, deque[_Page]] = {}
        self._waiting_since, self._refused_at = math.inf, -math.inf
        self._has_timer = False

    @property
    def is_open(self) -> bool:
        return self._sent_bytes - self._received_bytes < self._window_bytes

    @property
    def has_room_to_spare(self) -> bool:
        """For a second copy of a small page, which only saves time."""
        return self.is_open and self._window_bytes > 2 * LEAST_BYTES and not self._is_full()

    def turns_away(self, project_id: str) -> bool:
        """Whether to refuse a call before its page is made."""
        if is_hopeless := project_id in self._waiting and self._is_full():
            self._refused_at = self._now()
        return is_hopeless

    def offer(self, frame: bytes, project_id: str, refuse: Callable[[], object]) -> None:
        if self.is_open:
            return self._let_go(frame)
        self._waiting.setdefault(project_id, deque()).append(_Page(frame, self._now(), refuse))
        self._waiting_since = min(self._waiting_since, self._now())
        self._set_timer()

    def take_receipt(self, total_bytes: int) -> None:
        while self._asked and self._asked[0].sent_bytes <= total_bytes:
            if (asked := self._asked.popleft()).sent_bytes == total_bytes:
                self._resize(asked.in_flight_bytes, self._now() - asked.at)
        self._received_bytes = max(self._received_bytes, min(total_bytes, self._sent_bytes))
        while self._waiting and self.is_open:
            # Putting the project back last makes the order a round robin.
            pages = self._waiting.pop(project_id := next(iter(self._waiting)))
            self._let_go(pages.popleft().frame)
            if pages:
                self._waiting[project_id] = pages
        if not self._waiting:
            self._waiting_since = math.inf

    def _resize(self, in_flight_bytes: int, trip_s: float) -> None:
        self._least_trip_s = min(self._least_trip_s, trip_s)
        factor = (self._least_trip_s + DELAY_S) / max(trip_s, DELAY_S / 8)
        if factor >= 1:
            size = max(self._window_bytes, in_flight_bytes * factor)
        else:
            size = min(self._window_bytes, in_flight_bytes) * max(factor, 0.5)
        self._window_bytes = min(max(size, LEAST_BYTES), MOST_BYTES)

    def _let_go(self, frame: bytes) -> None:
        self._send(frame)
        self._sent_bytes = sent = self._sent_bytes + len(frame)
        if sent - self._asked_bytes >= min(self._window_bytes / 2, RECEIPT_EVERY_BYTES):
            self._ask()

    def _ask(self) -> None:
        self._asked_bytes = sent = self._sent_bytes
        self._asked.append(_Asked(sent, sent - self._received_bytes, self._now()))
        self._ask_for_receipt(sent)

    def _is_full(self) -> bool:
        """Refusals can empty the queue, which must not pass for the end of the overload."""
        now = self._now()
        return now - self._waiting_since > STANDING_S or now - self._refused_at < STAYS_FULL_S

    def _set_timer(self) -> None:
        if not self._has_timer:
            self._has_timer = True
            asyncio.get_running_loop().call_later(SHORT_WAIT_S, self._review, context=Context())

    def _review(self) -> None:
        self._has_timer, now = False, self._now()
        before = now - (SHORT_WAIT_S if self._is_full() else MAX_WAIT_S)
        for project_id, pages in list(self._waiting.items()):
            while pages and pages[0].since < before:
                self._refused_at = now
                pages.popleft().refuse()
            if not pages:
                del self._waiting[project_id]
        if not self._waiting:
            self._waiting_since = math.inf
            return
        # The window may have shrunk below the bytes for which no receipt was asked.
        if not self._asked or now - self._asked[-1].at > MAX_WAIT_S:
            self._ask()
        self._set_timer()
