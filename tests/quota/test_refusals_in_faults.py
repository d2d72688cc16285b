"""A tenant at its limit gets 403, and not 503, though leaders fail in the middle of its census."""

import pytest

from skerry.quota.ledger import read_ledger
from skerry.quota.notes import Ask, Count, Counted, Standing
from skerry.quota.runner import Runner
from tests.quota.probes import SETTLE_S, ledger_of


class Refusal:
    """A launch at each of nine sites, of a tenant that has used up its quota."""

    def __init__(self, fleet, monkeypatch):
        self.fleet, self._tenant = fleet, fleet.new_tenant("rival", cores=9)
        for site in fleet.sites:
            self._tenant.at(site).boot(1, site)
        fleet.world.run_for(SETTLE_S)
        ledger = ledger_of(self._tenant)
        local = fleet.leader(ledger).program.homes.local
        centre = read_ledger(local, self._tenant.project_id).centre.site
        holder = next(site for site in reversed(fleet.sites) if site != centre)
        self.groups = {"ledger": ledger, "centre": centre, "holder": holder}
        self._heard, hear = set(), Runner._hear

        def overhear(runner, sender, envelope, step):
            self._heard.update((runner._homes.group, type(note)) for note in envelope.notes)
            hear(runner, sender, envelope, step)

        monkeypatch.setattr(Runner, "_hear", overhear)

    def begin(self):
        fleet, self._began = self.fleet, self.fleet.world.now
        self._launches = {
            site: self._tenant.at(fleet.followers(site)[0]).begin_launch(1, site)
            for site in fleet.sites
        }

    def run_until_heard(self, role, note):
        """Its leader has acted on the note, and has yet to commit or answer."""
        self.fleet.world.run_until(lambda: (self.groups[role], note) in self._heard)

    def strike(self, role, fault):
        leader = self.fleet.leader(self.groups[role])
        assert not self._launches[self.groups["holder"]].done, "the fault came too late"
        getattr(leader, fault)()

    def check(self):
        assert [launch.result().status for launch in self._launches.values()] == [403] * 9
        assert self.fleet.world.now - self._began < 10


@pytest.fixture
def refusal(make_fleet, monkeypatch):
    return Refusal(make_fleet(sites=9, regions=3, hosts=1, index_nodes=1), monkeypatch)


@pytest.mark.parametrize("fault", ["pause", "kill"])
@pytest.mark.parametrize(
    ("hearer", "note"), [("centre", Ask), ("ledger", Count), ("holder", Count), ("centre", Counted)]
)
def test_the_ledger_loses_its_leader_in_a_census(refusal, fault, hearer, note):
    refusal.begin()
    refusal.run_until_heard(hearer, note)
    refusal.strike("ledger", fault)
    refusal.check()


@pytest.mark.parametrize(
    ("first", "hearer", "note"),
    [
        ("ledger", "centre", Ask),
        ("ledger", "ledger", Count),
        ("centre", "centre", Ask),
        ("centre", "centre", Standing),
    ],
)
@pytest.mark.parametrize("later_s", [0.0, 0.15, 0.3, 0.45, 0.6])
def test_the_ledger_or_the_centre_and_then_a_holder_lose_their_leaders(
    refusal, first, hearer, note, later_s
):
    refusal.begin()
    refusal.run_until_heard(hearer, note)
    refusal.strike(first, "pause")
    refusal.fleet.world.run_for(later_s)
    refusal.strike("holder", "pause")
    refusal.check()


@pytest.mark.parametrize("stalled_s", [3.0, 3.6, 4.5, 5.0])
def test_the_ledgers_election_is_slow(refusal, stalled_s):
    fleet, internet = refusal.fleet, refusal.fleet.world.internet
    internet.partition(*([node.name] for node in fleet.followers(refusal.groups["ledger"])))
    fleet.world.timeline.after(stalled_s, internet.heal)
    refusal.begin()
    refusal.strike("ledger", "pause")
    refusal.check()


def test_the_link_between_the_leaders_of_the_centre_and_the_ledger_stalls(refusal):
    ends = (refusal.fleet.leader(refusal.groups[role]) for role in ("centre", "ledger"))
    refusal.fleet.world.internet.partition(*([leader.name] for leader in ends))
    refusal.begin()
    refusal.check()
