"""No host or address is booked twice, and each refusal for room is true."""

from collections import defaultdict

from verification.record.checks.quota import add
from verification.record.checks.record import Record, site_of
from verification.record.workload import (
    ADDRESS,
    AGE,
    FAT_PER_SITE,
    HOST,
    ID,
    SITE,
    STATUS,
)


def check_room(record: Record) -> None:
    fat = record.servers_of["fat"]
    for call in record.by["launch"]:
        if (
            call["status"] == 409
            and not call["other"]
            and not call["group"]
            and not any(f["group"] in record.sites for f in record.restores)
        ):
            record.checked["C3/C4/C5 409s for room"] += 1
            for site in [call["site"]] if call["site"] else record.sites:
                there = (
                    sum(
                        v["site"] == site and v["t0"] <= call["t1"] and v["gone"] >= call["t0"]
                        for v in fat
                    )
                    if call["who"] == "fat"
                    else 0
                )
                if (
                    there < FAT_PER_SITE
                    and not (record.servers_of["hot"] and site == record.sites[0])
                    and not record.is_out(f"{site}/agent", call["t0"] - 5, call["t1"])
                ):
                    record.flag("C3/C4/C5 a 409 while there was room", call, (site, there))


def check_placement(record: Record) -> None:
    for group, policy in record.meta["groups"].items():
        members = [
            v
            for v in record.servers_of["group"]
            if v["launch"]["group"] == group
            and not v["spoilt"]
            and not (
                v["rough"]
                and any(r.seen[:2] == ("row", "ERROR") for r in v["reads"])
                and not any(r.seen[:2] == ("row", "ACTIVE") for r in v["reads"])
            )
        ]
        for server in members:
            record.checked["C9/C10 members of groups"] += 1
            for other in members:
                if (
                    policy == "affinity"
                    and server["site"] != other["site"]
                    and server["born"] <= other["born"] < server["held_until"]
                    and other["born"] < other["held_until"]
                ):
                    record.flag(
                        "C10 an affinity group is at two sites",
                        other["launch"],
                        (server["id"], other["id"]),
                    )
    for call in record.calls:
        rows = [
            r
            for r in call.get("rows", ())
            if r[STATUS] != "DELETED" and r[AGE] == 0 and r[SITE] == site_of(call)
        ]
        if len({r[ADDRESS] for r in rows if r[ADDRESS]}) < sum(bool(r[ADDRESS]) for r in rows):
            record.flag("C2 an address is listed twice", call)
        for group, policy in record.meta["groups"].items() if call["who"] == "group" else ():
            hosts = [
                r[HOST]
                for r in rows
                if record.servers[r[ID]]["launch"]["group"] == group and r[HOST]
            ]
            if len(set(hosts)) < len(hosts) if policy == "anti-affinity" else len(set(hosts)) > 1:
                record.flag(f"C9/C10 {policy} is broken", call)


def check_guests(record: Record) -> None:
    guests = defaultdict(dict)
    for guest in record.by["guest"]:
        record.checked["B2/C1/C2/S11 hypervisor events"] += 1
        site = guests[guest["host"][:8]]
        if guest["event"] != "applied":
            record.flag("C1 an overcommit event", guest)
        elif guest["power"] == "absent":
            site.pop((guest["host"], guest["server_id"]), None)
        else:
            site[guest["host"], guest["server_id"]] = guest
            if any(
                x > top
                for x, top in zip(
                    add(*(o["shape"] for o in site.values() if o["host"] == guest["host"])),
                    record.host_size,
                    strict=False,
                )
            ):
                record.flag("B2 a host is exceeded", guest)
            for other in site.values():
                if (
                    other["server_id"] != guest["server_id"]
                    and other["address"]
                    and other["address"] == guest["address"]
                ):
                    record.flag("C2 two guests share an address", guest, other)
                if (
                    other["server_id"] == guest["server_id"]
                    and other is not guest
                    and other["power"] == guest["power"] == "running"
                ):
                    at = guest["at_ms"] / 1000 - record.meta["wall"] + record.zero
                    is_fenced = any(
                        f.get("how", "").startswith("fence")
                        and f["host"] in (guest["host"], other["host"])
                        and f["t0"] < at < f["t1"]
                        for f in record.faults
                    )
                    record.flag("note: " * is_fenced + "S11 a guest runs twice", guest, other)
    last = {
        r[ID]
        for c in record.by["truth"]
        if c["t0"] > record.by["emptied"][0]["t"]
        for r in c.get("rows", ())
    }
    if odd := last ^ {
        vm
        for site in guests.values()
        for (_, vm), g in site.items()
        if g["project_id"] not in record.others
    }:
        record.flag("S11 guests and records differ at the end", {}, odd)
