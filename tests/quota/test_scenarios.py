"""Orders of notes that a simulated fleet seldom meets, played step by step on the real code."""

from collections import deque

import pytest

from skerry.mapper import replace
from skerry.models.quota import NOTHING, Appointment, Era, Keeps, Ledger, Rights
from skerry.models.size import Size
from skerry.quota.holder import Holder
from skerry.quota.ledger import Books, Ledgers, read_ledger
from skerry.quota.notes import Ask, Count, Envelope, Notice, Pay, Recount, Statement
from skerry.quota.policy import Policy
from skerry.quota.rights import Purse, read_rights
from skerry.quota.step import Site, Step
from verification.escrow import stage
from verification.escrow.refusals import Race
from verification.escrow.rights import Bounds
from verification.escrow.rules import RULES
from verification.escrow.search import explore
from verification.escrow.stage import LEDGER, ONE, PROJECT
from verification.escrow.walk import Walk


class Play:
    """A project with a limit of one core. Notes wait until the story delivers them."""

    def __init__(self):
        self.stores = {name: stage.Store() for name in (*"abc", LEDGER)}
        self.maps = {name: stage.topology_of("abc") for name in self.stores}
        self.stores[LEDGER].put(Ledger(project_id=PROJECT, limit=ONE, enforced=ONE))
        self.mail, self.wakes, self.holders = deque(), {}, {}

    @property
    def ledger(self):
        return read_ledger(self.stores[LEDGER], PROJECT)

    def rights(self, site):
        return read_rights(self.stores[site], PROJECT)

    def step(self, name, work):
        atlas, store = stage.atlas_of(self.maps[name]), self.stores[name]
        site = Site(name, atlas, Policy(), stage.runtime_of(), lambda: True)
        store.revision += 1
        step = Step(store, 0.0)
        holder = self.holders.setdefault(name, Holder(site, lambda *_: None))
        work(Ledgers(name, atlas) if name == LEDGER else holder, step)
        self.mail += [(name, receiver, envelope) for receiver, envelope, _ in step.mail]
        self.wakes[name] = step.wakes.get(PROJECT, self.wakes.get(name))

    def wake(self, name):
        self.step(name, lambda party, step: party.wake(step, PROJECT))

    def hear(self, sender, receiver, envelope):
        self.step(receiver, lambda party, step: party.receive(step, sender, envelope))

    def tell(self, sender, receiver, *notes, era=None, centre=None):
        envelope = Envelope(PROJECT, era or Era(), centre or Appointment(), list(notes))
        self.hear(sender, receiver, envelope)

    def deliver(self, *among):
        """The notes between these groups, or all. The others are lost."""
        for _ in range(200):
            if not self.mail:
                return
            sender, receiver, envelope = self.mail.popleft()
            if not among or {sender, receiver} <= set(among):
                self.hear(sender, receiver, envelope)
        pytest.fail(f"notes go back and forth: {self.mail}")

    def mint(self, site):
        self.tell(site, LEDGER, Count(1, 0, ONE))
        self.deliver()

    def pay(self, payer, payee):
        self.tell(LEDGER, payer, Ask(payee, self.stores[payee].restored_at, ONE))
        self.deliver(payer, payee)

    def recount(self, *among):
        self.tell("c", LEDGER, Recount())
        self.deliver(*among)

    def remind(self):
        assert self.wakes[LEDGER] is not None
        self.wake(LEDGER)
        self.deliver()

    def set_reserve(self, site, reserve):
        def work(_party, step):
            books = Books(step, stage.atlas_of(self.maps[LEDGER]), PROJECT)
            books.set_reserve(site, reserve)
            books.close()

        self.step(LEDGER, work)

    def restore_empty(self, name):
        self.stores[name] = stage.Store(restored_at=100)
        del self.holders[name]

    def retire(self, site):
        """Only the ledger hears of it."""
        self.maps[LEDGER].put(stage.group(site, "abc".index(site), is_retired=True))


@pytest.fixture
def play():
    return Play()


def test_site_that_is_counted_then_restored_then_paid_in_the_old_era_is_counted_again(play):
    play.mint("b")
    play.pay("b", "a")
    play.recount(LEDGER, "b")
    play.restore_empty("b")
    play.pay("a", "b")
    play.wake(LEDGER)
    play.deliver(LEDGER, "a")
    assert play.ledger.out == play.rights("b").idle == ONE
    play.remind()
    assert not play.ledger.is_counting
    assert play.ledger.out == ONE


def test_retired_site_that_still_runs_cannot_pay_in_any_later_era(play):
    play.mint("a")
    play.retire("a")
    play.recount()
    play.recount()
    play.tell("b", "a", Ask("b", 0, ONE), era=play.ledger.era)
    play.deliver()
    assert play.ledger.out == play.rights("b").idle == NOTHING


def test_retired_go_between_is_written_off_only_once_everybody_is_counted(play):
    play.mint("a")
    play.pay("a", "b")
    play.pay("b", "c")
    play.retire("b")
    play.recount()
    assert not play.ledger.is_counting
    assert play.ledger.out == play.rights("c").idle == ONE


def test_recount_of_everybody_waits_for_a_site_that_the_ledger_learns_of_meanwhile(play):
    play.maps[LEDGER] = stage.topology_of("ab")
    play.mint("a")
    play.pay("a", "c")
    play.restore_empty("a")
    play.tell("a", LEDGER, Recount())
    play.deliver(LEDGER, "a")
    play.maps[LEDGER] = stage.topology_of("abc")
    play.remind()
    assert not play.ledger.is_counting
    assert play.ledger.out == ONE


def test_use_that_is_found_at_a_site_with_no_account_is_counted(play):
    play.step("a", lambda holder, step: holder.charge(step.tx, PROJECT, ONE))
    play.wake("a")
    play.deliver()
    assert play.ledger.out == ONE
    assert not play.rights("a").inherited


def test_restored_ledger_takes_back_the_centre_that_it_had_appointed(play):
    """Or else it would go on naming a centre that every site knows to be replaced."""
    play.tell("a", LEDGER, Ask("a", 0, ONE))
    backup, retired_centre = play.stores[LEDGER].rows(), Appointment(50, "b")
    play.stores[LEDGER] = stage.Store(backup, restored_at=100)
    play.retire("b")
    play.tell("c", LEDGER, Ask("c", 0, ONE), centre=retired_centre)
    play.deliver()
    assert play.rights("c").centre.site == "c"


@pytest.mark.parametrize(("before", "after"), [(NOTHING, ONE), (ONE, NOTHING)])
def test_site_hears_of_a_change_to_its_reserve_although_the_notice_is_lost(play, before, after):
    play.set_reserve("a", before)
    play.deliver()
    play.set_reserve("a", after)
    play.mail.clear()
    play.remind()
    assert play.rights("a").reserve == after


def test_site_that_is_restored_from_before_it_had_a_reserve_gets_it_back(play):
    play.set_reserve("a", ONE)
    play.deliver()
    play.restore_empty("a")
    play.remind()
    assert play.rights("a").reserve == ONE


def notice(minted):
    return Notice(9, 0, minted, NOTHING, NOTHING, 0, True, False)


@pytest.mark.parametrize(("sender", "idle"), [(LEDGER, ONE), ("b", NOTHING), ("region-9", NOTHING)])
def test_only_the_ledger_may_mint(play, sender, idle):
    play.tell(sender, "a", notice(ONE))
    assert play.rights("a").idle == idle


@pytest.mark.parametrize(("sender", "idle"), [("b", ONE), (LEDGER, NOTHING), ("z", NOTHING)])
def test_only_a_site_on_the_map_may_pay(play, sender, idle):
    play.tell(sender, "a", Pay(ONE, 0, 0))
    assert play.rights("a").idle == idle


@pytest.mark.parametrize("amount", [Size(cores=-4), Size(cores=2**63)], ids=["negative", "huge"])
@pytest.mark.parametrize(
    ("sender", "receiver", "make_note"),
    [
        (LEDGER, "a", notice),
        ("b", "a", lambda amount: Pay(amount, 0, 0)),
        ("b", "a", lambda amount: Ask("b", 0, amount, amount)),
        ("b", "a", lambda amount: Count(1, 0, amount)),
        ("b", LEDGER, lambda amount: Ask("b", 0, amount, amount)),
        ("b", LEDGER, lambda amount: Count(1, 0, amount)),
        ("a", LEDGER, lambda amount: Statement(0, ONE, amount, NOTHING, [], False, False)),
    ],
)
def test_nonsense_makes_and_loses_no_right(play, sender, receiver, make_note, amount):
    play.mint("a")
    play.tell(sender, receiver, make_note(amount))
    play.deliver()
    idle = [play.rights(site).idle for site in "abc"]
    assert all(each.covers(NOTHING) for each in idle)
    assert sum(idle, NOTHING) == play.ledger.out
    assert ONE.covers(play.ledger.out)


def test_a_step_of_a_ledger_with_a_reserve_at_every_site_reads_each_account_a_few_times():
    sites, reads = [f"site-{n}" for n in range(100)], []
    store, atlas = stage.Store(), stage.atlas_of(stage.topology_of(sites))
    era, reserves = Era(1, Keeps.NOTHING), dict.fromkeys(sites, ONE)
    store.put(Ledger(project_id=PROJECT, limit=ONE, out=ONE * 2, era=era, reserves=reserves))
    get = store.get
    store.get = lambda *key: reads.append(key) or get(*key)
    Ledgers(LEDGER, atlas).wake(step := Step(store, 0.0), PROJECT)
    assert len(step.mail) == len(sites) < len(reads) < 20 * len(sites)


def test_region_whose_sites_are_all_retired_has_the_centre_for_its_hub():
    atlas = stage.atlas_of(stage.topology_of("abcd", retired="d"))
    assert atlas.depot_of(atlas.region_of("d"), "a") == "a"


def test_every_rule_that_the_search_takes_away_is_still_in_the_code():
    assert [rule.name for rule in RULES if rule.source().count(rule.text) != 1] == []


def test_small_search_finds_no_broken_promise():
    assert explore(Bounds(recounts=1, launches=0).model()) > 1000
    assert explore(Race(censuses=1, changes=1, elections=0).model()) > 1000


@pytest.mark.parametrize("seed", range(4))
def test_random_walk_breaks_no_promise(seed):
    assert Walk(seed).run() > 1000


def test_random_walk_of_a_pooled_project_breaks_no_promise():
    (walk := Walk(0, is_pooled=True)).run()
    assert walk.runtime.counts["quota_proxied_waits"]


def test_a_site_that_missed_the_end_of_a_restored_ledgers_recount_stops_burning():
    rights = replace(Rights(project_id=stage.PROJECT), era=Era(number=7), kept_before=Keeps.RESERVE)
    site, region = stage.Store(), stage.Store()
    site.put(rights)
    region.put(Ledger(project_id=stage.PROJECT, era=rights.era, counted_era=7))
    purse, step = Purse(site, stage.PROJECT), Step(region, 0.0)
    envelope = Envelope(stage.PROJECT, rights.era, rights.centre, [purse.statement(True)])

    atlas = stage.atlas_of(stage.topology_of(["a"]), lambda _: False)
    Ledgers(stage.LEDGER, atlas).receive(step, "a", envelope)
    ((_, answer, _),) = step.mail
    purse.hear(answer.era, answer.notes[0])
    assert purse.rights.keeps is Keeps.ALL
