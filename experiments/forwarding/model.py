"""A model of forwarding in a large fleet: the bench's calls on the lab's geography, with no CPU.

A lost segment costs its link a round trip and 200 ms, as it does when nothing follows it, and a
lost SYN a second. A new connection is ready after two round trips. Connections are shared both
ways and close when idle. Links between a region and its own sites, and one from each node to each
region, are taken to be open already.
"""

import argparse
import math
from collections import Counter
from random import Random
from statistics import fmean
from types import SimpleNamespace

from skerry.lab.bench.figures import Figures
from skerry.lab.bench.workload import ENTER_ELSEWHERE_SHARE, plan_workload
from skerry.lab.geography import region_centres, round_trip_ms, site_position
from skerry.lab.settings import SITES_A_REGION
from skerry.lab.wan.tcp import RTO_FLOOR_S, handshake_s
from skerry.net.channel import IDLE_CLOSE_S
from skerry.runtime.budget import Budget

# As in release 0.3.0.
SMALL_FLEET_SITES, BUSY_CALLS, BUSY_WITHIN_S = 64, 4, 5.0
BACKGROUND_DIALS_PER_S, MAX_DIAL_BURST = 0.3, 6
REPLICAS, REGION_NODES, HUBS = 3, 5, 3
# For each launch: itself, its delete, and nine status calls.
CALLS_A_LAUNCH = 11
COLD_S, WARM_FROM_S, END_S = 30, 330, 420
BUDGET = 64
POLICIES = ("direct", "region", "busy", "budget", "hub at the site", "slow mesh", "shared")


class Model:
    def __init__(self, policy, sites, loss, seed):
        self.policy, self.loss, self.chance = policy, loss, Random(seed).random
        centres = region_centres(seed, max(1, round(sites / SITES_A_REGION)))
        self.region_of = [site * len(centres) // sites for site in range(sites)]
        self.at = [site_position(seed, str(s), centres[r]) for s, r in enumerate(self.region_of)]
        self.members = [
            sorted(
                (site for site in range(sites) if self.region_of[site] == region),
                key=lambda site, centre=centre: math.dist(self.at[site], centre),
            )[:REGION_NODES]
            for region, centre in enumerate(centres)
        ]
        # For each node: its peers, each with when the link is ready and when it was last used.
        self.links = [{} for _ in range(sites * REPLICAS)]
        self.first_choice = [int(self.chance() * REPLICAS) for _ in self.links]
        self.recent, self.counting_until = Counter(), 0.0
        self.handshakes, self.now = 0, 0.0
        clock = SimpleNamespace(monotonic=lambda: self.now)
        self.budgets = [Budget(clock, BACKGROUND_DIALS_PER_S, MAX_DIAL_BURST) for _ in self.links]

    def trip_s(self, one, other):
        return 0.0 if one == other else round_trip_ms(self.at[one], self.at[other]) / 1000

    def exchange_s(self, one, other):
        trip_s = self.trip_s(one, other)
        losses = (self.chance() < self.loss) + (self.chance() < self.loss) if trip_s else 0
        return trip_s + losses * (trip_s + RTO_FLOOR_S)

    def call(self, now, node, target):
        """Seconds beyond the pair's round trip, and whether the call went direct."""
        site, self.now = node // REPLICAS, now
        link = self._link(now, node, target)
        if not link and self._should_dial(now, node, target):
            link = self._dial(now, node, target)
        if not link and self.policy == "shared":
            neighbours = range(site * REPLICAS, (site + 1) * REPLICAS)
            link = next(filter(None, (self._link(now, n, target) for n in neighbours)), None)
        if not link and self.policy in ("slow mesh", "shared") and self.budgets[node].take():
            link = self._dial(now, node, target)
        if link and (link[0] <= now or self.policy == "direct"):
            link[1] = now
            took_s = max(0.0, link[0] - now) + self.exchange_s(site, target)
            return took_s - self.trip_s(site, target), True
        members = self.members[self.region_of[target]]
        hub = min(members[:HUBS], key=lambda member: self.trip_s(site, member))
        if self.policy == "hub at the site":
            hub = min(members, key=lambda m: self.trip_s(site, m) + self.trip_s(m, target))
        took_s = self.exchange_s(site, hub) + self.exchange_s(hub, target)
        return took_s - self.trip_s(site, target), False

    def connections(self, now):
        return [sum(now - link[1] < IDLE_CLOSE_S for link in own.values()) for own in self.links]

    def _link(self, now, node, target):
        for peer in range(target * REPLICAS, (target + 1) * REPLICAS):
            if link := self.links[node].get(peer):
                if now - link[1] < IDLE_CLOSE_S:
                    return link
                del self.links[node][peer], self.links[peer][node]
        return None

    def _should_dial(self, now, node, target):
        if self.policy in ("direct", "region"):
            return self.policy == "direct"
        if self.policy == "shared" and len(self.at) <= SMALL_FLEET_SITES:
            return True
        if self.policy == "budget" and len(self.links[node]) < BUDGET:
            return True
        if now > self.counting_until:
            self.recent, self.counting_until = Counter(), now + BUSY_WITHIN_S
        self.recent[node, target] += 1
        return self.recent[node, target] >= BUSY_CALLS

    def _dial(self, now, node, target):
        site, peer = node // REPLICAS, target * REPLICAS + self.first_choice[node]
        tcp_s = handshake_s(self.trip_s(site, target), self.loss, self.chance)
        link = [now + tcp_s + self.exchange_s(site, target), now]
        self.links[node][peer] = self.links[peer][node] = link
        self.handshakes += now >= WARM_FROM_S
        return link


def forwarded_calls(sites, seed):
    """The time, entry node and home site of each call that enters away from home."""
    random, workload = Random(seed), plan_workload([40 * 144] * sites, seed)
    launches = workload.launches(workload.tenants, random)
    homes = [next(launches).site for _ in range(100_000)]
    rate, now = workload.launches_per_s * CALLS_A_LAUNCH * ENTER_ELSEWHERE_SHARE, 0.0
    while (now := now + random.expovariate(rate)) < END_S:
        # A third of the calls ask after long-lived VMs, which are spread evenly.
        home = random.randrange(sites) if random.random() < 1 / 3 else random.choice(homes)
        entry = (home + random.randrange(1, sites)) % sites
        yield now, entry * REPLICAS + random.randrange(REPLICAS), home


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--sites", type=int, nargs="+", default=[30, 100, 300])
    parser.add_argument("--loss", type=float, default=1.0, help="percent")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    print("| sites | policy | cold p50 / p95 ms | warm p50 / p95 / p99 ms | direct | ", end="")
    print("site links a node, mean / most | handshakes/s |\n" + "|---" * 7 + "|")
    for sites in options.sites:
        calls = list(forwarded_calls(sites, options.seed))
        for policy in POLICIES:
            model, figures = Model(policy, sites, options.loss / 100, options.seed), Figures()
            for now, node, home in calls:
                beyond_s, is_direct = model.call(now, node, home)
                if now < COLD_S or now >= WARM_FROM_S:
                    figures.add("cold" if now < COLD_S else "warm", beyond_s * 1000)
                    figures.counts["direct"] += is_direct and now >= WARM_FROM_S
            cold, warm = (
                " / ".join(f"{figures.percentile_ms(name, percent):.0f}" for percent in percents)
                for name, percents in (("cold", (50, 95)), ("warm", (50, 95, 99)))
            )
            links = model.connections(END_S)
            print(
                f"| {sites} | {policy} | {cold} | {warm} | "
                f"{figures.counts['direct'] / figures.size('warm'):.0%} | "
                f"{fmean(links):.0f} / {max(links)} | "
                f"{model.handshakes / (END_S - WARM_FROM_S):.1f} |",
                flush=True,
            )


if __name__ == "__main__":
    main()
