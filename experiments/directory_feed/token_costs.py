"""What a token and a password cost one node, in real CPU time."""

import timeit

from simulation.fleet import Fleet
from simulation.world import World
from skerry.identity import passwords


def main() -> None:
    with World(seed=1) as world:
        fleet = Fleet(world).start()
        tokens, token = fleet.leader("site-001").program.tokens, fleet.tenant.token
        print(f"a token has {len(token)} characters")
        for label, forget in (
            ("cached", lambda: None),
            ("after a directory change", lambda: tokens._directory_changed(None)),
            ("first sight", tokens._verified.clear),
        ):
            runs = timeit.repeat(lambda f=forget: (f(), tokens.check(token)), number=1000)
            print(f"check, {label}: {min(runs) * 1000:.1f} µs")
    runs = timeit.repeat(lambda: passwords._scrypt(b"x", b"y", passwords.DEFAULT_COST), number=1)
    print(f"one password hash: {min(runs) * 1000:.0f} ms")


if __name__ == "__main__":
    main()
