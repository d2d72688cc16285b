"""Spoilers of the calls about networks, the directory, server sets and usage."""

from verification.record.doctor.sample import Sample, middle, shows
from verification.record.workload import Line


def fields_in(call: Line) -> dict:
    return call["saw"][call["key"]]


def settled_reads(sample: Sample, kind: str, seconds: float = 0) -> list[Line]:
    """Reads of things that nothing had changed for that long, and nothing was changing."""

    def is_settled(call: Line) -> bool:
        thing, since = sample.things[call["key"]], call["t0"] - seconds
        return (
            thing.born < since
            and thing.doomed > call["t1"]
            and all(w["t1"] < since or w["t0"] > call["t1"] for w in thing.writes)
        )

    return list(filter(is_settled, sample.pick_things(kind, "get", 200)))


def repeat_at(sample: Sample, call: Line, seconds: float, **changes: object) -> None:
    """Adds a copy of a call, that long after the run began."""
    sample.lines.append(
        call | {"t0": sample.zero + seconds, "t1": sample.zero + seconds + 0.01} | changes
    )


def members(call: Line, name: str) -> dict:
    return {key: fields for key, fields in call["saw"].items() if fields["tags"] == [name]}


def lists_of_sets(sample: Sample) -> list[Line]:
    return sample.pick_things("server", "list", 200, who="sets")


def closed_reports(sample: Sample) -> list[Line]:
    return [
        c
        for c in sample.pick_things("usage", "get", 200)
        if c["end"] - sample.meta["wall"] < c["t0"] - sample.zero - 1
        and any(line[5] > 3 for line in c["digest"]["lines"])
    ]


def binding(sample: Sample) -> Line:
    """Of a floating address, to a port on the network that has a router."""
    return middle(
        c
        for c in sample.pick_things("floatingip", "edit", 200)
        if (port := sample.with_id.get(c["set"].get("port")))
        and port.make["network"] == sample.more["nets"][c["who"]]["network"]
    )


# One thing's history.


@shows("R1 a read shows an old text of a port")
def stale_port(sample: Sample) -> None:
    middle(f for f in map(fields_in, settled_reads(sample, "port")) if f["text"] != "0")["text"] = (
        "0"
    )


@shows("D3 a port shows a text")
def invented_text(sample: Sample) -> None:
    fields_in(middle(settled_reads(sample, "port")))["text"] = "invented"


@shows("B1 a read lacks a port")
def lost_port(sample: Sample) -> None:
    middle(settled_reads(sample, "port")).update(status=404, saw={})


@shows("B1 a read lacks a floatingip")
def lost_floating_address(sample: Sample) -> None:
    max(
        sample.pick_things("floatingip", "list", 200, unavailable=0),
        key=lambda call: len(call["saw"]),
    )["saw"] = {}


@shows("B1 a read lacks a security_group_rule")
def lost_rule(sample: Sample) -> None:
    middle(
        c
        for c in settled_reads(sample, "security_group_rule")
        if c["node"] != sample.things[c["key"]].make["node"]
    ).update(status=404, saw={})


@shows("B1 a read shows a deleted port")
def deleted_port_is_back(sample: Sample) -> None:
    repeat_at(sample, middle(settled_reads(sample, "port")), 500)


@shows("R1 a read lacks a tag")
def lost_tag(sample: Sample) -> None:
    middle(f for f in map(fields_in, settled_reads(sample, "port")) if f["tags"])["tags"] = []


@shows("D3 a refused tag")
def refused_tag_landed(sample: Sample) -> None:
    tag = middle(tag for call in settled_reads(sample, "port") for tag in fields_in(call)["tags"])
    next(call for call in sample.thing_calls if call.get("tag") == tag)["status"] = 503


@shows("D3 a refused port")
def refused_port_landed(sample: Sample) -> None:
    middle(sample.pick_things("port", "make", 201)).update(status=503, saw={})


@shows("D5")
def twin_port(sample: Sample) -> None:
    fields = fields_in(middle(settled_reads(sample, "port")))
    fields["id"] = fields["id"][:-4] + "0000"


@shows("I1 another project's port")
def foreign_port(sample: Sample) -> None:
    middle(sample.pick_things("port", "get", 200, who="na"))["who"] = "nb"


@shows("N1 a list")
def port_listed_twice(sample: Sample) -> None:
    middle(sample.pick_things("port", "list", 200))["twice"] = ["K1"]


@shows("N2")
def changed_mac(sample: Sample) -> None:
    fields_in(middle(settled_reads(sample, "port")))["mac"] = "02:00:00:00:00:00"


@shows("N3")
def bound_to_deleted_port(sample: Sample) -> None:
    repeat_at(
        sample, middle(c for c in settled_reads(sample, "floatingip") if fields_in(c)["port"]), 500
    )


@shows("X4/L6/PT7")
def partial_list(sample: Sample) -> None:
    max(
        sample.pick_things("port", "list", 200, query={}), key=lambda call: len(call["saw"])
    ).update(unavailable=1, saw={})


@shows("L1 a list of ports")
def list_older_than_its_age(sample: Sample) -> None:
    max(sample.pick_things("port", "list", 200), key=lambda call: len(call["saw"])).update(
        age=1, t1=sample.zero + 500
    )


# Addresses and attachments.


@shows("N4 an address was given twice")
def address_given_twice(sample: Sample) -> None:
    for call in sample.thing_calls:
        if call["kind"] == "floatingip":
            for fields in call.get("saw", {}).values():
                fields["ip"] = "10.0.0.9"


@shows("N4 an address is listed twice")
def address_shared_at_the_end(sample: Sample) -> None:
    address_given_twice(sample)


@shows("N4 two that are shown")
def address_shared_after_restore(sample: Sample) -> None:
    sample.add_restores()
    address_given_twice(sample)


@shows("N4 a port got another")
def unwanted_address(sample: Sample) -> None:
    middle(sample.pick_things("port", "make", 201))["wanted"] = "192.168.9.9"


@shows("N5 a port was given")
def port_on_two_servers(sample: Sample) -> None:
    middle(
        c
        for c in sample.pick_things("port", "edit", 409, how="attach")
        if not any(w.get("how") == "detach" for w in sample.things[c["key"]].writes)
    )["status"] = 200


@shows("N11/I7")
def port_with_two_floating_addresses(sample: Sample) -> None:
    port = binding(sample)["set"]["port"]
    for call in sample.pick_things("floatingip", "make", 201, who="nd"):
        call["set"]["port"] = port


# Quotas and refusals.


@shows("N6")
def port_quota_passed(sample: Sample) -> None:
    for call in sample.pick_things("port", "make", 409, who="na"):
        call.update(status=201, msg="", wanted=None)


@shows("N7")
def false_quota_409(sample: Sample) -> None:
    sample.pick_things("port", "make", 201, who="nb")[0].update(
        status=409, msg="Quota exceeded. The limit is 9."
    )


@shows("N8 the use")
def wrong_port_use(sample: Sample) -> None:
    middle(sample.pick_things("use", "get", 200))["digest"]["port"][0] += 40


@shows("N8 the limit")
def wrong_port_limit(sample: Sample) -> None:
    middle(sample.pick_things("use", "get", 200))["digest"]["port"][1] = 77


@shows("N9 a security_group is deleted")
def group_deleted_in_use(sample: Sample) -> None:
    for call in sample.pick_things("security_group", "drop", 409):
        call["status"] = 204


@shows("N9 a port joined")
def deleted_group_joined(sample: Sample) -> None:
    group = min(sample.things[sample.pick_things("security_group", "drop", 204)[0]["key"]].ids)
    sample.pick_things("port", "make", 201)[-1]["set"]["groups"] = group


@shows("N9 a security_group that nothing uses")
def unused_group_kept(sample: Sample) -> None:
    sample.pick_things("security_group", "drop", 204)[-1]["status"] = 409


@shows("N5 a free port")
def free_port_refused(sample: Sample) -> None:
    sample.pick_things("port", "edit", 200, how="attach")[0].update(
        status=409, msg="It is still in use."
    )


@shows("N10 a free address")
def free_address_refused(sample: Sample) -> None:
    call = sample.pick_things("port", "make", 201, who="nb")[-1]
    call.update(status=409, msg="The address is taken.", wanted=fields_in(call)["ip"])


@shows("N10 a subnet")
def false_full_subnet(sample: Sample) -> None:
    sample.pick_things("port", "make", 201, who="na", wanted=False)[0].update(
        status=409, msg="No address is free."
    )


@shows("N11 a port with no")
def binding_refused(sample: Sample) -> None:
    repeat_at(
        sample, binding(sample), 0, status=409, msg="It already has a floating address.", saw={}
    )


@shows("N12 a port got 404")
def false_404(sample: Sample) -> None:
    sample.pick_things("port", "make", 201)[-1].update(status=404, msg="")


@shows("N12 a server denies")
def port_denied(sample: Sample) -> None:
    for call in sample.pick_things("port", "edit", 202, how="detach"):
        call.update(status=404, msg="It has no port with that id.")


@shows("N12 a router")
def router_denied(sample: Sample) -> None:
    binding(sample).update(status=404, msg="It is not reachable from the subnet.")


@shows("N13 things")
def undeletable_port(sample: Sample) -> None:
    sample.by["more_emptied"][0]["left"] = ["K1"]


@shows("N13 the whole")
def leaked_address(sample: Sample) -> None:
    sample.by["more_filled"][0]["got"].pop(0)


@shows("T3/X8 get of a port")
def idle_503_for_port(sample: Sample) -> None:
    middle(sample.pick_things("port", "get", 200)).update(status=503, saw={})


@shows("T1 get of a port got 500")
def server_error_for_port(sample: Sample) -> None:
    middle(sample.pick_things("port", "get", 200)).update(status=500, saw={})


@shows("T1 no answer in 10 s: get")
def late_answer_for_port(sample: Sample) -> None:
    middle(sample.pick_things("port", "get", 200))["t1"] += 11


# The directory and access.


@shows("R1 a read shows an old text")
def stale_record(sample: Sample) -> None:
    reads = [
        c for kind in ("project", "user", "flavor", "image") for c in settled_reads(sample, kind, 5)
    ]
    middle(f for f in map(fields_in, reads) if f["text"] != "0")["text"] = "0"


@shows("R1 its own node")
def own_node_lacks_edit(sample: Sample) -> None:
    call = middle(
        c
        for kind in ("project", "user", "flavor")
        for c in sample.pick_things(kind, "get", 200)
        if any(
            w["verb"] == "edit"
            and "text" in w["set"]
            and w["status"] == 200
            and w["node"] == c["node"]
            and 0 < c["t0"] - w["t1"] < 1
            for w in sample.things[c["key"]].writes
        )
    )
    fields_in(call)["text"] = "0"


@shows("B1 a read lacks a project (list)")
def silent_region_hides_projects(sample: Sample) -> None:
    sample.pick_things("project", "list", 200)[-1].update(unavailable=1, saw={})


@shows("I7 a free name")
def free_name_refused(sample: Sample) -> None:
    middle(c for c in sample.pick_things("user", "make", 201) if c["set"]["name"] == c["key"])[
        "status"
    ] = 409


@shows("I8")
def ended_access_works(sample: Sample) -> None:
    sample.pick_things("access", "use", 401)[-1]["status"] = 200


@shows("I5 good access")
def good_access_refused(sample: Sample) -> None:
    sample.pick_things("access", "use", 200)[0]["status"] = 401


# Server sets.


@shows("V1")
def set_too_large(sample: Sample) -> None:
    call = middle(c for c in lists_of_sets(sample) if len(members(c, "steady")) == 2)
    for key, fields in members(call, "steady").items():
        call["saw"][key[:-4] + "0000"] = fields | {"id": key[:-4] + "0000"}


@shows("V2 a site has not replaced")
def set_not_refilled(sample: Sample) -> None:
    lists_of_sets(sample)[-1]["saw"] = {}


@shows("V2 a site has fewer")
def set_too_small(sample: Sample) -> None:
    lists_of_sets(sample)[0]["saw"] = {}


@shows("V3")
def roll_too_fast(sample: Sample) -> None:
    for fields in members(middle(lists_of_sets(sample)), "rolled").values():
        fields["state"] = "BUILD"


@shows("V4")
def set_deletes_server(sample: Sample) -> None:
    set_not_refilled(sample)


@shows("V5")
def wrong_set_status(sample: Sample) -> None:
    for site in middle(sample.pick_things("server_set", "get", 200, key="steady"))["digest"][
        "status"
    ]:
        site["servers"] = []


@shows("V6")
def set_short_at_the_end(sample: Sample) -> None:
    sample.by["sets_end"][0]["servers"].pop()


# Usage.


@shows("U1")
def wrong_total(sample: Sample) -> None:
    middle(closed_reports(sample))["digest"]["totals"][1] += 5


@shows("U2")
def incomplete_report(sample: Sample) -> None:
    middle(closed_reports(sample)).update(unavailable=1, query={"complete": "true"})


@shows("U3")
def past_usage_changes(sample: Sample) -> None:
    call = middle(closed_reports(sample))
    repeat_at(sample, call, 500, digest=call["digest"] | {"totals": [0, 0, 0]})


@shows("U4")
def lost_usage(sample: Sample) -> None:
    middle(closed_reports(sample))["digest"].update(lines=[], totals=[0, 0, 0])


@shows("U5")
def billed_twice(sample: Sample) -> None:
    middle(closed_reports(sample))["digest"]["lines"] *= 2


@shows("U6")
def wrong_flavor_billed(sample: Sample) -> None:
    for call in closed_reports(sample):
        for line in call["digest"]["lines"]:
            line[1] = "fat"
