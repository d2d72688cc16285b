"""Where a hot site's leader spends its core, in microseconds for a server's life.

    python experiments/leader_profile/show.py --rates 700 --seconds 20 --cores 7

Its options are those of `benchmarks/hot_site.py`, which it runs.
"""

import json
import os
import re
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path

HERE = Path(__file__).resolve().parent
# A stack names its innermost function first, and belongs to the first job that matches it.
JOBS = {
    "bodies": r"Homes._bounded",
    "snapshots, trims": r"Compaction\.",
    "listings": r"Mirror\.|Publisher\.|Feed\._run|Transfers\.|SiteListing\.",
    "own clients": r"Gateway\.|_Connection\.",
    "TLS: Raft out": r"^TlsLink.*Replica._send",
    "TLS: answers out": r"^TlsLink.*Server._send_reply",
    "TLS: other out": r"^TlsLink._write",
    "TLS: in": r"^(FrameReader.feed )?TlsLink._read",
    "workers: pipes": r"^SocketPipe\.|Line\.flush",
    "workers: lending": r"Seat\._lend|Seat\._follow|Lender\.",
    "agents' sessions": r"Sessions\.|Homes.watch",
    "applying": r"Replica._apply",
    "transactions' frame": r"Transactions\.",
    "workers: writes, calls": r"Seat\.",
    "Raft and log": r"Replica\.|LogWriter\.|_end_write",
    "calls": r"Channel\.|Server\.|Rpc\.|RoutingStore\.",
    "event loop": r"^$",
    "other": "",
}


def main():
    with tempfile.TemporaryDirectory() as scratch:
        command = [sys.executable, HERE.parents[1] / "benchmarks/hot_site.py", *sys.argv[1:]]
        added = {"LEADER_PROFILE": scratch, "PYTHONPATH": str(HERE)}
        subprocess.run(command, env=os.environ | added, check=True)
        texts = [path.read_text() for path in Path(scratch).iterdir()]
    spans = [json.loads(line) for text in texts for line in text.splitlines()]
    most = max(writes for writes, _ in spans)
    lives, spent_s = 0, Counter()
    for writes, stacks in spans:
        if writes > 0.85 * most:
            lives += writes / 2
            for stack, cpu_s in stacks.items():
                spent_s[next(job for job in JOBS if re.search(JOBS[job], stack))] += cpu_s
    for job, cpu_s in [*spent_s.most_common(), ("in all", spent_s.total())]:
        print(f"{1e6 * cpu_s / lives:6.0f} us {job}")


if __name__ == "__main__":
    main()
