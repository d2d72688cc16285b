"""What only a silent site held when its region was restored comes back when that site does."""

import shutil

import pytest

from simulation.fleet.client import COMPUTE
from simulation.fleet.fleet import PASSWORD
from skerry.directory import editor, log, merging
from skerry.directory.procedures import Change
from skerry.directory.stamps import Version
from skerry.directory.taking_back import Word
from skerry.mapper import replace
from skerry.models.directory import Deletion, Project, User
from skerry.models.quota import Ledger
from skerry.models.restores import Gaps, SetAside, SetAsideEntry
from skerry.models.size import Size
from skerry.monitoring.doctor import diagnose
from skerry.node.config import NodeConfig, load_config
from skerry.node.repair import going_back
from skerry.runtime import batches
from skerry.runtime.errors import Conflict
from tests.api.identity.test_keystone import make_credential, use_credential
from tests.compute.sites import Site
from tests.lab.waiting import eventually
from tests.operations.simulated import by_restore, either_way
from tests.operations.test_going_back import (
    PLAIN,
    PROJECTS,
    REGION,
    SITE,
    USERS,
    holders_of,
    make_project,
)

FLAVORS, KEY_PAIRS, OTHER = f"{COMPUTE}/flavors", f"{COMPUTE}/os-keypairs", "site-002"


def lose_with(office, site, changes, prepare=by_restore, word=going_back.NO_WORD):
    """Only `site` hears of the changes, and it is down while the region goes back."""
    fleet = office.fleet
    others = [group for group in fleet.groups if group not in (site, REGION)]
    lose = prepare(office, REGION)
    office.stop(*others)
    made = changes()
    office.world.run_for(2)
    office.stop(site)
    repair = lose()
    office.start(*others)
    assert office.run(repair, word=word).unheard == [site]
    office.world.run_for(5)
    return made


def bring_back(office, site):
    office.start(site)
    office.world.run_for(30)


def edit_user(admin, tenant, **fields):
    admin.request("PATCH", f"{USERS}/{tenant.user_id}", {"user": fields}).expect(200)


def roles_path(tenant):
    return f"{PROJECTS}/{tenant.project_id}/users/{tenant.user_id}/roles"


def limits_of(admin, tenant):
    found = admin.get(f"{COMPUTE}/os-quota-sets/{tenant.project_id}").expect(200).json["quota_set"]
    return found["instances"], found["cores"]


def leftovers(office):
    stores = [office.fleet.leader(group).program.homes.local for group in office.fleet.groups]
    kinds = (SetAside, SetAsideEntry, Deletion)
    gaps = [gap for store in stores for row in store.query(Gaps) for gap in row.gaps]
    return gaps + [row for store in stores for kind in kinds for row in store.query(kind)]


@either_way
@pytest.mark.parametrize("batch_bytes", [1, batches.BATCH_BYTES])
def test_access_that_was_ended_ends_again(make_office, prepare, batch_bytes, monkeypatch):
    office = make_office()
    fleet, admin = office.fleet, office.fleet.admin
    names = ("gone", "changed", "out", "demoted", "kept")
    gone, changed, out, demoted, kept = (fleet.new_tenant(name, cores=8) for name in names)

    def changes():
        admin.delete(f"{USERS}/{gone.user_id}").expect(204)
        edit_user(admin, changed, password="new")
        out.delete("/identity/v3/auth/tokens", {"X-Subject-Token": out.token}).expect(204)
        admin.delete(f"{roles_path(demoted)}/member").expect(204)
        admin.set_limits(kept.project_id, cores=2).expect(200)

    lose_with(office, SITE, changes, prepare)
    meanwhile = fleet.anonymous.at(OTHER).login("changed", PASSWORD, "changed")
    monkeypatch.setattr(batches, "BATCH_BYTES", batch_bytes)
    bring_back(office, SITE)

    for site in fleet.sites:
        for tenant in (gone, changed, meanwhile, out, demoted):
            tenant.at(site).get(FLAVORS).expect(401)
        kept.at(site).get(FLAVORS).expect(200)
    fleet.anonymous.try_login("changed", PASSWORD, "changed").expect(401)
    fleet.anonymous.login("changed", "new", "changed")
    kept.launch(4, SITE).expect(403)
    kept.boot(2, SITE)
    assert leftovers(office) == []


def test_a_new_tenant_comes_back_whole_and_within_its_limit(make_office):
    office = make_office()

    def changes():
        tenant = office.fleet.new_tenant("new", cores=3)
        tenant.post(KEY_PAIRS, {"keypair": {"name": "laptop"}}).expect(201)
        return tenant, tenant.boot(2, SITE), make_credential(tenant, name="robot")

    tenant, server, credential = lose_with(office, SITE, changes)
    bring_back(office, SITE)
    elsewhere = tenant.at(OTHER)
    elsewhere.show(server).expect(200)
    elsewhere.get(f"{KEY_PAIRS}/laptop").expect(200)
    use_credential(elsewhere, credential).expect(201)
    elsewhere.launch(2, OTHER).expect(403)
    elsewhere.boot(1, OTHER)


def test_what_was_changed_since_the_restore_stays(make_office):
    office = make_office()
    fleet, admin, there = office.fleet, office.fleet.admin, office.fleet.admin.at(OTHER)
    names = ("edited", "regranted", "deleted", "barred")
    edited, regranted, deleted, barred = (fleet.new_tenant(name, cores=8) for name in names)
    edit_user(admin, barred, enabled=False)

    def changes():
        edit_user(admin, edited, enabled=False, email="lost")
        admin.set_limits(edited.project_id, instances=3, cores=4).expect(200)
        admin.delete(f"{roles_path(edited)}/member").expect(204)
        admin.put(f"{roles_path(regranted)}/admin", None).expect(204)
        edit_user(admin, deleted, email="lost")
        deleted.post(KEY_PAIRS, {"keypair": {"name": "laptop"}}).expect(201)
        edit_user(admin, barred, enabled=True)

    lose_with(office, SITE, changes)
    edit_user(there, edited, email="since")
    there.set_limits(edited.project_id, cores=6).expect(200, 504)
    there.put(f"{roles_path(edited)}/reader", None).expect(204)
    there.put(f"{roles_path(regranted)}/admin", None).expect(204)
    there.delete(f"{roles_path(regranted)}/admin").expect(204)
    there.delete(f"{USERS}/{deleted.user_id}").expect(204)
    edit_user(there, barred, enabled=False)
    newcomer = there.post(USERS, {"user": {"name": "newcomer"}}).expect(201).json["user"]
    bring_back(office, SITE)

    user = admin.get(f"{USERS}/{edited.user_id}").json["user"]
    assert (user["enabled"], user["email"], limits_of(admin, edited)) == (False, "since", (3, 6))
    for tenant, role in ((edited, "reader"), (regranted, "member")):
        assert [each["id"] for each in admin.get(roles_path(tenant)).json["roles"]] == [role]
    admin.get(f"{USERS}/{deleted.user_id}").expect(404)
    admin.get(f"{KEY_PAIRS}/laptop?user_id={deleted.user_id}").expect(404)
    assert not admin.get(f"{USERS}/{barred.user_id}").json["user"]["enabled"]
    admin.get(f"{USERS}/{newcomer['id']}").expect(200)


def test_tags_extra_specs_and_reserves_are_merged_one_by_one(make_office):
    office = make_office()
    admin, tenant = office.fleet.admin, office.fleet.new_tenant("merged", cores=8)
    body = {"name": "mine", "tags": ["first", "second"]}
    image = "/image" + tenant.post("/image/v2/images", body).expect(201).json["self"]
    specs, quota = f"{FLAVORS}/c1/os-extra_specs", f"/fleet/v1/quotas/{tenant.project_id}"
    reserve = {"reserve": {"instances": 1, "cores": 1, "ram": 512}}

    def change(word, tag, site):
        tenant.at(site).put(f"{image}/tags/{word}", None).expect(204)
        tenant.at(site).delete(f"{image}/tags/{tag}").expect(204)
        admin.at(site).post(specs, {"extra_specs": {word: "yes", "both": word}}).expect(200)
        admin.at(site).put(f"{quota}/reserves/{site}", reserve).expect(200, 504)

    lose_with(office, SITE, lambda: change("lost", "first", SITE))
    change("since", "second", OTHER)
    bring_back(office, SITE)
    assert sorted(tenant.get(image).json["tags"]) == ["lost", "since"]
    assert admin.get(specs).json["extra_specs"] == {"lost": "yes", "since": "yes", "both": "since"}
    ledger = office.fleet.leader(REGION).program.homes.local.get(Ledger, tenant.project_id)
    assert set(ledger.reserves) == {SITE, OTHER}


def test_a_record_whose_name_was_given_away_comes_back_under_another(make_office):
    office = make_office(sites=6, regions=2, hosts=1)
    name = lose_with(office, SITE, lambda: make_project(office))
    body = {"project": {"name": name}}
    taker = office.fleet.admin.at(OTHER).post(PROJECTS, body).expect(201).json["project"]
    bring_back(office, SITE)
    local = office.fleet.leader("site-003").program.homes.local
    names = {p.name: p.id for p in local.query(Project) if p.name.startswith(name)}
    assert names.pop(name) == taker["id"]
    ((renamed, lost_id),) = names.items()
    assert renamed == f"{name}-{lost_id}"


@pytest.mark.parametrize("kind", ["project", "user"])
def test_names_that_changed_hands_in_the_lost_time_come_back_as_they_were(make_office, kind):
    office = make_office()
    admin, url = office.fleet.admin, PROJECTS if kind == "project" else USERS

    def make(name):
        return admin.post(url, {kind: {"name": name}}).expect(201).json[kind]["id"]

    def edit(account_id, **fields):
        admin.request("PATCH", f"{url}/{account_id}", {kind: fields}).expect(200)

    old, left, right = map(make, ("web", "left", "right"))

    def changes():
        edit(old, name="web-old")
        new = make("web")
        edit(old, enabled=False)
        for account_id, name in ((left, "spare"), (right, "left"), (left, "right")):
            edit(account_id, name=name)
        return new

    new = lose_with(office, SITE, changes)
    bring_back(office, SITE)
    names = [admin.get(f"{url}/{each}").json[kind]["name"] for each in (old, new, left, right)]
    assert names == ["web-old", "web", "right", "left"]


@pytest.mark.parametrize("also", [{}, {"enabled": False}])
def test_a_lost_enabling_gives_way_only_to_a_later_disabling(make_office, also):
    office = make_office()
    admin, tenant = office.fleet.admin, office.fleet.new_tenant("barred")
    edit_user(admin, tenant, enabled=False)
    lose_with(office, SITE, lambda: edit_user(admin, tenant, enabled=True))
    edit_user(admin.at(OTHER), tenant, description="since", **also)
    bring_back(office, SITE)
    user = admin.get(f"{USERS}/{tenant.user_id}").json["user"]
    assert (user["enabled"], user["description"]) == (not also, "since")


def test_a_lost_limit_comes_back_to_a_project_that_was_backed_up_with_no_copy_of_one(make_office):
    office = make_office()
    admin, tenant = office.fleet.admin, office.fleet.new_tenant("old", cores=8)
    homes = office.fleet.leader(REGION).program.homes
    origin = homes.topology.group(REGION).number

    def as_an_earlier_version_left_it(tx):
        project = replace(tx.get(Project, tenant.project_id), limit=None)
        log.append(tx, origin, Project, (project.id,), project)

    async def write():
        await homes.write_now(as_an_earlier_version_left_it)

    office.fleet.leader(REGION).run(write())
    lose_with(office, SITE, lambda: admin.set_limits(tenant.project_id, cores=2).expect(200))
    bring_back(office, SITE)
    assert limits_of(admin, tenant)[1] == 2


def test_a_lost_limit_is_merged_into_a_project_that_has_no_copy_of_one():
    ours = Project(id="old", name="old", description="since", stamps=(("", 1), ("description", 3)))
    lost = Project(id="old", name="old", limit=Size(1, 2, 3), sequence=2)
    joined = merging.merged(Project, Version.of(ours), Version.of(lost))
    assert joined.record == replace(ours, limit=lost.limit)


@either_way
def test_a_region_that_went_back_hears_again_of_networks_and_aggregates(make_office, prepare):
    office = make_office()
    fleet, aggregates = office.fleet, f"{COMPUTE}/os-aggregates"
    lose = prepare(office, REGION)
    Site(fleet, OTHER).configure(network="192.0.2.0/24")
    fleet.admin.at(OTHER).post(aggregates, {"aggregate": {"name": "ssd"}}).expect(200)
    office.world.run_for(3)
    office.run(lose())
    office.world.run_for(10)
    office.stop(OTHER)
    subnets = fleet.admin.get("/network/v2.0/subnets").expect(200).json["subnets"]
    assert [each["cidr"] for each in subnets if each["name"] == OTHER] == ["192.0.2.0/24"]
    assert [each["name"] for each in fleet.admin.get(aggregates).json["aggregates"]] == ["ssd"]


@pytest.mark.parametrize("is_trusted", [True, False])
def test_a_site_with_no_regions_node_waits_for_the_operators_word(make_office, is_trusted):
    office = make_office(sites=4)
    fleet = office.fleet

    def reported():
        found = fleet.operator.run(diagnose(fleet.operator.program, [fleet.groups[REGION]]), 60)
        return [trouble.message for trouble in found.troubles if trouble.kind == "lost_changes"]

    made = lose_with(office, PLAIN, lambda: make_project(office, at=PLAIN))
    bring_back(office, PLAIN)
    assert holders_of(office, made) == set()
    assert [PLAIN in message for message in reported()] == [True]
    body = {"project": {"name": "since"}}
    fleet.admin.post(PROJECTS, body).expect(201)
    assert holders_of(office, "since") == set(fleet.groups)

    with pytest.raises(Conflict, match=f"awaits the changes of {PLAIN}"):
        office.run(going_back.take_back, REGION, Word(trusted=(OTHER,)))
    word = Word(trusted=(PLAIN,)) if is_trusted else Word(given_up=(PLAIN,))
    assert office.run(going_back.take_back, REGION, word) == []
    assert holders_of(office, made) == (set(fleet.groups) if is_trusted else set())
    assert reported() == leftovers(office) == []


@pytest.mark.parametrize("order", [(SITE, PLAIN), (PLAIN, SITE)])
def test_of_two_such_sites_the_later_copy_counts(make_office, order):
    office = make_office(sites=4)
    fleet, admin, tenant = office.fleet, office.fleet.admin, office.fleet.new_tenant("edited")
    lose = by_restore(office, REGION)
    office.stop(OTHER, "site-003")
    edit_user(admin.at(PLAIN), tenant, email="first")
    office.stop(PLAIN)
    edit_user(admin, tenant, email="second")
    made = make_project(office)
    office.stop(SITE)
    repair = lose()
    office.start(OTHER, "site-003")
    office.run(repair, word=Word(trusted=(PLAIN,)))
    for site in order:
        bring_back(office, site)
    assert holders_of(office, made) == set(fleet.groups)
    assert fleet.leader(PLAIN).program.homes.local.get(User, tenant.user_id).email == "second"


def test_it_goes_on_when_the_regions_leader_dies_part_way(make_office):
    office = make_office()
    fleet, names = office.fleet, [f"lost-{number}" for number in range(20)]

    def changes():
        for name in names:
            fleet.admin.post(PROJECTS, {"project": {"name": name}}).expect(201)

    lose_with(office, SITE, changes)
    leader = fleet.leader(REGION)
    office.start(SITE)
    projects = leader.program.homes.local
    office.world.run_until(lambda: projects.query(Project).where(name=names[5]).all())
    leader.kill()
    assert holders_of(office, names[-1]) == set(fleet.groups)
    held = fleet.leader(OTHER).program.homes.local.query(Project)
    assert {project.name for project in held if project.name.startswith("lost")} == set(names)


@pytest.mark.slow
def test_the_operator_takes_a_real_sites_changes_back(make_desk, tmp_path):
    desk = make_desk(sites=4, hosts=1)
    lab, fleet = desk.lab, desk.fleet
    housing = sorted(node["site"] for node in lab.cluster["regions"][0]["nodes"])
    (plain,) = {site["name"] for site in lab.cluster["sites"]} - {*housing}
    admin, there = (fleet.admin.at(fleet.api(site)) for site in (housing[0], plain))
    others = [f"{site}/node-{node}" for site in housing for node in (1, 2, 3)]
    own, region = ([f"{group}/node-{node}" for node in (1, 2, 3)] for group in (plain, REGION))
    file = desk.run("group", "backup", REGION, "--to", tmp_path / "backups")["files"][REGION]
    lab.kill(*others)
    made = there.send("POST", PROJECTS, {"project": {"name": "late"}}).expect(201).json["project"]
    lab.kill(*own, *region)
    for name in region:
        shutil.rmtree(load_config(desk.folder.config(name), NodeConfig).data_dir)
    lab.start(*others, *region)
    assert desk.run("group", "restore", REGION, file, "--yes")["unheard"] == [plain]
    lab.start(*own)

    eventually(lambda: "take-back" in desk.attempt("doctor").stdout)
    admin.get(f"{PROJECTS}/{made['id']}").expect(404)
    assert desk.run("group", "take-back", REGION, "--trust", plain)["awaited"] == []
    eventually(lambda: admin.get(f"{PROJECTS}/{made['id']}").status == 200)


def test_a_field_that_was_set_since_to_the_value_that_it_had_stays(make_office):
    office = make_office()
    admin, tenant = office.fleet.admin, office.fleet.new_tenant("edited")
    edit_user(admin, tenant, email="first")
    lose_with(office, SITE, lambda: edit_user(admin, tenant, email="lost"))
    edit_user(admin.at(OTHER), tenant, email="first")
    bring_back(office, SITE)
    assert admin.get(f"{USERS}/{tenant.user_id}").json["user"]["email"] == "first"


def test_a_credential_that_was_made_after_a_lost_demotion_comes_back(make_office):
    office = make_office()
    fleet, admin, tenant = office.fleet, office.fleet.admin, office.fleet.new_tenant("demoted")
    admin.put(f"{roles_path(tenant)}/admin", None).expect(204)

    def changes():
        admin.delete(f"{roles_path(tenant)}/admin").expect(204)
        again = fleet.anonymous.login("demoted", PASSWORD, "demoted")
        return make_credential(again, name="robot")

    credential = lose_with(office, SITE, changes)
    bring_back(office, SITE)
    assert use_credential(fleet.anonymous, credential).status == 201


def test_a_lost_demotion_ends_only_the_credentials_that_it_would_have(make_office):
    office = make_office()
    fleet, admin, tenant = office.fleet, office.fleet.admin, office.fleet.new_tenant("demoted")
    admin.put(f"{roles_path(tenant)}/admin", None).expect(204)

    def credential(name, role, site):
        holder = fleet.anonymous.at(site).login("demoted", PASSWORD, "demoted")
        return make_credential(holder, name=name, roles=[{"name": role}])

    made = [credential("before", "member", SITE)]
    lose_with(office, SITE, lambda: admin.delete(f"{roles_path(tenant)}/admin").expect(204))
    made += [credential(role, role, OTHER) for role in ("admin", "member")]
    bring_back(office, SITE)
    assert [use_credential(fleet.anonymous, each).status for each in made] == [401, 401, 201]


@pytest.mark.parametrize(("since", "status"), [((True,), 201), ((False, True), 401)])
def test_a_lost_credential_is_ended_only_by_a_later_disabling(make_office, since, status):
    office = make_office()
    admin, tenant = office.fleet.admin, office.fleet.new_tenant("robotic")
    credential = lose_with(office, SITE, lambda: make_credential(tenant, name="robot"))
    for enabled in since:
        edit_user(admin.at(OTHER), tenant, enabled=enabled)
    bring_back(office, SITE)
    assert use_credential(office.fleet.anonymous, credential).status == status


def test_every_kind_of_request_holds_though_it_changed_nothing(make_office):
    office = make_office()
    admin, tenant = office.fleet.admin, office.fleet.new_tenant("repeated", cores=8)
    project, flavor = f"{PROJECTS}/{tenant.project_id}", f"{FLAVORS}/c1"
    made = tenant.post("/image/v2/images", {"name": "mine"}).expect(201)
    image = "/image" + made.json["self"]
    reserve = f"/fleet/v1/quotas/{tenant.project_id}/reserves/{OTHER}"

    def set_all(there, word, number):
        there.request("PUT", f"{project}/tags", {"tags": [word]}).expect(200)
        there.post(f"{flavor}/os-extra_specs", {"extra_specs": {"which": word}}).expect(200)
        patch = [{"op": "add", "path": path, "value": word} for path in ("/name", "/which")]
        there.request("PATCH", image, patch).expect(200)
        there.set_limits(tenant.project_id, cores=number).expect(200, 504)

    def keep(there):
        set_all(there, "kept", 4)
        there.put(reserve, {"reserve": {"instances": 1, "cores": 2, "ram": 512}}).expect(200, 504)
        there.put(f"{roles_path(tenant)}/reader", None).expect(204)
        there.put(f"{image}/tags/kept", None).expect(204)
        there.post(f"{image}/actions/reactivate", None).expect(204)

    def changes():
        set_all(admin, "lost", 6)
        admin.delete(reserve).expect(204, 504)
        admin.delete(f"{roles_path(tenant)}/reader").expect(204)
        admin.delete(f"{image}/tags/kept").expect(204)
        admin.post(f"{image}/actions/deactivate", None).expect(204)
        edit_user(admin, tenant, email="lost")

    keep(admin)
    lose_with(office, SITE, changes)
    keep(admin.at(OTHER))
    bring_back(office, SITE)
    assert admin.get(f"{USERS}/{tenant.user_id}").json["user"]["email"] == "lost"
    assert admin.get(f"{project}/tags").json["tags"] == ["kept"]
    assert admin.get(f"{flavor}/os-extra_specs").json["extra_specs"] == {"which": "kept"}
    shown = admin.get(image).json
    fields = ("name", "which", "tags", "status")
    assert [shown[name] for name in fields] == ["kept", "kept", ["kept"], "active"]
    assert "reader" in [each["id"] for each in admin.get(roles_path(tenant)).json["roles"]]
    ledger = office.fleet.leader(REGION).program.homes.local.get(Ledger, tenant.project_id)
    assert (ledger.limit.cores, ledger.reserves[OTHER].cores) == (4, 2)


def test_an_edit_that_cannot_say_what_it_sets_is_refused_while_a_site_is_awaited(
    make_office, monkeypatch
):
    """As from a node of 0.5.0, which may still revoke and delete."""
    office = make_office()
    admin, tenant = office.fleet.admin.at(OTHER), office.fleet.new_tenant("edited")
    user, body = f"{USERS}/{tenant.user_id}", {"user": {"email": "first"}}
    edit_user(admin, tenant, email="first")
    lose_with(office, SITE, lambda: edit_user(admin.at(SITE), tenant, email="lost"))
    with monkeypatch.context() as patch:
        patch.setattr(editor, "Change", lambda *fields: Change(*fields[:5]))
        assert b"Nothing was done" in admin.request("PATCH", user, body).expect(503).body
        admin.delete("/identity/v3/auth/tokens", {"X-Subject-Token": tenant.token}).expect(204)
        admin.delete(f"{roles_path(tenant)}/member").expect(204)
    bring_back(office, SITE)
    monkeypatch.setattr(editor, "Change", lambda *fields: Change(*fields[:5]))
    admin.request("PATCH", user, body).expect(200)
