"""What a launch that ran out of time was waiting for."""

from skerry.runtime.errands import TIMEOUT_S
from skerry.runtime.timing import spent

# A launch that has waited less has had time to ask every site for room.
LONG_WAIT_S = TIMEOUT_S / 2


def long_wait() -> str:
    """A sentence for its refusal, after a space; or nothing, if it has not waited long."""
    times = spent.get()
    if times is None or sum(times.waited_s.values()) < LONG_WAIT_S:
        return ""
    home, waited_s = max(times.waited_s.items(), key=lambda item: item[1])
    was_parked = times.parked_s > waited_s / 2
    cause = ", which held too few of its rights or had just come back" * was_parked
    return f" The launch had waited {waited_s:.0f} s for {home}{cause}."
