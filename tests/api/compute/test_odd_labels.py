"""Stock clients put a metadata key or a tag into the path unescaped."""

from urllib.parse import quote

import pytest

from simulation.fleet.client import COMPUTE, flavor_id
from simulation.fleet.sets import begin_new_set, template
from simulation.fleet.volumes import VOLUME, Cinder
from skerry.models import labels
from tests.compute.sets.owner import OwnedSet
from tests.networks.neutron import Neutron, path_of

SDK = {"user-agent": "openstacksdk/4.0.0 keystoneauth1/5.8.0"}


@pytest.mark.parametrize("key", ["k8s.io/role", "https://example.com/a/b"])
def test_a_key_with_slashes_is_set_read_and_removed(fleet, key):
    tenant = fleet.tenant
    path = f"{COMPUTE}/servers/{tenant.boot(2)}/metadata"
    tenant.put(f"{path}/{key}", {"meta": {key: "web"}}).expect(200)
    assert tenant.get(f"{path}/{key}").json == {"meta": {key: "web"}}
    tenant.delete(f"{path}/{key}").expect(204)
    assert tenant.get(path).json == {"metadata": {}}


@pytest.mark.parametrize("kind", ["metadata", "tags"])
def test_a_name_that_its_client_cuts_short_removes_no_other(fleet, kind):
    tenant = fleet.tenant
    path = f"{COMPUTE}/servers/{tenant.boot(2)}/{kind}"
    for odd in "c#", "c?", "%63":
        both = {"c": "1", odd: "2"}
        tenant.put(path, {kind: both if kind == "metadata" else list(both)}).expect(200)
        tenant.request("DELETE", f"{path}/c", None, SDK).expect(400)
        tenant.request("DELETE", f"{path}/{quote(odd)}", None, SDK).expect(204)
        assert list(tenant.get(path).json[kind]) == ["c"]
        tenant.request("DELETE", f"{path}/c", None, SDK).expect(204)


def test_nor_does_a_volumes_key(fleet):
    volume_id = Cinder(fleet.tenant).make(metadata={"c": "1", "c#": "2"})
    for key, status in ("c", 400), ("c%23", 200), ("c", 200):
        path = f"{VOLUME}/volumes/{volume_id}/metadata/{key}"
        fleet.tenant.request("DELETE", path, None, SDK).expect(status)


def path_of_one(kind, admin):
    if kind == "image":
        return f"/image/v2/images/{admin.post('/image/v2/images', {'name': 'new'}).json['id']}"
    if kind == "project":
        return f"/identity/v3/projects/{admin.project_id}"
    return path_of(kind, Neutron(admin).make(kind, name="new"))


@pytest.mark.parametrize("kind", ["image", "project", "network", "security_group"])
def test_nor_does_a_tag_of_another_resource(fleet, kind):
    admin = fleet.admin
    path = path_of_one(kind, admin)
    for tag in "c", "c%23":
        admin.put(f"{path}/tags/{tag}").expect(204 if kind == "image" else 201)
    admin.request("DELETE", f"{path}/tags/c", None, SDK).expect(400)
    admin.request("DELETE", f"{path}/tags/c%23", None, SDK).expect(204)
    shown = admin.get(path).json
    assert shown.get(kind, shown)["tags"] == ["c"]
    admin.request("DELETE", f"{path}/tags/c", None, SDK).expect(204)


@pytest.mark.parametrize("kind", ["server", "image", "project", "network"])
def test_a_tag_that_its_client_drops_from_the_path_removes_nothing_else(fleet, kind):
    """Removing `#x` arrives as the first of these, and `..` as the second."""
    admin = fleet.admin
    path = f"{COMPUTE}/servers/{admin.boot(2)}" if kind == "server" else path_of_one(kind, admin)
    admin.put(f"{path}/tags/c").expect(204 if kind == "image" else 201)
    admin.request("DELETE", f"{path}/tags/", None, SDK).expect(404 if kind == "image" else 400)
    admin.request("DELETE", f"{path}/", None, SDK).expect(400)
    shown = admin.get(path).expect(200).json
    assert shown.get(kind, shown)["tags"] == ["c"]
    admin.delete(f"{path}/tags/c/").expect(204)


@pytest.mark.parametrize("odd", ["c#", "/c", "./c"])
@pytest.mark.parametrize("kind", ["metadata", "extra_specs"])
def test_nor_does_a_key_that_its_client_tidies(fleet, kind, odd):
    admin = fleet.admin
    if kind == "metadata":
        path = f"{COMPUTE}/servers/{admin.boot(2)}/metadata"
    else:
        flavor = {"flavor": {"name": "new", "vcpus": 1, "ram": 512, "disk": 1}}
        made = admin.post(f"{COMPUTE}/flavors", flavor).json["flavor"]["id"]
        path = f"{COMPUTE}/flavors/{made}/os-extra_specs"
    admin.post(path, {kind: {"c": "1", odd: "2"}}).expect(200)
    admin.request("DELETE", f"{path}/c", None, SDK).expect(400)
    admin.request("DELETE", f"{path}/{quote(odd, safe='')}", None, SDK).expect(200, 204)
    assert admin.get(path).json == {kind: {"c": "1"}}


@pytest.mark.parametrize("odd", ["../../ID", "/../tags", "a/../../../ID#x", "%2e%2E/.%2e/ID"])
def test_no_name_is_stored_whose_removal_would_delete_something_else(fleet, odd):
    admin, metadata = fleet.admin, {"metadata": {odd: "1"}}
    server_id, image = admin.boot(2), path_of_one("image", admin)
    for refusal in (
        admin.launch(**metadata),
        admin.put(f"{COMPUTE}/servers/{server_id}/metadata", metadata),
        admin.post(f"{COMPUTE}/servers/{server_id}/metadata", metadata),
        admin.act(server_id, "rebuild", {"imageRef": image.rpartition("/")[2], **metadata}),
        admin.act(server_id, "createImage", {"name": "a", **metadata}),
        begin_new_set(admin, server=template(**metadata)).result(),
        admin.post(f"{COMPUTE}/flavors/{flavor_id(2)}/os-extra_specs", {"extra_specs": {odd: "1"}}),
        admin.post("/image/v2/images", {"tags": [odd]}),
        admin.post("/image/v2/images", {odd: "1"}),
        admin.put(f"{image}/tags/{quote(odd, safe='')}"),
        admin.put(f"{path_of_one('network', admin)}/tags", {"tags": [odd]}),
    ):
        assert b"lead out of its path" in refusal.expect(400).body


def stored_by_an_older_release(fleet, monkeypatch, key):
    with monkeypatch.context() as older:
        older.setattr(labels, "leads_out", lambda _: False)
        return f"{COMPUTE}/servers/{fleet.tenant.boot(metadata={key: '1'})}/metadata"


def test_such_a_name_that_is_stored_already_stays_until_it_is_removed(fleet, monkeypatch):
    path = stored_by_an_older_release(fleet, monkeypatch, odd := "../../ID")
    kept = {"..": "1", "a/../b": "2", "x..y/z": "3"}
    fleet.tenant.put(path, {"metadata": kept | {odd: "4"}}).expect(200)
    fleet.tenant.request("DELETE", f"{path}/{quote(odd, safe='')}", None, SDK).expect(204)
    assert fleet.tenant.get(path).json == {"metadata": kept}


ODD, SAFE = "../../ID", ".._.._ID"


def test_a_new_leader_renames_such_names_from_an_older_release(fleet, monkeypatch):
    admin, keys, tags = fleet.admin, {ODD: "1", SAFE: "2"}, [ODD, "a/b"]
    neutron, specs = Neutron(admin), f"{COMPUTE}/flavors/{flavor_id(2)}/os-extra_specs"
    with monkeypatch.context() as older:
        older.setattr(labels, "leads_out", lambda _: False)
        image = admin.post("/image/v2/images", {"tags": tags, **keys}).expect(201).json["id"]
        admin.post(specs, {"extra_specs": keys}).expect(200)
        neutron.router(network := neutron.network())
        port = neutron.make("port", network_id=network["id"])
        server_id = admin.boot(metadata=keys, imageRef=image, networks=[{"port": port["id"]}])
        floating = neutron.floating(port_id=port["id"]).expect(201).json["floatingip"]
        items = {"network": network, "port": port, "floatingip": floating}
        for kind, item in items.items():
            admin.put(f"{path_of(kind, item)}/tags", {"tags": tags}).expect(200)
        owned = OwnedSet(admin, sites=["site-001"], server=template(metadata=keys)).whole()
    members = {row["id"] for row in admin.list().json["servers"]}
    for group in (*fleet.sites, *fleet.regions):
        (leader := fleet.leader(group)).kill()
        leader.start()
    fleet.world.run_for(20)

    keys, tags = {f"{SAFE}_2": "1", SAFE: "2"}, [SAFE, "a/b"]
    assert admin.get(specs).json["extra_specs"] == keys
    shown = admin.get(f"/image/v2/images/{image}").json
    assert shown["tags"] == tags and keys.items() <= shown.items() and ODD not in shown
    assert [neutron.show(kind, item)["tags"] for kind, item in items.items()] == [tags] * 3
    assert {row["id"] for row in admin.list().json["servers"]} == members
    admin.destroy(min(members - {server_id})).expect(204)
    fleet.world.run_for(60)
    owned.whole()
    assert [row["metadata"] for row in admin.list().json["servers"]] == [keys] * len(members)


def test_a_keyed_launch_with_such_a_name_gets_its_first_answer_again(fleet, monkeypatch):
    def launch():
        return fleet.tenant.launch(site="site-001", key="deploy", metadata={ODD: "1"}).expect(202)

    with monkeypatch.context() as older:
        older.setattr(labels, "leads_out", lambda _: False)
        first = launch()
    assert launch().id == first.id
