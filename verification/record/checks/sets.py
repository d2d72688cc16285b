"""Each site keeps as many servers as its set says."""

from collections import defaultdict

from verification.record.checks.record import INF, Record
from verification.record.workload import SETS


def check_server_sets(record: Record) -> None:
    edits = {
        name: [w for w in record.things[name].writes] if name in record.things else []
        for name in SETS
    }

    def counts(name, site, t0, t1):
        sets = [
            (w["t0"], w["t1"], w["status"], w["set"]["count"] * (site in w["set"]["sites"]))
            for w in edits[name]
            if "count" in w["set"]
        ]
        return record.possible_values(SETS[name]["per_site"], sets, record.heard_to(site, t0), t1)

    members = defaultdict(list)
    for thing in record.owned["sets", "server"]:
        if rows := [r.seen for r in thing.reads if r.seen]:
            thing.t0 = (
                int(thing.key[:13].replace("-", ""), 16) / 1000 - record.meta["wall"] + record.zero
            )
            thing.site = rows[0]["site"]
            members[rows[0]["tags"][0], thing.site].append(thing)
    lists = [
        c
        for c in record.thing_calls
        if (c["who"], c["kind"], c["verb"], c["status"]) == ("sets", "server", "list", 200)
        and not c["named"]
    ]
    for call in lists:
        site, t0, t1 = call["query"]["availability_zone"], call["t0"], call["t1"]
        is_well = not (
            record.is_out(f"{site}/agent", t0 - 35, t1)
            or record.restored(site, t0 - 35, t1)
            or record.is_headless(site, t0 - 25, t1)
            or record.rebooted(site, t0 - 25, t1)
        )
        for name in SETS:
            record.checked["V1 counts of a set at a site"] += 1
            rows = [f for f in call["saw"].values() if f["tags"] == [name]]
            wanted = counts(name, site, t0 - 3, t1)
            for thing in members[name, site]:
                thing.gone = (
                    min(thing.gone, t1)
                    if thing.key not in call["saw"] and thing.born < t0
                    else thing.gone
                )
            deleted = [t for t in members[name, site] if t0 - 5 < t.doomed < t1]
            if len(rows) > 2 * 3 or (is_well and len(rows) > max(wanted)):
                record.flag(
                    "V1 a site has more servers than its set says", call, (name, len(rows), wanted)
                )
            if is_well and name == "steady" and len(rows) < min(wanted) and not deleted:
                record.flag(
                    "V2 a site has not replaced a deleted server of a set", call, (name, len(rows))
                )
            if (
                is_well
                and name == "rolled"
                and sum(f["state"] == "ACTIVE" and not f["task"] for f in rows) < min(wanted) - 1
            ):
                record.flag("V3 a roll took down more than max_unavailable", call, rows)
            if (
                is_well
                and name == "varied"
                and len(rows) < min(wanted)
                and record.is_calm(t0 - 45, t1)
            ):
                record.flag(
                    "V2 a site has fewer servers than its set says", call, (len(rows), wanted)
                )
    for (name, site), each in members.items():
        for thing in each if name == "steady" else ():
            record.checked["V4 servers of a set that never changed"] += 1
            if thing.gone < thing.doomed and not (
                record.hosts_worked_on(thing.t0, thing.gone)
                or record.restored(site, thing.t0, thing.gone)
            ):
                record.flag(
                    "V4 a set deleted a server for no reason", thing.reads[-1].call, thing.key
                )
    for call in record.thing_calls:
        for row in (
            call["digest"]["status"] if call["kind"] == "server_set" and "digest" in call else ()
        ):
            if row["age_ms"] is not None and not record.restored(row["site"], -INF, call["t1"]):
                record.checked["V5 rows of a set's status"] += 1
                since = (
                    record.as_of(call, row["age_ms"])
                    if row["age_ms"] > (call["t1"] - call["t0"]) * 1000
                    else call["t0"]
                )
                for thing in members[call["key"], row["site"]]:
                    if (
                        thing.gone < since
                        if thing.key in row["servers"]
                        else thing.born < since and thing.seen_until > call["t1"]
                    ):
                        record.flag(
                            "V5 a set's status is wrong for its age",
                            call,
                            (row, thing.key, thing.born - record.zero, thing.gone - record.zero),
                        )
    for end in record.by["sets_end"]:
        for name, (saw, digest) in end["sets"].items():
            have = sorted((f["site"], f["version"]) for f in end["servers"] if f["tags"] == [name])
            if (
                not saw
                or not digest["is_whole"]
                or have
                != sorted(
                    [(s, digest["version"]) for s in saw[name]["sites"].split(",")]
                    * saw[name]["count"]
                )
            ):
                record.flag(
                    "V6 a set is not as it says at the end", {"t": end["t"]}, (name, digest, have)
                )
