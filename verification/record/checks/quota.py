"""No quota is passed, and each refusal for quota is true."""

import re
from collections import defaultdict
from typing import NamedTuple

from verification.record.checks.record import INF, Record, ceiling, site_of
from verification.record.workload import FLAVORS, RESERVE, UNSURE, Line


class Holding(NamedTuple):
    """When a server may have held a flavor's worth of quota, and when it surely did."""

    size: tuple[int, int, int]
    may_from: float
    may_until: float
    sure_from: float
    sure_until: float


def size(flavor: str):
    return (1, *FLAVORS[flavor][:2])


def add(*xs):
    return tuple(map(sum, zip((0, 0, 0), *xs, strict=False)))


def most(*xs):
    return tuple(map(max, zip((0, 0, 0), *xs, strict=False)))


# Quota.
def holdings(record: Record, server: dict):
    """One for each flavor that it may have held."""
    if "spans" not in server:
        ends = [w for w in server["writes"] if w["verb"] in ("confirm", "revert")]
        firsts = [(server["launch"]["flavor"], server["t0"], server["born"], server["t0"])] + [
            (
                w["value"],
                w["t0"],
                w["t1"] if w["status"] == 202 else INF,
                w["t1"] if w["status"] == 202 else INF,
            )
            for w in server["writes"]
            if w["verb"] == "resize"
        ]
        server["spans"] = []
        for flavor, may, sure, done in firsts:
            sure = sure if not (server["spoilt"] or server["rough"]) else INF
            calm = [
                r.end
                for r in server["reads"]
                if r.since > max(done, may)
                and r.seen[0] == "row"
                and r.seen[1] in ("ACTIVE", "SHUTOFF", "PAUSED")
                and r.seen[3] != flavor
            ]
            until = min(
                [server["held_until"]]
                + [w["t0"] for w in ends if w["t1"] > may or w["status"] in UNSURE]
            )
            server["spans"].append(
                Holding(
                    size(flavor),
                    may,
                    INF if server["spoilt"] else min([server["gone"], *calm]),
                    sure,
                    until,
                )
            )
        for r in server["reads"]:
            if (
                r.promise == "B6/R1"
                and r.seen[2] != "deleting"
                and not (server["spoilt"] or server["rough"])
            ):
                until = min(
                    [server["held_until"]]
                    + [w["t0"] for w in ends if w["t1"] > r.since or w["status"] in UNSURE]
                )
                if r.seen[2] not in ("resize_confirming", "resize_reverting") and until > r.end:
                    server["spans"].append(Holding(size(r.seen[3]), INF, INF, r.end, until))
    return server["spans"]


def use_by_site(record: Record, who: str, t0: float, t1: float, sure: bool, skip=None):
    """By site: what was held all through that time, or may have been at some moment of it."""
    by_site = defaultdict(lambda: (0, 0, 0))
    for server in record.servers_of[who]:
        if server["t0"] <= t1 and (server["gone"] >= t0 or server["spoilt"]) and server is not skip:
            held = [
                s.size
                for s in holdings(record, server)
                if (
                    s.sure_from <= t0 and s.sure_until >= t1
                    if sure
                    else s.may_from <= t1 and s.may_until >= t0
                )
            ]
            if (
                sure
                and server["born"] <= t0
                and server["held_until"] >= t1
                and not server["spoilt"]
            ):
                held.append((1, 1, 512))
            by_site[server["site"]] = add(by_site[server["site"]], most(*held))
    return by_site


def possible_limits(record: Record, who: str, t0: float, t1: float):
    return [
        record.possible_values(
            ceiling(record.meta["limits"][who][u]),
            [
                (c["t0"], c["t1"], c["status"], ceiling(c["limit"][u]))
                for c in record.by["limit"]
                if c["who"] == who and c["limit"][u] is not None
            ],
            t0,
            t1,
        )
        for u in range(3)
    ]


def possible_reserves(record: Record, who: str, site: str, t0: float, t1: float):
    sets = [
        (c["t0"], c["t1"], c["status"], tuple(c["size"]))
        for c in record.by["reserve"]
        if c["who"] == who and c["site"] == site
    ]
    return record.possible_values(
        RESERVE if who == "res" else (0, 0, 0),
        sets,
        t0,
        t1,
        [f for f in record.restores if f["group"] in record.meta["regions"]],
    )


def is_bound(record: Record, call: Line, more):
    """Whether that much more may have passed a limit, in a unit that it needs."""
    who, t0, t1 = call["who"], call["t0"], call["t1"]
    may = use_by_site(record, who, t0, t1, False)
    limits = possible_limits(record, who, t0, t1)
    taken = [
        most(
            add(may[s], more) if s == call["site"] else may[s],
            *possible_reserves(record, who, s, t0, t1),
        )
        for s in record.sites
    ]
    total = add(*taken, *[more] * (call["site"] is None))
    return any(more[u] and total[u] > min(limits[u]) for u in range(3))


def check_grants(record: Record) -> None:
    site_restores = [f for f in record.restores if f["group"] in record.sites]
    for call in record.by["launch"] + [c for c in record.by["act"] if c["verb"] == "resize"]:
        who = call["who"]
        t0 = call["t0"]
        t1 = call["t1"]
        server = record.servers.get(call.get("vm"))
        if who in ("quiet", "hot") or call.get("other"):
            continue
        after_restore = any(f["backup"] < t1 for f in site_restores)
        need = size(call.get("flavor") or call["value"])
        if (
            call["status"] == 202
            and (
                call["op"] == "act"
                or len([x for x in record.launches[call["name"]] if x["t0"] < t1]) == 1
            )
            and not server["spoilt"]
        ):
            record.checked["B3/Q1/Q6 grants"] += 1
            before = (
                (0, 0, 0)
                if call["op"] == "launch"
                else most(
                    *(
                        s.size
                        for s in holdings(record, server)
                        if s.may_from <= t1 and s.may_until >= t0 and s.may_from != t0
                    )
                )
            )
            others = use_by_site(record, who, t0, t1, True, server)
            limits = possible_limits(record, who, t0, t1)
            others[server["site"]] = add(others[server["site"]], need)
            totals = [add(*others.values()), add(*use_by_site(record, who, t1, t1, True).values())]
            recent = min(
                [t0]
                + [x["t0"] for x in record.servers_of[who] if x["t0"] < t0 and x["born"] > t0]
                + [
                    w["t0"]
                    for x in record.servers_of[who]
                    if x["gone"] > t0
                    for w in x["writes"]
                    if w["t0"] < t0 < w["t1"]
                ]
            )
            for total, limit in zip(
                totals, (limits, possible_limits(record, who, recent, t1)), strict=False
            ):
                if any(need[u] > before[u] and total[u] > max(limit[u]) for u in range(3)) and (
                    total is totals[0]
                    or (who not in ("vary", "rvary") and t1 < record.by["emptied"][0]["t"])
                ):
                    record.flag(
                        "note: " * after_restore + "B3/Q1/Q6 a quota was passed",
                        call,
                        (total, limit),
                    )
            if who in ("res", "rvary"):
                record.checked["Q9/Q11 grants beside reserves"] += 1
                kept = {
                    s: tuple(
                        map(min, zip(*possible_reserves(record, who, s, t0, t1), strict=False))
                    )
                    for s in record.sites
                }
                total = add(*(most(others[s], kept[s]) for s in record.sites))
                mine = others[server["site"]]
                if any(
                    need[u] > before[u]
                    and mine[u]
                    > max(r[u] for r in possible_reserves(record, who, server["site"], t0, t1))
                    and total[u] > max(limits[u])
                    for u in range(3)
                ):
                    record.flag(
                        "note: " * after_restore
                        + "Q9/Q11 a launch took part of another site's reserve",
                        call,
                        (total, limits, kept),
                    )
        if call["status"] in (403, 503, 504, 429) and not after_restore:
            need = tuple(x * call.get("counts", [1])[0] for x in need)
            may = use_by_site(record, who, t0, t1, False)
            limits = possible_limits(record, who, t0, t1)
            if call["status"] == 403:
                record.checked["Q2 403s"] += 1
                sizes = (
                    [
                        s.size
                        for s in holdings(record, server)
                        if s.may_from <= t1 and s.may_until >= t0
                    ]
                    if call["op"] == "act"
                    else []
                )
                if not any(
                    is_bound(
                        record, call, tuple(max(0, a - b) for a, b in zip(need, was, strict=False))
                    )
                    for was in sizes or [(0, 0, 0)]
                ):
                    record.flag("Q2 a 403 with quota free", call, (dict(may), limits))
                for unit, limit in re.findall(
                    r"(instances|cores|ram): requested \d+, but only \d+ of (\d+)", call["msg"]
                ):
                    if int(limit) not in limits[("instances", "cores", "ram").index(unit)]:
                        record.flag("Q2 a 403 names a limit that was not in force", call, limits)
        if (
            call["status"] == 202
            and call["op"] == "launch"
            and call["counts"][1] > call["counts"][0]
            and not after_restore
            and len(record.launches[call["name"]]) == 1
        ):
            record.checked["C7 batches that could be short"] += 1
            made = sum(x["launch"] is call for x in record.servers_of[who])
            if (
                made < call["counts"][1]
                and not is_bound(record, call, need)
                and not any(f["kind"] == "rough" for f in record.faults)
            ):
                record.flag(
                    "note: " * any(record.is_away(g, t0 - 10, t1) for g in record.groups)
                    + "C7 a batch is smaller than quota allows",
                    call,
                    (
                        made,
                        dict(use_by_site(record, who, t0, t1, False)),
                        possible_limits(record, who, t0, t1),
                    ),
                )
        if who in ("res", "rvary") and call["site"] and not record.restored(call["site"], -INF, t1):
            kept = tuple(
                map(min, zip(*possible_reserves(record, who, call["site"], t0, t1), strict=False))
            )
            mine = add(
                use_by_site(record, who, t0, t1, False, server if call["op"] == "launch" else None)[
                    call["site"]
                ],
                need,
            )
            if (
                all(a <= b for a, b in zip(mine, kept, strict=False))
                and (who == "res" or call["status"] != 403)
                and site_of(call) == call["site"]
                and not record.is_out(call["node"], t0 - 10, t1)
                and not record.is_headless(call["site"], t0 - 10, t1)
            ):
                record.checked["Q9/X2 launches within a reserve"] += 1
                record.checked["Q9/X2 launches within a reserve at a cut site"] += record.is_cut(
                    call["site"], t0, t1
                )
                if call["status"] in (403, 503, 504):
                    record.flag(
                        "note: " * (who == "rvary" or after_restore)
                        + "Q9 refused within a reserve",
                        call,
                        (mine, kept),
                    )


def check_reads_of_use(record: Record) -> None:
    site_restores = [f for f in record.restores if f["group"] in record.sites]
    for call in record.by["use"]:
        if call["status"] == 200:
            record.checked["Q8 reads of use"] += 1
            t0, t1, who = call["t0"] - call["age"] / 1000, call["t1"], call["who"]
            if not call["unavailable"] and not any(f["backup"] < t1 for f in site_restores):
                low = add(*use_by_site(record, who, t0, t1, True).values())
                high = add(*use_by_site(record, who, t0, t1, False).values())
                if not all(a <= x <= b for a, x, b in zip(low, call["used"], high, strict=False)):
                    record.flag("Q8 use is wrong", call, (low, high))
            if not call["unavailable"] and not all(
                (INF if x == -1 else x) in ok
                for x, ok in zip(call["limit"], possible_limits(record, who, t0, t1), strict=False)
            ):
                record.flag(
                    "note: " * bool(record.restores) + "Q8 a limit that was not in force",
                    call,
                    possible_limits(record, who, t0, t1),
                )


def check_limits_and_reserves(record: Record) -> None:
    for call in record.by["reserves"]:
        if call["status"] == 200:
            record.checked["Q10 reads of reserves"] += 1
            got = {
                r["site"]: (r["instances"], r["cores"], r["ram"]) for r in call["body"]["reserves"]
            }
            if wrong := [
                s
                for s in record.sites
                if got.get(s, (0, 0, 0))
                not in possible_reserves(record, "rvary", s, call["t0"], call["t1"])
            ]:
                record.flag("Q10 a reserve reads wrong", call, wrong)
    for call in record.by["limit"] + record.by["reserve"]:
        record.checked["Q5-Q7/Q10/Q11 changes of limits and reserves"] += 1
        t0 = call["t0"]
        t1 = call["t1"]
        limits = possible_limits(record, call["who"], call["t0"], call["t1"])
        kept = {
            s: [tuple(call["size"])]
            if s == call.get("site")
            else possible_reserves(record, call["who"], s, t0, t1)
            for s in record.sites
        }
        if call["op"] == "limit":
            limits = [
                was if x is None else {INF if x == -1 else x}
                for x, was in zip(call["limit"], limits, strict=False)
            ]
        low = add(*(tuple(map(min, zip(*r, strict=False))) for r in kept.values()))
        may = use_by_site(record, call["who"], t0, t1, False) if call["op"] == "reserve" else {}
        high = add(
            *(
                most(*r, may.get(s, (0, 0, 0)) if s != call.get("site") else (0, 0, 0))
                for s, r in kept.items()
            )
        )
        if (
            call["status"] == 200
            and any(x > max(top) for x, top in zip(low, limits, strict=False))
            and not record.restores
        ):
            record.flag("Q11 reserves pass the limit", call, (low, limits))
        if (
            call["status"] == 409
            and all(x <= min(top) for x, top in zip(high, limits, strict=False))
            and not record.restores
        ):
            record.flag("Q10/Q11 a 409 with quota free", call, (high, limits))


def check_filled_quotas(record: Record) -> None:
    for line in record.by["filled"]:
        record.checked["Q4 quotas filled at the end"] += 1
        if line["got"] != [202] * line["want"] + [403]:
            record.flag("Q4 the whole quota, and no more, did not launch at the end", line)


def check_guest_quotas(record: Record) -> None:
    # The guests of the whole fleet, against the limits that never change.
    whose = {p: who for who, p in record.meta["projects"].items()}
    live = defaultdict(dict)
    end = record.by["emptied"][0]["t"]
    for guest in sorted(record.by["guest"], key=lambda g: g["at_ms"]):
        who = whose.get(guest["project_id"])
        at = guest["at_ms"] / 1000 - record.meta["wall"] + record.zero
        if who in ("tight", "ram", "res") and guest["event"] == "applied" and at < end:
            live[who][guest["server_id"], guest["host"]] = (
                (0, 0, 0) if guest["power"] == "absent" else (1, *guest["shape"][:2])
            )
            each = defaultdict(list)
            for (vm, host), held in live[who].items():
                if not any(
                    f.get("how", "").startswith("fence")
                    and f["host"] == host
                    and f["t0"] < at < f["t1"] + 2
                    for f in record.faults
                ):
                    each[vm].append(held)
            total = add(*(most(*x) for x in each.values()))
            if guest["power"] == "absent":
                del live[who][guest["server_id"], guest["host"]]
            elif any(x > top for x, top in zip(total, record.meta["limits"][who], strict=False)):
                record.flag(
                    "note: " * any(f["group"] in record.sites for f in record.restores)
                    + "B3/Q1 the guests pass a quota",
                    {**guest, "t0": at, "t1": at},
                    (who, total),
                )
