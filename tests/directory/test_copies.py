"""Changes reach every site's copy, whatever is down meanwhile."""

from contextlib import suppress

import pytest

from simulation.fleet.client import COMPUTE, IMAGE_ID
from simulation.fleet.fleet import PASSWORD
from skerry.directory import log
from skerry.directory.placement import home_of
from skerry.identity.bootstrap import bootstrap
from skerry.identity.tokens import NotYetCopied
from skerry.models.directory import Grant, KeyPair, Project, Revocation, User

V3 = "/identity/v3"
BOUND_S = 5.0


def name_homed_in(fleet, region, stem="p"):
    topology = fleet.operator.program.topology
    names = (f"{stem}{n}" for n in range(100))
    return next(name for name in names if home_of(topology, name).name == region)


def create_project(client, name):
    return (
        client.post(f"{V3}/projects", {"project": {"name": name}}).expect(201).json["project"]["id"]
    )


def holds(node, project_id):
    return node.program.homes.local.get(Project, project_id) is not None


def wait_until_held(fleet, sites, project_id, within_s=BOUND_S):
    nodes = [node for site in sites for node in fleet.nodes(site)]
    fleet.world.run_until(lambda: all(holds(node, project_id) for node in nodes), within_s)


def test_a_change_shows_at_once_at_the_node_that_took_it(fleet):
    for number, node in enumerate(fleet.nodes("site-002")):
        admin = fleet.admin.at(node)
        project_id = create_project(admin, f"p{number}")
        assert holds(node, project_id)
        admin.delete(f"{V3}/projects/{project_id}").expect(204)
        assert not holds(node, project_id)


def test_a_change_reaches_every_site_within_the_bound(wide):
    for region in wide.regions:
        wait_until_held(wide, wide.sites, create_project(wide.admin, name_homed_in(wide, region)))


def test_a_user_made_a_moment_ago_logs_in_anywhere(wide):
    fresh = wide.new_tenant("fresh")
    fresh.at("site-008").get(f"{COMPUTE}/flavors").expect(200)
    wide.anonymous.at("site-007").login("fresh", PASSWORD, "fresh")


def test_sites_follow_another_region_while_their_own_is_down(wide):
    for node in wide.nodes("region-02"):
        node.power_off()
    project_id = create_project(wide.admin, name_homed_in(wide, "region-01"))
    wait_until_held(wide, wide.sites, project_id)

    homed_there = {"project": {"name": name_homed_in(wide, "region-02")}}
    wide.world.run_for(10)
    wide.admin.post(f"{V3}/projects", homed_there).expect(503, 504)
    wide.anonymous.at("site-008").login("admin", PASSWORD, "admin").at("site-001").get(
        f"{V3}/projects"
    ).expect(200)


def test_changes_flow_on_when_the_site_of_a_regions_leader_is_cut(wide):
    cut = wide.leader("region-02").identity.site
    wide.cut(cut)
    project_id = create_project(wide.admin, name_homed_in(wide, "region-01"))
    wait_until_held(wide, [site for site in wide.sites if site != cut], project_id)
    wide.heal()
    wait_until_held(wide, [cut], project_id, within_s=10)


def test_a_change_outlives_its_home_once_any_other_region_has_it(make_fleet):
    fleet = make_fleet(sites=9, regions=3, replicas=1, hosts=1)
    fleet.cut("site-007", "site-008", "site-009")
    project_id = create_project(fleet.admin, name_homed_in(fleet, "region-01"))
    wait_until_held(fleet, ["region-02"], project_id)
    for node in fleet.nodes("region-01"):
        node.power_off()
    fleet.heal()
    wait_until_held(fleet, ["region-03", "site-009"], project_id, within_s=20)


def test_a_cut_site_knows_what_it_knew_even_after_a_restart(wide):
    wide.world.run_for(BOUND_S)
    wide.cut("site-004")
    for node in wide.nodes("site-004"):
        node.kill()
        node.start()
    wide.leader("site-004")
    there = wide.anonymous.at("site-004")
    tenant, admin = there.login("demo", PASSWORD, "demo"), there.login("admin", PASSWORD, "admin")
    assert tenant.get("/image/v2/images?name=linux").json["images"][0]["id"] == IMAGE_ID
    assert admin.get(f"{V3}/projects?name=demo").json["projects"][0]["id"] == tenant.project_id
    there.try_login("demo", "wrong", "demo").expect(401)


def test_a_cut_site_does_not_guess_except_that_a_name_is_no_id(wide):
    tiny = {"name": "m1.tiny", "vcpus": 1, "ram": 512, "disk": 1}
    wide.admin.post(f"{COMPUTE}/flavors", {"flavor": tiny}).expect(200)
    wide.world.run_for(BOUND_S)
    wide.cut("site-004")
    late_flavor = tiny | {"id": "gpu.large", "name": "late"}
    wide.admin.post(f"{COMPUTE}/flavors", {"flavor": late_flavor}).expect(200)
    late = wide.new_tenant("late")
    admin = wide.admin.at("site-004")
    admin.try_login("late", PASSWORD, "late").expect(503)
    admin.get(f"{V3}/projects/{late.project_id}").expect(503)
    admin.get(f"{V3}/users?name=late").expect(503)
    admin.get(f"/image/v2/images/{IMAGE_ID[:-1]}f").expect(503)
    admin.get(f"{COMPUTE}/flavors/77").expect(503)
    admin.get(f"{COMPUTE}/flavors/gpu.large").expect(503)
    for named in (f"{V3}/projects/demo", "/image/v2/images/linux", f"{COMPUTE}/flavors/m1.tiny"):
        admin.get(named).expect(404)
    wide.admin.get(f"/image/v2/images/{IMAGE_ID[:-1]}f").expect(404)


def test_a_long_backlog_arrives_whole_and_voids_no_token_on_the_way(wide, monkeypatch):
    monkeypatch.setattr(log, "MAX_BATCH_ENTRIES", 1)
    wide.cut("site-004")
    late = wide.new_tenant("late")
    doomed = [create_project(wide.admin, f"doomed{n}") for n in range(8)]
    for project_id in doomed[:4]:
        wide.admin.delete(f"{V3}/projects/{project_id}").expect(204)
    # This moves the user to the end of its log, far past the state that its token names.
    wide.admin.request("PATCH", f"{V3}/users/{late.user_id}", {"user": {"email": "a@b"}}).expect(
        200
    )
    wide.heal()

    node, reference = wide.leader("site-004").program, wide.leader("site-001").program

    def contents(program):
        rows = (row for kind in (User, Project) for row in program.homes.local.query(kind))
        return [(row.id, row.sequence) for row in rows]

    def has_arrived():
        with suppress(NotYetCopied):
            node.tokens.check(late.token)
        return contents(node) == contents(reference)

    wide.world.run_until(has_arrived, 20)
    assert node.tokens.check(late.token)


def test_deleting_a_user_removes_what_it_had_in_every_region(wide):
    gone = wide.new_tenant("gone")
    for region in wide.regions:
        project_id = create_project(wide.admin, name_homed_in(wide, region))
        wide.admin.put(f"{V3}/projects/{project_id}/users/{gone.user_id}/roles/reader").expect(204)
    gone.post(f"{COMPUTE}/os-keypairs", {"keypair": {"name": "k"}}).expect(201)
    wide.admin.delete(f"{V3}/users/{gone.user_id}").expect(204)
    wide.world.run_for(BOUND_S)
    local = wide.leader("site-008").program.homes.local
    assert [local.query(kind).where(user_id=gone.user_id).all() for kind in (Grant, KeyPair)] == [
        [],
        [],
    ]


@pytest.mark.parametrize("reset", [False, True])
def test_a_second_bootstrap_changes_the_password_only_if_asked(fleet, reset):
    fleet.operator.run(bootstrap(fleet.operator.program, "second", password_cost=1, reset=reset))
    fleet.world.run_for(BOUND_S)
    right, wrong = ("second", PASSWORD) if reset else (PASSWORD, "second")
    fleet.anonymous.try_login("admin", wrong, "admin").expect(401)
    assert fleet.anonymous.login("admin", right, "admin").user_id == fleet.admin.user_id


def test_a_deleted_users_revocations_go_and_its_tokens_stay_void(fleet):
    tenant = fleet.tenant
    tenant.delete(f"{V3}/auth/tokens", {"X-Subject-Token": tenant.token}).expect(204)
    nodes = [node for group in fleet.groups for node in fleet.nodes(group)]

    def revocations():
        return {node.program.homes.local.query(Revocation).count() for node in nodes}

    fleet.world.run_until(lambda: revocations() == {1}, BOUND_S)
    fleet.admin.delete(f"{V3}/users/{tenant.user_id}").expect(204)
    fleet.world.run_until(lambda: revocations() == {0}, BOUND_S)
    for site in fleet.sites:
        tenant.at(site).list().expect(401)
