"""The default quota class, and the limits that it gave, outlast a restore of their region."""

import pytest

from skerry.models.directory import QuotaClass
from tests.directory.test_passed_over import passing_over, upgrade
from tests.operations.simulated import by_restore
from tests.operations.test_confirmed_changes import OTHER, bring_back, lose_while_apart
from tests.operations.test_going_back import HOUSING, PLAIN, REGION, SITE, make_project
from tests.quota.test_default_class import set_class


def test_a_class_and_a_project_that_it_limited_outlast_a_restore_without_their_entry(make_office):
    office, made = make_office(), []
    admin = office.fleet.admin

    def changes():
        set_class(admin, instances=2, cores=10).expect(200)
        made.append(office.fleet.new_tenant("limited"))

    office.run(lose_while_apart(office, by_restore, [OTHER], [SITE], changes))
    office.world.run_for(5)
    shown = set_class(admin.at(OTHER), ram=90_000).expect(200).json["quota_class_set"]
    assert (shown["instances"], shown["cores"]) == (2, 10)
    bring_back(office, SITE)
    assert [made[0].launch(1, OTHER).status for _ in range(3)] == [202, 202, 403]


@pytest.mark.parametrize(
    ("late", "is_in_backup"),
    [((*HOUSING, PLAIN), True), (HOUSING[:1], False), (HOUSING[1:], False)],
)
def test_a_class_outlasts_a_restore_from_sites_that_passed_it_over(
    make_office, monkeypatch, late, is_in_backup
):
    office = make_office()
    fleet = office.fleet
    lose = None if is_in_backup else by_restore(office, REGION)
    with passing_over(fleet, monkeypatch, *late):
        set_class(fleet.admin, cores=7).expect(200)
        lose = lose or by_restore(office, REGION)
        make_project(office)
    office.run(lose())
    office.world.run_for(10)
    kept = fleet.leader(REGION).program.homes.local.query(QuotaClass)
    assert [each.limit.cores for each in kept] == [7]
    for site in HOUSING:
        upgrade(fleet, site)
    assert set_class(fleet.admin, instances=2).expect(200).json["quota_class_set"]["cores"] == 7
