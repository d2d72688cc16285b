import os

import pytest

from skerry.lab import launch
from skerry.lab.absence import UNBUILT
from skerry.lab.bench import calls
from skerry.lab.bench.run import Plan, run_bench
from skerry.lab.bench.tools import DEPLOYMENT, MOVING
from skerry.operator.install.register import Register


@pytest.mark.slow
def test_the_bench_runs_beside_a_cut_site_and_an_unbuilt_one(make_real_fleet):
    lab, cuts = make_real_fleet().lab, []
    plan = Plan(seed=1, seconds=8, warmup_s=0, load=2)
    result = run_bench(lab.folder.path, plan, lambda _: cuts.append(lab.cuts))

    figures = result.figures
    assert (result.sites, figures.wrong_examples) == (3, [])
    assert all(cut == ["site-004"] for cut in cuts) and lab.cuts == []
    with Register(lab.folder.fleet) as register:
        assert {machine.site for machine in register.machines(unenrolled=True)} == {UNBUILT}
        assert not register.groups(unpublished=True)
    assert figures.size(calls.KEYED) and figures.size(calls.UNKEYED)
    assert figures.size(calls.WHOLE_POLL) and not figures.size(calls.REFUSED_POLL)
    # The command that made the lab still restarts it.
    launch.up(lab.folder.path, owner=os.getpid(), sites=3)


@pytest.mark.slow
def test_the_tools_load_looks_up_logs_in_and_makes_ports(make_real_fleet):
    plan = Plan(seed=1, seconds=10, warmup_s=0, fullness=0.2, reads=False, tools=True, whole=True)
    figures = run_bench(make_real_fleet().lab.folder.path, plan, lambda _: None).figures
    assert figures.wrong_examples == []
    assert all(map(figures.size, ("look-up", "login", "new port", DEPLOYMENT, MOVING)))


@pytest.mark.slow
def test_a_set_up_of_more_tenants_takes_the_time_that_it_is_given(make_real_fleet):
    plan, said = Plan(1, 1, 0, fullness=0.05, tenants=60, set_up_s=4, whole=True, keep=True), []
    result = run_bench(make_real_fleet().lab.folder.path, plan, said.append)
    assert "Creating tenants (60)" in said and not result.wrong
    assert min(result.step_seconds["create_tenants"], result.step_seconds["fill"]) > 3.9


@pytest.mark.slow
def test_a_giant_runs_beside_the_stated_load_and_each_role_is_measured(make_real_fleet):
    plan = Plan(seed=1, seconds=5, warmup_s=0, load=3, fullness=0.2, giant=0.09, whole=True)
    result = run_bench(make_real_fleet().lab.folder.path, plan, lambda _: None)
    assert not result.wrong and result.as_json()["kinds"]["giant"]["launches"]
    (machine,) = result.machines
    busy = {process.role for process in machine.processes if process.on_core_s}
    assert busy >= {"site nodes", "index nodes", "agents", "load"}
