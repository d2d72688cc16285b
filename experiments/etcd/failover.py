"""How long writes at a Skerry site's surviving nodes wait when its leader is killed or paused."""

import argparse
import json
import random
import signal
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from compare import Side, add_skerry_site, free_ports

WRITES_PER_NODE_S, READS_PER_NODE_S = 100, 20


def longest_wait_ms(fault: signal.Signals) -> float:
    with ExitStack() as stack:
        root = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        side = Side("skerry", stack)
        add_skerry_site(side, "site", root, root / "marks", free_ports(3))
        roles = {worker.stdout.readline().split()[1]: worker for worker in side.workers}
        leader = roles["leader"]
        for worker in side.workers:
            phase = [2.5, WRITES_PER_NODE_S, READS_PER_NODE_S]
            print(json.dumps(phase), file=worker.stdin, flush=True)
        time.sleep(random.uniform(0.7, 1.2))
        leader.send_signal(fault)
        results = [json.loads(w.stdout.readline()) for w in side.workers if w is not leader]
        assert not any(result["errors"] for result in results), results[0]["errors"]
        return max(max(result["write"]) for result in results)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--trials", type=int, default=20)
    trials = parser.parse_args().trials
    for fault in (signal.SIGKILL, signal.SIGSTOP):
        waits = sorted(longest_wait_ms(fault) for _ in range(trials))
        print(f"{fault.name}: median {waits[trials // 2]:.0f} ms, worst {waits[-1]:.0f} ms")
