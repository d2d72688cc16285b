"""Quotas of networks hold, and each refusal of a thing is true."""

import re

from verification.record.checks.record import INF, Record, ceiling, plain, site_of
from verification.record.checks.thing_model import Thing, holds
from verification.record.workload import GOOD, NETS, VOLUME_LIMIT, Line


def users_of(record: Record, thing: Thing, t0: float, t1: float, sure: bool):
    id = min(thing.ids, default=None)

    def lives(o):
        return o.surely(t0, t1) if sure else o.maybe(t0, t1)

    others = [
        o
        for kind in ("port", "server")
        for o in record.owned[thing.who, kind]
        if o.make and not (sure and kind == "server" and record.hosts_worked_on(o.t0, t1))
    ]
    if thing.kind == "network":
        return [o for o in others if o.make.get("network") == id and lives(o)]
    return [
        o
        for o in others
        if (
            holds(o, "groups", id, t0, t1, sure)
            if o.kind == "port"
            else o.make.get("group") == id and lives(o)
        )
    ]


def net_limits(record: Record, who: str, kind: str, t0: float, t1: float):
    sets = [
        (c["t0"], c["t1"], c["status"], ceiling(c["limits"][kind]))
        for c in record.limit_calls
        if c["who"] == who and kind in c["limits"]
    ]
    first = VOLUME_LIMIT if kind == "volume" else NETS[who]["limits"].get(kind, 100)
    return record.possible_values(ceiling(first), sets, t0, t1)


def check_refusals(record: Record) -> None:
    """Quotas hold, and each 409 is true."""
    for call in record.thing_calls:
        check_answer(record, call)


def check_answer(record: Record, call: Line) -> None:
    who = call["who"]
    kind = call["kind"]
    t0 = call["t0"]
    t1 = call["t1"]
    msg = call.get("msg") or ""
    thing = record.things.get(call.get("key"))
    lasting = kind in ("network", "security_group")

    def count(sure, a=t0, b=t1, kind=kind):
        return sum(
            bool(o.make) and o is not thing and (o.surely(a, b) if sure else o.maybe(a, b))
            for o in record.owned[who, kind]
        ) + (kind in ("network", "security_group"))

    if (
        call["verb"] == "make"
        and who in NETS
        and kind in ("port", "floatingip", "network", "security_group", "volume")
    ):
        limits = net_limits(record, who, kind, t0, t1)
        if call["status"] in GOOD:
            record.checked["N6 grants within a quota"] += 1
            if max(
                count(True), count(True, t1, t1) * (who != "nc" and thing.surely(t1, t1))
            ) + 1 > max(limits):
                record.flag(
                    f"N6 the quota of {kind}s was passed", call, (count(True, t1, t1) + 1, limits)
                )
        elif "Quota exceeded" in msg:
            record.checked["N7 409s for a quota"] += 1
            if (
                count(False) < min(limits)
                or int(re.search(r"limit is (\d+)", msg)[1]) not in limits
            ):
                record.flag(
                    f"N7 a 409 with {kind} quota free, or for a limit not in force",
                    call,
                    (count(False), limits),
                )
            return
    if kind == "use" and call["status"] == 200:
        record.checked["N8 reads of use"] += 1
        for each in ("port", "floatingip"):
            if not count(True, kind=each) <= call["digest"][each][0] <= count(False, kind=each):
                record.flag(
                    f"N8 the use of {each}s is wrong",
                    call,
                    (count(True, kind=each), count(False, kind=each)),
                )
            if (INF if (n := call["digest"][each][1]) == -1 else n) not in net_limits(
                record, who, each, record.heard_to(site_of(call), t0), t1
            ):
                record.flag(f"N8 the limit of {each}s is wrong", call)
    if call["verb"] == "drop" and lasting and call["status"] in (204, 409):
        record.checked["N9 deletions of groups and networks"] += 1
        if call["status"] == 204 and (
            users := users_of(record, thing, t1, t1, True)
            or [
                o
                for o in users_of(record, thing, t1, INF, False)
                if o.born < INF
                and o.t0 > t1
                and o.make["status"] in GOOD
                and (
                    o.kind == "server"
                    or o.make.get("network") in thing.ids
                    or o.make["set"]["groups"] in thing.ids
                )
            ]
        ):
            record.flag(f"N9 a {kind} is deleted, and yet in use", call, users[0].make)
        if call["status"] == 409 and not users_of(record, thing, t0, t1, False):
            record.flag(f"N9 a {kind} that nothing uses got 409", call)
    elif call["status"] == 409:
        check_conflict(record, call)
    elif call["status"] in GOOD and call.get("set"):
        for name in {"port", "name"} & {k for k, v in call["set"].items() if v}:
            record.checked["N11/I7 names and bindings taken"] += 1
            if rival := next(
                (
                    o
                    for o in record.owned[who, kind]
                    if o is not thing
                    and (
                        holds(o, name, call["set"][name], t0, t1, True)
                        or (
                            holds(o, name, call["set"][name], t1, t1, True)
                            and holds(thing, name, call["set"][name], t1 + 1e-6, t1 + 1e-6, True)
                        )
                    )
                ),
                None,
            ):
                record.flag(f"N11/I7 two {kind}s have one {name}", call, rival.writes)
        if (group := record.with_id.get(call["set"].get("groups"))) and group.gone < t0:
            record.flag("N9 a port joined a deleted group", call)
    elif call["status"] in (400, 404) and call["verb"] in ("make", "edit") and kind != "limits":
        # It must name something that may be missing, or that may not go where it is wanted.
        named = [
            o
            for o in (
                *(
                    record.with_id.get(x)
                    for x in (call.get("network"), call.get("group"), *call["set"].values())
                ),
                record.things.get(call.get("port")),
                record.things.get(call.get("parent")),
                call["verb"] == "edit" and thing,
            )
            if o and o.make
        ]
        record.checked["N12 refusals that say something is missing"] += 1
        if all(o.surely(t0, t1) for o in named) and not re.search(
            "is at site|has no port with|not reachable from the subnet"
            "|Invalid volume: .* is (creating|attaching|detaching|extending|already attached)"
            "|does not have volume",
            msg,
        ):
            record.flag(
                f"N12 a {kind} got {call['status']} though all that it names exists: {plain(msg)}",
                call,
            )
        elif (
            re.search("has no port with|does not have volume", msg)
            and holds(thing, "device", call["server"], t0, t1, True)
            and thing.doomed > t1
        ):
            record.flag("N12 a server denies its port", call)
        elif (
            "not reachable from" in msg
            and record.with_id[call["set"]["port"]].make["network"]
            == record.more["nets"][who]["network"]
        ):
            record.flag("N12 a router is denied", call)


def check_conflict(record: Record, call: Line) -> None:
    who = call["who"]
    kind = call["kind"]
    t0 = call["t0"]
    t1 = call["t1"]
    msg = call.get("msg") or ""
    thing = record.things.get(call.get("key"))
    network = call.get("network")
    if kind in ("project", "user"):
        record.checked["I7 409s for a name"] += 1
        if not any(
            o is not thing and holds(o, "name", call["set"]["name"], t0, t1, False)
            for o in record.owned[who, kind]
        ):
            record.flag(f"I7 a free name of a {kind} got 409", call)
    elif "still in use" in msg:
        port = (
            record.with_id[call["set"]["port"]]
            if kind == "floatingip"
            else record.things[call.get("port") or call["key"]]
        )
        record.checked["N5 409s for a port in use"] += 1
        if not holds(port, "device", any, t0, t1, False):
            record.flag("N5 a free port got 409", call)
    elif network and call.get("wanted") and re.search("address", msg):
        record.checked["N10 409s for an address"] += 1
        ports = [
            o
            for o in record.owned[who, "port"]
            if o is not thing
            and o.make
            and o.make["network"] == network
            and o.facts.get("ip", call["wanted"]) == call["wanted"]
        ]
        servers = [
            o
            for o in record.owned[who, "server"]
            if o.make
            and o.make.get("network") == network
            and all(
                ip == call["wanted"]
                for r in o.reads
                if r.seen
                for _, ip, _ in r.seen.get("ips", ())
            )
        ]
        if not any(o.maybe(t0, t1) for o in ports + servers):
            record.flag("N10 a free address got 409", call)
    elif network and re.search("address", msg):
        record.checked["N10 409s for a full subnet"] += 1
        held = sum(
            o is not thing and bool(o.make) and o.make.get("network") == network and o.maybe(t0, t1)
            for k in ("port", "server")
            for o in record.owned[who, k]
        )
        if held < (NETS[who]["size"] if network == record.more["nets"][who]["network"] else 253):
            record.flag("N10 a subnet with room got 409", call, held)
    elif "already has a floating" in msg:
        if not any(
            o is not thing and holds(o, "port", call["set"]["port"], t0, t1, False)
            for o in record.owned[who, "floatingip"]
        ):
            record.flag("N11 a port with no floating address got 409", call)
    else:
        record.flag(f"note: other 409 of a {kind}: {plain(msg)}", call)


def check_filled_networks(record: Record) -> None:
    for line in record.by["more_emptied"]:
        if line["left"]:
            record.flag("N13 things could not be deleted at the end", line)
    for line in record.by["more_filled"]:
        record.checked["N13 quotas and subnets filled at the end"] += 1
        if line["got"] != [201] * line["want"] + [409]:
            record.flag(
                "N13 the whole quota or subnet, and no more, could not be used at the end", line
            )
