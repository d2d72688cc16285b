"""A change that got 200 shows at once at its node and within 5 s elsewhere, whatever follows it."""

import pytest

from simulation.fleet import COMPUTE
from simulation.fleet.images import IMAGES
from skerry.directory import log
from skerry.directory.beat import FeedSource
from skerry.models.directory import KeyPair
from skerry.runtime.batches import BATCH_BYTES
from skerry.runtime.errors import Unavailable
from tests.api.things import PUBLIC_KEY
from tests.directory.test_missed_changes import PATCH
from tests.operations.simulated import by_restore
from tests.operations.test_confirmed_changes import KEY_PAIRS, OTHER, THIRD, bring_back, store_of
from tests.operations.test_going_back import PLAIN, PROJECTS, REGION, SITE, USERS


def describe(office, project, text, site=SITE):
    admin = office.fleet.admin.at(f"{site}/node-1")
    return admin.begin(
        "PATCH", f"{PROJECTS}/{project}", {"project": {"description": text}}
    ).result()


def described(office, project, site):
    reply = office.fleet.admin.at(f"{site}/node-1").get(f"{PROJECTS}/{project}")
    return reply.expect(200).json["project"]["description"]


async def stalled(*_):
    raise Unavailable("The feed is stalled.")


def test_an_edit_shows_at_a_node_that_had_not_heard_of_its_homes_restore(make_office, monkeypatch):
    office = make_office(sites=4)
    project = office.fleet.new_tenant("web").project_id
    repair = by_restore(office, REGION)()
    monkeypatch.setattr(FeedSource, "_read", stalled)
    office.run(repair)
    describe(office, project, "new").expect(200)
    assert described(office, project, SITE) == "new"


def test_a_change_shows_whole_at_its_node_though_that_takes_many_steps(make_office, monkeypatch):
    office = make_office(sites=4)
    admin, tenant = office.fleet.admin.at(f"{SITE}/node-1"), office.fleet.new_tenant("gone")
    for name in "abcdef":
        tenant.post(KEY_PAIRS, {"keypair": {"name": name}}).expect(201)
    office.world.run_for(3)
    monkeypatch.setattr(log, "MAX_BATCH_ENTRIES", 2)
    admin.delete(f"{USERS}/{tenant.user_id}").expect(204)
    assert not store_of(office, SITE).query(KeyPair).where(user_id=tenant.user_id).all()


def test_an_edit_shows_elsewhere_though_a_keeper_stops_right_after_it(make_office, monkeypatch):
    office = make_office(sites=4)
    project = office.fleet.new_tenant("web").project_id
    office.stop(THIRD)
    describe(office, project, "old").expect(200)  # The next edit does not wait for that site.
    office.world.run_for(3)
    describe(office, project, "new").expect(200)
    office.stop(OTHER)
    monkeypatch.undo()
    office.world.run_for(5)
    assert described(office, project, PLAIN) == "new"


def test_so_does_a_limit(make_office, monkeypatch):
    office = make_office(sites=4)
    admin, project = office.fleet.admin, office.fleet.new_tenant("web", cores=8).project_id
    office.stop(THIRD)
    admin.set_limits(project, cores=20).expect(200)
    office.stop(OTHER)
    monkeypatch.undo()
    for site in (SITE, PLAIN):
        reply = admin.at(site).get(f"{COMPUTE}/os-quota-sets/{project}")
        assert reply.expect(200).json["quota_set"]["cores"] == 20


def test_an_edit_shows_elsewhere_though_its_home_stops_with_that_keeper(make_office, monkeypatch):
    office, bystander = make_office(sites=5), "site-005"
    project = office.fleet.new_tenant("web").project_id
    office.stop(THIRD)
    describe(office, project, "old", PLAIN).expect(200)
    office.world.run_for(3)
    monkeypatch.setattr(FeedSource, "_read", stalled)
    describe(office, project, "new", PLAIN).expect(200)
    office.stop(OTHER, REGION)
    monkeypatch.undo()
    office.world.run_for(5)
    assert [described(office, project, site) for site in (SITE, bystander)] == ["new", "new"]


@pytest.mark.parametrize("batch_entries", [500, 1], ids=["in order", "in previews"])
def test_an_unconfirmed_edit_hides_no_earlier_one_from_a_site_that_missed_both(
    make_office, monkeypatch, batch_entries
):
    office = make_office(sites=4)
    project = office.fleet.new_tenant("web").project_id
    office.world.run_for(3)
    office.fleet.cut(PLAIN)
    office.fleet.new_tenant("backlog")
    describe(office, project, "confirmed").expect(200)
    office.world.run_for(3)
    office.stop(OTHER, THIRD)
    for text in ("in doubt", "last"):
        describe(office, project, text).expect(504)
    monkeypatch.setattr("skerry.directory.log.MAX_BATCH_ENTRIES", batch_entries)
    office.fleet.heal()
    office.world.run_for(5)
    assert described(office, project, PLAIN) == "confirmed"
    bring_back(office, OTHER)
    assert described(office, project, PLAIN) == "last"


@pytest.mark.parametrize("batch_entries", [500, 1], ids=["at once", "one by one"])
@pytest.mark.parametrize("room_bytes", [BATCH_BYTES, 100])
def test_an_unconfirmed_cascade_hides_no_confirmed_record(
    make_office, monkeypatch, room_bytes, batch_entries
):
    office = make_office(sites=4)
    admin, tenant = office.fleet.admin, office.fleet.new_tenant("web")
    bystander = office.fleet.new_tenant("other")
    office.world.run_for(3)
    office.fleet.cut(PLAIN)
    tenant.post(KEY_PAIRS, {"keypair": {"name": "laptop"}}).expect(201)
    office.stop(OTHER, THIRD)
    monkeypatch.setattr("skerry.runtime.batches.BATCH_BYTES", room_bytes)
    admin.delete(f"{USERS}/{tenant.user_id}").expect(504)
    monkeypatch.undo()
    monkeypatch.setattr("skerry.directory.log.MAX_BATCH_ENTRIES", batch_entries)
    office.stop(SITE)  # Or it may pass on its batch with the key pair before the home answers.
    office.fleet.heal()
    office.world.run_for(5)
    listed = admin.at(PLAIN).get(f"{KEY_PAIRS}?user_id={tenant.user_id}")
    assert b"laptop" in listed.expect(200).body
    admin.at(PLAIN).get(f"{KEY_PAIRS}?user_id={bystander.user_id}").expect(200)
    bring_back(office, OTHER, SITE)
    office.world.run_for(5)
    admin.at(PLAIN).get(f"{USERS}/{tenant.user_id}").expect(404)


@pytest.mark.parametrize("missed", ["its making", "an edit"])
def test_a_preview_of_an_unconfirmed_edit_hides_no_larger_one_before_it(
    make_office, monkeypatch, missed
):
    office = make_office(sites=4)
    owner = office.fleet.new_tenant("web").at(SITE)

    def change(op, path, value="x" * 255):
        return owner.request("PATCH", url, [{"op": op, "path": path, "value": value}], PATCH)

    if missed == "its making":
        office.world.run_for(3)
        office.fleet.cut(PLAIN)
    url = f"{IMAGES}/{owner.post(IMAGES, {'name': 'old'}).expect(201).json['id']}"
    office.world.run_for(3)
    office.fleet.cut(PLAIN)
    office.fleet.new_tenant("backlog")
    change("add", "/bulk").expect(200)
    office.world.run_for(3)
    office.stop(OTHER, THIRD)
    change("remove", "/bulk").expect(504)
    monkeypatch.setattr("skerry.directory.log.MAX_BATCH_ENTRIES", 2)
    monkeypatch.setattr(log, "_take_share", lambda _, e, _size: b"bulk" not in (e.body or b""))
    office.stop(SITE)
    office.fleet.heal()
    office.world.run_for(8)
    owner = owner.at(PLAIN)
    assert "bulk" in owner.get(url).expect(200).json
    (listed,) = owner.get(f"{IMAGES}?visibility=shared").expect(200).json["images"]
    assert "bulk" in listed
    bring_back(office, OTHER, SITE)
    office.world.run_for(5)
    assert "bulk" not in owner.get(url).expect(200).json


@pytest.mark.parametrize("is_made_again", [False, True])
def test_a_preview_of_an_unconfirmed_deletion_hides_no_record_that_the_site_missed(
    make_office, monkeypatch, is_made_again
):
    office = make_office(sites=4)
    owner = office.fleet.new_tenant("web").at(SITE)
    office.world.run_for(3)
    office.fleet.cut(PLAIN)
    # It is too large for a preview, and the others put it behind a full batch.
    names, key = ["a", "b", "laptop"], f"{PUBLIC_KEY} {'x' * log.PREVIEW_BYTES_A_TENANT}"
    for name in names:
        owner.post(KEY_PAIRS, {"keypair": {"name": name, "public_key": key}}).expect(201)
    office.world.run_for(3)
    office.stop(OTHER, THIRD)
    owner.delete(f"{KEY_PAIRS}/laptop").expect(504)
    if is_made_again:
        owner.post(KEY_PAIRS, {"keypair": {"name": "laptop", "public_key": f"{key}y"}}).expect(504)
        owner.delete(f"{KEY_PAIRS}/laptop").expect(504)
    monkeypatch.setattr(log, "MAX_BATCH_BYTES", 1000)
    office.stop(SITE)
    office.fleet.heal()
    office.world.run_for(8)

    def listed():
        pairs = (each["keypair"] for each in owner.at(PLAIN).get(KEY_PAIRS).json["keypairs"])
        return {pair["name"]: pair["public_key"] for pair in pairs}

    assert listed() == dict.fromkeys(names, key)
    bring_back(office, OTHER, SITE)
    office.world.run_for(5)
    assert listed().keys() == {"a", "b"}
