"""Lays out the path of a lone launch and of a burst, from the notes of `sitecustomize.py`.

    export LAUNCH_PATH=$(mktemp -d) TRACED="env PYTHONPATH=experiments/launch_path skerry"
    $TRACED lab up --sites 30 --loss 1; $TRACED bench --warmup 5 --seconds 25; skerry lab down
    python experiments/launch_path/show.py $LAUNCH_PATH lone     # or: bursts, timeline, links

Times are medians in µs since the launch was due. Only launches with rights in hand count.
L is the leader, E a follower that took the request, and F any other follower.
"""

import json
import sys
from bisect import bisect_left
from collections import Counter, defaultdict
from pathlib import Path
from statistics import median

sites, load = defaultdict(list), []
for path in Path(sys.argv[1]).iterdir():
    for line in path.read_text().splitlines():
        name, events = json.loads(line)
        if name.startswith("site-") and "/n" in name:
            sites[name.split("/")[0]] += [(*event, name[-2:]) for event in events]
        else:
            load += events
for events in sites.values():
    events.sort(key=lambda event: event[0])
names = sorted(sites)
calls = {e[4][2]: e for e in load if e[3] == "Calls.launch" and e[4][0] == e[4][1]}
timed = [e[4] for e in load if e[3] == "Calls._time_by_company" and "in hand" in e[4][3]]
filled_at = min(due for size, due, *_ in timed if size > 1)
ends = defaultdict(list)
for size, due, ms, _ in timed:
    if due > filled_at + 3 and due in calls:
        ends[due, size].append(ms)


def window(due, ms):
    events = sites[names[calls[due][4][0]]]
    return events[bisect_left(events, (due,)) : bisect_left(events, (due + ms / 1000,))]


def label(event):
    return f"{event[3].split('.')[1].strip('_')}{event[4] and ':'}{event[4][-7:]}"


def lone():
    paths = {"leader": defaultdict(list), "follower": defaultdict(list)}
    for (due, size), (ms, *_) in ends.items():
        events = window(due, ms)
        entries = [e[5] for e in events if e[3] == "Gateway.handle"]
        leaders = [e[5] for e in events if e[3] == "Leadership.propose"]
        if size > 1 or len(entries) != 1 or not leaders:
            continue
        steps = paths["leader" if entries[0] == leaders[0] else "follower"]
        steps["client"].append((calls[due][0] - due, ms / 1000))
        seen = defaultdict(list)
        for event in events:
            role = "L" if event[5] == leaders[0] else "E" if event[5] == entries[0] else "F"
            nodes = seen[step := f"{role} {label(event)}"]
            # A prime marks the second follower to take a step, or its acknowledgement.
            if event[5] not in nodes or step.endswith("Ack"):
                steps[step + "'" * bool(nodes)].append((event[0] - due, event[1] - due))
                nodes.append(event[5])
    for entry, steps in paths.items():
        count = len(steps["client"])
        print(f"At a {entry}, {count} launches: step, begin-end (share)")
        medians = [
            (*(round(median(t[i] for t in times) * 1e6) for i in (0, 1)), step, len(times) / count)
            for step, times in steps.items()
            if len(times) > count / 20
        ]
        for began, ended, step, share in sorted(medians):
            print(f"{step} {began}-{ended}" + f" ({share:.0%})" * (share < 0.9), end="; ")
        print()


def full_bursts():
    return [(due, times) for (due, size), times in ends.items() if len(times) >= size >= 18]


def bursts():
    found, steps = full_bursts(), defaultdict(list)
    for due, times in found:
        events = window(due, max(times))
        leader = next((e[5] for e in events if e[3] == "Leadership.propose"), None)
        by_step = defaultdict(list)
        for event in events:
            by_step[f"{'L' if event[5] == leader else 'F'} {label(event)}"].append(event)
        for step, own in by_step.items():
            times = own[0][0], median(e[0] for e in own), own[-1][0]
            spans = [t - due for t in times] + [sum(e[2] for e in own)]
            steps[step].append([len(own), *(span * 1e6 for span in spans)])
    p50 = median(ms for _, times in found for ms in times)
    print(f"{len(found)} bursts, p50 {p50:.1f} ms: step, count, first/middle/last, CPU")
    rows = [([round(median(c)) for c in zip(*v, strict=True)], k, len(v)) for k, v in steps.items()]
    for (count, first, middle, last, cpu), step, seen in sorted(rows, key=lambda row: row[0][1]):
        if seen > len(found) / 3:
            print(f"{step} {count} {first}/{middle}/{last} {cpu}", end="; ")
    print()


def timeline():
    due, times = sorted(full_bursts(), key=lambda each: median(each[1]))[len(full_bursts()) // 2]
    for event in window(due, max(times)):
        print(event[5], *(round((t - due) * 1e6) for t in event[:2]), label(event))


def links():
    opened = (e[0] for events in sites.values() for e in events if e[3] == "Dialer.adopt")
    counts = Counter(int((at - filled_at) // 5 * 5) for at in opened)
    print("Links opened, by seconds since the fill:", *sorted(counts.items()))


for wanted in sys.argv[2:]:
    {"lone": lone, "bursts": bursts, "timeline": timeline, "links": links}[wanted]()
