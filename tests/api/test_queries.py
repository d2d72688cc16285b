"""A query parameter has an effect or is refused."""

from simulation.fleet.client import COMPUTE, IMAGE_ID


def test_a_read_of_one_resource_refuses_an_unknown_parameter(fleet):
    admin, server = fleet.admin, f"{COMPUTE}/servers/{fleet.tenant.boot()}"
    (network, *_) = admin.get("/network/v2.0/networks").json["networks"]
    for path in (
        server,
        f"{server}/metadata",
        f"{COMPUTE}/flavors/c1",
        f"{COMPUTE}/os-quota-sets/{admin.project_id}/detail",
        f"{COMPUTE}/os-availability-zone",
        f"/identity/v3/projects/{admin.project_id}",
        f"/identity/v3/users/{admin.user_id}",
        "/identity/v3/roles/member",
        f"/image/v2/images/{IMAGE_ID}",
        f"/network/v2.0/networks/{network['id']}",
    ):
        admin.get(path).expect(200)
        assert b"colour" in admin.get(f"{path}?colour=red").expect(400).body


def test_a_change_with_an_unknown_parameter_does_nothing(fleet):
    server_id = fleet.tenant.boot()
    fleet.tenant.delete(f"{COMPUTE}/servers/{server_id}?dry_run=true").expect(400)
    assert fleet.tenant.show(server_id).server["OS-EXT-STS:task_state"] is None
    for path in (f"/identity/v3/users/{fleet.tenant.user_id}", f"/image/v2/images/{IMAGE_ID}"):
        fleet.admin.delete(f"{path}?dry_run=true").expect(400)
        fleet.admin.get(path).expect(200)


def test_what_a_client_repeats_from_its_search_is_accepted_if_it_holds(fleet):
    admin, user = fleet.admin, f"/identity/v3/users/{fleet.tenant.user_id}"
    admin.get(f"{COMPUTE}/servers/{fleet.tenant.boot()}?all_projects=True").expect(200)
    admin.get(f"{user}?domain_id=default").expect(200)
    admin.get(f"{user}?domain_id=None").expect(200)
    admin.get(f"{user}?domain_id=other").expect(400)
