"""What makes a page old: samples every index node's oldest site under the peak's changes."""

import argparse
import bisect
import gc
from collections import Counter, defaultdict

from experiments.listing.compare import LAUNCHES_PER_S, Trial
from experiments.listing.stand_ins import ADMIN
from skerry.listing import ListQuery
from skerry.listing.rounds import ROUND_S
from skerry.listing.streams.publisher import Publisher

SAMPLE_EVERY_S = 0.037
LATE_S = 0.1


def record_publications(trial: Trial) -> dict[int, list[tuple[float, str]]]:
    """For each site, when it was published, and from which site."""
    published, publish = defaultdict(list), Publisher.publish

    def recording(publisher, copies, part=None):
        if publisher._rpc.identity.role == "region":
            for copy in copies:
                published[copy.number].append((trial.world.now, publisher._rpc.site))
        publish(publisher, copies, part)

    Publisher.publish = recording
    return published


def connect_every_node(trial: Trial) -> None:
    """As under load, when each has asked its index for a page."""
    for node in trial.world.processes.values():
        if node.identity.role == "site":
            node.begin(node.program.listing.page(ADMIN, ListQuery(project_id="nobody")))
    trial.world.run_for(5)


def sample(trial: Trial, for_s: float) -> list[tuple[float, float, int, str]]:
    """Each has the age, the time, the oldest site, and where the index node stands."""
    samples, world = [], trial.world
    for _ in range(int(for_s / SAMPLE_EVERY_S)):
        world.run_for(SAMPLE_EVERY_S)
        for node in trial.indexes:
            watermarks = node.program.listing.index.watermarks
            site = min(watermarks, key=watermarks.get)
            age_s = node.runtime.clock.monotonic() - watermarks[site]
            samples.append((age_s, world.now, site, node.identity.site))
    return sorted(samples)


def cause(trial: Trial, published: dict, age_s: float, now: float, site: int, at: str) -> str:
    times = published[site]
    # The first publication after the watermark is the one that brought it.
    brought = bisect.bisect(times, (now - age_s, ""))
    trip_s = trial.world.internet.round_trip_s(times[brought][1], at) if times[brought:] else 0
    brought = bisect.bisect(times, (now - age_s + trip_s / 2, ""))
    if brought + 1 >= len(times):
        return "unknown"
    next_at = times[brought + 1][0]
    first_s = min(next_at, now - trip_s / 2) - (now - age_s + trip_s / 2) - ROUND_S - LATE_S
    second_s = now - next_at - trip_s / 2
    hops = ["to the collector"] * (first_s > LATE_S / 2) + ["between indexes"] * (second_s > LATE_S)
    return " and ".join(hops) or "neither"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sites", type=int, default=300)
    parser.add_argument("--seconds", type=float, default=150)
    parser.add_argument("--loss", type=float, default=0.01)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    gc.disable()
    trial = Trial("full", options.sites, options.loss, options.seed, replicas=3)
    published = record_publications(trial)
    trial.fill(0.01)
    connect_every_node(trial)
    trial.idle()
    trial.poisson(LAUNCHES_PER_S * trial.scale, options.seconds + 5, trial._launch)
    trial.world.run_for(5)
    frames, sent, cpu_s = trial.wan.frames, trial.wan.bytes, trial.cpu_s.total()
    samples = sample(trial, options.seconds)
    print(
        f"{(trial.wan.frames - frames) / options.seconds:.0f} frames/s,",
        f"{(trial.wan.bytes - sent) * 8e-6 / options.seconds:.1f} Mbit/s,",
        f"{(trial.cpu_s.total() - cpu_s) / options.seconds:.2f} cores",
    )
    trial.world.run_for(3)
    for share in (0.5, 0.9, 0.99, 0.999):
        older = samples[int(len(samples) * share) :]
        causes = Counter(cause(trial, published, *each) for each in older).most_common()
        late = ", ".join(f"{name} {count / len(older):.0%}" for name, count in causes)
        print(f"p{share * 100:g} {older[0][0] * 1000:.0f} ms; older ones were late: {late}")


if __name__ == "__main__":
    main()
