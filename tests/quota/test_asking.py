"""Whom a short site asks, stage by stage, when nobody answers."""

from types import SimpleNamespace

import pytest

from skerry.mapper import Postponed
from skerry.models.quota import Appointment, Era
from skerry.quota.holder import Holder
from skerry.quota.idle.map import key_of, level_of
from skerry.quota.notes import Appoint, Ask, Envelope
from skerry.quota.policy import Policy
from skerry.quota.step import Site, Step
from verification.escrow import stage
from verification.escrow.stage import LEDGER, ONE, PROJECT

CENTRE = "h"


def test_silence_leads_to_other_holders_and_the_centre_and_then_to_a_new_centre():
    topology, store = stage.topology_of("abcdefgh"), stage.Store()
    site = Site("a", stage.atlas_of(topology), Policy(), stage.runtime_of(), lambda: True)
    for name in "bcdefg":
        site.idle_map.put(key_of(PROJECT), topology.group(name).number, 1, level_of(ONE * 10))
    holder = Holder(site, lambda *_: None)
    envelope = Envelope(PROJECT, Era(), Appointment(1, CENTRE), [])
    holder.receive(Step(store, 0.0), CENTRE, envelope)
    with pytest.raises(Postponed) as postponed:
        holder.spend(store, PROJECT, ONE, 1, 1)
    postponed.value.hold(SimpleNamespace(done=False, patience_s=8.0))

    asked, now = [], 0.0
    for _ in range(3):
        holder.wake(step := Step(store, now), PROJECT)
        mail = [(to, note) for to, envelope, _ in step.mail for note in envelope.notes]
        asked.append((now, {to for to, note in mail if isinstance(note, Ask | Appoint)}))
        now = step.wakes[PROJECT]
    assert asked == [
        (0.0, {"b", "c"}),
        (0.5, {"d", "e", CENTRE}),
        (1.5, {"b", "c", CENTRE, LEDGER}),
    ]
