"""Gathers what is known of each server, and judges its history."""

import re
from collections import defaultdict
from itertools import pairwise

from verification.record.checks.lifecycle import Read, linearize, seen_in
from verification.record.checks.record import INF, Record, plain, site_of
from verification.record.workload import AGE, HOST, ID, NAME, STATUS, UNSURE


# What is known of each server.
def gather_servers(record: Record) -> None:
    for call in record.by["launch"]:
        record.launches[call["name"]].append(call)

    def vm_of(vm, name, call):
        if vm not in record.servers:
            tries = record.launches[name.split("-")[0]]
            could = [x for x in tries if x["status"] in (202, *UNSURE)]
            if not could:
                record.flag("D3 a refused launch appeared", call, tries)
                could = tries
            first = min(could, key=lambda x: x["t0"])
            record.servers[vm] = dict(
                id=vm,
                name=name,
                who=first["who"],
                site=record.home(vm),
                launch=first,
                writes=[],
                reads=[],
                t0=first["t0"],
                born=min(
                    (
                        x["t1"]
                        for x in could
                        if x["status"] == 202
                        and (x["vm"] == vm or (x["counts"][1] > 1 and not record.restores))
                    ),
                    default=INF,
                ),
                gone=INF,
                alive=-INF,
            )
            if first["site"] not in (None, record.home(vm)):
                record.flag("C5 launched at another site", call)
        return record.servers[vm]

    for call in record.calls:
        if call["who"] == "admin" and "rows" in call:
            # The rest are those of the other clients.
            call["rows"] = [r for r in call["rows"] if r[NAME].startswith("L")]
        for row in call.get("rows", ()):
            server = vm_of(row[ID], row[NAME], call)
            server["born"] = min(server["born"], call["t1"])
            if call["who"] not in (server["who"], "admin"):
                record.flag("I1 another project's server is listed", call, row)
    for call in record.by["launch"]:
        if call["status"] == 202:
            vm_of(call["vm"], call["name"], call)
    for guest in record.by["guest"]:
        if (
            guest["server_id"] not in record.servers
            and guest["project_id"] not in record.others
            and not record.restores
        ):
            record.flag("S11 a guest that no client was ever shown", guest)


def gather_calls(record: Record) -> None:
    for call in record.by["show"] + record.by["act"]:
        server = record.servers[call["vm"]]
        status = call["status"]
        msg = call.get("msg") or ""
        if status == 404:
            server["reads"].append(Read(call["t0"], call["t1"], ("deleted",), call, "R1/R4"))
            server["gone"] = min(server["gone"], call["t1"])
        elif call["op"] == "show" and status == 200:
            row = call["row"]
            exact = call["age"] == 0 and not call["unavailable"]
            if site_of(call) == server["site"] and not exact:
                record.flag("R1 the home showed its server with an age", call)
            if (row[STATUS] == "UNKNOWN") != bool(call["unavailable"]):
                record.flag("R3 UNKNOWN and unavailable disagree", call)
            server["reads"].append(
                Read(
                    record.as_of(call, row[AGE]),
                    call["t1"],
                    seen_in(row),
                    call,
                    "B6/R1" if exact else "R3",
                )
            )
            server["alive"] = max(server["alive"], record.as_of(call, row[AGE]))
        elif call["op"] == "act" and status in (200, 202, 204, *UNSURE):
            server["writes"].append(call)
        elif status == 409 and (
            match := re.search(r"task_state (\S+)\. |\(([A-Z_]+)\)|is being (delet)ed", msg)
        ):
            server["reads"].append(
                Read(
                    call["t0"],
                    call["t1"],
                    ("refused", call["verb"], match[2], "deleting" if match[3] else match[1]),
                    call,
                    "R1/S1",
                )
            )
        elif status == 400 and "must change flavor" in msg:
            server["reads"].append(
                Read(call["t0"], call["t1"], ("flavor", call["value"]), call, "R1")
            )
        elif status == 409 and not (
            (server["launch"]["group"] and "No valid host" in msg)
            or record.is_out(f"{server['site']}/agent", call["t0"] - 25, call["t1"])
            or record.is_headless(server["site"], call["t0"] - 25, call["t1"])
        ):
            record.flag("note: other 409 of a change: " + plain(msg), call)


def gather_lives(record: Record) -> None:
    for server in record.servers.values():
        server["doomed"] = min(
            (w["t0"] for w in server["writes"] if w["verb"] == "delete"), default=INF
        )
        server["held_until"] = max(server["doomed"], server["alive"])
        server["spoilt"] = record.restored(server["site"], server["t0"], server["gone"])
        server["rough"] = record.is_out(
            f"{server['site']}/agent", server["t0"], server["gone"], ("rough",)
        )
        record.servers_of[server["who"]].append(server)
        record.servers_of["admin"].append(server)


def check_keys(record: Record) -> None:
    made = defaultdict(set)
    for server in record.servers.values():
        made[server["name"].split("-")[0]].add(server["id"])
    for name, tries in record.launches.items():
        good, first = [c for c in tries if c["status"] == 202], tries[0]
        if any(record.restored(s, first["t0"], tries[-1]["t1"]) for s in record.sites):
            continue
        record.checked["K1 keyed launches that were repeated"] += len(tries) > 1
        record.checked["C7 batches"] += bool(good) and first["counts"][1] > 1
        if len({c["vm"] for c in good}) > 1 or len(made[name]) > first["counts"][1]:
            record.flag("K1/D5 one launch had two effects", tries[-1], tries)
        elif made[name] and len(made[name]) < first["counts"][0]:
            record.flag("C7 fewer servers than min_count", first)
        done = min((c["t1"] for c in good), default=INF)
        for call in tries:
            if call["other"]:
                record.checked["K3 other bodies"] += 1
            if call["t0"] > done and call["status"] in (
                (202, 400, 403, 404) if call["other"] else (400, 403, 404, 409)
            ):
                record.flag(
                    "K3 another body was not refused with 409"
                    if call["other"]
                    else "K1 a repeat did not get the first answer",
                    call,
                    good[0],
                )


def check_histories(record: Record) -> None:
    for server in record.servers.values():
        if server["spoilt"]:
            record.checked["servers not judged, as a restore touched them"] += 1
            continue
        if server["rough"]:
            record.checked[
                "servers judged only for presence and description, as their hosts were worked on"
            ] += 1
            server["writes"], server["all_writes"] = (
                [w for w in server["writes"] if w["verb"] in ("edit", "delete")],
                server["writes"],
            )
            server["writes"] = [
                {k: x for k, x in w.items() if k != "row"} for w in server["writes"]
            ]
            server["reads"], server["all_reads"] = (
                [
                    Read(a, b, ("text", s[4]) if s[0] == "row" else s, *rest)
                    for a, b, s, *rest in server["reads"]
                    if s[0] in ("row", "absent", "deleted")
                ],
                server["reads"],
            )
        # Of reads with one result, a span that contains another says nothing more.
        reads, last = [], {}
        for read in sorted(server["reads"], key=lambda r: (r.end, -r.since)):
            if read.since > last.get(read.seen, -INF):
                last[read.seen] = read.since
                reads.append(read)
        create = dict(
            verb="create",
            value=server["launch"]["flavor"],
            t0=server["t0"],
            t1=server["born"],
            status=202,
            op="create",
            node=server["launch"]["node"],
        )
        record.checked["B1/B6/D1-D5/R1/S1/S2 server histories"] += 1
        record.checked["B1/B6/D1-D5/R1/S1/S2 changes"] += len(server["writes"])
        record.checked["D4/D5 changes of unknown outcome"] += sum(
            w["status"] in UNSURE for w in server["writes"]
        )
        record.checked["B1/B6/D1-D5/R1/S1/S2 reads"] += len(server["reads"])
        for _ in range(3):
            if not (wrong := linearize([create] + server["writes"], reads)):
                break
            read, states = wrong
            record.flag(
                f"{read.promise} no order explains it",
                read.call,
                (server["id"], server["site"], read.seen, "could be", states),
            )
            if read.seen == "write":
                break
            reads = [x for x in reads if x.seen != read.seen or x.since < read.since]
            if read.promise != "L10":
                break
        if server["rough"]:
            server["writes"], server["reads"] = server["all_writes"], server["all_reads"]


def check_restores(record: Record) -> None:
    """What its host had had 3 s to learn of a server outlasts a restore, and so does all that comes
    after."""
    for server in record.servers.values():
        spans = [(f["t0"] - 3, f["t1"]) for f in record.restores if f["group"] == server["site"]]
        if (
            not server["spoilt"]
            or server["rough"]
            or any(
                record.is_out(f"{server['site']}/agent", a - 3, b)
                or record.is_headless(server["site"], a - 3, a + 2.9)
                for a, b in spans
            )
        ):
            continue

        def is_safe(c, spans=spans):
            return not any(a < c["t1"] and c["t0"] < b for a, b in spans)

        exact = [r for r in server["reads"] if r.promise in ("B6/R1", "R1/R4", "L1")]
        if not any(r.seen[0] == "row" and r.seen[1] != "BUILD" and is_safe(r.call) for r in exact):
            continue
        record.checked["RS servers across a restore"] += 1
        edits = [w for w in server["writes"] if w["verb"] == "edit"]
        gone = min((r.end for r in exact if r.promise == "R1/R4" and is_safe(r.call)), default=INF)
        for since, end, seen, call, _ in exact:
            if seen[0] == "deleted" and server["doomed"] > end:
                record.flag("RS a server that ran is gone after a restore", call, server["id"])
            elif seen[0] == "row" and gone < since:
                record.flag("RS a deleted server is back after a restore", call, server["id"])
            elif seen[0] == "row":
                source = next(
                    (w for w in edits if w["value"] == seen[4]), dict(t1=-INF, status=200)
                )
                if source["status"] and any(
                    w["status"] == 200 and is_safe(w) and source["t1"] < w["t0"] and w["t1"] < since
                    for w in edits
                ):
                    record.flag("RS an edit is lost after a restore", call, server["id"])
        still = sorted(
            (r for r in exact if r.promise == "B6/R1" and r.seen[2] is None), key=lambda r: r.since
        )
        for earlier, later in pairwise(still):
            if earlier.seen[1:4] != later.seen[1:4] and not any(
                w["t0"] < later.end and (w["t1"] > earlier.since - 3 or w["status"] in UNSURE)
                for w in server["writes"]
            ):
                record.flag(
                    "note: "
                    * (earlier.seen[1] == "VERIFY_RESIZE" and earlier.seen[3] == later.seen[3])
                    + "RS a server changed by itself in a restore, "
                    + f"from {earlier.seen[1]} to {later.seen[1]}",
                    later.call,
                    earlier.call,
                )


def check_power(record: Record) -> None:
    for call in record.by["show"]:
        if (
            call["status"] == 200
            and not call["age"]
            and call.get("power") is not None
            and call["row"][STATUS] == "ACTIVE"
        ):
            agent = f"{call['site']}/agent"
            record.checked["C13 power states"] = record.checked["C13 power states"] + 1
            silent = [
                f
                for f in record.faults
                if f["kind"] in ("kill", "pause")
                and agent in f["targets"]
                and f["t0"] + 20.5 < call["t0"]
                and call["t1"] < f["t1"] - 3
            ]
            record.checked["C13 power states on silent hosts"] += bool(silent)
            if silent and call["power"] and call["row"][HOST]:
                record.flag(
                    "note: "
                    * any(
                        record.is_out(n, silent[0]["t0"], call["t1"])
                        for n in record.groups[call["site"]]
                    )
                    + "C13 a silent host's server shows its power",
                    call,
                )
            elif (
                not call["power"]
                and not record.is_out(agent, call["t0"] - 25, call["t1"])
                and not record.is_headless(call["site"], call["t0"] - 25, call["t1"])
            ):
                record.flag("C13 a live host's server shows no power", call)
