from simulation.fleet.client import COMPUTE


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
