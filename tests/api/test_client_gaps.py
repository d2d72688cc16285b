"""Open bugs that clients meet. Each reason names its entry in the journal."""

from simulation.fleet.client import COMPUTE
from simulation.fleet.images import IMAGES
from skerry.api.messages import Request
from skerry.api.streams import Inflow
from tests.images.owner import new_image, show, uploaded
from tests.networks.neutron import Neutron, in_groups

NODE = "site-001/node-1"
SDK = {"user-agent": "openstacksdk/4.27.0"}


def test_a_paused_nodes_worker_makes_the_sdk_fail_to_remove_a_role(make_fleet):
    fleet = make_fleet(sites=1, workers=1)
    (worker,), tenant = fleet.workers(fleet[NODE]), fleet.tenant
    role = f"/identity/v3/projects/{tenant.project_id}/users/{tenant.user_id}/roles/member"
    fleet[NODE].pause()
    status = fleet.admin.through(worker).delete(role, SDK).status
    fleet[NODE].resume()
    assert status == 303


def test_a_refused_upload_makes_the_sdk_fail(fleet):
    tenant, quota = fleet.tenant.at(NODE), f"/fleet/v1/quotas/{fleet.tenant.project_id}/images"
    file = f"{IMAGES}/{new_image(tenant)}/file"
    fleet.admin.at(NODE).put(quota, {"images": {"limit_mb": 0}}).expect(200)
    reply = tenant.put(file, bytes(5000), SDK | {"content-type": "application/octet-stream"})
    assert reply.status == 303


def test_a_refused_download_or_import_makes_the_sdk_fail(fleet):
    tenant, image = fleet.tenant.at(NODE), f"{IMAGES}/{uploaded(fleet.tenant, b'data')}"
    tenant.post(f"{image}/actions/deactivate", None).expect(204)
    tenant.get(f"{image}/file").expect(403)
    tenant.request("GET", f"{image}/file", None, SDK).expect(303)
    tenant.request("POST", f"{image}/import", {}, SDK).expect(303)


def test_a_deleted_user_cannot_finish_its_upload(fleet):
    tenant, node, inflow = fleet.tenant.at(NODE), fleet[NODE], Inflow()
    image_id, headers = new_image(tenant), {"x-auth-token": tenant.token}

    async def begin():
        inflow.put(bytes(1 << 20))
        request = Request("PUT", f"{IMAGES}/{image_id}/file", "", headers, inflow=inflow)
        node.program.api.handle(request, lambda _: None)

    async def finish():
        inflow.put(b"late")
        inflow.end()

    node.run(begin())
    fleet.world.run_for(3)
    fleet.admin.delete(f"/identity/v3/users/{tenant.user_id}").expect(204)
    fleet.world.run_for(15)
    tenant.get(f"{COMPUTE}/servers").expect(401)
    node.run(finish())
    fleet.world.run_for(20)
    assert show(fleet.admin, image_id)["status"] != "active"


def test_a_cut_sites_worker_refuses_a_group_whose_rules_it_lacks(make_fleet):
    fleet, site = make_fleet(sites=4, workers=1), "site-004"
    node = fleet[f"{site}/node-1"]
    Neutron(fleet.tenant).make("security_group", name="web")
    tenant = fleet.tenant.through(node)
    tenant.destroy(tenant.boot(2, site)).expect(204)
    fleet.world.run_for(5)
    fleet.cut(site)
    fleet.world.run_for(20)
    processes = node, *fleet.workers(node)
    replies = [tenant.through(each).launch(site=site, **in_groups("web")) for each in processes]
    assert [reply.status for reply in replies] == [503, 503]
