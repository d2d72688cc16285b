"""Gathers what is known of ports, users, images and other things, and judges reads of them."""

from collections import defaultdict

from verification.record.checks.record import HEAL_S, INF, Record, site_of
from verification.record.checks.thing_model import AT_SITE, IN_PLAN, NEVER, Sighting, Thing, holds
from verification.record.workload import GOOD, NETS, SETS, UNSURE, Line

# A connected site's region has its ports and floating addresses so soon.
TOLD_WITHIN_S = 5.0


def vouched_time(record: Record, call: Line, fields=None):
    """The time that a read vouches for."""
    # A last known row, with no age.
    if fields and fields.get("age") is None and fields.get("state") == "UNKNOWN":
        return -INF
    if call["kind"] in ("port", "floatingip", "volume") and call["verb"] in ("get", "list"):
        # `check_ages_of_ports` judges the rest.
        return min(
            call["t0"],
            record.as_of(call, max(call.get("age") or 0, (fields or {}).get("age") or 0)),
        )
    if call["kind"] in AT_SITE:
        return (
            record.as_of(call, max(call.get("age") or 0, (fields or {}).get("age") or 0))
            if call["verb"] in ("get", "list")
            else call["t0"]
        )
    return (
        record.heard_to(site_of(call), call["t0"])
        if call["verb"] in ("get", "list")
        else call["t0"]
    )


def lacks_a_site(call: Line) -> bool:
    """A list from a copy of the directory names silent regions too, but that excuses nothing: it
    must have all that its site had heard, as `Record.heard_to` dates it."""
    return call["kind"] in AT_SITE and bool(call.get("unavailable"))


def is_last_known(record: Record, thing: Thing, call: Line) -> bool:
    """An aggregate has no status to say so, so its list only counts the silent sites."""
    zone = thing.make and thing.make.get("zone")
    return bool(zone and lacks_a_site(call)) and record.is_away(
        zone, call["t0"] - HEAL_S, call["t1"]
    )


def gather_things(record: Record) -> None:
    def thing_of(key, call):
        if key not in record.things:
            record.things[key] = thing = Thing(key, call["kind"], call["who"])
            record.owned[call["who"], call["kind"]].append(thing)
        return record.things[key]

    for call in record.thing_calls:
        if call["kind"] in ("access", "usage", "use", "limits"):
            continue
        if call["verb"] in ("make", "edit", "drop"):
            thing = thing_of(call["key"], call)
            if call["verb"] == "make":
                thing.make = call
                thing.t0 = call["t0"]
                thing.born = call["t1"] if call["status"] in GOOD else INF
            (
                thing.refused
                if call["status"] not in GOOD + UNSURE
                else thing.drops
                if call["verb"] == "drop"
                else thing.writes
            ).append(call)
        for key in call.get("twice", ()):
            record.flag(f"N1 a list of {call['kind']}s has one twice", call, key)
        for key, fields in call.get("saw", {}).items():
            thing = thing_of(key, call)
            thing.ids.add(fields["id"])
            since = vouched_time(record, call, fields)
            since = -INF if is_last_known(record, thing, call) else since
            thing.reads.append(Sighting(since, call["t1"], fields, call))
            record.with_id[fields["id"]], thing.born = thing, min(thing.born, call["t1"])
            thing.seen_until = max(thing.seen_until, thing.reads[-1].since)
            if thing.make and thing.who != call["who"] != "admin":
                record.flag(f"I1 another project's {thing.kind} is shown", call, key)
            for name in ("ip", "mac", "network"):
                if (
                    name in fields
                    and thing.facts.setdefault(name, fields[name]) != fields[name]
                    and thing.make
                ):
                    record.flag(f"N2 the {name} of a {thing.kind} changed", call, thing.facts)
        if (
            call["status"] == 404
            and call["verb"] in ("get", "drop", "edit")
            and (call["verb"] != "edit" or set(call["set"]) <= {"text", "name"})
        ):
            thing_of(call["key"], call).reads.append(Sighting(call["t0"], call["t1"], None, call))
    for call in record.thing_calls:
        if call["verb"] == "list" and call["status"] == 200 and not lacks_a_site(call):
            q, since = call["query"], vouched_time(record, call)
            for thing in (
                record.owned[call["who"], call["kind"]]
                if not {"device_id", "availability_zone"} & q.keys()
                else ()
            ):
                if (
                    thing.make
                    and thing.key not in call["saw"]
                    and thing.t0 < call["t1"]
                    and q.get("network_id") in (None, thing.make.get("network"))
                    and q.get("name") in (None, thing.key)
                ):
                    thing.reads.append(Sighting(since, call["t1"], None, call))


def may_fail_to_boot_from(record: Record, server: Thing) -> float:
    """That frees its ports. It takes hosts that were made to fail before it was seen to run."""
    ran_at = min(
        (r.end for r in server.reads if r.seen and r.seen.get("state") == "ACTIVE"), default=INF
    )
    return min(
        (
            max(f["t0"], server.t0)
            for f in record.faults
            if (f.get("how"), f.get("group")) == ("flaky", server.make["site"])
            and f["t0"] < ran_at
            and f["t1"] > server.t0
        ),
        default=INF,
    )


def gather_effects(record: Record) -> None:
    # What one change does to other things.
    for thing in record.things.values():
        if thing.make and (parent := record.things.get(thing.make.get("parent"))):
            thing.drops += parent.drops
    for thing in record.things.values():
        thing.doomed = min((d["t0"] for d in thing.drops), default=INF)
        ends = [d["t1"] for d in thing.drops if d["status"] in GOOD and thing.kind != "server"] + [
            r.end
            for r in thing.reads
            if r.seen is None and r.since > thing.born and r.end > thing.doomed
        ]
        thing.gone = min(ends, default=INF)
        if thing.make and thing.make["status"] not in GOOD + UNSURE and not thing.ids:
            thing.gone = -INF
        elif thing.make and not thing.ids:
            thing.gone = min(
                (r.end for r in thing.reads if r.since > thing.make["t1"] + 15), default=INF
            )
    for server in list(record.things.values()):
        if (
            server.kind == "server"
            and server.make
            and server.make.get("port")
            and server.gone > -INF
        ):
            port = record.things[server.make["port"]]
            port.writes.append(
                {
                    **server.make,
                    "verb": "edit",
                    "set": {"device": min(server.ids, default="?")},
                    "how": "attach",
                }
            )
            freed_from = min(server.doomed, may_fail_to_boot_from(record, server))
            if freed_from < INF:
                port.writes.append(
                    dict(
                        t0=freed_from,
                        t1=server.gone,
                        status=504,
                        set={"device": ""},
                        node="",
                        how="detach",
                        verb="edit",
                    )
                )


def spoil_restored(record: Record) -> None:
    """A site's restore may lose or bring back what was there, unless a server had it, and its host
    had had 3 s to learn that."""
    visits = defaultdict(set)
    for call in record.thing_calls:
        if call["kind"] == "floatingip" and (
            port := record.with_id.get(call.get("set", {}).get("port"))
        ):
            visits[port.key] |= set(map(record.home, record.things[call["key"]].ids))
        elif call.get("port") or call.get("how") == "attach":
            visits[call.get("port") or call["key"]].add(call["site"])

    def is_kept(thing, fault):
        t0, t1 = fault["t0"] - 3, fault["t1"]
        if (
            not thing.make
            or thing.kind == "aggregate"
            or not thing.born < t0 < t1 < thing.doomed
            or any(w["t0"] < t1 and (w["t1"] > t0 or w["status"] in UNSURE) for w in thing.writes)
        ):
            return False
        if record.is_out(f"{fault['group']}/agent", t0 - 3, t1) or record.is_headless(
            fault["group"], t0 - 3, t0 + 2.9
        ):
            return False
        name = "device" if thing.kind == "port" else "port"
        held = [
            w["set"][name]
            for w in thing.writes
            if w["set"].get(name) and holds(thing, name, w["set"][name], t0, t1, True)
        ]
        return thing.kind == "server" or (
            bool(held) and (thing.kind == "port" or is_kept(record.with_id[held[0]], fault))
        )

    spoilt = []
    for thing in record.things.values():
        if thing.kind in AT_SITE and thing.gone > -INF:
            sites = (
                set(map(record.home, thing.ids)) | visits[thing.key]
                if thing.ids
                and thing.kind != "aggregate"
                and (thing.make or thing.kind == "server")
                else record.sites
            )
            for fault in record.restores:
                if (
                    fault["group"] in sites
                    and fault["backup"] < thing.gone
                    and fault["t1"] > thing.t0
                ):
                    kept = is_kept(thing, fault)
                    record.checked[
                        f"RS {thing.kind}s that must outlast a restore"
                        if kept
                        else "things not judged, as a restore touched them"
                    ] += 1
                    spoilt += [thing] * (not kept)
    for thing in spoilt:
        thing.spoilt = True


def check_registers(record: Record) -> None:
    """Each read shows what some change asked for, and nothing that had been replaced by the time
    that it vouches for."""
    for thing in record.things.values():
        if not thing.make and thing.key not in SETS:
            continue
        is_exact, label = thing.kind in AT_SITE, thing.kind
        record.checked[
            f"{'N' if is_exact or thing.kind in IN_PLAN else 'I'} histories of {label}s"
        ] += 1
        if len(thing.ids) > 1:
            record.flag(f"D5 one request made two {label}s", thing.make, thing.ids)
        if thing.ids and thing.make and thing.make["status"] not in GOOD + UNSURE:
            record.flag(f"D3 a refused {label} appeared", thing.make, thing.reads[0].call)
            continue
        if thing.spoilt:
            continue
        writes = (
            [
                *thing.writes,
                dict(
                    t0=-INF,
                    t1=-INF,
                    status=200,
                    node="",
                    set=dict(
                        count=SETS[thing.key]["per_site"], sites=",".join(sorted(record.sites))
                    ),
                ),
            ]
            if thing.key in SETS
            else thing.writes
        )
        first_seen = {}
        for _, end, fields, _ in thing.reads:
            for item in [
                *((k, v) for k, v in (fields or {}).items() if k in ("text", "name")),
                *(("tag", v) for v in (fields or {}).get("tags", ())),
            ]:
                first_seen[item] = min(first_seen.get(item, INF), end)
        for sighting in thing.reads:
            check_sighting(record, thing, sighting, writes, first_seen)


def check_sighting(
    record: Record, thing: Thing, sighting: Sighting, writes: list[Line], first_seen: dict
) -> None:
    since, end, fields, call = sighting
    is_exact, label = thing.kind in AT_SITE, thing.kind
    record.checked["N/I reads of things"] += 1

    # It had taken effect by then, or this very node had acknowledged it.
    def due(w, seen=INF):
        return (
            w["status"] in GOOD
            and (
                w["t1"] < since
                or (
                    w["node"] == call["node"]
                    and w["t1"] < call["t0"]
                    and not (is_exact and call["verb"] == "list")
                    and not record.restored(site_of(call), w["t0"], end)
                )
            )
        ) or seen < since

    where = (
        "its own node"
        if call["verb"] in ("get", "list")
        and not is_exact
        and any(due(w) and w["t1"] >= since for w in writes + thing.drops)
        else "a read"
        if call["verb"] in ("get", "list")
        else "a change"
    )
    if fields is None:
        if thing.doomed > end and (thing.born < since or due(thing.make or NEVER)):
            record.flag(f"B1 {where} lacks a {label} ({call['verb']})", call, thing.make)
        return
    if thing.gone < since or (thing.kind != "server" and any(due(d) for d in thing.drops)):
        record.flag(f"B1 {where} shows a deleted {label}", call, (thing.key, thing.drops))
    for name in ("text", "name", "device", "groups", "port", "count", "sites"):
        mine = [w for w in writes if name in w["set"]]
        if name not in fields or not mine:
            continue
        sources = [w for w in mine if w["set"][name] in (fields[name], "?") and w["t0"] < end]
        if name == "port" and not fields[name]:
            sources += [
                {**d, "status": 504 * bool(d["status"])}
                for w in mine
                if (port := record.with_id.get(w["set"][name]))
                for d in port.drops
                if d["t0"] < end
            ]
        later = [
            w
            for w in mine
            if due(w, first_seen.get((name, w["set"][name]), INF) if name == "text" else INF)
        ]
        if not sources:
            record.flag(
                f"D3 a {label} shows a {name} that no accepted change asked for",
                call,
                (
                    thing.key,
                    fields,
                    [w for w in thing.refused if w.get("set", {}).get(name) == fields[name]],
                ),
            )
        elif all(w["status"] and any(x["t0"] > w["t1"] for x in later) for w in sources):
            record.flag(
                f"R1 {where} shows an old {name} of a {label}",
                call,
                (thing.key, fields, later[-1]),
            )
    for write in writes + thing.refused if "tags" in fields else ():
        if (
            "tag" in write
            and write["status"] not in GOOD + UNSURE
            and write["tag"] in fields["tags"]
        ):
            record.flag(f"D3 a refused tag is on a {label}", call, write)
        elif (
            "tag" in write
            and due(write, first_seen.get(("tag", write["tag"]), INF))
            and write["tag"] not in fields["tags"]
        ):
            record.flag(f"R1 {where} lacks a tag of a {label}", call, write)
    for name in ("port", "device"):
        if (
            (other := record.with_id.get(fields.get(name)))
            and other.gone < since
            and not other.spoilt
        ):
            record.flag(f"N3 a {label} shows a deleted {name}", call, fields)


def may_be_untold(thing: Thing, call: Line) -> bool:
    """Unless two sites have read it at its home since, which shows that it was then connected."""
    hearers = {
        site_of(r.call)
        for r in thing.reads
        if r.seen and r.since > thing.born + TOLD_WITHIN_S and r.end < call["t0"]
    }
    return len(hearers) < 2


def check_partial_lists(record: Record) -> None:
    """A silent site excuses what is there for a caller that sent `freshness=true`, and for others
    only what was made there too late."""
    for call in record.thing_calls:
        if (
            call["verb"] != "list"
            or call["status"] != 200
            or not lacks_a_site(call)
            or call["who"] not in NETS
            or call["query"].keys() - {"freshness"}
        ):
            continue
        record.checked["X4/L6/PT7 lists with a silent site"] += 1
        if call["kind"] == "server":
            missing = (
                []
                if call["query"]
                else [
                    vm
                    for vm in record.more["anchors"][call["who"]].values()
                    if vm not in call["saw"]
                ]
            )
        else:
            missing = [
                t.key
                for t in record.owned[call["who"], call["kind"]]
                if t.make
                and t.key not in call["saw"]
                and t.surely(call["t0"], call["t1"])
                and t.doomed > call["t1"]
                and (
                    t.make.get("site") not in (None, *call["named"])
                    if call["query"]
                    else not may_be_untold(t, call)
                )
            ]
        if missing:
            record.flag(
                f"X4/L6/PT7 a partial list of {call['kind']}s passes for whole", call, missing
            )


def check_ages_of_ports(record: Record) -> None:
    for call in record.thing_calls:
        if (call["kind"], call["verb"], call["status"]) == ("port", "list", 200) and call["age"]:
            record.checked["L1 ages of lists of ports"] += 1
            if stale := [
                key
                for key in call["saw"]
                if call["t0"] < record.things[key].gone < record.as_of(call, call["age"])
                and not record.things[key].spoilt
                and not call["saw"][key].get("age")
                and not (lacks_a_site(call) and call["saw"][key].get("state") == "UNKNOWN")
            ]:
                record.flag("L1 a list of ports is older than it says", call, stale)
