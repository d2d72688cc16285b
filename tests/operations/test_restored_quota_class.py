"""The default quota class, and the limits that it gave, outlast a restore of their region."""

from tests.operations.simulated import by_restore
from tests.operations.test_confirmed_changes import OTHER, bring_back, lose_while_apart
from tests.operations.test_going_back import SITE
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
