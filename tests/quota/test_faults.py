from skerry.quota import placement
from skerry.quota.centre import Centre
from skerry.quota.habits import Habits
from skerry.quota.idle.announcer import Announcer
from skerry.quota.idle.map import IdleMap
from tests.quota.probes import FAR, NEAR, fill


def test_a_fault_in_the_placement_of_rights_stops_no_replica_and_changes_no_answer(
    fleet, monkeypatch
):
    tenant = fleet.new_tenant("web", cores=6)
    bugs = []
    for process in fleet.world.processes.values():
        process.runtime.report_bug = lambda error, _: bugs.append(error)
    advice = [(Habits, name) for name in ("learn", "demand_at", "patience_s", "choose_holders")]
    advice += [(placement, name) for name in ("deal", "transfers", "better_centre")]
    advice += [(Centre, "_route"), (Announcer, "note"), (IdleMap, "holders")]
    for owner, name in advice:
        monkeypatch.setattr(owner, name, lambda *_: 1 / 0)

    assert len([tenant.at(NEAR).boot(1, NEAR) for _ in range(2)] + fill(tenant, FAR)) == 6
    fleet.world.run_for(5)
    assert not fleet.not_serving()
    assert bugs
