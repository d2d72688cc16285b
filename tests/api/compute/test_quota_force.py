from simulation.fleet.client import COMPUTE


def cores_limit(fleet):
    reply = fleet.admin.get(f"{COMPUTE}/os-quota-sets/{fleet.tenant.project_id}")
    return reply.expect(200).json["quota_set"]["cores"]


def test_without_force_a_limit_cannot_go_below_what_is_used(fleet):
    admin, project_id = fleet.admin, fleet.tenant.project_id
    fleet.tenant.boot(4, "site-002")
    before = cores_limit(fleet)
    admin.set_limits(project_id, cores=3, instances=9, force=False).expect(400)
    assert cores_limit(fleet) == before
    admin.set_limits(project_id, cores=4, ram=-1, force=False).expect(200)
    admin.set_limits(project_id, cores=2, force=True).expect(200)
    admin.set_limits(project_id, cores=3, force=False).expect(400)


def test_without_force_a_limit_is_not_lowered_past_use_that_cannot_be_counted(fleet):
    admin, project_id = fleet.admin, fleet.tenant.project_id
    admin.set_limits(project_id, cores=100).expect(200)
    fleet.tenant.boot(4, "site-003")
    fleet.cut("site-003")
    admin.set_limits(project_id, cores=50, force=False).expect(503)
    admin.set_limits(project_id, cores=200, force=False).expect(200)
    assert cores_limit(fleet) == 200
