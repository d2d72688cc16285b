"""However much goes with a deletion, it ends at once and is erased in steps that stop nothing."""

import pytest

from simulation.fleet.fleet import PASSWORD
from skerry.directory import rules
from skerry.directory.cascades import Cascades
from skerry.directory.moves.heir import INHERIT, Order
from skerry.directory.placement import hex_id_in, home_of
from skerry.identity import credentials
from skerry.models.directory import ApplicationCredential, DueCascade, Grant, Project
from skerry.operator.repair import homes
from skerry.store import transactions
from tests.api.identity import test_trusts as trusts
from tests.api.identity.test_keystone import make_credential, use_credential
from tests.directory import test_moves
from tests.directory.test_late_changes import V3, tenants_of

ONE, TWO = "region-01", "region-02"
make_grown_fleet = test_moves.make_fleet


def rows(fleet, kind, groups=None, **where):
    stores = (fleet.leader(group).program.homes.local for group in groups or fleet.groups)
    return [row for store in stores for row in store.query(kind).where(**where)]


def role_of(host, guest):
    return f"{V3}/projects/{host.project_id}/users/{guest.user_id}/roles/member"


def join(fleet, host, guest):
    fleet.admin.put(role_of(host, guest)).expect(204)
    names = [rows(fleet, Project, id=each.project_id)[0].name for each in (guest, host)]
    return fleet.anonymous.login(names[0], PASSWORD, names[1])


@pytest.mark.parametrize("users_home", [ONE, TWO])
def test_a_deleted_projects_trusts_go_though_no_transaction_holds_them(
    wide, monkeypatch, users_home
):
    host, *guests = tenants_of(wide, ONE, 4)
    guests = guests if users_home == ONE else tenants_of(wide, TWO, 3)
    for member in [join(wide, host, guest) for guest in guests]:
        for _ in range(15):
            trusts.new_trust(member, host)
    monkeypatch.setattr(transactions, "MAX_TRANSACTION_BYTES", 20_000)
    monkeypatch.setattr(rules, "MAX_CASUALTIES", 8)
    monkeypatch.setattr("skerry.runtime.batches.BATCH_BYTES", 4000)
    monkeypatch.setattr("skerry.directory.log.MAX_BATCH_ENTRIES", 20)
    wide.admin.delete(f"{V3}/projects/{host.project_id}").expect(204)
    assert wide.admin.get(trusts.TRUSTS).json["trusts"] == []
    wide.world.run_for(15)
    assert rows(wide, Project, id=host.project_id) == []
    assert rows(wide, ApplicationCredential) == rows(wide, DueCascade, wide.regions) == []


@pytest.mark.parametrize("deleted", ["project", "user", "user abroad"])
def test_no_role_outlasts_its_project_or_user(wide, monkeypatch, deleted):
    one, *others = tenants_of(wide, ONE, 6)
    one = tenants_of(wide, TWO, 1)[0] if deleted == "user abroad" else one
    for other in others:
        pair = (one, other) if deleted == "project" else (other, one)
        wide.admin.put(role_of(*pair)).expect(204)
    monkeypatch.setattr(rules, "MAX_CASUALTIES", 2)
    kind = deleted.split()[0]
    its_id = getattr(one, f"{kind}_id")
    wide.admin.delete(f"{V3}/{kind}s/{its_id}").expect(204)
    wide.world.run_for(10)
    assert rows(wide, Grant, **{f"{kind}_id": its_id}) == []


def test_a_credential_that_awaits_erasure_holds_no_access_name_or_room(wide, monkeypatch):
    (host,), (guest,) = tenants_of(wide, ONE, 1), tenants_of(wide, TWO, 1)
    monkeypatch.setattr(rules, "MAX_CREDENTIALS_PER_USER", 1)
    old = make_credential(join(wide, host, guest), name="ci")
    with monkeypatch.context() as patch:
        patch.setattr(Cascades, "do_some_due", lambda *_: None)
        wide.admin.delete(role_of(host, guest)).expect(204)
        new = make_credential(join(wide, host, guest), name="ci").expect(201)
        assert len(rows(wide, ApplicationCredential, [TWO])) == 2
        use_credential(wide.anonymous, old).expect(401)
        (leader := wide.leader(TWO)).kill()
    leader.start()
    wide.world.run_for(15)
    assert len(rows(wide, ApplicationCredential, [TWO])) == 1
    use_credential(wide.anonymous, new).expect(201)


def test_a_credential_ends_with_its_user_though_its_own_home_is_lost(make_grown_fleet, monkeypatch):
    """Version 0.6.0 did not put it in its user's slot, so a move can part the two."""
    fleet = make_grown_fleet(founders=1)
    tenant, operator = fleet.tenant, fleet.operator.program
    with monkeypatch.context() as patch:
        patch.setattr(
            credentials, "hex_id_beside", lambda h, key: hex_id_in(h, home_of(h.topology, key))
        )
        old = make_credential(tenant, name="old")
    slot = operator.topology.slots.slot_of(old.json["application_credential"]["id"])
    fleet.operator.run(operator.write(TWO, INHERIT, Order((slot,))))
    fleet.world.run_for(10)
    assert test_moves.shares(fleet) == [1023, 1, 0]
    use_credential(fleet.anonymous, old).expect(201)
    for node in fleet.nodes(TWO):
        node.kill()
    for enabled in (False, True):
        change = {"user": {"enabled": enabled}}
        user = fleet.admin.request("PATCH", f"{V3}/users/{tenant.user_id}", change).expect(200)
    use_credential(fleet.anonymous, old).expect(401)

    name = user.json["user"]["name"]
    new = make_credential(fleet.anonymous.login(name, PASSWORD, name), name="new")
    test_moves.run(fleet, homes.rehome, [TWO], None, ())
    fleet.world.run_for(10)
    assert {each.name for each in rows(fleet, ApplicationCredential, [ONE])} == {"new"}
    use_credential(fleet.anonymous, new).expect(201)
