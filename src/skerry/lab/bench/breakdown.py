"""Where the time of launches at their own site went, and who had the slowest ones."""

import math
import time
from collections import Counter, defaultdict
from typing import NamedTuple

from skerry.lab.bench.client import Answer
from skerry.lab.bench.figures import (
    MOST_SLOW_LAUNCHES,
    SLOW_LAUNCH_MS,
    Figures,
    SlowLaunch,
    bucket_of,
)

# These begin the names of series. Each goes on with a name, a bar and the launch's largest part.
BY_TENANT, BY_SITE = "by ", "at "
SPANS, NAMED = 10, 5


class Parts(NamedTuple):
    """Of one launch, in ms. The handler's three come from its reply's `Server-Timing`."""

    late_load: float
    earlier_tries: float
    connecting: float
    outside_the_handler: float
    forwarding: float
    committing: float
    rights: float

    @classmethod
    def of(cls, answer: Answer, due: float, first_at: float, last_at: float, now: float) -> "Parts":
        """The first try and the last began at those times."""
        sent_at, timing = max(answer.sent_at, last_at), server_timing(answer)
        handler = [timing.get(name, 0.0) for name in (b"forward", b"commit", b"rights")]
        before = first_at - due, last_at - first_at, sent_at - last_at
        outside = (now - sent_at) * 1000 - sum(handler)
        return cls._make((*(1000 * seconds for seconds in before), outside, *handler))


NAMES = [name.replace("_", " ") for name in Parts._fields]


def server_timing(answer: Answer) -> dict[bytes, float]:
    entries = answer.headers.get(b"server-timing", b"").split(b",")
    named = (entry.strip().partition(b";dur=") for entry in entries)
    return {name: float(duration) for name, _, duration in named if duration}


def note(
    figures: Figures, took_ms: float, parts: Parts, tenant: str, site: str, burst: int
) -> None:
    """For a launch that has just ended."""
    if took_ms >= SLOW_LAUNCH_MS and len(figures.slow) < MOST_SLOW_LAUNCHES:
        due, rounded = time.time() - sum(parts) / 1000, [round(ms, 1) for ms in parts]
        figures.slow.append(SlowLaunch(due, took_ms, site, tenant, burst, rounded))
    figures.add_parts(took_ms, parts)
    cause = NAMES[parts.index(max(parts))]
    figures.add(f"{BY_TENANT}{tenant}|{cause}", took_ms)
    figures.add(f"{BY_SITE}{site}|{cause}", took_ms)


def parts_table(figures: Figures, series: str) -> list[list[str]]:
    """Means, over the middle half of that series and over its slowest 1%."""
    rows = [["a launch's parts, mean ms", "all", *NAMES]]
    for name, low, high in (("typical", 25, 75), ("slowest 1%", 99, 100)):
        least, most = (_edge(figures, series, percent) for percent in (low, high))
        buckets = [bucket for bucket in figures.parts if least <= bucket <= most]
        count = sum(figures.durations[series][bucket] for bucket in buckets)
        means = [
            sum(each) / count for each in zip(*map(figures.parts.__getitem__, buckets), strict=True)
        ]
        rows.append([name, *(f"{ms:.1f}" for ms in (sum(means), *means))])
    return rows


def by_site(figures: Figures) -> Figures:
    sites = Figures()
    for name, _, buckets in _split(figures, BY_SITE):
        sites.durations[name].update(buckets)
    return sites


def tails_by_site(figures: Figures) -> list[float]:
    """Each site's own p99."""
    sites = by_site(figures)
    return [sites.percentile_ms(site, 99) for site in sites.durations]


def tails_in_turn(figures: Figures, seconds: float) -> list[float]:
    """The p99 of each tenth of the run."""
    spans, length = Figures(), math.ceil(seconds / SPANS)
    for second in range(math.ceil(seconds)):
        spans.durations[str(second // length)].update(figures.durations.get(f"second {second}"))
    return [spans.percentile_ms(span, 99) for span in spans.durations]


def slowest(figures: Figures, series: str) -> list[str]:
    """Who had the slowest 1% of that series, and which part was the largest in them."""
    least, lines = _edge(figures, series, 99), []
    for prefix in (BY_TENANT, BY_SITE):
        sent, slow = Counter[str](), defaultdict[str, Counter[str]](Counter)
        for name, cause, buckets in _split(figures, prefix):
            sent[name] += buckets.total()
            slow[name][cause] += sum(n for bucket, n in buckets.items() if bucket >= least)
        causes = sum(slow.values(), Counter[str]())
        if prefix == BY_TENANT:
            lines.append(f"the slowest 1%, by their largest part: {_shares(causes)}")
        worst = sorted(slow.items(), key=lambda each: -each[1].total())[:NAMED]
        lines += [
            f"  {own.total() / causes.total():4.0%} {prefix}{name}, with "
            f"{sent[name] / sent.total():.1%} of all launches: {_shares(own)}"
            for name, own in worst
            if own.total()
        ]
    return lines


def _edge(figures: Figures, series: str, percent: float) -> int:
    # A percentile is its bucket's upper edge, which rounding could put in the next.
    return bucket_of(0.999 * figures.percentile_ms(series, percent))


def _split(figures: Figures, prefix: str) -> list[tuple[str, str, Counter[int]]]:
    found = []
    for series, buckets in figures.durations.items():
        if series.startswith(prefix):
            name, _, cause = series.removeprefix(prefix).rpartition("|")
            found.append((name, cause, buckets))
    return found


def _shares(causes: Counter[str]) -> str:
    return ", ".join(f"{name} {n / causes.total():.0%}" for name, n in causes.most_common(4) if n)
