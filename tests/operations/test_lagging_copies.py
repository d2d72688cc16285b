"""A region with no deposited log goes back while other copies are behind, and hold previews."""

import pytest

from skerry.directory import log
from skerry.directory.taking_back import Word
from skerry.models.directory import EarlyEntry, KeyPair, User
from skerry.runtime.errors import SkerryError
from tests.operations.simulated import by_restore
from tests.operations.test_confirmed_changes import FLAVORS, KEY_PAIRS, bring_back
from tests.operations.test_going_back import REGION, USERS

pytestmark = pytest.mark.usefixtures("no_gate")
NAMES = [f"key-{number:02}" for number in range(12)]
ENTRY = "site-005"
"""The changes go through it, so it holds them. It never returns."""
WITHOUT_ENTRY = Word(given_up=(ENTRY,))


@pytest.fixture(autouse=True)
def small_batches(monkeypatch):
    monkeypatch.setattr(log, "MAX_BATCH_ENTRIES", 3)
    monkeypatch.setattr(log, "PREVIEW_BYTES_A_TENANT", 0)


def copy_at(fleet, group):
    return fleet.leader(group).program.homes.local


def position(fleet, group):
    return log.position(copy_at(fleet, group), fleet.groups[REGION].number)


def start_until(office, site, has_come):
    office.start(site)
    for _ in range(30_000):
        office.world.run_for(0.001)
        stores = (node.program.homes.local for node in office.fleet.nodes(site) if node.program)
        if any(map(has_come, stores)):
            return
    raise AssertionError(f"{site} never got that far.")


def write_much(tenant, status=201):
    for name in NAMES:
        tenant.post(KEY_PAIRS, {"keypair": {"name": name}}).expect(status)


def change_user(admin, tenant, how, is_confirmed=True):
    path = f"{USERS}/{tenant.user_id}"
    if how == "deleted":
        admin.delete(path).expect(204 if is_confirmed else 504)
    else:
        reply = admin.request("PATCH", path, {"user": {"enabled": False}})
        reply.expect(200 if is_confirmed else 504)


def has_ended_early(tenant):
    def has_come(store):
        early = store.query(EarlyEntry).where(kind=User.schema.name).first()
        return early and not getattr(store.get(User, tenant.user_id), "enabled", False)

    return has_come


@pytest.mark.parametrize("lagging", ["site-001", "site-002", "site-003"])
def test_a_site_that_lags_does_not_hide_what_the_others_hold(make_office, lagging):
    office = make_office()
    fleet, barred = office.fleet, office.fleet.new_tenant("barred")
    there = next(site for site in fleet.sites if site != lagging)
    office.world.run_for(3)
    lose = by_restore(office, REGION)
    office.stop(lagging)
    write_much(fleet.tenant.at(there))
    change_user(fleet.admin.at(there), barred, "disabled")
    office.world.run_for(5)
    start_until(office, lagging, has_ended_early(barred))
    repair = lose()
    assert position(fleet, lagging).sequence < position(fleet, there).sequence

    office.run(repair)
    office.world.run_for(30)
    for group in fleet.groups:
        assert [pair.name for pair in copy_at(fleet, group).query(KeyPair)] == NAMES


def lose_all_but_a_preview(office, site, how, silent=()):
    """Only `site` hears that a user's access has ended. The `silent` heard of an earlier edit."""
    fleet, barred = office.fleet, office.fleet.new_tenant("barred")
    others = [other for other in fleet.sites if other not in (site, ENTRY, *silent)]
    office.world.run_for(3)
    lose = by_restore(office, REGION)
    office.stop(site, *others)
    admin, tenant = fleet.admin.at(ENTRY), fleet.tenant.at(ENTRY)
    write_much(tenant, 504)
    admin.request("PATCH", f"{USERS}/{barred.user_id}", {"user": {"email": "a"}}).expect(504)
    office.world.run_for(10)
    office.stop(*silent)
    change_user(admin, barred, how, is_confirmed=False)
    office.stop(ENTRY)
    start_until(office, site, has_ended_early(barred))
    repair = lose()
    held = position(fleet, site)
    assert held.sequence < held.previewed
    office.start(*others)
    return barred, repair


def assert_barred(office, tenant):
    office.world.run_for(30)
    for site in office.fleet.sites[:-1]:
        tenant.at(site).get(FLAVORS).expect(401)


@pytest.mark.parametrize("how", ["disabled", "deleted"])
def test_what_came_only_in_a_preview_is_taken_back(make_office, how):
    office = make_office(sites=5)
    barred, repair = lose_all_but_a_preview(office, "site-002", how)
    office.run(repair, word=WITHOUT_ENTRY)
    assert_barred(office, barred)


@pytest.mark.parametrize("how", ["disabled", "deleted"])
def test_and_is_not_undone_by_a_silent_site_with_an_earlier_change(make_office, how):
    office = make_office(sites=5)
    barred, repair = lose_all_but_a_preview(office, "site-002", how, silent=["site-003"])
    office.run(repair, word=Word(given_up=(ENTRY, "site-003")))
    bring_back(office, "site-003")
    assert_barred(office, barred)
    held = [copy_at(office.fleet, group).query(KeyPair) for group in (REGION, "site-003")]
    assert [pair.name for pair in held[0]] == [pair.name for pair in held[1]]


def test_a_preview_at_a_site_that_is_not_believed_waits_for_the_operators_word(make_office):
    office = make_office(sites=5)
    barred, repair = lose_all_but_a_preview(office, "site-004", "disabled")
    with pytest.raises(SkerryError, match="Only site-004 can show"):
        office.run(repair, word=WITHOUT_ENTRY)
    office.run(repair, word=Word(trusted=("site-004",)))
    assert_barred(office, barred)


def test_a_deletion_is_taken_back_from_a_site_that_had_more_to_read(make_office):
    office = make_office(sites=5)
    fleet, tenant = office.fleet, office.fleet.tenant.at(ENTRY)
    tenant.post(KEY_PAIRS, {"keypair": {"name": "stolen"}}).expect(201)
    office.world.run_for(3)
    lose = by_restore(office, REGION)
    office.stop(*fleet.sites[:-1])
    tenant.delete(f"{KEY_PAIRS}/stolen").expect(504)
    write_much(tenant, 504)
    office.stop(ENTRY)
    start_until(office, "site-002", lambda store: store.row(KeyPair, tenant.user_id, NAMES[0]))
    repair = lose()
    held = position(fleet, "site-002")
    assert held.settled < held.sequence
    office.start("site-001", "site-003", "site-004")

    office.run(repair, word=WITHOUT_ENTRY)
    office.world.run_for(30)
    tenant.at("site-001").get(f"{KEY_PAIRS}/stolen").expect(404)


def test_a_confirmed_change_is_taken_back_though_the_furthest_site_has_skipped_it(make_office):
    office = make_office(sites=5)
    fleet, barred = office.fleet, office.fleet.new_tenant("barred")
    admin, tenant = fleet.admin.at(ENTRY), fleet.tenant.at(ENTRY)
    office.world.run_for(3)
    lose = by_restore(office, REGION)
    office.stop("site-002")
    image = barred.at(ENTRY).post("/image/v2/images", {"name": "kept"}).expect(201).json
    office.stop("site-001", "site-003", "site-004")
    write_much(tenant, 504)
    admin.put(f"/image/v2/images/{image['id']}/tags/moved").expect(504)
    office.stop(ENTRY)
    start_until(office, "site-002", lambda store: store.row(KeyPair, tenant.user_id, NAMES[0]))
    repair = lose()
    assert position(fleet, "site-002").settled < position(fleet, "site-002").sequence
    office.start("site-001", "site-003", "site-004")

    office.run(repair, word=WITHOUT_ENTRY)
    office.world.run_for(30)
    barred.at("site-001").get(f"/image/v2/images/{image['id']}").expect(200)


@pytest.mark.parametrize("is_in_backup", [True, False])
def test_a_confirmed_deletion_holds_though_the_furthest_site_has_skipped_it(
    make_office, is_in_backup
):
    office = make_office(sites=5)
    tenant, body = office.fleet.tenant.at(ENTRY), {"keypair": {"name": "stolen"}}
    without = by_restore(office, REGION)
    tenant.post(KEY_PAIRS, body).expect(201)
    office.world.run_for(3)
    lose = by_restore(office, REGION) if is_in_backup else without
    office.stop("site-002")
    tenant.delete(f"{KEY_PAIRS}/stolen").expect(202, 204)
    office.world.run_for(3)
    office.stop("site-001", "site-003", "site-004")
    write_much(tenant, 504)
    tenant.post(KEY_PAIRS, body).expect(504)
    office.stop(ENTRY)
    start_until(office, "site-002", lambda store: store.row(KeyPair, tenant.user_id, NAMES[0]))
    repair = lose()
    office.start("site-001", "site-003", "site-004")

    office.run(repair, word=WITHOUT_ENTRY)
    office.world.run_for(30)
    for site in ("site-001", "site-002"):
        tenant.at(site).get(f"{KEY_PAIRS}/stolen").expect(404)
