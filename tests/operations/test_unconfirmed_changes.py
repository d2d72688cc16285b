"""No read and no 401 says that a change is done while a restore could undo it."""

import pytest

from simulation.fleet import COMPUTE
from simulation.fleet.fleet import PASSWORD
from skerry.directory import log, marks, rules
from skerry.models.directory import ApplicationCredential, User
from skerry.runtime import batches
from skerry.runtime.errors import Unavailable
from tests.api.identity.test_keystone import make_credential
from tests.api.identity.test_trusts import entrust, new_trust
from tests.operations.simulated import by_restore
from tests.operations.test_confirmed_changes import (
    FLAVORS,
    KEY_PAIRS,
    OTHER,
    THIRD,
    TOKENS,
    bring_back,
    store_of,
)
from tests.operations.test_going_back import PLAIN, PROJECTS, REGION, SITE, USERS
from tests.quota.test_restored_ledgers import reserve

IMAGES = "/image/v2/images"


def change_much(office, also_stopped=()):
    """Each change gets 504. Returns what reads it all, and what that gave before."""
    admin = office.fleet.admin
    gone, other = (office.fleet.new_tenant(name) for name in ("gone", "other"))
    for name in "abc":
        gone.post(KEY_PAIRS, {"keypair": {"name": name}}).expect(201)
    make_credential(other, name="robot")
    image = admin.post(IMAGES, {"name": "old", "visibility": "public"}).expect(201).json["id"]
    office.world.run_for(3)
    paths = [USERS, f"{USERS}/{gone.user_id}", f"{USERS}?name=gone", f"{PROJECTS}?name=gone"]
    paths += [PROJECTS, FLAVORS, f"{IMAGES}/{image}", f"{KEY_PAIRS}?user_id={gone.user_id}"]
    paths += [f"/identity/v3/role_assignments?user.id={gone.user_id}"]

    def read(site):
        asked = [*((admin, path) for path in paths), (other, IMAGES), (other, KEY_PAIRS)]
        return [client.at(f"{site}/node-1").get(path).body for client, path in asked]

    before = {site: read(site) for site in (SITE, PLAIN)}
    lose = by_restore(office, REGION)
    office.stop(OTHER, THIRD, *also_stopped)
    changes = [
        admin.begin("DELETE", f"{USERS}/{gone.user_id}"),
        admin.begin("DELETE", f"{IMAGES}/{image}"),
        admin.begin("PATCH", f"{PROJECTS}/{gone.project_id}", {"project": {"name": "renamed"}}),
        admin.begin("POST", FLAVORS, {"flavor": {"name": "new", "vcpus": 1, "ram": 1, "disk": 1}}),
        other.begin("POST", KEY_PAIRS, {"keypair": {"name": "new"}}),
    ]
    assert {change.result().status for change in changes} == {504}
    assert all(read(site) == before[site] for site in before if site not in also_stopped)
    gone.get(FLAVORS).expect(200)
    assert admin.get(f"{PROJECTS}?name=renamed").expect(200).json["projects"] == []
    return read, before, lose


@pytest.mark.parametrize("in_small_steps", [False, True])
def test_changes_show_once_they_are_copied(make_office, monkeypatch, in_small_steps):
    office = make_office(sites=4)
    if in_small_steps:
        monkeypatch.setattr(marks, "ENTRIES_A_STEP", 1)
        monkeypatch.setattr(batches, "BATCH_BYTES", 100)
    read, before, _ = change_much(office)
    bring_back(office, OTHER)
    for site, bodies in before.items():
        assert all(now != then for now, then in zip(read(site), bodies, strict=True))
    assert not list(log.queued(store_of(office), office.fleet.groups[REGION].number))


def test_changes_that_a_restore_undoes_never_show(make_office, monkeypatch):
    """The one trustee that has them is the one that the restore does without."""
    monkeypatch.setattr("skerry.directory.log.MAX_BATCH_ENTRIES", 2)
    office = make_office(sites=4)
    read, before, lose = change_much(office, also_stopped=[PLAIN])
    office.stop(SITE)
    repair = lose()
    office.start(OTHER, THIRD, PLAIN)
    office.run(repair)
    office.start(SITE)
    nodes = office.fleet.nodes(SITE)
    office.world.run_until(lambda: all(node.program for node in nodes))
    for _ in range(2000):
        office.world.run_for(0.005)
        assert nodes[0].program.homes.local.query(User).where(name="gone").first()
    assert read(SITE) == before[SITE]


def test_nor_do_they_show_from_that_trustee_while_the_restored_home_is_down(make_office):
    office = make_office(sites=4)
    read, before, lose = change_much(office, also_stopped=[PLAIN])
    office.stop(SITE)
    repair = lose()
    office.start(OTHER, THIRD, PLAIN)
    office.run(repair)
    office.world.run_for(10)
    office.stop(REGION)
    office.start(SITE)
    office.world.run_for(20)
    assert {site: read(site) for site in before} == before


def test_a_cut_site_goes_on_showing_what_was_confirmed(make_office):
    office = make_office(sites=4)
    read, before, _ = change_much(office)
    office.fleet.cut(PLAIN)
    office.stop(PLAIN)
    bring_back(office, PLAIN)
    assert read(PLAIN) == before[PLAIN]


def test_a_region_judges_no_login_by_a_password_that_is_not_confirmed(make_office):
    office = make_office(sites=4)
    fleet, other = office.fleet, office.fleet.new_tenant("other", role="admin")
    office.world.run_for(3)
    office.stop(OTHER, THIRD)
    change = {"user": {"password": "chosen"}}
    fleet.admin.request("PATCH", f"{USERS}/{other.user_id}", change).expect(504)
    assert fleet.anonymous.try_login("other", PASSWORD, "other").status != 401
    assert fleet.anonymous.try_login("other", "chosen", "other").status != 201
    fleet.anonymous.login("admin", PASSWORD, "admin")
    bring_back(office, OTHER)
    fleet.anonymous.login("other", "chosen", "other")


async def stalled(_batches):
    raise Unavailable("The feed is stalled.")


@pytest.mark.parametrize("site", [SITE, PLAIN], ids=["at its site", "at a site that lacks it"])
@pytest.mark.parametrize("change", ["logout", "password"])
def test_a_repeat_gets_401_only_once_the_change_is_copied(make_office, monkeypatch, site, change):
    office = make_office(sites=4)
    user = office.fleet.new_tenant("user")
    password = {"user": {"original_password": PASSWORD, "password": "new"}}

    def send(client):
        if change == "logout":
            return client.delete(TOKENS, {"X-Subject-Token": client.token})
        return client.post(f"{USERS}/{user.user_id}/password", password)

    office.world.run_for(3)
    office.stop(OTHER, THIRD)
    for node in office.fleet.nodes(PLAIN):
        monkeypatch.setattr(node.program.tokens.copy, "store", stalled)
    send(user).expect(504)
    send(user.at(site)).expect(503)
    monkeypatch.undo()
    bring_back(office, OTHER)
    send(user.at(site)).expect(401)


def test_nor_does_a_limit_or_a_reserve_show_before_it_is_copied(make_office):
    office = make_office(sites=4)
    admin, tenant = office.fleet.admin, office.fleet.new_tenant("web", cores=8)
    quota = f"{COMPUTE}/os-quota-sets/{tenant.project_id}"
    reserved = f"/fleet/v1/quotas/{tenant.project_id}/reserves/{SITE}"
    reserve(tenant, SITE, 4)
    admin.get(quota).expect(200)  # By now the region knows that the reserve is copied.
    office.stop(OTHER, THIRD)
    admin.delete(reserved).expect(504)
    admin.set_limits(tenant.project_id, cores=20).expect(504)
    assert admin.get(quota).expect(200).json["quota_set"]["cores"] == 8
    admin.delete(reserved).expect(503)
    bring_back(office, OTHER)
    assert admin.get(quota).expect(200).json["quota_set"]["cores"] == 20
    admin.delete(reserved).expect(404)


def test_a_trust_does_not_give_way_while_its_trustees_deletion_could_be_undone(
    make_office, monkeypatch
):
    monkeypatch.setattr(rules, "MAX_TRUSTS_PER_USER", 1)
    office = make_office(sites=4)
    fleet = office.fleet
    trustee = fleet.new_tenant("trustee")
    new_trust(fleet.tenant, trustee)
    office.world.run_for(3)
    office.stop(OTHER, THIRD)
    fleet.admin.delete(f"{USERS}/{trustee.user_id}").expect(504)
    entrust(fleet.tenant, fleet.tenant).expect(403)
    (trust,) = store_of(office).query(ApplicationCredential).all()
    assert trust.trustee_id == trustee.user_id
    bring_back(office, OTHER)
    new_trust(fleet.tenant, fleet.tenant)
