"""What a run measured. Figures from several processes add up."""

import math
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from itertools import zip_longest
from typing import Any, NamedTuple

# Durations are kept in buckets 1% wide and reported by the upper edge.
_BUCKETS_PER_E = 100
_SMALLEST_MS = 0.01
MAX_EXAMPLES = 20
# Launches that took this long are also kept one by one, up to so many in each process.
SLOW_LAUNCH_MS, MOST_SLOW_LAUNCHES = 50, 5000


class SlowLaunch(NamedTuple):
    due: float  # The Unix time.
    took_ms: float
    site: str
    tenant: str
    burst: int
    parts: list[float]


@dataclass
class Figures:
    durations: defaultdict[str, Counter[int]] = field(default_factory=lambda: defaultdict(Counter))
    counts: Counter[str] = field(default_factory=Counter)
    wrong_examples: list[str] = field(default_factory=list)
    error_examples: dict[str, str] = field(default_factory=dict)
    # For the launches in each bucket, the sum of each part of their time.
    parts: dict[int, list[float]] = field(default_factory=dict)
    slow: list[SlowLaunch] = field(default_factory=list)

    @classmethod
    def from_json(cls, stored: dict[str, Any]) -> "Figures":
        figures = cls(defaultdict(Counter), Counter(stored["counts"]), stored["wrong_examples"])
        figures.error_examples = stored["error_examples"]
        figures.parts = {int(bucket): sums for bucket, sums in stored.get("parts", {}).items()}
        figures.slow = [SlowLaunch(*launch) for launch in stored.get("slow", ())]
        for series, buckets in stored["durations"].items():
            figures.durations[series].update({int(bucket): n for bucket, n in buckets.items()})
        return figures

    def add(self, series: str, duration_ms: float, count: int = 1) -> None:
        self.durations[series][bucket_of(duration_ms)] += count

    def add_parts(self, duration_ms: float, parts: Iterable[float]) -> None:
        self._sum_parts(bucket_of(duration_ms), parts)

    def _sum_parts(self, bucket: int, parts: Iterable[float]) -> None:
        pairs = zip_longest(self.parts.get(bucket, ()), parts, fillvalue=0.0)
        self.parts[bucket] = [a + b for a, b in pairs]

    def wrong(self, what: str) -> None:
        """An answer that breaks a promise. It is told at once, as the run may never report."""
        print(f"Wrong answer: {what}", file=sys.stderr, flush=True)
        self.counts["wrong"] += 1
        if len(self.wrong_examples) < MAX_EXAMPLES:
            self.wrong_examples.append(what)

    def failed(self, kind: str, example: object) -> None:
        """A call that was not served, which breaks no promise."""
        self.counts[f"failed: {kind}"] += 1
        if kind not in self.error_examples:
            self.error_examples[kind] = str(example)

    def merge(self, other: "Figures") -> None:
        for series, buckets in other.durations.items():
            self.durations[series].update(buckets)
        for bucket, sums in other.parts.items():
            self._sum_parts(bucket, sums)
        self.counts.update(other.counts)
        self.slow += other.slow
        self.wrong_examples = (self.wrong_examples + other.wrong_examples)[:MAX_EXAMPLES]
        self.error_examples |= other.error_examples

    def size(self, series: str) -> int:
        return self.durations[series].total()

    def size_over(self, series: str, duration_ms: float) -> int:
        """Includes the bucket that holds that duration."""
        least = bucket_of(duration_ms)
        return sum(count for bucket, count in self.durations[series].items() if bucket >= least)

    def percentile_ms(self, series: str, percent: float) -> float:
        rank = self.size(series) * percent / 100
        for bucket, count in sorted(self.durations[series].items()):
            rank -= count
            if count and rank <= 0:
                return math.exp(bucket / _BUCKETS_PER_E)
        return math.nan

    def rounded_ms(self, series: str, percent: float) -> float | None:
        """None if no call was of that sort."""
        return round(self.percentile_ms(series, percent), 1) if self.size(series) else None


def bucket_of(duration_ms: float) -> int:
    return math.ceil(math.log(max(duration_ms, _SMALLEST_MS)) * _BUCKETS_PER_E)
