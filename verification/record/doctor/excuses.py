"""Spoilers that show how little a wrong clock, a retired region or another's outage excuses."""

from verification.record.checks.record import site_of
from verification.record.doctor.sample import Sample, middle, shows
from verification.record.doctor.things import lost_usage, past_usage_changes, repeat_at


def set_region_clocks_wrong(sample: Sample) -> None:
    nodes = [node for region in sample.meta["regions"].values() for node in region]
    sample.add_fault("clock", [], sample.zero, sample.zero + 900, nodes=nodes, error_s=30)


@shows("T3/X8 poll")
def poll_refused_for_other_nodes_clocks(sample: Sample) -> None:
    call = middle(sample.pick("poll", 200))
    others = [node for node in sample.stands if node != call["node"]]
    sample.add_fault("clock", [], call["t0"] - 1, call["t1"] + 1, nodes=others, error_s=30)
    refusal = {k: v for k, v in call.items() if k != "rows"} | dict(status=503, msg="")
    sample.lines.append(refusal)


@shows("U3")
def past_usage_changes_with_a_regions_clock(sample: Sample) -> None:
    set_region_clocks_wrong(sample)
    past_usage_changes(sample)


@shows("U4")
def usage_lost_with_a_regions_clock(sample: Sample) -> None:
    set_region_clocks_wrong(sample)
    lost_usage(sample)


def use_ended_access_in_a_cut(
    sample: Sample, nodes_down: int, back_before_cut_s: float, last_is_back_for_s: float = 0
) -> None:
    """Nodes of its site die before the access ends, and the site is cut long after that."""
    ends = {c["key"]: c for c in sample.pick("x", 204, kind="access", verb="end")}
    call = next(
        c
        for c in sample.pick_things("access", "use", 401)
        if c["key"] in ends and ends[c["key"]]["node"] != c["node"]
    )
    site, ended_at = site_of(call), ends[call["key"]]["t0"]
    cut_at, nodes = ended_at + 500, sample.groups[site][:nodes_down]
    if last_is_back_for_s:
        *nodes, last = nodes
        sample.add_fault("kill", [last], ended_at - 2, cut_at - 1 - last_is_back_for_s)
        sample.add_fault("kill", [last], cut_at - 1, cut_at - back_before_cut_s)
    sample.add_fault("kill", nodes, ended_at - 1, cut_at - back_before_cut_s)
    sample.add_fault("cut", [site], cut_at, cut_at + 20)
    sample.lines.append(call | dict(status=200, t0=cut_at + 10, t1=cut_at + 10.1))


@shows("I8")
def ended_access_works_though_most_nodes_ran(sample: Sample) -> None:
    use_ended_access_in_a_cut(sample, nodes_down=1, back_before_cut_s=-1)


@shows("I8")
def ended_access_works_though_the_site_was_back(sample: Sample) -> None:
    use_ended_access_in_a_cut(sample, nodes_down=3, back_before_cut_s=1)


@shows("I8")
def ended_access_works_though_the_site_was_back_between_two_outages(sample: Sample) -> None:
    use_ended_access_in_a_cut(sample, nodes_down=2, back_before_cut_s=-1, last_is_back_for_s=100)


@shows("T1 limit got 401")
def admin_refused_after_a_new_login(sample: Sample) -> None:
    call, t = middle(sample.pick("limit", 200)), sample.zero + 900
    sample.lines.append(dict(op="retired", t0=t, t=t + 1, region="region-09"))
    sample.lines.append(dict(op="admin_login", t0=t + 20, t1=t + 21))
    sample.lines.append(call | dict(status=401, msg="", t0=t + 30, t1=t + 31))


@shows("B1 a read shows a deleted aggregate")
def deleted_aggregate_is_listed_beside_another_silent_site(sample: Sample) -> None:
    call = middle(c for c in sample.pick_things("aggregate", "list", 200) if c["saw"])
    for key in call["saw"]:
        sample.things[key].make["zone"] = sample.sites[0]
    sample.add_fault("cut", [sample.sites[1]], sample.zero + 490, sample.zero + 510)
    repeat_at(sample, call, 500, unavailable=1)


@shows("L1 a list of ports")
def deleted_port_is_unknown_though_no_site_is_named(sample: Sample) -> None:
    call = max(sample.pick_things("port", "list", 200), key=lambda call: len(call["saw"]))
    call.update(age=1, unavailable=0, t1=sample.zero + 500)
    for fields in call["saw"].values():
        fields["state"] = "UNKNOWN"


@shows("R1 a read shows an old device")
def port_is_free_though_only_other_sites_fail_boots(sample: Sample) -> None:
    call, launch = next(
        (read.call, launch)
        for launch in sample.pick_things("server", "make", 202)
        if launch.get("port")
        for read in sample.things[launch["port"]].reads
        if read.seen and read.call["verb"] == "get"
        if launch["t1"] < read.since <= read.end < sample.things[launch["key"]].doomed
    )
    call["saw"][launch["port"]]["device"] = ""
    for site in set(sample.sites) - {launch["site"]}:
        sample.add_fault("rough", [], launch["t0"] - 1, call["t1"], group=site, how="flaky")
