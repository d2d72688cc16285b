"""A lost change comes back as far as it can, also where it clashes with what was done since."""

from simulation.fleet import Layout
from simulation.fleet.client import COMPUTE
from simulation.fleet.fleet import PASSWORD
from skerry.directory.taking_back import Word
from skerry.mapper import replace
from skerry.models.directory import MAX_TAGS
from skerry.node.repair import going_back
from tests.api.identity.test_keystone import make_credential, use_credential
from tests.compute.sites import Site
from tests.compute.test_key_repeats import affinity_group
from tests.operations.simulated import by_restore
from tests.operations.test_going_back import PLAIN, PROJECTS, REGION, SITE, USERS
from tests.operations.test_stragglers import (
    KEY_PAIRS,
    OTHER,
    bring_back,
    limits_of,
    lose_with,
    roles_path,
)


def test_a_lost_limit_holds_though_more_has_been_reserved_since(make_office):
    office = make_office()
    admin, tenant = office.fleet.admin, office.fleet.new_tenant("lowered", cores=40)
    lose_with(office, SITE, lambda: admin.set_limits(tenant.project_id, instances=2, cores=10))
    path = f"/fleet/v1/quotas/{tenant.project_id}/reserves/{OTHER}"
    reserve = {"reserve": {"instances": 3, "cores": 12, "ram": 6144}}
    admin.at(OTHER).put(path, reserve).expect(200, 504)
    bring_back(office, SITE)
    assert limits_of(admin, tenant) == (2, 10)
    assert [tenant.launch(1, OTHER).status for _ in range(3)] == [202, 202, 403]
    admin.delete(path).expect(204)


def test_a_lost_disabling_holds_though_the_tags_of_both_do_not_fit(make_office):
    office = make_office()
    admin, tenant = office.fleet.admin, office.fleet.new_tenant("tagged")
    project = f"{PROJECTS}/{tenant.project_id}"
    lost = {"project": {"enabled": False, "tags": [f"lost-{n}" for n in range(MAX_TAGS)]}}
    lose_with(office, SITE, lambda: admin.request("PATCH", project, lost).expect(200))
    admin.at(OTHER).put(f"{project}/tags/since", None).expect(201)
    bring_back(office, SITE)
    shown = admin.get(project).json["project"]
    assert (shown["enabled"], len(shown["tags"]), shown["tags"][-1]) == (False, MAX_TAGS, "since")


def test_a_lost_credential_outlives_its_role_being_given_again(make_office):
    office = make_office()
    admin, tenant = office.fleet.admin, office.fleet.new_tenant("regiven")
    role = f"{roles_path(tenant)}/member"
    admin.delete(role).expect(204)

    def changes():
        admin.put(role, None).expect(204)
        return make_credential(
            office.fleet.anonymous.login("regiven", PASSWORD, "regiven"), name="robot"
        )

    credential = lose_with(office, SITE, changes)
    admin.at(OTHER).put(role, None).expect(204)
    bring_back(office, SITE)
    use_credential(office.fleet.anonymous, credential).expect(201)


def test_a_token_that_a_lost_removal_ended_stays_ended_though_the_role_was_given_since(make_office):
    office = make_office()
    admin, tenant = office.fleet.admin, office.fleet.new_tenant("regiven")
    role = f"{roles_path(tenant)}/member"
    lose_with(office, SITE, lambda: admin.delete(role).expect(204))
    admin.at(OTHER).put(role, None).expect(204)
    since = office.fleet.anonymous.at(OTHER).login("regiven", PASSWORD, "regiven")
    bring_back(office, SITE)
    for site in office.fleet.sites:
        tenant.at(site).get(f"{COMPUTE}/flavors").expect(401)
        since.at(site).get(f"{COMPUTE}/flavors").expect(200)


def test_a_lost_credential_whose_name_was_used_again_has_another(make_office):
    office = make_office()
    tenant = office.fleet.new_tenant("robotic")
    lost = lose_with(office, SITE, lambda: make_credential(tenant, name="ci"))
    make_credential(tenant.at(OTHER), name="ci")
    bring_back(office, SITE)
    held = tenant.get(f"{USERS}/{tenant.user_id}/application_credentials").expect(200).json
    names = sorted(each["name"] for each in held["application_credentials"])
    assert names == ["ci", f"ci-{lost.json['application_credential']['id']}"]


def test_a_lost_key_pair_whose_name_was_used_again_has_another(make_office):
    office = make_office()
    tenant, wanted = office.fleet.new_tenant("keyed"), {"keypair": {"name": "laptop"}}
    lost = lose_with(office, SITE, lambda: tenant.post(KEY_PAIRS, wanted).expect(201))
    later = tenant.at(OTHER).post(KEY_PAIRS, wanted).expect(201)
    bring_back(office, SITE)
    lost, later = lost.json["keypair"], later.json["keypair"]
    renamed = f"laptop-{lost['fingerprint'].replace(':', '')}"
    for site in office.fleet.sites:
        held = [each["keypair"] for each in tenant.at(site).get(KEY_PAIRS).json["keypairs"]]
        assert {each["name"]: each["public_key"] for each in held} == {
            "laptop": later["public_key"],
            renamed: lost["public_key"],
        }
    tenant.delete(f"{KEY_PAIRS}/{renamed}").expect(204)


def test_a_lost_affinity_group_keeps_its_site_and_its_members(make_office):
    office = make_office(sites=4)
    tenant = office.fleet.new_tenant("together", cores=16)
    there = tenant.at(PLAIN)
    there.boot(1, PLAIN)

    def changes():
        group = max(affinity_group(there) for _ in range(20))
        return group, there.boot(1, PLAIN, group=group)

    group, member = lose_with(office, PLAIN, changes)
    bring_back(office, PLAIN)
    # A new pin looks only at those with higher ids.
    earlier = min(affinity_group(tenant) for _ in range(20))
    assert earlier < group
    tenant.boot(1, SITE, group=earlier)
    shown = there.show(member).server
    assert office.run(going_back.take_back, REGION, Word(trusted=(PLAIN,))) == []
    office.world.run_for(5)
    tenant.launch(1, SITE, group=group).expect(409)
    assert shown["server_groups"] == [group]


def test_a_region_that_was_added_later_hears_again_of_its_sites(make_office, monkeypatch):
    added, site, groups = "region-02", "site-005", Layout.groups
    monkeypatch.setattr(
        Layout,
        "groups",
        lambda layout: [replace(each, founding=each.name == REGION) for each in groups(layout)],
    )
    office = make_office(sites=6, regions=2, hosts=1)
    fleet, aggregates = office.fleet, f"{COMPUTE}/os-aggregates"
    lose = by_restore(office, added)
    Site(fleet, site).configure(network="192.0.2.0/24")
    fleet.admin.at(site).post(aggregates, {"aggregate": {"name": "ssd"}}).expect(200)
    office.world.run_for(3)
    office.run(lose())
    office.world.run_for(10)
    office.stop(site)
    subnets = fleet.admin.get("/network/v2.0/subnets").expect(200).json["subnets"]
    assert [each["cidr"] for each in subnets if each["name"] == site] == ["192.0.2.0/24"]
    assert [each["name"] for each in fleet.admin.get(aggregates).json["aggregates"]] == ["ssd"]
