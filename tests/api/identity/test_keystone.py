from dataclasses import replace

import pytest

from simulation.fleet import Fleet, Layout
from simulation.fleet.fleet import PASSWORD
from simulation.world import World

V3 = "/identity/v3"
TOKENS = f"{V3}/auth/tokens"


@pytest.fixture(scope="module")
def cloud():
    with World(seed=1) as world:
        yield Fleet(world, Layout(replicas=1, hosts=1)).start()


def sign_in(client, method, section, scope=None):
    auth = {"identity": {"methods": [method], method: section}}
    return client.post(TOKENS, {"auth": auth | ({"scope": scope} if scope else {})})


def holder(client, reply):
    return replace(client, token=reply.expect(201).headers["x-subject-token"])


def make_credential(client, **fields):
    path = f"{V3}/users/{client.user_id}/application_credentials"
    return client.post(path, {"application_credential": fields})


def use_credential(client, made):
    credential = made.expect(201).json["application_credential"]
    return sign_in(client, "application_credential", {k: credential[k] for k in ("id", "secret")})


def test_the_catalog_points_at_the_endpoint_that_issued_the_token(cloud):
    token = cloud.anonymous.at("site-002").try_login("demo", PASSWORD, "demo").json["token"]
    assert [s["type"] for s in token["catalog"]] == [
        "identity",
        "compute",
        "image",
        "network",
        "block-storage",
        "volumev3",
        "placement",
    ]
    assert all("site-002" in e["url"] for s in token["catalog"] for e in s["endpoints"])
    assert [role["name"] for role in token["roles"]] == ["member", "reader"]


def test_a_wrong_password_and_an_unknown_user_look_alike(cloud):
    wrong = cloud.anonymous.try_login("demo", "wrong", "demo").expect(401)
    assert cloud.anonymous.try_login("nobody", "wrong", "demo").body == wrong.body
    cloud.anonymous.try_login("demo", PASSWORD, "admin").expect(401)


@pytest.mark.parametrize("name", ["demo", "admin"])
def test_an_unscoped_token_can_be_scoped_and_takes_its_children_with_it(cloud, name):
    user = {"user": {"name": name, "password": PASSWORD}}
    unscoped = holder(cloud.anonymous, sign_in(cloud.anonymous, "password", user))
    unscoped.get("/compute/v2.1/flavors").expect(403)
    (project,) = unscoped.get(f"{V3}/auth/projects").json["projects"]
    reply = sign_in(unscoped, "token", {"id": unscoped.token}, {"project": {"id": project["id"]}})
    scoped = holder(unscoped, reply)
    scoped.at("site-003").get(f"{V3}/users").expect(200 if name == "admin" else 403)

    unscoped.delete(TOKENS, {"X-Subject-Token": unscoped.token}).expect(204)
    scoped.get("/compute/v2.1/flavors").expect(401)
    cloud.admin.get(TOKENS, {"X-Subject-Token": scoped.token}).expect(404)


def test_a_tenant_can_neither_see_nor_revoke_another_users_token(cloud):
    for method in ("GET", "DELETE"):
        cloud.tenant.request(method, TOKENS, None, {"X-Subject-Token": cloud.admin.token}).expect(
            403
        )
    shown = cloud.admin.get(TOKENS, {"X-Subject-Token": cloud.tenant.token}).expect(200)
    assert shown.json["token"]["user"]["name"] == "demo"


def test_a_password_change_needs_the_original(cloud):
    user = cloud.new_tenant("changer")
    path = f"{V3}/users/{user.user_id}/password"
    cloud.anonymous.post(path, {"user": {"original_password": "x", "password": "ny"}}).expect(401)
    cloud.anonymous.post(path, {"user": {"original_password": PASSWORD, "password": "ny"}}).expect(
        204
    )
    cloud.anonymous.try_login("changer", PASSWORD, "changer").expect(401)
    cloud.anonymous.login("changer", "ny", "changer")


def test_an_application_credential_has_only_its_role_and_dies_with_its_tokens(cloud):
    user = cloud.new_tenant("robot")
    made = make_credential(user, name="read-only", roles=[{"name": "reader"}])
    robot = holder(user, use_credential(user, made))
    robot.list().expect(200)
    robot.launch().expect(403)
    make_credential(robot, name="child").expect(403)
    sign_in(robot, "token", {"id": robot.token}, {"project": {"name": "robot"}}).expect(401)
    make_credential(user, name="read-only").expect(409)
    make_credential(user, name="greedy", roles=[{"name": "admin"}]).expect(400)

    path = f"{V3}/users/{user.user_id}/application_credentials"
    (listed,) = user.get(path).json["application_credentials"]
    assert "secret" not in listed
    cloud.tenant.get(path).expect(403)
    user.delete(f"{path}/{listed['id']}").expect(204)
    robot.list().expect(401)
    use_credential(user, made).expect(401)


@pytest.mark.parametrize("named", [[], ["member"], ["reader"], ["member", "reader"]])
def test_an_application_credential_shows_the_roles_that_it_was_made_with(cloud, named):
    user = cloud.new_tenant(f"names-{'-'.join(named)}")
    made = make_credential(user, name="robot", roles=[{"name": role} for role in named])
    (listed,) = user.get(f"{V3}/users/{user.user_id}/application_credentials").json[
        "application_credentials"
    ]
    for view in (made.json["application_credential"], listed):
        assert [role["name"] for role in view["roles"]] == (named or ["member", "reader"])


def test_a_refusal_that_openstacksdk_would_not_read_sends_it_nowhere(cloud):
    sdk, user = {"User-Agent": "openstacksdk/4.27.0 keystoneauth1/5"}, cloud.new_tenant("unread")
    roles = f"{V3}/projects/{user.project_id}/users/{user.user_id}/roles"
    user.delete(f"{roles}/member").expect(403)
    refusal = user.delete(f"{roles}/member", sdk).expect(303)
    assert refusal.headers["location"] == "skerry:403+This+request+needs+the+admin+role."
    cloud.admin.delete(f"{roles}/member".replace(user.user_id, "mistyped"), sdk).expect(303)
    cloud.anonymous.delete(f"{roles}/member", sdk).expect(401)
    cloud.admin.delete(f"{roles}/member", sdk).expect(204)
    cloud.admin.delete(f"{roles}/member", sdk).expect(404)


def test_an_admins_application_credential_works_at_every_site_until_it_expires(cloud):
    made = make_credential(cloud.admin, name="ops", expires_at="2100-01-01T00:00:00")
    robot = holder(cloud.admin, use_credential(cloud.anonymous, made))
    robot.at("site-003").get(f"{V3}/users").expect(200)
    make_credential(cloud.admin, name="past", expires_at="2001-01-01T00:00:00Z").expect(400)

    late = cloud.endpoint("site-002")
    late.wall_skew_s = 200 * 365 * 86400
    use_credential(cloud.anonymous.at(late), made).expect(401)
    late.wall_skew_s = 0


def test_nobody_is_made_a_manager_until_the_upgrade_has_ended(cloud, monkeypatch):
    user, admin = cloud.new_tenant("managing"), cloud.admin
    path = f"{V3}/projects/{user.project_id}/users/{user.user_id}/roles/manager"
    with monkeypatch.context() as upgrading:
        upgrading.setattr("skerry.directory.rules.fleet_uses", lambda *_: False)
        admin.request("PUT", path).expect(503)
        for named in ["manager"], ["admin", "manager"]:
            make_credential(admin, name="m", roles=[{"name": role} for role in named]).expect(503)
        make_credential(admin, name="with all roles").expect(201)
    admin.request("PUT", path).expect(204)


def test_roles_granted_at_once_from_three_sites_all_hold(cloud):
    user = cloud.new_tenant("busy", role="reader")
    path = f"{V3}/projects/{cloud.tenant.project_id}/users/{user.user_id}/roles"
    roles = ["admin", "member", "reader"]
    racing = [
        cloud.admin.at(site).begin("PUT", f"{path}/{role}")
        for site, role in zip(cloud.sites, roles, strict=True)
    ]
    assert [race.result().status for race in racing] == [204] * 3
    cloud.world.run_for(5)
    assert [role["name"] for role in cloud.admin.get(path).json["roles"]] == roles
    cloud.admin.delete(f"{path}/admin").expect(204)
    cloud.admin.request("HEAD", f"{path}/admin").expect(404)
    listed = cloud.admin.get(f"{V3}/role_assignments?user.id={user.user_id}&include_names=True")
    assert sorted(
        (row["scope"]["project"]["name"], row["role"]["name"])
        for row in listed.json["role_assignments"]
    ) == [("busy", "reader"), ("demo", "member"), ("demo", "reader")]


def test_names_in_any_script_come_back_as_they_were_sent(cloud):
    name = "Ærø 東京 \u0000 🪨"
    project = cloud.admin.post(f"{V3}/projects", {"project": {"name": name, "tags": [name]}})
    shown = cloud.admin.at("site-003").get(f"{V3}/projects/{project.json['project']['id']}")
    assert (shown.json["project"]["name"], shown.json["project"]["tags"]) == (name, [name])


@pytest.mark.parametrize(
    ("path", "body", "status", "cause"),
    [
        ("projects", {"project": {}}, 400, "name"),
        ("projects", {"project": {"name": " "}}, 400, "blank"),
        ("projects", {"project": {"name": "x" * 256}}, 400, "255"),
        ("projects", {"project": {"name": "x", "parent_id": "y"}}, 400, "nest"),
        ("projects", {"project": {"name": "x", "domain_id": "other"}}, 400, "domain_id"),
        ("projects", {"project": {"name": "x", "options": {"immutable": True}}}, 400, "options"),
        ("projects", {"project": {"name": "demo"}}, 409, "already exists"),
        ("users", {"user": {"name": "x", "password": ""}}, 400, "password"),
        ("users", {"user": {"name": "x", "federated": []}}, 400, "federated"),
        ("roles", {"role": {"name": "member"}}, 409, "already exists"),
        ("roles", {"role": {"name": "owner"}}, 403, "fixed"),
        ("domains", {"domain": {"name": "x"}}, 403, "fixed"),
        ("groups", {"group": {"name": "x"}}, 400, "does not support"),
        ("auth/tokens", {"auth": {"identity": {"methods": ["totp"]}}}, 400, "one method"),
        ("auth/tokens", b"{", 400, "body"),
    ],
)
def test_what_is_wrong_or_unsupported_is_refused_with_its_cause(cloud, path, body, status, cause):
    assert cause in cloud.admin.post(f"{V3}/{path}", body).expect(status).json["error"]["message"]


@pytest.mark.parametrize("kind", ["users", "projects"])
def test_a_tenant_finds_its_own_account_by_name_and_no_other(cloud, kind):
    assert len(cloud.tenant.get(f"{V3}/{kind}?name=demo").expect(200).json[kind]) == 1
    for query in ("", "name=admin", "name=nobody"):
        cloud.tenant.get(f"{V3}/{kind}?{query}").expect(403)


def test_openstacksdk_cannot_take_a_refused_check_of_a_role_for_its_absence(cloud):
    sdk, user = {"User-Agent": "openstacksdk/4.27.0 keystoneauth1/5"}, cloud.new_tenant("checked")
    roles = f"{V3}/projects/{user.project_id}/users/{user.user_id}/roles"
    cloud.tenant.request("HEAD", f"{roles}/member").expect(403)
    cloud.tenant.request("HEAD", f"{roles}/member", headers=sdk).expect(303)
    cloud.admin.request("HEAD", f"{roles}/member", headers=sdk).expect(204)
    cloud.admin.request("HEAD", f"{roles}/admin", headers=sdk).expect(404)
