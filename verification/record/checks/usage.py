"""Usage reports agree with the servers' lives."""

import itertools
from collections import defaultdict

from verification.record.checks.record import INF, Record
from verification.record.workload import FLAVORS, UNSURE


def check_usage(record: Record) -> None:
    mono, closed = lambda wall: wall - record.meta["wall"] + record.zero, {}
    for call in record.thing_calls:
        if call["kind"] != "usage" or call["status"] != 200:
            continue
        record.checked["U1 usage reports"] += 1
        digest = call["digest"]
        start = mono(call["start"])
        end = mono(call["end"])
        zone = call["query"].get("availability_zone")
        lines = defaultdict(list)
        for line in digest["lines"]:
            lines[line[0]].append(line)
        sums = [
            sum(x[5] * n for x in digest["lines"] for n in [(1, *FLAVORS[x[1]])[u]])
            for u in range(3)
        ]
        is_full = call["who"] != "hot" and not digest["more"]
        if is_full and any(
            abs(a - b) > 0.01 * (1 + b / 1000) for a, b in zip(sums, digest["totals"], strict=False)
        ):
            record.flag(
                "U1 the totals are not the sum of the lines", call, (sums, digest["totals"])
            )
        if call["unavailable"] and "complete" in call["query"]:
            record.flag("U2 a complete report lacks a site", call)
        # Usage goes by its site's clocks, so a wrong one can put it in any period.
        misdated = {s for s in record.sites if record.had_wrong_clock(s, -INF, call["t1"])}
        is_dated = zone not in misdated if zone else not misdated
        if is_dated and not call["unavailable"] and end < call["t0"] - 1:
            record.checked["U3 reports of a period that had ended"] += 1
            first = closed.setdefault((call["who"], call["start"], zone), call)
            if any(
                abs(a - b) > 0.01 * (1 + b / 1000)
                for a, b in zip(first["digest"]["totals"], digest["totals"], strict=False)
            ):
                record.flag(
                    "note: "
                    * any(
                        f["group"] in record.sites
                        and abs(first["digest"]["totals"][0] - digest["totals"][0]) < 1
                        for f in record.restores
                    )
                    + "U3 the usage of a past period changed",
                    call,
                    (
                        digest["totals"],
                        first["digest"]["totals"],
                        first["t0"] - record.zero,
                        [
                            x
                            for x in first["digest"]["lines"]
                            if [x[0], x[5]] not in [[y[0], y[5]] for y in digest["lines"]]
                        ][:3],
                    ),
                )
        for server in record.servers_of[call["who"]] if is_full else ():
            if (
                server["t0"] > call["t1"]
                or (server["gone"] < start - 1 and server["id"] not in lines)
                or zone not in (None, server["site"])
                or server["site"] in call.get("named", ())
                or server["spoilt"]
                or record.had_wrong_clock(server["site"], server["t0"], call["t1"])
            ):
                continue
            record.checked["U4 servers in reports"] += 1
            booted = min(
                (
                    r.end
                    for r in server["reads"]
                    if r.seen[0] == "row" and r.seen[1] not in ("BUILD", "ERROR", "UNKNOWN")
                ),
                default=INF,
            )
            asked = min(
                (w["t1"] for w in server["writes"] if w["verb"] == "delete" and w["status"] == 204),
                default=server["gone"],
            )
            low, high = (
                max(0, min(end, b, at) - max(start, a))
                for a, b, at in (
                    (booted, server["doomed"], call["t0"]),
                    (server["t0"], asked, call["t1"]),
                )
            )
            mine = sorted(lines.get(server["id"], ()), key=lambda x: x[2])
            if not low - 0.02 <= sum(x[5] for x in mine) <= high + 0.02:
                record.flag(
                    "U4 a server's usage is not its life",
                    call,
                    (server["id"], server["site"], low, high, mine),
                )
            if any(a[3] is None or abs(a[3] - b[2]) > 0.002 for a, b in itertools.pairwise(mine)):
                record.flag("U5 a server's lines overlap or leave a gap", call, mine)
            for read in server["reads"]:
                if (
                    read.promise == "B6/R1"
                    and read.seen[2] is None
                    and start < read.since
                    and read.end < min(end, call["t0"])
                    and read.seen[1] != "ERROR"
                    and not any(
                        w["t0"] < read.end and (w["t1"] > read.since or w["status"] in UNSURE)
                        for w in server["writes"]
                    )
                ) and not any(
                    x[1] == read.seen[3]
                    and mono(x[2]) <= read.end + 0.01
                    and (x[3] is None or mono(x[3]) >= read.since - 0.01)
                    for x in mine
                ):
                    record.flag(
                        "U6 a server is billed for another flavor than it had",
                        call,
                        (read.call, mine),
                    )
                    break
