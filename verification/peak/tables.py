"""What the judge prints beside its verdict: the run by time, and its refusals by cause."""

import re
from collections import Counter, defaultdict
from collections.abc import Iterator

from verification.peak.causes import Causes
from verification.peak.digest import Digest, Refusal, knowing_faults
from verification.peak.inflict import Log

STEP_S = 10
CALLS = ("launches", "deletes", "shows", "listings", "polls")
COLUMNS = (*CALLS, "partial", "429", "503", "504", "no answer")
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


def refusal_lines(digests: list[Digest], logs: list[Log]) -> Iterator[str]:
    causes = Causes(knowing_faults(digests[0].run, logs))
    by_cause = defaultdict[str, list[Refusal]](list)
    for refusal in (refusal for digest in digests for refusal in digest.refusals):
        by_cause[causes.of(refusal)].append(refusal)
    for cause, refusals in sorted(by_cause.items(), key=lambda group: -len(group[1])):
        yield f"{len(refusals):>9,} {cause}"
        yield from _by_words(refusals)


def _by_words(refusals: list[Refusal]) -> Iterator[str]:
    sent = defaultdict[str, list[float]](list)
    for each in refusals:
        sent[f"{each.status} to {each.kind}: {_NAMES.sub('_', each.message)}"].append(each.sent)
    for words, times in sorted(sent.items(), key=lambda group: -len(group[1])):
        yield f"{len(times):>18,} from {min(times):.0f} to {max(times):.0f} s, {words}"
