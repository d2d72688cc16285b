"""The simulator's checks catch the bugs that are nearest to their excuses, and pass without."""

from contextlib import nullcontext

import pytest

from simulation.checks import Violation
from simulation.checks.limits import UNITS
from simulation.checks.sets import ROLLS_TOO_FAST, TOO_MANY, SetSteps
from simulation.fleet import Layout
from simulation.fleet.sets import template
from simulation.scenarios.fleet import FleetScenario
from skerry.compute.sets import members
from skerry.compute.sets.planning import SetAtSite
from tests.compute.sets.owner import FIRST, OwnedSet
from tests.compute.sites import Site

pytestmark = pytest.mark.parametrize("has_bug", [False, True])


class Watched(FleetScenario):
    def __init__(self, world):
        super().__init__(world)
        self.fleet.start()
        SetSteps(self.records, self.true_logs, self.fleet.hypervisors)
        self.limit(100)

    def _layout(self):
        return Layout(sites=3, hosts=3)

    def limit(self, cores):
        project_id = self.fleet.tenant.project_id
        limits = dict.fromkeys(UNITS, 1 << 20) | {"cores": cores}
        self.records.limits.sent(project_id, limits)
        self.fleet.admin.set_limits(project_id, **limits).expect(200)


def caught(promise, has_bug):
    return pytest.raises(Violation, match=promise) if has_bug else nullcontext()


def test_a_roll_to_smaller_servers_may_not_forget_those_it_deleted(world, monkeypatch, has_bug):
    def only_the_present(reader, set_id, filled=members.filled):
        return dict.fromkeys(rows := filled(reader, set_id), len(rows))

    watched = Watched(world)
    web = OwnedSet(watched.fleet.tenant, server=template(4), per_site=3, min_ready_s=0).whole()
    watched.limit(1)
    if has_bug:
        monkeypatch.setattr(members, "filled", only_the_present)
    with caught(ROLLS_TOO_FAST, has_bug):
        web.change(server=template(2))
        world.run_for(40)
        assert len(web.active()) == 2


def test_a_member_on_a_fenced_host_gets_no_stand_in(world, monkeypatch, has_bug):
    site = Site((fleet := Watched(world).fleet), FIRST)
    web = OwnedSet(fleet.tenant, per_site=1).whole()
    (server,) = web.members()
    if has_bug:
        monkeypatch.setattr(SetAtSite, "_is_fenced", lambda *_: False)
    site.switch_off(server.host)
    with caught(TOO_MANY, has_bug):
        site.change(server.host, fenced=True)
        world.run_for(70)
        assert len(web.active()) == 1 and server.id not in web.ids()
