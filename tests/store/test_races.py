"""Hard interleavings, scripted message by message on the protocol alone."""

from random import Random

import pytest

from skerry.store import log as log_module
from skerry.store.log import Log
from skerry.store.messages import VOUCHED, Ack, Append, Base, Config, Entry, HardState, Vote
from skerry.store.raft import Raft
from skerry.store.stable import Stable
from skerry.store.timing import REGION


class Script:
    def __init__(self, names):
        self.names, self.now = names, 0.0
        self.replicas, self.mail = {}, []
        for name in names:
            self.boot(name, epoch=1)

    def __getitem__(self, name):
        return self.replicas[name]

    def boot(self, name, epoch=0):
        """Start on the founding disk. With no epoch, that is a disk which was rolled back."""
        log = Log(Base())
        log.merge(0, [Entry(1, b"", Config(tuple(self.names)))], 1)
        stable = Stable(name, HardState(1, epoch=epoch), log)
        self.replicas[name] = Raft(
            stable, REGION, Random(self.now), bytes, lambda: self.names, self.now
        )
        self.step(name)

    def step(self, name):
        raft = self[name]
        raft.flush(self.now)
        while raft.stable.needs_write():
            raft.stable.take_write(self.now)
            raft.written(self.now)
            raft.flush(self.now)
        self.mail += [(name, to, message) for to, message in raft.stable.outbox]
        raft.stable.outbox.clear()

    def give(self, letter):
        sender, to, message = letter
        self[to].receive(sender, message, self.now)
        self.step(to)

    def talk(self, among, delay=lambda sender, to, message: False):
        """Deliver all among these replicas and lose the rest. Returns what was to be delayed."""
        delayed = []
        while self.mail:
            letter = self.mail.pop(0)
            if delay(*letter):
                delayed.append(letter)
            elif letter[0] in among and letter[1] in among:
                self.give(letter)
        return delayed

    def time_out(self, name):
        for wait_s in (101, REGION.heartbeat_s):  # The first tick is late, so it is forgiven.
            self.now += wait_s
            self[name].tick(self.now)
        self.step(name)

    def elect(self, name, among):
        self.time_out(name)
        self.talk(among)
        assert self[name].leadership

    def recover(self, name, among):
        self.boot(name)
        self.talk(name + among)
        self.now += 1
        self[name].tick(self.now)
        self.step(name)
        self.talk(name + among)
        assert not self[name].recovery

    def propose(self, name):
        index = self[name].leadership.propose(b"data")
        self.step(name)
        return index


def real_vote(message):
    return isinstance(message, Vote) and not message.is_pre_vote


def request_to(name):
    return lambda _, to, m: to == name and getattr(m, "is_pre_vote", None) is False


def test_a_forgotten_vote_does_not_elect_two_leaders():
    script = Script("abcde")
    script.time_out("c")
    (late_request,) = script.talk("abc", delay=request_to("b"))
    assert script["c"].campaign.votes == {"a", "c"}
    script.recover("a", "bde")
    script.give(late_request)
    script.talk("bc")
    script.elect("d", "ade")
    assert script["c"].state.term == script["d"].state.term
    assert not script["c"].leadership


def test_a_forgotten_acknowledgement_does_not_commit():
    script = Script("abcde")
    script.elect("c", "abcde")
    index = script.propose("c")
    (late_entry,) = script.talk("abc", delay=lambda _, to, m: to == "b")
    script.recover("a", "bde")
    script.give(late_entry)
    script.talk("bc")
    assert script["a"].log.last < index == script["b"].log.last
    assert script["c"].log.commit < index


def test_a_vote_for_a_candidates_lost_log_does_not_count_for_its_next_incarnation():
    script = Script("abcde")
    script.time_out("a")
    delayed = script.talk("abe", delay=lambda s, to, m: request_to("b")(s, to, m) or real_vote(m))
    (old_vote,) = [letter for letter in delayed if letter[0] == "e"]
    script.recover("a", "bcd")
    script.time_out("a")
    script.talk("abc", delay=request_to("c"))
    assert script["a"].state.term == old_vote[2].term
    script.give(old_vote)
    assert script["a"].campaign.votes == {"a", "b"}


def test_a_recovered_replica_does_not_vote_in_the_highest_term_that_it_heard():
    script = Script("abc")
    script.time_out("c")
    (late_request,) = script.talk("abc", delay=lambda s, to, m: request_to("a")(s, to, m))
    script.recover("a", "bc")
    script.give(late_request)
    assert not any(real_vote(message) for *_, message in script.mail)


def test_an_earlier_terms_entry_is_not_committed_by_counting_its_copies(monkeypatch):
    monkeypatch.setattr(log_module, "MAX_BATCH_BYTES", 1)
    script = Script("abc")
    script.elect("a", "abc")
    index = script.propose("a")
    script.talk("a")
    script.give(("b", "a", Ack(5, {}, 0, False, True, True)))
    script["b"].state.term = 5
    script.time_out("a")
    script.talk(
        "ab",
        delay=lambda *letter: (
            isinstance(letter[2], Append) and letter[2].after == index == script["b"].log.last
        ),
    )
    assert script["a"].leadership.followers["b"].match == index
    assert script["a"].log.commit < index


@pytest.mark.parametrize("reader", "ab")
def test_a_new_leader_gives_no_read_index_before_its_first_entry_commits(reader):
    script = Script("abc")
    script.time_out("a")
    acks = script.talk("abc", delay=lambda _, to, message: isinstance(message, Ack))
    ticket = script[reader].ask_read()
    script.step(reader)
    script.talk("abc")
    assert not script[reader].read_indexes
    script.give(acks[0])
    script.talk("abc")
    assert list(script[reader].read_indexes) == [(ticket, script["a"].log.committed_position)]


def test_an_echo_from_before_a_read_does_not_confirm_it():
    script = Script("abc")
    script.elect("a", "abc")
    first = script["a"].ask_read()
    script.step("a")
    echoes = script.talk("abc", delay=lambda _, to, message: to == "a")
    script["a"].ask_read()
    script.step("a")
    for echo in echoes:
        script.give(echo)
    assert [ticket for ticket, _ in script["a"].read_indexes] == [first]


def test_one_follower_and_its_leader_are_no_quorum_for_a_read_among_five():
    script = Script("abcde")
    script.elect("a", "abcde")
    script["b"].ask_read()
    script.step("b")
    script.talk("ab")
    assert not script["b"].read_indexes


def test_a_replica_recovers_again_when_an_abandoned_incarnation_surfaces():
    script = Script("abc")
    script.elect("a", "abc")
    script.recover("b", "ac")
    script["a"].stable.learn_incarnations({"b": 5})
    script.propose("a")
    script.talk("abc")
    assert script["b"].state.incarnations["b"] == 6


def test_a_write_whose_acknowledgements_were_lost_commits_while_reads_go_on():
    script = Script(["a", "b", "c"])
    script.elect("a", "abc")
    leader = script["a"]
    index = leader.leadership.propose(b"write")
    script.step("a")
    lost = script.talk("abc", delay=lambda sender, to, message: isinstance(message, Ack))
    assert len(lost) == 2 and leader.log.commit < index
    # The followers echo each read's probe, so they never look silent.
    for _ in range(10):
        leader.ask_read()
        script.now = leader.deadline
        leader.tick(script.now)
        script.step("a")
        script.talk("abc")
    assert leader.log.commit == index


def test_a_late_snapshot_of_a_history_that_was_given_up_undoes_nothing():
    """Found by the model."""
    script = Script("abc")
    script.elect("a", "ab")
    script.propose("a")
    script.talk("ab")
    late, its_term = script["a"].log.base_at(script["a"].log.commit), script["a"].state.term
    script.boot("b")
    script["b"].recovery.vouch(100, accepts_loss=True)
    for _ in range(2):
        script.talk("bc")
        script.time_out("b")
    script.talk("bc")
    script.elect("b", "bc")
    assert script["c"].state.incarnations[VOUCHED] == 100
    acknowledged = script["c"].log.position
    assert not script["c"].install(late, "a", its_term, script.now)
    assert script["c"].log.position == acknowledged == (101, 2)


def test_a_learner_stands_when_only_its_log_can_win():
    """Found by the model: "b" holds a promotion that "a" has replaced only at the learner."""
    script = Script("abc")
    script.boot("d", epoch=1)
    voters = ("a", "b", "c")
    script.elect("b", "abc")
    script["b"].leadership.reconfigure(Config(voters, ("d",)))
    script.step("b")
    script.talk("abcd")
    script["b"].leadership.reconfigure(Config((*voters, "d")))
    script.step("b")
    script.talk("")
    script["c"].suspect_leader(script.now)
    script.time_out("a")
    script.talk("acd", delay=lambda _, to, message: to == "c" and isinstance(message, Append))
    assert script["a"].leadership
    assert script["d"].log.position > script["b"].log.position > script["c"].log.position
    for name in "bbbcdb":
        script.time_out(name)
        script.talk("bcd")
    assert any(script[name].leadership for name in "bcd")
