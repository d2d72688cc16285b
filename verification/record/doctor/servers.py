"""Spoilers of the calls about servers, listings, quota, hosts and tokens."""

from verification.record.checks.record import site_of
from verification.record.doctor.sample import Sample, middle, shows
from verification.record.workload import (
    ADDRESS,
    AGE,
    HOST,
    HOST_SIZE,
    ID,
    SITE,
    STATUS,
    TASK,
    TEXT,
    Line,
)


def was_edited_long_before(sample: Sample, call: Line, row: list) -> bool:
    return any(
        w.get("value") == row[TEXT] and w["status"] == 200 and w["t1"] < call["t0"] - 7
        for w in sample.servers[row[ID]]["writes"]
    )


def read_of_old_edit(sample: Sample) -> Line:
    return middle(
        c for c in sample.pick("show", 200, age=0) if was_edited_long_before(sample, c, c["row"])
    )


def page_with_old_edit(sample: Sample) -> tuple[Line, list]:
    return middle(
        (c, row)
        for c in sample.pick("list", 200, query={})
        if len(sample.pages[c["listing"]]) == 1
        for row in c["rows"]
        if was_edited_long_before(sample, c, row) and sample.servers[row[ID]]["doomed"] > c["t1"]
    )


def read_at_home(sample: Sample) -> Line:
    return middle(
        c
        for c in sample.pick("show", 200, power=1)
        if site_of(c) == c["site"]
        and c["row"][STATUS] == "ACTIVE"
        and sample.servers[c["vm"]]["doomed"] > c["t1"]
    )


def own_rows(call: Line) -> list[list]:
    return [row for row in call["rows"] if row[SITE] == site_of(call) and row[ADDRESS]]


def repeated_launch(sample: Sample) -> Line:
    return middle(
        tries[-1]
        for tries in sample.launches.values()
        if tries[0]["status"] == tries[-1]["status"] == 202 and tries[0]["t1"] < tries[-1]["t0"]
    )


def running_guest(sample: Sample) -> Line:
    return middle(
        g
        for g in sample.by["guest"]
        if g["power"] == "running" and g["server_id"] in sample.servers
    )


# One server's history.


@shows("B6/R1 no order")
def stale_read(sample: Sample) -> None:
    read_of_old_edit(sample)["row"][TEXT] = "0"


@shows("R1/R4 no order")
def lost_server(sample: Sample) -> None:
    read_at_home(sample).update(status=404, msg="")


@shows("L1 no order")
def refused_edit_landed(sample: Sample) -> None:
    text = read_of_old_edit(sample)["row"][TEXT]
    sample.pick("act", 200, value=text)[0].update(status=503, msg="")


@shows("D3 a refused launch")
def refused_launch_landed(sample: Sample) -> None:
    middle(sample.pick("launch", 202, who="quiet", keyed=False)).update(status=429, msg="")


@shows("C5 launched")
def launch_at_wrong_site(sample: Sample) -> None:
    middle(sample.pick("launch", 202, site=sample.sites[0], keyed=False))["site"] = sample.sites[1]


@shows("R1 the home")
def aged_read_at_home(sample: Sample) -> None:
    read_at_home(sample)["age"] = 100


@shows("R3 UNKNOWN")
def unknown_without_cause(sample: Sample) -> None:
    read_at_home(sample)["row"][STATUS] = "UNKNOWN"


@shows("K1/D5")
def twin(sample: Sample) -> None:
    call = repeated_launch(sample)
    call["vm"] = call["vm"][:-4] + "0000"


@shows("K1 a repeat")
def refused_repeat(sample: Sample) -> None:
    repeated_launch(sample).update(status=409, msg="")


@shows("K3")
def other_body_passes(sample: Sample) -> None:
    middle(sample.pick("launch", 409, other=True))["status"] = 403


@shows("C7 fewer")
def batch_below_minimum(sample: Sample) -> None:
    middle(sample.pick("launch", 202, keyed=False))["counts"] = [9, 9]


@shows("RS a server that ran is gone")
def restore_loses_server(sample: Sample) -> None:
    sample.add_restores()
    lost_server(sample)


@shows("RS an edit is lost")
def restore_loses_edit(sample: Sample) -> None:
    sample.add_restores()
    stale_read(sample)


@shows("RS a deleted server is back")
def restore_revives_server(sample: Sample) -> None:
    sample.add_restores()
    sample.lines.append(read_at_home(sample) | {"t0": sample.zero + 950, "t1": sample.zero + 951})


@shows("RS a server changed by itself")
def restore_stops_server(sample: Sample) -> None:
    sample.add_restores()
    call = middle(
        c
        for c in sample.pick("show", 200, age=0)
        if c["row"][STATUS] == "ACTIVE"
        and not c["row"][TASK]
        and all(w["t0"] > c["t1"] for w in sample.servers[c["vm"]]["writes"])
    )
    sample.lines.append(call | {"row": list(call["row"])})
    call["row"][STATUS] = "SHUTOFF"


@shows("C13 a live")
def live_host_without_power(sample: Sample) -> None:
    read_at_home(sample)["power"] = 0


@shows("C13 a silent")
def silent_host_with_power(sample: Sample) -> None:
    call = read_at_home(sample)
    sample.add_fault("kill", [f"{call['site']}/agent"], call["t0"] - 21, call["t1"] + 4)


# Listings and polls.


@shows("L1 no order")
def stale_row(sample: Sample) -> None:
    page_with_old_edit(sample)[1][TEXT] = "0"


@shows("L1/L7 missing")
def missing_row(sample: Sample) -> None:
    page, row = page_with_old_edit(sample)
    page["rows"].remove(row)


@shows("L7")
def repeated_row(sample: Sample) -> None:
    page, row = page_with_old_edit(sample)
    page["rows"].append(row)


@shows("I1 another")
def foreign_row(sample: Sample) -> None:
    middle(sample.pick("truth", 200, who="hot"))["rows"].append(page_with_old_edit(sample)[1])


@shows("L1/L2/L3")
def old_page(sample: Sample) -> None:
    page_with_old_edit(sample)[0]["age"] = 5001


@shows("L2 a row")
def row_older_than_page(sample: Sample) -> None:
    page, row = page_with_old_edit(sample)
    row[AGE] = page["age"] + 1


@shows("L3 UNKNOWN")
def unknown_row(sample: Sample) -> None:
    page_with_old_edit(sample)[1][STATUS] = "UNKNOWN"


@shows("L4")
def aged_own_row(sample: Sample) -> None:
    middle(row for call in sample.pick("list", 200) for row in own_rows(call))[AGE] = 1


@shows("L8")
def ignored_filter(sample: Sample) -> None:
    page_with_old_edit(sample)[0]["query"] = {"name": "nobody"}


@shows("L9")
def wrong_order(sample: Sample) -> None:
    middle(
        c
        for c in sample.pick("list", 200)
        if c["query"].get("sort_key") == "uuid" and len(c["rows"]) > 1
    )["rows"].reverse()


@shows("R5 an endpoint lacks its own edit")
def own_edit_unlisted(sample: Sample) -> None:
    for call in sample.pick("list", 200, who="wide"):
        for row in call["rows"]:
            row[TEXT] = "0"


@shows("R5 an endpoint lacks a server")
def own_launch_unlisted(sample: Sample) -> None:
    for call in sample.pick("list", 200, who="wide"):
        call["rows"] = []


@shows("L2 ports")
def missing_ports(sample: Sample) -> None:
    max(sample.pick("ports", 200), key=lambda call: len(call["ports"]))["ports"] = []


@shows("L10 no order")
def lost_deletion(sample: Sample) -> None:
    polls = sample.pick("poll", 200, who="quiet")
    vm = middle(row[ID] for call in polls for row in call["rows"] if row[STATUS] == "DELETED")
    for call in polls:
        call["rows"] = [row for row in call["rows"] if row[ID] != vm or row[STATUS] != "DELETED"]


@shows("L10 a poller ends")
def wrong_final_mirror(sample: Sample) -> None:
    lost_deletion(sample)


@shows("L11")
def unknown_row_in_mirror(sample: Sample) -> None:
    middle(row for call in sample.pick("poll", 200) for row in call["rows"])[STATUS] = "UNKNOWN"


# Quota and reserves.


@shows("B3/Q1/Q6")
def smaller_limit(sample: Sample) -> None:
    sample.meta["limits"]["ram"][2] -= 3000


@shows("B3/Q1 the guests")
def guests_over_limit(sample: Sample) -> None:
    smaller_limit(sample)


@shows("Q2 a 403 with")
def larger_limit(sample: Sample) -> None:
    sample.meta["limits"]["tight"][1] += 6


@shows("Q2 a 403 names")
def wrong_limit_named(sample: Sample) -> None:
    call = middle(sample.pick("launch", 403, who="tight"))
    call["msg"] = call["msg"].replace(" of 11", " of 12")


@shows("C7 a batch is smaller")
def short_batch(sample: Sample) -> None:
    middle(sample.pick("launch", 202, who="wide", keyed=False))["counts"] = [1, 9]


@shows("Q9/Q11")
def reserve_taken(sample: Sample) -> None:
    sample.meta["limits"]["res"][1] -= 6


@shows("Q9 refused")
def refused_within_reserve(sample: Sample) -> None:
    first = min(sample.pick("launch", 202, who="res"), key=lambda call: call["t0"])
    sample.lines.append(
        first
        | dict(name="L0x", site=site_of(first), status=503, msg="", t0=sample.zero, t1=sample.zero)
    )


@shows("Q8 use")
def wrong_use(sample: Sample) -> None:
    middle(sample.pick("use", 200, unavailable=0))["used"][0] += 100


@shows("Q8 a limit")
def wrong_limit_read(sample: Sample) -> None:
    middle(sample.pick("use", 200, unavailable=0))["limit"][0] = 77


@shows("Q10 a reserve")
def wrong_reserve_read(sample: Sample) -> None:
    reserve = dict(site=sample.sites[0], instances=7, cores=7, ram=7)
    middle(sample.pick("reserves", 200))["body"]["reserves"] = [reserve]


@shows("Q11 reserves pass")
def reserve_over_limit(sample: Sample) -> None:
    middle(sample.pick("reserve", 204, who="res")).update(status=200, size=[999, 999, 999])


@shows("Q10/Q11")
def false_409_for_limit(sample: Sample) -> None:
    middle(sample.pick("limit", 200, who="vary")).update(status=409, msg="")


@shows("Q4")
def leaked_quota(sample: Sample) -> None:
    sample.by["filled"][0]["got"].pop(0)


# Hosts and placement.


@shows("C3/C4/C5")
def false_409_for_room(sample: Sample) -> None:
    middle(sample.pick("launch", 403, who="tight"))["status"] = 409


@shows("C10 an affinity")
def affinity_at_two_sites(sample: Sample) -> None:
    sample.meta["groups"] = dict.fromkeys(sample.meta["groups"], "affinity")
    for call in sample.pick("launch", 202, who="group"):
        call["group"] = min(sample.meta["groups"])


@shows("C9/C10 affinity")
def affinity_on_two_hosts(sample: Sample) -> None:
    for call in sample.pick("list", 200, who="group"):
        for row in call["rows"]:
            row[HOST] = row[ID]


@shows("C9/C10 anti-affinity")
def anti_affinity_on_one_host(sample: Sample) -> None:
    sample.meta["groups"] = dict.fromkeys(sample.meta["groups"], "anti-affinity")


@shows("C2 an address")
def address_listed_twice(sample: Sample) -> None:
    rows = max(map(own_rows, sample.pick("list", 200)), key=len)
    rows[0][ADDRESS] = rows[1][ADDRESS]


@shows("C1 an overcommit")
def overcommit(sample: Sample) -> None:
    running_guest(sample)["event"] = "overcommit"


@shows("B2")
def host_exceeded(sample: Sample) -> None:
    running_guest(sample)["shape"][0] = HOST_SIZE[0] + 1


@shows("C2 two guests")
def shared_address(sample: Sample) -> None:
    for guest in sample.by["guest"][:40]:
        guest["address"] = "10.0.0.9"


@shows("S11 a guest runs twice")
def guest_runs_twice(sample: Sample) -> None:
    guest = running_guest(sample)
    sample.lines.insert(sample.lines.index(guest), guest | {"host": guest["host"] + "0"})


@shows("S11 a guest that no client")
def stray_guest(sample: Sample) -> None:
    sample.lines.append(running_guest(sample) | {"server_id": "stray"})


@shows("S11 guests and records")
def guest_outlives_record(sample: Sample) -> None:
    sample.lines.append(running_guest(sample))


# Tokens, service and recovery.


@shows("I3/I6")
def revoked_token_works(sample: Sample) -> None:
    sample.pick("token", 401)[0]["status"] = 200


@shows("I5 a good token")
def good_token_refused(sample: Sample) -> None:
    sample.pick("token", 200)[0].update(status=401, msg="")


@shows("T3/X8 show")
def idle_503(sample: Sample) -> None:
    middle(sample.pick("show", 200)).update(status=503, msg="")


@shows("T3/X8 launch")
def idle_429(sample: Sample) -> None:
    middle(sample.pick("launch", 403)).update(status=429, msg="")


@shows("L15/T4")
def healthy_site_named(sample: Sample) -> None:
    middle(sample.pick("list", 200, query={})).update(named=[sample.sites[1]], unavailable=1)


@shows("T1 show got 500")
def server_error(sample: Sample) -> None:
    read_at_home(sample).update(status=500, msg="")


@shows("T1 no answer")
def late_answer(sample: Sample) -> None:
    read_at_home(sample)["t1"] += 11


@shows("L12")
def poll_refused(sample: Sample) -> None:
    last = sample.pick("poll", 200)[-1]
    sample.lines.append({k: v for k, v in last.items() if k != "rows"} | dict(status=400, msg=""))


@shows("T2")
def slow_failover(sample: Sample) -> None:
    call = middle(c for c in sample.pick("act", 200) if c["site"] == site_of(c))
    leader = next(node for node in sample.groups[call["site"]] if node != call["node"])
    sample.add_fault("kill", [leader], call["t0"] - 0.1, call["t0"] + 2, leader=True)
    call["t1"] = call["t0"] + 1.1


@shows("S11/T4")
def undeletable_server(sample: Sample) -> None:
    sample.by["emptied"][0]["left"] = [read_at_home(sample)["vm"]]


@shows("T4/M2")
def discontented_doctor(sample: Sample) -> None:
    sample.by["doctor"][-1]["code"] = 1


@shows("D7/T4")
def unmended_group(sample: Sample) -> None:
    sample.lines.append(dict(op="trouble", t=sample.zero, what="a group did not mend"))
