"""Secrets from before 0.7.0 gain their login keys, and a checker learns what a token rests on."""

import hashlib

import pytest

from simulation.fleet import COMPUTE, PASSWORD
from skerry.directory import log
from skerry.directory.editor import Editor
from skerry.directory.feed import FeedReader
from skerry.directory.placement import home_of
from skerry.identity import sign_in
from skerry.mapper import replace
from skerry.models.directory import ApplicationCredential, User
from skerry.runtime.errors import Forbidden, Unauthenticated
from tests.directory.test_stolen_keys import (
    STOLEN,
    claims_of,
    credential_login,
    proof_from_the_disk,
)
from tests.directory.test_trust import FLAVORS, V3, exchange, forged


def keys_of(fleet, user_id):
    local = fleet.leader(home_of_user(fleet, user_id)).program.homes.local
    credentials = local.query(ApplicationCredential).where(user_id=user_id).all()
    return [local.get(User, user_id).password.login_key, *(c.secret.login_key for c in credentials)]


def home_of_user(fleet, user_id):
    return home_of(fleet.operator.program.topology, user_id).name


def as_the_last_release_stored(fleet, user_id):
    home = fleet.leader(home_of_user(fleet, user_id))
    origin = fleet.groups[home.program.homes.group].number

    def strip(tx):
        user = tx.get(User, user_id)
        user = replace(user, password=replace(user.password, login_key=b""))
        log.append(tx, origin, User, (user_id,), user)
        for made in tx.query(ApplicationCredential).where(user_id=user_id).all():
            made = replace(made, secret=replace(made.secret, login_key=b""))
            log.append(tx, origin, ApplicationCredential, (made.id,), made)

    home.call(home.program.homes.write_now, strip)
    fleet.world.run_for(5)


@pytest.fixture(params=["password", "credential"])
def log_in(wide, request):
    """At a site, with a secret that has no login key."""
    with_credential = credential_login(wide.tenant)
    as_the_last_release_stored(wide, wide.tenant.user_id)
    if request.param == "credential":
        return lambda site: with_credential(wide.anonymous.at(site))
    return lambda site: wide.anonymous.at(site).login("demo", PASSWORD, "demo")


def test_the_digest_is_the_one_that_the_last_release_checks(fleet):
    stored = fleet.leader("region-01").program.homes.local.get(User, fleet.tenant.user_id).password
    as_before = {"salt": stored.salt, "n": 1 << stored.cost, "r": 8, "p": 1, "dklen": 32}
    assert stored.digest == hashlib.scrypt(PASSWORD.encode(), **as_before)


def test_the_first_login_works_everywhere_and_stores_the_key(wide, log_in):
    client = log_in(STOLEN)
    client.at("site-008").get(FLAVORS).expect(200)
    wide.world.run_for(5)
    assert sum(map(bool, keys_of(wide, client.user_id))) == 1
    assert {client.at(site).get(FLAVORS).status for site in wide.sites} == {200}
    assert claims_of(log_in(STOLEN)).signer.startswith(STOLEN)


def test_a_first_login_at_a_cut_site_is_good_there_and_everywhere_after_the_next(wide, log_in):
    wide.cut(STOLEN)
    wide.world.run_for(60)
    local = log_in(STOLEN)
    for node in wide.nodes(STOLEN):
        local.at(node).get(FLAVORS).expect(200)
    wide.heal()
    wide.world.run_for(10)
    local.get(FLAVORS).expect(200)
    local.at("site-008").get(FLAVORS).expect(401)
    local.launch(1, "site-008").expect(401)
    log_in(STOLEN).launch(1, "site-008").expect(202)
    wide.world.run_for(5)
    local.at("site-008").get(FLAVORS).expect(200)


def test_a_first_login_works_everywhere_while_the_users_home_is_lost(wide):
    as_the_last_release_stored(wide, wide.tenant.user_id)
    for node in wide.nodes(home_of_user(wide, wide.tenant.user_id)):
        node.kill()
    client = wide.anonymous.at(STOLEN).login("demo", PASSWORD, "demo")
    child = client.logged_in(exchange(client, "demo").expect(201))
    for site in ("site-001", "site-008"):
        assert {each.at(site).get(FLAVORS).status for each in (client, child)} == {200}


def test_a_stolen_site_can_neither_use_nor_register_a_key_from_an_old_digest(wide):
    owner, rogue = wide.tenant, wide.leader(STOLEN)
    as_the_last_release_stored(wide, owner.user_id)
    homes = rogue.program.homes
    user = homes.local.get(User, owner.user_id)
    client = forged(wide, STOLEN, owner, proof=proof_from_the_disk(wide, owner))
    client.at("site-001").get(FLAVORS).expect(401)
    exchange(client.at(STOLEN), "demo").expect(401)
    own_key = replace(user, password=replace(user.password, login_key=b"k" * 32))
    for token, refusal in ((None, Forbidden), (client.token, Unauthenticated)):
        with pytest.raises(refusal):
            rogue.run(Editor(homes).update(token, User, (user.id,), lambda _: own_key))
    login = sign_in.Login("password", user.id, user.password.digest.decode("latin-1"), None)
    with pytest.raises(Unauthenticated):
        request = sign_in._Countersign(login, claims_of(client))
        rogue.run(homes.rpc.call_group("region-01", sign_in._COUNTERSIGN, request, 5))
    wide.world.run_for(5)
    assert keys_of(wide, user.id) == [b""]


def test_an_edit_that_drops_the_key_as_the_last_release_does_ends_no_token(fleet):
    def edit(user):
        return replace(user, email="new", password=replace(user.password, login_key=b""))

    fleet.operator.run(
        Editor(fleet.operator.program).update(None, User, (fleet.tenant.user_id,), edit)
    )
    fleet.world.run_for(5)
    fleet.tenant.get(FLAVORS).expect(200)


@pytest.mark.parametrize("call", ["its own request", "a forwarded read", "a forwarded write"])
def test_a_site_that_lacks_a_new_user_catches_up_and_answers(wide, monkeypatch, call):
    server_id = wide.tenant.boot(1, "site-008")
    for node in wide.nodes("site-008"):
        node.kill()
    with monkeypatch.context() as patch:
        patch.setattr(FeedReader, "__init__", lambda *_: None)
        for node in wide.nodes("site-008"):
            node.start()
        wide.world.run_for(20)
    made = wide.admin.post(f"{V3}/users", {"user": {"name": "new", "password": PASSWORD}})
    user_id = made.expect(201).json["user"]["id"]
    wide.admin.put(f"{V3}/projects/{wide.tenant.project_id}/users/{user_id}/roles/member")
    client = wide.anonymous.login("new", PASSWORD, "demo")
    assert wide.leader("site-008").program.homes.local.get(User, user_id) is None
    if call == "its own request":
        client.at("site-008").get(FLAVORS).expect(200)
    elif call == "a forwarded read":
        client.get(f"{COMPUTE}/servers/{server_id}/os-instance-actions").expect(200)
    else:
        client.destroy(server_id).expect(204)
