"""A set deletes no server whose disk nobody gave up."""

import random

import pytest

from simulation.fleet import COMPUTE
from simulation.fleet.sets import template
from skerry.compute.sets import keys, stand_ins
from skerry.mapper import replace
from skerry.models.server_sets import Template
from tests.compute.sets.owner import OwnedSet
from tests.compute.sets.test_requests import IDENTITY, PASSWORD
from tests.compute.test_restore import back_up, restore

FIRST_SENT = {"tags": ["web", "edge"], "user_data": "YWJjZGVm"}
SAME = [
    {"tags": ["edge", "web"]},
    {"description": ""},
    {"user_data": "YWJj\nZGVm\n"},
    {"security_groups": [{"name": "default"}]},
]


@pytest.mark.parametrize("spelling", SAME)
def test_a_template_that_means_the_same_replaces_nothing(site, spelling):
    web = OwnedSet(site.tenant, server=template(**FIRST_SENT), min_ready_s=0).whole()
    before = web.ids()
    web.change(server=template(**FIRST_SENT | spelling))
    assert web.whole().ids() == before


@pytest.mark.parametrize("spelling", SAME)
def test_going_back_keeps_servers_whatever_the_spelling(site, spelling):
    web = OwnedSet(site.tenant, server=template(**FIRST_SENT), min_ready_s=600).whole()
    before = web.ids()
    web.change(server=template(2))
    site.world.run_for(5)
    (left,) = web.ids() & before
    web.change(server=template(**FIRST_SENT | spelling), min_ready_s=0)
    assert left in web.whole().ids()


def test_a_template_keeps_the_digest_that_earlier_releases_gave_its_servers():
    stored = Template(flavor_id="c1", tags=("web", "edge"), description="", user_data="YWJj\n")
    assert stored.digest().hex() == "d6bfb5937f25b87f"


def new_pair(client):
    client.delete(f"{COMPUTE}/os-keypairs/deploy")
    client.post(f"{COMPUTE}/os-keypairs", {"keypair": {"name": "deploy"}}).expect(201)


def colleague_of(site):
    user_id = site.fleet.new_tenant("bo").user_id
    grants = f"{IDENTITY}/projects/{site.tenant.project_id}/users/{user_id}"
    site.admin.put(f"{grants}/roles/member").expect(204)
    return site.fleet.anonymous.login("bo", PASSWORD, "demo")


@pytest.mark.parametrize("has_pair", [True, False])
def test_only_its_owner_changes_a_sets_key_under_the_same_name(site, has_pair):
    new_pair(site.tenant)
    web = OwnedSet(site.tenant, server=template(key_name="deploy"), min_ready_s=0).whole()
    before, colleague = web.ids(), colleague_of(site)
    if has_pair:
        new_pair(colleague)
    for web.client in (colleague, colleague, site.tenant):
        web.change(server=web.show()["server"])
        assert web.whole().ids() == before
    new_pair(site.tenant)
    web.change(server=web.show()["server"])
    assert not web.whole().ids() & before


@pytest.mark.parametrize("has_pair", [True, False])
@pytest.mark.parametrize("between", [[{}], [{}, {"key_name": "deploy", "tags": ["later"]}]])
def test_a_colleague_who_goes_back_to_a_template_goes_back_to_its_key(site, has_pair, between):
    new_pair(site.tenant)
    new_pair(colleague := colleague_of(site))
    web = OwnedSet(site.tenant, server=template(key_name="deploy"), min_ready_s=600).whole()
    before, first = web.ids(), web.show()["server"]
    web.change(server=template(key_name="deploy", tags=["next"]))
    site.world.run_for(5)
    (left,) = web.ids() & before
    web.client = colleague
    for fields in between:
        web.change(server=template(**fields))
    if not has_pair:
        colleague.delete(f"{COMPUTE}/os-keypairs/deploy").expect(202, 204)
    web.change(server=first, min_ready_s=0)
    assert left in web.whole().ids()


@pytest.mark.parametrize("is_away", [True, False])
def test_going_back_does_not_revive_a_key_that_its_owner_replaced(site, is_away):
    new_pair(site.tenant)
    web = OwnedSet(site.tenant, server=template(key_name="deploy"), min_ready_s=0).whole()
    before, first = web.ids(), web.show()["server"]
    web.change(server=template(key_name="deploy", tags=["next"]), min_ready_s=600)
    if is_away:
        web.change(server=template())
    new_pair(site.tenant)
    web.change(server=template(key_name="deploy", tags=["last"]))
    web.client = colleague_of(site)
    web.change(server=first, min_ready_s=0)
    assert not web.whole().ids() & before


@pytest.mark.parametrize("ending", ["", "\n", " me@laptop\r\n"])
def test_the_same_key_from_another_file_replaces_nothing(site, ending):
    new_pair(site.tenant)
    web = OwnedSet(site.tenant, server=template(key_name="deploy"), min_ready_s=0).whole()
    before, pairs = web.ids(), f"{COMPUTE}/os-keypairs"
    text = site.tenant.get(f"{pairs}/deploy").json["keypair"]["public_key"] + ending
    site.tenant.delete(f"{pairs}/deploy").expect(202, 204)
    site.tenant.post(pairs, {"keypair": {"name": "deploy", "public_key": text}}).expect(201)
    web.change(server=web.show()["server"])
    assert web.whole().ids() == before


def test_another_key_is_refused_if_nobody_knows_whose_the_set_has(site, monkeypatch):
    new_pair(site.tenant)
    new_pair(colleague := colleague_of(site))
    with monkeypatch.context() as as_before:
        keep = keys.settled
        as_before.setattr(
            keys, "settled", lambda *a: replace(keep(*a), key_owner=None, former_keys=())
        )
        web = OwnedSet(site.tenant, server=template(key_name="deploy")).whole()
        before, web.client = web.ids(), colleague
        web.change()
    web.change(409, server=web.show()["server"])
    assert web.whole().ids() == before


def test_a_resized_server_is_kept_and_is_not_up_to_date(site):
    web = OwnedSet(site.tenant, server=template(2), per_site=1).whole()
    (server_id,) = web.ids()
    for action in (("resize", {"flavorRef": "c4"}), ("confirmResize",)):
        site.tenant.act(server_id, *action).expect(202, 204)
        site.world.run_for(15)
    status = web.status()
    assert (web.show()["is_whole"], status["up_to_date"], web.active()) == (False, 0, {server_id})
    assert f"{server_id} was resized" in status["reason"]


def stand_in_for(site, web, server):
    before = web.ids()
    site.switch_off(server.host)
    site.world.run_for(70)
    (stand_in,) = web.ids() - before
    return stand_in


@pytest.mark.parametrize("edit", [None, {}, {"min_ready_s": 5}])
@pytest.mark.parametrize("action", [("os-stop",), ("resize", {"flavorRef": "c2"})])
def test_a_returning_host_costs_only_the_stand_in(site, action, edit):
    web = OwnedSet(site.tenant).whole()
    other, silent = web.members()
    stand_in_for(site, web, silent)
    site.tenant.act(other.id, *action).expect(202)
    if edit is not None:
        web.change(**edit)
    site.world.run_for(5)
    site.switch_on(silent.host)
    site.world.run_for(30)
    assert web.ids() == {other.id, silent.id}


@pytest.mark.parametrize("replaces_another", [False, True])
def test_a_server_that_is_added_beside_a_stand_in_is_not_one(site, replaces_another):
    web = OwnedSet(site.tenant).whole()
    other, silent = web.members()
    stand_in = stand_in_for(site, web, silent)
    if replaces_another:
        site.tenant.delete(f"{COMPUTE}/servers/{other.id}").expect(204)
    else:
        web.change(per_site=3)
    site.world.run_for(20)
    before = web.ids()
    assert len(before - {other.id, silent.id, stand_in}) == 1
    site.switch_on(silent.host)
    site.world.run_for(30)
    assert web.ids() == before - {stand_in}


def test_a_stand_in_of_the_last_release_goes_when_its_server_is_back(site, monkeypatch):
    web = OwnedSet(site.tenant).whole()
    other, silent = web.members()
    with monkeypatch.context() as as_before:
        as_before.setattr(stand_ins, "place_to_fill", lambda *_: "")
        stand_in_for(site, web, silent)
    site.tenant.act(other.id, "os-stop").expect(202)
    web.change()
    site.world.run_for(5)
    site.switch_on(silent.host)
    site.world.run_for(30)
    assert web.ids() == {other.id, silent.id}


def test_a_server_whose_guest_comes_back_stopped_is_started_and_keeps_its_place(site):
    web = OwnedSet(site.tenant, per_site=1).whole()
    (silent,) = web.members()
    guest = site.guests_of(silent.id)[silent.host]
    stand_in_for(site, web, silent)
    site.hypervisor._place(silent.host, replace(guest, power="stopped"))
    site.switch_on(silent.host)
    assert web.whole(30).ids() == {silent.id}


def test_no_server_makes_way_for_a_locked_stand_in(site):
    web = OwnedSet(site.tenant).whole()
    before, silent = web.ids(), web.members()[0]
    site.tenant.act(stand_in := stand_in_for(site, web, silent), "lock").expect(202)
    site.switch_on(silent.host)
    site.world.run_for(30)
    assert web.ids() == {*before, stand_in} and f"{stand_in} is locked" in web.status()["reason"]
    site.tenant.act(stand_in, "unlock").expect(202)
    assert web.whole().ids() == before


def test_a_stand_in_whose_server_has_gone_is_a_member_like_any_other(site):
    web = OwnedSet(site.tenant).whole()
    stopped, silent = web.members()
    stand_in = stand_in_for(site, web, silent)
    site.change(silent.host, fenced=True)
    web.whole(30)
    site.tenant.act(stopped.id, "os-stop").expect(202)
    site.tenant.wait_for(stopped.id, "SHUTOFF")
    web.change(per_site=1)
    assert web.whole().ids() == {stand_in}


@pytest.mark.parametrize("seed", range(3))
def test_no_history_in_which_nobody_gives_a_disk_up_costs_one(site, seed):
    web, chance = OwnedSet(site.tenant, server=template(**FIRST_SENT)).whole(), random.Random(seed)
    stopped, silent = web.members()
    site.tenant.act(stopped.id, "os-stop").expect(202)
    site.tenant.wait_for(stopped.id, "SHUTOFF")
    backup = back_up(site)

    def elect():
        (leader := site.fleet.leader(site.name)).kill()
        leader.start()

    def edit():
        web.change(server=template(**FIRST_SENT | chance.choice(SAME)))

    for _ in range(2):
        stand_in_for(site, web, silent)
        for event in chance.sample([elect, edit, edit, lambda: restore(site, backup)], 3):
            event()
            site.world.run_for(10)
        site.switch_on(silent.host)
        site.world.run_for(45)
        assert web.ids() == {stopped.id, silent.id}
