"""The background jobs that have failed unexpectedly, as the doctor is told of them."""

import math
from collections.abc import Callable

# Far longer than any pause between a job's attempts, so a lasting failure is always shown.
SHOWN_FOR_S = 600.0
MOST_SHOWN = 16


class FailedJobs:
    def __init__(self, now: Callable[[], float]) -> None:
        self._now = now
        # By the job's name, the latest last: what to say of it, and until when.
        self._latest: dict[str, tuple[str, float]] = {}

    def note(self, name: str, error: BaseException, is_tried_again: bool) -> None:
        """The error's text may quote a tenant's data, so only the log has that."""
        outlook = "is tried again" if is_tried_again else "has stopped"
        message = f'The job "{name}" failed with {type(error).__name__}, and {outlook}.'
        self._latest.pop(name, None)
        self._latest[name] = message, self._now() + SHOWN_FOR_S if is_tried_again else math.inf
        if len(self._latest) > MOST_SHOWN:
            del self._latest[min(self._latest, key=lambda each: self._latest[each][1])]

    def messages(self) -> tuple[str, ...]:
        return tuple(message for message, until in self._latest.values() if self._now() < until)
