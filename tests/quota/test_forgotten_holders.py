"""A centre comes to know which sites have spent rights, and which have freed them."""

from types import SimpleNamespace

import pytest

from skerry.mapper import Postponed
from skerry.models.quota import NOTHING, Appointment, Era
from skerry.quota.holder import Holder
from skerry.quota.notes import Envelope, Greeting, Pay, Report
from skerry.quota.picture import Picture
from skerry.quota.policy import Policy
from skerry.quota.step import Site, Step
from verification.escrow import stage
from verification.escrow.stage import ONE, PROJECT

GREETING, PAYMENT = Greeting(), Pay(ONE, 0, 0)


class Pair:
    """Site `a`, whose reports go to the picture of its centre `c`."""

    def __init__(self):
        self.is_cut, runtime = False, stage.runtime_of()
        atlas = stage.atlas_of(stage.topology_of("abc"), lambda _: self.is_cut)
        site, centre = (Site(name, atlas, Policy(), runtime, lambda: True) for name in "ac")
        self.holder, self.store = Holder(site, lambda *_: None), stage.Store()
        self.picture = Picture(centre, PROJECT)

    def launch(self):
        self.holder.spend(self.store, PROJECT, ONE, 1, 1)

    def hear(self, sender, *notes, at=0.0):
        step = Step(self.store, at)
        self.holder.receive(step, sender, Envelope(PROJECT, Era(), Appointment(1, "c"), [*notes]))
        for project_id, idle in step.resumes.items():
            self.holder.resume(project_id, idle)
        for note in (note for _, envelope, _ in step.mail for note in envelope.notes):
            if isinstance(note, Report) and not self.is_cut:
                self.picture.hear(note, at)


def test_a_site_that_reports_between_its_payment_and_its_launch():
    pair = Pair()
    with pytest.raises(Postponed) as postponed:
        pair.launch()
    postponed.value.hold(SimpleNamespace(patience_s=8.0, done=False, retry=lambda _: pair.launch()))
    pair.hear("c", GREETING, PAYMENT)
    assert pair.picture.possible_holders() == ["a"]


def test_a_site_that_spends_a_payment_before_it_has_reported_it():
    pair = Pair()
    pair.hear("c", GREETING)
    pair.hear("b", PAYMENT)
    pair.launch()
    pair.hear("b", at=10.0)
    assert pair.picture.possible_holders() == ["a"]


def test_a_site_that_empties_in_a_cut_says_so_afterwards_and_then_falls_silent():
    pair = Pair()
    pair.hear("b", PAYMENT)
    pair.launch()
    pair.hear("c", GREETING)
    pair.is_cut = True
    pair.holder.release(pair.store, PROJECT, ONE)
    for second in range(60):
        pair.is_cut = second < 30
        pair.hear("b", at=second)
    entry = pair.picture.entry("a")
    assert (entry.used, entry.spare) == (NOTHING, ONE) and entry.heard_at < 40
