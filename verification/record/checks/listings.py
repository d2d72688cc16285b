"""Listings and polls are as fresh and as whole as they say."""

from collections import defaultdict

from verification.record.checks.lifecycle import Read, seen_in
from verification.record.checks.record import Record, site_of
from verification.record.workload import AGE, ID, NAME, SITE, STATUS, TEXT, Line


def passes_query(server: dict, query: dict) -> bool:
    return (
        query.get("availability_zone", server["site"]) == server["site"]
        and query.get("name", "") in server["name"]
    )


def check_pages(record: Record) -> None:
    for call in record.calls:
        if "rows" not in call:
            continue
        record.pages[call["listing"]].append(call)
        record.checked["L1/L2/L3 pages"] += 1
        if (
            call["age"] > 5000
            or call["unavailable"] != len(call["named"])
            or (call["named"] and "complete" in call["query"])
        ):
            record.flag("L1/L2/L3 age over the bound, or headers and body disagree", call)
        for row in call["rows"]:
            server, named = record.servers[row[ID]], row[SITE] in call["named"]
            record.checked["L1 rows"] += 1
            if row[STATUS] != "DELETED" and (row[STATUS] == "UNKNOWN") != named:
                record.flag("L3 UNKNOWN and named disagree", call, row)
            if not named and row[AGE] > call["age"]:
                record.flag("L2 a row is older than its page says", call, row)
            if (
                not named
                and row[AGE]
                and row[SITE]
                in (site_of(call), call["op"] != "poll" and call["query"].get("availability_zone"))
            ) and not (
                record.is_away(row[SITE], call["t0"] - 10, call["t1"])
                or (
                    row[SITE] != site_of(call)
                    and record.is_cut(site_of(call), call["t0"] - 10, call["t1"])
                )
                or record.is_out(call["node"], call["t0"] - 10, call["t1"])
            ):
                record.flag(
                    "note: "
                    * (
                        call["op"] == "poll"
                        and (
                            len(record.servers_of["hot"]) > 10000
                            or record.restored(row[SITE], call["t0"] - 45, call["t1"])
                        )
                    )
                    + "L4 a row of the own site or zone has an age",
                    call,
                    row,
                )
            if (
                not passes_query(server, call["query"])
                or row[STATUS] not in (call["query"].get("status", row[STATUS]), "UNKNOWN")
                or (row[STATUS] == "DELETED" and "changes-since" not in call["query"])
            ):
                record.flag("L8 a row does not pass the filter", call, row)
            server["reads"].append(
                Read(
                    record.as_of(call, row[AGE]),
                    call["t1"],
                    seen_in(row),
                    call,
                    "L3" if named else "L1",
                )
            )
            if row[STATUS] != "DELETED":
                server["alive"] = max(server["alive"], record.as_of(call, row[AGE]))


def check_whole_listings(record: Record) -> None:
    whole, starts = {c["listing"] for c in record.by["listed"]}, defaultdict(list)
    for fault in record.faults:
        for node in fault["targets"] if fault["kind"] not in ("pause", "mending", "cut") else ():
            starts[node].append(fault)
    for number in whole:
        pages = record.pages[number]
        call, query = pages[0], pages[0]["query"]
        if "changes-since" in query:
            continue
        rows = [r for p in pages for r in p["rows"]]
        have, named = {r[ID]: r for r in rows}, {s for p in pages for s in p["named"]}
        since, end = min(record.as_of(p, p["age"]) for p in pages), pages[-1]["t1"]
        record.checked["L1/L7 whole listings"] += 1
        if len(have) != len(rows):
            record.flag("L7 a row came twice", call)
        if (
            column := {"uuid": ID, "display_name": NAME, "availability_zone": SITE}.get(
                query.get("sort_key")
            )
        ) is not None:
            record.checked["L9 sorted listings"] += 1
            if (keys := [r[column] for r in rows]) != sorted(
                keys, reverse=query["sort_dir"] == "desc"
            ):
                record.flag("L9 out of order", call)
        for server in record.servers_of[call["who"]]:
            if (
                server["t0"] > end
                or (server["gone"] < since - 1 and server["id"] not in have)
                or not passes_query(server, query)
                or server["spoilt"]
            ):
                continue
            if server["id"] not in have:
                own = (
                    server["site"] == query.get("availability_zone", site_of(call))
                    and all(site_of(p) == site_of(call) for p in pages)
                    and server["site"] == site_of(call)
                )
                if server["site"] not in named:
                    server["reads"].append(
                        Read(
                            call["t0"]
                            if own
                            else min(since, call["t0"])
                            if server["site"] in map(site_of, pages)
                            else since,
                            end,
                            ("filtered", query["status"]) if "status" in query else ("absent",),
                            call,
                            "L1/L7 missing",
                        )
                    )
                elif (
                    "status" not in query
                    and server["doomed"] > end
                    and len(named) < len(record.sites) - 1
                ):
                    outage = min(
                        (
                            f["t0"]
                            for f in record.faults
                            if f["t0"] < end
                            and f["t1"] > since - 15
                            and any(t.startswith(server["site"]) for t in f["targets"])
                        ),
                        default=since,
                    )
                    if server["born"] < outage - 5:
                        record.flag(
                            "note: L3 a named site's old server is missing", call, server["id"]
                        )
            check_own_writes(record, server, pages, have, starts)


def check_own_writes(
    record: Record, server: dict, pages: list[Line], have: dict, starts: dict
) -> None:
    """A node lists what it has itself acknowledged, unless it has restarted since."""
    call, query, end = pages[0], pages[0]["query"], pages[-1]["t1"]
    if "status" in query or any(p["node"] != call["node"] for p in pages):
        return
    mine = [
        w
        for w in server["writes"] + record.launches[server["name"].split("-")[0]][:1]
        if w["node"] == call["node"]
        and w["status"] in (200, 202, 204)
        and call["t0"] - 6 < w["t1"] < call["t0"]
        and not any(f["t1"] > w["t0"] and f["t0"] < end for f in starts[call["node"]])
        and (w["op"] == "act" or len(record.launches[w["name"]]) == 1)
    ]
    for write in mine:
        record.checked["R5 own writes"] += 1
        if server["id"] in have:
            server["reads"].append(Read(write["t0"], end, seen_in(have[server["id"]]), call, "R5"))
            if (
                write.get("verb") == "edit"
                and int(have[server["id"]][TEXT]) < int(write["value"])
                and not any(
                    x["verb"] == "edit"
                    and x is not write
                    and x["t0"] < end
                    and (x["t1"] > write["t0"] or x["status"] == 0)
                    for x in server["writes"]
                )
            ):
                record.flag("R5 an endpoint lacks its own edit", call, write)
        elif server["doomed"] > end:
            record.flag("R5 an endpoint lacks a server that it just wrote", call, write)


def check_member_lists(record: Record) -> None:
    for call in record.by["ports"] + record.by["members"]:
        if call["status"] == 200:
            record.checked["L2/A11 lists of ports and members"] += 1
            have = set(call["members"]) if "members" in call else {p[0] for p in call["ports"]}
            for server in record.servers_of[call["who"]]:
                since = call["t0"] - call["age"] / 1000
                if (
                    server["site"] in call.get("named", record.sites if call["unavailable"] else ())
                    or server["spoilt"]
                    or server["rough"]
                    or call.get("group", server["launch"]["group"]) != server["launch"]["group"]
                ):
                    continue
                if (
                    server["id"] not in have
                    and server["born"] < since
                    and server["doomed"] > call["t1"]
                ) or (server["id"] in have and server["gone"] < since):
                    record.flag(f"L2 {call['op']} are wrong for their age", call, server["id"])


def check_polls(record: Record) -> None:
    mirrors, wrong = {}, set()
    for poll in record.by["polled"]:
        pages = record.pages[poll["listing"]]
        if poll["afresh"]:
            mirrors[poll["poller"]] = {}
        mirror, call = mirrors[poll["poller"]], pages[0]
        mirror.update({r[ID]: r for page in pages for r in page["rows"]})
        named = {s for x in pages for s in x["named"]}
        since = min(record.as_of(x, x["age"]) for x in pages)
        end = pages[-1]["t1"]
        # With two sites both sides of a cut answer polls, and what one left out comes up to 5 s
        # after the heal.
        if len(record.sites) == 2 and any(record.is_cut(s, since - 6, end) for s in record.sites):
            continue
        record.checked["L10/L11 polls"] += 1
        record.checked["L11 polls that named a site"] += bool(named)
        for server in record.servers_of[poll["who"]]:
            row = mirror.get(server["id"])
            if (
                server["site"] in named
                or poll["zone"] not in (None, server["site"])
                or server["t0"] > end
                or (poll["poller"], server["id"]) in wrong
            ):
                continue
            if row and row[STATUS] == "UNKNOWN":
                wrong.add((poll["poller"], server["id"]))
                record.flag(
                    "L11 a poller keeps an UNKNOWN row of a site that is not named",
                    call,
                    (poll["poller"], row),
                )
            elif server["gone"] > since or (row and row[STATUS] != "DELETED"):
                server["reads"].append(
                    Read(
                        min(since, call["t0"]) if server["site"] == site_of(call) else since,
                        end,
                        seen_in(row) if row else ("absent",),
                        {**call, "poller": poll["poller"]},
                        "L10",
                    )
                )
    check_final_mirrors(record, mirrors)


def check_final_mirrors(record: Record, mirrors: dict) -> None:
    # Once all is still, each poller has what the homes have. This also covers restored sites.
    truth, last = {}, {p["poller"]: p for p in record.by["polled"]}
    for call in record.by["truth"]:
        if call["status"] == 200 and call["t0"] < record.by["emptied"][0]["t"]:
            truth.update({r[ID]: r for r in call["rows"]})
    for number, poll in last.items():
        mirror = {k: r for k, r in mirrors[number].items() if r[STATUS] != "DELETED"}
        if record.pages[poll["listing"]][0]["t0"] < record.by["truth"][0]["t0"] + 2:
            continue
        record.checked["L10 final mirrors"] += 1
        for vm in mirror.keys() | {
            k
            for k in truth
            if poll["who"] in (record.servers[k]["who"], "admin")
            and poll["zone"] in (None, record.home(k))
        }:
            if mirror.get(vm, [])[:AGE] != truth.get(vm, [])[:AGE]:
                record.flag(
                    "L10 a poller ends with a wrong row",
                    record.pages[poll["listing"]][0],
                    (number, mirror.get(vm), truth.get(vm)),
                )
