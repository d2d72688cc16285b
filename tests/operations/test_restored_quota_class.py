"""The default quota class, and the limits that it gave, outlast a restore of their region."""

from tests.operations.test_going_back import SITE
from tests.operations.test_stragglers import OTHER, bring_back, limits_of, lose_with
from tests.quota.test_default_class import CLASS, set_class


def test_a_lost_class_and_a_project_that_it_limited_come_back(make_office):
    office = make_office()
    admin = office.fleet.admin

    def changes():
        set_class(admin, instances=2, cores=10).expect(200)
        return office.fleet.new_tenant("limited")

    tenant = lose_with(office, SITE, changes)
    # It would make the class afresh, with built-in values in place of the lost ones.
    set_class(admin.at(OTHER), ram=90_000).expect(503)
    bring_back(office, SITE)
    shown = set_class(admin.at(OTHER), ram=90_000).expect(200).json["quota_class_set"]
    assert (shown["instances"], shown["cores"]) == limits_of(admin, tenant) == (2, 10)
    assert [tenant.launch(1, OTHER).status for _ in range(3)] == [202, 202, 403]


def test_a_lost_change_of_one_limit_joins_a_later_change_of_another(make_office):
    office = make_office()
    admin = office.fleet.admin
    set_class(admin, instances=7).expect(200)
    lose_with(office, SITE, lambda: set_class(admin, cores=10).expect(200))
    set_class(admin.at(OTHER), instances=2).expect(200)
    bring_back(office, SITE)
    shown = admin.get(CLASS).json["quota_class_set"]
    assert (shown["instances"], shown["cores"]) == (2, 10)
