"""Sorts the calls of a chaos run that no fault excuses, by their words and then by time.

python -m verification.unexcused HISTORY
"""

import re
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from skerry.lab.chaos.checks.findings import Findings
from skerry.lab.chaos.checks.reads import Reads
from skerry.lab.chaos.checks.servers import gather_servers
from skerry.lab.chaos.checks.service import HEAL_S, Service
from skerry.lab.chaos.history import Call, History, Read, Run, Tally

# Calls that are further apart belong to two spells.
GAP_S = 2.0


def unexcused(history: History, run: Run, parts: list[int]) -> list[Call]:
    part, findings, found = history.load_parts(parts), Findings(), []
    service = Service(run, findings)
    reads = Reads(run, part.rows, gather_servers(part, Findings()), Findings())
    for call in (*part.events, *part.reads):
        if not isinstance(call, Tally):
            before = findings.broken.total()
            service.take(call, isinstance(call, Read) and reads.may_find_nothing(call))
            if findings.broken.total() > before:
                found.append(call)
    return found


def spells(calls: list[Call]) -> Iterator[list[Call]]:
    spell: list[Call] = []
    for call in sorted(calls, key=lambda call: call.answered):
        if spell and call.answered > spell[-1].answered + GAP_S:
            yield spell
            spell = []
        spell.append(call)
    yield spell


def describe(spell: list[Call], run: Run) -> str:
    """It names the site that most of the calls needed, and that site's latest faults."""
    began, ended = spell[0].answered, spell[-1].answered
    sites = Counter(site for call in spell for site in {call.site, call.home} if site >= 0)
    number, count = sites.most_common(1)[0]
    name = run.sites[number].name
    nodes = Counter(call.node + 1 for call in spell if call.site == number)
    faults = [
        f"{outage.how} {outage.name.replace(name, '')} {outage.began:.0f}-{outage.ended:.0f}"
        for outage in run.outages
        if name in outage.name and outage.began < ended and began < outage.ended + HEAL_S
    ]
    waits = sorted(call.answered - call.sent for call in spell)
    return (
        f"{len(spell)} at {began:.1f}-{ended:.1f} s, after {waits[len(waits) // 2]:.1f} s; "
        f"{count} {name} {dict(nodes)} {'; '.join(faults)}"
    )


def main() -> None:
    history = History(Path(sys.argv[1]))
    run, by_words = history.load_run(), defaultdict[str, list[Call]](list)
    with ProcessPoolExecutor() as pool:
        for calls in pool.map(partial(unexcused, history, run), run.parts_by_tenants()):
            for call in calls:
                by_words[f"{call.status} {re.sub('[0-9]+', 'N', call.message)[:90]}"].append(call)
    print("Idle, %:", *map(round, run.idle_percents))
    for words, calls in sorted(by_words.items(), key=lambda item: -len(item[1])):
        print(len(calls), words, dict(Counter(type(call).__name__ for call in calls)))
        for spell in sorted(spells(calls), key=len, reverse=True)[:3]:
            print(" ", describe(spell, run))


if __name__ == "__main__":
    main()
