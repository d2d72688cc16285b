"""No limit refuses a change that ends access, and what such changes store is bounded."""

import asyncio
from contextlib import suppress

import pytest

from simulation.fleet import PASSWORD
from skerry.directory import revocations, rules
from skerry.directory.placement import home_of
from skerry.identity import passwords
from skerry.models.directory import Revocation
from skerry.runtime.errors import Overloaded, Unauthenticated
from skerry.store import transactions
from tests.directory.test_stolen_keys import credential_login
from tests.directory.test_trust import FLAVORS, V3, exchange

OWN, SHARES, IN_A_SHARE = 5, 2, 4


@pytest.fixture(autouse=True)
def small_limits(monkeypatch):
    monkeypatch.setattr(revocations, "MAX_REVOCATIONS_PER_USER", OWN)
    monkeypatch.setattr(revocations, "SHARES", SHARES)
    monkeypatch.setattr(revocations, "MAX_IN_A_SHARE", IN_A_SHARE)


def revoke(subject, by=None):
    (by or subject).delete(f"{V3}/auth/tokens", {"X-Subject-Token": subject.token}).expect(204)
    return subject


def stored(fleet):
    return fleet.leader("region-01").program.homes.local.query(Revocation).all()


def statuses(fleet, *clients):
    fleet.world.run_for(5)
    return {client.at(site).get(FLAVORS).status for client in clients for site in fleet.sites}


def test_any_number_of_logouts_leaves_a_leaked_token_revocable_and_brings_none_back(fleet):
    owner, log_in = fleet.tenant, credential_login(fleet.tenant)
    leaked = [owner.login("demo", PASSWORD, "demo"), log_in()]
    ended = [revoke(log_in()) for _ in range(60)]
    ended.append(revoke(leaked[0], by=fleet.admin))
    assert statuses(fleet, *ended, leaked[1]) == {401}
    assert statuses(fleet, owner, log_in()) == {200}
    rows = stored(fleet)
    assert len(rows) <= OWN + 2 * SHARES
    assert max(len(row.shared_by) for row in rows) == IN_A_SHARE


def test_a_logout_past_the_limit_ends_that_token_and_its_children_alone(fleet):
    log_in = lambda: fleet.tenant.login("demo", PASSWORD, "demo")  # noqa: E731
    for _ in range(OWN):
        revoke(log_in())
    others, parent = [log_in() for _ in range(8)], log_in()
    child = parent.logged_in(exchange(parent, "demo").expect(201))
    revoke(parent)
    assert statuses(fleet, parent, child) == {401}
    assert statuses(fleet, *others) == {200}
    for _ in range(40):
        revoke(log_in())
    assert statuses(fleet, parent, child) == {401}


def test_a_deleted_credentials_shares_go(fleet):
    owner, log_in = fleet.tenant, credential_login(fleet.tenant)
    ended = [revoke(log_in()) for _ in range(OWN + 4)]
    path = f"{V3}/users/{owner.user_id}/application_credentials"
    owner.delete(f"{path}/{owner.get(path).json['application_credentials'][0]['id']}").expect(204)
    revoke(owner)
    assert [row.credential_id for row in stored(fleet) if row.shared_by] == [""]
    assert statuses(fleet, owner, *ended) == {401}


def test_a_token_that_is_good_at_one_site_is_revoked_through_another(wide):
    wide.world.run_for(5)
    wide.cut("site-004")
    local = wide.anonymous.at("site-004").login("admin", PASSWORD, "admin")
    wide.heal()
    wide.world.run_for(10)
    local.get(FLAVORS).expect(200)
    revoke(local, by=wide.admin)
    assert statuses(wide, local) == {401}


def test_a_project_is_deleted_however_much_goes_with_it(fleet, monkeypatch):
    tenant = fleet.tenant
    jobs = [credential_login(tenant, name=f"job-{number}")() for number in range(60)]
    monkeypatch.setattr(transactions, "MAX_TRANSACTION_BYTES", 12_000)
    monkeypatch.setattr(rules, "MAX_CASUALTIES", 8)
    monkeypatch.setattr("skerry.runtime.batches.BATCH_BYTES", 1000)
    fleet.admin.delete(f"{V3}/projects/{tenant.project_id}").expect(204)
    assert statuses(fleet, tenant, *jobs) == {401}


@pytest.mark.parametrize("method", ["PATCH", "DELETE"])
def test_a_user_who_keeps_changing_the_password_is_still_shut_out(wide, method):
    tenant, topology = wide.tenant, wide.operator.program.topology
    path, home = f"{V3}/users/{tenant.user_id}", home_of(topology, tenant.user_id)
    far = topology.nearest(home.name, topology.sites())[-1].name
    node = wide.leader(home.name)
    sign_in = node.program.identity.sign_in

    async def keep_changing():
        for _ in range(10_000):
            with suppress(Overloaded):
                await sign_in.change_password(tenant.user_id, PASSWORD, PASSWORD)

    changing = node.begin(keep_changing())
    wide.world.run_for(1)
    assert not changing.done
    body = {"user": {"enabled": False}} if method == "PATCH" else None
    wide.admin.at(far).request(method, path, body).expect(200, 204)
    with pytest.raises(Unauthenticated):
        changing.result()


def test_an_admin_resets_a_password_while_every_login_is_shed(fleet, monkeypatch):
    monkeypatch.setattr(passwords, "MAX_WAITING", 0)
    fleet.anonymous.try_login("demo", "a guess", "demo").expect(429)
    path = f"{V3}/users/{fleet.tenant.user_id}"
    fleet.admin.request("PATCH", path, {"user": {"password": "new"}}).expect(200)
    assert statuses(fleet, fleet.tenant) == {401}


def test_a_user_with_a_token_changes_the_password_while_every_login_is_shed(fleet, monkeypatch):
    monkeypatch.setattr(passwords, "MAX_WAITING", 0)
    path = f"{V3}/users/{fleet.tenant.user_id}/password"
    right, wrong = ({"user": {"original_password": p, "password": "new"}} for p in (PASSWORD, "?"))
    fleet.anonymous.at("site-002").post(path, right).expect(429)
    fleet.tenant.at("site-002").post(path, wrong).expect(401)
    fleet.tenant.at("site-002").post(path, right).expect(204)
    assert statuses(fleet, fleet.tenant) == {401}


def test_one_users_many_changes_of_password_do_not_hold_up_an_admins_reset(fleet):
    async def slowly(work, *arguments):
        await asyncio.sleep(0.5)
        return work(*arguments)

    fleet.endpoint(fleet.admin.endpoint).runtime.offload = slowly
    path, tenant = f"{V3}/users/{fleet.tenant.user_id}", fleet.tenant.at(fleet.admin.endpoint)
    for n in range(40):
        change = {"user": {"original_password": f"guess {n}", "password": "mine"}}
        tenant.begin("POST", f"{path}/password", change)
    fleet.world.run_for(0.1)
    reset = fleet.admin.begin("PATCH", path, {"user": {"password": "new"}})
    fleet.world.run_for(3)
    assert reset.done and reset.result().status == 200
