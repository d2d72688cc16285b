"""What keeps a race and a 403 short, played note by note."""

import subprocess
import sys
from pathlib import Path

from skerry.models.quota import NOTHING
from skerry.quota.asking import MOST_QUIET_S, Asking
from skerry.quota.census import IN_FLIGHT_S, PATIENCE_S, Census
from skerry.quota.notes import Ask, Count, Counted, Standing, Verdict
from skerry.quota.picture import Picture
from skerry.quota.policy import Policy
from skerry.quota.step import Site
from verification.escrow import stage
from verification.escrow.stage import LEDGER, ONE, PROJECT

TICKET = 7


class Centre:
    """Site `c` takes censuses of a limit of two. `a` has asked for one, and `b` may hold some."""

    def __init__(self):
        atlas = stage.atlas_of(stage.topology_of("abc"))
        picture = Picture(Site("c", atlas, Policy(), stage.runtime_of(), lambda: True), PROJECT)
        picture.entry("b").may_hold = True
        self.census, self.now, self.number = Census(picture, 0), 0.0, 0
        self.census.enrol(Ask("a", 0, ONE, ONE, TICKET))
        self.wake()

    def wake(self, later_s=0.1, pool=NOTHING):
        self.now, sent = self.now + later_s, []
        self.census.wake(self.now, pool, lambda group, note, _: sent.append((group, note)))
        self.number = max([self.number, *(n.census for _, n in sent if isinstance(n, Count))])
        return sent

    def hear(self, site, used=0, ticket=0):
        wants = [ONE] * bool(ticket)
        self.census.hear(site, Counted(self.number, ONE * used, NOTHING, wants, ticket))

    def hear_all(self, at_b, at_c, ticket_at_b=0):
        self.census.hear(LEDGER, Standing(self.number, ONE * 2, NOTHING, {}, []))
        self.hear("a", ticket=TICKET), self.hear("b", at_b, ticket_at_b), self.hear("c", at_c)
        return self.wake()


def verdicts(sent):
    return {g: (n.ticket, n.elsewhere.cores, n.is_pursued) for g, n in sent if type(n) is Verdict}


def test_a_census_that_finds_no_room_is_the_last():
    centre = Centre()
    assert verdicts(centre.hear_all(at_b=1, at_c=1)) == {"a": (TICKET, 2, False)}
    assert not centre.census.is_under_way


def test_a_census_that_finds_room_is_followed_by_another_unasked():
    centre = Centre()
    assert verdicts(centre.hear_all(at_b=0, at_c=1)) == {"a": (TICKET, 1, True)}
    assert centre.number == 2


def test_a_launch_is_refused_as_soon_as_its_room_has_gone_whatever_was_freed_meanwhile():
    centre = Centre()
    centre.hear_all(at_b=0, at_c=1)
    centre.hear("c", used=0)
    assert not centre.wake()
    centre.hear("b", used=1)
    assert verdicts(centre.wake()) == {"a": (TICKET, 2, True)}


def test_the_next_census_speaks_for_a_launch_that_only_an_answer_told_of():
    centre = Centre()
    centre.hear_all(at_b=0, at_c=1)
    centre.hear("b", ticket=9)
    centre.census.enrol(Ask("a", 0, ONE, ONE, TICKET))
    centre.wake()
    assert verdicts(centre.hear_all(at_b=1, at_c=1, ticket_at_b=9))["b"] == (9, 1, False)


def test_only_an_answer_that_was_missed_makes_the_centre_more_patient():
    centre = Centre()
    centre.hear_all(at_b=1, at_c=1)
    centre.hear("b", used=1)
    centre.census.enrol(Ask("a", 0, ONE, ONE, TICKET))
    centre.wake()
    assert centre.census.due == centre.now + PATIENCE_S
    centre.wake(PATIENCE_S)
    centre.hear("b", used=1)
    centre.census.enrol(Ask("a", 0, ONE, ONE, TICKET))
    centre.wake()
    assert centre.census.due > centre.now + PATIENCE_S


def test_a_stream_of_launches_shares_few_asks_and_none_waits_long_for_one():
    asking, unasked, asked_at = Asking(), NOTHING, []
    for now in (ms / 1000 for ms in range(500)):
        unasked += ONE
        if not asking.holds(unasked, now):
            asking.note_ask(unasked, now), asking.note_far_ask(now)
            unasked, asked_at = NOTHING, [*asked_at, now]
        assert not unasked or asking.due <= now + MOST_QUIET_S
    assert asked_at[:3] == [0.0, 0.001, 0.002] and len(asked_at) < 15


def test_the_race_in_the_event_model_grants_exactly_the_quota_with_few_notes():
    command = [sys.executable, "experiments/quota/races.py", "race", "--seeds", "1", "--jobs", "1"]
    said = subprocess.check_output(command, cwd=Path(__file__).parents[2], text=True)
    assert int(said.split()[-2]) < 3000


def test_no_census_asks_every_site_while_the_missing_rights_may_only_be_in_flight():
    centre, wide_at = Centre(), []
    while not wide_at:
        sent = centre.hear_all(at_b=0, at_c=1)
        wide_at = [centre.now for _, note in sent if isinstance(note, Count) and note.repeats]
    assert IN_FLIGHT_S < wide_at[0] - 0.2 < 2 * IN_FLIGHT_S
