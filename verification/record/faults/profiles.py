"""Chooses faults. Only one at a time touches a group's replicas."""

import asyncio

from verification.record.faults.base import Faults
from verification.record.faults.members import replace, vouch
from verification.record.faults.nodes import crowd, cut, fail, fail_minority, one_dead
from verification.record.faults.repairs import home_move, restore, work_on_host
from verification.record.workload import now

MINORITY = [
    "kill_leader",
    "kill_leader",
    "kill_one",
    "pause_leader",
    "pause_one",
    "wipe",
    "old_disk",
    "reboot",
    "term_leader",
    "hand_over",
    "two_leaders",
    "region_leader",
    "region_one",
]
PROFILES = {
    "none": [],
    "minority": [*MINORITY, "agent"],
    "leaders": ["kill_leader", "two_leaders", "region_leader", "pause_leader"],
    "index": [
        "cut",
        "cut",
        "cut",
        "index_one",
        "index_one",
        "index_wipe",
        "index_pause",
        "index_all",
        "majority",
        "kill_leader",
    ],
    "cuts": ["cut", "cut", "cut", "cut_restart", "kill_leader", "agent"],
    "all": [
        *MINORITY,
        "cut",
        "cut",
        "cut",
        "cut",
        "cut_restart",
        "agent",
        "agent",
        "majority",
        "power_cut",
        "region_all",
        "index_one",
        "index_wipe",
        "index_pause",
        "index_all",
        "pause_all",
    ],
    "hosts": [
        "dead_agent",
        "fence",
        "fence",
        "fence_live",
        "drain",
        "flaky",
        "flaky",
        "kill_leader",
        "agent",
        "cut",
    ],
    "hosts_restore": ["fence", "drain", "flaky", "site_restore", "site_restore", "kill_leader"],
    "care": [
        "rotate_certificates",
        "rotate_token-keys",
        "rotate_authority",
        "backup",
        "doctor",
        "hand_over",
        "hand_over",
    ],
    "busy": ["crowd", "crowd", "kill_leader", "cut"],
    "regions": [
        "region_all",
        "region_all",
        "region_long",
        "region_majority",
        "region_leader",
        "region_leader",
        "region_one",
        "region_one_dead",
        "cut",
        "kill_leader",
    ],
    "five": ["two_of_five", "two_of_five", "two_of_five", "one_dead", "power_cut", "cut", "agent"],
    "resume": ["one_dead", "one_dead", "one_dead", "cut", "agent", "kill_leader"],
    "vouches": ["region_vouch", "region_vouch", "site_vouch", "cut", "kill_leader"],
    "replacements": ["region_replace", "region_replace", "site_replace", "cut", "kill_leader"],
    "homes": ["home_move", "home_move", "region_leader", "region_leader", "cut", "kill_leader"],
    "region_restore": [
        "region_restore",
        "region_restore",
        "cut",
        "kill_leader",
        "region_leader",
        "index_one",
    ],
    "site_restore": ["site_restore", "site_restore", "cut", "kill_leader", "index_one", "agent"],
}


async def inflict(faults: Faults, kind: str) -> None:
    rng, load = faults.rng, faults.load
    site, other = rng.sample(load.sites, 2)
    if load.hot and kind in ("kill_leader", "pause_leader", "crowd"):
        site = load.sites[0]
    region = rng.choice([r for r in load.regions if r not in faults.gone])
    index = rng.choice(load.indexes)
    groups = (
        {f"cut {site}"}
        if kind == "cut"
        else {f"cut {site}", site}
        if kind == "cut_restart"
        else {f"agent {site}"}
        if kind in ("agent", "dead_agent", "fence", "fence_live", "drain", "flaky")
        else {site, other}
        if kind == "two_leaders"
        else set(load.regions)
        if kind == "index_all"
        else {index.split("/")[0]}
        if kind.startswith("index")
        else {region}
        if kind.startswith(("region", "home"))
        else {site}
    )
    groups |= (
        {"restore"}
        if kind.endswith(("restore", "replace", "region_vouch"))
        or kind.startswith(("rotate", "home"))
        else {"crowd"}
        if kind == "crowd"
        else set()
    )
    if groups & faults.busy:
        return
    faults.busy |= groups
    nodes = faults.members[site]
    try:
        match kind:
            case "kill_leader" | "pause_leader" | "term_leader":
                await fail(faults, [await faults.leader(site)], kind.split("_")[0], leader=True)
            case "kill_one" | "pause_one":
                await fail(faults, [rng.choice(nodes)], kind.split("_")[0])
            case "wipe" | "old_disk" | "reboot":
                await fail(
                    faults,
                    [rng.choice([await faults.leader(site), rng.choice(nodes)])],
                    kind.split("_")[0],
                )
            case "hand_over":
                with faults.span("hand_over", [], group=site):
                    await faults.operate("group", "hand-over", site, "--to", rng.choice(nodes))
            case "two_leaders":

                async def second():
                    await asyncio.sleep(rng.choice([0, 0.3, 0.8, 1.5]))
                    await fail(faults, [await faults.leader(other)], leader=True)

                await asyncio.gather(
                    fail(faults, [await faults.leader(site)], leader=True), second()
                )
            case "majority":
                await fail(
                    faults, rng.sample(nodes, len(nodes) // 2 + 1), rng.choice(["kill", "pause"])
                )
            case "two_of_five":
                await fail_minority(faults, site)
            case "pause_all":
                await fail(faults, nodes, "pause")
            case "power_cut":
                await fail(faults, nodes, "reboot")
            case "agent":
                await fail(faults, [f"{site}/agent"], rng.choice(["kill", "pause"]))
            case "cut":
                await cut(faults, site)
            case "cut_restart":
                await cut(faults, site, lambda: fail(faults, nodes))
            case "region_leader":
                await fail(
                    faults,
                    [await faults.leader(region)],
                    rng.choice(["kill", "pause"]),
                    leader=True,
                )
            case "region_one":
                await fail(
                    faults,
                    [rng.choice(faults.members[region])],
                    rng.choice(["kill", "wipe", "old", "reboot"]),
                )
            case "region_all":
                await fail(faults, faults.members[region], rng.choice(["kill", "reboot", "pause"]))
            case "region_long":
                await fail(faults, faults.members[region], rng.choice(["kill", "pause"]), least=12)
            case "region_majority":
                await fail(
                    faults,
                    rng.sample(faults.members[region], len(faults.members[region]) // 2 + 1),
                    rng.choice(["kill", "pause"]),
                    least=4,
                )
            case "dead_agent":
                await fail(faults, [f"{site}/agent"], rng.choice(["kill", "pause"]), least=26)
            case "region_one_dead":
                await one_dead(faults, region)
            case "one_dead":
                await one_dead(faults, site)
            case "region_vouch" | "site_vouch":
                await vouch(faults, region if kind == "region_vouch" else site)
            case "region_replace" | "site_replace":
                await replace(faults, region if kind == "region_replace" else site)
            case "home_move":
                await home_move(faults, region)
            case "index_one" | "index_wipe" | "index_pause":
                await fail(faults, [index], {"one": "kill"}.get(kind[6:], kind[6:]))
            case "index_all":
                await fail(faults, load.indexes)
            case "region_restore":
                await restore(faults, region)
            case "site_restore":
                await restore(faults, site)
            case "fence" | "fence_live" | "drain" | "flaky":
                await work_on_host(faults, kind, site)
            case (
                "rotate_certificates"
                | "rotate_token-keys"
                | "rotate_authority"
                | "backup"
                | "doctor"
            ):
                with faults.span(kind, []):
                    await faults.operate(
                        *{
                            "backup": ("group", "backup", "--to", faults.lab.dir / "backups"),
                            "doctor": ("doctor",),
                        }.get(kind, (*kind.split("_"), *["--yes"] * ("token" not in kind)))
                    )
            case "crowd":
                await crowd(faults, site)
    finally:
        faults.busy -= groups


async def nemesis(faults: Faults, strike, kinds: list[str], end: float, gap: float) -> None:
    while kinds and now() + 3 < end:
        await asyncio.sleep(faults.rng.random() * 2 * gap)
        await strike(faults, faults.rng.choice(kinds))
