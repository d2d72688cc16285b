"""What a set may say, and who stands behind it."""

import base64

import pytest

from simulation.fleet import PASSWORD
from simulation.fleet.client import COMPUTE
from simulation.fleet.sets import SETS, begin_new_set, template
from skerry.compute.sets.tidying import LOOK_EVERY_S
from skerry.directory import set_rules
from skerry.models.server_sets import ServerSet
from skerry.models.servers import GuestSetup
from tests.api.things import PUBLIC_KEY
from tests.compute.sets.owner import FIRST, OwnedSet

IDENTITY = "/identity/v3"
BAD = [
    ({"per_site": 101}, "per_site"),
    ({"per_site": -1}, "per_site"),
    ({"max_unavailable": 0}, "max_unavailable"),
    ({"name": "a" * 101}, "name"),
    ({"sites": ["nowhere"]}, "nowhere"),
    ({"sites": ["region-01"]}, "region-01"),
    ({"sites": [FIRST, FIRST]}, "twice"),
    ({"sites": list(map(str, range(1001)))}, "1000"),
    ({"server": template(flavorRef="none")}, "Flavor none"),
    ({"server": template(imageRef="none")}, "Image none"),
    ({"server": template(key_name="none")}, "none could not"),
    ({"server": template(security_groups=[{"name": "none"}])}, "group none"),
    ({"server": template(user_data="not base64!")}, "base64"),
    ({"server": template(user_data="A" * 40_000)}, "32 KiB"),
    ({"server": template(tags=list(map(str, range(51))))}, "50 tags"),
    ({"server": template(networks=[{"uuid": "a"}])}, "networks"),
    ({"server": template(adminPass="secret")}, "adminPass"),
]


def test_a_bad_set_is_refused_with_its_cause_and_changes_nothing(site):
    web = OwnedSet(site.tenant, name="first", per_site=0)
    before = site.tenant.get(SETS).json
    for fields, cause in BAD:
        assert cause.encode() in begin_new_set(site.tenant, **fields).result().expect(400).body
        assert cause.encode() in web.change(400, **fields).body
    site.tenant.post(SETS, {"server_set": {"name": "bare"}}).expect(400)
    assert web.id.encode() in begin_new_set(site.tenant, name="first").result().expect(409).body
    assert site.tenant.get(SETS).json == before


def test_a_project_has_only_so_many_sets_and_deleted_ones(site, monkeypatch):
    monkeypatch.setattr(set_rules, "MAX_SETS_PER_PROJECT", 1)
    monkeypatch.setattr(set_rules, "MAX_DELETED_KEPT", 2)
    ids = []
    for _ in range(4):
        ids.append((web := OwnedSet(site.tenant)).id)
        begin_new_set(site.tenant, name="more").result().expect(403)
        site.tenant.delete(web.url).expect(204)
        web.change(404)
    site.world.run_for(LOOK_EVERY_S + 5)
    assert {each.id for each in site.store.query(ServerSet)} == set(ids[2:])
    assert site.tenant.get(SETS).json == {"server_sets": []}


def test_members_get_the_templates_key_user_data_and_security_groups(site):
    tenant, user_data = site.tenant, base64.b64encode(b"#!/bin/sh").decode()
    pair = {"keypair": {"name": "mine", "public_key": PUBLIC_KEY}}
    tenant.post(f"{COMPUTE}/os-keypairs", pair).expect(201)
    tenant.post("/network/v2.0/security-groups", {"security_group": {"name": "www"}}).expect(201)
    server = template(key_name="mine", user_data=user_data, security_groups=[{"name": "www"}])
    web = OwnedSet(tenant, per_site=1, server=server).whole()
    tenant.delete(f"{COMPUTE}/os-keypairs/mine").expect(204)
    web.change(per_site=2)
    for server_id in web.whole().ids():
        setup = site.store.get(GuestSetup, server_id)
        assert (setup.public_key, setup.user_data) == (PUBLIC_KEY, user_data)
        assert tenant.show(server_id).server["security_groups"] == [{"name": "www"}]
    assert "user_data" in web.show()["server"]
    assert b"user_data" not in colleague(site, "reader").get(web.url).expect(200).body


def colleague(site, role):
    made = site.admin.post(f"{IDENTITY}/users", {"user": {"name": role, "password": PASSWORD}})
    user_id = made.expect(201).json["user"]["id"]
    url = f"{IDENTITY}/projects/{site.tenant.project_id}/users/{user_id}/roles/{role}"
    site.admin.put(url).expect(204)
    return site.fleet.anonymous.login(role, PASSWORD, "demo")


@pytest.mark.parametrize(
    ("method", "path", "body"),
    [
        ("DELETE", "/users/{0.user_id}", None),
        ("PATCH", "/users/{0.user_id}", {"user": {"enabled": False}}),
        ("DELETE", "/projects/{0.project_id}/users/{0.user_id}/roles/member", None),
    ],
)
def test_a_set_launches_nothing_for_a_user_who_has_lost_access(site, method, path, body):
    web, heir = OwnedSet(site.tenant).whole(), colleague(site, "member")
    site.admin.request(method, IDENTITY + path.format(site.tenant), body).expect(200, 204)
    deleted, kept = web.ids()
    heir.destroy(deleted).expect(204)
    site.world.run_for(30)
    web.client = heir
    assert web.ids() == {kept} and "takes it over" in web.show()["paused"]
    web.change()
    assert web.whole().members()[-1].user_id == heir.user_id


def test_a_deleted_project_loses_its_sets_and_keeps_its_servers_as_any_does(site):
    web = OwnedSet(site.tenant).whole()
    site.admin.delete(f"{IDENTITY}/projects/{site.tenant.project_id}").expect(204)
    deleted, kept = web.ids()
    site.admin.destroy(deleted).expect(204)
    site.world.run_for(30)
    site.admin.get(web.url).expect(404)
    assert web.ids() == {kept} and [found.kind for found in site.findings()] == ["lost_set"]
