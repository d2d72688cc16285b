"""Wall clocks that are set wrong and then right, through a library that the lab's nodes load."""

import asyncio

from verification.record.faults.base import Faults
from verification.record.faults.profiles import inflict
from verification.record.lab import Lab

OF_CLOCKS = ["clock_leader", "clock_leader", "clock_one", "clock_site", "clock_region_leader"]
CLOCK_PROFILES = {
    "clocks": [*OF_CLOCKS, "kill_leader", "hand_over", "region_leader", "index_one", "cut", "cut"]
}
# An admin's token lasts 4 hours, so none of these ends one.
ERRORS_S = [-3600, -400, -30, -8, -3, 3, 8, 30, 400, 3600]


def set_clock(lab: Lab, node: str, error_s: int) -> None:
    setting = lab.dir / "logs" / f"{node.replace('/', '.')}.log.clock"
    draft = setting.with_suffix(".new")
    draft.write_text(str(error_s))
    draft.rename(setting)


async def choose_nodes(faults: Faults, kind: str) -> list[str]:
    rng, load = faults.rng, faults.load
    group = rng.choice(list(load.regions) if "region" in kind else load.sites)
    if kind == "clock_site":
        return faults.members[group]
    return [await faults.leader(group) if "leader" in kind else rng.choice(faults.members[group])]


async def inflict_on_clocks(faults: Faults, kind: str) -> None:
    """One group at a time has wrong clocks, so most sites' clocks agree. Other faults go on."""
    if kind not in OF_CLOCKS:
        await inflict(faults, kind)
        return
    if "clock" in faults.busy:
        return
    faults.busy.add("clock")
    nodes, error_s = await choose_nodes(faults, kind), faults.rng.choice(ERRORS_S)
    with faults.span("clock", [], nodes=nodes, error_s=error_s):
        for node in nodes:
            set_clock(faults.lab, node, error_s)
        await asyncio.sleep(faults.rng.choice([2, 8, 16]))
        for node in nodes:
            set_clock(faults.lab, node, 0)
    faults.busy.discard("clock")
