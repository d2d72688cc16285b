"""Faults at the peak. Every machine works out the same ones, and inflicts its own part of each."""

import json
import time
from collections.abc import Callable
from random import Random
from typing import Literal

from msgspec import Struct

from skerry.lab.bench.calls import PERIOD_S
from skerry.lab.control import Lab
from skerry.lab.plan import Plan

# Each fault lasts for one period of the bench's figures, and the next is the fleet's to recover in.
FAULTS_S = 3 * 2 * PERIOD_S


class Fault(Struct):
    name: str
    # From the start of the timing.
    at_s: float
    action: Literal["cut", "kill"]
    # Sites to cut, or processes to kill.
    victims: list[str]
    # Where launches may suffer by right.
    sites: list[str]


def draw(lab: Lab, plan: Plan, seed: int, spare: str, first_s: float) -> list[Fault]:
    """A lab with no relays has no cut, and one with a single region keeps it."""
    random = Random(f"faults {seed}")
    sites = [site.name for site in plan.sites if site.name != spare]
    cut = random.sample(sites, max(1, len(sites) // 10)) if plan.relays else []
    region = random.choice(plan.regions) if len(plan.regions) > 1 else ""
    nodes = [p.name for p in plan.processes if p.role == "region" and p.group == region]
    orphans = [site.name for site in plan.sites if site.region == region]
    groups = json.loads(lab.folder.fleet_map.read_bytes())
    index = [m["name"] for group in groups for m in group["members"] if m.get("keeps_index")]
    keeper = random.choice([name for name in index if name not in nodes] or index)
    faults = [
        Fault("a tenth of the sites cut", first_s, "cut", cut, cut),
        Fault(f"{region} lost", first_s + 2 * PERIOD_S, "kill", nodes, orphans),
        Fault(f"index node {keeper} killed", first_s + 4 * PERIOD_S, "kill", [keeper], []),
    ]
    return [fault for fault in faults if fault.victims]


def inflict(lab: Lab, faults: list[Fault], timed_from: float, tell: Callable[[str], None]) -> None:
    """`timed_from` is a Unix time."""
    running_here = {process.name for process in lab.processes()}
    for fault in faults:
        is_cut = fault.action == "cut"
        victims = [name for name in fault.victims if is_cut or name in running_here]
        steps = (lab.cut, lab.heal) if is_cut else (lab.kill, lab.start)
        for number, step in enumerate(steps if victims else ()):
            time.sleep(max(timed_from + fault.at_s + number * PERIOD_S - time.time(), 0))
            step(*victims)
            tell(f"{fault.name}: {step.__name__} at second {time.time() - timed_from:.1f}")
