"""What the judge prints beside its verdict: the run by time, and its refusals by their words."""

import re
from collections import Counter, defaultdict
from collections.abc import Iterator

from verification.peak.digest import Digest

STEP_S = 10
COLUMNS = ("launches", "deletes", "shows", "listings", "partial", "429", "503", "504", "no answer")
# A word with a digit in it, or a list of such words.
_NAMES = re.compile(r"[\w/-]*\d[\w/-]*((,| and) [\w/-]*\d[\w/-]*)*")


def timeline_lines(digests: list[Digest]) -> Iterator[str]:
    """Calls a second by when they were sent, and the milliseconds of launches at their own site."""
    steps, times = defaultdict[int, Counter[str]](Counter), defaultdict[int, list[int]](list)
    for digest in digests:
        for second, counts in digest.timeline.items():
            steps[second // STEP_S * STEP_S].update(counts)
        for second, launch_ms in digest.launch_ms.items():
            times[second // STEP_S * STEP_S] += launch_ms
    yield "from s" + "".join(f"{column:>11}" for column in (*COLUMNS, "p99 ms", "slowest"))
    for step, counts in sorted(steps.items()):
        ms = sorted(times[step]) or [0]
        rates = "".join(f"{counts[column] / STEP_S:>11,.1f}" for column in COLUMNS)
        yield f"{step:>6}{rates}{ms[len(ms) * 99 // 100]:>11,}{ms[-1]:>11,}"


def refusal_lines(digests: list[Digest]) -> Iterator[str]:
    sent = defaultdict[str, list[float]](list)
    for each in (refusal for digest in digests for refusal in digest.refusals):
        sent[f"{each.status} to {each.kind}: {_NAMES.sub('_', each.message)}"].append(each.sent)
    for words, times in sorted(sent.items(), key=lambda group: -len(group[1])):
        yield f"{len(times):>9,} from {min(times):.0f} to {max(times):.0f} s, {words}"
