"""Access that has ended does not come back, whichever way a login races the change."""

from itertools import count

import pytest

from simulation.fleet import COMPUTE
from simulation.fleet.fleet import PASSWORD
from skerry.directory import log
from skerry.directory.claims import MAX_BETWEEN
from skerry.directory.placement import home_of
from skerry.directory.procedures import READ_LOG
from skerry.store import restore_replica, restored_revision
from skerry.store.operations import download_backup

V3, FLAVORS = "/identity/v3", f"{COMPUTE}/flavors"
TOKENS, FAR = f"{V3}/auth/tokens", "site-008"


def new_project(fleet, region, stem="p"):
    topology = fleet.operator.program.topology
    name = next(
        n for n in map(f"{stem}{{}}".format, count()) if home_of(topology, n).name == region
    )
    made = fleet.admin.post(f"{V3}/projects", {"project": {"name": name}}).expect(201)
    return name, made.json["project"]["id"]


def edit(fleet, kind, record_id, **fields):
    fleet.admin.request("PATCH", f"{V3}/{kind}s/{record_id}", {kind: fields}).expect(200)


def role_path(project_id, user_id, role="member"):
    return f"{V3}/projects/{project_id}/users/{user_id}/roles/{role}"


def exchange(client):
    identity = {"methods": ["token"], "token": {"id": client.token}}
    scope = {"project": {"id": client.project_id}}
    return client.post(TOKENS, {"auth": {"identity": identity, "scope": scope}})


def revoke(client):
    client.delete(TOKENS, {"x-subject-token": client.token}).expect(204)


def test_a_login_that_catches_up_to_find_its_role_sees_that_the_project_is_disabled(wide):
    name, project_id = new_project(wide, "region-01")
    wide.world.run_for(3)
    edit(wide, "project", project_id, description="so that the feed pauses")
    edit(wide, "project", project_id, enabled=False)
    wide.admin.put(role_path(project_id, wide.tenant.user_id)).expect(204)
    wide.anonymous.at(FAR).try_login("demo", PASSWORD, name).expect(401)


def test_a_token_from_a_copy_between_two_batches_ends_with_the_role_that_it_missed(
    wide, monkeypatch
):
    name, project_id = new_project(wide, "region-01")
    user_id, admin = wide.tenant.user_id, wide.admin
    for role in ("member", "reader"):
        admin.put(role_path(project_id, user_id, role)).expect(204)
    wide.world.run_for(3)
    wide.cut(FAR)
    admin.delete(role_path(project_id, user_id)).expect(204)
    edit(wide, "project", project_id, description="later than the loss")
    admin.put(role_path(project_id, user_id, "reader")).expect(204)

    monkeypatch.setattr(log, "MAX_BATCH_ENTRIES", 1)
    node, region = wide.leader(FAR), wide.groups["region-01"]
    copy, operator = node.program.tokens.copy, wide.operator
    first = operator.run(operator.program.read(region.name, READ_LOG, copy.cursors([region])))
    node.run(copy.store(first))
    reply = wide.anonymous.at(FAR).try_login("demo", PASSWORD, name)
    wide.heal()
    wide.world.run_for(10)
    if reply.status == 201:
        wide.anonymous.logged_in(reply).get(FLAVORS).expect(401)


def test_a_revoked_token_that_a_cut_site_exchanges_gives_none_that_outlives_the_cut(wide):
    child = wide.tenant.logged_in(exchange(wide.tenant))
    wide.world.run_for(3)
    wide.cut(FAR)
    revoke(child)
    grandchild = child.logged_in(exchange(child.at(FAR)).expect(201))
    grandchild.get(FLAVORS).expect(401)
    wide.tenant.get(FLAVORS).expect(200)


def test_a_chain_of_exchanges_has_a_limit(fleet):
    client = fleet.tenant
    for _ in range(MAX_BETWEEN + 1):
        client = client.logged_in(exchange(client).expect(201))
    client.get(FLAVORS).expect(200)
    assert b"Log in again" in exchange(client).expect(401).body


class Job:
    """A user of region-01 with an application credential in a project of the given region."""

    def __init__(self, fleet, region):
        self.fleet, topology = fleet, fleet.operator.program.topology
        names = map("u{}".format, count())
        self.name = next(n for n in names if home_of(topology, n).name == "region-01")
        self.user_id = fleet.new_tenant(self.name).user_id
        self.project, project_id = new_project(fleet, region)
        self.role = role_path(project_id, self.user_id)
        self.other_role = role_path(project_id, self.user_id, "reader")
        self.path = f"{V3}/users/{self.user_id}/application_credentials"
        fleet.admin.put(self.role).expect(204)
        self.secret = self.make("job")

    def make(self, name):
        user = self.fleet.anonymous.login(self.name, PASSWORD, self.project)
        made = user.post(self.path, {"application_credential": {"name": name}}).expect(201)
        return {key: made.json["application_credential"][key] for key in ("id", "secret")}

    def logins(self, secret=None):
        self.fleet.world.run_for(5)
        identity = {"methods": ["application_credential"]}
        body = {"auth": {"identity": identity | {"application_credential": secret or self.secret}}}
        return {self.fleet.anonymous.at(s).post(TOKENS, body).status for s in ("site-001", FAR)}

    def listed(self):
        return self.fleet.admin.get(self.path).expect(200).json["application_credentials"]


def test_a_credential_ends_for_good_when_its_user_is_disabled(wide):
    job = Job(wide, "region-01")
    edit(wide, "user", job.user_id, enabled=False)
    edit(wide, "user", job.user_id, enabled=True)
    assert (job.logins(), job.listed()) == ({401}, [])


@pytest.mark.parametrize("region", ["region-01", "region-02"])
def test_a_credential_ends_for_good_when_its_user_loses_a_role(wide, region):
    job = Job(wide, region)
    wide.admin.delete(job.role).expect(204)
    wide.admin.put(job.role).expect(204)
    assert (job.logins(), job.listed()) == ({401}, [])
    assert job.logins(job.make("job")) == {201}


def test_a_lost_role_ends_a_credential_while_its_users_region_is_down(wide):
    job = Job(wide, "region-02")
    wide.world.run_for(3)
    for node in wide.nodes("region-01"):
        node.kill()
    admin = wide.admin.at(FAR)
    admin.delete(job.role).expect(204)
    admin.put(job.role).expect(204)
    assert job.logins() == {401}


@pytest.mark.parametrize("region", ["region-01", "region-02"])
def test_a_credential_outlives_a_new_password_and_a_further_role(wide, region):
    job = Job(wide, region)
    wide.admin.put(job.other_role).expect(204)
    edit(wide, "user", job.user_id, password="a new one")
    assert (job.logins(), len(job.listed())) == ({201}, 1)


def restore(fleet, site, backup):
    nodes = fleet.nodes(site)
    revision = restored_revision(backup, fleet.operator.runtime.clock.wall())
    for node in nodes:
        node.kill()
        node.drive.wipe()
        main, node.main = node.main, None
        node.start()
        founding = node.disk, node.boot_memory, site, [each.name for each in nodes], node.runtime
        node.run(restore_replica(*founding, backup, revision))
        node.kill()
        node.main = main
    for node in nodes:
        node.start()
    fleet.world.run_until(lambda: all(node.program for node in nodes))


@pytest.mark.parametrize("role", ["member", "admin"])
def test_a_site_restored_in_a_cut_logs_in_no_user_that_it_knew_to_be_deleted(make_fleet, role):
    fleet, site = make_fleet(sites=4, hosts=1), "site-004"
    operator, gone = fleet.operator, fleet.new_tenant("gone")
    grants = f"/identity/v3/projects/{gone.project_id}/users/{gone.user_id}/roles"
    fleet.admin.put(f"{grants}/{role}").expect(204)
    fleet.world.run_for(5)
    backup = operator.run(download_backup(operator.runtime, operator.program.rpc, site))
    fleet.admin.delete(f"/identity/v3/users/{gone.user_id}").expect(204)
    fleet.world.run_for(5)
    fleet.cut(site)
    restore(fleet, site, backup)
    fleet.world.run_for(30)
    for node in fleet.nodes(site):
        fleet.anonymous.at(node).try_login("gone", PASSWORD, "gone").expect(503)
    fleet.heal()
    fleet.world.run_for(10)
    fleet.anonymous.at(site).try_login("gone", PASSWORD, "gone").expect(401)


def test_a_site_restored_in_a_cut_refuses_the_first_admins_former_password(make_fleet):
    fleet, site = make_fleet(sites=4, hosts=1), "site-004"
    operator, admin = fleet.operator, fleet.admin
    backup = operator.run(download_backup(operator.runtime, operator.program.rpc, site))
    change = {"user": {"original_password": PASSWORD, "password": "another one"}}
    admin.post(f"/identity/v3/users/{admin.user_id}/password", change).expect(204)
    fleet.world.run_for(5)
    fleet.cut(site)
    restore(fleet, site, backup)
    fleet.world.run_for(30)
    fleet.anonymous.at(site).try_login("admin", PASSWORD, "admin").expect(401, 503)


@pytest.mark.parametrize("is_cut", [True, False])
def test_a_restored_site_takes_no_token_that_was_revoked_since_its_backup(make_fleet, is_cut):
    fleet, site = make_fleet(sites=4, hosts=1), "site-004"
    operator, good = fleet.operator, fleet.tenant.at(site)
    revoked = good.login("demo", PASSWORD, "demo")
    backup = operator.run(download_backup(operator.runtime, operator.program.rpc, site))
    revoke(revoked)
    if is_cut:
        fleet.cut(site)
    restore(fleet, site, backup)

    asked = [client.begin("GET", FLAVORS) for client in (revoked, good)]
    assert [each.result().status for each in asked] == ([503, 503] if is_cut else [401, 200])
    exchange(revoked).expect(503 if is_cut else 401)
    good.try_login("demo", PASSWORD, "demo").expect(503 if is_cut else 201)
    good.try_login("admin", PASSWORD, "admin").expect(503 if is_cut else 201)

    fleet.heal()
    fleet.world.run_for(10)
    fleet.cut(site)
    assert [client.get(FLAVORS).status for client in (revoked, good)] == [401, 200]
