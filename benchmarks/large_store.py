"""The longest step of a replica whose store grows large, and what a snapshot of it costs.

    python -m benchmarks.large_store [--rows 1500000]

Ten minutes at 4,000 launches a second leave 1.5 million rows. Times are this thread's CPU time.
"""

import argparse
import os
from time import thread_time

from skerry.node.tuning import tune_memory
from skerry.store.machine import Effect, Machine
from skerry.store.outcomes import Outcome

WRITES_PER_S = 6000


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--rows", type=int, default=1_500_000)
    rows = parser.parse_args().rows
    tune_memory()
    machine, longest_s, all_s = Machine(None, 0.0), 0.0, 0.0
    for number in range(rows):
        writes = {b"key\0" + os.urandom(60): os.urandom(140)}
        effect = Effect(writes, os.urandom(16), number, Outcome(os.urandom(100)))
        began = thread_time()
        machine.apply([effect], number / WRITES_PER_S)
        all_s += (took_s := thread_time() - began)
        longest_s = max(longest_s, took_s)
    print(f"a write {1e6 * all_s / rows:.1f} us; the longest {1000 * longest_s:.1f} ms")
    began = thread_time()
    assert sum(map(len, machine.tables.frozen().chunks())) == rows
    print(f"cutting a snapshot {1000 * (thread_time() - began):.0f} ms")


if __name__ == "__main__":
    main()
