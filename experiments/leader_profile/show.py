"""Where a hot site's processes spend their cores, in microseconds for a server's life.

    python experiments/leader_profile/show.py --rates 700 --seconds 20 --cores 7

Its options are those of `benchmarks/hot_site.py`, which it runs. The last rate is the one shown.
With `--calls leader`, `followers` or `workers`, it shows their tree of calls in place of all jobs.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import tempfile
from collections import Counter, defaultdict
from pathlib import Path

HERE = Path(__file__).resolve().parent
# A stack names its innermost function first, and belongs to the first job that matches it.
JOBS = {
    "bodies": r"Homes._bounded",
    "receipts": r"Receipts\.",
    "snapshots, trims": r"Compaction\.",
    "listings": r"Mirror\.|Publisher\.|Feed\._run|Transfers\.|SiteListing\.",
    "own clients": r"Gateway\.|_Connection\.",
    "TLS: Raft out": r"^TlsLink.*Replica._send",
    "TLS: answers out": r"^TlsLink.*Server._send_reply",
    "TLS: other out": r"^TlsLink._write",
    "TLS: in": r"^TlsLink._read",
    "workers: pipes": r"^SocketPipe\.|Line\.flush",
    "workers: lending": r"Seat\._lend|Seat\._follow|Lender\.|Herald\.",
    "agents' sessions": r"Sessions\.|Homes.watch|Feed\._release|Reports\.",
    "applying": r"Replica._apply",
    "transactions' frame": r"Transactions\.",
    "workers: writes, calls": r"Seat\.",
    "Raft and log": r"Replica\.|LogWriter\.|_end_write",
    "calls": r"Channel\.|Server\.|Rpc\.|RoutingStore\.",
    "event loop": r"^$",
    "other": "",
}
WORKERS_JOBS = {
    "following": r"Borrower\.",
    "gzip": r"^compress",
    "pages: mirror": r"Mirror.catch_up",
    "pages: search": r"Searcher\.",
    "pages: rendering": r"Renderings\.",
    "pages: index": r"Indexes\.|Reuse._fetch",
    "pages: rest": r"list_detail",
    "launches, deletes": r"(create|delete) Gateway._serve|Recorder._audit",
    "HTTP out": r"_Connection._respond",
    "status": r"_answer_glance|Gateway.handle",
    "HTTP in": r"_Connection\.",
    "gateway": r"Gateway\.",
    "the node": r"SocketPipe\.|Line\.|BorrowedReplica\.",
    "event loop": r"^$",
    "other": "",
}
LEAST_SHOWN_SHARE = 0.015


def by_job(stacks, jobs):
    spent = Counter()
    for stack, cost in stacks.items():
        spent[next(job for job in jobs if re.search(jobs[job], stack))] += cost
    return "; ".join(f"{job} {cost:.0f}" for job, cost in spent.most_common() if cost >= 1)


def by_call(paths, least):
    """A function that only passes on to one other is left out."""
    callees, parts = defaultdict(Counter), []
    for path, cost in paths.items():
        if path:
            callees[path[0]][path[1:]] += cost
    for name, rest in sorted(callees.items(), key=lambda item: -item[1].total()):
        if rest.total() >= least:
            inner = by_call(rest, least)
            if inner and paths.total() - rest.total() < least / 2:
                return inner
            parts.append(f"{name.rpartition('.')[2]} {rest.total():.0f}{inner and f'({inner})'}")
    return " ".join(parts)


def paths_of(stacks, scale=1.0):
    return Counter({tuple(stack.split()[::-1]): cost * scale for stack, cost in stacks.items()})


def spans_of(scratch, step):
    """Those of the site's processes that lie within the step, each with its process's role."""
    nodes, (start, end) = step["pids"].values(), step["span"]
    for path in scratch.glob("*-*"):
        pid, parent = map(int, path.name.split("-"))
        if pid in nodes or parent in nodes:
            role = "leader" if pid == step["pids"][step["leader"]] else "followers"
            for second, *span in map(json.loads, path.read_text().split("\n")[:-1]):
                if start + 1 <= second <= end:
                    yield (role if pid in nodes else "workers"), *span


def main(given, options):
    with tempfile.TemporaryDirectory() as scratch:
        results = Path(scratch, "results")
        command = [sys.executable, HERE.parents[1] / "benchmarks/hot_site.py", "--json", results]
        added = {"LEADER_PROFILE": scratch, "PYTHONPATH": str(HERE)}
        added["LEADER_PROFILE_WITHOUT"] = " ".join(given.without)
        subprocess.run([*command, *options], env=os.environ | added, check=True)
        step = json.loads(results.read_text())[-1]
        spans = list(spans_of(Path(scratch), step))
    start, end = step["span"]
    lives = step["counts"]["launch"] / (end - start) * (int(end) - int(start) - 1)
    spent, longest = defaultdict(Counter), defaultdict(Counter)
    for role, stacks, turn in spans:
        spent[role].update({stack: 1e6 * cpu_s / lives for stack, cpu_s in stacks.items()})
        longest[role] = max(longest[role], paths_of(turn, 1e3), key=Counter.total)
    for role, stacks in spent.items():
        head = f"{role} {stacks.total():.0f} us, longest turn {longest[role].total():.0f} ms"
        if role == given.calls:
            print(f"{head}: {by_call(longest[role], longest[role].total() / 4)}")
            print(by_call(paths_of(stacks), LEAST_SHOWN_SHARE * stacks.total()))
        elif not given.calls:
            print(f"{head}: {by_job(stacks, WORKERS_JOBS if role == 'workers' else JOBS)}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--calls", choices=["leader", "followers", "workers"])
    parts = ["board", "memos", "huge-pages"]
    parser.add_argument("--without", choices=parts, nargs="+", default=[], help="to show its gain")
    main(*parser.parse_known_args())
