import pytest

from skerry.quota import holder, placement, turn
from skerry.quota.centre import Centre
from skerry.quota.habits import Habits
from tests.quota.probes import FAR, HUB, NEAR, fill, settle_at


@pytest.mark.parametrize("cut", [FAR, HUB])
def test_use_at_a_cut_site_is_not_left_out_and_the_parts_fit_the_limit(fleet, cut):
    tenant = fleet.new_tenant("web", cores=60)
    for site in (NEAR, cut):
        settle_at(tenant, site, 3)
    fleet.cut(cut)
    used = 6 + len(fill(tenant, cut, until=503))

    quota = tenant.at(NEAR).get(f"/fleet/v1/quotas/{tenant.project_id}").expect(200).json
    parts = [h[part]["cores"] for h in quota["holdings"] for part in ("used", "idle")]
    assert quota["used"]["cores"] >= used > 6
    assert sum(parts) + quota["unassigned"]["cores"] <= 60


def test_a_fault_in_the_placement_of_rights_stops_no_replica_and_changes_no_answer(
    fleet, monkeypatch
):
    tenant = fleet.new_tenant("web", cores=6)
    bugs = []
    for process in fleet.world.processes.values():
        process.runtime.report_bug = lambda error, _: bugs.append(error)
    advice = [(Habits, name) for name in ("note_draw", "patience_s", "choose_holders")]
    advice += [(placement, name) for name in ("deal", "set_targets", "transfers", "better_centre")]
    advice += [(holder, "demand_after_launch"), (turn, "demand_at"), (Centre, "_route")]
    for owner, name in advice:
        monkeypatch.setattr(owner, name, lambda *_: 1 / 0)

    assert len([tenant.at(NEAR).boot(1, NEAR) for _ in range(2)] + fill(tenant, FAR)) == 6
    fleet.world.run_for(5)
    assert not fleet.not_serving()
    assert bugs
