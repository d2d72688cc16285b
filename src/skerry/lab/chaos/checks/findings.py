"""What the checks found, and how much they had to look at."""

from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field

MAX_EXAMPLES = 5

PROMISES = {
    "durability": "nothing acknowledged is lost",
    "refusals": "nothing refused appears",
    "keys": "one key has one effect",
    "quota": "no quota is exceeded",
    "over quota": "403 only when the quota is used up",
    "no room": "409 only when no site has room",
    "hosts": "no host is exceeded",
    "leaks": "nothing leaks",
    "linearizability": "each VM's history is linearizable",
    "home reads": "a VM's home never shows it with an age",
    "listings": "each listing is true as of its age",
    "polls": "a poller loses no change",
    "reserves": "a launch within a reserve needs no other site",
    "tokens": "a token ends where it is revoked",
    "service": "a site with a majority keeps serving",
    "resumption": "writes resume within 1 s of a leader's death",
    "answers": "every request gets a proper answer within 10 s",
    "progress": "everything mends once the faults end",
}


@dataclass
class Findings:
    broken: Counter[str] = field(default_factory=Counter)
    examples: dict[str, list[str]] = field(default_factory=dict)
    checked: Counter[str] = field(default_factory=Counter)
    counts: Counter[str] = field(default_factory=Counter)

    def violation(self, promise: str, evidence: str) -> None:
        self.broken[promise] += 1
        self._keep(promise, [evidence])

    def merge(self, other: "Findings") -> None:
        self.broken += other.broken
        self.checked += other.checked
        self.counts += other.counts
        for promise, examples in other.examples.items():
            self._keep(promise, examples)

    def table(self) -> Iterator[str]:
        yield f"{'promise':<50}{'checked':>12}{'broken':>8}"
        for promise, words in PROMISES.items():
            yield f"{words:<50}{self.checked[promise]:>12,}{self.broken[promise]:>8,}"
        yield ""
        yield from (f"{what:<50}{count:>12,}" for what, count in sorted(self.counts.items()))

    def _keep(self, promise: str, examples: list[str]) -> None:
        self.examples[promise] = (self.examples.get(promise, []) + examples)[:MAX_EXAMPLES]
