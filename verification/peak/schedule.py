"""The faults of a whole run, which every machine works out for itself from the same seed.

A group has one fault at a time, on a minority of it. Every other fault has ended by the heal, and
none begins for a while after it, so that nothing excuses a stale listing then.
"""

import math
from collections.abc import Iterator
from random import Random
from typing import Any, NamedTuple

from skerry.lab.chaos.faults import CUT_SHARE

CUT_S = 60.0
CUT_AT_SHARE = 0.4
QUIET_AFTER_HEAL_S = 30.0
LENGTH_S = (2.0, 15.0)
OLD_DISK_AGE_S = 10.0
# What stopping and starting may add to a fault's length.
SLACK_S = 3.0
FIRST_AT_S = 10.0
SITE_REST_S, REGION_REST_S, AGENT_REST_S = (15.0, 200.0), (15.0, 50.0), (15.0, 700.0)
REPLICA_KINDS = ("kill_leader", "pause_leader", "kill", "pause", "old_disk", "empty_disk")
SITE_KINDS = ("kill_leader", *REPLICA_KINDS)
REGION_KINDS = (*REPLICA_KINDS, "kill_index", "pause_index", "kill_indexes")


class Fault(NamedTuple):
    at_s: float
    kind: str
    group: list[str]
    targets: list[str]  # For a leader's fault the whole group, of which only the leader is struck.
    length_s: float
    rebooted: bool = False


def plan_faults(
    cluster: dict[str, Any], indexes: list[str], seed: int, seconds: float
) -> list[Fault]:
    sites = [site["name"] for site in cluster["sites"]]
    cut_off = Random(f"{seed} cut").sample(sites, math.ceil(CUT_SHARE * len(sites)))
    cut = Fault(CUT_AT_SHARE * seconds, "cut", [], cut_off, min(CUT_S, seconds / 5))
    heal_s = cut.at_s + cut.length_s
    # A short run rests less, so that it still has faults.
    pace = min(1.0, seconds / 300)

    def deal(
        nodes: list[Any], kinds: tuple[str, ...], rest_s: tuple[float, float]
    ) -> Iterator[Fault]:
        group = [node["name"] for node in nodes]
        random = Random(f"{seed} {group[0]}")
        at_s = FIRST_AT_S + pace * random.uniform(0, rest_s[1] / 2)
        while at_s < seconds:
            kind, length_s = random.choice(kinds), random.uniform(*LENGTH_S)
            ends_s = at_s + length_s + SLACK_S + OLD_DISK_AGE_S * (kind == "old_disk")
            if ends_s < heal_s or at_s > heal_s + QUIET_AFTER_HEAL_S:
                targets = _targets(kind, group, indexes, random)
                yield Fault(at_s, kind, group, targets, length_s, random.random() < 0.5)
            at_s = ends_s + pace * random.uniform(*rest_s)

    faults = [cut]
    for site in cluster["sites"]:
        faults += deal(site["nodes"], SITE_KINDS, SITE_REST_S)
        faults += deal([site["agent"]], ("kill_agent", "pause_agent"), AGENT_REST_S)
    for region in cluster["regions"]:
        faults += deal(region["nodes"], REGION_KINDS, REGION_REST_S)
    return sorted(faults)


def _targets(kind: str, group: list[str], indexes: list[str], random: Random) -> list[str]:
    if kind.endswith("leader"):
        return group
    choices = [name for name in group if name in indexes] if "index" in kind else group
    return random.sample(choices, min(len(choices), len(group) // 2) if "indexes" in kind else 1)
