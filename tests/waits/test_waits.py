"""No request and no background job waits for more than table.toml allows."""

import gc
import math
import os
import tomllib
from functools import partial
from pathlib import Path

import pytest

from simulation.world import World
from tests.api.route_table import CASES
from tests.api.things import SITE
from tests.waits.jobs import JOBS, shorten_timers
from tests.waits.requests import SITUATIONS, name_of, routes
from tests.waits.stage import Stage, outcomes_in_forks

MOST_FORKS = 4
RULES = tomllib.loads(Path(__file__).with_name("table.toml").read_text())
# What Skerry does not offer is refused on the spot, unless the table says otherwise.
UNOFFERED = {name_of(case) for case in CASES if case.status == 501}
ROWS = dict.fromkeys(UNOFFERED, "own site") | {
    row: name for name, rule in RULES.items() for row in rule["rows"]
}


def test_the_table_has_every_route_and_job_once():
    wanted = {*map(name_of, CASES), *SITUATIONS, *JOBS}
    assert not wanted - ROWS.keys(), "Give each of these a row in tests/waits/table.toml."
    assert not ROWS.keys() - wanted, "Take these out of tests/waits/table.toml."
    listed = [row for rule in RULES.values() for row in rule["rows"]]
    assert len(listed) == len(set(listed))


def breaches(stage, is_cut):
    at = routes(stage)
    stage.settle()
    others, labels = SITUATIONS | JOBS, {}
    gc.freeze()  # A fork's collector would copy every page.
    for row, name in ROWS.items():
        rule = RULES[name]
        most = rule.get("past_a_cut", rule["round_trips"]) if is_cut else rule["round_trips"]
        if most == "refused":
            continue
        trials = [(others.get(row) or at[row](stage.entry), rule["waits_for"], most)]
        if row in at and rule["waits_for"] == ["home"]:
            trials.append((at[row](SITE), [], 0))
        if patience := rule.get("without_the_others"):
            rest = [who for who in rule["waits_for"] if who != "the other trustees"]
            trials.append((trials[0][0], rest, rule["as_sites_fall_silent"]))
            trials.append((trials[0][0], rest, patience, True))
        for trial in trials:
            labels[partial(stage.round_trips, *trial)] = (
                f"{row}{' after another' * len(trial[3:])}, with {trial[1] or 'nobody'}"
            )
    for work, outcome in outcomes_in_forks(labels, min(MOST_FORKS, len(os.sched_getaffinity(0)))):
        if isinstance(outcome, str):
            yield f"{labels[work]} to wait for: {outcome}"


@pytest.mark.slow
@pytest.mark.timeout(1200)
@pytest.mark.parametrize(
    ("sites", "missing"),
    [(10, ""), (10, "unbuilt"), (10, "unbuilt and cut"), (100, ""), (100, "unbuilt and cut")],
)
def test_nothing_waits_for_more_than_the_table_allows(sites, missing, monkeypatch, request):
    shorten_timers(monkeypatch)
    # In place of clients that keep reading. The table has its own rows for a first read.
    monkeypatch.setattr("skerry.directory.dating.ASK_FOR_S", math.inf)
    request.addfinalizer(gc.unfreeze)
    with World(seed=1) as world:
        stage = Stage(world, sites)
        for enrolled in (0, 1) if missing else ():
            stage.import_unbuilt_site(enrolled)
        if is_cut := "cut" in missing:
            stage.cut_an_unrelated_site()
        found = list(breaches(stage, is_cut))
    assert not found, "\n".join(found)
