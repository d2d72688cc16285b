from simulation.fleet.client import COMPUTE
from tests.images.owner import uploaded, wait_for_status
from tests.images.test_snapshots import snapshot


def test_old_clients_find_an_image_through_nova(fleet):
    body = {"name": "till", "min_ram": 256, "os_distro": "debian"}
    image_id = fleet.tenant.post("/image/v2/images", body).expect(201).json["id"]
    old = fleet.tenant.using("2.1")
    (found,) = old.get(f"{COMPUTE}/images/detail?name=till").expect(200).json["images"]
    assert (found["id"], found["status"], found["minRam"]) == (image_id, "ACTIVE", 256)
    assert found["metadata"] == {"os_distro": "debian"}
    assert old.get(f"{COMPUTE}/images/{image_id}").json["image"] == found
    for unmet in ("minRam=257", "status=saving", "changes-since=2999-01-01"):
        assert old.get(f"{COMPUTE}/images?name=till&{unmet}").json["images"] == []
    fleet.tenant.using("2.36").get(f"{COMPUTE}/images").expect(404)


def test_they_read_and_change_its_metadata(fleet):
    old, url = fleet.tenant.using("2.38"), f"{COMPUTE}/images/{uploaded(fleet.tenant)}/metadata"

    def change(method, path="", body=None, status=200):
        old.request(method, url + path, body).expect(status)
        return old.get(url).expect(200).json["metadata"]

    assert change("PUT", body={"metadata": {"a": "1", "b": "2"}}) == {"a": "1", "b": "2"}
    assert change("POST", body={"metadata": {"a": "3"}}) == {"a": "3", "b": "2"}
    assert change("PUT", "/b", {"meta": {"b": "4"}}) == {"a": "3", "b": "4"}
    assert old.get(f"{url}/b").json == {"meta": {"b": "4"}}
    assert change("DELETE", "/a", status=204) == {"b": "4"}
    assert change("PUT", body={"metadata": {"c": "5"}}) == {"c": "5"}


def test_they_filter_images_by_their_server_and_type(fleet):
    tenant, server_id = fleet.tenant, fleet.tenant.boot()
    plain, baked = uploaded(tenant), snapshot(tenant, server_id).expect(202).json["image_id"]
    wait_for_status(tenant, baked, "active")
    for path in ("images", "images/detail"):

        def found(query, path=path):
            reply = tenant.using("2.1").get(f"{COMPUTE}/{path}?{query}").expect(200)
            return {image["id"] for image in reply.json["images"]}

        link = f"http://skerry.test{COMPUTE}/servers/{server_id}"
        for query in (f"server={server_id}", f"server={link}", "type=snapshot", "name=baked"):
            assert found(query) == {baked}
        assert found("status=ACTIVE") & found("changes-since=2020-01-01") >= {plain, baked}
        assert len(found("limit=1")) == 1
