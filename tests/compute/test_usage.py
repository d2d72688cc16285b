"""Usage reports, against times that the test keeps itself."""

import random
from datetime import UTC, datetime

import pytest

from simulation.fleet import COMPUTE
from skerry.compute.usage import sums, upkeep
from skerry.models.servers import Shape
from skerry.models.usage import UsageSum, UsedSpan
from tests.quota.test_repair import back_up, restore

USAGE = f"{COMPUTE}/os-simple-tenant-usage"
ALWAYS = "start=2000-01-01T00:00:00&end=2100-01-01T00:00:00"


def report(client, query=ALWAYS):
    return client.get(f"{USAGE}/{client.project_id}?{query}")


def usage(client, query=ALWAYS):
    return report(client, query).expect(200).json["tenant_usage"]


def core_seconds(client, query=ALWAYS):
    return 3600 * usage(client, query).get("total_vcpus_usage", 0)


def between(start_ms, end_ms):
    start, end = (datetime.fromtimestamp(ms / 1000, UTC) for ms in (start_ms, end_ms))
    return f"start={start:%Y-%m-%dT%H:%M:%S.%f}&end={end:%Y-%m-%dT%H:%M:%S.%f}"


def now_ms(fleet):
    return int(fleet.leader("site-001").runtime.clock.wall() * 1000)


def live(client, seconds, **launch):
    server_id = client.boot(**launch)
    client.fleet.world.run_for(seconds)
    client.destroy(server_id).expect(204)
    client.wait_for(server_id, "DELETED")
    return server_id


def rows(fleet, kind):
    return fleet.leader("site-001").program.homes.local.query(kind).all()


@pytest.mark.parametrize(("ending", "last_cores"), [("confirmResize", 4), ("revertResize", 1)])
def test_a_deleted_server_is_billed_for_each_flavor_that_it_had(fleet, ending, last_cores):
    tenant, run_for = fleet.tenant, fleet.world.run_for
    assert usage(tenant) == {}
    server_id = tenant.boot(site="site-001")
    run_for(10)
    tenant.resize(server_id, 4).expect(202)
    run_for(5)
    tenant.act(server_id, ending)
    run_for(20)
    assert [row["state"] for row in usage(tenant)["server_usages"]][-2:] == ["resized", "active"]
    tenant.destroy(server_id).expect(204)
    run_for(30)

    found = usage(tenant.at("site-002"))
    *earlier, last = lines = found["server_usages"]
    assert [row["vcpus"] for row in lines] == [1, 4, 1][: 2 if last_cores == 4 else 3]
    assert [row["ended_at"] for row in earlier] == [row["started_at"] for row in lines[1:]]
    assert last["state"] == "terminated"
    assert 3600 * found["total_hours"] == pytest.approx(35, abs=0.5)
    assert core_seconds(tenant) == pytest.approx(10 + 5 * 4 + 20 * last_cores, abs=2)
    assert found["total_memory_mb_usage"] == pytest.approx(1024 * found["total_vcpus_usage"])


def test_a_period_counts_only_what_lies_in_it(fleet):
    fleet.tenant.boot(cores=2)
    fleet.world.run_for(10)
    now = now_ms(fleet)
    assert core_seconds(fleet.tenant, between(now - 7000, now - 4000)) == pytest.approx(6)
    assert usage(fleet.tenant, between(now - 90_000, now - 60_000)) == {}
    assert usage(fleet.tenant, between(now + 60_000, now + 90_000)) == {}


def test_a_silent_site_is_named_and_stops_only_the_reports_that_would_lack_it(fleet):
    tenant, other = fleet.tenant, fleet.new_tenant("other", cores=1)
    live(tenant, 5, site="site-003")
    other.boot(site="site-001")  # It has no quota to spare for the site that is cut.
    before = core_seconds(tenant)
    fleet.cut("site-003")

    assert b"site-003" in report(tenant).expect(503).body
    assert b"site-003" in fleet.admin.get(f"{USAGE}?{ALWAYS}").expect(503).body
    partial = report(tenant, f"{ALWAYS}&freshness=true").expect(200).json
    assert (partial["tenant_usage"], partial["freshness"]["unavailable_sites"]) == (
        {},
        ["site-003"],
    )
    assert report(other).expect(200).headers["skerry-unavailable-sites"] == "1"
    report(other, f"{ALWAYS}&complete=true").expect(503)
    report(other.at("site-003")).expect(503)
    assert core_seconds(tenant.at("site-003"), f"{ALWAYS}&availability_zone=site-003") == before


def test_a_site_that_is_cut_just_after_a_projects_first_launch_there_is_missed_too(fleet):
    fleet.world.run_for(5)
    fleet.tenant.boot(site="site-003")
    fleet.cut("site-003")
    assert b"site-003" in report(fleet.tenant).expect(503).body


def test_what_ends_during_a_cut_and_a_crash_is_billed_to_that_moment(fleet):
    inside = fleet.tenant.at("site-003")
    server_id = inside.boot(site="site-003")
    began_at = fleet.world.now
    fleet.cut("site-003")
    fleet.world.run_for(10)
    inside.destroy(server_id).expect(204)
    lived_s = fleet.world.now - began_at
    inside.wait_for(server_id, "DELETED")
    fleet.leader("site-003").power_off()
    fleet.world.run_for(30)
    fleet.heal()
    fleet.world.run_for(10)
    assert core_seconds(fleet.tenant) == pytest.approx(lived_s, abs=0.1)


def test_a_server_that_a_restore_forgot_is_billed_once_from_its_launch(fleet):
    tenant, backup = fleet.tenant, back_up(fleet, "site-003")
    server_id, began_at = tenant.boot(site="site-003"), fleet.world.now
    fleet.world.run_for(20)
    restore(fleet, "site-003", backup)
    tenant.wait_for(server_id, "ACTIVE")
    assert core_seconds(tenant) == pytest.approx(fleet.world.now - began_at, abs=1)


@pytest.mark.parametrize(
    "story",
    [
        "boot backup 2",
        "boot backup 2 confirmResize",
        "boot backup 2 revertResize",
        "boot 2 backup revertResize",
        "boot 2 confirmResize backup 4 confirmResize 2 confirmResize",
        "backup boot 2 confirmResize 4 confirmResize",
        "backup boot 2 confirmResize 4 revertResize delete",
        "backup boot 2 delete",
        "boot delete backup",
        "boot backup delete",
        "boot 2 confirmResize backup delete",
        "boot backup 2 confirmResize delete",
    ],
)
def test_a_restore_changes_no_line_of_a_server_that_the_backup_or_a_host_has(fleet, story):
    check_lines_through_restore(fleet, story)


def test_a_restore_keeps_the_usage_of_a_server_that_came_and_went_since_the_backup(fleet):
    check_lines_through_restore(fleet, "backup boot delete")


def check_lines_through_restore(fleet, story):
    """A number in the story is a resize to so many vCPUs."""
    tenant = fleet.tenant
    for step in story.split():
        if step == "boot":
            server_id = tenant.boot(site="site-003")
        elif step == "backup":
            backup = back_up(fleet, "site-003")
        elif step == "delete":
            tenant.destroy(server_id).expect(204)
        elif step.isdigit():
            tenant.resize(server_id, int(step)).expect(202)
        else:
            tenant.act(server_id, step).expect(202, 204)
        fleet.world.run_for(10)
    period = between(0, now_ms(fleet) - 1000)
    before = usage(tenant, period)["server_usages"]
    restore(fleet, "site-003", backup)
    fleet.world.run_for(20)
    after = usage(tenant, period).get("server_usages", [])
    assert [
        (row["vcpus"], row["ended_at"] and row["state"], 3600 * row["hours"]) for row in after
    ] == [
        (
            row["vcpus"],
            row["ended_at"] and row["state"],
            pytest.approx(3600 * row["hours"], abs=0.5),
        )
        for row in before
    ]


def test_pages_give_every_server_once_and_their_totals_add_up(fleet):
    clients = fleet.tenant, fleet.new_tenant("other")
    ids = [live(clients[n % 2], 1, site=fleet.sites[n % 3]) for n in range(7)]
    seen, hours, marker = [], 0, ""
    url = f"{USAGE}?{ALWAYS}&detailed=1&limit=3"
    while page := fleet.admin.get(url + marker).expect(200).json["tenant_usages"]:
        seen += [row for each in page for row in each["server_usages"]]
        hours += sum(each["total_hours"] for each in page)
        marker = f"&marker={page[-1]['server_usages'][-1]['instance_id']}"
    assert sorted(row["instance_id"] for row in seen) == ids
    assert hours == pytest.approx(sum(row["hours"] for row in seen))
    assert "marker=" + ids[0] in report(clients[0], f"{ALWAYS}&limit=1").body.decode()


def test_a_busy_project_loses_its_oldest_lines_but_none_of_its_total(fleet, monkeypatch):
    tenant, quiet = fleet.tenant, fleet.new_tenant("quiet")
    live(quiet, 1, site="site-001")
    start = now_ms(fleet)
    ids = [live(tenant, 1, site="site-001") for _ in range(10)]
    before = core_seconds(tenant)
    monkeypatch.setattr(sums, "MAX_SPANS", 4)
    monkeypatch.setattr(upkeep, "CHANGES_A_LOOK", 1)
    fleet.world.run_for(5)

    assert len(rows(fleet, UsedSpan)) == 4
    assert [row["instance_id"] for row in usage(tenant)["server_usages"]] == ids[-3:]
    assert len(usage(quiet)["server_usages"]) == 1
    assert core_seconds(tenant) == before
    assert b"one sum" in report(tenant, between(start + 3000, now_ms(fleet))).expect(400).body


def test_years_of_spans_give_exact_totals_or_a_refusal_once_they_are_sums(fleet, monkeypatch):
    tenant, leader, now = fleet.tenant, fleet.leader("site-001"), now_ms(fleet)
    homes, chance, spans = leader.program.homes, random.Random(1), []

    def moment():
        return now - int(10 ** chance.uniform(6, 11.2))

    for number in range(300):
        start, end = sorted((moment(), moment()))
        shape = Shape(chance.randint(1, 16), 2**31, 1)
        span = {"started_at": start, "ended_at": end, "shape": shape, "was_deleted": True}
        span |= {
            "project_id": tenant.project_id,
            "server_id": str(number),
            "name": "",
            "flavor": "",
        }
        spans.append(UsedSpan(**span))

    async def add_up():
        await homes.write_now(lambda tx: [tx.put(span) for span in spans])
        await sums.drop_surplus(homes, [tenant.project_id])

    monkeypatch.setattr(sums, "MAX_SPANS", 20)
    leader.run(add_up())
    count = len(rows(fleet, UsageSum))
    monkeypatch.setattr(sums, "HOURS_FOR_MS", 0)
    leader.run(sums.lengthen_old_periods(homes))
    assert len(rows(fleet, UsageSum)) < count < 150

    for is_round in [True, False] * 20:
        start, end = sorted((moment(), moment()))
        if is_round:
            start, end = sums.period_of(start, now + sums.DAYS_FOR_MS)[0], now
            start = max(start, sums.period_of(now - 300 * sums.DAY_MS, now)[0])
        reply = report(tenant, between(start, end)).expect(*[200] if is_round else [200, 400])
        inside = ((min(s.ended_at, end) - max(s.started_at, start), s.shape.vcpus) for s in spans)
        hours = sum(max(ms, 0) * vcpus for ms, vcpus in inside) / sums.HOUR_MS
        assert reply.status == 400 or reply.json["tenant_usage"]["total_vcpus_usage"] == hours


def test_a_bad_question_is_refused_with_its_cause(fleet):
    for query, cause in (
        ("", b"before the end"),
        ("start=2100-01-01&end=2000-01-01", b"before the end"),
        ("start=yesterday", b"ISO 8601"),
        (f"{ALWAYS}&marker=web", b"marker"),
        (f"{ALWAYS}&availability_zone=mars", b"mars"),
    ):
        assert cause in report(fleet.tenant, query).expect(400).body


def test_each_flavor_has_its_line_although_the_clock_has_gone_back(fleet):
    tenant = fleet.tenant
    server_id = tenant.boot(1, "site-001")
    fleet.leader("site-001").wall_skew_s = -30.0
    tenant.resize(server_id, 4).expect(202)
    tenant.wait_for(server_id, "VERIFY_RESIZE")
    tenant.act(server_id, "revertResize").expect(202)
    tenant.wait_for(server_id, "ACTIVE")
    assert sorted(line["vcpus"] for line in usage(tenant)["server_usages"]) == [1, 1, 4]
