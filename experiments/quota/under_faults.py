"""How long a tenant at its limit waits for an answer while leaders fail, on simulated nodes.

The tenants are the chaos run's rivals. Leaders fail about twice as often as a poll meets them in
verification/peak, so that the tail shows in minutes.
"""

import argparse
import logging
import re
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import chain, cycle
from random import Random
from typing import NamedTuple

from simulation.fleet import Client, Fleet, Layout
from simulation.world import Weather, World
from skerry.lab.bench.workload import draw_cores

LAYOUT = Layout(sites=40, regions=8, region_replicas=5, index_nodes=1, hosts=2, host_vcpus=64)
LIMITS = ({"instances": 10, "cores": 24}, {"instances": 4, "cores": 8})
LAUNCHES_PER_S = 4.0
LIFE_S = 4.0
FORWARDED_SHARE = 0.15
LIMIT_CHANGE_EVERY_S = 5.0
FAULTS_PER_S = {"region": 0.2, "site": 0.5}
FROZEN_SHARE = 0.4
FAULT_S = (2.0, 15.0)
CATCH_UP_S = 5.0


class Answer(NamedTuple):
    seconds: float
    status: int
    message: str
    seed: int
    sent: float


class Trial:
    def __init__(self, world: World, seed: int, seconds: float, scale: int = 1) -> None:
        self.world, self.seed = world, seed
        # Apart from the tenants', so that every version of the code meets the same faults.
        self.random, self.fate = world.random_for("tenants"), world.random_for("faults")
        self.fleet = fleet = Fleet(world, LAYOUT).start()
        limits = {unit: scale * limit for unit, limit in LIMITS[0].items()}
        tenants = [fleet.new_tenant(f"rival-{n}", **limits) for n in range(max(1, 4 // scale))]
        world.internet.weather = Weather(retransmit=0.01)
        world.run_for(10)
        self.until = world.now + seconds
        self.answers: list[Answer] = []
        self.out: dict[str, tuple[float, float]] = {}
        for tenant in tenants:
            self.repeat(self.random, scale * LAUNCHES_PER_S, partial(self.launch, tenant))
        for tenant in tenants[1::2]:
            squeeze = partial(self.squeeze, tenant, cycle(LIMITS))
            self.repeat(self.random, 1 / LIMIT_CHANGE_EVERY_S, squeeze)
        self.repeat(self.fate, FAULTS_PER_S["region"], partial(self.strike, fleet.regions))
        self.repeat(self.fate, FAULTS_PER_S["site"], partial(self.strike, fleet.sites))

    def repeat(self, random: Random, per_s: float, act: Callable[[], None]) -> None:
        def turn() -> None:
            if self.world.now < self.until:
                act()
                self.repeat(random, per_s, act)

        self.world.after(random.expovariate(per_s), turn)

    def is_out(self, node: str, since: float) -> bool:
        return node in self.out and self.out[node][1] > since

    def healthy_node(self, site: str) -> str:
        nodes = [node.name for node in self.fleet.nodes(site)]
        return self.random.choice([n for n in nodes if not self.is_out(n, self.world.now)])

    def strike(self, groups: list[str]) -> None:
        group, now = self.fate.choice(groups), self.world.now
        length_s, is_frozen = self.fate.uniform(*FAULT_S), self.fate.random() < FROZEN_SHARE
        leader = self.fleet.current_leader(group)
        if leader is None or any(self.is_out(n.name, now) for n in self.fleet.nodes(group)):
            return
        self.out[leader.name] = now, now + length_s + CATCH_UP_S
        (leader.pause if is_frozen else leader.kill)()
        self.world.after(length_s, leader.resume if is_frozen else leader.start)

    def squeeze(self, tenant: Client, limits: cycle) -> None:
        admin = self.fleet.admin.at(self.healthy_node(self.random.choice(self.fleet.sites)))
        admin.begin_set_limits(tenant.project_id, **next(limits))

    def launch(self, tenant: Client) -> None:
        random, sent = self.random, self.world.now
        site = random.choice(self.fleet.sites)
        entry = random.choice(self.fleet.sites) if random.random() < FORWARDED_SHARE else site
        node = self.healthy_node(entry)

        def answered(launch) -> None:
            if self.is_out(node, sent):
                return
            reply = launch.result()
            message = reply.body.decode() if reply.status > 403 else ""
            self.answers.append(
                Answer(self.world.now - sent, reply.status, message, self.seed, sent)
            )
            if reply.status == 202:
                self.world.after(random.expovariate(1 / LIFE_S), partial(delete, reply.id))

        def delete(server_id: str) -> None:
            tenant.at(self.healthy_node(site)).begin_destroy(server_id)

        tenant.at(node).begin_launch(draw_cores(random), site).then(answered)


def run(seconds: float, scale: int, seed: int) -> list[Answer]:
    logging.disable()
    with World(seed) as world:
        trial = Trial(world, seed, seconds, scale)
        world.run_for(seconds + 12)
        return trial.answers


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--seeds", type=int, default=8)
    parser.add_argument("--seconds", type=float, default=120)
    parser.add_argument("--scale", type=int, default=1, help="fewer tenants, so much larger")
    parser.add_argument("--jobs", type=int)
    options = parser.parse_args()
    seeds = range(options.first_seed, options.first_seed + options.seeds)
    with ProcessPoolExecutor(options.jobs) as pool:
        runs = pool.map(partial(run, options.seconds, options.scale), seeds)
    answers = sorted(chain.from_iterable(runs))
    print(len(answers), "launches:", dict(Counter(answer.status for answer in answers)))
    for share in (0.5, 0.9, 0.99, 0.999):
        print(f"p{share * 100:g} {answers[int(share * len(answers))].seconds:.2f} s")
    print("over 5 s:", sum(answer.seconds > 5 for answer in answers))
    failed = [answer for answer in answers if answer.message]
    for cause, count in Counter(re.sub(r"[0-9a-f]{32}|\d+", "", a.message) for a in failed).items():
        print(count, cause)
    for answer in answers[-5:] + failed[:5]:
        print(f"seed {answer.seed} at {answer.sent:.2f}: {answer.status} in {answer.seconds:.2f} s")


if __name__ == "__main__":
    main()
