"""After a site has gone back, a usage report is whole, or it names the site and the gap."""

import pytest

from skerry.agent.archive import PREFIX
from skerry.compute.agents import host_identity
from skerry.compute.usage import sums, upkeep
from skerry.models.usage import UsedSpan
from tests.compute.sites import HOST_1, HOST_2
from tests.compute.test_adoption import go_back
from tests.compute.test_recalled_deletes import boot, delete, fence
from tests.compute.test_restore import back_up
from tests.compute.test_restored_guests import do, migrate
from tests.compute.test_usage import ALWAYS, between, core_seconds, live, now_ms, report, rows
from tests.quota.test_mistaken_vouch import vouch_after


@pytest.fixture(params=["lines", "sums"])
def site(make_site, monkeypatch, request):
    if request.param == "sums":
        monkeypatch.setattr(sums, "MAX_SPANS", 0)
        monkeypatch.setattr(upkeep, "CHANGES_A_LOOK", 1)
    return make_site(hosts=3)


def use(site, server_id=None, moves=False):
    server_id = server_id or boot(site)
    site.world.run_for(10)
    if moves:
        migrate(site, server_id, HOST_2)
    delete(site, server_id)
    site.world.run_for(3)
    return pytest.approx(core_seconds(site.admin), abs=0.1)


def at_leader(site, work):
    leader = site.fleet.leader(site.name)

    async def run():
        await work(leader.program.homes)

    leader.run(run())


def test_each_server_counts_once_whichever_backups_are_restored_in_turn(site):
    use(site)
    old = boot(site)
    backups = [back_up(site)]
    use(site, old, moves=True), use(site, moves=True)
    backups.append(back_up(site))
    for number in (0, 0, 1, 2, 0, 4):
        total = use(site)
        go_back(site, backups[number])
        assert core_seconds(site.admin) == total
        assert len(rows(site.fleet, UsedSpan)) <= sums.MAX_SPANS
        backups.append(back_up(site))


def test_a_delete_that_was_under_way_counts_once_and_not_until_the_restore(site):
    ids = [boot(site)]
    early = back_up(site)
    ids.append(boot(site))
    site.world.run_for(10)
    site.misbehave(remove_ms=5000)
    for each in ids:
        site.admin.destroy(each).expect(204)
    total = pytest.approx(core_seconds(site.admin), abs=0.1)
    site.world.run_for(1)
    for backup in early, back_up(site):
        go_back(site, backup)
        assert core_seconds(site.admin) == total


def test_a_mistaken_vouch_loses_no_usage(fleet):
    vouch_after(
        fleet, lambda: live(fleet.tenant.at("site-001"), 10, site="site-003"), group="site-003"
    )
    fleet.world.run_for(30)
    assert fleet.leader("site-003").program.homes.local.restored_at
    assert core_seconds(fleet.tenant) == pytest.approx(10, abs=0.5)


@pytest.mark.parametrize("fate", ["returns", "removed", "new disk"])
def test_a_gap_is_named_until_every_host_has_told_all(site, fate):
    earlier = between(0, now_ms(site.fleet))
    use(site)
    backup = back_up(site)
    total = use(site)
    site.switch_off(HOST_1)
    go_back(site, backup)
    site.change(HOST_1, fenced=True)
    go_back(site, back_up(site))
    fence(site, HOST_1)
    assert b"may lack usage at site-001" in report(site.admin).expect(503).body

    if fate == "new disk":
        at_leader(site, lambda h: h.write_now(lambda tx: host_identity.accept_disk(tx, HOST_1)))
    if fate == "removed":
        site.run(site.hosts.remove(None, site.host(HOST_1)))
    else:
        site.switch_on(HOST_1)
    site.world.run_for(10)

    if fate == "returns":
        assert core_seconds(site.admin) == total
        return
    for query in ALWAYS, f"{ALWAYS}&freshness=true&complete=true":
        assert b"may lack usage at site-001" in report(site.admin, query).expect(503).body
    known = report(site.admin, f"{ALWAYS}&freshness=true").expect(200).json
    assert known["freshness"]["unavailable_sites"] == [known["usage_gaps"][0]["site"]]
    for query in earlier, between(now_ms(site.fleet) - 5000, now_ms(site.fleet)):
        report(site.admin, query).expect(200)


@pytest.mark.parametrize("is_in_the_backup", [True, False])
@pytest.mark.parametrize("is_deleted", [True, False])
def test_every_resize_since_the_backup_is_billed(make_site, is_in_the_backup, is_deleted):
    backup = back_up(site := make_site())
    server_id = boot(site)
    backup = back_up(site) if is_in_the_backup else backup
    for flavor in "c2", "c4", "c2":
        do(site, server_id, "resize", {"flavorRef": flavor}, "VERIFY_RESIZE")
        do(site, server_id, "confirmResize")
    if is_deleted:
        delete(site, server_id)
    total = core_seconds(site.admin, so_far := between(0, now_ms(site.fleet)))
    go_back(site, backup)
    assert core_seconds(site.admin, so_far) == pytest.approx(total, abs=0.1)


@pytest.mark.parametrize("since", ["runs", "stopped", "resized", "moved", "deleted"])
def test_a_server_that_was_still_booting_in_the_backup_counts_from_its_boot(site, since):
    site.misbehave(boot_ms=500)
    server_id = site.admin.launch(1, f"{site.name}:{HOST_1}").expect(202).id
    backup = back_up(site)
    assert site.admin.show(server_id).server["status"] == "BUILD"
    site.admin.wait_for(server_id, "ACTIVE")
    site.world.run_for(100)
    if since == "stopped":
        do(site, server_id, "os-stop", status="SHUTOFF")
    elif since == "resized":
        do(site, server_id, "resize", {"flavorRef": "c2"}, "VERIFY_RESIZE")
    elif since == "moved":
        migrate(site, server_id, HOST_2)
    elif since == "deleted":
        delete(site, server_id)
    site.world.run_for(2)  # For the agent's last report to be archived.
    so_far = between(0, now_ms(site.fleet))
    total = core_seconds(site.admin, so_far)
    go_back(site, backup)
    assert core_seconds(site.admin, so_far) == pytest.approx(total, abs=1)


def resize(site, server_id, flavor, then="confirmResize"):
    do(site, server_id, "resize", {"flavorRef": flavor}, "VERIFY_RESIZE")
    if then:
        do(site, server_id, then)
    site.world.run_for(10)


@pytest.mark.parametrize("source", [HOST_1, HOST_2])
@pytest.mark.parametrize("since", ["runs", "resized", "deleted"])
def test_a_resize_that_was_reverted_since_the_backup_counts_until_then(make_site, source, since):
    site = make_site(hosts=2)
    server_id = site.admin.boot(1, f"{site.name}:{source}")
    filler = (
        site.admin.boot(8, f"{site.name}:{source}"),
        site.admin.boot(4, f"{site.name}:{source}"),
    )
    resize(site, server_id, "c8", then=None)
    assert site.host_of(server_id) != site.host_of(filler[0])
    backup = back_up(site)
    do(site, server_id, "revertResize")
    site.world.run_for(20)
    if since == "resized":
        resize(site, server_id, "c2")
    elif since == "deleted":
        delete(site, server_id)
    so_far = between(0, now_ms(site.fleet))
    total = core_seconds(site.admin, so_far)
    go_back(site, backup)
    assert core_seconds(site.admin, so_far) == pytest.approx(total, abs=1)


@pytest.mark.parametrize("before", ["resized", "deleted"])
@pytest.mark.parametrize("steps", [["evacuate"], ["delete"], ["evacuate", "resize", "delete"]])
def test_a_late_host_mends_the_bill_whatever_became_of_its_server(make_site, before, steps):
    site = make_site(hosts=3)
    server_id = boot(site)
    backup = back_up(site)
    resize(site, server_id, "c8")
    if before == "deleted":
        delete(site, server_id)
        site.world.run_for(20)
    so_far = between(0, now_ms(site.fleet))
    total = core_seconds(site.admin, so_far)

    site.switch_off(HOST_1)
    go_back(site, backup)
    fence(site, HOST_1)
    if "evacuate" in steps and before != "deleted":
        do(site, server_id, "evacuate", {})
    if "resize" in steps and before != "deleted":
        resize(site, server_id, "c2")
    if "delete" in steps and before != "deleted":
        delete(site, server_id)
    site.switch_on(HOST_1)
    site.world.run_for(10)
    assert core_seconds(site.admin, so_far) == pytest.approx(total, abs=1)


def test_a_host_brings_no_usage_from_its_former_site(make_site):
    site = make_site(sites=2)
    backup, former = back_up(site), "site-002"
    for _ in range(20):
        live(site.admin, 1, site=former)
    total = core_seconds(site.admin)
    theirs = site.fleet.agent(former).drive.files
    site.agent.drive.files |= {name: theirs[name][:] for name in theirs if name.startswith(PREFIX)}
    go_back(site, backup)
    assert core_seconds(site.admin) == pytest.approx(total, abs=0.1)


def test_a_line_ends_when_its_delete_is_accepted(make_site):
    server_id = boot(site := make_site())
    site.switch_off(HOST_1)
    site.admin.destroy(server_id).expect(204)
    site.world.run_for(5)
    waiting = report(site.admin).expect(200).json["tenant_usage"]["server_usages"]
    site.switch_on(HOST_1)
    site.admin.wait_for(server_id, "DELETED")
    assert report(site.admin).expect(200).json["tenant_usage"]["server_usages"] == waiting
