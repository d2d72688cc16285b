"""No address has two holders, and no port has two servers."""

from collections import defaultdict
from itertools import pairwise

from verification.record.checks.record import INF, Record
from verification.record.workload import ADDRESS, GOOD


def check_addresses(record: Record) -> None:
    spans = defaultdict(list)
    site_networks = set(record.more["site_networks"].values())
    for thing in record.things.values():
        end = max(thing.doomed, thing.seen_until) if thing.make else thing.seen_until
        ips = (
            [
                (
                    thing.facts["ip"],
                    thing.facts.get("network", "") not in ("", *site_networks)
                    and thing.facts["network"],
                )
            ]
            if thing.facts.get("ip")
            and (thing.make or thing.facts.get("network") not in site_networks)
            else []
        )
        if thing.kind == "server" and thing.make and thing.make.get("network"):
            ips = {
                (ip, thing.make["network"])
                for r in thing.reads
                if r.seen
                for _, ip, how in r.seen.get("ips", ())
                if how == "fixed"
            }
        for ip in ips if thing.born < end and not thing.spoilt else ():
            holder = (
                next((r.seen["device"] for r in thing.reads), None)
                if thing.kind == "port" and not thing.make
                else min(thing.ids)
            )
            spans[ip].append((thing.born, end, holder, thing.make or thing.reads[0].call))
        if thing.facts.get("mac") and thing.make and thing.born < end and not thing.spoilt:
            spans[thing.facts["mac"], thing.facts["network"]].append(
                (thing.born, end, thing.key, thing.make)
            )
    for server in record.servers.values():
        rows = [
            r.call["row"] for r in server["reads"] if "row" in r.call and r.call["row"][ADDRESS]
        ]
        if (
            rows
            and not (server["spoilt"] or server["rough"])
            and server["born"] < server["held_until"]
        ):
            spans[rows[0][ADDRESS], False].append(
                (server["born"], server["held_until"], server["id"], server["launch"])
            )
    for address, each in spans.items():
        record.checked["N4 addresses given"] += len(each)
        each.sort(key=lambda s: s[0])
        for k, span in enumerate(each):
            if clash := [a for a in each[:k] if a[1] > span[0] and a[2] != span[2]]:
                record.flag("N4 an address was given twice", span[3], (address, clash[0][3]))


def check_addresses_shown(record: Record) -> None:
    # Whatever was restored, two that are each shown before and after the other have one address at
    # once.
    seen = defaultdict(list)
    for thing in record.things.values():
        if thing.make and thing.facts.get("ip"):
            edges = [-INF, *(f["t1"] for f in record.restores if f["group"] in record.sites), INF]
            for a, b in pairwise(edges):
                if reads := [r for r in thing.reads if r.seen and a < r.since and r.end < b - 20]:
                    seen[thing.facts["ip"], thing.facts.get("network")].append(
                        (min(r.end for r in reads), max(r.since for r in reads), thing)
                    )
    for each in seen.values():
        for a, b in (
            (a, b)
            for a in each
            for b in each
            if a[2] is not b[2] and a[0] <= b[0] < min(a[1], b[1]) and (a[2].spoilt or b[2].spoilt)
        ):
            record.flag(
                "N4 two that are shown after a restore have one address", b[2].make, a[2].make
            )
    for call in record.thing_calls:
        if (
            call["verb"] == "list"
            and call["kind"] in ("port", "floatingip")
            and call["status"] == 200
            and call["t0"] > record.by["more_ends"][0]["t"]
        ):
            ips = [(f["ip"], f.get("network")) for f in call["saw"].values() if f["ip"]]
            if len(set(ips)) < len(ips):
                record.flag("N4 an address is listed twice at the end", call)
        if (
            call["kind"] == "port"
            and call["verb"] == "make"
            and call["status"] == 201
            and call.get("wanted")
            and call["saw"][call["key"]]["ip"] != call["wanted"]
        ):
            record.flag("N4 a port got another address than it asked for", call)


def check_attachments(record: Record) -> None:
    for thing in record.things.values():
        takes = (
            sorted(
                (w for w in thing.writes if w.get("how") == "attach" and w["status"] in GOOD),
                key=lambda w: w["t1"],
            )
            if not thing.spoilt
            else []
        )
        for k, write in enumerate(takes):
            record.checked["N5 attachments"] += 1
            if sum(
                d.get("how") == "detach" and d["t0"] < write["t1"] for d in thing.writes
            ) < k and not record.hosts_worked_on(thing.t0, write["t1"]):
                record.flag("N5 a port was given to two servers", write, takes[k - 1])
