"""Tries each spoiler on a copy of the sample, and names any check that none of them trips."""

import ast
import gc
import multiprocessing
import os
from functools import cache
from pathlib import Path

from verification.record import checks
from verification.record.checks.judge import SERVER_STEPS, THING_STEPS, judge
from verification.record.checks.report import violations
from verification.record.doctor import excuses, servers, things  # noqa: F401 (they add spoilers)
from verification.record.doctor.sample import SPOILERS, Sample, Spoiler, read_sample

Place = tuple[str, int]


def places_of_checks() -> set[Place]:
    """Every call of `flag` that can give a violation, and not only a note."""
    return {
        (path.name, node.lineno)
        for path in Path(checks.__file__).parent.glob("*.py")
        for node in ast.walk(ast.parse(path.read_text()))
        if isinstance(node, ast.Call)
        and ast.unparse(node.func) == "record.flag"
        and not is_always_note(node.args[0])
    }


def is_always_note(kind: ast.expr) -> bool:
    text = ast.unparse(kind).lstrip("f'\"")
    return text.startswith("note: ") and not text.startswith("note: ' *")


@cache
def judged_sample() -> Sample:
    return judge(Sample(read_sample()))


def try_spoiler(spoiler: Spoiler) -> set[Place]:
    """The checks that gave its finding. It changes the sample, so it needs a process of its own."""
    sample = judged_sample()
    spoiler(sample)
    spoilt = Sample(sample.lines)
    for step in SERVER_STEPS + THING_STEPS:
        step(spoilt)
        places = {place for kind, place in spoilt.violations if kind.startswith(SPOILERS[spoiler])}
        if places and violations(spoilt):
            return places
    return set()


def examine() -> list[str]:
    gc.disable()  # Each collection would make a forked process copy the whole sample.
    if found := violations(judged_sample()):
        return [f"before any spoiling: {each}" for each in found]
    failures, untripped = [], places_of_checks()
    print(f"{len(SPOILERS)} spoilers for {len(untripped)} checks", flush=True)
    processes = min(8, len(os.sched_getaffinity(0)))
    with multiprocessing.get_context("fork").Pool(processes, maxtasksperchild=1) as pool:
        for spoiler, places in zip(SPOILERS, pool.imap(try_spoiler, SPOILERS), strict=True):
            untripped -= places
            if not places:
                failures.append(f'{spoiler.__name__} did not give "{SPOILERS[spoiler]}"')
    return failures + [f"no spoiler trips checks/{name}:{line}" for name, line in sorted(untripped)]
