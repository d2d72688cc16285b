"""Short profiles of a machine's busiest processes, sampled from outside without stopping them."""

import subprocess
import sys
import tempfile
from collections import Counter, defaultdict
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from msgspec import Struct

from skerry.lab.bench import machines

PROFILE_S, SAMPLES_A_SECOND = 15, 100
MOST_KEPT, MOST_SHOWN = 150, 12
# Its own samples are the native loop, its reads, and threads that fell idle as they were sampled.
EVENT_LOOP = "Runner.run (asyncio/runners.py)"


class Profile(Struct):
    phase: str
    role: str
    process: str
    # Samples in which a thread was running: in all, by its innermost function, and by every one.
    samples: int
    own: dict[str, int]
    within: dict[str, int]
    # Why there are none, as when the machine forbids one process to read another.
    problem: str = ""


def profile_busiest(
    phase: str, before: machines.Reading, after: machines.Reading, seconds: int
) -> list[Profile]:
    """One process of each role, by its work between those readings."""
    pids = {process.name: pid for pid, process in after.processes.items()}
    ranked = sorted(machines.between(before, after).processes, key=lambda p: p.on_core_s)
    busiest = {process.role: process.name for process in ranked if process.role != "load"}

    def profile(role: str) -> Profile:
        stacks, problem = _sample(pids[busiest[role]], seconds)
        own, within = Counter[str](), Counter[str]()
        for stack, count in stacks:
            own[stack[-1]] += count
            within.update(dict.fromkeys(stack, count))
        kept = (dict(each.most_common(MOST_KEPT)) for each in (own, within))
        return Profile(phase, role, busiest[role], own.total(), *kept, problem=problem)

    with ThreadPoolExecutor(max(len(busiest), 1)) as pool:
        return list(pool.map(profile, busiest))


def _sample(pid: int, seconds: int) -> tuple[list[tuple[list[str], int]], str]:
    with tempfile.NamedTemporaryFile("r") as folded:
        options = f"--duration={seconds}", f"--rate={SAMPLES_A_SECOND}", f"--output={folded.name}"
        command = Path(sys.executable).with_name("py-spy"), "record", f"--pid={pid}", *options
        flags = "--nonblocking", "--nolineno", "--format=raw"
        done = subprocess.run([*command, *flags], capture_output=True, text=True)
        lines = (line.rstrip().rpartition(" ") for line in folded)
        stacks = [(_in_the_loop(stack.split(";")), int(n)) for stack, _, n in lines if stack]
    return stacks, "" if stacks else done.stderr.strip()[:200]


def _in_the_loop(stack: list[str]) -> list[str]:
    return stack[stack.index(EVENT_LOOP) :] if EVENT_LOOP in stack else stack


def tables(profiles: Iterable[Profile]) -> list[str]:
    grouped = defaultdict[tuple[str, str], list[Profile]](list)
    for profile in profiles:
        grouped[profile.phase, profile.role].append(profile)
    lines = ["", "Profiles give the time in a function itself, and then with all that it calls."]
    for (phase, role), alike in sorted(grouped.items()):
        samples, names = sum(p.samples for p in alike), ", ".join(p.process for p in alike)
        lines += ["", f"Profile of {role}, {phase}: {samples:,} samples of {names}"]
        lines += {profile.problem for profile in alike if profile.problem}
        own = sum((Counter(profile.own) for profile in alike), Counter[str]())
        within = sum((Counter(profile.within) for profile in alike), Counter[str]())
        shown = (each.most_common(MOST_SHOWN) for each in (own, within))
        for pairs in zip(*shown, strict=False):
            itself, with_calls = (f"{count / samples:4.0%} {name}" for name, count in pairs)
            lines.append(f"{itself:<80} {with_calls}")
    return lines
