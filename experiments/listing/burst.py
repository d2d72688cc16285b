"""How old listings get, for a tenant that launches thousands of large servers and for the rest."""

import argparse
import gc

from experiments.listing.compare import LAUNCHES_PER_S, Trial
from experiments.listing.stand_ins import ADMIN
from skerry.listing import ListQuery
from skerry.mapper import replace

SITE, KEYS, VALUE_BYTES = 7, 30, 100
BURSTING, BYSTANDER = "b" * 32, "c" * 32


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("servers", type=int)
    parser.add_argument("--per-s", type=float, default=1000, help="launches a second")
    parser.add_argument("--distinct", action="store_true", help="no two values are alike")
    parser.add_argument("--sites", type=int, default=60)
    parser.add_argument("--loss", type=float, default=0.01)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    gc.disable()
    trial = Trial("full", options.sites, options.loss, options.seed)
    world, load = trial.world, trial.load

    def metadata() -> dict[str, str]:
        return {f"key-{n}": load.chance.randbytes(VALUE_BYTES // 2).hex() for n in range(KEYS)}

    def launch(project: str, shared: dict[str, str] | None) -> None:
        _, server = load.server(world.now, SITE)
        server = replace(server, project_id=project, metadata=shared or metadata())
        trial._write(SITE, server)
        world.after(0.5, trial._write, SITE, load.booted(server))

    launch(BYSTANDER, None)
    launch(BURSTING, None)
    trial.fill(0.1)
    for_s, shared = options.servers / options.per_s + 30, None if options.distinct else metadata()
    trial.poisson(LAUNCHES_PER_S * trial.scale, for_s, trial._launch)
    for number in range(options.servers):
        world.after(2 + number / options.per_s, launch, BURSTING, shared)
    # Readers in every region, at both of its index nodes.
    readers = [trial.endpoints[n + odd] for n in range(1, options.sites, 20) for odd in (0, 1)]
    ages, refused = {BURSTING: [0], BYSTANDER: [0]}, {BURSTING: 0, BYSTANDER: 0}

    def read(reader, project: str) -> None:
        def record(done) -> None:
            if done.error:
                refused[project] += 1
            else:
                ages[project].append(done.result().age_of(done.result().rows[0].id)[0])

        query = ListQuery(project_id=project, limit=1)
        reader.begin(reader.program.listing.page(ADMIN, query)).then(record)

    for _ in range(int(for_s * 4)):
        for reader in readers:
            read(reader, BURSTING)
            read(reader, BYSTANDER)
        world.run_for(0.25)
    for label, project in (("its own", BURSTING), ("another tenant's", BYSTANDER)):
        worst_s = max(ages[project]) / 1000
        print(f"{label} oldest row: {worst_s:.1f} s; pages refused: {refused[project]}")


if __name__ == "__main__":
    main()
