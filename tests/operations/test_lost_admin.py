"""The operator's directory can always make an admin."""

import pytest

from skerry.lab.client import Client

USERS = "/identity/v3/users"

pytestmark = pytest.mark.slow


def test_each_way_to_lose_the_only_admin_has_a_way_back(make_desk):
    desk = make_desk(sites=1, hosts=1)
    admin = desk.fleet.admin
    anonymous = Client(admin.url, admin.cacert)

    def make_admin(*name):
        made = desk.run("fleet", "admin", "--yes", *name)
        with open(made["password_file"]) as file:
            account = made["user"], file.read().strip(), made["project"]
        return anonymous.log_in(*account)

    for method, path, body in (
        ("DELETE", "/identity/v3/projects/{project}/users/{user}/roles/admin", None),
        ("PATCH", USERS + "/{user}", {"user": {"enabled": False}}),
        ("PATCH", USERS + "/{user}", {"user": {"password": "forgotten"}}),
        ("PATCH", "/identity/v3/projects/{project}", {"project": {"enabled": False}}),
        ("DELETE", "/identity/v3/projects/{project}", None),
        ("DELETE", USERS + "/{user}", None),
    ):
        user_id = admin.get(f"{USERS}?name=admin").expect(200).json["users"][0]["id"]
        path = path.format(project=admin.project_id, user=user_id)
        admin.send(method, path, body).expect(200, 204)
        admin.get(USERS).expect(401)
        admin = make_admin()
    make_admin("second").get(USERS).expect(200)
    admin.get(USERS).expect(200)
    assert "--yes" in desk.refusal("fleet", "admin")
    assert "printable" in desk.refusal("fleet", "admin", "--yes", "../elsewhere")
