"""Every failure or delay has a fault to explain it, and the fleet mends."""

import re
from datetime import datetime

from verification.record.checks.quota import is_bound
from verification.record.checks.record import Record, plain, site_of
from verification.record.workload import NETS


def check_service(record: Record) -> None:
    """Every failed call, and every named site, needs a fault that explains it."""
    everyone = list(record.groups)
    for call in record.calls:
        status = call["status"]
        door = site_of(call)
        t0 = call["t0"] - 10
        t1 = call["t1"]
        op = call["op"]
        record.checked["T1/T3/X1/X8 calls"] += 1
        record.checked["B5/X1 calls served at a cut site"] += 0 < status < 429 and record.is_cut(
            door, call["t0"], call["t0"]
        )
        if (
            status == 500
            or (status == 401 and op != "token" and not record.admin_may_lapse(call))
            or (status == 400 and op != "poll" and not re.search("change flavor", call["msg"]))
            or (status == 404 and op not in ("show", "act", "reserve"))
        ):
            record.flag(f"T1 {op} got {status}: {plain(call['msg'])}", call)
        if call["t1"] - call["t0"] > 10 and not record.is_out(call["node"], call["t0"], t1):
            record.flag("T1 no answer in 10 s", call)
        if status == 400 and op == "poll":
            record.checked["L12 polls that got 400"] += 1
            since = (
                datetime.fromisoformat(
                    call["query"]["changes-since"].replace("Z", "+00:00")
                ).timestamp()
                - record.meta["wall"]
                + record.zero
            )
            restores = [f for f in record.restores if f["group"] in record.sites and f["t0"] < t1]
            if not any(f["t1"] + 12 > since for f in restores):
                record.flag(
                    "note: "
                    * (
                        bool(restores)
                        and any(
                            record.index_out(f["t0"], f["t1"])
                            for f in record.faults
                            if f["t1"] + 12 > since and f["t0"] < t1
                        )
                    )
                    + "L12 a poll got 400 with no restore since its time",
                    call,
                    since - record.zero,
                )
        if record.is_out(
            call["node"], t0 if status > 0 else call["t0"] - 0.5, t1
        ) or record.is_headless(door, t0, t1):
            continue
        for site in call.get("named", ()):
            record.checked["L3/T4 named sites"] += 1
            if not (
                record.is_away(site, t0, t1)
                or (record.is_cut(door, t0, t1) and site != door)
                or (record.index_out(t0, t1) and site != door)
            ):
                record.flag(
                    "note: "
                    * (
                        record.near_indexes_out(t0, t1)
                        or (op == "use" and any(record.is_away(g, t0, t1) for g in everyone))
                    )
                    + "L15/T4 a healthy site is named",
                    call,
                    site,
                )
                break
        if 0 < status < 429:
            continue
        record.checked["T3/X8 failed calls judged"] += 1
        home = call.get("site") or call.get("query", {}).get("availability_zone")
        msg = call.get("msg") or ""
        far = home not in (None, door) and (
            record.is_cut(door, t0, t1) or record.is_away(home, t0, t1)
        )
        anyone = any(record.is_away(g, t0, t1) for g in everyone) or any(
            f["kind"] == "move" and f["t0"] < t1 and f["t1"] > t0 for f in record.faults
        )
        if status <= 0:
            ok = any(
                f["kind"] == "worker"
                and f["node"] == call["node"]
                and f["t0"] < t1
                and f["t1"] > call["t0"] - 3
                for f in record.faults
            )
        elif status == 429:
            ok = False
        elif (
            op in ("launch", "limit", "reserve", "reserves", "use", "revoke", "members")
            or call.get("verb") == "resize"
        ):
            ok = far or anyone or (record.index_out(t0, t1) and op in ("use", "members"))
            if op == "reserve" and status == 504 and not ok:
                ok = any(
                    is_bound(record, {**call, "site": None}, unit)
                    for unit in ((1, 0, 0), (0, 1, 0), (0, 0, 1))
                )
            blamed = set(re.findall(r"site-\d+|region-\d+", msg)) - {door, home}
            if (
                ok
                and op in ("launch", "act")
                and not record.is_cut(door, t0, t1)
                and not record.is_cut(home, t0, t1)
                and (wrong := [g for g in blamed if not record.is_away(g, t0, t1)])
            ):
                record.flag("note: Q3 a 503 names a healthy site: " + plain(msg), call, wrong)
            if (
                ok
                and op == "launch"
                and call["who"] == "quiet"
                and not far
                and home
                and call["t0"] > record.zero + 15
            ):
                record.flag("note: a launch with no limit was refused", call)
        elif op in ("list", "poll", "truth", "ports"):
            ok = (
                far or (op == "poll" and home != door and record.index_out(t0, t1))
                if home
                else record.is_cut(door, t0, t1)
                or record.index_out(t0, t1)
                or (anyone and "complete" in call.get("query", {}))
            )
            ok = ok or (op == "poll" and record.had_wrong_clock(call["node"], call["t0"], t1))
            if not ok and not home and anyone:
                record.flag(
                    f"note: {op} got {status} while another site was away: {plain(msg)}", call
                )
                continue
        else:
            ok = far or (op == "token" and "is not confirmed" in msg and anyone)
        if not ok:
            record.flag(
                "note: " * (op == "poll" and record.near_indexes_out(t0, t1))
                + f"T3/X8 {call.get('verb') or op} got {status} with no excuse: {plain(msg)}",
                call,
            )


def check_failovers(record: Record) -> None:
    for fault in record.faults:
        if (
            fault.get("leader")
            and fault["kind"] == "kill"
            and (site := fault["targets"][0].split("/")[0]) in record.sites
        ):
            record.checked["T2 deaths of leaders"] += 1
            for call in record.by["act"]:
                if (
                    call["site"] == site == site_of(call)
                    and call["verb"] not in ("resize",)
                    and call["node"] != fault["targets"][0]
                    and fault["t0"] < call["t0"] < fault["t0"] + 1
                    and call["t1"] > max(fault["t0"] + 1.1, call["t0"] + 0.3)
                    and not any(
                        x["kind"] == "worker"
                        and x["node"] == call["node"]
                        and abs(x["t0"] - call["t0"]) < 2
                        for x in record.faults
                    )
                ):
                    record.flag(
                        "T2 a write waited over 1 s after its leader died",
                        call,
                        f"{call['t1'] - fault['t0']:.2f} s",
                    )


def check_recovery(record: Record) -> None:
    if record.by["emptied"][0]["left"]:
        record.flag("S11/T4 servers could not be deleted at the end", record.by["emptied"][0])
    for doctor in record.by["doctor"]:
        if doctor["final"] and doctor["code"]:
            record.flag("T4/M2 the doctor is not content at the end", doctor)
    for trouble in record.by["trouble"]:
        record.flag("D7/T4 a group did not mend, or a process did not start", trouble)


def check_service_of_things(record: Record) -> None:
    for call in record.thing_calls:
        status = call["status"]
        door = site_of(call)
        t0 = call["t0"] - 10
        t1 = call["t1"]
        msg = call.get("msg") or ""
        what = f"{call['verb']} of a {call['kind']} got {status}"
        record.checked["T1/T3/X1/X8 other calls"] += 1
        if (
            status in (500, 403, 405, 415, 501)
            or (status == 401 and call["kind"] != "access" and not record.admin_may_lapse(call))
            or (status == 400 and call["verb"] not in ("make", "edit"))
        ):
            record.flag(f"T1 {what}: {plain(msg)}", call)
        if call["t1"] - call["t0"] > 10 and not record.is_out(call["node"], call["t0"], t1):
            record.flag(f"T1 no answer in 10 s: {what}", call)
        if (
            0 < status < 429
            or record.is_out(call["node"], t0 if status > 0 else call["t0"] - 0.5, t1)
            or record.is_headless(door, t0, t1)
        ):
            continue
        thing = record.things.get(call.get("key"))
        home = call.get("site") or (thing and thing.make and thing.make.get("site"))
        is_local = (
            home == door
            and call["kind"] in ("port", "floatingip", "volume")
            and (
                call["verb"] in ("get", "drop")
                or (call["verb"] == "edit" and set(call["set"]) <= {"text", "device"})
            )
            and thing.make.get("site") == door
        )
        is_local |= call["kind"] == "usage" and call["query"].get("availability_zone") == door
        if status <= 0:
            ok = any(
                f["kind"] == "worker"
                and f["node"] == call["node"]
                and f["t0"] < t1
                and f["t1"] > call["t0"] - 3
                for f in record.faults
            )
        elif is_local:
            ok = record.restored(door, t0 - 10, t1) or record.is_out(f"{door}/agent", t0, t1)
        else:
            ok = (status != 429 or "took all the time" in msg) and (
                not record.is_calm(t0, t1)
                or record.index_out(t0, t1)
                or any(record.rebooted(g, t0, t1) for g in record.meta["regions"])
            )
        is_crowded = (
            call["who"] in NETS
            and status == 503
            and re.search("ran out of time|Other requests took|may hold some|Cannot prepare", msg)
            and t1 - call["t0"] > 4
        )
        if moved := re.match(r"Port (\S+) (could not leave|has moved)", msg):
            port = record.with_id[moved[1]]
            is_crowded = any(
                x is not call
                and x["t0"] < t1
                and x["t1"] > call["t0"]
                and (
                    port.key in (x.get("port"), x.get("how") and x["key"])
                    or x.get("set", {}).get("port") == moved[1]
                )
                for x in record.thing_calls
            )
        if not ok:
            record.flag(
                "note: " * bool(is_crowded) + f"T3/X8 {what} with no excuse: {plain(msg)}", call
            )
