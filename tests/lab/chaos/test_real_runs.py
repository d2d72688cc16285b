import asyncio
import shutil

import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from skerry.cli.chaos import chaos
from skerry.lab.chaos.checks.verdict import check_history
from skerry.lab.chaos.driver import FIRST_FAMILY_TENANT, RESERVING_TENANT, Driver
from skerry.lab.chaos.faults import Faults
from skerry.lab.chaos.habits import Habits
from skerry.lab.chaos.history import IDLE_SPAN_S
from skerry.lab.chaos.levers import CROWD_FOR_S
from skerry.lab.chaos.recorder import Order
from skerry.lab.chaos.run import SETTLE_S, SHORTEST_IDLE_SPAN_S, Plan, run_chaos, under_load
from tests.lab.crowding import needs_two_cores
from tests.lab.waiting import eventually

SMALL = {"hosts": 4, "host_size": (64, 262144, 1000)}
COUNT_TIMEOUTS_FROM_ARRIVAL = """
from skerry.net.link_clock import LinkClock
LinkClock.deadline_of = lambda clock, term, now: now + term.within_s
"""
MOST_STRANDINGS = 10
OVERLOOK_REVOCATIONS = """
from skerry.mapper import Reader
get = Reader.get
Reader.get = lambda r, kind, *key: None if kind.__name__ == "Revocation" else get(r, kind, *key)
"""
# A crowd brings workers only if the machine has most of a core to spare. A second is sure to.
YIELD_TO_A_SECOND_CROWD = f"""
import time
from skerry.node.workers.pool import Pool
def handle(pool, request, respond, usual=Pool.handle):
    if request.headers.get("host") == "crowd" and not pool.wanted:
        now = time.monotonic()
        if now - vars(pool).setdefault("first_crowd_at", now) > {CROWD_FOR_S + 1}:
            pool.want(2)
    usual(pool, request, respond)
Pool.handle = handle
"""


@pytest.fixture
def make_lab(make_real_fleet, tmp_path):
    """Each of its processes runs `prelude` first."""

    def make(prelude, **settings):
        with pytest.MonkeyPatch.context() as at_start:
            if prelude:
                (tmp_path / "sitecustomize.py").write_text(prelude)
                at_start.setenv("PYTHONPATH", str(tmp_path))
            return make_real_fleet(**settings).lab

    return make


@pytest.mark.slow
def test_a_fleet_keeps_its_promises_through_faults(make_real_fleet, tmp_path):
    lab = make_real_fleet(loss=1.0, **SMALL).lab
    faults = ("pause_leader", "forgetful_majority", "cut")
    verdict = run_chaos(lab.folder.path, tmp_path, Plan(seed=1, seconds=25, faults=faults))
    assert verdict.is_clean, str(verdict)
    assert "cut" in {episode.kind for episode in verdict.run.episodes}
    assert verdict.findings.counts["served at a cut site: change"] > 0
    assert check_history(tmp_path).findings == verdict.findings
    began, ended = verdict.run.paced
    assert began + len(verdict.run.idle_percents) * IDLE_SPAN_S > ended - SHORTEST_IDLE_SPAN_S


@pytest.mark.slow
@pytest.mark.parametrize("hosts", [2, 4])
def test_a_site_with_a_dead_node_keeps_its_promises_through_a_reboot(
    make_real_fleet, tmp_path, hosts
):
    lab = make_real_fleet(**SMALL | {"hosts": hosts}).lab
    plan = Plan(seed=1, seconds=5, load=0.2, faults=("reboot_with_one_dead",), refills_hosts=False)
    verdict = run_chaos(lab.folder.path, tmp_path, plan)
    assert verdict.is_clean, str(verdict)
    assert verdict.run.episodes


@pytest.mark.slow
@needs_two_cores
def test_a_fleet_keeps_its_promises_while_workers_come_and_go(make_lab, tmp_path):
    lab = make_lab(YIELD_TO_A_SECOND_CROWD, loss=1.0, **SMALL)
    plan = Plan(seed=1, seconds=25, faults=("kill_workers",))
    verdict = run_chaos(lab.folder.path, tmp_path / "history", plan)
    assert verdict.is_clean, str(verdict)
    assert any(outage.name.startswith("workers of") for outage in verdict.run.outages)


@pytest.mark.slow
def test_a_tenant_that_several_processes_send_is_checked_as_one(
    make_real_fleet, tmp_path, monkeypatch
):
    monkeypatch.setattr("skerry.lab.chaos.run.LAUNCHES_PER_TENANT_PROCESS_S", 2)
    plan = Plan(seed=1, seconds=10, processes=5, faults=None)
    verdict = run_chaos(make_real_fleet(**SMALL).lab.folder.path, tmp_path, plan)
    assert verdict.run.sharing_parts
    assert verdict.is_clean, str(verdict)


@pytest.mark.slow
def test_the_load_leaves_out_a_site_that_was_cut_by_hand(make_real_fleet, tmp_path):
    lab = make_real_fleet(**SMALL | {"sites": 4}).lab
    hosts = {node["site"] for node in lab.cluster["regions"][0]["nodes"]}
    (cut,) = {site["name"] for site in lab.cluster["sites"]} - hosts
    lab.cut(cut)
    verdict = run_chaos(lab.folder.path, tmp_path, Plan(seed=1, seconds=2, faults=None, cut=cut))
    assert cut not in [site.name for site in verdict.run.sites]
    assert verdict.is_clean, str(verdict)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("status", "step", "broken"),
    [
        (504, "count_leaks", set()),
        (503, "count_leaks", {"refusals", "over quota"}),
        (504, "audit", {"leaks"}),
    ],
    ids=["unknown and late", "refused and late", "unknown and hidden from the census"],
)
def test_only_a_launch_of_unknown_outcome_may_land_after_the_census(
    make_real_fleet, tmp_path, monkeypatch, status, step, broken
):
    """The launch is recorded with that status, and really made just before that step."""
    usual_step, usual_adopt, made = getattr(Driver, step), Habits.adopt, []

    async def land_first(driver):
        if not made:
            account, recorder = driver._steady, driver._recorder
            # The load can end with this quota used up, or with the crowd filling the site.
            await driver._ending.delete_all([account, driver._crowd])
            with monkeypatch.context() as unrecorded:
                unrecorded.setattr(recorder.events, "add", made.append)
                await recorder.launch(account, Order("straggler", 1, 0), 0)
            recorder.events.add(replace(made[0], status=status, server=""))
            assert made[0].is_done
            await asyncio.sleep(SETTLE_S)
        with monkeypatch.context() as blind:
            blind.setattr(Habits, "adopt", adopt_others)
            await usual_step(driver)

    def adopt_others(habits, account, id, site):
        return id == made[0].server or usual_adopt(habits, account, id, site)

    monkeypatch.setattr(Driver, step, land_first)
    plan = Plan(seed=1, seconds=1, load=0.1, fullness=0.2, faults=None)
    verdict = run_chaos(make_real_fleet(**SMALL).lab.folder.path, tmp_path, plan)
    assert set(verdict.findings.broken) == broken, str(verdict)
    assert ("a complete listing left out" in str(verdict)) == (step == "audit"), str(verdict)


async def strand_until_a_call_lands(faults, site, strand=Faults.strand_calls):
    """A call may go round the frozen node, and be shed when the cut lets it go."""
    witness = faults._witness
    for _ in range(MOST_STRANDINGS):
        nodes = await strand(faults, site)
        last = next(witness._marks) - 1
        if (seen := witness._vms[site].seen) and seen.mark != f"mark-{last}":
            return nodes
        await witness.settle_in(site)
    pytest.fail("No stranded call landed, so the checker has nothing to catch.")


@pytest.mark.slow
@pytest.mark.parametrize("is_planted", [False, True], ids=["as shipped", "with no deadlines"])
def test_a_call_that_lands_after_its_504_and_a_later_change_is_caught(
    make_lab, tmp_path, monkeypatch, is_planted
):
    if is_planted:
        monkeypatch.setattr(Faults, "strand_calls", strand_until_a_call_lands)
    lab = make_lab(COUNT_TIMEOUTS_FROM_ARRIVAL if is_planted else "", **SMALL)
    plan = Plan(seed=1, seconds=5, load=0.2, faults=("strand_calls",), refills_hosts=False)
    verdict = run_chaos(lab.folder.path, tmp_path / "history", plan)
    assert verdict.findings.counts["changes acknowledged after a 504 for their VM"] > 0
    assert set(verdict.findings.broken) == ({"linearizability"} if is_planted else set()), str(
        verdict
    )


@pytest.mark.slow
@pytest.mark.parametrize("is_planted", [False, True], ids=["as shipped", "with no revocations"])
def test_a_load_of_the_family_a_reserve_and_tokens_are_checked_through_a_cut(
    make_lab, tmp_path, is_planted
):
    prelude = OVERLOOK_REVOCATIONS if is_planted else ""
    lab = make_lab(prelude, hosts=4, host_size=(640, 2621440, 10000))
    plan = Plan(1, seconds=5, load=0.2, fullness=0.05, kind="full", faults=("cut",))
    verdict = run_chaos(lab.folder.path, tmp_path / "history", plan)
    assert any(FIRST_FAMILY_TENANT <= n < RESERVING_TENANT for n in verdict.run.projects.values())
    assert verdict.findings.checked["reserves"] > 0
    assert set(verdict.findings.broken) == ({"tokens"} if is_planted else set()), str(verdict)


@pytest.mark.slow
def test_a_real_loss_of_writes_is_caught(make_real_fleet, tmp_path):
    """Every disk of a site goes back across a reboot, and so does its archive."""
    fleet = make_real_fleet(**SMALL)
    lab = fleet.lab
    nodes = [node["name"] for node in lab.cluster["sites"][0]["nodes"]]
    record = lab.folder.data_dir("site-001/agent") / "guests.jsonl"

    def roll_back_every_disk() -> None:
        folders = {node: lab.folder.data_dir(node) for node in nodes}
        folders["site-001/agent"] = record.with_name(".seen")
        lab.pause(*folders)
        for name, folder in folders.items():
            shutil.copytree(folder, tmp_path / name)
        lab.resume(*folders)
        boots = record.read_text().count("spawning")
        eventually(lambda: record.read_text().count("spawning") > boots + 30)
        lab.kill(*folders)
        for name, folder in folders.items():
            shutil.rmtree(folder)
            shutil.copytree(tmp_path / name, folder)
        lab.start(*nodes, rebooted=True)
        lab.start("site-001/agent")
        fleet.wait_until_healthy()

    verdict = under_load(lab.folder.path, roll_back_every_disk, refills_hosts=False)
    assert verdict.findings.broken["durability"] > 0, str(verdict)


@pytest.mark.parametrize(
    ("arguments", "complaint"),
    [
        (["--watch", "--fault", "cut"], "injects no faults"),
        (["--parts", "2"], "with --watch"),
        (["--fault", "flood"], "is not one of"),
    ],
)
def test_options_that_contradict_each_other_are_refused(arguments, complaint):
    result = CliRunner().invoke(chaos, arguments)
    assert result.exit_code == 2
    assert complaint in result.output
