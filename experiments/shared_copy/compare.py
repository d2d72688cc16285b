"""One copy of a site's state for each machine, in LMDB, against one for each worker.

    python -m experiments.shared_copy.compare [--seconds 4]

It takes the log of a simulated site under load, and plays it into each in pieces of 4 ms.
It needs the `lmdb` package. See journal/design/commons.md.
"""

import argparse
import tempfile
import time
from random import Random

import lmdb

from benchmarks import lives
from simulation.fleet import Fleet, Layout
from simulation.world import World
from skerry.models.servers import Server
from skerry.store.lending import Borrower, Piece
from skerry.store.machine import decode_effect
from tests.api.things import SITE

PER_S, PIECE_ENTRIES = 2000, 24
SERVERS = Server.schema.primary.prefix


def record(seconds):
    hosts = {"hosts": 400, "host_vcpus": 144, "host_ram_mb": 589_824, "host_disk_gb": 4000}
    limits = {"instances": 10**5, "cores": 10**6, "ram": 10**9}
    with World(seed=1) as world:
        fleet = Fleet(world, Layout(sites=1, **hosts)).start()
        tenants = [fleet.new_tenant(f"tenant-{n}", **limits) for n in range(10)]
        replica, entries = fleet.leader(SITE).program.store.replica, []
        state, first = replica.view.copy(), replica.machine.applied

        def keep():
            new = replica.raft.log.between(first + len(entries), replica.machine.applied)
            entries.extend(entry.data for entry in new)

        replica.on_applied = keep
        lives.run(fleet, tenants, PER_S, seconds)
    entries = list(filter(None, entries))
    return state, [entries[at : at + PIECE_ENTRIES] for at in range(0, len(entries), PIECE_ENTRIES)]


def cpu_us(work, items):
    began = time.process_time()
    for item in items:
        work(item)
    return 1e6 * (time.process_time() - began)


def main(seconds, scratch):
    (state, pieces), count = record(seconds), PER_S * seconds
    own, shared = Borrower(), lmdb.open(scratch, 1 << 30, sync=False, writemap=True)
    own.take(Piece(0, 0, True, list(state.items()), [], True))
    own.machine.feeds.since(SERVERS, 0, 0)
    with shared.begin(write=True) as tx:
        tx.cursor().putmulti(state.items())

    def follow(piece):
        own.take(Piece(0, own.machine.applied, False, [], piece, True))

    def write(piece):
        with shared.begin(write=True) as tx:
            for data in piece:
                for key, value in decode_effect(data).writes.items():
                    tx.delete(key) if value is None else tx.put(key, value)

    def find_changes(piece):
        """A worker's listings still need each server's row from before and after a change."""
        with shared.begin() as tx:
            writes = (pair for data in piece for pair in decode_effect(data).writes.items())
            return [(key, tx.get(key), value) for key, value in writes if key.startswith(SERVERS)]

    each, once, still = (cpu_us(work, pieces) / count for work in (follow, write, find_changes))
    print(f"A life: {each:.0f} us for each copy; LMDB {once:.0f} once and {still:.0f} a worker.")
    keys = Random(1).choices(list(state), k=100_000)
    with shared.begin() as tx:
        reads = [cpu_us(get, keys) / len(keys) for get in (own.machine.tables.get, tx.get)]
    print("A read: {:.2f} us from a copy, and {:.2f} from LMDB.".format(*reads))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--seconds", type=float, default=4)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        main(parser.parse_args().seconds, directory)
